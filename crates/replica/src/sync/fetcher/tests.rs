use std::sync::LazyLock;

use meridel_types::{BatchResult, Entry, EntryBody, SignedBatch, testing::TestConsortium};

use super::*;

const ENTRY_BYTES: usize = 1 << 10;
const RESPONSE_BYTES: usize = 256 << 10;
const SIZE: u64 = 1 << 30;
const DISTANCE_US: u64 = 30_000;
const TIMEOUT_US: u64 = 270_000;

static BATCH: LazyLock<SignedBatch> =
    LazyLock::new(|| TestConsortium::new(4, 1).sign_batch(0, "a", &[(1, 1)]));

fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

/// A fetcher whose caller takes entries only on request.
struct Download {
    fetcher: Fetcher,
    candidates: Vec<Candidate>,
    next: u64,
    now_us: u64,
    /// The requests without a response, oldest first.
    open: Vec<(BankId, EntryRequest)>,
}

impl Download {
    fn new(voter_count: usize) -> Self {
        let mut fetcher = Fetcher::default();
        fetcher.set_target(Some((SIZE, Hash::ZERO)), 0);
        let build_candidate = |index| Candidate {
            bank: get_bank(index),
            claimed_size: SIZE,
            is_voter: true,
            is_leader: false,
            is_sending: false,
        };
        Self {
            fetcher,
            candidates: (0..voter_count).map(build_candidate).collect(),
            next: 0,
            now_us: 0,
            open: Vec::new(),
        }
    }

    fn get_timing(&self) -> FetchTiming {
        FetchTiming { now_us: self.now_us, distance_us: DISTANCE_US, timeout_us: TIMEOUT_US }
    }

    /// Returns the new requests.
    fn send_requests(&mut self) -> Vec<(BankId, EntryRequest)> {
        self.fetcher.expire_requests(true, self.get_timing());
        let missing = self.next..self.fetcher.get_target().expect("the download has a target").0;
        let demand =
            Demand { missing, response_bytes: RESPONSE_BYTES, is_urgent: true, commit_epoch: Some(7) };
        let earlier_count = self.open.len();
        while let Some(plan) = self.fetcher.plan_request(&demand, &self.candidates, self.now_us) {
            self.fetcher.record_request(plan.banks[0], &plan, self.now_us);
            self.open.push((plan.banks[0], plan.request));
        }
        self.open[earlier_count..].to_vec()
    }

    /// Answers `request` with `count` entries of `entry_bytes` from `start` on. Returns false if that is not accepted.
    fn respond(
        &mut self,
        bank: BankId,
        request: EntryRequest,
        (start, count, entry_bytes): (u64, u64, usize),
    ) -> bool {
        self.open.retain(|open| *open != (bank, request));
        let response = (start, request.size, count as usize * entry_bytes);
        let Some(ticket) = self.fetcher.accept_response(bank, response, self.next, self.now_us) else {
            return false;
        };
        let body = EntryBody::Batch { batch: BATCH.clone(), result: BatchResult::Expired };
        let entries = DecodedEntries {
            encoded: std::iter::repeat_n(vec![0; entry_bytes], count as usize).collect(),
            entries: vec![Entry { epoch: 0, time_ms: 0, body }; count as usize],
            leaf_hashes: vec![Hash::ZERO; count as usize],
        };
        self.fetcher.finish_response(&ticket, Some((start, entries)), RESPONSE_BYTES, self.get_timing());
        true
    }

    /// Sends requests, and answers after `duration_us` all that `silent_bank` has not got.
    fn run_round(&mut self, duration_us: u64, silent_bank: Option<BankId>) {
        self.send_requests();
        self.now_us += duration_us;
        for (bank, request) in self.open.clone().into_iter().filter(|(bank, _)| Some(*bank) != silent_bank) {
            self.respond(bank, request, (request.start, request.end - request.start, ENTRY_BYTES));
        }
    }

    fn take_entries(&mut self) {
        while let Some(entries) = self.fetcher.take_entries(self.next) {
            self.next += entries.len() as u64;
        }
    }

    fn run_rounds(&mut self, round_count: usize, duration_us: u64) {
        for _ in 0..round_count {
            self.run_round(duration_us, None);
            self.take_entries();
        }
    }
}

#[test]
fn the_window_follows_the_duration_of_responses() {
    // The rounds with their durations, and the requests that then leave.
    let cases: [(&[(usize, u64)], usize); 7] = [
        (&[], 2),
        (&[(1, 35_000)], 3),
        (&[(4, 35_000)], 24),
        (&[(10, 35_000)], 147),
        (&[(10, 400_000)], 2),
        (&[(4, 35_000), (1, 400_000)], 3),
        (&[(4, 35_000), (10, 400_000)], 2),
    ];
    for (rounds, expected_count) in cases {
        let mut download = Download::new(3);
        rounds.iter().for_each(|&(round_count, duration_us)| download.run_rounds(round_count, duration_us));
        assert_eq!(download.send_requests().len(), expected_count, "{rounds:?}");
    }
}

