//! Answers client requests, and tracks those that wait for a commit.

use std::{ops::RangeInclusive, sync::Arc};

use foldhash::HashMap;
use meridel_types::{
    BankId, BatchKey, BatchResult, Certificate, Decision, Entry, EntryBody, EpochLink, Error, ErrorCode,
    Hash, HistoryPage, Item, MotionAction, Receipt,
    api::{Request, Response},
};

use crate::{
    Fallible, Output, Replica, RequestId, Store, StoreError, data_path::outbox::EntryId,
    hash_multimap::HashMultimap, persistence::store::ignore_missing_data,
};

/// A page is read on the thread that votes, so it must take only a few milliseconds.
pub(crate) const PAGE_BYTES: usize = 256 << 10;
/// A detached node admits batches while its ledger is at most this old.
const MAX_DETACHED_AGE_MS: u64 = 2_000;

/// The signing digest of a request's item if that is a batch, and the request.
type WaiterKey = (Hash, RequestId);

/// Where the entry of a receipt comes from.
#[derive(Debug)]
pub(crate) enum EntrySource {
    Memory(Entry),
    Store,
    /// The entry at the position has excluded or refused this bank, and the proof is that or an earlier one.
    ProofAgainst(BankId),
}

#[derive(Debug, Default)]
pub(crate) struct Requests {
    open: HashMap<RequestId, Option<(Hash, WaiterKey)>>,
    /// Items that differ can share a key. One commit answers them all, but a refusal holds for one of them only.
    waiters: HashMultimap<WaiterKey, Item>,
    /// Requests whose entry is stored, with its position.
    ready: Vec<(RequestId, u64, EntrySource)>,
}

impl Requests {
    pub fn add_waiter(&mut self, id: RequestId, item: &Item) {
        if let Some(awaited) = self.open.get_mut(&id) {
            let digest = item.as_batch().map_or(Hash::ZERO, |batch| batch.compute_signing_digest());
            let (key, waiter) = *awaited.insert((item.compute_key(), (digest, id)));
            self.waiters.insert(key, waiter, item.clone());
        }
    }

    fn take_waiter_range(&mut self, key: Hash, digests: RangeInclusive<Hash>) -> Vec<(RequestId, Item)> {
        let (min_key, max_key) = ((*digests.start(), RequestId::MIN), (*digests.end(), RequestId::MAX));
        let waiters = Vec::from_iter(self.waiters.list_keys(&key, min_key, max_key));
        waiters
            .into_iter()
            .filter_map(|waiter| Some((waiter.1, self.waiters.remove(&key, waiter)?)))
            .collect()
    }

    /// Returns the requests that wait for any item with `key`, each with its own item.
    pub fn take_waiters(&mut self, key: &Hash) -> Vec<(RequestId, Item)> {
        self.take_waiter_range(*key, Hash::ZERO..=Hash([u8::MAX; 32]))
    }

    /// Returns the requests that have submitted this very copy of a batch.
    pub fn take_entry_waiters(&mut self, id: EntryId) -> Vec<(RequestId, Item)> {
        self.take_waiter_range(id.content_hash, id.signing_digest..=id.signing_digest)
    }

    pub fn queue_receipt(&mut self, id: RequestId, position: u64, source: EntrySource) {
        self.ready.push((id, position, source));
    }

    pub fn complete_waiters(&mut self, key: &Hash, position: u64, entry: Option<&Entry>) {
        while let Some(waiter @ (_, id)) = self.waiters.find_key(key) {
            self.waiters.remove(key, waiter);
            self.queue_receipt(id, position, entry.cloned().map_or(EntrySource::Store, EntrySource::Memory));
        }
    }

    pub fn is_open(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
    }

