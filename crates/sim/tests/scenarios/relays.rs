//! The path without lanes between sites, where relays exchange their aggregates and build the certificates.

use std::{path::Path, sync::Arc};

use meridel_adversary::strategy::Strategy;
use meridel_replica::{Message, Relay, Relayed, VoteRouting};
use meridel_sim::{
    Cluster, LoadOptions, LoadReport, MILLISECOND_US, PacketCost, RuleAction, SecondReport, get_bank,
};
use rayon::prelude::*;

use crate::support::*;

const SITE_COUNT: usize = 5;
/// The one-way delay between sites.
const HOP_US: u64 = 15 * MILLISECOND_US;

fn build_options(voter_count: usize, duration_s: u64) -> LoadOptions {
    LoadOptions {
        voter_count,
        vote_routing: Some(VoteRouting::Relays),
        site_count: SITE_COUNT,
        link_mbit_s: None,
        batches_per_s: 100,
        transfer_count: 1,
        skew: 0.0,
        duration_s,
        ..LoadOptions::default()
    }
}

fn start_cluster(options: &LoadOptions) -> Cluster {
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up().unwrap();
    cluster
}

/// Every batch gets its receipt within `max_wait_ms`, under the same leader.
fn check_load(cluster: &mut Cluster, options: &LoadOptions, max_wait_ms: u64, case: &str) -> LoadReport {
    let report = cluster.run_load(options, |_, _| Ok(())).unwrap();
    assert_eq!(
        (report.total.receipt_count, report.view_change_count),
        (report.total.submitted_count, 0),
        "{case}: {report}"
    );
    assert!(report.total.latencies.max_us < max_wait_ms * MILLISECOND_US, "{case}: {report}");
    report
}

/// With certificates from the leader alone, a batch takes six hops between sites. Without overlap it waits for two more.
#[test]
fn a_batch_takes_four_hops_between_sites() {
    let options = build_options(31, 1);
    let report = check_load(&mut start_cluster(&options), &options, 7 * HOP_US / MILLISECOND_US, "no fault");
    assert!(report.total.latencies.p50_us < 6 * HOP_US, "{report}");
}

/// Returns the proposals that relays have sent within their sites, and to other ones.
fn count_relayed_proposals(packet_ns: u64) -> [usize; 2] {
    let packet_cost = Some(PacketCost { packet_ns, byte_ns: 8 });
    let options = LoadOptions { packet_cost, batches_per_s: 5, ..build_options(66, 1) };
    let mut cluster = start_cluster(&options);
    let counts = [true, false].map(|is_near| {
        cluster.count_messages(move |envelope| {
            matches!(envelope.message, Message::Proposal(_))
                && (envelope.sender % SITE_COUNT == envelope.recipient % SITE_COUNT) == is_near
        })
    });
    check_load(&mut cluster, &options, 200, "no fault");
    counts.map(|count| count.get())
}

#[test]
fn groups_follow_the_sites_two_seconds_after_a_start() {
    let [near_count, far_count] = count_relayed_proposals(100_000);
    assert!(near_count > 0 && far_count == 0, "{near_count} {far_count}");
}

/// A round of pings takes over 3 s, and the first ones wait behind each other.
#[test]
fn most_groups_follow_the_sites_two_seconds_after_a_start_with_slow_packets() {
    let [near_count, far_count] = count_relayed_proposals(150_000);
    assert!(5 * far_count < near_count, "{near_count} {far_count}");
}

#[test]
fn f_frozen_voters_cost_no_view_wherever_they_sit() {
    // The relays of the first turns, a whole site with one more voter, and voters of later turns.
    let placements: [fn(&usize) -> bool; 4] =
        [|_| true, |node| node % SITE_COUNT == 0 || *node == 1, |node| *node > 8, |node| node % 4 == 1];
    placements.par_iter().enumerate().for_each(|(index, is_frozen)| {
        let options = build_options(31, 3);
        let mut cluster = start_cluster(&options);
        let leader = cluster.get_leader();
        let frozen = Vec::from_iter((0..31).filter(|node| *node != leader).filter(is_frozen).take(7));
        assert_eq!(frozen.len(), 7, "placement {index}");
        for node in frozen {
            cluster.declare_faulty(node);
            cluster.pause_node(node);
        }
        let report = check_load(&mut cluster, &options, 600, &format!("placement {index}"));
        // Later turns pass over the frozen voters, and relays do not wait for them.
        for second in &report.seconds[1..3] {
            assert!(second.submitted.latencies.max_us < 9 * HOP_US, "placement {index}: {report}");
        }
    });
}

