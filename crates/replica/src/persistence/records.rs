//! The formats of the write-ahead log's records and of a checkpoint's state.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_ledger::LedgerSnapshot;
use meridel_types::{
    Certificate, EpochLink, EquivocationProof, HistoryPage, LedgerCommitment, MemberProof, Nonce,
    TimeoutCertificate, VotingKey,
    api::{CopyDefect, find_copy_defect},
    decode, encode,
    merkle::Frontier,
};

use crate::{EncodedEntries, Fallible, FatalError, Proposal, Recovered};

/// The first byte of every record and of a checkpoint's state.
const FORMAT_VERSION: u8 = 1;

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
    pub(super) fn find_epoch(&self) -> Option<u64> {
        match self {
            Self::Block(proposal) => Some(proposal.header.epoch),
            Self::Highest(certificate) | Self::Commit(certificate) | Self::Root(certificate) => {
                Some(certificate.header.epoch)
            }
            Self::Page(page) => Some(page.certificate.header.epoch),
            _ => None,
        }
    }

    /// Returns true if the replay of this record reads the duplicate table.
    pub(super) fn needs_table(&self) -> bool {
        matches!(self, Self::Block(_) | Self::Page(_) | Self::Snapshot(_) | Self::Entries(_))
    }
}

/// A verified snapshot in the log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotRecord {
    pub certificate: Arc<Certificate>,
    pub ledger: LedgerSnapshot,
    /// The history up to the end of the gap, if the snapshot opens one.
    pub gap_end: Option<Frontier>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CheckpointState {
    pub ledger: LedgerSnapshot,
    pub epoch_start: LedgerCommitment,
    pub commit: Option<Arc<Certificate>>,
    /// Restore all other state when they are replayed.
    pub records: Vec<Record>,
}

pub(super) fn encode_versioned(value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(FORMAT_VERSION, value))
}

pub(super) fn decode_versioned<T: BorshDeserialize>(bytes: &[u8]) -> Fallible<T> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, rest)) => Ok(decode(rest)?),
        _ => Err(FatalError::Inconsistent(format!(
            "the log format version is {:?}, expected {FORMAT_VERSION}",
            bytes.first()
        ))),
    }
}

impl Recovered {
    /// Returns the number of entries with which the store has opened.
    pub(crate) fn get_history_size(&self) -> u64 {
        self.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.ledger_size)
    }

    /// Returns why a start from these files would give no full copy. The checkpoint's history has a gap of
    /// `gap_entry_count`. A restored backup counts as what it was when it was taken.
    pub fn find_copy_defect(&self, mut gap_entry_count: u64) -> Result<Option<CopyDefect>, FatalError> {
        if self.checkpoint.is_none() && self.records.is_empty() {
            return Ok(Some(CopyDefect::Empty));
        }
        let (mut stored_size, mut committed_size, mut checkpoint_records) = (0, 0, Vec::new());
        if let Some(checkpoint) = &self.checkpoint {
            let CheckpointState { commit, records, .. } = decode_versioned(&checkpoint.state)?;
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
