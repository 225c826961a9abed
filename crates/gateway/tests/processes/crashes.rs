//! SIGKILL, outages, a locked journal and a replaced key.

use std::{
    collections::BTreeSet,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use meridel_keystore::{KeyFile, get_key_path};
use meridel_types::{KeyRole, MotionAction, ProvenKey, SignatureScheme};

use crate::{fixture::*, requests::read_feed};

#[apply(register_test!)]
fn payment_accepted_during_an_outage_survives_a_kill() {
    let cluster = Cluster::create();
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}max_pending_payments = 1")).unwrap();
    for _ in 0..2 {
        let answer = gateway.post_xml("wait_ms=50", &build_pacs("pacs.009", "first", &[(1, 100)]));
        assert_eq!((answer.status, answer.list_elements("TxSts")), (202, vec!["PDNG"]));
    }
    assert_eq!(
        gateway.post_json("", &build_json("declined", &[(2, 1)])).to_error(),
        (429, "overloaded".into())
    );
    drop(gateway);

    let gateway = cluster.start_gateway(0);
    // AM05 would claim that the first payment has settled, which is not known yet.
    let answer = gateway.post_xml("wait_ms=50", &build_pacs("pacs.009", "second", &[(1, 100)]));
    assert_eq!((answer.status, answer.list_codes()), (202, vec!["PDNG".into()]));
    // Nor is it known whether another client has paid this one.
    let other_content = build_pacs("pacs.009", "first", &[(1, 100), (2, 5)]);
    assert_eq!(gateway.post_xml("", &other_content).to_error(), (503, "unavailable".into()));
    cluster.start_nodes();
    gateway.wait_for_empty_backlog();
    gateway.post_xml("", &other_content).assert_names_settled(&["DU01"; 2], 0);
    assert_eq!(gateway.get_path("/v1/payments/second?format=pacs002").list_codes(), ["AM05"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10_000);
    assert_eq!(gateway.get_path("/v1/payments/first").to_json()["status"], "settled");
}

/// Each round kills the gateway among concurrent requests. A payment whose answer was lost is then
/// sent again under a new id, which is the most dangerous thing that a core banking system can do.
#[apply(register_test!)]
fn kills_under_load_neither_lose_nor_repeat_a_payment() {
    const ROUND_COUNT: u64 = 20;
    let cluster = Cluster::start();
    let (next_number, unanswered) = (AtomicU64::new(1), Mutex::new(Vec::new()));
    let send_until_failure = |caller: Caller| {
        loop {
            let number = next_number.fetch_add(1, Relaxed);
            let payment = build_json(&format!("first-{number}"), &[(number, 1)]).to_string();
            // Without a wait, the journal alone stands behind the answer.
            let target = if number % 2 == 0 { "/v1/payments?wait_ms=0" } else { "/v1/payments" };
            match caller.try_call(target, Some(("application/json", &payment))) {
                Some(answer) => assert!(matches!(answer.status, 200 | 202), "{answer:?}"),
                None => return unanswered.lock().unwrap().push(number),
            }
        }
    };
    for round in 0..ROUND_COUNT {
        let (gateway, last_number) = (cluster.start_gateway(0), next_number.load(Relaxed) + 10 + 3 * round);
        thread::scope(|scope| {
            for _ in 0..8 {
                let caller = Caller::clone(&gateway);
                scope.spawn(|| send_until_failure(caller));
            }
            wait_until(|| next_number.load(Relaxed) > last_number);
            drop(gateway);
        });
    }

    let gateway = cluster.start_gateway(0);
    let resend =
        |number| gateway.post_json("", &build_json(&format!("second-{number}"), &[(number, 1)])).to_json();
    let reports: Vec<_> = unanswered.into_inner().unwrap().into_iter().map(resend).collect();
    let is_duplicate = |report: &serde_json::Value| report["transfers"][0]["reason"] == "duplicate_transfer";
    assert!(reports.iter().any(is_duplicate), "no kill fell between the journal and the answer");
    gateway.wait_for_empty_backlog();
    let (movements, payment_count) = (read_feed(&gateway), next_number.into_inner() - 1);
    let uetrs: BTreeSet<_> =
        movements.iter().map(|movement| movement["uetr"].as_str().unwrap().parse().unwrap()).collect();
    assert_eq!(uetrs, (1..=payment_count).map(build_uetr).collect(), "a payment was lost");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - payment_count as i64, "a payment was repeated");
}

