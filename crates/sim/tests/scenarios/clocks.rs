//! Voters whose clocks differ.

use meridel_sim::{Cluster, SECOND_US, Violation, get_bank};
use meridel_types::{Batch, DAY_MS, Date, ErrorCode, HistoryCheck, MotionAction};

use crate::{
    forgery::{build_padding_batch, get_batch},
    support::*,
};

const MINUTE_MS: u64 = 60_000;
/// Makes a batch of about 50 kB, which takes a large lane.
const LARGE_TRANSFER_COUNT: usize = 300;

#[test]
fn batches_commit_while_every_clock_is_30_s_from_the_true_time() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    for sign in [1, -1] {
        let view = cluster.get_status(0).view;
        (0..4)
            .for_each(|node| cluster.set_clock_offset(node, sign * if node < 2 { 30_000 } else { -30_000 }));
        // Ledger time is then behind every clock.
        cluster.skip_time(600_000);
        cluster.commit_batch(0, &format!("batch{sign}"))?;
        assert_eq!(cluster.get_status(0).view, view);
    }
    Ok(())
}

#[test]
fn a_leader_whose_clock_is_66_s_ahead_cannot_set_ledger_time() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.run_for(SECOND_US)?;
    cluster.set_clock_offset(cluster.get_leader(), 66_000);
    let receipt = cluster.commit_batch(cluster.list_followers()[0], "batch")?;
    assert!(receipt.entry.time_ms <= cluster.get_unix_ms());
    Ok(())
}

#[test]
fn f_voters_cannot_move_ledger_time_over_30_s_from_the_other_clocks() -> TestResult {
    for offset_ms in [31_000, 60_000, -31_000, -60_000] {
        let mut cluster = start_cluster(7, 2)?;
        cluster.skip_time(600_000);
        cluster.run_for(SECOND_US)?;
        let followers = cluster.list_followers();
        for node in [cluster.get_leader(), followers[0]] {
            cluster.set_clock_offset(node, offset_ms);
        }
        cluster.run_for(SECOND_US)?;
        let start_ms = cluster.get_unix_ms();
        let time_ms = cluster.commit_batch(followers[1], "batch")?.entry.time_ms;
        assert!((start_ms..=cluster.get_unix_ms()).contains(&time_ms), "offset_ms is {offset_ms}");
    }
    Ok(())
}

#[test]
fn an_exact_quorum_commits_with_any_clocks_within_30_s_of_the_true_time() -> TestResult {
    const OFFSETS_MS: [i64; 4] = [-30_000, 0, 2_000, 30_000];
    for combination in 0..OFFSETS_MS.len().pow(3) {
        let mut cluster = start_cluster(4, 1)?;
        cluster.skip_time(600_000);
        cluster.crash_node(3);
        for node in 0..3 {
            let offset_index = combination / OFFSETS_MS.len().pow(node as u32) % OFFSETS_MS.len();
            cluster.set_clock_offset(node, OFFSETS_MS[offset_index]);
        }
        let start_ms = cluster.get_unix_ms();
        cluster.commit_batch(0, "batch")?;
        let wait_ms = cluster.get_unix_ms() - start_ms;
        assert!(wait_ms < 5_000, "combination {combination} took {wait_ms} ms");
    }
    Ok(())
}

/// Advances every clock to the start of the next minute.
fn start_next_minute(cluster: &mut Cluster) {
    cluster.skip_time(MINUTE_MS - cluster.get_unix_ms() % MINUTE_MS);
}

/// Returns a cluster in which the first follower has used its allowance of the previous minute, which has just ended.
fn start_after_used_allowance(leader_offset_ms: i64) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster(4, 1)?;
    start_next_minute(&mut cluster);
    let debtor = cluster.list_followers()[0];
    let action = MotionAction::ChangeAllowance { bank: Some(get_bank(debtor)), daily_bytes: 1 << 20 };
    cluster.submit_motion(0, action);
    cluster.settle()?;
    let item = build_padding_batch(&cluster, debtor, "unsettled", LARGE_TRANSFER_COUNT);
    let operation = cluster.submit_once(debtor, item);
    cluster.wait_for_receipts(&[operation], SECOND_US)?;
    start_next_minute(&mut cluster);
    cluster.set_clock_offset(cluster.get_leader(), leader_offset_ms);
    Ok(cluster)
}

