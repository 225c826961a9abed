//! A file copy of the state directory is put back, which the gateway cannot detect.

use std::{fs, path::PathBuf, process::Command};

use meridel_gateway::journal::Journal;
use meridel_types::{Batch, ErrorCode, HistoryCheck, MotionAction};

use crate::{
    fixture::*,
    held_payments::{list_held_ids, wait_for_codes},
};

/// Returns the journal's directory, and the path of its copy.
fn get_directories(cluster: &Cluster) -> [PathBuf; 2] {
    let directory = cluster.get_journal_path(0).parent().unwrap().to_owned();
    [directory.clone(), directory.with_extension("copy")]
}

fn copy_journal(cluster: &Cluster) {
    assert!(Command::new("cp").arg("-a").args(get_directories(cluster)).status().unwrap().success());
}

fn restore_copy(cluster: &Cluster) {
    let [directory, copy] = get_directories(cluster);
    cluster.delete_journal();
    fs::rename(copy, directory).unwrap();
}

#[apply(register_test!)]
fn copy_pays_exactly_the_payments_that_were_not_withdrawn() {
    let mut cluster = Cluster::start_at_noon();
    let largest =
        build_pacs_without_uetrs("largest", &Vec::from_iter((10..10_010).map(|number| (number, 1))));
    let messages = [
        build_dated("blocker", 1, 1, 1),
        build_dated("waiting", 1, 1, 2),
        build_dated("kept", 2, 20, 2),
        build_dated("corrected", 3, 300, 2),
        add_elements(&largest, &format_value_date(2)),
    ];
    let gateway = cluster.start_gateway(0);
    messages.iter().for_each(|message| assert_eq!(gateway.post_xml("", message).status, 202));
    drop(gateway);
    copy_journal(&cluster);
    let (gateway, withdrawn_ids) = (cluster.start_gateway(0), ["blocker", "corrected", "largest"]);
    assert_eq!(withdrawn_ids.map(|batch_id| gateway.confirm_withdrawal(batch_id)), [200; 3]);
    assert_eq!(gateway.get_path("/v1/feed?cursor=0").to_json()["movements"], serde_json::json!([]));
    drop(gateway);

    restore_copy(&cluster);
    cluster.advance_clock(2 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_until_available(&build_dated("corrected", 3, 4000, 2)).list_codes(), ["ACSC"]);
    let codes = messages.map(|message| gateway.post_xml("", &message).list_codes().remove(0));
    assert_eq!(codes[1..], ["ACSC", "ACSC", "DU01", "DS02"]);
    gateway.wait_for_empty_backlog();
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 402_100);
}

#[apply(register_test!)]
fn copy_learns_of_a_withdrawal_that_is_older_than_the_index() {
    let mut cluster = Cluster::start_at_noon();
    assert_eq!(cluster.start_gateway(0).post_xml("", &build_dated("rent", 1, 900, 200)).status, 202);
    copy_journal(&cluster);
    assert_eq!(cluster.start_gateway(0).confirm_withdrawal("rent"), 200);
    restore_copy(&cluster);
    cluster.advance_clock(200 * DAY_S);
    // The report has the time of the withdrawal, so the default retention would let the first pruning delete it.
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}retention_days = 365")).unwrap();
    assert_eq!(wait_for_codes(&gateway, "rent"), "DS02");
    wait_until(|| list_held_ids(&gateway).is_empty());
}

#[apply(register_test!)]
fn withdrawal_revokes_a_signature_that_the_journal_lacks() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for message in [build_dated("held", 1, 900, 1), build_pacs("pacs.009", "due", &[(1, 900)])] {
        assert_eq!(gateway.post_xml("", &message).status, 202);
    }
    assert_eq!(gateway.confirm_withdrawal("due"), 200);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let history_check = Some(HistoryCheck { ledger_size: 0, date: get_date() });
    let copy = client.sign_batch(Batch { history_check, ..cluster.build_batch("due", &[(1, 90_000)]) });
    let error = runtime.block_on(client.submit_batch(&copy.unwrap())).unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::StaleHistoryCheck));
}