    /// Returns false if the request was not open.
    pub fn close_request(&mut self, id: RequestId) -> bool {
        let Some(awaited) = self.open.remove(&id) else { return false };
        if let Some((key, waiter)) = awaited {
            self.waiters.remove(&key, waiter);
        }
        true
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn respond(&mut self, id: RequestId, response: Response) {
        if self.requests.close_request(id) {
            self.outputs.push(Output::Respond { id, response });
        }
    }

    pub(crate) fn dispatch_request(&mut self, id: RequestId, request: Request) -> Fallible {
        self.requests.open.insert(id, None);
        let result = self.answer_request(id, request);
        self.refuse_if_data_is_missing(id, result)
    }

    fn refuse_if_data_is_missing(&mut self, id: RequestId, result: Fallible) -> Fallible {
        if ignore_missing_data(result)?.is_none() {
            let message = "the node is still fetching that part of the history; another node can answer";
            self.respond(id, Response::Error(ErrorCode::Unavailable.with(message)));
        }
        Ok(())
    }

    /// A briefly detached node is as current as one behind a queue, so batches wait in the outbox.
    fn is_briefly_detached(&self) -> bool {
        self.chain.is_detached()
            && !self.chain.is_restoring
            && !self.is_recovering()
            && self.is_replay_ending()
            && self.now.unix_ms.abs_diff(self.chain.ledger.get_time_ms()) <= MAX_DETACHED_AGE_MS
    }

    fn answer_request(&mut self, id: RequestId, request: Request) -> Fallible {
        let size = self.chain.ledger.get_size();
        // The quorum may return only once a bank has learned that its transport key is replaced.
        let request = match &request {
            Request::Submit(Item::Motion(signed)) if self.is_recovering() => {
                let position = self.chain.ledger.find_motion_position(&signed.motion.compute_digest());
                position.map_or(request, |position| Request::GetReceipt { position })
            }
            _ => request,
        };
        // These answers carry their own proof. Any other could be outdated at a node that has restarted.
        let is_certified = match request {
            Request::GetReceipt { position } | Request::GetHistory { position, .. } => position < size,
            Request::GetConsistencyProof { old_size, new_size } => old_size <= new_size && new_size <= size,
            _ => false,
        };
        let response = match request {
            Request::GetNodeStatus => Ok(Response::NodeStatus(Box::new(self.get_status(self.now)))),
            Request::GetRetiredNodeStatus => Err(ErrorCode::UnsupportedVersion
                .with("the encoding of a node's status has changed since 0.1.0; upgrade the client")),
            Request::GetMemberProof => self.find_member_proof().map(Box::new).map(Response::MemberProof),
            Request::GetVotingKeys => Ok(Response::VotingKeys(self.list_available_voting_keys())),
            Request::ListFlags => Ok(Response::Flags(self.monitor.build_list())),
            Request::GetEpochLinks { first_epoch } => {
                Ok(Response::EpochLinks(self.read_epoch_links(first_epoch, PAGE_BYTES)?))
            }
            Request::ApplyRecoveryOrder(order) => match self.apply_recovery_order(&order)? {
                Ok(()) => {
                    self.log.order_requests.push((None, id));
                    return Ok(());
                }
                Err(error) => Err(error),
            },
            Request::Submit(item @ Item::Batch(_)) if self.is_briefly_detached() => {
                self.submit_item(id, item);
                return Ok(());
            }
            _ if (self.is_recovering() && !is_certified) || self.chain.is_detached() => {
                Err(ErrorCode::Unavailable.with(meridel_types::CATCHING_UP_MESSAGE))
            }
            Request::Submit(item) => {
                self.submit_item(id, item);
                return Ok(());
            }
            Request::Read(query) => {
                self.start_read(id, query);
                return Ok(());
            }
            Request::RaiseFlag(accusation) => {
                self.raise_operator_flag(id, *accusation);
                return Ok(());
            }
            Request::GetReceipt { position } if position < size => self.build_receipt(position, None)?,
            Request::FindReceipt { debtor, batch_id } => self.find_receipt(debtor, &batch_id)?,
            Request::GetHistory { position, limit } if position <= size => {
                self.read_history(position, limit)?
            }
            Request::GetConsistencyProof { old_size, new_size }
                if old_size <= new_size && new_size <= size =>
            {
                Ok(Response::ConsistencyProof(self.store.build_consistency_proof(old_size, new_size)?))
            }
            Request::GetReceipt { .. } | Request::GetHistory { .. } | Request::GetConsistencyProof { .. } => {
                Err(ErrorCode::NotFound
                    .with(format!("the request is outside this node's history of {size} entries")))
            }
        };
        self.respond(id, response.unwrap_or_else(Response::Error));
        Ok(())
    }

    /// A receipt needs the whole tree that its certificate covers, so a detached node waits.
    pub(crate) fn send_ready_receipts(&mut self) -> Fallible {
        for (id, position, source) in std::mem::take(&mut self.requests.ready) {
            if !self.requests.is_open(id) {
                continue;
            }
            if self.chain.is_detached() {
                self.requests.queue_receipt(id, position, source);
            } else {
                let receipt = match source {
                    EntrySource::Memory(entry) => self.build_receipt(position, Some(entry)),
                    EntrySource::Store => self.build_receipt(position, None),
                    EntrySource::ProofAgainst(offender) => self.find_proof_receipt(offender, position),
                };
                let result = receipt.map(|receipt| self.respond(id, receipt.unwrap_or_else(Response::Error)));
                self.refuse_if_data_is_missing(id, result)?;
            }
        }
        Ok(())
    }

    /// Answers the requests whose receipts wait until this node is attached.
    pub(crate) fn refuse_waiting_receipts(&mut self, error: &Error) {
        if self.chain.is_detached() {
            for (id, ..) in std::mem::take(&mut self.requests.ready) {
                self.respond(id, Response::Error(error.clone()));
            }
        }
    }

    /// Returns the newest commit certificate of `epoch`, which is at most the current one.
    pub(crate) fn find_commit_certificate(&self, epoch: u64) -> Fallible<Option<Arc<Certificate>>> {
        if epoch < self.epoch.membership.get_epoch() {
            return Ok(Some(self.store.read_epoch_link(epoch)?.certificate));
        }
        Ok(self.chain.commit.as_ref().map(|certificate| certificate.to_arc()))
    }

    pub(crate) fn read_entry(&self, position: u64) -> Fallible<Entry> {
        let entry = self.store.read_entries(position, position + 1, 1)?.pop();
        Ok(entry.ok_or_else(|| StoreError::Failed(format!("entry {position} is missing")))?)
    }

    fn build_receipt(&self, position: u64, entry: Option<Entry>) -> Fallible<Result<Response, Error>> {
        let entry = entry.map_or_else(|| self.read_entry(position), Ok)?;
        let certificate = self.find_commit_certificate(entry.epoch)?;
        let certificate =
            certificate.ok_or_else(|| StoreError::Failed(format!("entry {position} has no certificate")))?;
        let path = self.store.build_inclusion_path(position, certificate.header.ledger.size)?;
        Ok(Ok(Response::Receipt(Receipt { position, entry, path, certificate })))
    }

    /// A later motion applies a refused exclusion. No batch lies between the two, so the search is short.
    fn find_proof_receipt(&self, offender: BankId, last_position: u64) -> Fallible<Result<Response, Error>> {
        for position in (0..=last_position).rev() {
            let entry = self.read_entry(position)?;
            match &entry.body {
                EntryBody::Proof { proof, .. } if proof.offender == offender => {
                    return self.build_receipt(position, Some(entry));
                }
                EntryBody::Motion { motion, decision: Decision::Applied { .. } | Decision::Refused(_) }
                    if motion.motion.action == (MotionAction::Exclude { bank: offender }) =>
                {
                    break;
                }
                EntryBody::Batch { .. } => break,
                _ => {}
            }
        }
        Ok(Err(ErrorCode::InvalidEvidence.with(format!(
            "{offender} is no voter: a motion has excluded it at position {last_position}, so the proof is not ordered"
        ))))
    }

    fn find_receipt(&self, debtor: BankId, batch_id: &str) -> Fallible<Result<Response, Error>> {
        let build_error = |cause| {
            Err(ErrorCode::NotFound.with(format!("this node's duplicate table has {cause} of {debtor}")))
        };
        let Some(record) = self.store.find_batch_record(&BatchKey::from_batch_id(debtor, batch_id))? else {
            return Ok(build_error("no such batch_id"));
        };
        Ok(match self.build_receipt(record.position, None)? {
            // A table that was derived from the duplicate window alone may lack the id's first entry.
            Ok(Response::Receipt(Receipt {
                entry: Entry { body: EntryBody::Batch { result: BatchResult::Conflict, .. }, .. },
                ..
            })) => build_error("only a later conflict, and not the first entry, with this batch_id"),
            response => response,
        })
    }

    fn read_history(&self, position: u64, limit: u32) -> Fallible<Result<Response, Error>> {
        let epoch = match self.chain.commit {
            _ if position < self.chain.ledger.get_size() => Some(self.read_entry(position)?.epoch),
            Some(_) => Some(self.epoch.membership.get_epoch()),
            None => self.epoch.membership.get_epoch().checked_sub(1),
        };
        Ok(match epoch.map(|epoch| self.find_commit_certificate(epoch)).transpose()?.flatten() {
            Some(certificate) => {
                Ok(Response::History(self.build_page(position, limit.into(), PAGE_BYTES, certificate)?))
            }
            None => Err(ErrorCode::Unavailable.with("no block has been committed yet")),
        })
    }

    /// `start` must be at most the size of the certified history, all of which must be stored.
    pub(crate) fn build_page(
        &self,
        start: u64,
        limit: u64,
        max_bytes: usize,
        certificate: Arc<Certificate>,
    ) -> Fallible<HistoryPage> {
        let size = certificate.header.ledger.size;
        let end = size.min(start.saturating_add(limit));
        let entries = if start < end { self.store.read_entries(start, end, max_bytes)? } else { Vec::new() };
        let consistency_proof = self.store.build_consistency_proof(start + entries.len() as u64, size)?;
        Ok(HistoryPage {
            frontier: self.store.build_frontier(start)?,
            entries,
            consistency_proof,
            certificate,
        })
    }

    /// Stops after at least one link, once they reach `max_bytes`.
    pub(crate) fn read_epoch_links(&self, first_epoch: u64, max_bytes: usize) -> Fallible<Vec<EpochLink>> {
        let (mut links, mut byte_count) = (Vec::new(), 0);
        for epoch in first_epoch..self.epoch.membership.get_epoch() {
            let link = self.store.read_epoch_link(epoch)?;
            byte_count += borsh::object_length(&link).unwrap_or(PAGE_BYTES);
            links.push(link);
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(links)
    }
}
