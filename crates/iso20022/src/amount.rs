//! Exact conversion between decimal text and minor units.

use meridel_types::MAX_AMOUNT;

use crate::{Reason, Rejection, rejection::quote_excerpt};

/// A non-negative decimal number, without leading zeros in `integer` or trailing zeros in `fraction`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Decimal<'a> {
    integer: &'a str,
    fraction: &'a str,
}

pub(crate) fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

impl<'a> Decimal<'a> {
    /// Parses the syntax of `xs:decimal`, except for a minus sign.
    pub(crate) fn parse(text: &'a str) -> Option<Self> {
        let unsigned = text.strip_prefix('+').unwrap_or(text);
        let (integer, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let is_valid = is_digits(integer) && is_digits(fraction) && integer.len() + fraction.len() > 0;
        is_valid.then(|| Self {
            integer: integer.trim_start_matches('0'),
            fraction: fraction.trim_end_matches('0'),
        })
    }

    /// Returns the number times 10^`exponent`, or `None` if that is fractional or overflows.
    pub(crate) fn scale(self, exponent: u8) -> Option<u128> {
        let padding = std::iter::repeat_n(b'0', usize::from(exponent).checked_sub(self.fraction.len())?);
        let mut digits = self.integer.bytes().chain(self.fraction.bytes()).chain(padding);
        digits.try_fold(0u128, |value, digit| value.checked_mul(10)?.checked_add(u128::from(digit - b'0')))
    }
}

/// Converts plain decimal text such as `1250.5` to the minor units of a transfer. It never rounds.
pub fn parse_amount(text: &str, exponent: u8) -> Result<u64, Rejection> {
    convert_amount(text, text, exponent)
}

/// Like [`parse_amount`], for text that a person has typed. `1.000` is a thousand in some locales, so it refuses
/// more decimals than `exponent` even if they are zeros.
pub fn parse_typed_amount(text: &str, exponent: u8) -> Result<u64, Rejection> {
    if text.split_once('.').is_some_and(|(_, fraction)| fraction.len() > exponent.into()) {
        return Err(Reason::TooManyDecimals.with(format!(
            "amount {} has more than the {exponent} decimals of its currency; write it without a thousands separator",
            quote_excerpt(text)
        )));
    }
    parse_amount(text, exponent)
}

/// Like [`parse_amount`], with messages that quote `original_text`.
pub(crate) fn convert_amount(text: &str, original_text: &str, exponent: u8) -> Result<u64, Rejection> {
    let reject = |reason: Reason, cause: &str| {
        Err(reason.with(format!("amount {} {cause}", quote_excerpt(original_text))))
    };
    let Some(decimal) = Decimal::parse(text) else {
        return reject(Reason::Malformed, "is not a positive decimal number such as 1250.00");
    };
    if decimal.fraction.len() > usize::from(exponent) {
        let cause = format!("is too precise: its currency has {exponent} decimals");
        return reject(Reason::TooManyDecimals, &cause);
    }
    match decimal.scale(exponent).and_then(|amount| u64::try_from(amount).ok()) {
        Some(0) => reject(Reason::ZeroAmount, "is zero"),
        Some(amount @ ..=MAX_AMOUNT) => Ok(amount),
        _ => {
            let cause = format!("is too large: the limit is {}", format_amount(MAX_AMOUNT, exponent));
            reject(Reason::AmountTooLarge, &cause)
        }
    }
}

/// Formats minor units with exactly `exponent` decimals and no grouping, such as `-1250.00`.
pub fn format_amount(minor_units: impl Into<i128>, exponent: u8) -> String {
    let minor_units: i128 = minor_units.into();
    let decimal_count = usize::from(exponent);
    let mut text = format!("{:0width$}", minor_units.unsigned_abs(), width = decimal_count + 1);
    if decimal_count > 0 {
        text.insert(text.len() - decimal_count, '.');
    }
    if minor_units < 0 {
        text.insert(0, '-');
    }
    text
}
