//! Signs a new, due payment after a read that precedes it, which saves it two round trips.
//!
//! That read lacks what another client of the bank has settled since. So the batch requires this process's
//! streak: the ledger orders it only if all of the bank's entries since the read are this process's own, which
//! the journal knows. Every other outcome still needs a fresh read. See journal/gateway-reads.md.

use std::{sync::Arc, time::Duration};

use meridel_types::{KeyHandle, LedgerCommitment, RuleSet};
use tokio::{sync::oneshot, time::Instant};

use super::Submitter;
use crate::{
    journal::{Attempt, LastBatches, Streak, Verdict},
    ledger_time::LedgerClock,
    scheduler::{Candidate, ChainConditions},
};

/// A read is in use for this long after its start.
const MAX_READ_AGE: Duration = Duration::from_secs(1);
/// While payments arrive, the next read starts at this age.
const RENEWAL_AGE: Duration = Duration::from_millis(250);
/// The end of a streak makes every batch in flight stale. So after one, a new streak must first last this long.
const MIN_LATER_STREAK_AGE: Duration = Duration::from_secs(30);

/// The read of a round, up to which the history is indexed.
pub(super) struct ReusableRead {
    pub start: Instant,
    pub ledger: LedgerCommitment,
    pub clock: LedgerClock,
    pub payment_key: Arc<KeyHandle>,
}

#[derive(Default)]
pub(super) struct LastRead {
    read: Option<ReusableRead>,
    /// This process's streak at that read.
    streak: Option<Streak>,
    /// Whether that streak has a batch.
    has_own_batch: bool,
    /// When a round last found a batch of another client.
    last_break: Option<Instant>,
    /// Whether genesis or a certified entry has shown that the rules have streaks.
    has_streaks: bool,
}

impl LastRead {
    /// Returns whether every later read follows the start of the ledger's streaks. A node's `rules_version` is
    /// no evidence: a faulty node could announce the upgrade early, and hold a batch until it has passed.
    pub fn confirm_streaks(&mut self, genesis_version: u8, last_batches: LastBatches) -> bool {
        self.has_streaks |=
            RuleSet::from_version(genesis_version).has_streaks || last_batches.signer_id.is_some();
        self.has_streaks
    }

    pub fn replace(&mut self, read: ReusableRead, last_batches: LastBatches, signer_id: u64) {
        let streak = last_batches.get_streak(signer_id);
        if self.streak.replace(streak).is_some_and(|previous| previous != streak) {
            self.last_break = Some(read.start);
        }
        self.has_own_batch = last_batches.signer_id == Some(signer_id);
        // An HSM takes longer than a read, and its signature is recorded only once there is one.
        self.read = Some(read).filter(|read| matches!(*read.payment_key, KeyHandle::Memory(_)));
    }

    pub fn discard(&mut self) {
        self.read = None;
    }

    /// `time_ms` is from a later read, so an earlier one shows a reset of ledger time.
    pub fn discard_if_later_than(&mut self, time_ms: u64) {
        self.read.take_if(|read| read.ledger.time_ms > time_ms);
    }

    fn find_reusable(&self, now: Instant) -> Option<(&ReusableRead, Streak)> {
        let is_steady = self.last_break.is_none_or(|instant| now >= instant + MIN_LATER_STREAK_AGE);
        self.read.as_ref().filter(|read| is_steady && now < read.start + MAX_READ_AGE).zip(self.streak)
    }
}

impl Submitter {
    /// Signs the ordinary payments that arrive until `work` has its result.
    pub(super) async fn sign_during<T>(
        self: &Arc<Self>,
        last_read: &LastRead,
        work: impl Future<Output = T>,
    ) -> T {
        let (end_sender, mut end) = oneshot::channel::<()>();
        let run_work = async {
            let _end_sender = end_sender;
            work.await
        };
        // A check is never cancelled, since the journal has recorded its signatures.
        let sign = async {
            while last_read.find_reusable(Instant::now()).is_some() {
                let has_signed = self.sign_ordinary_payments(last_read).await.is_some();
                tokio::select! {
                    biased;
                    _ = &mut end => break,
                    () = std::future::ready(()), if has_signed => {}
                    () = self.queue_change.notified() => {}
                }
            }
        };
        tokio::join!(run_work, sign).0
    }

