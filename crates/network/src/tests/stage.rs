use std::{future::poll_fn, task::Poll, time::Duration};

use meridel_replica::Message;
use meridel_types::{BankId, MemberRecord};
use tokio::runtime::{Builder, Runtime};

use super::harness::*;
use crate::{
    NetworkEvent, NetworkStage,
    stage::{MAX_OUTGOING_BYTES, MAX_PEER_QUEUE_BYTES, MAX_QUEUE_BYTES},
};

const PAYLOAD_BYTES: usize = 16 << 10;
/// The largest read of a connection.
const READ_BYTES: usize = 128 << 10;

/// Bank 0 as a stage on another thread, and its peers. Fields drop in this order.
struct TestStage {
    stage: NetworkStage,
    thread: TestThread,
    members: Vec<MemberRecord>,
    peers: Vec<TestNode>,
    messages: Vec<(BankId, Message)>,
}

struct TestThread(Option<Runtime>);

impl Drop for TestThread {
    fn drop(&mut self) {
        self.0.take().unwrap().shutdown_background();
    }
}

impl TestStage {
    async fn start(peer_count: usize) -> Self {
        let mut peers = Vec::from_iter((0..=peer_count).map(TestNode::start));
        let members = Vec::from_iter(peers.iter().map(|node| node.record.clone()));
        // The peers do not connect to each other.
        peers[0].set_members(&members, 0);
        peers[1..].iter_mut().for_each(|peer| peer.set_members(&members[..1], 0));
        run_until(&mut peers, |nodes| {
            (1..=peer_count).all(|index| nodes[0].is_connected(index) && nodes[index].is_connected(0))
        })
        .await;
        let stage = NetworkStage::new(peers.remove(0).network);
        let thread = TestThread(Builder::new_multi_thread().worker_threads(1).enable_all().build().ok());
        let mut test = Self { stage, thread, members, peers, messages: Vec::new() };
        test.move_to_thread();
        test
    }

    fn get_runtime(&self) -> &Runtime {
        self.thread.0.as_ref().unwrap()
    }

    fn move_to_thread(&mut self) {
        self.stage.move_to_thread(&self.get_runtime().handle().clone());
    }

    fn record_events(messages: &mut Vec<(BankId, Message)>, events: Vec<NetworkEvent>) {
        for event in events {
            if let NetworkEvent::Message { sender, message } = event {
                messages.push((sender, message));
            }
        }
    }

    /// Drives the stage and the peers until the stage has `message_count` messages.
    async fn receive_messages(&mut self, message_count: usize) {
        let turns = poll_fn(|context| {
            let mut events = Vec::new();
            self.stage.poll_events(context, &mut events).unwrap();
            self.stage.flush_queues();
            Self::record_events(&mut self.messages, events);
            if self.messages.len() >= message_count { Poll::Ready(()) } else { Poll::Pending }
        });
        run_during(&mut self.peers, turns).await;
    }

    fn send_payloads(&mut self, peer_index: usize, count: usize) {
        for tag in 0..count {
            self.peers[peer_index]
                .network
                .send_message(&[get_bank(0)], &build_payload(tag as u8, PAYLOAD_BYTES));
        }
    }

