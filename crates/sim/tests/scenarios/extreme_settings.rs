//! The least and the greatest values that `node.toml` accepts in `[replica]`.

use meridel_replica::{Settings, VoteRouting};
use meridel_sim::{Cluster, ClusterConfig, SECOND_US};

use crate::support::*;

const DAY_MS: u64 = 86_400_000;

#[test]
fn batches_commit_with_each_extreme_value() -> TestResult {
    let edits: [fn(&mut Settings); 12] = [
        |settings| settings.min_view_timeout_ms = 0,
        |settings| settings.min_view_timeout_ms = DAY_MS,
        |settings| settings.leader_term_ms = 0,
        |settings| settings.leader_term_ms = 36_500 * DAY_MS,
        |settings| settings.window = Some(0),
        |settings| settings.window = Some(u64::MAX),
        |settings| settings.block_interval_us = Some(0),
        |settings| settings.block_interval_us = Some(150_000),
        |settings| settings.target_block_bytes = 0,
        |settings| settings.target_block_bytes = usize::MAX,
        |settings| settings.snapshot_distance = 0,
        |settings| settings.snapshot_distance = u64::MAX,
    ];
    for edit_settings in edits {
        for vote_routing in [VoteRouting::All, VoteRouting::Relays] {
            let mut settings = Settings { vote_routing: Some(vote_routing), ..Settings::default() };
            edit_settings(&mut settings);
            settings.validate().unwrap();
            println!("{settings:?}");
            let mut cluster = Cluster::new(ClusterConfig { settings, ..ClusterConfig::new(4, 1) }, 1);
            cluster.start_and_settle()?;
            // The restart also takes a catch-up and a handover.
            let follower = cluster.list_followers()[0];
            cluster.crash_node(follower);
            cluster.commit_batch(cluster.list_followers()[1], "first")?;
            cluster.run_for(SECOND_US)?;
            cluster.start_node(follower)?;
            cluster.commit_batch(follower, "second")?;
        }
    }
    Ok(())
}
