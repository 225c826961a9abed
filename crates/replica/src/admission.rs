//! Verifies work from clients and peers before it enters the mempool.

use meridel_ledger::{Ledger, Unorderable};
use meridel_types::{
    BankId, Error, ErrorCode, Hash, Item, SignatureCheck, SignedBatch, api::Response, find_invalid_signatures,
};

use crate::{
    Fallible, Replica, RequestId, Store, Work,
    chain::BranchIndex,
    mempool::{Class, Source},
    rate_limit::RateLimit,
};

/// Signatures are verified together, in chunks that bound the work that a forged forward wastes.
const CHUNK_LENGTH: usize = 256;
/// An honest peer too can forward an invalid item, just after a key or the voters have changed.
const FORWARD_MUTE_US: u64 = 500_000;
const GOVERNANCE_INTERVAL_US: u64 = 5_000;
const GOVERNANCE_BURST: u64 = 200;

#[derive(Debug)]
struct Submission {
    key: Hash,
    item: Item,
    source: Source,
    request_id: Option<RequestId>,
}

impl Submission {
    fn get_class(&self) -> Class {
        if matches!(self.item, Item::Batch(_)) { Class::Batch } else { Class::Control }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Admission {
    /// Emptied by every poll.
    pending: Vec<Submission>,
    governance_rate: RateLimit,
    pub is_governance_check_due: bool,
}

pub(crate) fn build_overload_error() -> Error {
    ErrorCode::Overloaded.with("the queue for this request is full; repeat it later or through another node")
}

impl<S: Store> Replica<S> {
    pub(crate) fn get_own_source(&self) -> Source {
        Source { is_watched: true, bank: self.config.bank }
    }

    pub(crate) fn submit_item(&mut self, id: RequestId, item: Item) {
        let (key, source) = (item.compute_key(), self.get_own_source());
        let validation = match &item {
            Item::Batch(batch) => self.chain.ledger.validate_batch(batch),
            _ if self.admission.governance_rate.try_acquire(
                self.now.monotonic_us,
                GOVERNANCE_INTERVAL_US,
                GOVERNANCE_BURST,
            ) =>
            {
                Ok(())
            }
            _ => Err(build_overload_error()),
        };
        match validation {
            Err(error) => self.respond(id, Response::Error(error)),
            Ok(())
                if !self.mempool.contains_key(&key)
                    && !self.mempool.has_capacity(source, &Work::Item(item.clone())) =>
            {
                self.refuse_overload(id);
            }
            Ok(()) => self.admission.pending.push(Submission { key, item, source, request_id: Some(id) }),
        }
    }

    pub(crate) fn refuse_overload(&mut self, id: RequestId) {
        self.count_event("overload_refusals");
        self.respond(id, Response::Error(build_overload_error()));
    }

    pub(crate) fn handle_forward(&mut self, sender: BankId, works: &[Work], is_overdue: bool) {
        let source = Source { is_watched: is_overdue && !self.is_leader(), bank: sender };
        for work in works {
            let key = work.compute_key();
            match work {
                Work::Item(item)
                    if !self.mempool.contains_key(&self.mempool.choose_key(key, source, item)) =>
                {
                    self.admission.pending.push(Submission {
                        key,
                        item: item.clone(),
                        source,
                        request_id: None,
                    });
                }
                _ => _ = self.mempool.insert_work(key, source, work.clone(), self.now.monotonic_us),
            }
        }
    }

    /// Returns the indexes of the batches that their debtor's payment key did not sign.
    pub(crate) fn find_forged_batches(&self, batches: &[&SignedBatch]) -> Vec<usize> {
        let (mut checks, mut checked_indexes, mut forged) = (Vec::new(), Vec::new(), Vec::new());
        for (index, batch) in batches.iter().enumerate() {
            let Some(key) = self.chain.ledger.find_payment_key(batch.debtor) else {
                forged.push(index);
                continue;
            };
            checks.push(SignatureCheck {
                key,
                digest: batch.compute_signing_digest(),
                signature: batch.get_signature(),
            });
            checked_indexes.push(index);
        }
        forged.extend(find_invalid_signatures(&checks).into_iter().map(|index| checked_indexes[index]));
        forged
    }

    fn is_worth_verifying(&self, submission: &Submission) -> bool {
        let Submission { key, item, source, request_id } = submission;
        let is_muted = |bank| {
            self.peers.by_bank.get(bank).is_some_and(|peer| {
                self.now.monotonic_us < peer.forwards_muted_until_us[submission.get_class() as usize]
            })
        };
        request_id.is_some()
            || (!is_muted(&source.bank)
                && (source.is_watched
                    || !self.mempool.contains_key(&self.mempool.choose_key(*key, *source, item)))
                && self.mempool.has_capacity(*source, &Work::Item(item.clone())))
    }

    pub(crate) fn admit_submissions(&mut self) -> Fallible {
        if std::mem::take(&mut self.admission.is_governance_check_due) {
            for item in self.mempool.collect_governance_items() {
                self.recheck_item(&item)?;
            }
        }
        let mut pending = std::mem::take(&mut self.admission.pending).into_iter();
        while pending.len() > 0 {
            let chunk: Vec<_> = pending
                .by_ref()
                .filter(|submission| self.is_worth_verifying(submission))
                .take(CHUNK_LENGTH)
                .collect();
            let (batch_indexes, batches): (Vec<_>, Vec<_>) = std::iter::zip(0.., &chunk)
                .filter_map(|(index, submission)| match &submission.item {
                    Item::Batch(batch) => Some((index, batch)),
                    _ => None,
                })
                .unzip();
            let forged: Vec<usize> =
                self.find_forged_batches(&batches).into_iter().map(|index| batch_indexes[index]).collect();
            for (index, submission) in chunk.into_iter().enumerate() {
                if forged.contains(&index) {
                    let error = ErrorCode::InvalidSignature
                        .with("the batch is not signed with the debtor's payment key");
                    self.refuse_submission(&submission, error);
                } else if self.is_worth_verifying(&submission) {
                    self.admit_submission(submission)?;
                }
            }
        }
        Ok(())
    }

    fn refuse_submission(&mut self, submission: &Submission, error: Error) {
        if let Some(id) = submission.request_id {
            self.respond(id, Response::Error(error));
        } else if !matches!(
            error.code,
            ErrorCode::OutsideDateWindow
                | ErrorCode::MotionExpired
                | ErrorCode::PredecessorMissing
                | ErrorCode::NotYetValid
                | ErrorCode::AllowanceExceeded
        ) && let Some(peer) = self.peers.by_bank.get_mut(&submission.source.bank)
        {
            peer.forwards_muted_until_us[submission.get_class() as usize] =
                self.now.monotonic_us + FORWARD_MUTE_US;
        }
    }

    fn admit_submission(&mut self, submission: Submission) -> Fallible {
        match self.check_item(&submission.item)? {
            Err(Unorderable::Invalid(error)) => self.refuse_submission(&submission, error),
            Err(Unorderable::Waiting(wait)) => self.refuse_submission(&submission, wait.to_error()),
            Err(Unorderable::Duplicate { position }) => {
                submission
                    .request_id
                    .into_iter()
                    .for_each(|id| self.requests.queue_receipt(id, position, None));
            }
            Ok(()) | Err(Unorderable::Deferred) => {
                let Submission { key, item, source, request_id } = submission;
                let key = self.mempool.choose_key(key, source, &item);
                let is_held = self.mempool.insert_work(key, source, Work::Item(item), self.now.monotonic_us);
                match request_id {
                    Some(id) if is_held => self.requests.add_waiter(id, key),
                    Some(id) => self.refuse_overload(id),
                    None => {}
                }
            }
        }
        Ok(())
    }

    /// Checks the item against the committed ledger, at the time that a new block would have.
    pub(crate) fn check_item(&self, item: &Item) -> Fallible<Result<(), Unorderable>> {
        let time_ms = self.now.unix_ms.max(self.chain.ledger.get_time_ms());
        Ok(self.chain.ledger.check_item(item, time_ms, &BranchIndex::from_store(&self.store))?)
    }

    /// Returns true if a held item can be ordered now, and removes it if it never can.
    pub(crate) fn recheck_item(&mut self, item: &Item) -> Fallible<bool> {
        Ok(self.check_item(item)?.map_err(|reason| self.resolve_item(&item.compute_key(), reason)).is_ok())
    }

    /// A leader drops a batch that has become unorderable silently. Held here, it would become overdue.
    /// Only the first of a queue can be overdue, which bounds the cost.
    pub(crate) fn drop_stale_batches(&mut self) -> Fallible {
        loop {
            let batches: Vec<_> = self.mempool.get_first_watched_batches().cloned().collect();
            let held_count = self.mempool.get_count();
            for batch in batches {
                self.recheck_item(&Item::Batch(batch))?;
            }
            if self.mempool.get_count() == held_count {
                return Ok(());
            }
        }
    }

    pub(crate) fn resolve_item(&mut self, key: &Hash, reason: Unorderable) {
        match reason {
            Unorderable::Deferred => return,
            Unorderable::Waiting(wait) => return self.resolve_item(key, wait.to_error().into()),
            Unorderable::Duplicate { position } => self.requests.complete_waiters(key, position, None),
            Unorderable::Invalid(error) => {
                for id in self.requests.take_waiters(key) {
                    self.respond(id, Response::Error(error.clone()));
                }
            }
        }
        self.mempool.remove_work(key, None);
    }

    /// The mempool vouches for signatures, so it must not outlive a payment key.
    pub(crate) fn drop_batches_of_replaced_keys(&mut self, next: &Ledger) {
        let replaced: Vec<BankId> = std::iter::zip(self.epoch.members.iter(), next.get_members())
            .filter(|(old, new)| old.member.payment_key != new.member.payment_key)
            .map(|(old, _)| old.member.bank)
            .collect();
        for item in
            replaced.into_iter().flat_map(|bank| self.mempool.collect_batches(bank)).collect::<Vec<_>>()
        {
            let error = ErrorCode::Unavailable
                .with("the debtor's payment key has been replaced; submit the batch again");
            self.resolve_item(&item.compute_key(), error.into());
            self.mempool.remove_variant(&item);
        }
    }
}
