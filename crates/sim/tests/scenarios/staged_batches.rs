//! Large batches without lanes, which spread ahead of their block.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

use meridel_adversary::Behavior;
use meridel_replica::{Fragment, Inventory, Message, StagingMessage, VoteRouting, compute_batch_hash};
use meridel_sim::{
    Cluster, Envelope, LoadOptions, MILLISECOND_US, NodeIndex, OperationId, RuleAction, SECOND_US, Violation,
    get_bank, get_secrets,
};
use meridel_types::{Batch, ErrorCode, Hash, KeyRole, MAX_TRANSFER_COUNT, MotionAction, ProvenKey};

use crate::{forgery::*, support::*};

const VOTER_COUNT: usize = 13;

fn build_options(link_mbit_s: u64) -> LoadOptions {
    let link_mbit_s = Some(link_mbit_s);
    LoadOptions { voter_count: VOTER_COUNT, link_mbit_s, batches_per_s: 3, ..LoadOptions::default() }
}

fn start_relayed_cluster(link_mbit_s: u64) -> Result<Cluster, Violation> {
    let options = LoadOptions { vote_routing: Some(VoteRouting::Relays), ..build_options(link_mbit_s) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    Ok(cluster)
}

fn is_response(envelope: &Envelope) -> bool {
    match &envelope.message {
        Message::Staging(message) => matches!(**message, StagingMessage::Response(_)),
        message => matches!(message, Message::Fragment(_)),
    }
}

#[test]
fn the_largest_batch_through_every_node_commits_on_10_mbit_s_and_delays_no_small_one() -> TestResult {
    let mut cluster = start_relayed_cluster(10)?;
    let item = build_padding_batch(&cluster, 0, "large", MAX_TRANSFER_COUNT);
    let operations = Vec::from_iter(
        cluster.list_followers().into_iter().map(|node| cluster.submit_once(node, item.clone())),
    );
    let other = cluster.submit_once(5, build_padding_batch(&cluster, 5, "other", MAX_TRANSFER_COUNT));
    let report = cluster.run_load(&LoadOptions { duration_s: 25, ..build_options(10) }, |_, _| Ok(()))?;
    assert_eq!(
        (report.total.receipt_count, report.view_change_count),
        (report.total.submitted_count, 0),
        "{report}"
    );
    assert!(report.total.latencies.max_us < SECOND_US, "{report}");
    operations.into_iter().chain([other]).for_each(|operation| _ = cluster.get_receipt(operation));
    let most_bytes = (0..VOTER_COUNT).map(|node| cluster.get_usage(node).downlink_bytes).max();
    assert!(most_bytes < Some(5 << 20), "a node has received {most_bytes:?} bytes for two batches");
    Ok(())
}

#[test]
fn a_large_batch_outlasts_view_changes() -> TestResult {
    let mut cluster = start_relayed_cluster(10)?;
    let operation = cluster.submit_once(0, build_padding_batch(&cluster, 0, "large", MAX_TRANSFER_COUNT));
    for _ in 0..3 {
        cluster.run_for(3 * SECOND_US)?;
        cluster.crash_node(cluster.get_leader());
    }
    cluster.wait_for_receipts(&[operation], 30 * SECOND_US)
}

#[test]
fn voters_that_serve_or_download_nothing_cannot_stop_a_large_batch() -> TestResult {
    for is_serving_nothing in [true, false] {
        let mut cluster = start_relayed_cluster(100)?;
        let (view, faulty_nodes) = (cluster.get_status(0).view, cluster.list_followers()[1..4].to_vec());
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            faulty_nodes.contains(&envelope.sender)
                && (is_response(envelope)
                    || !is_serving_nothing && matches!(envelope.message, Message::Staging(_)))
        });
        for index in 0..6 {
            let operation =
                cluster.submit_once(0, build_padding_batch(&cluster, 0, &format!("b{index}"), 1_000));
            cluster.wait_for_receipts(&[operation], 5 * SECOND_US)?;
        }
        assert_eq!(cluster.get_status(0).view, view);
    }
    Ok(())
}