#[apply(register_test!)]
fn old_backup_confirms_no_withdrawal_of_a_settled_payment() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("", &build_dated("rent", 1, 900, 1)).status, 202);
    let backup = gateway.get_config_path().with_extension("backup");
    meridel_gateway::create_backup(&gateway.get_config_path(), &backup).unwrap();
    drop(gateway);
    cluster.advance_clock(DAY_S);
    assert_eq!(wait_for_codes(&cluster.start_gateway(0), "rent"), "ACSC");
    let [directory, copy] = get_directories(&cluster);
    fs::rename(backup.join(directory.file_name().unwrap()), copy).unwrap();
    restore_copy(&cluster);
    cluster.advance_clock(100 * DAY_S);

    // Like `meridel submit` or a standby, this indexes and prunes the entry before the payment is checked.
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let (journal, exit) = Journal::open(&client, &cluster.get_journal_path(0), None).unwrap();
    runtime.block_on(async {
        let ledger = client.read_state(None, false).await.unwrap().ledger;
        journal.index_history(ledger).await.unwrap();
        journal.prune_history(ledger.time_ms).await.unwrap();
        journal.close(exit).await.unwrap();
    });
    let gateway = cluster.start_gateway(0);
    assert_eq!((gateway.confirm_withdrawal("rent"), wait_for_codes(&gateway, "rent")), (409, "ACSC".into()));
}

#[apply(register_test!)]
fn new_journal_finds_a_withdrawal_under_a_later_generated_id() {
    let cluster = Cluster::start_at_noon();
    let (gateway, messages) = (cluster.start_gateway(0), [&[(1, 5)][..], &[(1, 5), (2, 900)]]);
    let messages = messages
        .map(|transfers| add_elements(&build_pacs("pacs.009", "NONREF", transfers), &format_value_date(1)));
    for report in
        messages.each_ref().map(|message| gateway.post_xml("format=json", message).to_json()).iter().rev()
    {
        assert_eq!(gateway.confirm_withdrawal(report["batch_id"].as_str().unwrap()), 200);
    }
    drop(gateway);
    cluster.delete_journal();
    assert_eq!(cluster.start_gateway(0).post_until_available(&messages[1]).list_codes(), ["DS02"; 2]);
}

#[apply(register_test!)]
fn new_journal_takes_no_earliest_time_as_the_next_value_date() {
    let cluster = Cluster::start_at_noon();
    let first = build_dated("rent", 1, 9, 0)
        .replace("<InstgAgt>", "<SttlmTmReq><FrTm>11:00:00Z</FrTm></SttlmTmReq><InstgAgt>");
    assert_eq!(cluster.start_gateway(0).post_xml("", &first).list_codes(), ["ACSC"]);
    cluster.delete_journal();
    assert_eq!(
        cluster.start_gateway(0).post_until_available(&build_dated("rent", 1, 9, 1)).list_codes(),
        ["DU01"]
    );
}

#[apply(register_test!)]
fn withdrawal_request_from_a_halt_ends_no_payment_of_a_later_journal() {
    let cluster = Cluster::start_at_noon();
    assert_eq!(cluster.start_gateway(0).post_xml("", &build_dated("rent", 1, 900, 1)).status, 202);
    copy_journal(&cluster);
    cluster.start_halt();
    assert_eq!(cluster.start_gateway(0).withdraw_payment("rent").status, 503);
    restore_copy(&cluster);
    cluster.end_halt();
    let gateway = cluster.start_gateway(0);
    // The scan for the second payment includes whatever the node had kept.
    assert_eq!(
        ["first", "second"].map(|batch_id| gateway.post_json("", &build_json(batch_id, &[(0, 1)])).status),
        [200; 2]
    );
    assert_eq!(gateway.get_path("/v1/payments/rent").status, 202);
}

#[apply(register_test!)]
fn new_journal_finds_a_withdrawal_from_before_the_longest_hold() {
    let (mut cluster, message) = (Cluster::start_at_noon(), build_dated("rent", 1, 900, 366));
    assert_eq!(cluster.start_gateway(0).post_xml("", &message).status, 202);
    assert_eq!(cluster.start_gateway(0).confirm_withdrawal("rent"), 200);
    cluster.delete_journal();
    cluster.advance_clock(366 * DAY_S);
    assert_eq!(cluster.start_gateway(0).post_until_available(&message).list_codes(), ["DS02"]);
}

