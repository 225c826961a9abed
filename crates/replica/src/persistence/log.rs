//! The records of the write-ahead log, syncs, checkpoints, and the replay at a start.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_consensus::{BlockRef, DurableState, Signer};
use meridel_ledger::{BatchRecords, Execution, Ledger, LedgerSnapshot};
use meridel_types::{
    Certificate, Entry, EpochLink, EquivocationProof, Header, HistoryPage, Item, LedgerCommitment,
    MemberProof, Nonce, TimeoutCertificate, Verified, VotingKey,
    api::{CopyDefect, Response, find_copy_defect},
    decode, encode,
};

use crate::{
    Checkpoint, EncodedEntries, Fallible, FatalError, Message, Output, Proposal, Recovered, Replica,
    RequestId, Store, SyncId,
    execution::{check_certified_state, execute_block},
    ordering::chain::{Chain, compute_block_key},
    persistence::{encoded_entries::DecodedEntries, store::ignore_missing_data},
    state::EpochState,
    sync::state_sync::SnapshotRecord,
};

/// The first byte of every record and of a checkpoint's state.
const FORMAT_VERSION: u8 = 1;
/// Without a new sample, the estimated sync time halves in each such interval, so one stall does not last while idle.
const SYNC_TIME_HALF_LIFE_US: u64 = 500_000;
const REPLAY_RETRY_INTERVAL_US: u64 = 100_000;

/// Only verified data is logged, so a replay checks no signature.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    Block(Arc<Proposal>),
    Highest(Arc<Certificate>),
    Commit(Arc<Certificate>),
    TimeoutCertificate(Arc<TimeoutCertificate>),
    Timeout {
        view: u64,
    },
    Page(Box<HistoryPage>),
    /// Sets the data loss mark to this id, or clears it.
    DataLoss(Option<Nonce>),
    /// Starts or ends the effect of a recovery order.
    LossAccepted(bool),
    /// Links that lead to the next snapshot. They have no effect without it.
    Links(Vec<EpochLink>),
    Snapshot(Box<SnapshotRecord>),
    /// The next entries that a detached chain lacks.
    Entries(EncodedEntries),
    /// Only in a checkpoint: its duplicate table reflects every reset of ledger time.
    TableRestored,
    /// The evidence of a proven flag, and the key that it convicts. A checkpoint keeps it until it is decided.
    Proof(VotingKey, Box<EquivocationProof>),
    /// Only in a checkpoint whose epoch has no commit: the proof of its members by the previous epoch.
    MemberProof(Box<MemberProof>),
    /// A newer root of a detached chain.
    Root(Arc<Certificate>),
}

impl Record {
    /// Returns the epoch of a block or of its certificate.
    fn find_epoch(&self) -> Option<u64> {
        match self {
            Self::Block(proposal) => Some(proposal.header.epoch),
            Self::Highest(certificate) | Self::Commit(certificate) | Self::Root(certificate) => {
                Some(certificate.header.epoch)
            }
            Self::Page(page) => Some(page.certificate.header.epoch),
            _ => None,
        }
    }
}

#[derive(Debug)]
struct Replay {
    records: VecDeque<Vec<u8>>,
    has_lost_data: bool,
    next_attempt_us: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot {
    ledger: LedgerSnapshot,
    epoch_start: LedgerCommitment,
    commit: Option<Arc<Certificate>>,
    records: Vec<Record>,
}

#[derive(Debug, Default)]
pub(crate) struct LogState {
    pub is_replaying: bool,
    suspended_replay: Option<Replay>,
    pub is_sync_needed: bool,
    /// A moving average, and the time of its last sample.
    sync_time_us: u64,
    last_sync_us: u64,
    /// The number of entries in the store.
    pub stored_size: u64,
    /// Each sync in progress, with the state that it covers and its start time.
    pending_syncs: VecDeque<(SyncId, DurableState, u64)>,
    /// Applied recovery orders, each with the sync after which it is confirmed, once that is requested.
    pub order_requests: Vec<(Option<SyncId>, RequestId)>,
}

impl LogState {
    /// Includes a sync in progress, so that a stalled disk counts before it answers.
    pub fn estimate_sync_time_us(&self, now_us: u64) -> u64 {
        self.compute_mean_sync_time_us(now_us).max(self.compute_sync_wait_us(now_us))
    }

