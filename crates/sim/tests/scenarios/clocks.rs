//! Voters whose clocks differ.

use meridel_sim::SECOND_US;

use crate::support::*;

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
