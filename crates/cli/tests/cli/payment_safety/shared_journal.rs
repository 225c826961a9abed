//! `meridel submit` and the libraries beside the payments of a gateway.

use std::path::Path;

use meridel_keystore::KeyFile;
use meridel_types::{Date, KeyRole, SignatureScheme};

use super::{
    bank::{Bank, Host, SendOptions, Sender, call_gateway, get_report, withdraw_payment},
    message::{Answer, Format, Message, Payment},
};
use crate::harness::{OPENING_BALANCE, PROGRAM, get_bank, wait_until};

/// 2030-03-01T12:00:00Z.
pub const START_MS: u64 = 1_898_596_800_000;
pub const SUBMIT: Sender = Sender::Submit(Host::First);

#[test]
fn submit_respects_the_identifiers_of_a_held_payment() {
    let mut bank = Bank::create(Path::new(PROGRAM), START_MS);
    let (gateway, today) = (bank.start_gateway(0).unwrap(), bank.get_date());
    let send = |sender, message: &Message| {
        let options =
            SendOptions { timeout_s: if sender == Sender::Gateway { 0 } else { 60 }, ..Default::default() };
        bank.send_message(sender, &gateway.url, message, options).remove(0)
    };
    let build_message =
        |batch_id, payment: &Payment| Message::new(batch_id, today, Format::Csv, vec![payment.clone()]);
    let held =
        Payment { transaction_id: Some("1".into()), value_date: Some(Date(today.0 + 1)), ..Payment::new(0) };
    let message = build_message("0042", &held);
    assert_eq!(send(Sender::Gateway, &message), Answer::Pending);

    let similar = Payment { uetr: None, value_date: None, ..held.clone() };
    for (batch_id, payment, expected) in [
        ("0042", &held, Answer::Pending),
        ("42", &held, Answer::Pending),
        ("42", &Payment::new(1), Answer::Rejected("DU01".into())),
        ("earlier", &Payment { value_date: None, ..held.clone() }, Answer::Pending),
        (
            "other-amount",
            &Payment { amount: 5, value_date: None, ..held.clone() },
            Answer::Rejected("DU03".into()),
        ),
        ("similar", &similar, Answer::Rejected("DU03".into())),
    ] {
        assert_eq!(send(SUBMIT, &build_message(batch_id, payment)), expected, "{batch_id}: {payment:?}");
    }
    let allowed = Message { allows_similar: true, ..build_message("similar", &similar) };
    assert_eq!(send(SUBMIT, &allowed), Answer::Settled { position: 0, transfer_index: 0 });
    // A retry without the declaration must not make the held payment a possible duplicate.
    let retry = bank.send_message(
        Sender::Gateway,
        &gateway.url,
        &build_message("similar", &similar),
        SendOptions::default(),
    );
    assert_eq!(retry, [Answer::Settled { position: 0, transfer_index: 0 }]);

    drop(gateway);
    bank.advance_clock(86_400);
    let gateway = bank.start_gateway(0).unwrap();
    let report = get_report(&gateway.url, &message, 60);
    assert_eq!(report, Ok(vec![Answer::Settled { position: 1, transfer_index: 0 }]));
    assert_eq!(bank.read_history().1, OPENING_BALANCE - 2 * held.amount as i64);
}

#[test]
fn library_gets_the_receipt_of_a_payment_with_a_derived_uetr() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    for (number, batch_id, transaction_id) in
        [(0, "9408", None), (1, "0042", None), (2, "text", Some("TX".into()))]
    {
        let payment = Payment { uetr: None, transaction_id, ..Payment::new(number) };
        let mut message = Message::new(batch_id, bank.get_date(), Format::Csv, vec![payment]);
        let send = |sender, message: &Message| bank.send_message(sender, "", message, SendOptions::default());
        let answers = send(SUBMIT, &message);
        assert!(matches!(answers[..], [Answer::Settled { .. }]), "{answers:?}");
        assert_eq!(send(Sender::RustLibrary, &message), answers);
        message.payments[0].amount += 1;
        assert!(matches!(send(Sender::RustLibrary, &message)[..], [Answer::NotSettledAt { .. }]));
    }
}

#[test]
fn backup_of_a_running_gateway_has_the_transaction_ids_of_submit() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let gateway = bank.start_gateway(0).unwrap();
    let send = |url: &str, sender, batch_id, payment| {
        let message = Message::new(batch_id, bank.get_date(), Format::Csv, vec![payment]);
        bank.send_message(sender, url, &message, SendOptions::default()).remove(0)
    };
    let payment = Payment { transaction_id: Some("1".into()), ..Payment::new(0) };
    assert!(matches!(send(&gateway.url, SUBMIT, "first", payment.clone()), Answer::Settled { .. }));
    assert_eq!(bank.run_json("gateway --config gateway.toml backup saved")["pending_payments"], 0);
    drop(gateway);

    std::fs::remove_dir_all(bank.get_state_directory(Host::First)).unwrap();
    std::fs::rename(bank.get_path("saved"), bank.get_state_directory(Host::First)).unwrap();
    let gateway = bank.start_gateway(0).unwrap();
    assert_eq!(
        send(&gateway.url, Sender::Gateway, "copy", Payment { uetr: None, ..payment }),
        Answer::Duplicate
    );
}

