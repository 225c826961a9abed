#![no_main]

use meridel_fuzz::{check_round_trips, decode_canonical};
use meridel_types::{api::*, *};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_round_trips::<ClientFrame>(decode_canonical(bytes));
    check_round_trips::<ServerFrame>(decode_canonical(bytes));
    check_round_trips::<Genesis>(decode_canonical(bytes));
    check_round_trips::<ReceiptFile>(decode_canonical(bytes));
    check_round_trips::<EpochCheckpoint>(decode_canonical(bytes));
});
