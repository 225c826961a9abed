//! Lets a starting node that is far behind jump to a certified snapshot. See docs/architecture.md.

mod duplicate_window;
mod table_restore;

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_consensus::{BlockRef, Signer};
use meridel_ledger::{Ledger, LedgerSnapshot};
use meridel_types::{
    BankId, BatchResult, Certificate, EntryBody, EpochChain, EpochLink, Error, ExecutedEntry,
    LedgerCommitment, Verified, derive_index_updates, merkle::Frontier,
};

use self::table_restore::{TableRestore, WindowDownload};
use crate::{
    CertifiedSnapshot, EntryRequest, Fallible, FatalError, HistoryPrefix, Progress, Replica, SnapshotRequest,
    Store, SyncRequest, SyncResponse,
    data_path::timing::select_reached_value,
    ordering::chain::{Chain, compute_block_key},
    persistence::{encoded_entries::DecodedEntries, log::Record, store::ignore_missing_data},
    state::EpochState,
    sync::continuity::{Anchor, is_own_prefix},
};

/// What an epoch adds to the distance of a peer. It costs about as much to replay as this many batches.
const ENTRIES_PER_EPOCH: u64 = 100;
/// With its links. The rest of a message's limit is for the other fields of the response.
const MAX_SNAPSHOT_BYTES: usize = 15 << 20;
/// About the size of a batch with one transfer.
const MIN_ENTRY_BYTES: u64 = 200;
const LINKS_PER_RECORD: usize = 64;
/// Decoded entries are stored and freed in groups that stay in the processor's cache.
const ENTRIES_PER_APPEND: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct StateSync {
    /// The verified links from an epoch that is at most the current one.
    chain: Option<EpochChain>,
    /// The links of the snapshot that the log holds next, by epoch.
    logged_links: BTreeMap<u64, EpochLink>,
    anchor: Anchor,
    /// The size that f + 1 voters claimed when each peer was asked, if that was beyond the own.
    requested_sizes: BTreeMap<BankId, u64>,
    table_restore: TableRestore,
    window_download: WindowDownload,
}

/// A verified snapshot in the log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotRecord {
    pub certificate: Arc<Certificate>,
    pub ledger: LedgerSnapshot,
    /// The history up to the end of the gap, if the snapshot opens one.
    pub gap_end: Option<Frontier>,
}

impl StateSync {
    pub fn get_verified_epoch(&self) -> Option<u64> {
        self.chain.as_ref().map(|chain| chain.get_newest().get_epoch())
    }

    pub fn keep_logged_links(&mut self, links: Vec<EpochLink>) {
        self.logged_links.extend(links.into_iter().map(|link| (link.certificate.header.epoch, link)));
    }
}

impl<S: Store> Replica<S> {
    /// Adds links and a snapshot to `response` if the requester is far behind, and returns true then.
    pub(crate) fn add_snapshot(&self, request: &SyncRequest, response: &mut SyncResponse) -> Fallible<bool> {
        let (own, requester) = (response.progress, request.progress);
        let (Some(SnapshotRequest { first_link_epoch: first_epoch, anchor_size }), Some(certificate)) =
            (request.snapshot, &self.chain.commit)
        else {
            return Ok(false);
        };
        let entry_count = own.ledger_size.saturating_sub(requester.ledger_size);
        let distance = entry_count + own.epoch.saturating_sub(requester.epoch) * ENTRIES_PER_EPOCH;
        if entry_count == 0 || distance < self.config.settings.snapshot_distance || self.chain.is_detached() {
            return Ok(false);
        }
        let links = self.read_epoch_links(first_epoch, self.get_response_limit())?;
        if first_epoch.saturating_add(links.len() as u64) >= own.epoch {
            let Some(prefix) = self.build_prefix(requester.ledger_size, anchor_size)? else {
                return Ok(false);
            };
            let ledger = self.chain.ledger.to_snapshot();
            // Damaged entries that are being fetched again can hide the start of the window.
            let (size, Some(first)) = (own.ledger_size, self.find_window_start()?) else { return Ok(false) };
            let build_range = |start, end| {
                self.build_entry_range(EntryRequest { start, end, size, commit_epoch: None }, usize::MAX)
            };
            let (window_start, window_end) =
                (build_range(first.saturating_sub(1), first + 1)?, build_range(size - 1, size)?);
            // Damage can leave a range empty, and the requester would reject that snapshot as invalid.
            if window_start.entries.is_empty() || window_end.entries.is_empty() {
                return Ok(false);
            }
            let certificate = certificate.to_arc();
            let snapshot = CertifiedSnapshot { certificate, ledger, prefix, window_start, window_end };
            if !borsh::object_length(&(&snapshot, &links)).is_ok_and(|count| count <= MAX_SNAPSHOT_BYTES) {
                return Ok(false);
            }
            response.snapshot = Some(Box::new(snapshot));
        }
        response.links = links;
        Ok(true)
    }

