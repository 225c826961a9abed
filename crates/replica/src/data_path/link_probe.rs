//! Finds out, before a high load begins, whether this node's uplink is fast.
//!
//! At a sudden load, the first delays cannot tell a busy host from a slow link, and the first round trips decide
//! the backlog. Padding that arrives quickly is a proof, since noise can only make a link look slower.
//!
//! Rule: docs/protocol.md#fast-links. Test: crates/sim/tests/scenarios/cold_start.rs.

use std::{collections::BTreeMap, sync::Arc};

use meridel_types::BankId;

use crate::{
    LinkProbe, Message,
    data_path::{context::Action, timing::Timing},
};

/// 200 Mbit/s. Each round needs this rate, all but the last with an allowance for jitter.
pub(crate) const FAST_LINK_BYTES_PER_US: u64 = 25;
const JITTER_US: u64 = 5_000;
/// The padding of each round, for all voters together. The first gives the delays without a queue, and the last
/// exceeds a shaper's burst. A round that fails takes a slow link for about 45 ms at most.
const ROUND_BYTES: [u64; 7] = [0, 2 << 10, 8 << 10, 32 << 10, 128 << 10, 512 << 10, 2 << 20];
/// Padding is waste to its receiver, and an attempt stays well within that budget.
const MAX_PADDING_BYTES: u64 = 128 << 10;
/// More may wait a round trip for TCP's congestion window, so such a round is repeated once.
const FIRST_FLIGHT_BYTES: u64 = 12 << 10;
const WINDOW_GROWTH_US: u64 = 60_000;
/// An attempt starts once the ledger has had no work for this long.
const IDLE_US: u64 = 200_000;
/// A ledger that is never idle delays an attempt by this much.
const MAX_POSTPONEMENT_US: u64 = 60_000_000;
/// The delay after a failed attempt grows by the factor, between these. Noise passes, and a slow link stays.
const RETRY_DELAYS_US: std::ops::RangeInclusive<u64> = 250_000..=3_600_000_000;
const RETRY_FACTOR: u64 = 8;
const DRAIN_FACTOR: u64 = 3;
const ROUND_TIMEOUT_US: u64 = 2_000_000;
/// A median queue of this length ends the proof, because the link may have become slower.
const REVOKING_QUEUE_US: u64 = 50_000;

#[derive(Debug)]
struct Round {
    sent_us: u64,
    /// The recipients that have not replied.
    awaited: Vec<BankId>,
    /// The timely replies that are still needed. They are those of a majority, which includes a correct voter.
    needed_count: usize,
    padding_bytes: u64,
    max_queue_us: u64,
    is_last: bool,
    is_open: bool,
}

#[derive(Debug, Default)]
struct Attempt {
    /// The attempt has been postponed for too long, and does not yield to work.
    is_forced: bool,
    round_index: usize,
    is_repetition: bool,
    round: Option<Round>,
    /// The recipients of the next round. A voter with a slow downlink gets no more padding.
    recipients: Vec<BankId>,
    /// By voter: the least one-way delay, with the offset between the clocks.
    least_delays_us: BTreeMap<BankId, i128>,
}

#[derive(Debug, Default)]
pub(crate) struct LinkProber {
    is_fast: bool,
    attempt: Option<Attempt>,
    next_round_us: u64,
    retry_delay_us: u64,
    last_work_us: u64,
}

impl LinkProber {
    pub fn is_link_fast(&self) -> bool {
        self.is_fast
    }

    /// Runs while this node sees any batch or block in progress.
    pub fn record_work(&mut self, timing: &Timing) {
        self.last_work_us = timing.now_us;
        self.attempt.take_if(|attempt| !attempt.is_forced);
        if self.is_fast && timing.outbound_queue_us >= REVOKING_QUEUE_US {
            self.is_fast = false;
            self.end_attempt(timing.now_us);
        }
    }

    /// Returns the request of the round that starts now, if any. `has_work` is as for [`Self::record_work`].
    pub fn poll_probe(&mut self, has_work: bool, voters: &[BankId], timing: &Timing) -> Option<Action> {
        if has_work {
            self.record_work(timing);
        }
        let (recipients, byte_count) = self.start_round(voters, timing.now_us)?;
        let request = LinkProbe::Request { sent_us: timing.now_us, padding: vec![0; byte_count as usize] };
        Some(Action::Send { recipients, message: Message::LinkProbe(Arc::new(request)) })
    }

