//! Decides which entries to download, against a root that this node has verified: those below a snapshot, those
//! that a detached chain has yet to execute, those of a gap in the history, and those of the duplicate window that
//! the archive does not supply.

#[cfg(test)]
mod tests;

use std::ops::Range;

use meridel_types::{BankId, Certificate, Error, Membership, Verified, merkle::verify_consistency};

use super::{
    continuity::check_gap_start,
    fetcher::{Candidate, Demand, FetchTiming, Fetcher, Target, Ticket},
    hedge_delay::HedgeDelay,
    range_job::{RangeResult, RangeVerdict},
};
use crate::{
    EntryRange, EntryRequest, Fallible, History, NewerCommit,
    nonces::Nonces,
    ordering::chain::Chain,
    persistence::{
        encoded_entries::DecodedEntries,
        history::{HistoryReader, PAGE_BYTES},
        store::ignore_missing_data,
        table_restore::is_awaiting_table,
    },
    timers::TICK_US,
};

/// A gap is filled on the thread that votes, so it gets a limited rate.
const GAP_BYTES_PER_US: u64 = 25;

/// Why entries are downloaded, in the order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    TableRestore,
    /// The entries between the stored ones and the root of a detached chain.
    NewerEntries,
    Gap,
}

/// The replica's state at one moment.
pub(super) struct TransferContext<'a, H> {
    pub now_us: u64,
    pub chain: &'a Chain,
    pub history: HistoryReader<'a, H>,
    /// The positions for which a restore of the duplicate table waits.
    pub window_range: Option<Range<u64>>,
    /// The position after the entries that are being executed.
    pub replay_end: Option<u64>,
    pub is_replay_suspended: bool,
    /// What catch-up has learned about the link.
    pub hedge_delay: HedgeDelay,
}

/// Returns true while `chain` executes entries, and its root may move on. A start ends only at the root.
pub(super) fn can_move_root(chain: &Chain, is_starting: bool) -> bool {
    chain.is_detached() && !chain.is_restoring && !is_starting && !chain.root.get_ledger().is_closing()
}

#[derive(Debug, Default)]
pub(crate) struct EntryTransfer {
    fetcher: Fetcher,
    /// Paces the requests for the history's gap.
    next_gap_request_us: u64,
}

impl EntryTransfer {
    pub fn is_active(&self) -> bool {
        self.fetcher.get_target().is_some()
    }

    /// Runs when a connection to `bank` opens, which carries none of the earlier requests.
    pub fn forget_source(&mut self, bank: BankId) {
        self.fetcher.forget_source(bank);
    }

    pub(super) fn is_awaiting(&self, bank: BankId) -> bool {
        self.fetcher.is_awaiting(bank)
    }

    /// Returns the positions to download now, and points the fetcher at a root that covers them.
    pub(super) fn select_missing_range(
        &mut self,
        context: TransferContext<impl History>,
    ) -> Fallible<Option<(Purpose, Range<u64>)>> {
        let TransferContext { now_us, chain, history, .. } = context;
        if let Some(missing) = context.window_range {
            let target = Some((history.get_size(), chain.ledger.compute_commitment().history_root));
            if self.fetcher.get_target() != target {
                self.fetcher.set_target(target, now_us);
            }
            return Ok(Some((Purpose::TableRestore, missing)));
        }
        let root = chain.root.get_ledger();
        let (purpose, missing) =
            if chain.is_detached() && !is_awaiting_table(chain, &history) && !context.is_replay_suspended {
                (Purpose::NewerEntries, context.replay_end.unwrap_or(history.get_size())..root.size)
            } else if let Some(gap) = history.get_gap() {
                (Purpose::Gap, gap)
            } else {
                if self.is_active() {
                    self.fetcher.set_target(None, now_us);
                }
                return Ok(None);
            };
        if missing.is_empty() {
            return Ok(Some((purpose, missing)));
        }
        if let Some((size, _)) =
            self.fetcher.get_target().filter(|(size, _)| missing.start < *size && *size <= missing.end)
        {
            return Ok(Some((purpose, missing.start..size)));
        }
        let history_root = match purpose {
            Purpose::NewerEntries => root.history_root,
            _ => history.build_frontier(missing.end)?.compute_root(),
        };
        self.fetcher.set_target(Some((missing.end, history_root)), now_us);
        self.fetcher.raise_hedge_delay(context.hedge_delay);
        Ok(Some((purpose, missing)))
    }

    /// Only a detached chain is urgent enough to ignore the pace of the gap.
    pub(super) fn is_request_due(&self, is_detached: bool, now_us: u64) -> bool {
        is_detached || now_us >= self.next_gap_request_us
    }

    pub(super) fn compute_deadline_us(&self, is_detached: bool, now_us: u64) -> u64 {
        if self.is_request_due(is_detached, now_us) { now_us + TICK_US } else { self.next_gap_request_us }
    }

