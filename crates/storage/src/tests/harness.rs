//! Drives a store and an in-memory reference with the same operations, and compares them.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use meridel_replica::{Checkpoint, History, Recovered, StoreError, SyncId, TableReader, WriteAheadLog};
use meridel_types::{
    merkle::{ProofSource, Tree},
    testing::{TEST_TIME_MS, TestConsortium},
    *,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::simulated_disk::SimulatedDisk;
use crate::{DiskStore, StoreOptions, Verification, manifest::Identity, verify::verify_directory};

pub const ROOT: &str = "/data";

static CONSORTIUM: std::sync::LazyLock<TestConsortium> =
    std::sync::LazyLock::new(|| TestConsortium::new(4, 1));

/// Has small segments, so that short tests cross many boundaries.
pub fn build_identity() -> Identity {
    let identity = Identity::new(CONSORTIUM.chain_id, BankId::from_devnet_index(0));
    Identity { log_segment_sectors: 32, history_segment_pages: 3, ..identity }
}

const UETR_COUNT: u128 = 300;

fn build_uetr(number: u128) -> Uetr {
    Uetr(number.to_le_bytes())
}

/// Checks the answer for every UETR of both debtors, now and on a later day.
pub fn compare_uetrs(store: &DiskStore, entries: &[ExecutedEntry]) -> Result<(), StoreError> {
    let mut settlement_days = HashMap::new();
    for Entry { time_ms, body, .. } in entries.iter().map(|executed| &executed.entry) {
        let EntryBody::Batch { batch, result: BatchResult::Executed(outcomes) } = body else { continue };
        let settled = std::iter::zip(&batch.transfers, outcomes).filter(|pair| *pair.1 == Outcome::Settled);
        settlement_days
            .extend(settled.map(|(transfer, _)| ((batch.debtor, transfer.uetr), time_ms / DAY_MS)));
    }
    let last_time_ms = entries.last().map_or(0, |executed| executed.entry.time_ms);
    let uetrs: Vec<_> = (0..UETR_COUNT).map(build_uetr).collect();
    for (debtor_index, day_count) in [(0, 0), (1, 0), (0, 1 + entries.len() as u64 % 7)] {
        let (debtor, time_ms) = (BankId::from_devnet_index(debtor_index), last_time_ms + day_count * DAY_MS);
        let is_live = |uetr: &Uetr| {
            settlement_days.get(&(debtor, Some(*uetr))).is_some_and(|day| time_ms / DAY_MS < day + 7)
        };
        let expected: Vec<_> = uetrs.iter().map(is_live).collect();
        assert!(
            store.find_settled_uetrs(debtor, &uetrs, time_ms)? == expected,
            "the UETRs of {debtor} differ at {time_ms}"
        );
        let build_batch = |uetr: &Uetr| {
            let mut batch = CONSORTIUM.build_batch(debtor_index, "unused", &[(1, 1); 3]);
            (batch.transfers[0].uetr, batch.transfers[2].uetr) = (Some(build_uetr(UETR_COUNT)), Some(*uetr));
            SignedBatch::new(batch, Signature([0; 64]))
        };
        let batches = Vec::from_iter(uetrs.iter().step_by(7).map(build_batch));
        let are_absent = store.screen_batches(&Vec::from_iter(&batches));
        let mut answers = std::iter::zip(are_absent, expected.iter().step_by(7));
        assert!(
            !answers.any(|(is_absent, is_live)| is_absent && *is_live),
            "a settled UETR passes the screening"
        );
    }
    Ok(())
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
        std::thread::sleep(Duration::from_micros(50));
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    AppendRecord { length: usize },
    RequestSync,
    WaitForSync,
    AppendEntries { count: usize },
    AppendLink,
    AdvanceTime { hours: u64 },
    Checkpoint,
    WaitForCheckpoint,
}

pub fn draw_steps(seed: u64, count: usize) -> Vec<Step> {
    let mut random = StdRng::seed_from_u64(seed);
    let draw_step = |_| match random.random_range(0..20) {
        0..4 => Step::AppendRecord { length: random.random_range(0..3000) },
        4 => Step::AppendRecord { length: random.random_range(0..40_000) },
        5..7 => Step::RequestSync,
        7..10 => Step::WaitForSync,
        10..14 => Step::AppendEntries { count: random.random_range(0..40) },
        14 => Step::AppendLink,
        15 => Step::AdvanceTime { hours: random.random_range(0..70) },
        16..18 => Step::Checkpoint,
        _ => Step::WaitForCheckpoint,
    };
    (0..count).map(draw_step).collect()
}

/// Everything that was appended, and how much of it the store has confirmed.
#[derive(Clone, Default)]
pub struct Reference {
    pub records: Vec<Vec<u8>>,
    pub entries: Vec<ExecutedEntry>,
    links: Vec<EpochLink>,
    table: HashMap<BatchKey, BatchRecord>,
    /// The latest time at which each UETR was drawn.
    uetr_times: HashMap<Option<Uetr>, u64>,
    /// Each checkpoint with the number of records that it replaces.
    checkpoints: Vec<(Checkpoint, usize)>,
    durable_record_count: usize,
    durable_checkpoint_count: usize,
}

#[derive(Default)]
struct Reports {
    synced_id: SyncId,
    failures: Vec<StoreError>,
}

pub struct Harness {
    pub disk: SimulatedDisk,
    pub options: StoreOptions,
    pub reference: Reference,
    pub random: StdRng,
    pub store: Option<DiskStore>,
    pub time_ms: u64,
    reports: Arc<Mutex<Reports>>,
    /// Each sync id with the number of records that it covers.
    syncs: Vec<(SyncId, usize)>,
}

impl Harness {
    /// Creates a store without opening it. The seed also selects the options.
    pub fn create(seed: u64) -> Self {
        let options = StoreOptions {
            checkpoint_interval_bytes: 32 << 10,
            filter_memory_bytes: if seed & 1 == 0 { 1 << 20 } else { 256 },
            archive_directory: (seed & 2 == 0).then(|| "/archive".into()),
            local_segment_count: 1,
        };
        let disk = SimulatedDisk::default();
        disk.mount_volume("/archive");
        DiskStore::create_in(&disk.get_directory(ROOT), build_identity()).unwrap();
        let (reference, reports, syncs) = Default::default();
        let random = StdRng::seed_from_u64(seed);
        Self { disk, options, reference, random, store: None, time_ms: TEST_TIME_MS, reports, syncs }
    }

    pub fn start(seed: u64) -> Self {
        let mut harness = Self::create(seed);
        harness.restart_intact();
        harness
    }

    /// Returns a copy of a closed harness, on a disk of its own.
    pub fn fork(&self, seed: u64) -> Self {
        Self {
            disk: self.disk.fork(),
            options: self.options.clone(),
            reference: self.reference.clone(),
            random: StdRng::seed_from_u64(seed),
            store: None,
            time_ms: self.time_ms,
            reports: Arc::default(),
            syncs: Vec::new(),
        }
    }

    pub fn get_store(&mut self) -> &mut DiskStore {
        self.store.as_mut().unwrap()
    }

    /// Returns the errors that `on_synced` has received since the last opening.
    pub fn get_failures(&self) -> Vec<StoreError> {
        self.reports.lock().unwrap().failures.clone()
    }

    pub fn close(&mut self) {
        self.store = None;
        let synced_id = self.reports.lock().unwrap().synced_id;
        let counts = self.syncs.drain(..).filter(|sync| sync.0 <= synced_id).map(|sync| sync.1);
        self.reference.durable_record_count = counts.fold(self.reference.durable_record_count, usize::max);
    }

    pub fn lose_power(&mut self) {
        self.close();
        let keep_probability = [0.0, 0.5, 0.9, 1.0][self.random.random_range(0..4)];
        self.disk.lose_power(&mut self.random, keep_probability);
    }

    pub fn open(&mut self) -> Result<Recovered, StoreError> {
        self.close();
        self.reports = Arc::default();
        let reports = self.reports.clone();
        let on_synced = Box::new(move |result| {
            let mut reports = reports.lock().unwrap();
            match result {
                Ok(id) => {
                    assert!(id > reports.synced_id);
                    reports.synced_id = id;
                }
                Err(error) => reports.failures.push(error),
            }
        });
        let root = self.disk.get_directory(ROOT);
        let (store, recovered) = DiskStore::open_in(&root, build_identity(), &self.options, on_synced)?;
        self.store = Some(store);
        Ok(recovered)
    }

    /// Opens the store, checks what it recovered, and resets the reference to that.
    /// Returns `has_lost_data`, without which everything confirmed must be present.
    pub fn restart(&mut self) -> Result<bool, StoreError> {
        let Recovered { checkpoint, records, has_lost_data } = self.open()?;
        let reference = &mut self.reference;
        let checkpoint_count = checkpoint.map_or(0, |checkpoint| {
            1 + reference
                .checkpoints
                .iter()
                .position(|known| known.0 == checkpoint)
                .expect("a known checkpoint")
        });
        reference.checkpoints.truncate(checkpoint_count);
        let (size, epoch, start) = reference
            .checkpoints
            .last()
            .map_or((0, 0, 0), |(last, start)| (last.ledger_size, last.epoch, *start));
        assert!(
            reference.records[start..].starts_with(&records),
            "the records are no prefix of those appended"
        );
        reference.records.truncate(start + records.len());
        if !has_lost_data {
            assert!(checkpoint_count >= reference.durable_checkpoint_count, "a durable checkpoint is lost");
            assert!(reference.records.len() >= reference.durable_record_count, "a synced record is lost");
        }
        // The replica acts on whatever was recovered, so that must be durable too.
        reference.durable_checkpoint_count = checkpoint_count;
        reference.durable_record_count = reference.records.len();
        reference.entries.truncate(size as usize);
        reference.links.truncate(epoch as usize);
        reference.table = reference.entries.iter().flat_map(|entry| entry.index_updates).flatten().collect();
        Ok(has_lost_data)
    }

    pub fn restart_intact(&mut self) {
        assert!(!self.restart().unwrap(), "has_lost_data is set");
        self.compare_reads().unwrap();
    }

    pub fn verify(&self) -> crate::error::Result<Verification> {
        verify_directory(&self.disk.get_directory(ROOT), &self.options, &mut |done, total| {
            assert!(done <= total)
        })
    }

    pub fn run(&mut self, steps: &[Step]) -> Result<(), StoreError> {
        steps.iter().try_for_each(|step| self.run_step(*step))
    }

    fn run_step(&mut self, step: Step) -> Result<(), StoreError> {
        match step {
            Step::AppendRecord { length } => {
                let mut record = vec![0; length];
                self.random.fill(&mut record[..]);
                self.reference.records.push(record.clone());
                self.get_store().append_record(record)?;
            }
            Step::RequestSync => {
                let id = self.get_store().request_sync()?;
                self.syncs.push((id, self.reference.records.len()));
            }
            Step::WaitForSync => {
                self.run_step(Step::RequestSync)?;
                let id = self.syncs.last().unwrap().0;
                wait_until(|| {
                    self.reports.lock().unwrap().synced_id >= id || !self.get_failures().is_empty()
                });
            }
            Step::AppendEntries { count } => {
                let mut frontier = merkle::Frontier::default();
                self.reference.entries.iter().for_each(|executed| frontier.push(executed.leaf_hash));
                let entries: Vec<_> = (0..count).map(|_| self.execute_batch()).collect();
                if count % 2 == 0 {
                    self.get_store().append_entries(&entries)?;
                } else {
                    let mut tree_nodes = Vec::new();
                    for executed in &entries {
                        frontier.push_and_visit(executed.leaf_hash, |node| tree_nodes.push(node));
                    }
                    self.get_store().append_shared_entries(&Arc::new(entries), &tree_nodes)?;
                }
            }
            Step::AppendLink => {
                let link = self.build_link();
                self.reference.links.push(link.clone());
                self.get_store().append_epoch_link(&link)?;
            }
            Step::AdvanceTime { hours } => self.time_ms += hours * 3_600_000,
            Step::Checkpoint => {
                let Reference { entries, links, records, checkpoints, .. } = &mut self.reference;
                let state = self.random.random::<[u8; 16]>().to_vec();
                let checkpoint =
                    Checkpoint { ledger_size: entries.len() as u64, epoch: links.len() as u64, state };
                checkpoints.push((checkpoint.clone(), records.len()));
                self.get_store().write_checkpoint(checkpoint)?;
            }
            Step::WaitForCheckpoint => {
                wait_until(|| !self.get_store().is_checkpoint_in_progress());
                self.get_store().find_batch_record(&BatchKey([0; 16]))?;
                self.reference.durable_checkpoint_count = self.reference.checkpoints.len();
            }
        }
        Ok(())
    }

    /// Draws ids and UETRs from small sets, so that conflicts and the reuse of dead keys are common.
    fn execute_batch(&mut self) -> ExecutedEntry {
        let transfer_count =
            if self.random.random_ratio(1, 20) { self.random.random_range(150..250) } else { 3 };
        let payments = vec![(1, self.random.random()); transfer_count];
        let mut batch = CONSORTIUM.build_batch(0, &self.random.random_range(0..600).to_string(), &payments);
        batch.date = Date(Date::from_unix_ms(self.time_ms).0 + 1 - self.random.random_range(0..=6));
        batch.debtor = BankId::from_devnet_index(self.random.random_ratio(1, 10).into());
        let mut outcomes = vec![Outcome::Settled; transfer_count];
        for (transfer, outcome) in std::iter::zip(&mut batch.transfers, &mut outcomes).take(2) {
            transfer.uetr = Some(build_uetr(self.random.random_range(0..UETR_COUNT)));
            // After a reset of time, a settlement must not shorten the life of a record.
            let latest_ms = self.reference.uetr_times.entry(transfer.uetr).or_default();
            *latest_ms = self.time_ms.max(*latest_ms);
            if self.random.random_ratio(1, 4) || *latest_ms > self.time_ms {
                *outcome = Outcome::InsufficientFunds;
            }
        }
        let batch = SignedBatch::new(batch, Signature([7; 64]));
        let Reference { table, entries, .. } = &mut self.reference;
        let previous = table.get(&batch.get_id_key()).copied().filter(|record| record.is_live(self.time_ms));
        let result = match previous {
            Some(_) => BatchResult::Conflict,
            None => BatchResult::Executed(outcomes),
        };
        let entry = Entry { epoch: 0, time_ms: self.time_ms, body: EntryBody::Batch { batch, result } };
        let executed = ExecutedEntry::new(entry, entries.len() as u64, previous);
        table.extend(executed.index_updates.into_iter().flatten());
        entries.push(executed.clone());
        executed
    }

    fn build_link(&mut self) -> EpochLink {
        let hash = Hash(self.random.random());
        let mut frontier = merkle::Frontier::default();
        self.reference.entries.iter().for_each(|entry| frontier.push(entry.leaf_hash));
        let ledger = LedgerCommitment {
            size: frontier.get_size(),
            history_root: frontier.compute_root(),
            state_root: hash,
            time_ms: 0,
            next_membership: None,
        };
        let (epoch, view, height) = (self.reference.links.len() as u64, 0, 1);
        let header = Header {
            epoch,
            view,
            height,
            parent_hash: hash,
            payload_hash: hash,
            read_root: hash,
            read_count: 0,
            ledger,
        };
        let membership = CONSORTIUM.genesis.build_membership().unwrap();
        let removed = (0..self.random.random_range(0..3000)).collect();
        EpochLink {
            certificate: CONSORTIUM.certify(&membership, StatementKind::Commit, header),
            delta: MembershipDelta { removed, added: Vec::new() },
        }
    }

    /// Reads everything. A wrong answer panics; an error is returned.
    pub fn compare_reads(&mut self) -> Result<(), StoreError> {
        let (store, Reference { entries, links, table, .. }) =
            (self.store.as_ref().unwrap(), &self.reference);
        let size = entries.len() as u64;
        let mut start = 0;
        while start < size {
            let (end, max_bytes) =
                (self.random.random_range(start + 1..=size), self.random.random_range(0..30_000));
            let mut byte_count = 0;
            let candidates = entries[start as usize..end as usize].iter().take_while(|entry| {
                let is_included = byte_count == 0 || byte_count < max_bytes;
                byte_count += entry.encoded.len();
                is_included
            });
            let expected: Vec<_> = candidates.map(|entry| entry.entry.clone()).collect();
            assert!(store.read_entries(start, end, max_bytes)? == expected, "entries {start}..{end} differ");
            assert!(store.read_encoded_entries(start, end, max_bytes)?.decode_entries().unwrap() == expected);
            start += expected.len() as u64;
        }
        let tree: Tree = entries.iter().map(|entry| entry.leaf_hash).collect();
        for (level, index) in (0..20).flat_map(|level| (0..size >> level).map(move |index| (level, index))) {
            assert_eq!(Ok(store.get_subtree_hash(level, index)?), tree.get_subtree_hash(level, index));
        }
        for (epoch, link) in (0..).zip(links) {
            assert_eq!(store.read_epoch_link(epoch)?, *link);
        }
        let time_ms = entries.last().map_or(0, |entry| entry.entry.time_ms);
        let id_keys =
            (0..600).map(|id| BatchKey::from_batch_id(BankId::from_devnet_index(0), &id.to_string()));
        let keys = Vec::from_iter(id_keys.chain(table.keys().copied()));
        for (&key, found) in std::iter::zip(&keys, store.find_batch_records(&keys)?) {
            let expected = table.get(&key).copied().filter(|record| record.is_live(time_ms));
            assert_eq!((store.find_batch_record(&key)?, found), (expected, expected));
        }
        let batches = Vec::from_iter(entries.iter().filter_map(|executed| executed.entry.as_batch()));
        for (batch, is_absent) in std::iter::zip(&batches, store.screen_batches(&batches)) {
            let is_live = table.get(&batch.get_id_key()).is_some_and(|record| record.is_live(time_ms));
            assert!(!(is_absent && is_live), "a reserved batch id passes the screening");
        }
        compare_uetrs(store, entries)?;
        assert!(store.read_entries(size, size + 1, 1).is_err());
        assert!(store.read_epoch_link(links.len() as u64).is_err());
        Ok(())
    }
}