    /// `sender` must be a voter.
    pub fn handle_probe(&mut self, sender: BankId, probe: &LinkProbe, now_us: u64) -> Option<Action> {
        match *probe {
            LinkProbe::Request { sent_us, .. } => {
                let reply = LinkProbe::Reply { sent_us, received_us: now_us };
                Some(Action::send_to(sender, Message::LinkProbe(Arc::new(reply))))
            }
            LinkProbe::Reply { sent_us, received_us } => {
                let was_fast = self.is_fast;
                self.record_reply(sender, sent_us, received_us, now_us);
                (!was_fast && self.is_fast).then(|| Action::count_event("fast_link_proofs"))
            }
        }
    }

    /// Returns those of `voters` that must be sent padding now, and its size for each.
    fn start_round(&mut self, voters: &[BankId], now_us: u64) -> Option<(Vec<BankId>, u64)> {
        let round = self.attempt.as_ref().and_then(|attempt| attempt.round.as_ref());
        if let Some(round) = round.filter(|round| round.is_open) {
            if now_us >= round.sent_us + ROUND_TIMEOUT_US {
                self.end_attempt(now_us);
            }
            return None;
        }
        // The first call may come at any uptime.
        if self.retry_delay_us == 0 {
            (self.retry_delay_us, self.next_round_us) = (*RETRY_DELAYS_US.start(), now_us);
        }
        let is_idle = now_us >= self.last_work_us + IDLE_US;
        let is_postponed = !is_idle && now_us < self.next_round_us + MAX_POSTPONEMENT_US;
        if self.is_fast || now_us < self.next_round_us || (is_postponed && self.attempt.is_none()) {
            return None;
        }
        let build_attempt =
            || Attempt { is_forced: !is_idle, recipients: voters.to_vec(), ..Attempt::default() };
        let attempt = self.attempt.get_or_insert_with(build_attempt);
        let (recipients, needed_count) = (std::mem::take(&mut attempt.recipients), voters.len() / 2 + 1);
        if recipients.len() < needed_count {
            self.end_attempt(now_us);
            return None;
        }
        let padding_bytes = MAX_PADDING_BYTES.min(ROUND_BYTES[attempt.round_index] / voters.len() as u64);
        let is_last = attempt.round_index + 1 == ROUND_BYTES.len() || padding_bytes == MAX_PADDING_BYTES;
        let max_queue_us =
            needed_count as u64 * padding_bytes / FAST_LINK_BYTES_PER_US + u64::from(!is_last) * JITTER_US;
        let (sent_us, awaited) = (now_us, recipients.clone());
        attempt.round = Some(Round {
            sent_us,
            awaited,
            needed_count,
            padding_bytes,
            max_queue_us,
            is_last,
            is_open: true,
        });
        Some((recipients, padding_bytes))
    }

    /// `sender` has received the padding of `sent_us` at `received_us` of its own clock.
    fn record_reply(&mut self, sender: BankId, sent_us: u64, received_us: u64, now_us: u64) {
        let Some(attempt) = &mut self.attempt else { return };
        let Some(round) = attempt.round.as_mut().filter(|round| round.sent_us == sent_us) else { return };
        let Some(index) = round.awaited.iter().position(|bank| *bank == sender) else { return };
        round.awaited.swap_remove(index);
        let delay_us = i128::from(received_us) - i128::from(sent_us);
        let least_us = attempt.least_delays_us.entry(sender).or_insert(delay_us);
        *least_us = delay_us.min(*least_us);
        let queue_us = u64::try_from(delay_us - *least_us).unwrap_or(u64::MAX);
        // The last copies of a timely round have waited twice as long as a majority's.
        let drain_us = DRAIN_FACTOR * round.max_queue_us;
        let may_need_window = round.padding_bytes > FIRST_FLIGHT_BYTES;
        if queue_us <= drain_us + u64::from(may_need_window) * WINDOW_GROWTH_US {
            attempt.recipients.push(sender);
        }
        if !round.is_open {
            return;
        }
        round.needed_count -= usize::from(queue_us <= round.max_queue_us);
        let (has_passed, has_failed) = (round.needed_count == 0, round.needed_count > round.awaited.len());
        if (has_passed && round.is_last) || (has_failed && (attempt.is_repetition || !may_need_window)) {
            self.is_fast = has_passed;
            self.end_attempt(now_us);
        } else if has_passed || has_failed {
            self.next_round_us = now_us + drain_us;
            attempt.round_index += usize::from(has_passed);
            (attempt.is_repetition, round.is_open) = (has_failed, false);
        }
    }