#[test]
fn a_peer_gets_more_requests_only_after_quick_responses() {
    for (duration_us, expected_count) in [(35_000, MAX_REQUESTS_PER_PEER), (200_000, 1)] {
        let mut download = Download::new(1);
        assert_eq!(download.send_requests().len(), 1);
        download.run_rounds(10, duration_us);
        assert_eq!(download.send_requests().len(), expected_count, "{duration_us}");
    }
}

#[test]
fn a_slow_consumer_stops_the_requests() {
    let mut download = Download::new(3);
    (0..20).for_each(|_| download.run_round(35_000, None));
    assert_eq!(download.send_requests(), []);
    assert!(download.fetcher.count_received_bytes().abs_diff(MAX_HELD_BYTES) < RESPONSE_BYTES);
    download.take_entries();
    assert_eq!(download.send_requests()[0].1.start, download.next);
}

#[test]
fn oversized_responses_are_kept_only_within_the_limit_or_at_the_first_missing_position() {
    let mut download = Download::new(3);
    download.run_rounds(5, 35_000);
    let requests = download.send_requests();
    let mut respond = |&(bank, request): &(BankId, EntryRequest)| {
        download.respond(bank, request, (request.start, 1, 15 << 20))
    };
    let results = [1, 2, 3, 0].map(|index| respond(&requests[index]));
    assert_eq!(results, [true, true, false, true]);
}

#[test]
fn the_range_of_a_silent_peer_goes_to_another_before_a_timeout() {
    let (mut download, silent_bank) = (Download::new(3), get_bank(0));
    download.run_rounds(4, 35_000);
    let (start_us, stalled_next) = (download.now_us, download.next);
    while download.next == stalled_next {
        download.run_round(35_000, Some(silent_bank));
        download.take_entries();
        assert!(download.now_us - start_us < TIMEOUT_US);
    }
    let requests = download.send_requests();
    assert!(requests.iter().filter(|(bank, _)| *bank == silent_bank).count() <= 1, "{requests:?}");
}

#[test]
fn only_a_fast_link_repeats_a_request_that_nothing_overtakes() {
    for (round_count, duration_us, is_repeated) in [(6, 35_000, true), (6, 200_000, false)] {
        let mut download = Download::new(3);
        download.run_rounds(round_count, duration_us);
        download.send_requests();
        download.now_us += 4 * TIMEOUT_US;
        let has_copy = download.send_requests().iter().any(|(_, request)| request.start == download.next);
        assert_eq!(has_copy, is_repeated, "{duration_us}");
    }
}

#[test]
fn a_response_counts_only_if_it_is_solicited_and_complete() {
    // The sender, the first position, the entry count, and the expected acceptance, entries and standing.
    for (sender, start, count, expected) in [
        (0, 0, 224, (true, 224, Standing::Reliable)),
        (0, 0, 100, (true, 100, Standing::Unreliable)),
        (0, 1, 224, (true, 0, Standing::Unreliable)),
        (2, 0, 224, (false, 0, Standing::Reliable)),
    ] {
        let mut download = Download::new(3);
        let (_, request) = download.send_requests()[0];
        let is_accepted = download.respond(get_bank(sender), request, (start, count, ENTRY_BYTES));
        let buffered_count = download.fetcher.count_received_bytes() / ENTRY_BYTES;
        let standing = download.fetcher.sources[&get_bank(0)].get_standing();
        assert_eq!((is_accepted, buffered_count, standing), expected, "{sender} {start} {count}");
    }
}

#[test]
fn the_leader_and_observers_are_asked_only_for_lack_of_other_sources() {
    // Whether bank 0 is a voter and leads, whether bank 1 has the target, the time, and the banks that are asked.
    for (is_voter, has_other, now_us, expected) in [
        (true, true, 0, vec![1]),
        (true, false, 0, vec![0]),
        (false, false, 0, vec![]),
        (false, false, OBSERVER_INTERVAL_US, vec![0]),
    ] {
        let mut download = Download::new(2);
        download.candidates.reverse();
        download.candidates[1] = Candidate { is_voter, is_leader: is_voter, ..download.candidates[1] };
        download.candidates[0].claimed_size = if has_other { SIZE } else { SIZE - 1 };
        download.now_us = now_us;
        let banks = Vec::from_iter(download.send_requests().into_iter().map(|(bank, _)| bank));
        assert_eq!(
            banks,
            Vec::from_iter(expected.into_iter().map(get_bank)),
            "{is_voter} {has_other} {now_us}"
        );
    }
}

#[test]
fn a_download_continues_to_a_newer_target_that_no_peer_has_claimed() {
    let mut download = Download::new(2);
    download.fetcher.set_target(Some((300, Hash::ZERO)), 0);
    download.candidates.iter_mut().for_each(|candidate| candidate.claimed_size = 300);
    let requests = download.send_requests();
    assert_eq!(Vec::from_iter(requests.iter().map(|(_, request)| request.commit_epoch)), [None, Some(7)]);
    download.respond(requests[1].0, requests[1].1, (224, 76, ENTRY_BYTES));
    download.fetcher.extend_target((400, Hash::ZERO));
    let expected = EntryRequest { start: 300, end: 400, size: 400, commit_epoch: Some(7) };
    assert_eq!(download.send_requests(), [(requests[1].0, expected)]);
    download.run_rounds(1, 35_000);
    assert_eq!(download.next, 400);
}
