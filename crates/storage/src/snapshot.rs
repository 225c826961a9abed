//! A consistent read-only view of a data directory that a node may be writing.

use std::{path::Path, sync::Arc};

use meridel_replica::{Recovered, StoreError};
use meridel_types::{BankId, Hash, merkle::ProofSource};

use crate::{
    StoreOptions,
    error::{Error, Result},
    file_system::Directory,
    history::{History, StreamKind},
    log::{LogScan, Segments, scan_log},
    manifest::Manifest,
    table::{Run, TABLE_DIRECTORY},
};

const MAX_ATTEMPT_COUNT: usize = 1000;

/// What a store holds at its checkpoint. The log holds what came later.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct StoreSummary {
    pub chain_id: Hash,
    pub bank: BankId,
    pub ledger_size: u64,
    /// The entries that a state sync has skipped, and that the node had yet to fetch.
    pub missing_entry_count: u64,
    pub epoch: u64,
    /// Null if the data that it derives from is damaged.
    pub ledger_root: Option<Hash>,
    pub log_record_count: u64,
    /// The size of the history and of the duplicate table.
    pub byte_count: u64,
    pub has_lost_data: bool,
    /// What the replica would start from. Only it can tell whether that is a full copy.
    #[serde(skip)]
    pub recovered: Recovered,
}

/// Reads the manifest and the log of `directory`, whether or not a node is using it.
pub fn read_store_summary(directory: &Path, options: &StoreOptions) -> Result<StoreSummary, StoreError> {
    Ok(Snapshot::take(&Directory::from_os_path(directory)?, options)?.build_summary())
}

/// The history before a checkpoint never changes, and an open run or segment of the suffix survives its deletion.
pub struct Snapshot {
    pub manifest: Manifest,
    pub is_manifest_intact: bool,
    pub history: History,
    pub runs: Vec<Result<Arc<Run>>>,
    pub log: LogScan,
}

fn read_manifest(root: &Directory) -> Result<(Manifest, bool)> {
    Manifest::read(root)?.ok_or_else(|| Error::Failed(format!("{} holds no store", root.path.display())))
}

impl Snapshot {
    /// Takes no lock. It starts again if the node recycled or wrote what it was reading.
    pub fn take(root: &Directory, options: &StoreOptions) -> Result<Self> {
        let mut previous_damage = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (manifest, is_manifest_intact) = read_manifest(root)?;
            let directory = root.join(TABLE_DIRECTORY);
            let runs =
                manifest.get_runs().iter().map(|info| Run::open(&directory, *info).map(Arc::new)).collect();
            let mut history = History::new(root, &manifest, options)?;
            for stream in history
                .get_streams_mut()
                .into_iter()
                .filter(|stream| StreamKind::SUFFIX.contains(&stream.files.kind))
            {
                let (page_count, files) = (stream.get_page_count(), &mut stream.files);
                let open_segment = |segment| Some((segment, files.open_segment(segment, page_count).ok()?));
                files.pinned_segments =
                    (0..page_count.div_ceil(files.segment_pages)).filter_map(open_segment).collect();
            }
            let log = scan_log(&Segments::new(root, &manifest.identity), manifest.log_start)?;
            if read_manifest(root)?.0 != manifest {
                continue;
            }
            // A concurrent write can look like damage, but not twice at the same position.
            let damage = log.damage.as_ref().map(|_| log.last_group.end);
            if damage.is_none() || damage == previous_damage {
                return Ok(Self { manifest, is_manifest_intact, history, runs, log });
            }
            previous_damage = damage;
        }
        let path = root.path.display();
        Err(Error::Failed(format!(
            "{path} changed during each of {MAX_ATTEMPT_COUNT} attempts to read its log"
        )))
    }

    pub fn build_summary(&self) -> StoreSummary {
        let ledger_size = self.history.get_size();
        let table_bytes: u64 = self.manifest.get_runs().iter().map(|info| info.get_file_length()).sum();
        StoreSummary {
            chain_id: self.manifest.identity.chain_id,
            bank: self.manifest.identity.bank,
            ledger_size,
            missing_entry_count: self.history.get_gap().map_or(0, |gap| gap.end - gap.start),
            epoch: self.history.get_link_count(),
            ledger_root: self
                .history
                .build_frontier(ledger_size)
                .ok()
                .map(|frontier| frontier.compute_root()),
            log_record_count: self.log.records.len() as u64,
            byte_count: self.history.get_byte_count() + table_bytes,
            has_lost_data: self.manifest.has_lost_data,
            recovered: Recovered {
                checkpoint: self.manifest.checkpoint.clone(),
                records: self.log.records.clone(),
                has_lost_data: self.manifest.has_lost_data,
            },
        }
    }
}