    fn compute_mean_sync_time_us(&self, now_us: u64) -> u64 {
        let idle_us = (now_us - self.compute_sync_wait_us(now_us)).saturating_sub(self.last_sync_us);
        self.sync_time_us >> (idle_us / SYNC_TIME_HALF_LIFE_US).min(63)
    }

    /// Returns the age of the oldest sync in progress, or 0.
    pub fn compute_sync_wait_us(&self, now_us: u64) -> u64 {
        self.pending_syncs.front().map_or(0, |(.., start_us)| now_us - start_us)
    }
}

fn decode_versioned<T: BorshDeserialize>(bytes: &[u8]) -> Fallible<T> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, rest)) => Ok(decode(rest)?),
        _ => Err(FatalError::Inconsistent(format!(
            "the log format version is {:?}, expected {FORMAT_VERSION}",
            bytes.first()
        ))),
    }
}

impl Recovered {
    /// Returns why a start from these files would give no full copy. The checkpoint's history has a gap of
    /// `gap_entry_count`. A restored backup counts as what it was when it was taken.
    pub fn find_copy_defect(&self, mut gap_entry_count: u64) -> Result<Option<CopyDefect>, FatalError> {
        if self.checkpoint.is_none() && self.records.is_empty() {
            return Ok(Some(CopyDefect::Empty));
        }
        let (mut stored_size, mut committed_size, mut checkpoint_records) = (0, 0, Vec::new());
        if let Some(checkpoint) = &self.checkpoint {
            let Snapshot { commit, records, .. } = decode_versioned(&checkpoint.state)?;
            committed_size = commit.map_or(0, |commit| commit.header.ledger.size);
            (stored_size, checkpoint_records) = (checkpoint.ledger_size, records);
        }
        let (mut has_mark, mut is_loss_accepted) = (false, false);
        let log_records = self.records.iter().map(|record| decode_versioned(record));
        for record in checkpoint_records.into_iter().map(Ok).chain(log_records) {
            match record? {
                Record::Commit(certificate) => stored_size = certificate.header.ledger.size,
                Record::Page(page) => {
                    committed_size = committed_size.max(page.certificate.header.ledger.size);
                    stored_size = stored_size.max(page.frontier.get_size() + page.entries.len() as u64);
                }
                Record::Snapshot(snapshot) => {
                    committed_size = snapshot.certificate.header.ledger.size;
                    let gap_end = snapshot.gap_end.map_or(stored_size, |frontier| frontier.get_size());
                    gap_entry_count += gap_end.saturating_sub(std::mem::replace(&mut stored_size, gap_end));
                }
                Record::Root(certificate) => committed_size = certificate.header.ledger.size,
                Record::Entries(entries) => stored_size += entries.len() as u64,
                Record::DataLoss(id) => has_mark = id.is_some(),
                Record::LossAccepted(is_accepted) => is_loss_accepted = is_accepted,
                _ => {}
            }
        }
        let missing_count = gap_entry_count + committed_size.saturating_sub(stored_size);
        Ok(find_copy_defect(has_mark || is_loss_accepted, missing_count))
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn append_record(&mut self, record: &Record) -> Fallible {
        if !self.log.is_replaying {
            self.store.append_record(encode(&(FORMAT_VERSION, record)))?;
        }
        Ok(())
    }

    pub(crate) fn log_branch(&mut self, tip: &Header) -> Fallible {
        for (proposal, payload_bytes) in self.chain.take_unlogged(compute_block_key(tip)) {
            let encode_record = move || encode(&(FORMAT_VERSION, Record::Block(proposal)));
            if !self.log.is_replaying {
                self.store
                    .append_lazy_record(payload_bytes + size_of::<Proposal>(), Box::new(encode_record))?;
            }
        }
        Ok(())
    }

    pub(crate) fn flush_log(&mut self) -> Fallible {
        if std::mem::take(&mut self.log.is_sync_needed) {
            let id = self.store.request_sync()?;
            self.log.pending_syncs.push_back((id, self.epoch.signer.get_state(), self.now.monotonic_us));
            self.monitor.record_sync_request(id);
            self.log.order_requests.iter_mut().for_each(|(sync_id, _)| _ = sync_id.get_or_insert(id));
        }
        if self.store.is_checkpoint_due() { self.write_checkpoint() } else { Ok(()) }
    }

    pub(crate) fn complete_sync(&mut self, id: SyncId) {
        self.log.sync_time_us = self.log.compute_mean_sync_time_us(self.now.monotonic_us);
        self.log.last_sync_us = self.now.monotonic_us;
        while let Some((_, state, start_us)) =
            self.log.pending_syncs.pop_front_if(|(pending_id, ..)| *pending_id <= id)
        {
            self.epoch.signer.confirm_durable(state);
            let duration_us = self.now.monotonic_us - start_us;
            self.log.sync_time_us = (7 * self.log.sync_time_us + duration_us) / 8;
            self.add_to_counter("sync_wait_us", duration_us);
            self.count_event("syncs");
        }
        self.answer_synced_flags(id);
        let synced_orders = self
            .log
            .order_requests
            .extract_if(.., |(sync_id, _)| sync_id.is_some_and(|sync_id| sync_id <= id));
        for (_, request_id) in Vec::from_iter(synced_orders) {
            self.respond(request_id, Response::NodeStatus(Box::new(self.get_status(self.now))));
        }
        self.due.view_review |= self.epoch.signer.has_timed_out();
    }

    pub(crate) fn write_checkpoint(&mut self) -> Fallible {
        let logged_blocks = self.chain.get_blocks().filter(|block| block.is_logged);
        let member_proof =
            self.recovery.closing_member_proof.as_ref().filter(|_| self.chain.commit.is_none());
        let records = logged_blocks
            .map(|block| Record::Block(Arc::clone(&block.proposal)))
            .chain(self.epoch.highest.as_ref().map(|certificate| Record::Highest(certificate.to_arc())))
            .chain(
                self.epoch
                    .timeout_certificate
                    .as_ref()
                    .map(|certificate| Record::TimeoutCertificate(certificate.to_arc())),
            )
            .chain(self.epoch.signer.get_state().timed_out_view.map(|view| Record::Timeout { view }))
            .chain(self.build_table_record())
            .chain(member_proof.map(|proof| Record::MemberProof(Box::new(proof.clone()))))
            .chain(self.monitor.build_records())
            .chain([
                Record::DataLoss(self.recovery.data_loss_id),
                Record::LossAccepted(self.recovery.is_loss_accepted),
            ]);
        let snapshot = Snapshot {
            ledger: self.chain.ledger.to_snapshot(),
            epoch_start: *self.epoch.signer.get_genesis().get_ledger(),
            commit: self.chain.commit.as_ref().map(Verified::to_arc),
            records: records.collect(),
        };
        self.count_event("checkpoints");
        Ok(self.store.write_checkpoint(Checkpoint {
            ledger_size: self.log.stored_size,
            epoch: self.epoch.membership.get_epoch(),
            state: encode(&(FORMAT_VERSION, snapshot)),
        })?)
    }

    /// Starts the node from its disk, unless the replay must wait for a repair.
    pub(crate) fn replay_log(&mut self, recovered: Recovered) -> Fallible {
        self.log.is_replaying = true;
        let mut records = VecDeque::new();
        if let Some(checkpoint) = recovered.checkpoint {
            self.log.stored_size = checkpoint.ledger_size;
            let snapshot: Snapshot = decode_versioned(&checkpoint.state)?;
            records.extend(snapshot.records.iter().map(|record| encode(&(FORMAT_VERSION, record))));
            self.restore_snapshot(snapshot)?;
        }
        records.extend(recovered.records);
        self.counters.clear();
        self.continue_replay(Replay { records, has_lost_data: recovered.has_lost_data, next_attempt_us: 0 })?;
        if self.is_replay_suspended() {
            tracing::warn!(
                "the replay of the log waits for damaged or missing entries; if this lasts and the peers have changed their \
                 transport keys or addresses, append the output of another bank's `meridel members --bootstrap` to node.toml"
            );
            self.announce_epoch();
            self.announce_logged_members()?;
        }
        Ok(())
    }

    /// Executes only the proofs and motions of the suspended records, which need no duplicate table, for the
    /// peers' newest keys and addresses. The end of the replay announces the committed ones.
    fn announce_logged_members(&mut self) -> Fallible {
        let mut ledger = self.chain.ledger.clone();
        // The log also holds the entries below a snapshot.
        let mut first_epoch = ledger.get_membership().get_epoch();
        for bytes in self.log.suspended_replay.iter().flat_map(|replay| &replay.records) {
            let list_items = |entries: &[Entry]| {
                let new_entries = entries.iter().filter(|entry| entry.epoch >= first_epoch);
                Vec::from_iter(new_entries.filter_map(|entry| Some((entry.time_ms, entry.to_item()?))))
            };
            let items = match decode_versioned(bytes)? {
                Record::Block(block) => block
                    .payload
                    .items
                    .iter()
                    .map(|item| (block.header.ledger.time_ms, item.clone()))
                    .collect(),
                Record::Page(page) => list_items(&page.entries),
                Record::Entries(entries) => list_items(&entries.decode_entries()?),
                Record::Snapshot(snapshot) => {
                    ledger = Ledger::from_snapshot(Arc::clone(&self.config.genesis), snapshot.ledger)?;
                    first_epoch = ledger.get_membership().get_epoch();
                    continue;
                }
                _ => continue,
            };
            for (time_ms, item) in items.iter().filter(|(_, item)| !matches!(item, Item::Batch(_))) {
                let mut execution = Execution::new(&ledger);
                execution.advance_time(*time_ms);
                _ = execution.apply_certified_item(item, &BatchRecords::default());
                let executed = execution.finish().ledger;
                ledger = executed.open_next_epoch().map_or(executed, |(next, _)| next);
            }
        }
        self.outputs.push(Output::Members(Arc::new(ledger.get_members().to_vec())));
        Ok(())
    }

    fn continue_replay(&mut self, mut replay: Replay) -> Fallible {
        let counters = self.counters.clone();
        self.log.is_replaying = true;
        let is_complete = self.replay_records(&mut replay.records)?;
        (self.log.is_replaying, self.counters) = (false, counters);
        if !is_complete {
            replay.next_attempt_us = self.now.monotonic_us + REPLAY_RETRY_INTERVAL_US;
            self.log.suspended_replay = Some(replay);
            return Ok(());
        }
        // What was read may be in the page cache only.
        self.log.is_sync_needed = true;
        self.announce_epoch();
        self.start_recovery(replay.has_lost_data)
    }

    /// Returns false if the remaining `records` need a duplicate table that the history cannot supply yet.
    fn replay_records(&mut self, records: &mut VecDeque<Vec<u8>>) -> Fallible<bool> {
        if ignore_missing_data(self.store.complete_table().map_err(Into::into))?.is_none() {
            return Ok(false);
        }
        while let Some(bytes) = records.front() {
            let record: Record = decode_versioned(bytes)?;
            // The commit of a checkpoint can close the epoch that its other records belong to.
            if record.find_epoch().is_none_or(|epoch| epoch >= self.epoch.membership.get_epoch()) {
                // Release 0.2.0 logged these before the restore of its duplicate table was durable.
                let needs_table = matches!(
                    record,
                    Record::Block(_) | Record::Page(_) | Record::Snapshot(_) | Record::Entries(_)
                );
                if needs_table && !self.prepare_table_for_replay()? {
                    return Ok(false);
                }
                self.replay_record(record)?;
            }
            records.pop_front();
        }
        Ok(true)
    }

    /// Meanwhile the node only exchanges history with its peers. It must not log, sign or state its progress,
    /// because it does not know what the rest of its log holds.
    pub(crate) fn is_replay_suspended(&self) -> bool {
        self.log.suspended_replay.is_some()
    }

    pub(crate) fn is_ignored_until_replay(&self, message: &Message) -> bool {
        self.is_replay_suspended()
            && !matches!(
                message,
                Message::Ping { .. }
                    | Message::Site(_)
                    | Message::HealthReport { .. }
                    | Message::EntryRequest(_)
                    | Message::EntryResponse(_)
                    | Message::RepairRequest(_)
                    | Message::RepairResponse { .. }
            )
    }

    /// Replaces all other work of a poll, and returns the next deadline.
    pub(crate) fn advance_suspended_replay(&mut self) -> Fallible<u64> {
        let now_us = self.now.monotonic_us;
        if let Some(replay) = self.log.suspended_replay.take_if(|replay| now_us >= replay.next_attempt_us) {
            self.continue_replay(replay)?;
        }
        let Some(Replay { next_attempt_us, .. }) = self.log.suspended_replay else {
            // Neither a rebuilt table nor a filled gap is in the log.
            return self.write_checkpoint().map(|()| now_us);
        };
        self.review_health();
        let deadlines = [
            self.request_missing_entries()?,
            self.repair_damaged_pages()?,
            self.serve_next_sync_request()?,
            self.send_bulk(),
            self.send_packets(),
        ];
        Ok(deadlines.into_iter().flatten().fold(next_attempt_us, u64::min))
    }

    fn restore_snapshot(&mut self, snapshot: Snapshot) -> Fallible {
        let ledger = Ledger::from_snapshot(Arc::clone(&self.config.genesis), snapshot.ledger)?;
        let genesis = BlockRef::from_epoch_start(ledger.get_membership(), snapshot.epoch_start);
        let signer = Signer::new(
            Arc::clone(ledger.get_membership()),
            ledger.get_epoch_rule_set(),
            genesis,
            &self.config.voting_keys,
        );
        self.epoch = EpochState::new(&ledger, signer, self.config.bank);
        self.reset_view();
        self.chain = Chain::new(ledger, genesis);
        self.load_table_state(&snapshot.records)?;
        if let Some(certificate) = snapshot.commit.map(Verified::assume_verified) {
            self.inform_signer(&certificate);
            self.chain.move_root(certificate.clone());
            self.finish_commit(&certificate)?;
        }
        check_certified_state(&self.chain.ledger, self.chain.root.get_ledger())
    }

    pub(crate) fn replay_record(&mut self, record: Record) -> Fallible {
        let build_error = |name: &str| {
            FatalError::Inconsistent(format!("a logged {name} does not fit the records before it"))
        };
        match record {
            Record::Block(proposal) => {
                let executed = execute_block(&self.chain, &self.store, &proposal)?
                    .ok_or_else(|| build_error("block"))?;
                self.store_block(&proposal, None, executed, None)?;
            }
            Record::Highest(certificate) => self.raise_highest(&Verified::assume_verified(certificate))?,
            Record::Commit(certificate) => {
                self.chain
                    .find_block(compute_block_key(&certificate.header))
                    .ok_or_else(|| build_error("commit"))?;
                self.commit_block(Verified::assume_verified(certificate))?;
            }
            Record::TimeoutCertificate(certificate) => {
                self.adopt_timeout_certificate(&Verified::assume_verified(certificate))?
            }
            Record::Timeout { view } => self.epoch.signer.begin_timeout(view),
            Record::Page(page) => {
                let executed = self.execute_page(&page)?;
                self.store_page(Verified::assume_verified(page.certificate), executed)?
            }
            Record::DataLoss(id) => self.set_data_loss(id)?,
            Record::LossAccepted(is_accepted) => self.set_loss_accepted(is_accepted)?,
            Record::Links(links) => self.state_sync.keep_logged_links(links),
            Record::Snapshot(snapshot) => self.install_snapshot(*snapshot)?,
            Record::Entries(entries) => self.store_newer_entries(DecodedEntries::from_encoded(entries)?)?,
            Record::Root(certificate) => self.move_detached_root(Verified::assume_verified(certificate))?,
            Record::TableRestored => {}
            Record::MemberProof(proof) => self.recovery.closing_member_proof = Some(*proof),
            Record::Proof(key, proof) => self.restore_logged_proof(key, *proof),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimated_sync_time_decays_while_no_sync_runs() {
        let log = LogState { sync_time_us: 800_000, last_sync_us: 1_000_000, ..LogState::default() };
        for (now_us, expected_us) in [(1_400_000, 800_000), (2_000_000, 200_000), (u64::MAX, 0)] {
            assert_eq!(log.estimate_sync_time_us(now_us), expected_us, "{now_us}");
        }
    }
}