#[test]
fn submit_refuses_a_withdrawn_payment() {
    let mut bank = Bank::create(Path::new(PROGRAM), START_MS);
    let (gateway, today) = (bank.start_gateway(0).unwrap(), bank.get_date());
    let payment = Payment { value_date: Some(Date(today.0 + 1)), ..Payment::new(0) };
    let mut message = Message::new("rent", today, Format::Csv, vec![payment]);
    assert_eq!(
        bank.send_message(Sender::Gateway, &gateway.url, &message, SendOptions::default()),
        [Answer::Pending]
    );
    assert_eq!(withdraw_payment(&gateway.url, "rent"), 200);
    bank.advance_clock(86_400);
    let submit = |message: &Message| bank.send_message(SUBMIT, "", message, SendOptions::default());
    assert_eq!(submit(&message), [Answer::Rejected("DS02".into())]);
    message.payments[0].amount += 1;
    assert_eq!(submit(&message), [Answer::Settled { position: 0, transfer_index: 0 }]);
}

#[test]
fn submit_keeps_the_order_of_the_gateway() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let messages = [0, 1].map(|number| {
        Message::new(&format!("m{number}"), bank.get_date(), Format::Csv, vec![Payment::new(number)])
    });
    accept_without_sending(&bank, &messages);
    let answers = [1, 0, 1]
        .map(|index| bank.send_message(SUBMIT, "", &messages[index], SendOptions::default()).remove(0));
    let [first, second] = [0, 1].map(|position| Answer::Settled { position, transfer_index: 0 });
    assert_eq!(answers, [Answer::Pending, first, second]);
}

#[test]
fn settled_file_is_a_retry_after_an_attempt_with_an_earlier_deadline() {
    let mut bank = Bank::create(Path::new(PROGRAM), START_MS);
    let [first, second] = ["12:30", "18:00"].map(|time| {
        let elements = format!("<SttlmTmReq><RjctTm>{time}:00Z</RjctTm></SttlmTmReq><InstgAgt>");
        let message = Message::new("rent", bank.get_date(), Format::Pacs009, vec![Payment::new(0)]);
        Message { replacement: Some(("<InstgAgt>".into(), elements)), ..message }
    });
    let [key_path, saved_path] = ["keys/payment.key", "saved.key"].map(|name| bank.get_path(name));
    std::fs::rename(&key_path, &saved_path).unwrap();
    KeyFile::generate(get_bank(0), KeyRole::Payment, SignatureScheme::Ed25519).write(&key_path).unwrap();
    assert_eq!(bank.send_message(SUBMIT, "", &first, SendOptions::default()), [Answer::Pending]);
    std::fs::rename(&saved_path, &key_path).unwrap();
    bank.advance_clock(3600);
    let answers = [&second, &second, &first]
        .map(|message| bank.send_message(SUBMIT, "", message, SendOptions::default()).remove(0));
    let settled = Answer::Settled { position: 0, transfer_index: 0 };
    assert_eq!(answers, [settled.clone(), settled, Answer::Rejected("DU01".into())]);
}

#[test]
fn documented_copy_of_the_bank_directory_holds_the_keys_and_no_journal() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    drop(bank.start_gateway(0).unwrap());
    bank.devnet.stop_all().unwrap();
    std::os::unix::fs::symlink(bank.get_path(""), bank.workspace.get_path("bank")).unwrap();
    let (manual, archive) = (include_str!("../../../../../docs/operations.md"), "keys-and-configuration.tar");
    let command = manual.lines().find(|line| line.contains(archive)).expect("the manual has no such command");
    let output = std::process::Command::new("sh")
        .args(["-c", &format!("{command} && tar --list --file {archive}")])
        .current_dir(bank.workspace.get_path(""))
        .output();
    let names = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(names.contains("keys/payment.key") && !names.contains("journal-"), "{names}");
}

/// Leaves `messages` pending in the journal of a stopped gateway.
pub fn accept_without_sending(bank: &Bank, messages: &[Message]) {
    let gateway = bank.start_gateway(0).unwrap();
    wait_until(|| call_gateway(&format!("{}/healthz", gateway.url), None).unwrap().0 == 200);
    bank.devnet.stop_all().unwrap();
    for message in messages {
        let options = SendOptions { timeout_s: 0, ..Default::default() };
        assert_eq!(bank.send_message(Sender::Gateway, &gateway.url, message, options), [Answer::Pending]);
    }
    drop(gateway);
    bank.start_nodes();
}

#[test]
fn submit_keeps_the_expiry_of_the_gateway() {
    let mut bank = Bank::create(Path::new(PROGRAM), START_MS);
    let message = Message::new("rent", bank.get_date(), Format::Csv, vec![Payment::new(0)]);
    accept_without_sending(&bank, std::slice::from_ref(&message));
    bank.advance_clock(2 * 86_400);
    assert_eq!(
        bank.send_message(SUBMIT, "", &message, SendOptions::default()),
        [Answer::Rejected("TM01".into())]
    );
}
