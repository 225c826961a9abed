//! A sudden high load on an idle ledger, and the probe of the links that prepares for it.

use meridel_replica::Message;
use meridel_sim::{Capacity, LoadOptions, MILLISECOND_US, NoiseOptions, SECOND_US, TailFault, TailOptions};

use crate::support::*;

/// 22 MB a second on 2 Gbit/s.
fn build_options() -> LoadOptions {
    LoadOptions {
        voter_count: 13,
        link_mbit_s: Some(2_000),
        processor_cost_percent: 10,
        batches_per_s: 4_000,
        transfer_count: 32,
        has_long_references: true,
        duration_s: 1,
        ..LoadOptions::default()
    }
}

#[test]
fn the_first_second_of_a_high_load_on_fast_links_has_no_backlog() -> TestResult {
    let report = meridel_sim::run_load(&build_options())?;
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    assert!(report.total.latencies.p99_us < 130 * MILLISECOND_US, "{report}");
    Ok(())
}

/// 50 MB a second, on hosts that stall for 25 ms and more, but have processor time to spare.
#[test]
fn stalling_hosts_on_fast_links_refuse_nothing() -> TestResult {
    for seed in 0..2 {
        let load = LoadOptions {
            voter_count: 7,
            batches_per_s: 12_000,
            transfer_count: 70,
            has_long_references: false,
            duration_s: 2,
            seed,
            ..build_options()
        };
        let noise = NoiseOptions {
            pauses_per_minute: 3_000.0,
            min_pause_ms: 25.0,
            pause_exponent: 3.0,
            ..NoiseOptions::default()
        };
        let report = meridel_sim::run_tail(&TailOptions {
            load,
            noise,
            warmup_s: 0,
            ..TailOptions::new(TailFault::None)
        })?;
        assert_eq!((report.refused_count, report.unanswered_count), (0, 0), "seed {seed}: {report}");
    }
    Ok(())
}

#[test]
fn slow_links_carry_little_padding() -> TestResult {
    // The rate, and the most kB that a node may send in its first 20 s.
    for (link_mbit_s, max_kilobytes) in [(1, 20), (10, 200), (100, 5_000)] {
        let mut cluster = LoadOptions { link_mbit_s: Some(link_mbit_s), ..build_options() }.build_cluster();
        let byte_count = cluster.sum_messages(|envelope| {
            let is_counted = envelope.sender == 0 && matches!(envelope.message, Message::LinkProbe(_));
            usize::from(is_counted) * envelope.message.compute_encoded_length()
        });
        cluster.start()?;
        cluster.run_for(20 * SECOND_US)?;
        assert!(
            (1..1000 * max_kilobytes).contains(&byte_count.get()),
            "{byte_count:?} on {link_mbit_s} Mbit/s"
        );
    }
    Ok(())
}

#[test]
fn a_voter_with_a_slow_link_gets_little_padding_from_fast_ones() -> TestResult {
    const SLOW_NODE: usize = 12;
    let options = LoadOptions { slow_nodes: vec![SLOW_NODE], slow_link_mbit_s: 2, ..build_options() };
    let mut cluster = options.build_cluster();
    let byte_count = cluster.sum_messages(|envelope| {
        let is_counted = envelope.recipient == SLOW_NODE && matches!(envelope.message, Message::LinkProbe(_));
        usize::from(is_counted) * envelope.message.compute_encoded_length()
    });
    cluster.start_and_warm_up()?;
    assert!(byte_count.get() < 200_000, "{byte_count:?}");
    let proof_counts =
        Vec::from_iter((0..=SLOW_NODE).map(|node| cluster.get_counter(node, "fast_link_proofs")));
    assert_eq!(proof_counts, [&[1; SLOW_NODE][..], &[0]].concat());
    Ok(())
}

#[test]
fn an_overload_drains_on_links_that_have_become_slow_since_their_probe() -> TestResult {
    let options =
        LoadOptions { voter_count: 13, batches_per_s: 4_000, duration_s: 4, ..LoadOptions::default() };
    let mut cluster = LoadOptions { link_mbit_s: Some(2_000), ..options.clone() }.build_cluster();
    cluster.start_and_warm_up()?;
    (0..options.voter_count).for_each(|node| cluster.set_capacity(node, Capacity::new(Some(10))));
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert!(report.seconds[1..4].iter().all(|second| second.committed_count > 500), "{report}");
    assert_eq!(report.total.unanswered_count, 0, "{report}");
    Ok(())
}