#[test]
fn members_cannot_stop_a_large_batch_with_offers_that_they_never_serve() -> TestResult {
    let mut cluster = start_relayed_cluster(100)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    for (index, &node) in std::iter::zip(0.., &followers[..3]) {
        let inventory = Inventory { held: Vec::new(), offered: vec![build_marker(index)] };
        cluster.inject_copies(node, &[leader], &StagingMessage::Inventory(inventory).into());
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            envelope.sender == node && matches!(envelope.message, Message::Staging(_))
        });
    }
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 1_000));
    cluster.wait_for_receipts(&[operation], 5 * SECOND_US)
}

#[test]
fn a_chain_of_staged_and_other_batches_commits_in_order_also_from_an_observer() -> TestResult {
    for excluded_nodes in [&[][..], &[12]] {
        let mut cluster = start_relayed_cluster(1_000)?;
        cluster.exclude_members(excluded_nodes)?;
        cluster.run_for(2 * SECOND_US)?;
        let (mut operations, mut batch_ids) = (Vec::new(), Vec::<String>::new());
        for (index, transfer_count) in [100, 1_000, 100, 1, 1_000, 500].into_iter().enumerate() {
            let padding = get_batch(build_padding_batch(&cluster, 12, &format!("b{index}"), transfer_count));
            let batch = Batch { predecessor: batch_ids.last().cloned(), ..Batch::clone(&padding) };
            batch_ids.push(batch.batch_id.clone());
            operations.push(cluster.submit_once(12, cluster.sign_batch(batch)));
            cluster.run_for(20 * MILLISECOND_US)?;
        }
        cluster.wait_for_receipts(&operations, 5 * SECOND_US)?;
        assert_eq!(cluster.list_batch_ids(), batch_ids);
    }
    Ok(())
}

#[test]
fn a_member_cannot_end_a_view_with_the_handoff_of_a_large_batch() -> TestResult {
    let mut cluster = start_relayed_cluster(10)?;
    let handoff = build_handoff(0, [build_padding_batch(&cluster, 12, "large", MAX_TRANSFER_COUNT)]);
    cluster.inject_copies(12, &[cluster.get_leader()], &handoff);
    let report = cluster.run_load(&LoadOptions { duration_s: 5, ..build_options(10) }, |_, _| Ok(()))?;
    assert_eq!(report.view_change_count, 0, "{report}");
    Ok(())
}

#[test]
fn a_leader_that_censors_only_large_batches_is_replaced() -> TestResult {
    // The leader ignores the handoff, the offer, or the voters' reports of their copies.
    for (transfer_count, is_offer_read) in [(200, false), (1_000, false), (1_000, true)] {
        let mut cluster = start_relayed_cluster(100)?;
        let (leader, view) = (cluster.get_leader(), cluster.get_status(0).view);
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            envelope.recipient == leader
                && matches!(envelope.message, Message::Staging(_) | Message::Handoff { .. })
                && !(is_offer_read && (envelope.sender == 12 || find_inventory(envelope).is_none()))
        });
        let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", transfer_count));
        cluster.wait_for_receipts(&[operation], 10 * SECOND_US)?;
        assert_eq!(cluster.get_status(0).view, view + 1);
    }
    Ok(())
}

fn find_inventory(envelope: &Envelope) -> Option<&Inventory> {
    let Message::Staging(message) = &envelope.message else { return None };
    if let StagingMessage::Inventory(inventory) = &**message { Some(inventory) } else { None }
}

/// Drops what the replicas of `liars` send about staged batches, so that a test can speak for them.
fn silence_staging(cluster: &mut Cluster, liars: &[NodeIndex]) {
    let liars = liars.to_vec();
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        liars.contains(&envelope.sender)
            && matches!(envelope.message, Message::Staging(_) | Message::Fragment(_))
    });
}