/// The voters commit, and then no longer answer a repeated block.
#[test]
fn a_leader_that_gets_no_aggregate_learns_the_certificates_of_the_relays() {
    let options = build_options(31, 1);
    let mut cluster = start_cluster(&options);
    let leader = cluster.get_leader();
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        envelope.recipient == leader
            && matches!(envelope.message, Message::Aggregate(_) | Message::SyncResponse(_))
    });
    check_load(&mut cluster, &options, 1_000, "no aggregate");
}

/// Nobody suspects a frozen next leader, which is also the first collector of the timeouts.
#[test]
fn two_frozen_leaders_in_a_row_cost_no_broadcast_of_timeouts() -> TestResult {
    let mut cluster = start_cluster(&build_options(31, 0));
    let leaders = cluster.list_next_leaders();
    let timeout_count = cluster.count_messages(|envelope| matches!(envelope.message, Message::Timeout(_)));
    leaders[..2].iter().for_each(|leader| cluster.pause_node(*leader));
    cluster.commit_batch(leaders[5], "batch")?;
    assert!(timeout_count.get() < 6 * 31, "{timeout_count:?}");
    Ok(())
}

#[test]
fn the_first_block_of_an_epoch_passes_through_relays() -> TestResult {
    let mut cluster = start_cluster(&build_options(31, 0));
    let relayed_count = cluster.count_messages(|envelope| {
        let header = crate::forgery::find_proposal(&envelope.message).map(|proposal| proposal.header);
        matches!(envelope.message, Message::Relay(_))
            && header.is_some_and(|header| (header.epoch, header.height) == (1, 1))
    });
    cluster.exclude_members(&[30])?;
    cluster.commit_batch(3, "batch")?;
    assert!(relayed_count.get() > 0);
    Ok(())
}

#[test]
fn an_earlier_leader_cannot_have_a_commit_certificate_passed_on() -> TestResult {
    let mut cluster = start_cluster(&build_options(31, 0));
    let certificate = Arc::clone(&cluster.commit_batch(3, "batch")?.certificate);
    let earlier_leader = cluster.get_leader();
    cluster.crash_node(30);
    cluster.start_node(30)?;
    cluster.settle()?;
    cluster.commit_batch(3, "later")?;
    cluster.run_for(500 * MILLISECOND_US)?;
    let copy_count = cluster.count_messages(|envelope| matches!(envelope.message, Message::Certificate(_)));
    let relay = Relay {
        message: Relayed::Certificate(certificate),
        recipients: vec![get_bank(29)],
        peers: Vec::new(),
    };
    cluster.inject_copies(earlier_leader, &Vec::from_iter(10..20), &Message::Relay(Box::new(relay)));
    cluster.run_for(100 * MILLISECOND_US)?;
    assert!(cluster.get_leader() != earlier_leader && copy_count.get() == 0, "{copy_count:?}");
    Ok(())
}

#[test]
fn no_attack_of_f_relays_ends_a_view_or_lasts() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../strategies");
    let mut paths = Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.file_stem().unwrap().to_str().unwrap().contains("relays"));
    assert!(paths.len() >= 10, "{paths:?}");
    paths.par_iter().for_each(|path| {
        let is_delay = path.ends_with("relays-delay-messages.json");
        let options = build_options(31, if is_delay { 8 } else { 3 });
        let (mut cluster, mut strategy) = (start_cluster(&options), Strategy::read(path).unwrap());
        // The coalition thus holds the relays of the first turn.
        strategy.placement.is_by_member = true;
        cluster.set_strategy(&strategy).unwrap();
        let report = check_load(&mut cluster, &options, 1_000, &path.display().to_string());
        // A relay that stays below the repair timer slows its own turns, and no others.
        let is_quick = |second: &SecondReport| second.submitted.latencies.p50_us < 10 * HOP_US;
        let first_second = if is_delay { 0 } else { 2 };
        assert!(
            report.seconds[first_second..options.duration_s as usize].iter().any(is_quick),
            "{path:?}: {report}"
        );
    });
}
