//! The 90 days for which a journal remembers a settled payment.

use meridel_gateway::journal::Journal;
use meridel_types::Batch;

use crate::fixture::*;

const HOUR_S: i64 = 3_600;

/// The scan for the second payment moves the journal's cursor past the first.
fn start_and_pay() -> Cluster {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for (message_id, uetr_number) in [("first", 1), ("second", 2)] {
        let message = build_pacs("pacs.009", message_id, &[(uetr_number, 900)]);
        assert_eq!(gateway.post_xml("", &message).list_codes(), ["ACSC"]);
    }
    drop(gateway);
    cluster
}

fn assert_copy_is_refused(cluster: &Cluster, day_count: i16) {
    let copy = change_creation_date(&build_pacs("pacs.009", "copy", &[(1, 900)]), day_count);
    assert_eq!(cluster.start_gateway(0).post_until_available(&copy).list_codes(), ["AM05"]);
}

/// Indexes and prunes the journal at the present ledger time, as `meridel submit` does.
fn prune_journal(cluster: &Cluster) {
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let (journal, exit) = Journal::open(&client, &cluster.get_journal_path(0), None).unwrap();
    runtime.block_on(async {
        let ledger = client.read_state(None, false).await.unwrap().ledger;
        journal.index_history(ledger).await.unwrap();
        journal.prune_history(ledger.time_ms).await.unwrap();
        journal.close(exit).await.unwrap();
    });
}

/// Ledger time jumps ahead by `reset_count` times 20 hours, and returns in that many resets.
fn assert_payment_outlasts_resets(reset_count: i64) {
    let mut cluster = start_and_pay();
    cluster.advance_clock(89 * DAY_S + (6 + 20 * reset_count) * HOUR_S);
    prune_journal(&cluster);
    for _ in 0..reset_count {
        let gateway = cluster.start_gateway(1);
        cluster.advance_clock(-20 * HOUR_S);
        cluster.reset_time(&gateway);
        prune_journal(&cluster);
    }
    assert_copy_is_refused(&cluster, 89);
}

#[apply(register_test!)]
fn payment_is_remembered_after_a_reset_by_less_than_a_day() {
    assert_payment_outlasts_resets(1);
}

#[apply(register_test!)]
fn payment_is_remembered_after_two_resets_by_less_than_a_day() {
    assert_payment_outlasts_resets(2);
}

/// The pruning of a large index takes minutes, so it can outlast the reset and the new scan.
#[apply(register_test!)]
fn pruning_by_a_time_from_before_the_reset_deletes_nothing() {
    let mut cluster = start_and_pay();
    cluster.advance_clock(8 * DAY_S);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let (journal, exit) = Journal::open(&client, &cluster.get_journal_path(0), None).unwrap();
    let read_ledger = || runtime.block_on(client.read_state(None, false)).unwrap().ledger;
    runtime.block_on(journal.index_history(read_ledger())).unwrap();
    let batch = cluster.build_batch("other", &[(0, 1)]);
    cluster.submit_batch(Batch { date: get_later_date(8), expires_at_ms: u64::MAX, ..batch });
    // The scan in progress has read the cursor before the pruning, and writes it afterwards.
    let ledger = read_ledger();
    let (scan, pruning) = runtime.block_on(async {
        tokio::join!(journal.index_history(ledger), journal.prune_history(get_later_date(108).get_start_ms()))
    });
    scan.and(pruning.map_err(Into::into)).unwrap();
    runtime.block_on(journal.close(exit)).unwrap();
    assert_copy_is_refused(&cluster, 8);
}