/// The requester, the source and the hash of each request for a staged batch.
type Requests = Rc<RefCell<Vec<(NodeIndex, NodeIndex, Hash)>>>;

fn record_requests(cluster: &mut Cluster) -> Requests {
    let requests = Requests::default();
    let shared_requests = Rc::clone(&requests);
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        if let Message::Staging(message) = &envelope.message
            && let StagingMessage::Request(hash) = **message
        {
            shared_requests.borrow_mut().push((envelope.sender, envelope.recipient, hash));
        }
        false
    });
    requests
}

/// Liars that answer each request with 64 kB/s of a message that never ends.
struct EndlessResponses {
    liars: Vec<NodeIndex>,
    requests: Requests,
    /// By requester and liar.
    offsets: BTreeMap<(NodeIndex, NodeIndex), u32>,
}

impl EndlessResponses {
    fn new(cluster: &mut Cluster, liars: &[NodeIndex]) -> Self {
        silence_staging(cluster, liars);
        Self { liars: liars.to_vec(), requests: record_requests(cluster), offsets: BTreeMap::new() }
    }

    fn send_fragments(&mut self, cluster: &mut Cluster) -> TestResult {
        for (requester, source, _) in self.requests.take() {
            if self.liars.contains(&source) {
                self.offsets.entry((requester, source)).or_insert(0);
            }
        }
        for (&(requester, liar), offset) in &mut self.offsets {
            let fragment = Fragment { offset: *offset, is_last: false, bytes: vec![0; 16 << 10] };
            *offset += fragment.bytes.len() as u32;
            cluster.inject_copies(liar, &[requester], &Message::Fragment(fragment.into()));
        }
        cluster.run_for(250 * MILLISECOND_US)
    }

    fn wait_for_receipt(&mut self, cluster: &mut Cluster, operation: OperationId) -> TestResult {
        const LIMIT_US: u64 = 8 * SECOND_US;
        while cluster.find_response(operation).is_none() && cluster.get_wait_us(operation) <= LIMIT_US {
            self.send_fragments(cluster)?;
        }
        assert!(self.offsets.len() >= self.liars.len(), "the liars have had {} requests", self.offsets.len());
        cluster.wait_for_receipts(&[operation], LIMIT_US)
    }
}

#[test]
fn false_holders_cannot_delay_a_batch_with_endless_responses() -> TestResult {
    for transfer_count in [1_000, MAX_TRANSFER_COUNT] {
        let mut cluster = start_relayed_cluster(100)?;
        let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
        let (liars, others) = followers.split_at(3);
        let mut responses = EndlessResponses::new(&mut cluster, liars);
        let listing = Rc::new(RefCell::new(None));
        let slot = Rc::clone(&listing);
        cluster.sum_messages(move |envelope| {
            if envelope.sender == leader
                && find_inventory(envelope).is_some_and(|listed| !listed.held.is_empty())
            {
                slot.replace(Some(envelope.message.clone()));
            }
            0
        });
        let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", transfer_count));
        cluster.wait_until("the leader lists the batch", |_| listing.borrow().is_some())?;
        let claim = listing.take().expect("the wait has ended");
        liars.iter().for_each(|&liar| cluster.inject_copies(liar, others, &claim));
        responses.wait_for_receipt(&mut cluster, operation)?;
    }
    Ok(())
}

#[test]
fn false_offers_with_endless_responses_do_not_take_all_of_the_leaders_downloads() -> TestResult {
    let options =
        LoadOptions { voter_count: 17, vote_routing: Some(VoteRouting::Relays), ..build_options(100) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let (leader, liars) = (cluster.get_leader(), &[8, 9, 10, 11]);
    let mut responses = EndlessResponses::new(&mut cluster, liars);
    for (index, &liar) in std::iter::zip(0.., liars) {
        let inventory = Inventory { held: Vec::new(), offered: vec![build_marker(index)] };
        cluster.inject_copies(liar, &[leader], &StagingMessage::Inventory(inventory).into());
    }
    (0..12).try_for_each(|_| responses.send_fragments(&mut cluster))?;
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 1_000));
    responses.wait_for_receipt(&mut cluster, operation)
}

