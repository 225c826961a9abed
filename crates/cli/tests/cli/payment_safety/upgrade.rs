//! A cluster, journals and receipts of each release go on paying. See fixtures/README.md.

use std::{
    fs,
    path::{Path, PathBuf},
};

use meridel_storage::{StoreOptions, verify_store};
use meridel_types::{DAY_MS, Date, RULES_VERSION};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{
    bank::{Bank, Host, SendOptions, Sender, VOTER_COUNT, call_gateway, get_report, withdraw_payment},
    checker::{Attempt, Findings, format_attempts},
    message::{Answer, Format, Message, Payment},
};
use crate::{
    fixtures::{FIXTURE_ROOT, move_listeners, unpack_archive, write_archive},
    harness::{OPENING_BALANCE, PROGRAM, Workspace, wait_until},
};

const FIRST_VERSION: &str = "0.1.0";
pub const VERSIONS: [&str; 5] = [FIRST_VERSION, "0.2.0", "0.3.0", "0.4.0", "0.5.0"];
/// Each archive holds a state directory that replaces the gateway's in the fixture of that version.
pub const STATE_ARCHIVES: [(&str, &str); 4] = [
    ("0.3.0", "gateway-backup"),
    ("0.4.0", "gateway-backup"),
    ("0.5.0", "gateway-backup"),
    ("0.3.0", "converted-by-0.4.0"),
];
/// The value date of the held payments, in days from the start.
const HOLD_DAY_COUNT: u16 = 9;
/// 2027-01-08T12:00:00Z. Every process has a shifted clock, so the test does not depend on the date.
const START_MS: u64 = 1_799_409_600_000;

/// What the release answered before it was stopped.
#[derive(Serialize, Deserialize)]
pub struct Record {
    attempts: Vec<Attempt>,
    /// The output of `meridel verify` for `receipt-<position>.json`.
    receipts: Vec<Value>,
    stopped_at_ms: u64,
    /// A held message whose withdrawal the gateway confirmed.
    withdrawn: Option<Message>,
}

struct Session {
    /// Version 0.1.0 ignored value dates and transaction ids, and held no payment.
    is_first_version: bool,
    bank: Bank,
    gateway_url: String,
    attempts: Vec<Attempt>,
}

impl Session {
    fn send_message(&mut self, sender: Sender, message: &Message) -> Vec<Answer> {
        let size_before = self.bank.read_ledger_size();
        let answers = self.bank.send_message(sender, &self.gateway_url, message, SendOptions::default());
        let ledger_sizes = (size_before, self.bank.read_ledger_size());
        self.attempts.push(Attempt {
            sender,
            message: message.clone(),
            answers: answers.clone(),
            ledger_sizes,
        });
        answers
    }

    #[track_caller]
    fn settle_message(&mut self, sender: Sender, message: &Message) {
        let answers = self.send_message(sender, message);
        assert!(is_settled(&answers), "{sender:?} answered {answers:?} to {message:?}");
    }

    /// For a held payment, or a cluster without a quorum.
    fn leave_pending(&mut self, sender: Sender, message: &Message) {
        let options = SendOptions { timeout_s: 1, ..SendOptions::default() };
        let answers = self.bank.send_message(sender, &self.gateway_url, message, options);
        assert_eq!(answers, [Answer::Pending]);
        self.attempts.push(Attempt { sender, message: message.clone(), answers, ledger_sizes: (0, 0) });
    }

    fn build_message(&self, batch_id: &str, format: Format, payment: Payment) -> Message {
        Message::new(batch_id, self.bank.get_date(), format, vec![payment])
    }
}

fn is_settled(answers: &[Answer]) -> bool {
    answers.iter().all(|answer| matches!(answer, Answer::Settled { .. }))
}

fn build_payment_without_uetr(number: usize) -> Payment {
    Payment { uetr: None, ..Payment::new(number) }
}