#[apply(register_test!)]
fn payment_settles_once_after_the_journal_is_lost() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let message = build_pacs("pacs.009", "first", &[(1, 100), (2, 9_000_000_000)]);
    let first = gateway.post_xml("format=json", &message).to_json();
    drop(gateway);
    cluster.delete_journal();

    // With the nodes down, the gateway must accept the repetition before it can see the history.
    cluster.devnet.stop_all().unwrap();
    let gateway = cluster.start_gateway(0);
    assert_eq!(
        gateway.post_xml("wait_ms=0", &build_pacs("pacs.009", "second", &[(3, 5), (1, 100)])).status,
        202
    );
    cluster.start_nodes();
    let answer = gateway.get_path("/v1/payments/second?format=pacs002&wait_ms=90000");
    assert_eq!((answer.status, answer.list_elements("Cd")), (409, vec!["AM05", "NARR", "AM05"]));
    assert_eq!(gateway.post_xml("format=json", &message).to_json(), first);
    assert_eq!(gateway.post_json("", &build_json("third", &[(2, 1), (3, 1)])).to_json()["status"], "settled");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10_002);
}

#[apply(register_test!)]
fn gateway_outlasts_a_locked_journal_and_reports_it() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_json("before", &[(1, 1)])).status, 200);
    assert_eq!(gateway.get_path("/healthz").status, 200);
    let connection = rusqlite::Connection::open(cluster.get_journal_path(0)).unwrap();
    connection.busy_timeout(TIMEOUT).unwrap();
    connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_eq!(
        gateway.post_json("", &build_json("during", &[(2, 1)])).to_error(),
        (503, "unavailable".into())
    );
    wait_until(|| gateway.get_path("/healthz").status == 503);
    drop(connection);
    assert_eq!(gateway.post_json("", &build_json("during", &[(2, 1)])).to_json()["status"], "settled");
    assert_eq!(gateway.get_path("/healthz").status, 200);
}

#[apply(register_test!)]
fn pending_payment_settles_with_a_new_payment_key_without_a_restart() {
    let cluster = Cluster::start();
    let (gateway, client) = (cluster.start_gateway(0), cluster.open_client(0));
    // The gateway must not have seen the motion when it accepts the next payment.
    assert_eq!(gateway.post_json("", &build_json("before", &[(2, 1)])).status, 200);
    let (bank, role) = (client.get_bank(), KeyRole::Payment);
    let key_file = KeyFile::generate(bank, role, SignatureScheme::Ed25519);
    let key = ProvenKey::new(bank, role, &key_file.to_secret_key());
    cluster.pass_motion(MotionAction::ReplaceKey { bank, role, key });

    assert_eq!(gateway.post_json("wait_ms=0", &build_json("first", &[(1, 1)])).status, 202);
    wait_until(|| gateway.get_path("/healthz").status == 503);
    let path = get_key_path(&cluster.devnet.get_node(0).get_key_directory(), role);
    key_file.write(&path.with_extension("new")).unwrap();
    std::fs::rename(path.with_extension("new"), path).unwrap();
    assert_eq!(gateway.get_path("/v1/payments/first?wait_ms=90000").to_json()["status"], "settled");
    assert_eq!(gateway.get_path("/healthz").status, 200);
}

#[apply(register_test!)]
fn gateway_outlasts_a_locked_commit_counter() {
    let cluster = Cluster::start();
    let (gateway, payment) = (cluster.start_gateway(0), build_json("during", &[(1, 1)]));
    let counter = std::fs::File::open(cluster.get_journal_path(0).with_extension("sqlite-commits")).unwrap();
    counter.lock().unwrap();
    let (caller, request) = (gateway.clone(), payment.clone());
    let call = std::thread::spawn(move || caller.post_json("", &request).status);
    wait_until(|| call.is_finished());
    assert_eq!(call.join().unwrap(), 503);
    counter.unlock().unwrap();
    wait_until(|| gateway.post_json("", &payment).to_json()["status"] == "settled");
}

/// A process that dies between the write and the sync of a commit leaves the counter one behind the log.
/// SQLite syncs the log only in a commit that extends it.
#[apply(register_test!)]
fn start_syncs_a_commit_that_its_counter_lacks() {
    let cluster = Cluster::create();
    drop(cluster.start_gateway(0));
    let [log_path, counter_path] = ["sqlite-wal", "sqlite-commits"]
        .map(|extension| cluster.get_journal_path(0).with_extension(extension));
    let (count, _): (u64, u64) = meridel_types::decode(&std::fs::read(&counter_path).unwrap()).unwrap();
    std::fs::write(&counter_path, meridel_types::encode(&(count - 1, !(count - 1)))).unwrap();
    let log_length = log_path.metadata().unwrap().len();
    let _gateway = cluster.start_gateway(0);
    assert!(log_path.metadata().unwrap().len() > log_length, "the start made no commit");
}
