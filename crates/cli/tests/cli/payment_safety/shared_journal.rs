//! `meridel submit` and the libraries beside the payments of a gateway.

use std::{fs, path::Path, process::Command};

use meridel_keystore::KeyFile;
use meridel_types::{Date, Entry, KeyRole, Priority, SignatureScheme};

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
    // Position 0 is the revocation before the first refusal.
    let allowed = Message { allows_similar: true, ..build_message("similar", &similar) };
    assert_eq!(send(SUBMIT, &allowed), Answer::Settled { position: 1, transfer_index: 0 });
    // A retry without the declaration must not make the held payment a possible duplicate.
    let retry = bank.send_message(
        Sender::Gateway,
        &gateway.url,
        &build_message("similar", &similar),
        SendOptions::default(),
    );
    assert_eq!(retry, [Answer::Settled { position: 1, transfer_index: 0 }]);

    drop(gateway);
    bank.advance_clock(86_400);
    let gateway = bank.start_gateway(0).unwrap();
    let report = get_report(&gateway.url, &message, 60);
    assert_eq!(report, Ok(vec![Answer::Settled { position: 2, transfer_index: 0 }]));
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

    fs::remove_dir_all(bank.get_state_directory(Host::First)).unwrap();
    fs::rename(bank.get_path("saved"), bank.get_state_directory(Host::First)).unwrap();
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
    assert_eq!(submit(&message), [Answer::Settled { position: 1, transfer_index: 0 }]);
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
    let [first, second] =
        ["12:30", "18:00"].map(|time| build_timed_message(&bank, "RjctTm", &format!("{time}:00Z")));
    submit_with_wrong_key(&bank, &first);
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
    let output = Command::new("sh")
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

#[test]
fn file_copy_of_the_journal_pays_no_withdrawn_payment() {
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

fn build_timed_message(bank: &Bank, element: &str, time: &str) -> Message {
    let elements = format!("<SttlmTmReq><{element}>{time}</{element}></SttlmTmReq><InstgAgt>");
    let message = Message::new("rent", bank.get_date(), Format::Pacs009, vec![Payment::new(0)]);
    Message { replacement: Some(("<InstgAgt>".into(), elements)), ..message }
}

fn submit_message(bank: &Bank, message: &Message) -> Answer {
    bank.send_message(SUBMIT, "", message, SendOptions::default()).remove(0)
}

/// Leaves a signature of `message` in the journal, and no entry.
fn submit_with_wrong_key(bank: &Bank, message: &Message) {
    let [key_path, saved_path] = ["keys/payment.key", "saved.key"].map(|name| bank.get_path(name));
    fs::rename(&key_path, &saved_path).unwrap();
    KeyFile::generate(get_bank(0), KeyRole::Payment, SignatureScheme::Ed25519).write(&key_path).unwrap();
    assert_eq!(submit_message(bank, message), Answer::Pending);
    fs::rename(&saved_path, &key_path).unwrap();
}

fn restore_new_backup(bank: &Bank) {
    bank.run_json("gateway --config gateway.toml backup saved");
    fs::remove_dir_all(bank.get_state_directory(Host::First)).unwrap();
    fs::rename(bank.get_path("saved"), bank.get_state_directory(Host::First)).unwrap();
}

#[test]
fn file_that_submit_refuses_as_late_in_a_halt_leaves_its_id_free() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let submit = |deadline_s: u64| {
        let time = format!("12:{:02}:{:02}Z", deadline_s / 60, deadline_s % 60);
        submit_message(&bank, &build_timed_message(&bank, "RjctTm", &time))
    };
    pass_motion(&bank, "exclude");
    let deadline_s = (bank.clock.get_unix_ms() - START_MS) / 1000 + 20;
    assert_eq!(submit(deadline_s), Answer::Pending);
    wait_until(|| submit(deadline_s) == Answer::Rejected("TM01".into()));
    pass_motion(&bank, "withdraw-exclusion");
    // A copy that the node had kept would be ordered before this one.
    let other = Message::new("other", bank.get_date(), Format::Csv, vec![Payment::new(1)]);
    assert!(matches!(submit_message(&bank, &other), Answer::Settled { .. }));
    assert!(matches!(submit(3000), Answer::Settled { .. }), "the refused copy used up the id");
}

#[test]
fn submit_refuses_no_file_as_late_whose_copy_can_still_use_up_its_id() {
    let mut bank = Bank::create(Path::new(PROGRAM), START_MS);
    let message = build_timed_message(&bank, "RjctTm", "12:30:00Z");
    submit_with_wrong_key(&bank, &message);
    pass_motion(&bank, "exclude");
    bank.advance_clock(3600);
    assert_eq!(submit_message(&bank, &message), Answer::Pending);
    bank.advance_clock(86_400);
    assert_eq!(submit_message(&bank, &message), Answer::Rejected("TM01".into()));
}

