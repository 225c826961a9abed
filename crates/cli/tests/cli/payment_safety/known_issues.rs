//! Open bugs. Each test fails once its bug is fixed.

use std::path::Path;

use super::{
    bank::{Bank, SendOptions, Sender},
    message::{Answer, Format, Message, Payment},
    shared_journal::{START_MS, accept_without_sending},
};
use crate::harness::PROGRAM;

#[test]
#[should_panic(expected = "the retry passed an earlier payment")]
fn known_issue_a_retry_through_a_library_passes_an_earlier_payment() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let messages = [0, 1].map(|number| {
        Message::new(&format!("m{number}"), bank.get_date(), Format::Json, vec![Payment::new(number)])
    });
    accept_without_sending(&bank, &messages);
    let answers = bank.send_message(Sender::RustLibrary, "", &messages[1], SendOptions::default());
    assert_ne!(
        answers,
        [Answer::Settled { position: 0, transfer_index: 0 }],
        "the retry passed an earlier payment"
    );
}