#[test]
fn offers_without_a_predecessor_are_not_spread_and_delay_no_other_batch() -> TestResult {
    let mut cluster = start_relayed_cluster(20)?;
    let (leader, liars) = (cluster.get_leader(), &cluster.list_followers()[..3]);
    silence_staging(&mut cluster, liars);
    let requests = record_requests(&mut cluster);
    let mut orphans = Vec::new();
    for &liar in liars {
        let build_orphan = |index| {
            let padding = get_batch(build_padding_batch(&cluster, liar, &format!("orphan{index}"), 2_000));
            get_batch(
                cluster.sign_batch(Batch { predecessor: Some("missing".into()), ..Batch::clone(&padding) }),
            )
        };
        let batches = Vec::from_iter((0..4).map(build_orphan));
        let inventory =
            Inventory { held: Vec::new(), offered: batches.iter().map(compute_batch_hash).collect() };
        cluster.inject_copies(liar, &[leader], &StagingMessage::Inventory(inventory).into());
        orphans.extend(batches.into_iter().map(|batch| (compute_batch_hash(&batch), liar, batch)));
    }
    let (mut operations, mut served_count, mut spread_count) = (Vec::new(), 0, 0);
    for step in 0..80 {
        if step == 20 {
            operations.push(cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 1_000)));
        }
        cluster.run_for(100 * MILLISECOND_US)?;
        for (requester, _, hash) in requests.take() {
            let Some((_, liar, batch)) = orphans.iter().find(|(other, ..)| *other == hash) else { continue };
            if requester == leader {
                cluster.inject_copies(*liar, &[leader], &StagingMessage::Response(batch.clone()).into());
                served_count += 1;
            } else {
                spread_count += 1;
            }
        }
    }
    assert!(
        served_count >= orphans.len() && spread_count == 0,
        "{served_count} served, {spread_count} spread"
    );
    cluster.wait_for_receipts(&operations, 3 * SECOND_US)
}

#[test]
fn a_staged_batch_does_not_outlive_its_payment_key() -> TestResult {
    // The key is replaced during the leader's download, and while the voters download.
    for delay_us in [100 * MILLISECOND_US, 3 * SECOND_US] {
        let mut cluster = start_relayed_cluster(10)?;
        let item = build_padding_batch(&cluster, 12, "large", 6_000);
        let operation = cluster.submit_once(12, item.clone());
        cluster.run_for(delay_us)?;
        let (bank, role) = (get_bank(12), KeyRole::Payment);
        let key =
            ProvenKey::new(bank, role, &get_secrets(12, 1, cluster.config.signature_scheme).payment_key);
        // The holder of the old key would not withdraw its offer.
        let rule = cluster.add_rule(RuleAction::Drop, |envelope| {
            envelope.sender == 12 && find_inventory(envelope).is_some()
        });
        let hash = compute_batch_hash(&get_batch(item));
        let offer = StagingMessage::Inventory(Inventory { held: Vec::new(), offered: vec![hash] });
        cluster.inject_copies(12, &Vec::from_iter(0..12), &offer.into());
        cluster.submit_motion(0, MotionAction::ReplaceKey { bank, role, key });
        cluster.run_for(20 * SECOND_US)?;
        assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::Unavailable));
        assert_eq!((cluster.list_batch_ids().len(), cluster.sum_counter("invalid_blocks")), (0, 0));
        cluster.take_rule(rule);
        let retry = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 6_000));
        cluster.wait_for_receipts(&[retry], 20 * SECOND_US)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_equivocates_on_a_staged_proposal_is_excluded() -> TestResult {
    let mut cluster = start_relayed_cluster(100)?;
    let leader = cluster.get_leader();
    cluster.set_behavior(leader, Behavior::EquivocatingLeader);
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 1_000));
    cluster.wait_for_receipts(&[operation], 5 * SECOND_US)?;
    cluster.wait_until("the leader is excluded", |cluster| !cluster.is_voter(leader))
}