#[test]
fn submit_in_another_time_zone_keeps_the_times_of_the_gateway() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let (path, message) = (bank.get_path("gateway.toml"), build_timed_message(&bank, "FrTm", "09:00:00"));
    fs::write(&path, fs::read_to_string(&path).unwrap() + "business_time_zone = 'America/New_York'").unwrap();
    accept_without_sending(&bank, std::slice::from_ref(&message));
    assert_eq!(submit_message(&bank, &message), Answer::Pending);
}

#[test]
fn submit_refuses_no_correction_that_a_restored_journal_may_have_signed() {
    let mut bank = Bank::create(Path::new(PROGRAM), START_MS);
    let [suspended, correction] =
        [0, 1].map(|number| Message::new("rent", bank.get_date(), Format::Csv, vec![Payment::new(number)]));
    accept_without_sending(&bank, std::slice::from_ref(&suspended));
    restore_new_backup(&bank);
    bank.advance_clock(86_400);
    pass_motion(&bank, "exclude");
    assert_eq!(submit_message(&bank, &correction), Answer::Pending);
    pass_motion(&bank, "withdraw-exclusion");
    assert_eq!(submit_message(&bank, &correction), Answer::Rejected("DU01".into()));
}

#[test]
fn submit_passes_no_suspended_payment() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let messages = [("first", 0), ("second", 1)].map(|(batch_id, number)| {
        Message::new(batch_id, bank.get_date(), Format::Csv, vec![Payment::new(number)])
    });
    accept_without_sending(&bank, &messages);
    restore_new_backup(&bank);
    assert_eq!(submit_message(&bank, &messages[1]), Answer::Pending);
    for (position, message) in (0..).zip(&messages) {
        assert_eq!(submit_message(&bank, message), Answer::Settled { position, transfer_index: 0 });
    }
}

#[test]
fn submit_renews_the_expiry_of_a_suspended_payment() {
    let mut bank = Bank::create(Path::new(PROGRAM), START_MS);
    let message = Message::new("rent", bank.get_date(), Format::Csv, vec![Payment::new(0)]);
    accept_without_sending(&bank, std::slice::from_ref(&message));
    restore_new_backup(&bank);
    bank.advance_clock(2 * 86_400);
    assert_eq!(submit_message(&bank, &message), Answer::Settled { position: 0, transfer_index: 0 });
}

#[test]
fn retry_with_allow_similar_does_not_release_a_waiting_copy() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let today = bank.get_date();
    let payment = Payment { transaction_id: Some("1".into()), value_date: Some(today), ..Payment::new(0) };
    let first = Message::new("first", today, Format::Pacs009, vec![payment.clone()]);
    let copy = Message::new("copy", today, Format::Pacs009, vec![Payment { uetr: None, ..payment }]);
    accept_without_sending(&bank, &[first.clone(), copy.clone()]);
    let retry = Message { date: Date(today.0 - 1), allows_similar: true, ..first };
    assert_eq!(submit_message(&bank, &retry), Answer::Settled { position: 0, transfer_index: 0 });
    assert_eq!(get_report(&bank.start_gateway(0).unwrap().url, &copy, 60), Ok(vec![Answer::Duplicate]));
}

#[test]
fn retry_without_allow_similar_keeps_the_declaration() {
    let mut bank = Bank::create(Path::new(PROGRAM), START_MS);
    let (today, payment) =
        (bank.get_date(), Payment { transaction_id: Some("1".into()), uetr: None, ..Payment::new(0) });
    let [similar, held] = [("similar", 0), ("held", 1)].map(|(batch_id, day_count)| {
        let payment = Payment { value_date: Some(Date(today.0 + day_count)), ..payment.clone() };
        Message::new(batch_id, today, Format::Csv, vec![payment])
    });
    accept_without_sending(&bank, &[held.clone(), Message { allows_similar: true, ..similar.clone() }]);
    assert_eq!(submit_message(&bank, &similar), Answer::Settled { position: 0, transfer_index: 0 });
    bank.advance_clock(86_400);
    let report = get_report(&bank.start_gateway(0).unwrap().url, &held, 60);
    assert_eq!(report, Ok(vec![Answer::Settled { position: 1, transfer_index: 0 }]));
}

/// At noon UTC, the value date has begun in Auckland, where a replaced journal may have signed the payment.
#[test]
fn new_journal_refuses_no_early_file_that_another_time_zone_makes_due() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let submit_dated = |day_count: u16| {
        let payment = Payment { value_date: Some(Date(bank.get_date().0 + day_count)), ..Payment::new(0) };
        submit_message(&bank, &Message::new("rent", bank.get_date(), Format::Csv, vec![payment]))
    };
    pass_motion(&bank, "exclude");
    assert_eq!([1, 2].map(submit_dated), [Answer::Pending, Answer::Rejected("DT04".into())]);
    pass_motion(&bank, "withdraw-exclusion");
    assert_eq!(submit_dated(1), Answer::Rejected("DT04".into()));
}