/// See journal/bugs/late-leader-clock-repeats-batch.md.
#[test]
fn a_batch_is_not_repeated_while_ledger_time_is_in_a_minute_without_allowance() -> TestResult {
    for (leader_offset_ms, expected_code) in [(0, None), (-20_000, Some(ErrorCode::AllowanceExceeded))] {
        let mut cluster = start_after_used_allowance(leader_offset_ms)?;
        let debtor = cluster.list_followers()[0];
        let item = build_padding_batch(&cluster, debtor, "next", LARGE_TRANSFER_COUNT);
        let operation = cluster.submit_once(debtor, item.clone());
        cluster.run_for(SECOND_US)?;
        let skipped_count = cluster.get_counter(debtor, "skipped_batches");
        assert!(skipped_count <= 1, "blocks have skipped {skipped_count} copies");
        assert_eq!(cluster.find_error_code(operation), expected_code);
        cluster.skip_time(20_000);
        let retry = cluster.submit_once(debtor, item);
        cluster.wait_for_receipts(&[retry], SECOND_US)?;
    }
    Ok(())
}

/// See journal/bugs/late-leader-clock-repeats-batch.md.
#[test]
fn a_due_batch_waits_at_its_origin_while_the_leaders_clock_is_behind() -> TestResult {
    // How far the leader's clock is behind, whether the leader fails after 1 s, and the longest wait.
    for (lag_ms, is_replaced, max_wait_ms) in
        [(300, false, 400), (5_000, false, 5_100), (20_000, true, 1_500)]
    {
        let mut cluster = start_cluster(4, 1)?;
        cluster.skip_time(MINUTE_MS);
        let (leader, debtor) = (cluster.get_leader(), cluster.list_followers()[0]);
        cluster.set_clock_offset(leader, -lag_ms);
        let batch = (*get_batch(build_padding_batch(&cluster, debtor, "due", LARGE_TRANSFER_COUNT))).clone();
        let item = cluster.sign_batch(Batch { not_before_ms: Some(cluster.get_unix_ms()), ..batch });
        let operation = cluster.submit_once(debtor, item);
        cluster.run_for(SECOND_US)?;
        if is_replaced {
            cluster.crash_node(leader);
        }
        cluster.wait_for_receipts(&[operation], 1_000 * max_wait_ms)?;
        let skipped_count = cluster.get_counter(debtor, "skipped_batches");
        assert!(
            (1..=5).contains(&skipped_count),
            "blocks have skipped {skipped_count} copies at a lag of {lag_ms} ms"
        );
    }
    Ok(())
}

/// See journal/bugs/slow-leader-at-midnight.md.
#[test]
fn a_history_check_counts_by_the_leaders_clock_at_midnight() -> TestResult {
    for (leader_offset_ms, expected_code) in [(-25_000, None), (0, Some(ErrorCode::StaleHistoryCheck))] {
        let mut cluster = start_cluster(4, 1)?;
        cluster.skip_time(DAY_MS - cluster.get_unix_ms() % DAY_MS - 3_000);
        cluster.set_clock_offset(cluster.get_leader(), leader_offset_ms);
        let (debtor, view) = (cluster.list_followers()[0], cluster.get_status(0).view);
        let ledger = cluster.commit_batch(debtor, "before")?.certificate.header.ledger;
        cluster.skip_time(5_000);
        let check = HistoryCheck { ledger_size: ledger.size, date: Date::from_unix_ms(ledger.time_ms) };
        let item = cluster
            .sign_batch(Batch { history_check: Some(check), ..cluster.build_batch(debtor, "after", 1) });
        let operation = cluster.submit_once(debtor, item);
        cluster.run_for(SECOND_US)?;
        assert!(cluster.find_response(operation).is_some(), "no answer at offset {leader_offset_ms}");
        assert_eq!((cluster.find_error_code(operation), cluster.get_status(0).view), (expected_code, view));
    }
    Ok(())
}
