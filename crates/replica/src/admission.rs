//! Verifies work from clients and peers before it enters the mempool.

use meridel_ledger::{Ledger, Unorderable, Wait};
use meridel_types::{
    BankId, Error, ErrorCode, Item, SignatureCheck, SignedBatch, api::Response, find_invalid_signatures,
};

use crate::{
    Fallible, Replica, RequestId, Store, Work,
    chain::BranchIndex,
    mempool::{Class, Source, WorkId, is_large_batch},
    rate_limit::RateLimit,
    replica::Disposition,
};

/// Signatures are verified together, in chunks that bound the work that a forged forward wastes.
const CHUNK_LENGTH: usize = 256;
/// An honest peer too can forward an invalid item, just after a key or the voters have changed.
const FORWARD_MUTE_US: u64 = 500_000;
/// Well above what a correct node sends, and what takes the voting thread a few milliseconds.
const MAX_FORWARD_BYTES: usize = 512 << 10;
const GOVERNANCE_INTERVAL_US: u64 = 5_000;
const GOVERNANCE_BURST: u64 = 200;

#[derive(Debug)]
struct Submission {
    id: WorkId,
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

impl Admission {
    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }
}

pub(crate) fn build_overload_error() -> Error {
    ErrorCode::Overloaded.with("the queue for this request is full; repeat it later or through another node")
}

impl<S: Store> Replica<S> {
    pub(crate) fn get_own_source(&self) -> Source {
        Source { is_watched: true, bank: self.config.bank }
    }

