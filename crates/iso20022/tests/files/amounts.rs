use meridel_iso20022::{Reason, format_amount, parse_amount};
use meridel_types::MAX_AMOUNT;
use proptest::prelude::*;

#[test]
fn formats_every_exponent_and_sign() {
    assert_eq!(format_amount(125_000, 2), "1250.00");
    assert_eq!(format_amount(-7, 3), "-0.007");
    assert_eq!(format_amount(0, 0), "0");
    assert_eq!(format_amount(i64::MIN, 2), "-92233720368547758.08");
}

#[test]
fn parses_the_schema_syntax_without_rounding() {
    for (text, expected) in
        [("+1.5", 150), (".5", 50), ("5.", 500), ("007.10000", 710), ("90071992547409.93", (1 << 53) + 1)]
    {
        assert_eq!(parse_amount(text, 2), Ok(expected), "{text}");
    }
    let long_number = "9".repeat(100);
    for (text, expected) in [
        ("1.005", Reason::TooManyDecimals),
        ("0.00", Reason::ZeroAmount),
        ("10000000000000000", Reason::AmountTooLarge),
        (&long_number, Reason::AmountTooLarge),
        ("-1", Reason::Malformed),
        ("1e3", Reason::Malformed),
        ("1,5", Reason::Malformed),
        (".", Reason::Malformed),
        ("", Reason::Malformed),
    ] {
        assert_eq!(parse_amount(text, 2).unwrap_err().reason, expected, "{text}");
    }
}

proptest! {
    #[test]
    fn parsing_inverts_formatting(amount in 1..=MAX_AMOUNT, shift in 0..60u32, exponent in 0..=9u8) {
        let amount = (amount >> shift).max(1);
        prop_assert_eq!(parse_amount(&format_amount(amount, exponent), exponent), Ok(amount));
    }
}
