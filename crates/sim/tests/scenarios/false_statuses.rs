//! No value that a minority reports or delays in its statuses affects the traffic to another peer.

use std::sync::Arc;

use meridel_adversary::{Behavior, build_interceptor};
use meridel_replica::{Interceptor, LaneStatus, Message, Now, Routed, Status};
use meridel_sim::{LoadOptions, LoadReport, MILLISECOND_US, NodeIndex, SECOND_US, Violation, get_secrets};
use meridel_types::api::NodeStatus;

use crate::{fault_cases::Editor, support::*};

const LIARS: [NodeIndex; 3] = [10, 11, 12];

/// Each liar calls `edit` with every message that it sends, and the number of its statuses for each peer so far.
fn run_with_liars(edit: fn(&mut Message, u64)) -> Result<LoadReport, Violation> {
    let options = LoadOptions {
        voter_count: 13,
        link_mbit_s: Some(25),
        batches_per_s: 1_000,
        duration_s: 2,
        ..LoadOptions::default()
    };
    let mut cluster = options.build_cluster();
    for node in LIARS {
        let mut status_count = 0;
        let edit_message = move |message: &mut Message| {
            status_count += u64::from(matches!(message, Message::Status(_)));
            edit(message, status_count / 12);
        };
        cluster.set_interceptor(node, Box::new(Editor(edit_message)));
    }
    cluster.run_load(&options, |_, _| Ok(()))
}

fn edit_status(message: &mut Message, edit: impl FnOnce(&mut Status)) {
    if let Message::Status(status) = message {
        edit(status);
    }
}

fn edit_lanes(message: &mut Message, edit: impl Fn(&mut LaneStatus)) {
    edit_status(message, |status| status.lanes.iter_mut().flatten().for_each(edit));
}

fn check_lie(edit: fn(&mut Message, u64)) -> TestResult {
    let (baseline, report) = (run_with_liars(|_, _| {})?, run_with_liars(edit)?);
    assert_eq!(
        (report.total.receipt_count, report.view_change_count),
        (report.total.submitted_count, 0),
        "{report}"
    );
    let max_us = baseline.total.latencies.p99_us + 40 * MILLISECOND_US;
    assert!(report.total.latencies.p99_us < max_us, "{report}\nwithout the lie: {}", baseline.total);
    let [baseline_bytes, byte_count] = [baseline, report]
        .map(|report| report.nodes[..LIARS[0]].iter().map(|node| node.usage.uplink_bytes).sum::<u64>());
    assert!(
        byte_count < baseline_bytes * 5 / 4,
        "correct nodes send {byte_count} bytes, and {baseline_bytes} without the lie"
    );
    Ok(())
}

#[test]
fn false_queues_and_clocks_slow_nobody() -> TestResult {
    check_lie(|message, _| {
        edit_status(message, |status| (status.sent_us, status.queue_us) = (status.sent_us / 2, u64::MAX))
    })
}

#[test]
fn withheld_statuses_slow_nobody() -> TestResult {
    check_lie(|message, _| {
        if matches!(message, Message::Status(_) | Message::Acknowledgments(_)) {
            *message = Message::Site(None);
        }
    })
}

#[test]
fn claims_of_loss_slow_nobody() -> TestResult {
    check_lie(|message, _| {
        edit_status(message, |status| status.echo_us = u64::MAX);
        edit_lanes(message, |lane| lane.received_end = 0);
    })
}

#[test]
fn claims_of_a_pause_slow_nobody() -> TestResult {
    check_lie(|message, count| {
        edit_status(message, |status| status.lanes = status.lanes.filter(|_| count % 2 == 0))
    })
}

#[test]
fn false_acknowledgments_commits_and_grants_slow_nobody() -> TestResult {
    check_lie(|message, _| {
        edit_lanes(message, |lane| {
            (lane.resolved_end, lane.handoff_bytes, lane.is_saturated) = (lane.received_end, u64::MAX, false)
        });
        if let Message::Acknowledgments(acknowledgments) = message {
            Arc::make_mut(acknowledgments).ranges.iter_mut().for_each(|range| range.length = u64::MAX);
        }
    })
}

/// Applies `interceptor` until `end_us`, except to votes and blocks, which could convict the voter.
struct TemporaryInterceptor {
    interceptor: Box<dyn Interceptor>,
    end_us: u64,
}

impl Interceptor for TemporaryInterceptor {
    fn handle_message(&mut self, now: Now, message: Routed, routed: &mut Vec<Routed>) {
        let is_signed = matches!(
            message,
            Routed::Outgoing { message: Message::Vote(_) | Message::Cut(_) | Message::Proposal(_), .. }
        );
        match now.monotonic_us < self.end_us && !is_signed {
            true => self.interceptor.handle_message(now, message, routed),
            false => routed.push(message),
        }
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        u64::MAX
    }
}

/// See journal/bugs/former-liar.md.
#[test]
fn a_voter_that_has_stopped_lying_completes_a_quorum_without_a_new_connection() -> TestResult {
    const LIAR: NodeIndex = 3;
    for seed in 0..3 {
        let options =
            LoadOptions { voter_count: 4, batches_per_s: 200, duration_s: 2, seed, ..LoadOptions::default() };
        let mut cluster = options.build_cluster();
        let secrets = get_secrets(LIAR, 0, cluster.config.signature_scheme);
        let interceptor = build_interceptor(
            Behavior::ExtremeValues,
            Arc::clone(&cluster.genesis),
            secrets.bank,
            secrets.voting_key.clone(),
            secrets.transport_key.clone(),
            seed,
        );
        cluster.set_interceptor(LIAR, Box::new(TemporaryInterceptor { interceptor, end_us: 4 * SECOND_US }));
        cluster.run_load(&options, |_, _| Ok(()))?;
        cluster.run_for(4 * SECOND_US)?;
        let options = LoadOptions { dead_nodes: vec![2], ..options };
        let report = cluster.run_load(&options, |_, _| Ok(()))?;
        assert_eq!(report.total.receipt_count, report.total.submitted_count, "seed {seed}: {report}");
        assert!(report.total.latencies.max_us < SECOND_US, "seed {seed}: {report}");
    }
    Ok(())
}