#[test]
fn false_inventories_and_staged_proposals_stop_no_batch() -> TestResult {
    let options = LoadOptions { transfer_count: 2_000, duration_s: 2, drain_s: 20, ..build_options(100) };
    for (kind, filter) in [("staging", "truncate"), ("staging", "distort"), ("proposal", "truncate")] {
        // The three faulty voters lead in turn, or follow.
        for first_offset in [0, 1] {
            let strategy = serde_json::json!({
                "placement": {"voter_percent": 100, "first_offset": first_offset, "stride": 1, "excluded_percent": 0},
                "budget_mbit_s": 10,
                "rules": [{"action": {"outgoing": {"kind": kind, "filter": filter}}}],
            });
            let mut cluster = start_relayed_cluster(100)?;
            cluster.set_strategy(&serde_json::from_value(strategy).unwrap())?;
            let report = cluster.run_load(&options, |_, _| Ok(()))?;
            assert_eq!(
                report.total.receipt_count, report.total.submitted_count,
                "{kind} {filter} {first_offset}: {report}"
            );
        }
    }
    Ok(())
}

/// See journal/bugs/censored-observer.md.
#[test]
fn a_voter_orders_the_large_batch_of_an_observer_that_the_leader_ignores() -> TestResult {
    check_censored_observer(meridel_sim::PROGRESS_TIMEOUT_US)
}

#[test]
fn the_large_batches_of_an_observer_without_a_connection_to_the_leader_commit() -> TestResult {
    // The first would be handed off, and the second staged.
    for transfer_count in [200, 1_000] {
        let mut cluster = start_relayed_cluster(100)?;
        cluster.exclude_members(&[12])?;
        cluster.set_cut(12, cluster.get_leader(), true);
        cluster.run_for(3 * SECOND_US)?;
        let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", transfer_count));
        cluster.wait_for_receipts(&[operation], meridel_sim::PROGRESS_TIMEOUT_US)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_censors_a_delegated_batch_is_replaced_although_a_voter_ignores_it() -> TestResult {
    let mut cluster = start_relayed_cluster(100)?;
    cluster.exclude_members(&[12])?;
    let (leader, view) = (cluster.get_leader(), cluster.get_status(0).view);
    let delegation_count = Cell::new(0);
    cluster.add_rule(RuleAction::Drop, move |envelope| match &envelope.message {
        Message::Staging(message) if matches!(**message, StagingMessage::Delegation(_)) => {
            delegation_count.replace(delegation_count.get() + 1) == 0
        }
        message => envelope.recipient == leader && matches!(message, Message::Staging(_)),
    });
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 1_000));
    cluster.wait_for_receipts(&[operation], 12 * SECOND_US)?;
    assert_eq!(cluster.get_status(0).view, view + 1);
    Ok(())
}

#[test]
fn delegations_with_endless_responses_delay_no_listed_batch() -> TestResult {
    let mut cluster = start_relayed_cluster(100)?;
    let liars = [11, 12];
    cluster.exclude_members(&liars)?;
    let (mut responses, voters) = (EndlessResponses::new(&mut cluster, &liars), Vec::from_iter(0..11));
    for (index, liar) in std::iter::zip(0.., liars) {
        cluster.inject_copies(liar, &voters, &StagingMessage::Delegation(build_marker(index)).into());
    }
    (0..8).try_for_each(|_| responses.send_fragments(&mut cluster))?;
    let operation = cluster.submit_once(0, build_padding_batch(&cluster, 0, "large", 1_000));
    responses.wait_for_receipt(&mut cluster, operation)?;
    assert!(cluster.get_wait_us(operation) < SECOND_US, "{} us", cluster.get_wait_us(operation));
    Ok(())
}