    /// Drives only the peers for a while, and then returns the messages that the other thread has queued.
    async fn take_queued_messages(&mut self, members: &[MemberRecord]) -> Vec<(BankId, Message)> {
        // The other thread's timer cannot expire while that thread has no core to read with.
        let delay = self.get_runtime().spawn(async {
            for _ in 0..30 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
        run_during(&mut self.peers, delay).await.unwrap();
        let (mut events, mut messages) = (Vec::new(), Vec::new());
        self.stage.set_members(members, 1, &mut events);
        Self::record_events(&mut messages, events);
        messages
    }
}

fn count_messages(messages: &[(BankId, Message)], sender_index: usize) -> usize {
    messages.iter().filter(|(sender, _)| *sender == get_bank(sender_index)).count()
}

#[tokio::test]
async fn moves_between_threads_lose_and_reorder_no_message() {
    const STEP_COUNT: usize = 60;
    const STEP_LENGTH: usize = 20;
    let mut test = TestStage::start(1).await;
    let build_message = |index: usize| build_payload(index as u8, 10 + index * 7919 % 40_000);
    for step in 0..STEP_COUNT {
        for message in (step * STEP_LENGTH..).take(STEP_LENGTH).map(build_message) {
            test.peers[0].network.send_message(&[get_bank(0)], &message);
            test.stage.send_message(vec![get_bank(1)], message);
        }
        test.receive_messages(step * STEP_LENGTH + 1).await;
        match step % 3 {
            0 => test.stage.move_inline(),
            1 => test.move_to_thread(),
            _ => {
                let mut events = Vec::new();
                test.stage.set_members(&test.members, step as u64, &mut events);
                TestStage::record_events(&mut test.messages, events);
            }
        }
    }
    test.receive_messages(STEP_COUNT * STEP_LENGTH).await;
    run_until(&mut test.peers, |peers| peers[0].messages.len() == STEP_COUNT * STEP_LENGTH).await;
    for messages in [&test.messages, &test.peers[0].messages] {
        assert!(
            messages
                .iter()
                .map(|(_, message)| message.clone())
                .eq((0..STEP_COUNT * STEP_LENGTH).map(build_message))
        );
    }
    assert_eq!(test.peers[0].get_connection_history(0), [true]);
}

#[tokio::test]
async fn a_peer_over_its_budget_is_not_read_and_delays_no_other_connection() {
    const FLOOD_COUNT: usize = 200;
    let mut test = TestStage::start(2).await;
    test.send_payloads(0, FLOOD_COUNT);
    run_during(&mut test.peers, tokio::time::sleep(Duration::from_millis(100))).await;
    test.send_payloads(1, 1);
    test.peers[0].network.send_message(&[get_bank(0)], &build_ping(1));
    test.messages = test.take_queued_messages(&test.members.clone()).await;
    assert!(count_messages(&test.messages, 1) <= (MAX_PEER_QUEUE_BYTES + READ_BYTES) / PAYLOAD_BYTES + 2);
    assert_eq!(count_messages(&test.messages, 2), 1);
    assert!(test.messages.contains(&(get_bank(1), build_ping(1))));
    test.receive_messages(FLOOD_COUNT + 2).await;
}

#[tokio::test]
async fn all_peers_together_queue_no_more_than_the_total_budget() {
    const PEER_COUNT: usize = 24;
    const FLOOD_COUNT: usize = 24;
    const { assert!(PEER_COUNT * MAX_PEER_QUEUE_BYTES > MAX_QUEUE_BYTES + (1 << 20)) };
    let mut test = TestStage::start(PEER_COUNT).await;
    (0..PEER_COUNT).for_each(|index| test.send_payloads(index, FLOOD_COUNT));
    test.messages = test.take_queued_messages(&test.members.clone()).await;
    assert!(
        test.messages.len() * PAYLOAD_BYTES <= MAX_QUEUE_BYTES + (1 << 20),
        "{} messages",
        test.messages.len()
    );
    test.receive_messages(PEER_COUNT * FLOOD_COUNT).await;
}

#[tokio::test]
async fn the_queued_messages_of_a_removed_member_are_dropped() {
    let mut test = TestStage::start(2).await;
    (0..2).for_each(|index| test.send_payloads(index, 3));
    let members = [test.members[0].clone(), test.members[2].clone()];
    let messages = test.take_queued_messages(&members).await;
    assert_eq!([1, 2].map(|index| count_messages(&messages, index)), [0, 3]);
    assert_eq!(test.stage.get_counters().messages_received, 6);
}

#[tokio::test]
async fn messages_for_a_stalled_thread_are_dropped_beyond_their_budget() {
    let mut test = TestStage::start(1).await;
    let ((resume_sender, resume_receiver), (stall_sender, stall_receiver)) =
        (std::sync::mpsc::channel::<()>(), std::sync::mpsc::channel());
    test.get_runtime().spawn(async move { (stall_sender.send(()), resume_receiver.recv()) });
    stall_receiver.recv().unwrap();
    let (message, message_count) = (build_payload(0, 1 << 20), (MAX_OUTGOING_BYTES >> 20) + 5);
    for _ in 0..message_count {
        test.stage.send_message(vec![get_bank(1)], message.clone());
        test.stage.flush_queues();
    }
    let dropped_count = test.stage.get_counters().messages_dropped;
    drop(resume_sender);
    assert_eq!(dropped_count, 5);
}

#[tokio::test]
async fn peers_disconnect_a_node_that_takes_no_messages_until_it_resumes() {
    let mut test = TestStage::start(1).await;
    test.peers[0].network.send_message(&[get_bank(0)], &build_ping(1));
    run_until(&mut test.peers, |peers| !peers[0].is_connected(0)).await;
    let turns = poll_fn(|context| {
        test.stage.poll_events(context, &mut Vec::new()).unwrap();
        test.stage.flush_queues();
        Poll::Pending
    });
    tokio::select! {
        () = turns => {}
        () = run_until(&mut test.peers, |peers| peers[0].is_connected(0)) => {}
    }
}
