use std::sync::LazyLock;

use meridel_types::*;
use proptest::{
    collection::vec,
    prelude::*,
    sample::Index,
    test_runner::{Config, RngSeed},
};

use crate::common::{SCHEMES, TestLedger};

static LEDGERS: LazyLock<[TestLedger; 2]> = LazyLock::new(|| SCHEMES.map(TestLedger::new));

proptest! {
    #![proptest_config(Config { cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn a_changed_receipt_is_refused_and_has_no_second_encoding(
        ledger_index in 0..2usize,
        position in 0..11u64,
        changes in vec((any::<Index>(), any::<u8>()), 1..3),
    ) {
        let ledger = &LEDGERS[ledger_index];
        let original = encode(&ledger.build_receipt_file(position));
        let mut bytes = original.clone();
        for (index, byte) in changes {
            *index.get_mut(&mut bytes) = byte;
        }
        if let Ok(file) = decode::<ReceiptFile>(&bytes) {
            let from_json: ReceiptFile = serde_json::from_str(&serde_json::to_string(&file).unwrap()).unwrap();
            prop_assert_eq!(&encode(&from_json), &bytes);
            prop_assert_eq!(file.verify(&ledger.consortium.genesis).is_ok(), bytes == original);
        }
    }
}

#[test]
fn every_date_has_one_text_form() {
    for date in (0..=u16::MAX).map(Date) {
        assert_eq!(date.to_string().parse(), Ok(date));
    }
    for text in ["-009999-01-01", "9999-12-31", "2027-01-01T00:00", "+002027-01-01"] {
        assert!(text.parse::<Date>().is_err(), "{text}");
    }
}