#[test]
fn retry_through_submit_keeps_the_queueing_and_the_delivery_that_the_gateway_has_accepted() {
    for (query, expected_queue, has_message) in [
        ("queue=true", Some(Priority::Normal), false),
        ("queue=true&priority=urgent", Some(Priority::Urgent), false),
        ("deliver=true", None, true),
    ] {
        let bank = Bank::create(Path::new(PROGRAM), START_MS);
        let unfunded = Payment { amount: 1_000_000_000_000, ..Payment::new(0) };
        let message = Message::new("unfunded", bank.get_date(), Format::Csv, vec![unfunded]);
        let gateway = bank.start_gateway(0).unwrap();
        wait_until(|| call_gateway(&format!("{}/healthz", gateway.url), None).unwrap().0 == 200);
        bank.devnet.stop_all().unwrap();
        let url = format!("{}/v1/payments?{query}&wait_ms=0", gateway.url);
        let answer = call_gateway(&url, Some((message.get_content_type(), message.to_text().as_bytes())));
        assert_eq!(answer.unwrap().0, 202);
        drop(gateway);
        bank.start_nodes();
        let answers = bank.send_message(SUBMIT, "", &message, SendOptions::default());
        let expected = expected_queue.map_or(Answer::Rejected("AM04".into()), |_| Answer::Pending);
        assert_eq!(answers, [expected], "{query}");
        let (entries, _) = bank.read_history();
        let batch = entries.last().and_then(Entry::as_batch).expect("the retry has an entry");
        assert_eq!((batch.queue, batch.message.is_some()), (expected_queue, has_message), "{query}");
    }
}

#[test]
fn retry_through_submit_delivers_the_file_that_the_gateway_has_accepted() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let message = Message::new("delivered", bank.get_date(), Format::Csv, vec![Payment::new(0)]);
    let (gateway, text) = (bank.start_gateway(0).unwrap(), message.to_text());
    wait_until(|| call_gateway(&format!("{}/healthz", gateway.url), None).unwrap().0 == 200);
    bank.devnet.stop_all().unwrap();
    let url = format!("{}/v1/payments?deliver=true&wait_ms=0", gateway.url);
    assert_eq!(call_gateway(&url, Some((message.get_content_type(), text.as_bytes()))).unwrap().0, 202);
    drop(gateway);
    bank.start_nodes();
    fs::write(bank.get_path("retry.csv"), text.replace('\n', "\r\n")).unwrap();
    assert_eq!(bank.run_json("submit retry.csv --deliver --config client.toml")["position"], 0);
    let config = bank.devnet.get_node(1).get_client_config_path();
    bank.run_json(&format!("message --config {} --position 0 --output delivered", config.display()));
    assert_eq!(fs::read_to_string(bank.get_path("delivered")).unwrap(), text);
}

#[test]
fn cancellation_ends_the_copy_for_which_submit_has_waited() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let payment = Payment { amount: 1_000_000_000_000, ..Payment::new(0) };
    let [original, copy, afterwards] = ["original", "copy", "afterwards"]
        .map(|batch_id| Message::new(batch_id, bank.get_date(), Format::Csv, vec![payment.clone()]));
    let submit = |message| bank.send_message(SUBMIT, "", message, SendOptions::default()).remove(0);
    fs::write(bank.get_path("original.csv"), original.to_text()).unwrap();
    assert_eq!(bank.run_json("submit original.csv --queue --config client.toml")["outcomes"][0], "queued");
    assert_eq!(submit(&copy), Answer::Pending);
    bank.run_json("queue cancel --batch-id original --config client.toml");
    assert_eq!([&copy, &afterwards].map(submit), ["DS02", "AM04"].map(|code| Answer::Rejected(code.into())));
}

#[test]
fn copy_for_which_submit_has_waited_stays_withdrawn_by_every_route() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let gateway = bank.start_gateway(0).unwrap();
    let send = |sender, message: &Message| {
        bank.send_message(sender, &gateway.url, message, SendOptions::default()).remove(0)
    };
    let create_ended_copy = |index| {
        let payment = Payment { amount: 1_000_000_000_000, ..Payment::new(index) };
        let [original, copy] = ["original", "copy"].map(|name| {
            Message::new(&format!("{name}-{index}"), bank.get_date(), Format::Csv, vec![payment.clone()])
        });
        fs::write(bank.get_path("original.csv"), original.to_text()).unwrap();
        bank.run_json("submit original.csv --queue --config client.toml");
        assert_eq!(send(SUBMIT, &copy), Answer::Pending);
        bank.run_json(&format!("queue cancel --batch-id original-{index} --config client.toml"));
        copy
    };
    let expected = Answer::Rejected("DS02".into());
    // Once `submit` has reported the withdrawal, the ledger has it for another journal.
    let copy = create_ended_copy(0);
    for sender in [SUBMIT, Sender::Submit(Host::Second), Sender::Gateway] {
        assert_eq!(send(sender, &copy), expected, "{sender:?}");
    }
    assert_eq!(send(Sender::Gateway, &create_ended_copy(1)), expected);
    let text = create_ended_copy(2).to_text();
    let url = format!("{}/v1/payments?atomic=true&format=pacs002&wait_ms=60000", gateway.url);
    let (_, report) = call_gateway(&url, Some(("text/csv", text.as_bytes()))).unwrap();
    assert!(report.contains("DS02"), "{report}");
}
