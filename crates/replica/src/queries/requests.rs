//! Tracks the open client requests, and those that wait for a commit.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use meridel_types::{BankId, Entry, Error, Hash, Item, api::Response};

use crate::{Fallible, Output, RequestId, data_path::outbox::EntryId, hash_multimap::HashMultimap};

/// The receipts that one step builds from the store. A small retry can cause the read of a large entry.
pub(super) const MAX_STORED_RECEIPT_BYTES: usize = 4 << 20;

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
    pub(super) fn open_request(&mut self, id: RequestId) {
        self.open.insert(id, None);
    }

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

    /// Returns the requests whose entry is stored, with its position. Some may have been closed since.
    pub(super) fn take_ready_receipts(&mut self) -> Vec<(RequestId, u64, EntrySource)> {
        std::mem::take(&mut self.ready)
    }

    /// Closes the requests whose entry is stored, and appends the responses of `build_response` to `outputs`.
    /// Past `MAX_STORED_RECEIPT_BYTES`, those that need the store stay ready.
    pub(super) fn answer_ready_receipts(
        &mut self,
        build_response: impl Fn(u64, EntrySource) -> Fallible<Response>,
        outputs: &mut Vec<Output>,
    ) -> Fallible {
        let mut stored_byte_count = 0;
        for (id, position, source) in self.take_ready_receipts() {
            let needs_store = !matches!(source, EntrySource::Memory(_));
            if needs_store && stored_byte_count >= MAX_STORED_RECEIPT_BYTES {
                self.queue_receipt(id, position, source);
            } else if self.is_open(id) {
                let response = build_response(position, source)?;
                if needs_store {
                    stored_byte_count += borsh::object_length(&response).unwrap_or(MAX_STORED_RECEIPT_BYTES);
                }
                outputs.extend(self.finish_request(id, response));
            }
        }
        Ok(())
    }

    pub(super) fn has_ready_receipts(&self) -> bool {
        !self.ready.is_empty()
    }

    pub(super) fn drop_closed_receipts(&mut self) {
        self.ready.retain(|(id, ..)| self.open.contains_key(id));
    }

    /// Closes the requests that wait only for a detached chain, and returns their responses with `error`.
    pub fn refuse_ready_receipts(&mut self, error: &Error) -> Vec<Output> {
        let ids = self.take_ready_receipts().into_iter().map(|(id, ..)| id);
        ids.filter_map(|id| self.finish_request(id, Response::Error(error.clone()))).collect()
    }

    /// Closes the request, and returns `response` as an output unless it was not open.
    pub(super) fn finish_request(&mut self, id: RequestId, response: Response) -> Option<Output> {
        self.close_request(id).then_some(Output::Respond { id, response })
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
