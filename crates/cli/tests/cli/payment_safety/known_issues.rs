//! Open bugs. Each test fails once its bug is fixed.

use std::{fs, path::Path, process::Command};

use meridel_types::Date;

use super::{
    bank::{Bank, Host, SendOptions, Sender, get_report, withdraw_payment},
    message::{Answer, Format, Message, Payment},
    shared_journal::{START_MS, SUBMIT, accept_without_sending},
};
use crate::harness::{OPENING_BALANCE, PROGRAM, get_bank, wait_until};

#[test]
#[should_panic(expected = "the copy paid a withdrawn payment")]
fn known_issue_a_file_copy_of_the_journal_pays_a_withdrawn_payment() {
    let mut bank = Bank::create(Path::new(PROGRAM), START_MS);
    let payment = Payment { value_date: Some(Date(bank.get_date().0 + 1)), ..Payment::new(0) };
    let message = Message::new("rent", bank.get_date(), Format::Csv, vec![payment]);
    accept_without_sending(&bank, std::slice::from_ref(&message));
    let (directory, copy) = (bank.get_state_directory(Host::First), bank.get_path("copy"));
    assert!(Command::new("cp").arg("-a").args([&directory, &copy]).status().unwrap().success());
    let gateway = bank.start_gateway(0).unwrap();
    wait_until(|| withdraw_payment(&gateway.url, "rent") == 200);
    drop(gateway);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(copy, directory).unwrap();
    bank.advance_clock(86_400);
    get_report(&bank.start_gateway(0).unwrap().url, &message, 60).unwrap();
    assert_eq!(bank.read_history().1, OPENING_BALANCE, "the copy paid a withdrawn payment");
}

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

fn pass_motion(bank: &Bank, action: &str) {
    let (genesis, target) = ("--genesis ../../genesis.json", get_bank(3));
    bank.run_json(&format!("motion propose {genesis} --output {action}.json {action} {target}"));
    let approvals = [0, 1, 2].map(|index| {
        let (key, output) =
            (format!("../{}/keys/governance.key", get_bank(index)), format!("{action}-{index}.approval"));
        bank.run_json(&format!("motion approve {action}.json {genesis} --key {key} --output {output}"));
        output
    });
    bank.run_json(&format!("motion submit {action}.json {} --config rust.toml", approvals.join(" ")));
}

#[test]
#[should_panic(expected = "the refused copy used up the id")]
fn known_issue_a_file_that_submit_refuses_as_late_in_a_halt_uses_up_its_id() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let submit = |deadline_s: u64| {
        let time = format!("12:{:02}:{:02}Z", deadline_s / 60, deadline_s % 60);
        let elements = format!("<SttlmTmReq><RjctTm>{time}</RjctTm></SttlmTmReq><InstgAgt>");
        let mut message = Message::new("rent", bank.get_date(), Format::Pacs009, vec![Payment::new(0)]);
        message.replacement = Some(("<InstgAgt>".into(), elements));
        bank.send_message(SUBMIT, "", &message, SendOptions::default()).remove(0)
    };
    pass_motion(&bank, "exclude");
    let deadline_s = (bank.clock.get_unix_ms() - START_MS) / 1000 + 20;
    assert_eq!(submit(deadline_s), Answer::Pending);
    wait_until(|| submit(deadline_s) == Answer::Rejected("TM01".into()));
    pass_motion(&bank, "withdraw-exclusion");
    wait_until(|| bank.read_ledger_size() > 2);
    assert!(matches!(submit(3000), Answer::Settled { .. }), "the refused copy used up the id");
}
