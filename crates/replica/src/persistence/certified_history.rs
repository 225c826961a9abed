//! Joins stored entries with the certificates that prove them, for clients and for peers.

use std::sync::Arc;

use meridel_types::{Certificate, Entry, EpochLink, Receipt, Verified};

use super::{
    history::{HistoryReader, PAGE_BYTES},
    storage::Storage,
    store::ignore_missing_data,
};
use crate::{
    EntryRange, EntryRequest, Fallible, History, NewerCommit, StoreError, ordering::chain::Chain,
    sync::fetcher::MAX_ENTRIES_PER_REQUEST,
};

pub(crate) struct CertifiedHistory<'a, H> {
    pub stored: HistoryReader<'a, H>,
    /// The current epoch. `stored` has the links of all earlier ones.
    pub epoch: u64,
    /// The newest commit certificate of `epoch`.
    pub commit: Option<&'a Verified<Certificate>>,
}

impl<'a, H: History> CertifiedHistory<'a, H> {
    pub fn new(storage: &'a Storage<H>, chain: &'a Chain) -> Self {
        let epoch = chain.ledger.get_membership().get_epoch();
        Self { stored: storage.get_history(), epoch, commit: chain.commit.as_ref() }
    }

    /// Returns the newest commit certificate of `epoch`, which is at most the current one.
    pub fn find_commit_certificate(&self, epoch: u64) -> Fallible<Option<Arc<Certificate>>> {
        if epoch < self.epoch {
            return Ok(Some(self.stored.read_epoch_link(epoch)?.certificate));
        }
        Ok(self.commit.map(Verified::to_arc))
    }

    /// Stops after at least one link, once the links reach `max_bytes`.
    pub fn read_epoch_links(&self, first_epoch: u64, max_bytes: usize) -> Fallible<Vec<EpochLink>> {
        let (mut links, mut byte_count) = (Vec::new(), 0);
        for epoch in first_epoch..self.epoch {
            let link = self.stored.read_epoch_link(epoch)?;
            byte_count += borsh::object_length(&link).unwrap_or(PAGE_BYTES);
            links.push(link);
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(links)
    }

    /// `entry` is the one at `position`, if the caller holds it. The whole certified history must be stored.
    pub fn build_receipt(&self, position: u64, entry: Option<Entry>) -> Fallible<Receipt> {
        let entry = entry.map_or_else(|| self.stored.read_entry(position), Ok)?;
        let certificate = self.find_commit_certificate(entry.epoch)?;
        let certificate =
            certificate.ok_or_else(|| StoreError::Failed(format!("entry {position} has no certificate")))?;
        let path = self.stored.build_inclusion_path(position, certificate.header.ledger.size)?;
        Ok(Receipt { position, entry, path, certificate })
    }

    /// Returns a range without entries if this node lacks anything that `request` needs.
    pub fn build_entry_range(&self, request: EntryRequest, max_bytes: usize) -> Fallible<EntryRange> {
        let EntryRequest { start, end, size, commit_epoch } = request;
        let read_range = || {
            let range =
                self.stored.build_range(start..end.min(start + MAX_ENTRIES_PER_REQUEST), size, max_bytes)?;
            let newer_commit = commit_epoch.map_or(Ok(None), |epoch| self.build_newer_commit(epoch, size))?;
            Ok(EntryRange { newer_commit, ..range })
        };
        let is_valid = start < end && end <= size && size <= self.stored.get_size();
        let range = if is_valid { ignore_missing_data(read_range())? } else { None };
        Ok(range.unwrap_or(EntryRange { size, ..EntryRange::default() }))
    }

    fn build_newer_commit(&self, epoch: u64, size: u64) -> Fallible<Option<NewerCommit>> {
        let certificate = self.find_commit_certificate(epoch)?.filter(|certificate| {
            let header = &certificate.header;
            header.epoch == epoch && size < header.ledger.size && header.ledger.size <= self.stored.get_size()
        });
        let Some(certificate) = certificate else { return Ok(None) };
        let consistency_proof = self.stored.build_consistency_proof(size, certificate.header.ledger.size)?;
        Ok(Some(NewerCommit { certificate, consistency_proof }))
    }
}