/// Includes files with instructions that the first release ignored, and that are now refused.
fn write_finished_payments(session: &mut Session, sender: Sender, first_number: usize) {
    let today = session.bank.get_date();
    let dated = |payment, date| Payment { value_date: Some(date), ..payment };
    let with_id =
        |payment| dated(Payment { transaction_id: Some(format!("TX-{first_number}")), ..payment }, today);
    let with_account =
        Some(("</SttlmMtd>", "</SttlmMtd><SttlmAcct><Id><Othr><Id>1</Id></Othr></Id></SttlmAcct>"));
    let other_format = if sender == Sender::Gateway { Format::Json } else { Format::Csv };
    let with_both_ids = Payment {
        transaction_id: Some(format!("BOTH-{first_number}")),
        ..dated(Payment::new(first_number + 4), today)
    };
    let mut cases = vec![
        (other_format, Payment::new(first_number), None),
        (Format::Pacs008, Payment::new(first_number + 1), None),
        (Format::Csv, build_payment_without_uetr(first_number + 2), None),
        (Format::Pacs009, with_id(build_payment_without_uetr(first_number + 3)), None),
        (Format::Pacs009, dated(Payment::new(first_number + 4), Date(today.0 - 60)), None),
        (Format::Pacs008, Payment::new(first_number + 5), with_account),
        (Format::Csv, dated(Payment::new(first_number + 6), today), Some(("value_date", "due"))),
    ];
    if !session.is_first_version {
        cases.splice(4.., [(Format::Pacs008, with_both_ids, None)]);
    }
    for (index, (format, payment, replacement)) in cases.into_iter().enumerate() {
        let mut message = session.build_message(&format!("{:07}", first_number + index), format, payment);
        message.replacement = replacement.map(|(old, new): (&str, &str)| (old.into(), new.into()));
        session.settle_message(sender, &message);
    }
    let unfunded = Payment { amount: 2 * OPENING_BALANCE as u64, ..Payment::new(first_number + 7) };
    let message = session.build_message(&format!("unfunded-{first_number}"), Format::Pacs008, unfunded);
    assert_eq!(session.send_message(sender, &message), [Answer::Rejected("AM04".into())]);
}

