use meridel_types::BankId;

use super::support::*;
use crate::{Fragment, Message, data_path::timing::Timing, sync::bulk::Bulk};

fn enqueue_bytes(bulk: &mut Bulk, recipient: usize, byte_count: usize) {
    let fragment = Fragment { offset: 0, is_last: true, bytes: vec![0; byte_count] };
    bulk.enqueue_message(get_bank(recipient), Message::Fragment(fragment.into()));
}

/// Polls in each millisecond of `times_ms`, and returns the recipient and the size of each message.
fn take_messages(
    bulk: &mut Bulk,
    times_ms: std::ops::Range<u64>,
    outbound_queue_us: u64,
) -> Vec<(BankId, usize)> {
    let mut sent = Vec::new();
    for time_ms in times_ms {
        let timing = Timing { outbound_queue_us, ..build_timing(1_000 * time_ms) };
        while let Some((recipient, message)) = bulk.take_due_message(&timing) {
            sent.push((recipient, message.compute_encoded_length()));
        }
    }
    sent
}

#[test]
fn the_pace_follows_the_queue_to_the_voters_and_never_stops() {
    // The queue, and the expected bytes in the 200 ms after 800 ms of it.
    for (queue_us, expected) in [(0, 10_000_000..21_000_000), (50_000, 16_000..80_000)] {
        let mut bulk = Bulk::default();
        (1..8).for_each(|recipient| enqueue_bytes(&mut bulk, recipient, 15 << 20));
        take_messages(&mut bulk, 0..800, queue_us);
        let byte_count: usize =
            take_messages(&mut bulk, 800..1_000, queue_us).iter().map(|(_, length)| length).sum();
        assert!(expected.contains(&byte_count), "{byte_count} bytes with a queue of {queue_us} us");
    }
}

#[test]
fn under_heavy_load_the_servers_together_outrun_the_ledger_whatever_the_queue() {
    // The ledger's rate, the number of servers, the queue, and the expected bytes in the 200 ms after 800 ms.
    for (ledger_bytes_per_s, server_count, queue_us, expected) in [
        (90_000_000, 30, 50_000, 1_800_000..1_900_000),
        (90_000_000, 3, 50_000, 4_500_000..4_600_000),
        (16_000_000, 30, 8_000, 3_000_000..20_000_000),
        (15_000_000, 30, 8_000, 16_000..600_000),
    ] {
        let mut bulk = Bulk::default();
        bulk.record_traffic(ledger_bytes_per_s, server_count, 1, 1_000_000);
        (1..4).for_each(|recipient| enqueue_bytes(&mut bulk, recipient, 15 << 20));
        take_messages(&mut bulk, 1_000..1_800, queue_us);
        let byte_count: usize =
            take_messages(&mut bulk, 1_800..2_000, queue_us).iter().map(|(_, length)| length).sum();
        assert!(
            expected.contains(&byte_count),
            "{byte_count} bytes at {ledger_bytes_per_s} with {server_count}"
        );
    }
}

#[test]
fn only_servers_whose_shares_are_too_small_tolerate_the_delays_of_busy_hosts() {
    // The number of servers, and the expected bytes in the 200 ms after 800 ms with a queue of 20 ms.
    for (server_count, expected) in [(3, 4_800_000..25_000_000), (12, 1_200_000..1_300_000)] {
        let mut bulk = Bulk::default();
        bulk.record_traffic(24_000_000, server_count, 3, 1_000_000);
        (1..8).for_each(|recipient| enqueue_bytes(&mut bulk, recipient, 15 << 20));
        take_messages(&mut bulk, 1_000..1_800, 20_000);
        let byte_count: usize =
            take_messages(&mut bulk, 1_800..2_000, 20_000).iter().map(|(_, length)| length).sum();
        assert!(expected.contains(&byte_count), "{byte_count} bytes with {server_count} servers");
    }
}

#[test]
fn a_short_response_does_not_wait_for_a_long_one() {
    let mut bulk = Bulk::default();
    enqueue_bytes(&mut bulk, 1, 8 << 20);
    take_messages(&mut bulk, 0..10, 0);
    enqueue_bytes(&mut bulk, 2, 100);
    assert_eq!(take_messages(&mut bulk, 10..20, 0)[0].0, get_bank(2));
    assert_eq!([1, 2].map(|index| bulk.has_queued(get_bank(index))), [true, false]);
}

#[test]
fn a_closed_connection_loses_only_its_own_messages() {
    let mut bulk = Bulk::default();
    (1..3).for_each(|recipient| enqueue_bytes(&mut bulk, recipient, 100_000));
    bulk.drop_messages(get_bank(1));
    assert_eq!(bulk.find_deadline_us(), Some(0));
    let sent = take_messages(&mut bulk, 0..100, 0);
    assert!(sent.len() > 1 && sent.iter().all(|(recipient, _)| *recipient == get_bank(2)));
    assert_eq!(bulk.find_deadline_us(), None);
}
