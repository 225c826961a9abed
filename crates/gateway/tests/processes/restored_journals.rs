//! The limits of a token outlast a restore, and the alert on foreign debits a restart.

use std::{
    fs,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use meridel_gateway::create_backup;
use meridel_keystore::create_private_file;
use meridel_types::{Batch, ErrorCode, HistoryCheck};

use crate::{
    first_scan::{add_large_batches, start_behind_proxy},
    fixture::*,
};

const OTHER_TOKEN: &str = "0123456789abcdef0123456789abcdef-other";

pub fn back_up_journal(gateway: &Gateway) {
    create_backup(&gateway.get_config_path(), &gateway.get_config_path().with_extension("backup")).unwrap();
}

pub fn restore_journal(cluster: &Cluster, gateway: Gateway) {
    let (backup, path) = (gateway.get_config_path().with_extension("backup"), cluster.get_journal_path(0));
    drop(gateway);
    cluster.delete_journal();
    let directory = path.parent().unwrap();
    fs::rename(backup.join(directory.file_name().unwrap()), directory).unwrap();
    assert!(path.exists());
}

#[apply(register_test!)]
fn daily_amount_outlasts_a_restore_and_a_lost_journal() {
    let mut cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}limits.'pay.token'.daily_amount.EUR = 1000");
    let post = |gateway: &Caller, batch_id, amount| {
        wait_until(|| gateway.get_path("/healthz").status == 200);
        let mut status = 0;
        wait_until(|| {
            status = gateway.post_json("", &build_json(batch_id, &[(0, amount)])).status;
            status != 503
        });
        status
    };
    // No token has sent a library's batch.
    cluster.submit_batch(cluster.build_batch("library", &[(0, 5000)]));
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(post(&gateway, "saved", 300), 200);
    back_up_journal(&gateway);
    assert_eq!(post(&gateway, "lost", 400), 200);
    restore_journal(&cluster, gateway);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let statuses = [("new", 301), ("lost", 400), ("new", 300)].map(|(id, amount)| post(&gateway, id, amount));
    assert_eq!(statuses, [403, 200, 200]);
    drop(gateway);

    cluster.delete_journal();
    assert_eq!(post(&cluster.try_start_gateway(0, &config).unwrap(), "next", 1), 403);
    cluster.advance_clock(DAY_S);
    assert_eq!(post(&cluster.try_start_gateway(0, &config).unwrap(), "next", 1000), 200);
}

/// Without a usage gap, a journal keeps no totals of other journals' batches, like any journal of 0.5.0.
#[apply(register_test!)]
fn daily_amount_outlasts_a_restore_under_0_5_0_and_an_upgrade_on_that_day() {
    let mut cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}limits.'pay.token'.daily_amount.EUR = 1000");
    let pay = |gateway: &Caller, batch_id, amount| {
        wait_until(|| gateway.get_path("/healthz").status == 200);
        let post = || gateway.post_json("wait_ms=300000", &build_json(batch_id, &[(0, amount)])).status;
        std::iter::repeat_with(post).find(|&status| status != 503).unwrap()
    };
    let submit_lost_batch = |cluster: &Cluster, batch_id, amount| {
        let history_check =
            Some(HistoryCheck { ledger_size: cluster.get_ledger_size(), date: get_later_date(1) });
        cluster.submit_batch(Batch { history_check, ..cluster.build_batch(batch_id, &[(0, amount)]) });
    };
    assert_eq!(pay(&cluster.try_start_gateway(0, &config).unwrap(), "yesterday", 1), 200);
    cluster.advance_clock(DAY_S);
    assert_eq!(pay(&cluster.try_start_gateway(0, &config).unwrap(), "own", 100), 200);
    submit_lost_batch(&cluster, "lost", 200);
    submit_lost_batch(&cluster, "repeated", 300);
    cluster.submit_batch(cluster.build_batch("library", &[(0, 5000)]));
    cluster.advance_clock(60);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(pay(&gateway, "repeated", 300), 200);
    drop(gateway);

    let connection = rusqlite::Connection::open(cluster.get_journal_path(0)).unwrap();
    connection.pragma_update(None, "user_version", 5).unwrap();
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let payments = [("first", 401), ("second", 401), ("third", 400)];
    assert_eq!(payments.map(|(batch_id, amount)| pay(&gateway, batch_id, amount)), [422, 403, 200]);
}