/// One copy of the journal has signed the payment, and an older one has then withdrawn it.
#[apply(register_test!)]
fn copy_with_a_revoked_signature_reports_the_withdrawal() {
    let cluster = Cluster::start_at_noon();
    let change_allowance =
        |daily_bytes| cluster.pass_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes });
    let payment = build_json("rent", &[(1, 900)]);
    change_allowance(0);
    let gateway = cluster.start_gateway(0);
    wait_until(|| gateway.post_json("wait_ms=100", &payment).text.contains("allowance"));
    drop(gateway);
    copy_journal(&cluster);
    cluster.delete_journal();
    cluster.devnet.stop_all().unwrap();
    let gateway = cluster.start_gateway(0);
    assert_eq!(
        [gateway.post_json("wait_ms=0", &payment).status, gateway.withdraw_payment("rent").status],
        [202, 503]
    );
    cluster.start_nodes();
    change_allowance(1 << 20);
    assert_eq!(gateway.confirm_withdrawal("rent"), 200);
    drop(gateway);
    restore_copy(&cluster);
    assert_eq!(wait_for_codes(&cluster.start_gateway(0), "rent"), "DS02");
}

#[apply(register_test!)]
fn new_journal_in_another_time_zone_recognizes_every_retry() {
    let cluster = Cluster::start_at_noon();
    let add_time = |message: String, time: &str| {
        message.replace("<InstgAgt>", &format!("<SttlmTmReq><FrTm>{time}</FrTm></SttlmTmReq><InstgAgt>"))
    };
    let messages = [
        build_dated("day", 1, 1, 0),
        change_creation_date(&build_dated("created-earlier", 2, 1, 0), -1),
        add_time(build_dated("time", 3, 1, 0), "05:30:00"),
        add_time(build_pacs("pacs.009", "undated", &[(4, 1)]), "05:30:00"),
    ];
    let post_all = |gateway: &Caller| {
        messages.each_ref().map(|message| gateway.post_until_available(message).list_codes().concat())
    };
    assert_eq!(post_all(&cluster.start_gateway(0)), ["ACSC"; 4]);
    for zone in ["America/New_York", "Pacific/Auckland"] {
        cluster.delete_journal();
        let gateway =
            cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = '{zone}'")).unwrap();
        for other in [build_dated("time", 3, 1, 0), add_time(build_dated("time", 3, 1, 0), "06:00:00")] {
            assert_eq!(gateway.post_until_available(&other).list_codes(), ["DU01"], "{zone}");
        }
        assert_eq!(post_all(&gateway), ["ACSC"; 4], "{zone}");
        assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 400);
    }
}

#[apply(register_test!)]
fn journal_from_a_jump_of_ledger_time_reads_old_withdrawals_after_the_reset() {
    let (mut cluster, message) = (Cluster::start_at_noon(), build_dated("rent", 1, 900, 120));
    assert_eq!(cluster.start_gateway(0).post_xml("", &message).status, 202);
    assert_eq!(cluster.start_gateway(0).confirm_withdrawal("rent"), 200);
    cluster.delete_journal();
    cluster.advance_clock((120 + 365) * DAY_S);
    let gateway = cluster.start_gateway(0);
    // The scan for the second payment stores a cursor.
    for number in [2, 3] {
        let payment = build_dated(&format!("ahead-{number}"), number, 1, 120 + 365);
        assert_eq!(gateway.post_until_available(&payment).list_codes(), ["ACSC"]);
    }
    cluster.advance_clock(-365 * DAY_S);
    cluster.reset_time(&gateway);
    drop(gateway);
    assert_eq!(cluster.start_gateway(0).post_until_available(&message).list_codes(), ["DS02"]);
}