/// Runs the release, and leaves its cluster stopped with payments in every state.
fn run_release(program: &Path, version: &str) -> Workspace {
    let bank = Bank::create(program, START_MS);
    let gateway = bank.start_gateway(0).unwrap();
    let mut session = Session {
        is_first_version: version == FIRST_VERSION,
        bank,
        gateway_url: gateway.url.clone(),
        attempts: Vec::new(),
    };
    // Withdrawals and similar payments came with the table of repeated payments.
    let has_table = !VERSIONS[..2].contains(&version);
    write_finished_payments(&mut session, Sender::Gateway, 100);
    write_finished_payments(&mut session, Sender::Submit(Host::First), 200);
    write_finished_payments(&mut session, Sender::Submit(Host::Second), 300);

    if !session.is_first_version {
        let value_date = Some(Date(session.bank.get_date().0 + HOLD_DAY_COUNT));
        // The second is the next instalment of a settled payment.
        for (batch_id, payment) in [
            ("held-uetr", Payment::new(405)),
            ("held-id", Payment { transaction_id: Some("TX-100".into()), ..build_payment_without_uetr(103) }),
        ] {
            let message = session.build_message(batch_id, Format::Pacs009, Payment { value_date, ..payment });
            session.leave_pending(Sender::Gateway, &Message { allows_similar: has_table, ..message });
        }
    }

    let withdrawn = has_table.then(|| {
        let value_date = Some(Date(session.bank.get_date().0 + HOLD_DAY_COUNT));
        let message =
            session.build_message("withdrawn", Format::Csv, Payment { value_date, ..Payment::new(406) });
        session.bank.send_message(Sender::Gateway, &gateway.url, &message, SendOptions::default());
        assert_eq!(withdraw_payment(&gateway.url, "withdrawn"), 200);
        message
    });

    // From 0.4.0 on, the ledger records the refusal of a file whose date window has ended.
    if !VERSIONS[..3].contains(&version) {
        let past = |day_count| Date(session.bank.get_date().0 - day_count);
        let late_value_date = Payment { value_date: Some(past(1)), ..Payment::new(408) };
        for (message, code) in [
            (Message::new("late-date", past(7), Format::Csv, vec![Payment::new(407)]), "TM01"),
            (session.build_message("late-value-date", Format::Pacs009, late_value_date), "DT05"),
        ] {
            assert_eq!(session.send_message(Sender::Gateway, &message), [Answer::Rejected(code.into())]);
        }
    }

    session.bank.devnet.stop_all().unwrap();
    let settled_elsewhere = session.build_message("settled-elsewhere", Format::Pacs009, Payment::new(400));
    for message in [
        &session.build_message("pending-uetr", Format::Pacs008, Payment::new(401)),
        &session.build_message("pending-plain", Format::Json, build_payment_without_uetr(402)),
        &settled_elsewhere,
    ] {
        session.leave_pending(Sender::Gateway, message);
    }
    // SIGKILL leaves these payments in SQLite's write-ahead log.
    drop(gateway);
    session.bank.start_nodes();
    session.settle_message(Sender::Submit(Host::Second), &settled_elsewhere);
    let last = session.build_message("last", Format::Pacs008, Payment::new(403));
    session.settle_message(Sender::Submit(Host::Second), &last);
    let store_receipt = |position| {
        session.bank.run_json(&format!(
            "receipt --config rust.toml --position {position} --output receipt-{position}.json"
        ));
        verify_receipt(&session.bank, &format!("receipt-{position}.json"))
    };
    let receipts = (0..session.bank.read_ledger_size()).map(store_receipt).collect();

    // The remaining nodes may store a block with this batch, and their votes for it.
    session.bank.devnet.get_nodes()[2..].iter().for_each(|node| node.kill());
    let in_flight = session.build_message("in-flight", Format::Csv, build_payment_without_uetr(404));
    session.leave_pending(Sender::Submit(Host::Second), &in_flight);
    session.bank.devnet.stop_all().unwrap();
    let record = Record {
        attempts: session.attempts,
        receipts,
        withdrawn,
        stopped_at_ms: session.bank.clock.get_unix_ms(),
    };
    session.bank.workspace.write_file("record.json", serde_json::to_vec(&record).unwrap());
    session.bank.workspace
}

fn verify_receipt(bank: &Bank, name: &str) -> Value {
    bank.run_json(&format!("verify {name} --genesis ../../genesis.json"))
}

fn get_archive_path(version: &str, name: &str) -> PathBuf {
    Path::new(FIXTURE_ROOT).join(format!("{version}-{name}.tar.xz"))
}

pub fn unpack_fixture(version: &str) -> Workspace {
    let workspace = Workspace::new();
    unpack_archive(&get_archive_path(version, "payments"), &workspace);
    workspace
}

/// Takes one of `STATE_ARCHIVES`.
pub fn unpack_state_fixture(version: &str, name: &str) -> Workspace {
    let workspace = unpack_fixture(version);
    let state_directory = workspace.get_path("banks/B001ZZT0/client-state");
    fs::remove_dir_all(&state_directory).unwrap();
    unpack_archive(&get_archive_path(version, name), &workspace);
    fs::rename(workspace.get_path("state"), state_directory).unwrap();
    workspace
}

fn check_stored_data(bank: &Bank, record: &Record) {
    for node in bank.devnet.get_nodes() {
        let verification = verify_store(&node.get_data_directory(), &StoreOptions::default(), |_, _| {});
        assert_eq!(verification.unwrap().problems, [""; 0]);
    }
    for (position, expected) in record.receipts.iter().enumerate() {
        let actual = verify_receipt(bank, &format!("receipt-{position}.json"));
        expected
            .as_object()
            .unwrap()
            .iter()
            .for_each(|(key, value)| assert_eq!(&actual[key], value, "{key}"));
    }
}

