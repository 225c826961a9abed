//! Waiting transfers on a cluster: blocks without items, catch-up, restarts and state sync.

use meridel_sim::{Cluster, ClusterConfig, DiskFault, SECOND_US, Violation, get_bank};
use meridel_types::{
    Batch, DAY_MS, MAX_BANK_WAITING_COUNT, MotionAction, Outcome, Priority, TradeTerms, Transfer, Uetr,
    encode, testing::get_euro,
};

use crate::{
    rules::{commit_item, commit_payment, sync_from_snapshot},
    support::{Script, TestResult, build_config},
};

fn build_queueing(cluster: &Cluster, debtor: usize, batch_id: &str, amount: u64) -> Batch {
    Batch {
        queue: Some(Priority::Normal),
        expires_at_ms: u64::MAX,
        ..cluster.build_batch(debtor, batch_id, amount)
    }
}

fn commit_batch(cluster: &mut Cluster, batch: Batch) -> TestResult {
    commit_item(cluster, 0, &cluster.sign_batch(batch)).map(drop)
}

fn fund_account(cluster: &mut Cluster, bank: usize, amount: i64) -> TestResult {
    cluster.submit_motion(0, MotionAction::Fund { bank: get_bank(bank), currency: get_euro(), amount });
    cluster.wait_for_responses()
}

/// Returns the batch ids and outcomes in each resolution.
fn list_resolutions(cluster: &Cluster) -> Vec<Vec<(&str, Outcome)>> {
    let resolutions = cluster.checker.get_entries().iter().map(|entry| entry.get_resolved_transfers());
    resolutions
        .filter(|transfers| !transfers.is_empty())
        .map(|transfers| transfers.iter().map(|queued| (&*queued.batch_id, queued.outcome)).collect())
        .collect()
}

fn start_cluster(config: ClusterConfig, seed: u64) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::new(config, seed);
    cluster.start_and_settle()?;
    Ok(cluster)
}

#[test]
fn an_idle_leader_proposes_one_more_block_for_a_pair_that_a_resolution_has_funded() -> TestResult {
    for seed in 1..4 {
        let mut cluster = start_cluster(build_config(4, 1), seed)?;
        let sides = [(2, get_euro(), 1_500), (0, "USD".parse().unwrap(), 100)];
        for (index, batch_id) in ["euros", "dollars"].into_iter().enumerate() {
            let ((debtor, currency, amount), (creditor, receive_currency, receive_amount)) =
                (sides[index], sides[1 - index]);
            let mut leg = cluster.build_batch(debtor, batch_id, amount);
            (leg.transfers[0].creditor, leg.transfers[0].currency) = (get_bank(creditor), currency);
            leg.trade =
                Some(Box::new(TradeTerms { trade_id: "FX".into(), receive_currency, receive_amount }));
            commit_batch(&mut cluster, leg)?;
        }
        let funding = build_queueing(&cluster, 1, "funding", 1_001);
        commit_batch(&mut cluster, funding)?;
        fund_account(&mut cluster, 1, 1)?;
        cluster.run_for(SECOND_US / 10)?;
        let settled = Outcome::Settled;
        assert_eq!(
            list_resolutions(&cluster),
            [vec![("funding", settled)], vec![("euros", settled), ("dollars", settled)]]
        );

        let waiting = build_queueing(&cluster, 1, "waiting", 5_000);
        commit_batch(&mut cluster, waiting)?;
        cluster.run_for(SECOND_US / 10)?;
        let block_count = cluster.get_counter(0, "committed_blocks");
        cluster.run_for(SECOND_US)?;
        assert_eq!(
            cluster.get_counter(0, "committed_blocks"),
            block_count,
            "a waiting transfer causes no blocks"
        );
    }
    Ok(())
}

/// Every node executes every block, so a node whose queue or duplicate table differs fails `settle`.
#[test]
fn a_queue_and_the_uetrs_of_its_resolutions_outlast_a_restart_and_state_sync() -> TestResult {
    let mut config = build_config(4, 1);
    config.settings.snapshot_distance = 1;
    let mut cluster = start_cluster(config, 1)?;
    cluster.commit_batch(1, "before the window")?;
    cluster.commit_batch(1, "also before the window")?;
    cluster.skip_time(3 * DAY_MS);
    let mut batch = build_queueing(&cluster, 0, "a", 1_100);
    batch.transfers = Vec::from_iter(
        [1, 2].map(|byte| Transfer { uetr: Some(Uetr([byte; 16])), ..batch.transfers[0].clone() }),
    );
    commit_batch(&mut cluster, batch)?;
    cluster.skip_time(5 * DAY_MS);
    fund_account(&mut cluster, 0, 100)?;
    sync_from_snapshot(&mut cluster, 3)?;
    cluster.crash_node(2);
    cluster.start_node(2)?;
    assert_eq!(commit_payment(&mut cluster, 3, "waiting", 2)?, Outcome::WaitingUetr);
    cluster.settle()?;

    // The batch has left the duplicate window, and its resolution has not.
    cluster.skip_time(3 * DAY_MS);
    cluster.commit_batch(1, "later")?;
    sync_from_snapshot(&mut cluster, 2)?;
    assert_eq!(commit_payment(&mut cluster, 2, "settled", 1)?, Outcome::DuplicateUetr);
    assert_eq!(list_resolutions(&cluster), [[("a", Outcome::Settled)], [("a", Outcome::Expired)]]);
    cluster.settle()
}

/// One node gets full queues in a snapshot whose window starts with a full resolution. Another misses such a resolution.
#[test]
fn nodes_catch_up_across_the_largest_resolutions() -> TestResult {
    const VOTER_COUNT: usize = 32;
    let mut config = build_config(VOTER_COUNT, 10);
    config.settings.snapshot_distance = 1;
    let mut cluster = start_cluster(config, 1)?;
    let fill_queues = |cluster: &mut Cluster, round: u8| {
        for debtor in 0..VOTER_COUNT {
            let mut batch =
                build_queueing(cluster, debtor, &format!("{round}{}", "\u{10000}".repeat(34)), 1_000_000);
            let (creditor, reference) = (get_bank(usize::from(debtor == 0)), Some("r".repeat(140)));
            let amount = if debtor == 0 { 1 << 40 } else { 1_000_000 };
            let build_transfer = |index: usize| {
                let uetr = Some(Uetr(((index as u128) << 8 | u128::from(round)).to_le_bytes()));
                Transfer {
                    creditor,
                    amount,
                    reference: reference.clone(),
                    uetr,
                    ..batch.transfers[0].clone()
                }
            };
            batch.transfers = (0..MAX_BANK_WAITING_COUNT).map(build_transfer).collect();
            cluster.submit_item(debtor, cluster.sign_batch(batch));
        }
        cluster.wait_for_responses()
    };
    let expire_queues = |cluster: &mut Cluster| {
        cluster.skip_time(8 * DAY_MS);
        cluster.read_accounts(0, 0, meridel_sim::Retry::SameNode);
        cluster.wait_for_responses()
    };
    fill_queues(&mut cluster, 0)?;
    expire_queues(&mut cluster)?;
    assert!(encode(cluster.checker.get_entries().last().unwrap()).len() > 5 << 20);
    fill_queues(&mut cluster, 1)?;
    cluster.break_disk(3, DiskFault::Empty);
    cluster.start_node(3)?;
    cluster.settle()?;
    cluster.crash_node(4);
    expire_queues(&mut cluster)?;
    cluster.start_node(4)?;
    cluster.settle()
}
