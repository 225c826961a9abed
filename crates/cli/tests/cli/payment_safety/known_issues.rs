//! Open bugs. Each test fails once its bug is fixed.

use std::path::Path;

use super::{
    bank::{Bank, Host, SendOptions, Sender, call_gateway},
    message::{Answer, Format, Message, Payment},
    shared_journal::{START_MS, accept_without_sending},
};
use crate::harness::{PROGRAM, wait_until};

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

#[test]
#[should_panic(expected = "the retry was not queued")]
fn known_issue_a_retry_through_submit_drops_the_gateways_queueing() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let unfunded = Payment { amount: 1_000_000_000_000, ..Payment::new(0) };
    let message = Message::new("unfunded", bank.get_date(), Format::Csv, vec![unfunded]);
    let gateway = bank.start_gateway(0).unwrap();
    wait_until(|| call_gateway(&format!("{}/healthz", gateway.url), None).unwrap().0 == 200);
    bank.devnet.stop_all().unwrap();
    let url = format!("{}/v1/payments?queue=true&wait_ms=0", gateway.url);
    let answer = call_gateway(&url, Some((message.get_content_type(), message.to_text().as_bytes())));
    assert_eq!(answer.unwrap().0, 202);
    drop(gateway);
    bank.start_nodes();
    let answers = bank.send_message(Sender::Submit(Host::First), "", &message, SendOptions::default());
    assert_ne!(answers, [Answer::Rejected("AM04".into())], "the retry was not queued");
}