/// The step after a restore, or an upgrade from before 0.5.0: a payment without an entry is suspended until it is sent again.
fn resend_pending_payments(session: &Session, record: &Record) {
    let is_pending = |attempt: &&Attempt| {
        attempt.sender == Sender::Gateway
            && attempt.answers == [Answer::Pending]
            && attempt.message.batch_id != "settled-elsewhere"
    };
    let messages = Vec::from_iter(record.attempts.iter().filter(is_pending).map(|attempt| &attempt.message));
    let list_suspended_ids = || {
        let text = call_gateway(&format!("{}/v1/held", session.gateway_url), None).unwrap().1;
        let held: Value = serde_json::from_str(&text).unwrap();
        let suspended =
            held["payments"].as_array().unwrap().iter().filter(|payment| payment["suspended"] == true);
        Vec::from_iter(suspended.map(|payment| payment["batch_id"].as_str().unwrap().to_owned()))
    };
    // The first check gives its result to the payment with an entry.
    wait_until(|| list_suspended_ids().iter().eq(messages.iter().map(|message| &message.batch_id)));
    for message in messages {
        let options = SendOptions { timeout_s: 1, ..SendOptions::default() };
        session.bank.send_message(Sender::Gateway, &session.gateway_url, message, options);
    }
    assert_eq!(list_suspended_ids(), [""; 0]);
}

/// The gateway finishes its pending payments, and still reports the others.
fn check_gateway_reports(session: &mut Session, record: &Record, is_in_window: bool) {
    for Attempt { message, answers, .. } in
        record.attempts.iter().filter(|attempt| attempt.sender == Sender::Gateway)
    {
        let is_held = message.payments[0].value_date > Some(session.bank.get_date());
        let report = get_report(&session.gateway_url, message, if is_held { 0 } else { 60 }).unwrap();
        if is_held {
            assert_eq!(report, [Answer::Pending]);
            let copy = Message { batch_id: "copy-of-held".into(), ..message.clone() };
            assert_eq!(session.send_message(Sender::Submit(Host::First), &copy), [Answer::Pending]);
        } else if *answers != [Answer::Pending] {
            assert_eq!(report, *answers, "{message:?}");
        } else if is_in_window
            || message.batch_id == "settled-elsewhere"
            || message.batch_id.starts_with("held")
        {
            assert!(is_settled(&report), "{report:?} for {message:?}");
        } else {
            assert_eq!(report, [Answer::Rejected("TM01".into())], "{message:?}");
        }
        if let [Answer::Settled { position, .. }] = report[..] {
            let url = format!("{}/v1/payments/{}/receipt", session.gateway_url, message.batch_id);
            fs::write(session.bank.get_path("receipt.json"), call_gateway(&url, None).unwrap().1).unwrap();
            assert_eq!(verify_receipt(&session.bank, "receipt.json")["position"], position);
        }
        let ledger_sizes = (0, session.bank.read_ledger_size());
        session.attempts.push(Attempt {
            sender: Sender::Gateway,
            message: message.clone(),
            answers: report,
            ledger_sizes,
        });
    }
}