#[apply(register_test!)]
fn daily_amount_is_charged_only_once_no_lost_signature_can_settle() {
    let cluster = Cluster::start_at_noon();
    let history_check = Some(HistoryCheck { ledger_size: cluster.get_ledger_size(), date: get_date() });
    let delayed = Batch { history_check, ..cluster.build_batch("delayed", &[(0, 1000)]) };
    let config = format!("{CONFIG}limits.'pay.token'.daily_amount.EUR = 1000");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(gateway.post_json("", &build_json("new", &[(0, 1000)])).status, 200);
    assert_eq!(cluster.find_refusal_code(delayed), Some(ErrorCode::StaleHistoryCheck));
}

#[apply(register_test!)]
fn limited_token_is_accepted_in_a_halt_and_paid_after_it() {
    let cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}limits.'pay.token'.daily_amount.EUR = 1000");
    cluster.start_halt();
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    wait_until(|| gateway.get_path("/healthz").status == 200);
    for (batch_id, amount) in [("first", 600), ("second", 400)] {
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(batch_id, &[(0, amount)])).status, 202);
    }
    drop(gateway);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    wait_until(|| gateway.get_path("/healthz").to_json()["cause"] == "signatures_not_revoked");
    cluster.end_halt();
    assert!(gateway.wait_for_position("first") < gateway.wait_for_position("second"));
    wait_until(|| gateway.get_path("/healthz").status == 200);
}

#[apply(register_test!)]
fn payment_from_an_outage_is_refused_if_a_lost_signature_has_used_its_limit() {
    // The second payment of the outage is a retry of the lost one, or is new too.
    for second in [build_json("lost", &[(0, 300)]), build_json("other", &[(0, 1)])] {
        let cluster = Cluster::start_at_noon();
        let history_check = Some(HistoryCheck { ledger_size: cluster.get_ledger_size(), date: get_date() });
        let config = format!("{CONFIG}limits.'pay.token'.daily_amount.EUR = 1000");
        let gateway = cluster.try_start_gateway(0, &config).unwrap();
        wait_until(|| gateway.get_path("/healthz").status == 200);
        cluster.devnet.stop_all().unwrap();
        for payment in [&build_json("new", &[(0, 700)]), &second] {
            assert_eq!(gateway.post_json("wait_ms=0", payment).status, 202);
        }
        drop(gateway);
        cluster.start_nodes();
        for (batch_id, amount) in [("lost", 300), ("delayed", 200)] {
            cluster.submit_batch(Batch { history_check, ..cluster.build_batch(batch_id, &[(0, amount)]) });
        }
        let gateway = cluster.try_start_gateway(0, &config).unwrap();
        gateway.wait_for_empty_backlog();
        let answer = gateway.get_path("/v1/payments/new");
        assert!(answer.status == 422 && answer.text.contains("limit_exceeded"), "{answer:?}");
        assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 500);
        let post = |amount| gateway.post_json("", &build_json("new", &[(0, amount)])).status;
        assert_eq!([501, 500].map(post), [403, 200]);
    }
}

/// The restored journal accepts the retry while its scan has stalled before the entry.
#[apply(register_test!)]
fn retry_of_an_earlier_days_payment_is_free_after_a_restore() {
    let mut cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}limits.'pay.token'.daily_amount.EUR = 1000");
    let (gateway, lost) = (cluster.try_start_gateway(0, &config).unwrap(), build_json("lost", &[(0, 1000)]));
    wait_until(|| gateway.get_path("/healthz").status == 200);
    back_up_journal(&gateway);
    add_large_batches(&cluster, 2, "other", 60);
    let position = gateway.post_json("wait_ms=90000", &lost).to_json()["position"].as_u64().unwrap();
    restore_journal(&cluster, gateway);
    cluster.advance_clock(DAY_S);
    let (is_stalled, barrier) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::new()));
    let proxy_barrier = Arc::clone(&barrier);
    let gateway =
        start_behind_proxy(&cluster, &config, Arc::clone(&is_stalled), move || *proxy_barrier.wait());
    wait_until(|| is_stalled.load(Ordering::Relaxed));
    assert_eq!(gateway.post_json("wait_ms=0", &lost).status, 202);
    barrier.set(false).unwrap();
    assert_eq!(gateway.wait_for_position("lost"), position);
    let post = |amount| gateway.post_json("wait_ms=90000", &build_json("new", &[(0, amount)])).status;
    assert_eq!([1001, 1000].map(post), [403, 200]);
}

