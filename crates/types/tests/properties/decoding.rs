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

#[test]
fn lists_of_short_elements_are_limited_while_they_are_decoded() {
    let consortium = &LEDGERS[0].consortium;
    let build_batch = |transfer_count, digest_count| {
        let batch = consortium.build_batch(0, "a", &vec![(1, 1); transfer_count]);
        let ids =
            TransactionIds { value_date: batch.date, digests: vec![None; digest_count], stated_times: None };
        SignedBatch::new(Batch { transaction_ids: Some(ids), ..batch }, Signature([0; 64]))
    };
    assert!(decode::<SignedBatch>(&encode(&build_batch(1, 2))).is_err());
    for (excess, is_decoded) in [(0, true), (1, false)] {
        let batch = build_batch(MAX_TRANSFER_COUNT + excess, MAX_TRANSFER_COUNT + excess);
        assert_eq!(decode::<SignedBatch>(&encode(&batch)).is_ok(), is_decoded);
        assert_eq!(serde_json::from_value::<SignedBatch>(serde_json::json!(batch)).is_ok(), is_decoded);
        let member =
            Member { aliases: vec![String::new(); 16 + excess], ..consortium.genesis.members[0].clone() };
        assert_eq!(decode::<Member>(&encode(&member)).is_ok(), is_decoded);
        assert_eq!(serde_json::from_value::<Member>(serde_json::json!(member)).is_ok(), is_decoded);
    }
}