/// Each client gives the original answer to an old message, and refuses its payment under a new id.
fn check_retries(session: &mut Session, record: &Record, is_in_window: bool) {
    let mut senders = vec![Sender::Gateway, Sender::Submit(Host::First), Sender::Submit(Host::Second)];
    if is_in_window {
        senders.push(Sender::RustLibrary);
        senders.extend(session.bank.python.is_some().then_some(Sender::PythonLibrary));
    }
    for old in record.attempts.iter().filter(|attempt| is_settled(&attempt.answers)) {
        for &sender in &senders {
            let mut message = old.message.clone();
            match (sender, message.format) {
                (Sender::RustLibrary | Sender::PythonLibrary, _) => message.format = Format::Json,
                (Sender::Submit(_), Format::Json) => message.format = Format::Csv,
                _ => {}
            }
            assert_eq!(session.send_message(sender, &message), old.answers, "{sender:?}, {message:?}");
            let payment = &message.payments[0];
            // In the first release, only the gateway stored transaction ids.
            let has_journal = matches!(sender, Sender::Gateway | Sender::Submit(_));
            let has_known_id = payment.transaction_id.is_some()
                && if session.is_first_version {
                    [old.sender, sender] == [Sender::Gateway; 2]
                } else {
                    has_journal
                };
            let has_both_ids = payment.transaction_id.is_some() && payment.uetr.is_some();
            if (payment.uetr.is_some() || has_known_id) && message.replacement.is_none() {
                (message.batch_id, message.date) =
                    (format!("copy-{}", session.attempts.len()), session.bank.get_date());
                assert_eq!(
                    session.send_message(sender, &message),
                    [Answer::Duplicate],
                    "{sender:?}, {message:?}"
                );
            }
            // The journal that signed a transfer with a UETR knows its transaction id too.
            if has_both_ids && sender == old.sender {
                message.payments[0].uetr = None;
                let answers =
                    session.bank.send_message(sender, &session.gateway_url, &message, SendOptions::default());
                assert_eq!(answers, [Answer::Duplicate], "{sender:?}, {message:?}");
            }
        }
    }
    for old in record.attempts.iter().filter(|attempt| attempt.message.batch_id.starts_with("late")) {
        for sender in [Sender::Gateway, Sender::Submit(Host::Second)] {
            assert_eq!(session.send_message(sender, &old.message), old.answers, "{sender:?}");
        }
    }
    for (number, sender) in (500..).zip(senders) {
        let format = if matches!(sender, Sender::Submit(_)) { Format::Pacs009 } else { Format::Json };
        let message = session.build_message(&format!("new-{number}"), format, Payment::new(number));
        session.settle_message(sender, &message);
    }
}

/// Sets the clock to `downtime_ms` after the release was stopped, and starts no node. The last value reserves the ports.
pub fn open_fixture(workspace: Workspace, downtime_ms: u64) -> (Record, Bank, impl Sized) {
    let record: Record = serde_json::from_str(&workspace.read_file("record.json")).unwrap();
    let bank = Bank::open(workspace, Path::new(PROGRAM), record.stopped_at_ms + downtime_ms);
    let port_workspace = Workspace::new();
    let port_owner = port_workspace.create_cluster(VOTER_COUNT);
    move_listeners(&bank.devnet, &port_owner);
    bank.write_client_configs();
    (record, bank, (port_owner, port_workspace))
}

fn check_upgrade(workspace: Workspace, version: &str, is_backup: bool, downtime_ms: u64) {
    let (record, bank, _ports) = open_fixture(workspace, downtime_ms);
    check_stored_data(&bank, &record);
    bank.start_nodes();
    let gateway = bank.start_gateway(0).unwrap();
    let mut session = Session {
        is_first_version: version == FIRST_VERSION,
        bank,
        gateway_url: gateway.url.clone(),
        attempts: record.attempts.clone(),
    };

    let is_in_window = downtime_ms < DAY_MS;
    // Otherwise the pending payments must go on by themselves.
    if is_backup || VERSIONS[..4].contains(&version) {
        resend_pending_payments(&session, &record);
    }
    check_gateway_reports(&mut session, &record, is_in_window);
    let in_flight = record.attempts.last().unwrap();
    let answers = session.send_message(in_flight.sender, &in_flight.message);
    assert!(
        is_settled(&answers) || (!is_in_window && matches!(answers[..], [Answer::Rejected(_)])),
        "{answers:?}"
    );
    check_retries(&mut session, &record, is_in_window);
    if let Some(message) = &record.withdrawn {
        let send = |sender, message| {
            session.bank.send_message(sender, &session.gateway_url, message, SendOptions::default())
        };
        let mut correction = message.clone();
        correction.payments[0].value_date = Some(Date(message.date.0 - 1));
        assert_eq!(send(Sender::Gateway, &correction), [Answer::Rejected("DT05".into())]);
        for sender in [Sender::Gateway, Sender::Submit(Host::First)] {
            assert_eq!(send(sender, message), [Answer::Rejected("DS02".into())]);
        }
    }
    // The UETR of a rejected transfer is free.
    session
        .settle_message(Sender::Gateway, &session.build_message("funded", Format::Json, Payment::new(107)));

    if is_in_window && !session.is_first_version {
        drop(gateway);
        session.bank.advance_clock(i64::from(HOLD_DAY_COUNT) * 86_400);
        let gateway = session.bank.start_gateway(0).unwrap();
        session.gateway_url = gateway.url.clone();
        check_gateway_reports(&mut session, &record, is_in_window);
    }

    let findings = Findings::collect(&session.bank, &session.attempts, record.receipts.len() as u64);
    assert_eq!(findings.violations, [""; 0], "{}", format_attempts(&session.attempts));
    session.bank.run_json("audit --config rust.toml");
    assert_eq!(session.bank.run_json("node-status --config rust.toml")["rules_version"], RULES_VERSION);
}