    pub(crate) fn submit_item(&mut self, id: RequestId, item: Item) {
        let (work_id, source) = (WorkId::from_item(&item), self.get_own_source());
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
                if self.mempool.find_work(&work_id).is_none()
                    && !self.mempool.has_capacity(source, &Work::Item(item.clone())) =>
            {
                self.refuse_overload(id);
            }
            Ok(()) => {
                self.admission.pending.push(Submission { id: work_id, item, source, request_id: Some(id) })
            }
        }
    }

    pub(crate) fn refuse_overload(&mut self, id: RequestId) {
        self.count_event("overload_refusals");
        self.respond(id, Response::Error(build_overload_error()));
    }

    /// Work for a leader waits unverified until this node leads, in case its view is about to begin.
    pub(crate) fn handle_forward(&mut self, sender: BankId, works: &[Work], is_overdue: bool) -> Disposition {
        let mut byte_count = 0;
        let is_within_limits = works.iter().all(|work| {
            byte_count += work.compute_encoded_length();
            byte_count <= MAX_FORWARD_BYTES
                && !matches!(work, Work::Item(Item::Batch(batch)) if is_large_batch(batch))
        });
        if !is_within_limits {
            return Disposition::Done;
        }
        if !is_overdue && !self.is_leader() {
            return Disposition::Deferred;
        }
        let source = Source { is_watched: !self.is_leader(), bank: sender };
        for work in works {
            let id = WorkId::from_work(work);
            let is_known = self.mempool.find_work(&id).is_some();
            match work {
                Work::Item(item) if !is_known => self.admission.pending.push(Submission {
                    id,
                    item: item.clone(),
                    source,
                    request_id: None,
                }),
                _ if self.mempool.insert_work(id, source, work.clone(), self.now.monotonic_us)
                    && !is_known
                    && !source.is_watched =>
                {
                    self.refund_payload(sender, work.compute_encoded_length())
                }
                _ => {}
            }
        }
        Disposition::Done
    }

    pub(crate) fn queue_forwarded_item(&mut self, source: Source, item: Item) {
        self.admission.pending.push(Submission {
            id: WorkId::from_item(&item),
            item,
            source,
            request_id: None,
        });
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

    fn needs_verification(&self, submission: &Submission) -> bool {
        let Submission { id, item, source, request_id } = submission;
        let is_muted = |bank| {
            self.peers.by_bank.get(bank).is_some_and(|peer| {
                self.now.monotonic_us < peer.forwards_muted_until_us[submission.get_class() as usize]
            })
        };
        request_id.is_some()
            || (!is_muted(&source.bank)
                && (source.is_watched || (self.is_leader() && self.mempool.find_work(id).is_none()))
                && self.mempool.has_capacity(*source, &Work::Item(item.clone())))
    }

    pub(crate) fn admit_submissions(&mut self) -> Fallible {
        if std::mem::take(&mut self.admission.is_governance_check_due) {
            for item in self.mempool.collect_governance_items() {
                self.recheck_item(&item)?;
                if let Item::Proof(proof) = &item {
                    self.restore_hidden_proof(proof.offender)?;
                }
            }
        }
        let mut pending = std::mem::take(&mut self.admission.pending).into_iter();
        while pending.len() > 0 {
            let (mut chunk, mut verdicts) = (Vec::new(), Vec::new());
            for submission in pending.by_ref().take(CHUNK_LENGTH) {
                if !self.needs_verification(&submission) {
                    continue;
                }
                // The ledger's checks cost less than a batch's signature, which a client's answer needs anyway.
                match self.judge_item(&submission)? {
                    Err(reason) if submission.request_id.is_none() => self.refuse_item(&submission, reason),
                    verdict => {
                        chunk.push(submission);
                        verdicts.push(verdict);
                    }
                }
            }
            let (batch_indexes, batches): (Vec<_>, Vec<_>) = std::iter::zip(0.., &chunk)
                .filter_map(|(index, submission)| match &submission.item {
                    Item::Batch(batch) => Some((index, batch)),
                    _ => None,
                })
                .unzip();
            let forged: Vec<usize> =
                self.find_forged_batches(&batches).into_iter().map(|index| batch_indexes[index]).collect();
            for (index, (submission, verdict)) in std::iter::zip(chunk, verdicts).enumerate() {
                if forged.contains(&index) {
                    let error = ErrorCode::InvalidSignature
                        .with("the batch is not signed with the debtor's payment key");
                    self.refuse_submission(&submission, error);
                } else if let Err(reason) = verdict {
                    self.refuse_item(&submission, reason);
                } else if self.needs_verification(&submission) {
                    self.hold_submission(submission);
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
                | ErrorCode::StaleHistoryCheck
        ) && let Some(peer) = self.peers.by_bank.get_mut(&submission.source.bank)
        {
            peer.forwards_muted_until_us[submission.get_class() as usize] =
                self.now.monotonic_us + FORWARD_MUTE_US;
        }
    }

    /// Returns `Ok` if the item may wait in the mempool.
    fn judge_item(&self, submission: &Submission) -> Fallible<Result<(), Unorderable>> {
        Ok(match self.check_item(&submission.item)? {
            // The predecessor may be on its way, and the clock of a peer that forwards may be ahead.
            Err(Unorderable::Deferred | Unorderable::Waiting(Wait::Predecessor(_))) => Ok(()),
            Err(Unorderable::Waiting(Wait::Time(_))) if !submission.source.is_watched => Ok(()),
            verdict => verdict,
        })
    }

    fn refuse_item(&mut self, submission: &Submission, reason: Unorderable) {
        match (reason, submission.request_id) {
            (Unorderable::Invalid(error), _) => self.refuse_submission(submission, error),
            (Unorderable::Waiting(wait), _) => self.refuse_submission(submission, wait.to_error()),
            (Unorderable::Duplicate { position }, Some(id)) => {
                self.requests.queue_receipt(id, position, None)
            }
            (Unorderable::Duplicate { .. } | Unorderable::Deferred, _) => {}
        }
    }

    fn hold_submission(&mut self, Submission { id, item, source, request_id }: Submission) {
        let (byte_count, is_new) = (item.compute_encoded_length(), self.mempool.find_work(&id).is_none());
        let is_held = self.mempool.insert_work(id, source, Work::Item(item), self.now.monotonic_us);
        match request_id {
            Some(request_id) if is_held => self.requests.add_waiter(request_id, id.key),
            Some(request_id) => self.refuse_overload(request_id),
            // Work that this node only watches for a peer stays on the peer's budget.
            None if is_held && is_new && !source.is_watched => self.refund_payload(source.bank, byte_count),
            None => {}
        }
    }

    /// Checks the item against the committed ledger, at the time that a new block would have.
    pub(crate) fn check_item(&self, item: &Item) -> Fallible<Result<(), Unorderable>> {
        let time_ms = self.now.unix_ms.max(self.chain.ledger.get_time_ms());
        Ok(self.chain.ledger.check_item(item, time_ms, &BranchIndex::from_store(&self.store))?)
    }

    /// Removes a held item unless it can be ordered now, or after a halt or a boundary.
    pub(crate) fn recheck_item(&mut self, item: &Item) -> Fallible {
        if let Err(reason) = self.check_item(item)? {
            self.resolve_item(&WorkId::from_item(item), reason);
        }
        Ok(())
    }

    /// A backlog shows only after it has formed. Its newest batches then get the refusal that later ones get at once.
    pub(crate) fn refuse_excess_batches(&mut self) {
        while let Some(id) = self.mempool.find_excess_batch() {
            self.count_event("overload_refusals");
            self.resolve_item(&id, build_overload_error().into());
        }
    }

    pub(crate) fn resolve_item(&mut self, id: &WorkId, reason: Unorderable) {
        let error = match reason {
            Unorderable::Deferred => return,
            Unorderable::Duplicate { position } => {
                self.mempool.remove_key(&id.key);
                return self.requests.complete_waiters(&id.key, position, None);
            }
            Unorderable::Waiting(wait) => wait.to_error(),
            Unorderable::Invalid(error) => error,
        };
        self.mempool.remove_work(id);
        // Another copy with other conditions may yet bring the receipt.
        if !self.mempool.is_watching_key(&id.key) {
            for request_id in self.requests.take_waiters(&id.key) {
                self.respond(request_id, Response::Error(error.clone()));
            }
        }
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
            self.resolve_item(&WorkId::from_item(&item), error.into());
        }
    }
}