#[apply(register_test!)]
fn withdrawal_refunds_the_token_that_has_resumed_the_payment() {
    let cluster = Cluster::start_at_noon();
    let path = cluster.devnet.get_node(0).get_directory().join("other.token");
    create_private_file(&path, OTHER_TOKEN.as_bytes()).unwrap();
    let config = CONFIG.replace("['pay.token']", "['pay.token', 'other.token']")
        + "limits.'other.token'.daily_amount.EUR = 1000\nlimits.'pay.token'.daily_amount.EUR = 1000";
    let start_gateway = || {
        let gateway = cluster.try_start_gateway(0, &config).unwrap();
        wait_until(|| gateway.get_path("/healthz").status == 200);
        gateway
    };
    let (gateway, held) = (start_gateway(), build_dated("held", 1, 6, 1));
    assert_eq!(gateway.post_xml("wait_ms=0", &held).status, 202);
    back_up_journal(&gateway);
    restore_journal(&cluster, gateway);
    let gateway = start_gateway();
    let other = Caller { token: OTHER_TOKEN, ..gateway.clone() };
    assert_eq!(other.post_xml("wait_ms=0", &held).status, 202);
    assert_eq!(gateway.confirm_withdrawal("held"), 200);
    assert_eq!(other.post_json("", &build_json("other", &[(0, 1000)])).status, 200);
    assert_eq!(gateway.post_json("", &build_json("first", &[(0, 1000)])).status, 200);
}

#[apply(register_test!)]
fn token_resumes_the_payment_of_another_only_within_its_own_limits() {
    let cluster = Cluster::create();
    let path = cluster.devnet.get_node(0).get_directory().join("other.token");
    create_private_file(&path, OTHER_TOKEN.as_bytes()).unwrap();
    let config = CONFIG.replace("['pay.token']", "['pay.token', 'other.token']")
        + "limits.'other.token'.daily_amount.EUR = 100";
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let payments = [("small", 60), ("large", 900_000), ("third", 60)]
        .map(|(batch_id, amount)| build_json(batch_id, &[(0, amount)]));
    payments.iter().for_each(|payment| assert_eq!(gateway.post_json("wait_ms=0", payment).status, 202));
    back_up_journal(&gateway);
    restore_journal(&cluster, gateway);
    cluster.start_nodes();
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    wait_until(|| gateway.get_path("/healthz").status == 200);
    assert_eq!(gateway.get_metric("suspended_payments"), 3.0);
    let other = Caller { token: OTHER_TOKEN, ..gateway.clone() };
    assert_eq!(
        payments.each_ref().map(|payment| other.post_json("wait_ms=0", payment).status == 403),
        [false, true, true]
    );
    gateway.wait_for_position("small");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 60);
    gateway.post_json("", &payments[1]);
    gateway.wait_for_position("large");
    assert_eq!(other.post_json("", &payments[1]).status, 200);
}

#[apply(register_test!)]
fn gateway_logs_and_keeps_a_foreign_debit_that_another_process_has_found() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    wait_until(|| gateway.get_path("/healthz").status == 200);
    drop(gateway);
    let receipt = cluster.submit_batch(cluster.build_batch("foreign", &[(0, 4)]));
    // The scan of `meridel submit`.
    let (client, path) = (cluster.open_client(0), cluster.get_journal_path(0));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (journal, exit) = meridel_gateway::journal::Journal::open(&client, &path, None).unwrap();
        journal.index_history(receipt.certificate.header.ledger).await.unwrap();
        journal.close(exit).await.unwrap();
    });
    cluster.devnet.stop_all().unwrap();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.get_metric("foreign_debits_total"), 1.0);
    wait_until(|| {
        gateway.read_log().lines().any(|line| line.contains("has debited") && line.contains("foreign"))
    });
}