/// Returns the version too, since 0.2.0 calls itself 0.1.0.
fn get_configured_release() -> (PathBuf, String) {
    let read_variable = |name| std::env::var(name).unwrap_or_else(|_| panic!("{name} is not set"));
    (read_variable("MERIDEL_RELEASE_PROGRAM").into(), read_variable("MERIDEL_RELEASE_VERSION"))
}

fn run_configured_release() -> (Workspace, String) {
    let (program, version) = get_configured_release();
    (run_release(&program, &version), version)
}

#[test]
fn payments_continue_after_an_upgrade() {
    for version in VERSIONS {
        check_upgrade(unpack_fixture(version), version, false, 600_000);
    }
}

#[test]
fn payments_continue_after_an_upgrade_past_the_duplicate_window() {
    for version in VERSIONS {
        check_upgrade(unpack_fixture(version), version, false, u64::from(HOLD_DAY_COUNT) * DAY_MS);
    }
}

#[test]
fn payments_continue_from_an_old_backup_or_a_converted_journal() {
    for (version, name) in STATE_ARCHIVES {
        println!("{version}-{name}");
        check_upgrade(unpack_state_fixture(version, name), version, name == "gateway-backup", 600_000);
    }
}

#[test]
#[ignore = "needs MERIDEL_RELEASE_PROGRAM"]
fn payments_continue_after_an_upgrade_of_the_running_release() {
    let (workspace, version) = run_configured_release();
    check_upgrade(workspace, &version, false, 1000);
}

#[test]
#[ignore = "needs MERIDEL_RELEASE_PROGRAM, and adds a file to fixtures/"]
fn write_upgrade_fixture() {
    let (workspace, version) = run_configured_release();
    let banks = fs::read_dir(workspace.get_path("banks")).unwrap().map(|entry| entry.unwrap().path());
    for path in
        banks.flat_map(|bank| [bank.join("node.log"), bank.join("gateway.log")]).filter(|path| path.exists())
    {
        fs::remove_file(path).unwrap();
    }
    write_archive(
        &get_archive_path(&version, "payments"),
        &workspace,
        &["genesis.json", "record.json"],
        "banks",
    );
}

/// Writes those of `STATE_ARCHIVES` that are the work of the configured release.
#[test]
#[ignore = "needs MERIDEL_RELEASE_PROGRAM, and adds files to fixtures/"]
fn write_state_fixtures() {
    let (program, release) = get_configured_release();
    for (version, name) in STATE_ARCHIVES {
        let is_backup = name == "gateway-backup";
        if release != name.strip_prefix("converted-by-").unwrap_or(version) {
            continue;
        }
        let bank = Bank::open(unpack_fixture(version), &program, START_MS + 300_000);
        if is_backup {
            bank.run_json("gateway --config gateway.toml backup ../../state");
        } else {
            bank.start_gateway(0).unwrap().stop_gracefully();
            fs::rename(bank.get_state_directory(Host::First), bank.workspace.get_path("state")).unwrap();
        }
        write_archive(&get_archive_path(version, name), &bank.workspace, &[], "state");
    }
}