#[test]
fn a_leader_that_censors_an_observers_large_batch_on_an_idle_ledger_has_one_term() -> TestResult {
    check_censored_observer(1000 * meridel_replica::Settings::default().leader_term_ms + 10 * SECOND_US)
}

fn check_censored_observer(limit_us: u64) -> TestResult {
    let mut cluster = start_relayed_cluster(100)?;
    cluster.exclude_members(&[12])?;
    let leader = cluster.get_leader();
    cluster.add_rule(RuleAction::Drop, move |envelope| envelope.sender == 12 && envelope.recipient == leader);
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 1_000));
    cluster.wait_for_receipts(&[operation], limit_us)
}

#[test]
fn staged_batches_on_slow_links_leave_room_for_blocks() -> TestResult {
    check_staged_batches_on_slow_links(7, 2, 4, 0)?;
    check_staged_batches_on_slow_links(13, 10, 6, 0)
}

/// On equal links few seeds have such a voter, so this one has a slower one.
/// See journal/bugs/staged-batches-fill-links.md.
#[test]
#[should_panic(expected = "small batches are refused")]
fn known_issue_a_voter_that_still_downloads_staged_batches_refuses_its_clients() {
    let options = LoadOptions {
        voter_count: 13,
        slow_nodes: vec![0],
        slow_link_mbit_s: 2,
        duration_s: 45,
        ..build_options(10)
    };
    check_staged_batches_under_load(options, 6, 300 * SECOND_US).unwrap();
}

/// Each new leader begins the download again. Few seeds take three minutes, but all take over one, although a link
/// carries the four files in 26 s. See journal/relays-option-c.md.
#[test]
#[should_panic(expected = "waits over 60000000 us")]
fn known_issue_the_last_of_four_files_can_take_three_minutes_on_2_mbit_s() {
    check_staged_batches_under_load(
        LoadOptions { voter_count: 7, duration_s: 25, ..build_options(2) },
        4,
        60 * SECOND_US,
    )
    .unwrap();
}

fn check_staged_batches_on_slow_links(
    voter_count: usize,
    link_mbit_s: u64,
    batch_count: usize,
    seed: u64,
) -> TestResult {
    let options = LoadOptions { voter_count, seed, duration_s: 25, ..build_options(link_mbit_s) };
    check_staged_batches_under_load(options, batch_count, 300 * SECOND_US / link_mbit_s)
}

fn check_staged_batches_under_load(options: LoadOptions, batch_count: usize, limit_us: u64) -> TestResult {
    let options = LoadOptions { vote_routing: Some(VoteRouting::Relays), batches_per_s: 10, ..options };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let operations = Vec::from_iter((1..=batch_count).map(|node| {
        cluster.submit_once(node, build_padding_batch(&cluster, node, "large", MAX_TRANSFER_COUNT))
    }));
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert_eq!(
        report.total.receipt_count, report.total.submitted_count,
        "small batches are refused: {report}"
    );
    assert!(report.total.latencies.max_us < 2 * SECOND_US, "{report}");
    cluster.wait_for_receipts(&operations, limit_us)
}

/// Each source may have one fragment in transit. Simulated links drop no packet, so this checks the cause.
/// See journal/bugs/staged-batches-fill-links.md.
#[test]
fn concurrent_downloads_do_not_overflow_a_link_of_2_mbit_s() {
    let mut cluster = start_relayed_cluster(2).unwrap();
    let leader = cluster.get_leader();
    for node in 8..12 {
        cluster.submit_once(node, build_padding_batch(&cluster, node, "large", MAX_TRANSFER_COUNT));
    }
    cluster.run_for(4 * SECOND_US).unwrap();
    let fragment_counts = Vec::from_iter((8..12).map(|node| {
        cluster.count_messages(move |envelope| {
            (envelope.sender, envelope.recipient) == (node, leader) && is_response(envelope)
        })
    }));
    cluster.run_for(SECOND_US).unwrap();
    let source_count = fragment_counts.iter().filter(|count| count.get() > 0).count();
    assert!((1..=2).contains(&source_count), "{source_count} sources send on a full downlink");
}

