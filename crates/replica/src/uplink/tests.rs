use std::sync::Arc;

use meridel_types::{BankId, Hash, SignatureScheme, decode, testing::derive_secrets};

use super::*;
use crate::{
    EntryRange, Work,
    fragments::{Assembled, Assembler},
};

const ROUND_TRIP_US: u64 = 30_000;
const FAULT_BOUND: usize = 2;

fn build_forward(byte_count: usize) -> Message {
    Message::Forward { work: vec![Work::ReadMarker(Hash::ZERO); byte_count / 33], is_overdue: false }
}

fn get_bank_id(index: usize) -> BankId {
    derive_secrets(index, 0, SignatureScheme::Ed25519).bank
}

fn list_banks(count: usize) -> Vec<BankId> {
    (0..count).map(get_bank_id).collect()
}

fn release_messages(uplink: &mut Uplink, now_us: u64) -> Vec<(BankId, Message)> {
    let mut outputs = Vec::new();
    uplink.release_messages(now_us, &mut outputs);
    let split_output = |output| match output {
        Output::Send { recipients, message } => {
            Vec::from_iter(recipients.into_iter().map(|bank| (bank, message.clone())))
        }
        other => panic!("unexpected output {other:?}"),
    };
    outputs.into_iter().flat_map(split_output).collect()
}

/// Keeps a link of `bytes_per_ms` full for 3 s. Returns the bytes that it carried in the last second,
/// and the longest time that a message of that second waited on it.
fn run_saturated_link(uplink: &mut Uplink, bytes_per_ms: u64, silent_count: usize) -> (u64, u64) {
    let banks = list_banks(9);
    let (mut free_us, mut carried_bytes, mut max_wait_us) = (0, 0, 0);
    let mut acknowledgments = VecDeque::<(u64, BankId, u64)>::new();
    for now_us in (0..3_000_000).step_by(1_000) {
        while let Some((_, bank, token)) = acknowledgments.pop_front_if(|(time_us, ..)| *time_us <= now_us) {
            uplink.handle_acknowledgment(bank, token, Some(FAULT_BOUND), now_us);
        }
        for _ in 0..uplink
            .compute_free_bytes(now_us)
            .div_ceil(banks.len() * 4_000)
            .min(1 + bytes_per_ms as usize / 20_000)
        {
            uplink.enqueue_message(Traffic::Block, &banks, &build_forward(4_000), now_us);
        }
        for (bank, message) in release_messages(uplink, now_us) {
            let byte_count = message.compute_encoded_length() as u64;
            free_us = free_us.max(now_us) + byte_count * 1000 / bytes_per_ms;
            if now_us >= 2_000_000 {
                (carried_bytes, max_wait_us) =
                    (carried_bytes + byte_count, max_wait_us.max(free_us - now_us));
            }
            if let Message::Probe { token } = message
                && !banks[..silent_count].contains(&bank)
            {
                acknowledgments.push_back((free_us + ROUND_TRIP_US, bank, token));
            }
        }
    }
    (carried_bytes, max_wait_us)
}

#[test]
fn the_budget_fills_a_link_of_any_rate_with_a_short_queue() {
    for bytes_per_ms in [1_250, 12_500, 125_000] {
        for silent_count in [0, FAULT_BOUND] {
            let mut uplink = Uplink::new([1; 32]);
            list_banks(9)
                .into_iter()
                .for_each(|bank| uplink.record_round_trip(bank, ROUND_TRIP_US, ROUND_TRIP_US, 0));
            let (carried_bytes, max_wait_us) = run_saturated_link(&mut uplink, bytes_per_ms, silent_count);
            assert!(
                carried_bytes >= 800 * bytes_per_ms && max_wait_us <= 60_000 + 64_000_000 / bytes_per_ms,
                "{bytes_per_ms} bytes/ms, {silent_count} silent peers: {carried_bytes} bytes/s, {max_wait_us} us"
            );
        }
    }
}

#[test]
fn late_acknowledgments_of_f_voters_do_not_lower_the_rate() {
    let (mut uplink, banks) = (Uplink::new([1; 32]), list_banks(FAULT_BOUND + 1));
    let initial_bytes = uplink.estimate_bytes(1_000);
    for (round, late_count) in [(1, 0), (2, FAULT_BOUND), (3, FAULT_BOUND), (4, FAULT_BOUND + 1)] {
        assert_eq!(uplink.estimate_bytes(1_000), initial_bytes);
        uplink.enqueue_message(Traffic::Block, &banks, &build_forward(4_000), round * 1_000_000);
        let messages = release_messages(&mut uplink, round * 1_000_000);
        let probes = messages.into_iter().filter_map(|(bank, message)| match message {
            Message::Probe { token } => Some((bank, token)),
            _ => None,
        });
        for (index, (bank, token)) in probes.enumerate() {
            let delay_us = ROUND_TRIP_US + if index + late_count >= banks.len() { 200_000 } else { 0 };
            assert!(uplink.handle_acknowledgment(
                bank,
                token,
                Some(FAULT_BOUND),
                round * 1_000_000 + delay_us
            ));
        }
    }
    assert!(uplink.estimate_bytes(1_000) < initial_bytes);
}

#[test]
fn a_guessed_token_frees_nothing() {
    let (mut uplink, bank) = (Uplink::new([1; 32]), get_bank_id(0));
    uplink.enqueue_message(Traffic::Block, &[bank], &build_forward(10_000), 0);
    let Some((_, Message::Probe { token })) = release_messages(&mut uplink, 0).pop() else {
        panic!("no probe")
    };
    assert!((0..1_000).all(|guess| !uplink.handle_acknowledgment(bank, guess, None, 10)));
    assert!(uplink.handle_acknowledgment(bank, token, None, 10));
}

#[test]
fn a_view_change_cancels_all_but_catch_up_which_arrives_in_fragments() {
    let (mut uplink, bank) = (Uplink::new([1; 32]), get_bank_id(0));
    let range = EntryRange { consistency_proof: vec![Hash::ZERO; 30_000], ..EntryRange::default() };
    let response = Message::EntryResponse(Arc::new(range));
    uplink.enqueue_message(Traffic::Sync, &[bank], &response, 0);
    for traffic in [Traffic::Block, Traffic::Work, Traffic::Background] {
        uplink.enqueue_message(traffic, &[bank], &build_forward(1_000), 0);
    }
    uplink.cancel_view_traffic();
    let (mut assembler, mut received, mut now_us) = (Assembler::default(), Vec::new(), 0);
    while uplink.is_busy() {
        now_us += 1_000;
        for (_, message) in release_messages(&mut uplink, now_us) {
            match message {
                Message::Probe { token } => _ = uplink.handle_acknowledgment(bank, token, None, now_us),
                Message::Fragment(fragment) => {
                    if let Assembled::Complete(encoded) = assembler.push_fragment(&fragment, now_us) {
                        received.push(decode::<Message>(&encoded).unwrap());
                    }
                }
                other => panic!("{other:?} was not cancelled"),
            }
        }
    }
    assert_eq!(received, [response]);
}
