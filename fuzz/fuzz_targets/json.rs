#![no_main]

use meridel_fuzz::check_round_trips;
use meridel_types::{api::*, *};
use serde_json::from_slice;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_round_trips::<Request>(from_slice(bytes).ok());
    check_round_trips::<Response>(from_slice(bytes).ok());
    check_round_trips::<Genesis>(from_slice(bytes).ok());
    check_round_trips::<ReceiptFile>(from_slice(bytes).ok());
    check_round_trips::<EpochCheckpoint>(from_slice(bytes).ok());
});