#[test]
fn a_download_restarts_after_a_pause_has_outlasted_its_credit() -> TestResult {
    for is_origin_paused in [true, false] {
        let mut cluster = start_relayed_cluster(10)?;
        let (leader, view) = (cluster.get_leader(), cluster.get_status(0).view);
        let is_upload = move |envelope: &Envelope| {
            (envelope.sender, envelope.recipient) == (12, leader) && is_response(envelope)
        };
        let fragment_count = cluster.count_messages(is_upload);
        let operation =
            cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", MAX_TRANSFER_COUNT));
        cluster.wait_until("half of the batch has been sent", |_| fragment_count.get() >= 50)?;
        // A resumed process can run its timers before it reads the credit.
        let rule = cluster.add_rule(RuleAction::Drop, |envelope| {
            envelope.recipient == 12 && matches!(envelope.message, Message::Staging(_))
        });
        if is_origin_paused {
            cluster.pause_node(12);
        }
        cluster.run_for(3_500 * MILLISECOND_US)?;
        cluster.take_rule(rule);
        cluster.resume_node(12)?;
        cluster.wait_until("the upload goes on", |_| fragment_count.get() >= 90)?;
        cluster.wait_for_receipts(&[operation], 25 * SECOND_US)?;
        assert_eq!((cluster.get_status(0).view, cluster.sum_counter("throttled_peers")), (view, 0));
    }
    Ok(())
}

#[test]
fn a_leader_without_a_connection_to_the_origin_of_a_large_batch_is_replaced() -> TestResult {
    for transfer_count in [200, 1_000] {
        let mut cluster = start_relayed_cluster(100)?;
        cluster.set_cut(12, cluster.get_leader(), true);
        cluster.run_for(3 * SECOND_US)?;
        let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", transfer_count));
        let options = LoadOptions { batches_per_s: 20, duration_s: 5, ..build_options(100) };
        cluster.run_load(&options, |_, _| Ok(()))?;
        cluster.wait_for_receipts(&[operation], 5 * SECOND_US)?;
    }
    Ok(())
}