    /// The gap, damage or a hung archive can hide the end of the requester's history.
    fn build_prefix(&self, requester_size: u64, anchor_size: Option<u64>) -> Fallible<Option<HistoryPrefix>> {
        let own_size = self.log.stored_size;
        for size in [requester_size].into_iter().chain(anchor_size.filter(|size| *size <= own_size)) {
            let prefix = HistoryPrefix::from_source(&self.store, size, own_size);
            if let Some(prefix) = ignore_missing_data(prefix.map_err(Into::into))? {
                return Ok(Some(prefix));
            }
        }
        Ok(None)
    }

    fn get_verified_fault_bound(&self) -> usize {
        let verified = self.state_sync.chain.as_ref().map_or(0, |chain| chain.get_newest().get_fault_bound());
        verified.max(self.epoch.membership.get_fault_bound()).into()
    }

    /// Runs when `bank` is asked for a snapshot, and returns the anchor size for that request.
    pub(crate) fn prepare_snapshot_request(&mut self, bank: BankId) -> Option<u64> {
        let claimed_size = self.compute_claimed_size();
        // An unanswered request keeps its size, since its response may be the next to arrive.
        if claimed_size > self.log.stored_size {
            self.state_sync.requested_sizes.entry(bank).or_insert(claimed_size);
        }
        self.state_sync.anchor.select_size(claimed_size, self.now.monotonic_us)
    }

    /// Returns the ledger size that f + 1 voters claim.
    fn compute_claimed_size(&self) -> u64 {
        let voters = self
            .peers
            .by_bank
            .iter()
            .filter(|(bank, peer)| peer.is_connected && self.is_verified_voter(**bank));
        let sizes = voters.map(|(_, peer)| peer.progress.ledger_size);
        select_reached_value(sizes, self.get_verified_fault_bound() + 1)
    }

    /// Returns the first epoch whose link is not verified, if a snapshot would be accepted. Only a
    /// node that has signed nothing in this run may replace its signer.
    pub(crate) fn prepare_state_sync(&mut self) -> Option<u64> {
        let (is_accepted, epoch) =
            (self.is_recovering() && !self.chain.is_restoring, self.epoch.membership.get_epoch());
        self.state_sync.chain.take_if(|chain| !is_accepted || chain.get_newest().get_epoch() < epoch);
        is_accepted.then(|| self.state_sync.get_verified_epoch().unwrap_or(epoch))
    }

    pub(crate) fn apply_state_sync(&mut self, sender: BankId, response: &SyncResponse) -> Fallible {
        let Some(first_epoch) = self.prepare_state_sync() else { return Ok(()) };
        let requested_size = self.state_sync.requested_sizes.remove(&sender);
        match self.verify_state_sync(first_epoch, requested_size, response) {
            Ok(Some((certificate, snapshot))) => self.adopt_snapshot(sender, certificate, snapshot),
            Ok(None) => Ok(()),
            Err(error) => {
                self.count_event("invalid_snapshots");
                self.ban_peer(sender, &error.message);
                Ok(())
            }
        }
    }

