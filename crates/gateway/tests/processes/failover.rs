//! Backups, and a rehearsal of "Fail over to a second site" in docs/gateway-operations.md.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    thread,
};

use meridel_gateway::create_backup;
use meridel_keystore::KeyFile;
use meridel_types::{KeyRole, MotionAction, ProvenKey, SignatureScheme};

use crate::{
    fixture::*,
    held_payments::{list_held_ids, wait_for_codes},
};

fn get_bank_path(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.devnet.get_node(0).get_directory().join(name)
}

/// Starts a gateway whose state directory is `backup`, with `payment_key` or the bank's first key.
pub fn start_second_site(cluster: &Cluster, payment_key: Option<&str>) -> Gateway {
    let text = fs::read_to_string(cluster.devnet.get_node(0).get_client_config_path()).unwrap();
    let mut config: toml::Table = text.parse().unwrap();
    config["state_directory"] = "backup".into();
    payment_key.into_iter().for_each(|path| config["payment_key"] = path.into());
    fs::write(get_bank_path(cluster, "second-client.toml"), config.to_string()).unwrap();
    let config = format!("{CONFIG}client = 'second-client.toml'");
    cluster.try_start_gateway_at(&get_bank_path(cluster, "second.toml"), &config).unwrap()
}

#[apply(register_test!)]
fn second_site_takes_over_while_the_first_still_runs() {
    let mut cluster = Cluster::start_at_noon();
    let first = cluster.start_gateway(0);
    // No transfer has an identifier, so only its batch id and the fence keep it from being paid twice.
    let post = |gateway: &Caller, batch_id: &str, amount: u64, day_count| {
        let text = format!(
            "creditor,currency,amount,value_date\nB002ZZT0,EUR,{amount}.00,{}\n",
            get_later_date(day_count)
        );
        gateway.post_payment(&format!("batch_id={batch_id}&date={}", get_date()), "text/csv", &text)
    };
    assert_eq!(post(&first, "before", 1, 0).status, 200);
    for (batch_id, amount) in
        [("held", 10), ("withdrawn-first", 100), ("withdrawn-second", 1000), ("suspended", 7)]
    {
        assert_eq!(post(&first, batch_id, amount, 1).status, 202);
    }
    let backup = create_backup(&first.get_config_path(), &get_bank_path(&cluster, "backup")).unwrap();
    assert!(backup.pending_payments == 4 && first.get_metric("last_backup_seconds") > 0.0);
    assert_eq!(post(&first, "after", 10_000, 0).status, 200);
    assert_eq!(post(&first, "held-after", 100_000, 1).status, 202);
    assert_eq!(first.withdraw_payment("withdrawn-first").status, 200);

    let (bank, role) = (cluster.open_client(0).get_bank(), KeyRole::Payment);
    let key_file = KeyFile::generate(bank, role, SignatureScheme::Ed25519);
    key_file.write(&get_bank_path(&cluster, "payment-2.key")).unwrap();
    let second = start_second_site(&cluster, Some("payment-2.key"));
    wait_until(|| second.get_path("/healthz").status == 503);
    assert_eq!(post(&second, "early", 1_000_000, 0).to_error(), (503, "unavailable".into()));

    let key = ProvenKey::new(bank, role, &key_file.to_secret_key());
    cluster.pass_motion(MotionAction::ReplaceKey { bank, role, key });
    wait_until(|| second.get_path("/healthz").status == 200);
    // The first site can no longer stop the payment, and must not say that it has.
    assert_eq!(first.withdraw_payment("held").to_error(), (503, "unavailable".into()));
    assert_eq!(post(&first, "late", 1_000_000, 0).status, 503);
    assert_eq!([&first, &second].map(|gateway| gateway.get_metric("fenced")), [1.0, 0.0]);

    assert_eq!(second.get_path("/v1/payments/before").to_json()["position"], 0);
    assert_eq!(post(&second, "after", 10_000, 0).to_json()["position"], 1);
    for (batch_id, amount) in [("held", 10), ("held-after", 100_000)] {
        assert_eq!(post(&second, batch_id, amount, 1).status, 202);
    }
    assert_eq!(second.withdraw_payment("withdrawn-second").status, 200);
    drop(second);

    cluster.advance_clock(DAY_S);
    let second = start_second_site(&cluster, Some("payment-2.key"));
    assert_eq!(wait_for_codes(&second, "held"), "ACSC");
    second.assert_behind_barrier("held-after");
    assert_eq!(list_held_ids(&second), ["suspended"]);
    assert_eq!(wait_for_codes(&second, "withdrawn-first"), "DS02");
    assert_eq!(second.get_metric("suspended_payments"), 1.0);
    // The first site reads the ledger on the value date, and signs nothing.
    let failure_time = std::time::Instant::now();
    wait_until(|| first.get_metric("ledger_read_age_seconds") < failure_time.elapsed().as_secs_f64());
    wait_until(|| first.get_path("/healthz").status == 503);
    assert_eq!(first.get_path("/v1/payments/suspended").status, 202);
    assert_eq!(wait_for_codes(&first, "withdrawn-second"), "DS02");
    assert_eq!(
        ["withdrawn-first", "suspended"].map(|batch_id| second.withdraw_payment(batch_id).status),
        [200; 2]
    );
    assert_eq!(wait_for_codes(&second, "held-after"), "ACSC");
    assert_eq!(post(&second, "new", 2_000_000, 1).status, 200);
    assert_eq!(second.get_euro_balance(), OPENING_BALANCE - 100 * 2_110_011);
}

