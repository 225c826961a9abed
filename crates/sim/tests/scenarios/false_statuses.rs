//! No value that a minority reports or delays in its statuses affects the traffic to another peer.

use std::sync::Arc;

use meridel_replica::{LaneStatus, Message, Status};
use meridel_sim::{LoadOptions, LoadReport, MILLISECOND_US, NodeIndex, Violation};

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