    /// Returns the requests that the caller must send now, each with its recipient.
    pub(super) fn plan_requests(
        &mut self,
        demand: &Demand,
        candidates: &[Candidate],
        is_response_arriving: bool,
        timing: FetchTiming,
        nonces: &mut Nonces,
    ) -> Vec<(BankId, EntryRequest)> {
        self.fetcher.expire_requests(is_response_arriving, timing);
        let mut requests = Vec::new();
        while let Some(plan) = self.fetcher.plan_request(demand, candidates, timing.now_us)
            && let Some(bank) = nonces.draw_bank(&plan.banks)
        {
            self.fetcher.record_request(bank, &plan, timing.now_us);
            requests.push((bank, plan.request));
        }
        requests
    }

    /// Returns the ticket with which `range` must be verified, unless it is unsolicited or has no room. `next` is
    /// the first missing position.
    pub(super) fn accept_response(
        &mut self,
        sender: BankId,
        range: &EntryRange,
        next: u64,
        now_us: u64,
    ) -> Option<Ticket> {
        let response = (range.frontier.get_size(), range.size, range.entries.get_byte_count());
        self.fetcher.accept_response(sender, response, next, now_us)
    }

    /// Continues the download up to `commit`, if its proof starts at the root of `chain`, which is `target`. The root
    /// extends this node's history, so a commit that extends the root does too. Returns the certificate that the
    /// caller must make the root, and an estimate of the bytes between the two.
    pub(super) fn extend_to_commit(
        &mut self,
        chain: &Chain,
        membership: &Membership,
        target: Target,
        commit: &NewerCommit,
    ) -> Result<Option<(Verified<Certificate>, u64)>, Error> {
        let (header, root) = (&commit.certificate.header, chain.root.get_ledger());
        if target != (root.size, root.history_root)
            || header.epoch != membership.get_epoch()
            || header.ledger.size <= root.size
            || header.get_rank() <= chain.root.get_rank()
        {
            return Ok(None);
        }
        let newer_target = (header.ledger.size, header.ledger.history_root);
        verify_consistency(target, newer_target, &commit.consistency_proof)?;
        let certificate = membership.verify_commit(&commit.certificate)?;
        self.fetcher.extend_target(newer_target);
        let skipped_bytes = (newer_target.0 - target.0).saturating_mul(self.fetcher.get_entry_bytes() as u64);
        Ok(Some((certificate, skipped_bytes)))
    }

    /// Keeps the entries of a valid response. Returns the sender and the defect of one that no correct node sends.
    pub(super) fn finish_response(
        &mut self,
        RangeResult { ticket, range, verdict }: RangeResult,
        history: &HistoryReader<impl History>,
        is_detached: bool,
        timing: FetchTiming,
    ) -> Fallible<Option<(BankId, Error)>> {
        let (verified, defect) = match verdict {
            RangeVerdict::Valid(entries) => {
                let is_usable =
                    self.check_gap_range(ticket.bank, &range, history, is_detached, timing.now_us)?;
                (is_usable.then(|| (range.frontier.get_size(), entries)), None)
            }
            RangeVerdict::Invalid(error) => {
                (None, (!range.entries.is_empty()).then_some((ticket.bank, error)))
            }
            RangeVerdict::Undecodable(error) => return Err(error.into()),
        };
        self.fetcher.finish_response(&ticket, verified, PAGE_BYTES, timing);
        Ok(defect)
    }

    /// Compares a verified `range` at the start of the gap with the own history, and paces the gap's requests.
    /// Returns false if the own history cannot be read.
    fn check_gap_range(
        &mut self,
        sender: BankId,
        range: &EntryRange,
        history: &HistoryReader<impl History>,
        is_detached: bool,
        now_us: u64,
    ) -> Fallible<bool> {
        let Some(gap) = history.get_gap() else { return Ok(true) };
        let (start, end) =
            (range.frontier.get_size(), range.frontier.get_size() + range.entries.len() as u64);
        if (start..end).contains(&gap.start) {
            let Some(own) = ignore_missing_data(history.build_frontier(gap.start))? else { return Ok(false) };
            check_gap_start(&own, sender, range)?;
        }
        if !is_detached && end > gap.start {
            let pause_us = range.entries.get_byte_count().min(2 * PAGE_BYTES) as u64 / GAP_BYTES_PER_US;
            self.next_gap_request_us = now_us.max(self.next_gap_request_us) + pause_us;
        }
        Ok(true)
    }

    /// Returns the verified entries from position `next` on, if they have arrived.
    pub(super) fn take_entries(&mut self, next: u64) -> Option<DecodedEntries> {
        self.fetcher.take_entries(next)
    }
}