#[apply(register_test!)]
fn backup_under_load_is_whole_and_damage_fails_it() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let build_payment = |number| build_json(&format!("p{number}"), &[(0, 1)]);
    let (accepted_count, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    let (config_path, backup_path) = (gateway.get_config_path(), get_bank_path(&cluster, "backup"));
    let saved_count = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::SeqCst) {
                let payment = build_payment(accepted_count.load(Ordering::SeqCst));
                assert_eq!(gateway.post_json("wait_ms=0", &payment).status / 100, 2);
                accepted_count.fetch_add(1, Ordering::SeqCst);
            }
        });
        wait_until(|| accepted_count.load(Ordering::SeqCst) >= 50);
        let (saved_count, result) =
            (accepted_count.load(Ordering::SeqCst), create_backup(&config_path, &backup_path));
        is_done.store(true, Ordering::SeqCst);
        result.map(|_| saved_count).unwrap()
    });
    assert!(
        create_backup(&config_path, &backup_path).is_err_and(|error| error.to_string().contains("exists"))
    );
    gateway.wait_for_empty_backlog();
    drop(gateway);

    // Those that were pending in the backup have settled since, which needs no repetition to be found.
    let restored = start_second_site(&cluster, None);
    restored.wait_for_empty_backlog();
    for number in 0..saved_count {
        assert_eq!(restored.get_path(&format!("/v1/payments/p{number}")).to_json()["position"], number);
    }
    assert_eq!(restored.get_euro_balance(), OPENING_BALANCE - accepted_count.into_inner() as i64);

    let connection = rusqlite::Connection::open(cluster.get_journal_path(0)).unwrap();
    connection.execute("UPDATE log SET block = x'00' WHERE number = 7", []).unwrap();
    let damaged_path = get_bank_path(&cluster, "damaged");
    assert!(
        create_backup(&config_path, &damaged_path)
            .is_err_and(|error| format!("{error:#}").contains("damaged"))
    );
    assert!(!damaged_path.exists());
}

#[apply(register_test!)]
fn backup_leaves_no_file_after_a_signal_or_once_the_next_one_follows_a_kill() {
    let cluster = Cluster::create();
    let config_path = cluster.start_gateway(0).get_config_path();
    let volume = tempfile::tempdir().unwrap();
    let list_names =
        || Vec::from_iter(fs::read_dir(volume.path()).unwrap().map(|entry| entry.unwrap().file_name()));
    // A backup waits for this lock once it has its directory.
    let counter = fs::File::open(cluster.get_journal_path(0).with_extension("sqlite-commits")).unwrap();
    counter.lock().unwrap();
    for (signal, expected_count) in [("-TERM", 0), ("-KILL", 1)] {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let mut process =
            command.arg("backup").args([&config_path, &volume.path().join("first")]).spawn().unwrap();
        wait_until(|| list_names().iter().any(|name| volume.path().join(name).join("state").exists()));
        assert!(
            Command::new("sh")
                .args(["-c", &format!("kill {signal} {}", process.id())])
                .status()
                .unwrap()
                .success()
        );
        assert!(!process.wait().unwrap().success());
        assert_eq!(list_names().len(), expected_count, "{signal}");
    }
    counter.unlock().unwrap();
    create_backup(&config_path, &volume.path().join("second")).unwrap();
    assert_eq!(list_names(), ["second"]);
}

