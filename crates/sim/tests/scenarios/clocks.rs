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
