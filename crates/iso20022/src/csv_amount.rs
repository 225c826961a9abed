//! Amounts as spreadsheets write them: with either decimal mark and with digit grouping.

use crate::{
    Reason, Rejection,
    amount::{convert_amount, is_digits},
    rejection::quote_excerpt,
};

const DECIMAL_MARKS: [char; 2] = ['.', ','];
/// Group separators that are never decimal marks: spaces and apostrophes.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '\u{2019}'];
/// Spreadsheets keep this many significant digits, and replace the rest with zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;

/// Checks for groups of three digits, or of two before the last one as in India.
fn has_valid_grouping(integer: &str, separator: char) -> bool {
    let groups: Vec<&str> = integer.split(separator).collect();
    let [first, middle @ .., last] = &groups[..] else { return false };
    let has_group_length =
        |length: usize| first.len() <= length && middle.iter().all(|group| group.len() == length);
    groups.iter().all(|group| !group.is_empty() && is_digits(group))
        && !first.starts_with('0')
        && last.len() == 3
        && (has_group_length(3) || (separator == ',' && has_group_length(2)))
}

/// Returns the plain decimal text, if `text` is a number whose decimal mark is `mark`.
fn read_with_mark(text: &str, mark: char) -> Option<String> {
    let (integer, fraction) = text.split_once(mark).unwrap_or((text, ""));
    let digits = match integer.chars().find(|character| !character.is_ascii_digit()) {
        None => integer.to_owned(),
        Some(separator) => {
            let is_separator = GROUP_SEPARATORS.contains(&separator) || DECIMAL_MARKS.contains(&separator);
            (is_separator && has_valid_grouping(integer, separator))
                .then(|| integer.replace(separator, ""))?
        }
    };
    (is_digits(fraction) && !text.ends_with(mark)).then(|| format!("{digits}.{fraction}"))
}

pub(crate) fn is_number(text: &str) -> bool {
    !text.is_empty() && DECIMAL_MARKS.into_iter().any(|mark| read_with_mark(text, mark).is_some())
}

/// Returns the decimal mark, if `text` is a number with only one of the two.
pub(crate) fn infer_decimal_mark(text: &str) -> Option<char> {
    match DECIMAL_MARKS.map(|mark| read_with_mark(text, mark).is_some()) {
        [true, false] => Some('.'),
        [false, true] => Some(','),
        _ => None,
    }
}

/// Whether `left,right` is one amount of a currency with `exponent` decimals, such as `1250,50`
/// or `1,250.00`.
pub(crate) fn is_split_amount(left: &str, right: &str, exponent: u8) -> bool {
    let text = format!("{left},{right}");
    // Longer cells such as `120000` would pass as decimals with trailing zeros.
    let max_decimal_count = usize::from(exponent).max(2);
    let with_comma = read_with_mark(&text, ',').filter(|_| right.len() <= max_decimal_count);
    let readings = [read_with_mark(&text, '.'), with_comma];
    readings.iter().flatten().any(|plain_text| convert_amount(plain_text, &text, exponent).is_ok())
}

pub(crate) fn is_scientific_notation(text: &str) -> bool {
    text.split_once(['E', 'e']).is_some_and(|(mantissa, exponent)| {
        let exponent = exponent.strip_prefix(['+', '-']).unwrap_or(exponent);
        [&mantissa.replacen(DECIMAL_MARKS, "", 1), exponent]
            .iter()
            .all(|digits| !digits.is_empty() && is_digits(digits))
    })
}

/// Detects a long number that has (nearly) 15 significant digits and then only zeros.
fn is_probably_rounded(minor_units: u64) -> bool {
    let digits = minor_units.to_string();
    let significant_count = digits.trim_end_matches('0').len();
    digits.len() > SPREADSHEET_DIGIT_COUNT
        && (SPREADSHEET_DIGIT_COUNT - 2..=SPREADSHEET_DIGIT_COUNT).contains(&significant_count)
}

/// Converts a cell to minor units. `file_mark` is the decimal mark of the file, if it is known.
pub(crate) fn parse_csv_amount(text: &str, exponent: u8, file_mark: Option<char>) -> Result<u64, Rejection> {
    let reject =
        |cause: &str| Err(Reason::AmbiguousAmount.with(format!("amount {} {cause}", quote_excerpt(text))));
    if is_scientific_notation(text) {
        return reject(
            "is in scientific notation, so a spreadsheet may have rounded it; \
             format the column as text and enter all digits",
        );
    }
    let plain_text = match DECIMAL_MARKS.map(|mark| read_with_mark(text, mark)) {
        [Some(with_point), Some(with_comma)] if with_point != with_comma => {
            // `1.250` is the normal form of a three-decimal currency, and suspect in any other.
            match file_mark.filter(|&mark| exponent == 3 && text.contains(mark)) {
                Some('.') => with_point,
                Some(_) => with_comma,
                None => {
                    return reject(&format!(
                        "is ambiguous: the separator may mark thousands or decimals, and its currency has \
                         {exponent} decimals; write it without a thousands separator"
                    ));
                }
            }
        }
        [with_point, with_comma] => with_point.or(with_comma).unwrap_or_default(),
    };
    let amount = convert_amount(&plain_text, text, exponent)?;
    if is_probably_rounded(amount) {
        return reject(
            "has only zeros after its 15th digit, so a spreadsheet may have rounded it; \
             if it is exact, split it or send it as pacs.009",
        );
    }
    Ok(amount)
}