/// Returns the motion that makes the new file `payment-2.key` the bank's payment key.
fn generate_second_key(cluster: &Cluster) -> MotionAction {
    let (bank, role) = (cluster.open_client(0).get_bank(), KeyRole::Payment);
    let key_file = KeyFile::generate(bank, role, SignatureScheme::Ed25519);
    key_file.write(&get_bank_path(cluster, "payment-2.key")).unwrap();
    MotionAction::ReplaceKey { bank, role, key: ProvenKey::new(bank, role, &key_file.to_secret_key()) }
}

#[apply(register_test!)]
fn standby_is_fenced_before_it_has_read_the_history() {
    let cluster = Cluster::start_at_noon();
    let first = cluster.start_gateway(0);
    assert_eq!(first.post_xml("", &build_dated("held", 1, 900, 1)).status, 202);
    create_backup(&first.get_config_path(), &get_bank_path(&cluster, "backup")).unwrap();
    drop(first);
    for index in 1..=5 {
        let transfers = Vec::from_iter((0..10_000).map(|number| (10_000 * index + number, 1)));
        cluster.submit_batch(cluster.build_batch(&format!("large-{index}"), &transfers));
    }
    generate_second_key(&cluster);
    let second = start_second_site(&cluster, Some("payment-2.key"));
    let statuses = [
        second.post_json("wait_ms=0", &build_json("new", &[(0, 1)])).status,
        second.post_xml("wait_ms=0", &build_dated("held", 1, 900, 1)).status,
        second.withdraw_payment("held").status,
        second.get_path("/healthz").status,
    ];
    assert_eq!(statuses, [503; 4]);
}

#[apply(register_test!)]
fn restored_gateway_gives_no_final_answer_without_the_history() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway_ahead(DAY_S);
    for message in [build_dated("rent", 1, 900, 1), build_dated("corrected", 2, 900, 1)] {
        assert_eq!(gateway.post_xml("", &message).status, 202);
    }
    create_backup(&gateway.get_config_path(), &get_bank_path(&cluster, "backup")).unwrap();
    let correction = build_dated("corrected", 2, 90, 0);
    assert_eq!(
        [gateway.withdraw_payment("corrected").status, gateway.post_xml("", &correction).status],
        [200; 2]
    );
    cluster.advance_clock(DAY_S);
    assert_eq!(wait_for_codes(&gateway, "rent"), "ACSC");
    drop(gateway);

    cluster.devnet.stop_all().unwrap();
    let restored = start_second_site(&cluster, None);
    let call = || [restored.withdraw_payment("rent").status, restored.post_xml("", &correction).status];
    assert_eq!((restored.get_path("/healthz").status, call()), (503, [503; 2]));
    cluster.start_nodes();
    assert_eq!(wait_for_codes(&restored, "rent"), "ACSC");
    assert_eq!(call(), [409, 200]);
}

/// Returns a halted cluster whose nodes hold the batch `signed`, and a backup from before its signature.
fn lose_signature() -> Cluster {
    let cluster = Cluster::start_at_noon();
    cluster.start_halt();
    cluster.devnet.stop_all().unwrap();
    let gateway = cluster.start_gateway(0);
    for message in [build_dated("held", 2, 900, 1), build_dated("signed", 1, 900, 0)] {
        assert_eq!(gateway.post_xml("wait_ms=0", &message).status, 202);
    }
    create_backup(&gateway.get_config_path(), &get_bank_path(&cluster, "backup")).unwrap();
    cluster.start_nodes();
    // The late message is checked after the earlier one is signed.
    assert_eq!(gateway.post_until_available(&build_dated("late", 3, 1, -1)).status, 422);
    assert_eq!(gateway.withdraw_payment("signed").status, 409);
    cluster
}

#[apply(register_test!)]
fn restored_gateway_confirms_a_withdrawal_once_a_lost_signature_has_expired() {
    let mut cluster = lose_signature();
    let restored = start_second_site(&cluster, None);
    assert_eq!(["signed", "held"].map(|batch_id| restored.withdraw_payment(batch_id).status), [503; 2]);
    drop(restored);
    cluster.advance_clock(DAY_S);
    cluster.end_halt();
    let restored = start_second_site(&cluster, None);
    assert_eq!(["signed", "held"].map(|batch_id| wait_for_codes(&restored, batch_id)), ["DS02"; 2]);
}