    /// Keeps the valid links, and returns the snapshot if it is valid and useful.
    fn verify_state_sync<'a>(
        &mut self,
        first_epoch: u64,
        requested_size: Option<u64>,
        response: &'a SyncResponse,
    ) -> Result<Option<(Verified<Certificate>, &'a CertifiedSnapshot)>, Error> {
        let membership = &self.epoch.membership;
        let chain =
            self.state_sync.chain.get_or_insert_with(|| EpochChain::from_membership(Arc::clone(membership)));
        // A late response can repeat links, or follow links that were dropped.
        let known_count =
            response.links.iter().take_while(|link| link.certificate.header.epoch < first_epoch).count();
        let links = &response.links[known_count..];
        if links.first().is_some_and(|link| link.certificate.header.epoch == first_epoch) {
            chain.extend(links)?;
        }
        let Some(snapshot) = response.snapshot.as_deref() else { return Ok(None) };
        let Ok(membership) = chain.get_membership(snapshot.certificate.header.epoch) else { return Ok(None) };
        if !self.is_useful_snapshot(&snapshot.certificate, requested_size) {
            return Ok(None);
        }
        let certificate = membership.verify_commit(&snapshot.certificate)?;
        snapshot.ledger.verify(&membership, &certificate.header.ledger)?;
        snapshot.prefix.verify(&certificate.header.ledger)?;
        snapshot.verify_window()?;
        Ok(Some((certificate, snapshot)))
    }

    /// Returns true for a voter of the newest verified epoch, which state sync may not have entered yet.
    pub(crate) fn is_verified_voter(&self, bank: BankId) -> bool {
        let verified = self.state_sync.chain.as_ref().map(EpochChain::get_newest);
        let newer = verified.filter(|verified| verified.get_epoch() > self.epoch.membership.get_epoch());
        newer.unwrap_or(&self.epoch.membership).find_index(bank).is_some()
    }

    /// Counts the connected voters of that epoch whose claim satisfies `predicate`.
    pub(crate) fn count_voters(&self, predicate: impl Fn(&Progress) -> bool) -> usize {
        let peers =
            self.peers.by_bank.iter().filter(|(_, peer)| peer.is_connected && predicate(&peer.progress));
        peers.filter(|(bank, _)| self.is_verified_voter(**bank)).count()
    }

    /// There is only one gap per run, so a snapshot is refused if f + 1 voters claim much more. Their claim at the time
    /// of the request is `requested_size`: under load every snapshot is outdated by the time that a slow node reads it.
    fn is_useful_snapshot(&self, certificate: &Certificate, requested_size: Option<u64>) -> bool {
        let (header, own) = (&certificate.header, self.get_progress());
        let outdated_size = header.ledger.size.saturating_add(self.config.settings.snapshot_distance);
        let is_outdated = requested_size.is_none_or(|size| size > outdated_size)
            && self.count_voters(|progress| progress.ledger_size > outdated_size)
                > usize::from(self.epoch.membership.get_fault_bound());
        (header.epoch, header.get_rank()) >= (own.epoch, own.committed_rank)
            && header.ledger.size > own.ledger_size
            && !is_outdated
    }

    fn adopt_snapshot(
        &mut self,
        sender: BankId,
        certificate: Verified<Certificate>,
        snapshot: &CertifiedSnapshot,
    ) -> Fallible {
        if self.chain.find_block(compute_block_key(&certificate.header)).is_some() {
            return self.commit_block(certificate);
        }
        let gap_end = &snapshot.window_start.frontier;
        let has_gap = gap_end.get_size() > self.log.stored_size && self.store.can_skip_history();
        // Behind a gap the own entries stay as they are, and `check_gap_start` compares them once a peer can.
        let is_accepted = is_own_prefix(self.chain.ledger.get_frontier(), sender, &snapshot.prefix)?
            || (has_gap
                && self.is_verified_voter(sender)
                && self.state_sync.anchor.record_prefix(sender, &snapshot.prefix)
                    > self.get_verified_fault_bound());
        if !is_accepted {
            return Ok(());
        }
        let (own_epoch, epoch) = (self.epoch.membership.get_epoch(), certificate.header.epoch);
        let chain = self.state_sync.chain.take();
        let links = chain.iter().flat_map(EpochChain::get_links);
        let links: Vec<_> = links
            .filter(|link| (own_epoch..epoch).contains(&link.certificate.header.epoch))
            .cloned()
            .collect();
        self.detect_data_loss_in_snapshot(&links, &certificate)?;
        let (size, first_position) =
            (certificate.header.ledger.size, if has_gap { gap_end.get_size() } else { self.log.stored_size });
        tracing::info!(
            epoch,
            size,
            first_position,
            "adopted a snapshot; fetching its entries from first_position on"
        );
        self.count_event("snapshots");
        self.credit_skipped_traffic((size - self.log.stored_size).saturating_mul(MIN_ENTRY_BYTES));
        self.add_to_counter("snapshot_links", links.len() as u64);
        let snapshot = SnapshotRecord {
            certificate: certificate.to_arc(),
            ledger: snapshot.ledger.clone(),
            gap_end: has_gap.then(|| gap_end.clone()),
        };
        let link_records = links.chunks(LINKS_PER_RECORD).map(|links| Record::Links(links.to_vec()));
        for record in link_records.chain([Record::Snapshot(Box::new(snapshot))]) {
            self.append_record(&record)?;
            self.replay_record(record)?;
        }
        Ok(())
    }

    /// Moves to the snapshot's state. The chain is detached until its entries are stored.
    pub(crate) fn install_snapshot(&mut self, snapshot: SnapshotRecord) -> Fallible {
        let certificate = Verified::assume_verified(snapshot.certificate);
        let ledger = Ledger::from_snapshot(Arc::clone(&self.config.genesis), snapshot.ledger)?;
        let is_new_epoch = certificate.header.epoch > self.epoch.membership.get_epoch();
        if is_new_epoch {
            self.enter_snapshot_epoch(&ledger)?;
        }
        if let Some(frontier) = snapshot.gap_end {
            self.store.skip_history(&frontier)?;
            self.log.stored_size = frontier.get_size();
        }
        self.inform_signer(&certificate);
        self.chain.move_root(certificate.clone());
        (self.chain.ledger, self.chain.is_restoring) = (ledger, true);
        self.catch_up.replay.invalidate_jobs();
        // The last entry below the snapshot starts the next restore.
        self.state_sync.table_restore = TableRestore::Complete;
        self.admission.request_governance_check();
        self.finish_commit(&certificate)
    }

    fn enter_snapshot_epoch(&mut self, ledger: &Ledger) -> Fallible {
        let (membership, links) =
            (ledger.get_membership(), std::mem::take(&mut self.state_sync.logged_links));
        let mut closing_state = *self.chain.root.get_ledger();
        for epoch in self.epoch.membership.get_epoch()..membership.get_epoch() {
            let link = links.get(&epoch).ok_or_else(|| {
                FatalError::Inconsistent(format!("a snapshot lacks the link of epoch {epoch}"))
            })?;
            self.store.append_epoch_link(link)?;
            closing_state = link.certificate.header.ledger;
        }
        // No certificate covers the first state of an epoch. The closing state can stand in for it,
        // because the root moves above the epoch's genesis at once, and no block attaches below the root.
        let genesis = BlockRef::from_epoch_start(
            membership,
            LedgerCommitment { next_membership: None, ..closing_state },
        );
        let mut signer = Signer::new(
            Arc::clone(membership),
            ledger.get_epoch_rule_set(),
            genesis,
            &self.config.voting_keys,
        );
        signer.set_data_loss(self.epoch.signer.has_lost_data());
        self.drop_batches_of_replaced_keys(ledger);
        self.epoch = EpochState::new(ledger, signer, self.config.bank);
        self.chain = Chain::new(ledger.clone(), genesis);
        self.reset_view();
        if !self.log.is_replaying {
            self.announce_epoch();
            self.restart_recovery();
        }
        Ok(())
    }

    /// Stores the next verified entries below the snapshot, and derives their records without execution.
    pub(crate) fn restore_entries(&mut self, entries: DecodedEntries) -> Fallible {
        let mut pending = Vec::with_capacity(ENTRIES_PER_APPEND);
        let DecodedEntries { encoded, entries, leaf_hashes } = entries;
        let parts = entries.into_iter().zip(encoded.iter()).zip(leaf_hashes);
        for (position, ((entry, encoded), leaf_hash)) in std::iter::zip(self.log.stored_size.., parts) {
            // Only a conflict depends on the table, which must then hold all earlier entries.
            let conflict_key = match &entry.body {
                EntryBody::Batch { batch, result: BatchResult::Conflict } => Some(batch.get_id_key()),
                _ => None,
            };
            if conflict_key.is_some() || pending.len() == ENTRIES_PER_APPEND {
                self.append_entries(&pending)?;
                pending.clear();
            }
            let previous = conflict_key.map_or(Ok(None), |key| self.store.find_batch_record(&key))?;
            let previous = previous.filter(|record| record.is_live(entry.time_ms));
            let index_updates = derive_index_updates(&entry, position, previous);
            pending.push(ExecutedEntry { entry, encoded: encoded.to_vec(), leaf_hash, index_updates });
        }
        self.append_entries(&pending)?;
        if self.log.stored_size == self.chain.ledger.get_size() {
            self.restore_duplicate_table()?;
        }
        Ok(())
    }
}