    fn end_attempt(&mut self, now_us: u64) {
        (self.attempt, self.next_round_us) = (None, now_us + self.retry_delay_us);
        self.retry_delay_us = (RETRY_FACTOR * self.retry_delay_us).min(*RETRY_DELAYS_US.end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_US: u64 = 50_000;

    /// An uplink that sends to 30 voters in turn.
    #[derive(Default)]
    struct Link {
        mbit_s: u64,
        /// Liars claim that nothing is delayed, and reply first.
        liar_count: usize,
        is_ledger_busy: bool,
        probe: LinkProber,
        now_us: u64,
        sent_bytes: u64,
    }

    impl Link {
        fn run_for(&mut self, duration_us: u64) {
            let voters = Vec::from_iter((1..=30).map(BankId::from_devnet_index));
            for _ in 0..duration_us / STEP_US {
                self.now_us += STEP_US;
                if self.is_ledger_busy {
                    self.probe.record_work(&Timing { now_us: self.now_us, ..Timing::default() });
                }
                let Some((recipients, padding_bytes)) = self.probe.start_round(&voters, self.now_us) else {
                    continue;
                };
                self.sent_bytes += recipients.len() as u64 * padding_bytes;
                for (index, voter) in recipients.iter().enumerate() {
                    let copy_count = (index + 1).saturating_sub(self.liar_count) as u64;
                    let queue_us = copy_count * padding_bytes * 8 / self.mbit_s;
                    let received_us = index as u64 * 1_000_000 + self.now_us + queue_us;
                    self.probe.record_reply(*voter, self.now_us, received_us, self.now_us + 30_000);
                }
            }
        }
    }

    #[test]
    fn only_a_fast_link_is_proven_and_a_slow_one_carries_little_padding() {
        // The rate, the liars, the expected result, and the most kB of padding in a minute.
        for (mbit_s, liar_count, expected, max_kilobytes) in [
            (10_000, 0, true, 2_800),
            (250, 0, true, 2_800),
            (180, 0, false, 20_000),
            (100, 0, false, 5_000),
            (100, 7, false, 20_000),
            (10, 0, false, 200),
            (1, 0, false, 10),
        ] {
            let mut link = Link { mbit_s, liar_count, ..Link::default() };
            link.run_for(60_000_000);
            assert_eq!(link.probe.is_link_fast(), expected, "{mbit_s} Mbit/s, {liar_count} liars");
            assert!(link.sent_bytes <= 1000 * max_kilobytes, "{} bytes on {mbit_s} Mbit/s", link.sent_bytes);
        }
    }

    #[test]
    fn a_busy_ledger_postpones_the_probe_and_a_queue_revokes_its_proof() {
        let mut link = Link { mbit_s: 1_000, is_ledger_busy: true, ..Link::default() };
        link.run_for(MAX_POSTPONEMENT_US);
        assert_eq!((link.sent_bytes, link.probe.is_link_fast()), (0, false));
        link.run_for(1_000_000);
        for (outbound_queue_us, expected) in [(REVOKING_QUEUE_US - 1, true), (REVOKING_QUEUE_US, false)] {
            link.probe.record_work(&Timing { now_us: link.now_us, outbound_queue_us, ..Timing::default() });
            assert_eq!(link.probe.is_link_fast(), expected);
        }
        link.is_ledger_busy = false;
        link.run_for(*RETRY_DELAYS_US.start() * RETRY_FACTOR + STEP_US);
        let sent_bytes = link.sent_bytes;
        link.is_ledger_busy = true;
        link.run_for(2_000_000);
        assert_eq!((link.sent_bytes, link.probe.is_link_fast()), (sent_bytes, false));
        link.is_ledger_busy = false;
        link.run_for(2_000_000);
        assert!(link.probe.is_link_fast());
    }
}