#[apply(register_test!)]
fn withdrawal_revokes_a_recent_signature_of_another_journal() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for message in [
        build_dated("held", 1, 900, 2),
        build_dated("due-in-other-zones", 2, 900, 1),
        build_pacs("pacs.009", "due", &[(1, 900)]),
    ] {
        assert_eq!(gateway.post_xml("", &message).status, 202);
    }
    assert_eq!(gateway.post_json("", &build_json("first", &[(0, 1)])).status, 200);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let stale = Err(Some(ErrorCode::StaleHistoryCheck));
    // No journal signs a payment that is not due, so its withdrawal must disturb no batch in flight.
    for (batch_id, expected) in [("due", stale), ("due-in-other-zones", stale), ("held", Ok(()))] {
        let ledger_size = runtime.block_on(client.read_state(None, false)).unwrap().ledger.size;
        let history_check = Some(HistoryCheck { ledger_size, date: get_date() });
        let signed =
            client.sign_batch(Batch { history_check, ..cluster.build_batch("in-flight", &[(0, 1)]) });
        assert_eq!(gateway.confirm_withdrawal(batch_id), 200);
        let result = runtime.block_on(client.submit_batch(&signed.unwrap()));
        assert_eq!(result.map(drop).map_err(|error| error.get_code()), expected, "{batch_id}");
    }
}

/// A later journal may have signed the payment by then, and the entry does not revoke that.
#[apply(register_test!)]
fn withdrawal_that_is_delayed_until_the_payment_is_due_confirms_nothing() {
    let (mut cluster, message) = (Cluster::start_at_noon(), build_dated("rent", 1, 900, 2));
    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("", "before");
    cluster.start_nodes();
    assert_eq!(cluster.start_gateway(0).post_xml("", &message).status, 202);
    assert_eq!(cluster.start_gateway(0).confirm_withdrawal("rent"), 200);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let entry = runtime.block_on(client.get_committed_receipt(0)).unwrap().entry;
    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("before", "");
    cluster.delete_journal();
    cluster.advance_clock(2 * DAY_S);
    cluster.submit_batch(Batch::clone(entry.as_batch().unwrap()));
    assert_eq!(cluster.start_gateway(0).post_until_available(&message).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn repeated_withdrawal_covers_a_correction_that_the_journal_lacks() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for (number, batch_id) in [(1, "paid"), (2, "delayed")] {
        assert_eq!(gateway.post_xml("", &build_dated(batch_id, number, 900, 7)).status, 202);
        assert_eq!(gateway.confirm_withdrawal(batch_id), 200);
    }
    drop(gateway);
    let ledger_size = cluster.submit_batch(cluster.build_batch("paid", &[(1, 90_000)])).position + 1;
    let history_check = Some(HistoryCheck { ledger_size, date: get_date() });
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let delayed =
        client.sign_batch(Batch { history_check, ..cluster.build_batch("delayed", &[(2, 90_000)]) });

    let gateway = cluster.start_gateway(0);
    assert_eq!((gateway.confirm_withdrawal("paid"), wait_for_codes(&gateway, "paid")), (409, "DU01".into()));
    assert_eq!([(); 2].map(|()| gateway.confirm_withdrawal("delayed")), [200; 2]);
    let error = runtime.block_on(client.submit_batch(&delayed.unwrap())).unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::StaleHistoryCheck));
    assert_eq!(runtime.block_on(client.read_state(None, false)).unwrap().ledger.size, ledger_size + 1);
    cluster.devnet.stop_all().unwrap();
    assert_eq!(gateway.withdraw_payment("delayed").status, 503);
}

#[apply(register_test!)]
fn new_journal_recognizes_a_deadline_under_a_new_creation_date() {
    let cluster = Cluster::start_at_noon();
    let [message, other] = [2, 3].map(|day_count| {
        let deadline = format!("<XpryDtTm>{}T12:00:00Z</XpryDtTm><NbOfTxs>", get_later_date(day_count));
        build_pacs("pacs.009", "rent", &[(1, 9)]).replace("<NbOfTxs>", &deadline)
    });
    assert_eq!(cluster.start_gateway(0).post_xml("", &message).list_codes(), ["ACSC"]);
    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    for (message, expected) in [(other, "DU01"), (message, "ACSC")] {
        assert_eq!(gateway.post_until_available(&change_creation_date(&message, 1)).list_codes(), [expected]);
    }
}
