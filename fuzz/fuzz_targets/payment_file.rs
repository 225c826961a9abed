#![no_main]

use meridel_iso20022::{Directory, ParseOptions, parse_payment_file};
use meridel_types::{Date, MAX_AMOUNT, MAX_TRANSFER_COUNT};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for (batch_id, date) in [(None, None), (Some("b-1".into()), Some(Date(20_826)))] {
        match parse_payment_file(
            bytes,
            &ParseOptions { batch_id, date, ..ParseOptions::default() },
            &Directory::without_ledger(),
        ) {
            Ok(file) => {
                assert!((1..=MAX_TRANSFER_COUNT).contains(&file.transfers.len()));
                assert!(file.transfers.iter().all(|transfer| (1..=MAX_AMOUNT).contains(&transfer.amount)));
            }
            Err(rejection) => assert!(!rejection.to_string().is_empty()),
        }
    }
});