    /// Returns when the next round must start, or `None` if no payment was checked.
    pub(super) async fn sign_ordinary_payments(self: &Arc<Self>, last_read: &LastRead) -> Option<Instant> {
        let (ReusableRead { start, ledger, clock, payment_key }, streak) =
            last_read.find_reusable(Instant::now())?;
        // Requests read the ledger too.
        if self.reader.is_fenced() || self.reader.is_halted() || self.reader.get_time().is_ahead() {
            return None;
        }
        // A gateway that has not paid since its start signs nothing into an outage, and keeps it withdrawable.
        if !last_read.has_own_batch && !self.lock_queue().has_signed_payment() {
            return None;
        }
        let candidates =
            Some(self.lock_queue().list_ordinary_candidates()).filter(|candidates| !candidates.is_empty())?;
        let build_attempt = |Candidate { sequence, payment, acceptance, .. }: &Candidate| Attempt {
            payment: Arc::clone(payment),
            sequence: Some(*sequence),
            ledger: *ledger,
            expires_at_ms: payment
                .compute_expiry_ms(clock.convert_instant(*acceptance).max(ledger.time_ms), self.validity_ms),
            has_key: true,
            streak: Some(streak),
        };
        let attempts = Vec::from_iter(candidates.iter().map(build_attempt));
        // The next round reports a failure of the journal.
        let (expiries_ms, check_sync) = self.driver.journal.check_ordinary_payments(&attempts).await.unzip();
        let mut expiries_ms = expiries_ms.into_iter().flatten();
        for (candidate, attempt) in std::iter::zip(&candidates, attempts) {
            let Some(expires_at_ms) = expiries_ms.next().flatten() else {
                self.lock_queue().require_read(candidate.sequence);
                continue;
            };
            let Some(conditions) = self.lock_queue().start_ordinary_submission(candidate.sequence) else {
                continue;
            };
            drop(self.spawn_attempt(
                candidate,
                attempt,
                Verdict::Sign { expires_at_ms },
                ChainConditions { check_sync: check_sync.clone(), ..conditions },
                payment_key,
            ));
        }
        Some(*start + RENEWAL_AGE)
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::{Hash, decode, encode, testing::TestConsortium};

    use super::*;
    use crate::ledger_time::LedgerTime;

    #[test]
    fn streaks_of_an_upgraded_ledger_are_confirmed_only_by_an_indexed_batch_with_a_signer() {
        let build_last_batches =
            |signer_id: Option<u64>| decode(&encode(&(signer_id, 0_u64, 1_u64))).unwrap();
        assert!(LastRead::default().confirm_streaks(4, LastBatches::default()));
        let mut last_read = LastRead::default();
        let results = [None, Some(7), None]
            .map(|signer_id| last_read.confirm_streaks(3, build_last_batches(signer_id)));
        assert_eq!(results, [false, true, true]);
    }

    #[test]
    fn read_is_reused_for_a_second_and_only_in_a_steady_streak() {
        let (origin, mut last_read) = (Instant::now(), LastRead::default());
        let payment_key =
            Arc::new(KeyHandle::Memory(TestConsortium::new(4, 1).secrets[0].payment_key.clone()));
        let ledger = LedgerCommitment {
            size: 0,
            history_root: Hash::ZERO,
            state_root: Hash::ZERO,
            time_ms: 9,
            next_membership: None,
        };
        // Each case has the signer of the bank's last batches, their start and their end.
        for (time_s, last_batches, expected) in [
            (0, (None, 0, 1), true),
            (1, (Some(1), 1, 3), true),
            (2, (Some(1), 5, 6), false),
            (31, (Some(1), 5, 7), false),
            (32, (Some(1), 5, 8), true),
            (40, (None, 8, 9), false),
            (60, (None, 8, 10), false),
            (89, (Some(1), 10, 11), false),
            (90, (Some(1), 10, 11), true),
            (110, (Some(1), 10, 11), true),
        ] {
            let start = origin + Duration::from_secs(time_s);
            let clock = LedgerTime::default().record_read(9, 0, start);
            let last_batches = decode(&encode::<(Option<u64>, u64, u64)>(&last_batches)).unwrap();
            last_read.replace(
                ReusableRead { start, ledger, clock, payment_key: Arc::clone(&payment_key) },
                last_batches,
                1,
            );
            assert_eq!(last_read.find_reusable(start).is_some(), expected, "{time_s} s");
            assert!(last_read.find_reusable(start + MAX_READ_AGE).is_none());
        }
        let start = origin + Duration::from_secs(110);
        for (time_ms, expected) in [(9, true), (8, false)] {
            last_read.discard_if_later_than(time_ms);
            assert_eq!(last_read.find_reusable(start).is_some(), expected);
        }
    }
}