#[test]
fn an_origin_does_not_blame_the_leader_for_its_own_slow_upload() -> TestResult {
    let vote_routing = Some(VoteRouting::Relays);
    let options =
        LoadOptions { vote_routing, slow_nodes: vec![12], slow_link_mbit_s: 1, ..build_options(100) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let view = cluster.get_status(0).view;
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", MAX_TRANSFER_COUNT));
    cluster.wait_for_receipts(&[operation], 25 * SECOND_US)?;
    assert_eq!(cluster.get_status(0).view, view);
    Ok(())
}

#[test]
fn the_distance_of_an_origin_does_not_count_as_a_queue() -> TestResult {
    const STEP_US: u64 = 10 * MILLISECOND_US;
    let mut cluster = start_relayed_cluster(1_000)?;
    // The messages of node 12 take 250 ms. The pings have 8 s to show that, and the batch has 4 s.
    let (mut in_transit, mut operations) = (VecDeque::from(vec![Vec::new(); 25]), Vec::new());
    for step in 0..1_200 {
        if step == 800 {
            operations.push(
                cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", MAX_TRANSFER_COUNT)),
            );
        }
        let rule = cluster.add_rule(RuleAction::Hold, |envelope| envelope.sender == 12);
        cluster.run_for(STEP_US)?;
        in_transit.push_back(cluster.take_rule(rule));
        in_transit.pop_front().into_iter().flatten().for_each(|envelope| cluster.inject_message(envelope));
    }
    cluster.get_receipt(operations[0]);
    Ok(())
}

#[test]
fn no_node_requests_a_committed_batch_in_a_later_view() -> TestResult {
    let mut cluster = start_relayed_cluster(1_000)?;
    let operation = cluster.submit_load_batch(12, 2_000);
    cluster.wait_for_receipts(&[operation], 5 * SECOND_US)?;
    let view = cluster.get_status(0).view;
    cluster.run_for(SECOND_US)?;
    let requests = record_requests(&mut cluster);
    // The nodes drop their copies in different terms.
    for second in 0..155 {
        cluster.commit_batch(0, &format!("b{second}"))?;
        cluster.run_for(SECOND_US)?;
    }
    assert_eq!((cluster.get_status(0).view, requests.take().len()), (view + 5, 0));
    Ok(())
}

/// Requires a receipt within `limit_us` for a batch of a node whose messages share one queue of `bytes_per_s`.
/// Returns the number of view changes.
fn check_slow_origin(bytes_per_s: u64, transfer_count: usize, limit_us: u64) -> Result<u64, Violation> {
    const ORIGIN: NodeIndex = 6;
    const STEP_US: u64 = 5 * MILLISECOND_US;
    const HEADER_BYTES: u64 = 100;
    let options =
        LoadOptions { voter_count: 7, vote_routing: Some(VoteRouting::Relays), ..build_options(100) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let (view, mut queue) = (cluster.get_status(0).view, VecDeque::<(u64, Envelope)>::new());
    let operation =
        cluster.submit_once(ORIGIN, build_padding_batch(&cluster, ORIGIN, "large", transfer_count));
    // It starts the leader's term.
    cluster.submit_batch(0, "small");
    while cluster.find_response(operation).is_none() && cluster.get_wait_us(operation) <= limit_us {
        let rule = cluster.add_rule(RuleAction::Hold, |envelope| envelope.sender == ORIGIN);
        cluster.run_for(STEP_US)?;
        let now_us = cluster.get_time_us();
        for envelope in cluster.take_rule(rule) {
            let start_us = queue.back().map_or(now_us - STEP_US, |(end_us, _)| *end_us);
            let byte_count = envelope.message.compute_encoded_length() as u64 + HEADER_BYTES;
            queue.push_back((start_us + byte_count * SECOND_US / bytes_per_s, envelope));
        }
        while let Some((_, envelope)) = queue.pop_front_if(|(end_us, _)| *end_us <= now_us) {
            cluster.inject_message(envelope);
        }
    }
    cluster.wait_for_receipts(&[operation], limit_us)?;
    Ok(cluster.get_status(0).view - view)
}

#[test]
fn a_batch_whose_upload_outlasts_a_view_commits_in_the_next_one() -> TestResult {
    assert_eq!(check_slow_origin(62_500, MAX_TRANSFER_COUNT, 45 * SECOND_US)?, 1);
    Ok(())
}

/// One copy takes 38 s. See journal/bugs/slow-origin-never-commits.md.
#[test]
fn uploads_to_successive_leaders_do_not_share_a_slow_link() -> TestResult {
    check_slow_origin(45_000, MAX_TRANSFER_COUNT, 60 * SECOND_US).map(drop)
}

/// One copy takes 57 s. See journal/bugs/slow-origin-never-commits.md.
#[test]
#[should_panic(expected = "waits over")]
fn known_issue_a_file_takes_three_minutes_on_240_kbit_s() {
    check_slow_origin(30_000, MAX_TRANSFER_COUNT, 120 * SECOND_US).unwrap();
}

#[test]
fn a_download_goes_on_although_its_fragments_are_over_a_second_apart() -> TestResult {
    assert_eq!(check_slow_origin(30_000, 1_000, 12 * SECOND_US)?, 0);
    Ok(())
}