#[apply(register_test!)]
fn second_site_confirms_a_withdrawal_once_the_first_key_is_replaced() {
    let cluster = lose_signature();
    let replacement = generate_second_key(&cluster);
    let second = start_second_site(&cluster, Some("payment-2.key"));
    wait_until(|| second.get_path("/metrics").text.contains("\nmeridel_gateway_ledger_read_age_seconds "));
    cluster.pass_motion(replacement);
    cluster.end_halt();
    assert_eq!(second.confirm_withdrawal("signed"), 200);
    assert_eq!(second.post_json("", &build_json("next", &[(0, 1)])).status, 200);
    assert_eq!(second.get_euro_balance(), OPENING_BALANCE - 1);
}

#[apply(register_test!)]
fn new_journal_confirms_no_withdrawal_that_its_predecessor_may_have_signed() {
    let cluster = Cluster::start_at_noon();
    cluster.start_halt();
    let (gateway, message) = (cluster.start_gateway(0), build_dated("signed", 1, 900, 0));
    // The late message is checked after the first is signed.
    assert_eq!(
        [
            gateway.post_xml("wait_ms=0", &message).status,
            gateway.post_xml("", &build_dated("late", 2, 1, -1)).status
        ],
        [202, 422]
    );
    drop(gateway);
    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    for message in [build_dated("held", 1, 900, 1), message] {
        assert_eq!(gateway.post_xml("", &message).status, 202);
    }
    assert_eq!(["signed", "held"].map(|batch_id| gateway.withdraw_payment(batch_id).status), [503; 2]);
    cluster.end_halt();
    assert_eq!(gateway.confirm_withdrawal("held"), 200);
    // The nodes hold the signed copy, and may order it before its withdrawal.
    let result = (gateway.confirm_withdrawal("signed"), wait_for_codes(&gateway, "signed"));
    assert_eq!(gateway.post_json("", &build_json("next", &[(0, 1)])).status, 200);
    let result = (result.0, result.1.as_str(), OPENING_BALANCE - gateway.get_euro_balance());
    assert!(matches!(result, (200, "DS02", 1) | (409, "ACSC", 90_001)), "{result:?}");
}

#[apply(register_test!)]
fn suspended_payments_that_another_client_pays_release_later_ones() {
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    for batch_id in ["first", "second"] {
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(batch_id, &[(0, 1)])).status, 202);
    }
    create_backup(&gateway.get_config_path(), &get_bank_path(&cluster, "backup")).unwrap();
    drop(gateway);
    cluster.start_nodes();
    let restored = start_second_site(&cluster, None);
    assert_eq!(restored.post_json("wait_ms=0", &build_json("new", &[(0, 1)])).status, 202);
    restored.assert_behind_barrier("new");
    for batch_id in ["first", "second"] {
        cluster.submit_batch(cluster.build_batch(batch_id, &[(0, 1)]));
    }
    assert_eq!(["first", "second", "new"].map(|batch_id| restored.wait_for_position(batch_id)), [0, 1, 2]);
}

#[apply(register_test!)]
fn suspended_payment_refuses_no_correction_that_may_have_been_signed() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("", &build_dated("rent", 1, 7, 1)).status, 202);
    create_backup(&gateway.get_config_path(), &get_bank_path(&cluster, "backup")).unwrap();
    drop(gateway);
    let restored = start_second_site(&cluster, None);
    let post =
        |message_id, day_count| restored.post_xml("", &build_dated(message_id, 1, 900, day_count)).status;
    cluster.start_halt();
    assert_eq!([post("rent", 0), post("other", 0), post("rent", 2)], [503, 503, 409]);
    cluster.end_halt();
    assert_eq!([restored.withdraw_payment("rent").status, post("rent", 0)], [200; 2]);
}

#[apply(register_test!)]
fn payments_behind_a_suspended_one_leave_room_for_urgent_ones() {
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("suspended", &[(0, 1)])).status, 202);
    create_backup(&gateway.get_config_path(), &get_bank_path(&cluster, "backup")).unwrap();
    drop((gateway, start_second_site(&cluster, None)));
    cluster.start_nodes();
    let config = format!("{CONFIG}client = 'second-client.toml'\nmax_pending_payments = 1");
    let restored = cluster.try_start_gateway_at(&get_bank_path(&cluster, "second.toml"), &config).unwrap();
    let post = |query, batch_id| restored.post_json(query, &build_json(batch_id, &[(0, 1)])).status;
    assert_eq!(post("wait_ms=0", "behind"), 202);
    restored.assert_behind_barrier("behind");
    assert_eq!([post("wait_ms=0", "excess"), post("priority=urgent&wait_ms=90000", "urgent")], [429, 200]);
}
