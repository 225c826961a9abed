//! The records that make each motion execute at most once.
//!
//! A deleted record leaves a minimum expiry, below which no motion is ordered. A bank's freezes and unfreezes have their
//! own, so that no other motion can block them, and so that members without a quorum cannot raise that of other motions.
//!
//! Rule: docs/formats.md#records-of-motions. Test: tests/motion_records.rs.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BankId, Hash};

use crate::{hashed::StatePart, shared_tree::SharedMap};

/// Expired motions are kept up to this count, because a reset of ledger time can make them current again.
pub(crate) const KEPT_MOTION_COUNT: usize = 1024;
/// The same for one bank's freezes and unfreezes. Their daily limit bounds those that have not expired.
const KEPT_OWN_MOTION_COUNT: usize = 32;
/// Each block with a motion copies and hashes the records, which take 3 MiB at this count.
pub const MAX_MOTION_COUNT: usize = 65_536;
/// The records that remain once `MAX_MOTION_COUNT` is reached, so that few motions sort them.
pub(crate) const TRIMMED_MOTION_COUNT: usize = MAX_MOTION_COUNT - MAX_MOTION_COUNT / 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExecutedMotion {
    pub position: u64,
    pub expires_at_ms: u64,
}

/// By digest.
pub(crate) type MotionRecords = BTreeMap<Hash, ExecutedMotion>;

/// Deletes the records that expire before `end_ms` until `kept_count` remain, and raises `min_expiry_ms` above them.
/// The result is certified, so the order must stay: by expiry, and then by digest.
pub(crate) fn delete_records(
    records: &mut MotionRecords,
    kept_count: usize,
    end_ms: u64,
    min_expiry_ms: &mut u64,
) {
    let Some(excess_count @ 1..) = records.len().checked_sub(kept_count) else { return };
    let keys = records.iter().map(|(digest, record)| (record.expires_at_ms, *digest));
    let mut keys = Vec::from_iter(keys.filter(|(expires_at_ms, _)| *expires_at_ms < end_ms));
    keys.sort_unstable();
    for (expires_at_ms, digest) in keys.into_iter().take(excess_count) {
        *min_expiry_ms = (*min_expiry_ms).max(expires_at_ms + 1);
        records.remove(&digest);
    }
}

/// Each bank's freezes and unfreezes, from rules version 5 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OwnMotions(SharedMap<Arc<BankMotions>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct BankMotions {
    records: MotionRecords,
    min_expiry_ms: u64,
}

impl OwnMotions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn find_record(&self, bank: BankId, digest: &Hash) -> Option<&ExecutedMotion> {
        self.0.get(bank)?.records.get(digest)
    }

    pub fn get_min_expiry_ms(&self, bank: BankId) -> u64 {
        self.0.get(bank).map_or(0, |motions| motions.min_expiry_ms)
    }

    pub fn list_records(&self) -> impl Iterator<Item = &ExecutedMotion> {
        self.0.list_pairs().flat_map(|(_, motions)| motions.records.values())
    }

    pub fn insert_record(&mut self, bank: BankId, digest: Hash, record: ExecutedMotion, time_ms: u64) {
        let BankMotions { records, min_expiry_ms } = Arc::make_mut(self.0.edit_value(bank));
        records.insert(digest, record);
        delete_records(records, KEPT_OWN_MOTION_COUNT, time_ms, min_expiry_ms);
    }
}

/// The list of all motions as the upgrade to rules version 5 found it. Freezes of earlier rules are among its records or
/// below its minimum expiry, and no record shows which they are. So it never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EarlierMotions {
    pub records: MotionRecords,
    pub min_expiry_ms: u64,
}

impl StatePart for EarlierMotions {
    fn compute_hash(&self) -> Hash {
        Hash::digest_value("meridel/earlier-motions/1", self)
    }
}

impl StatePart for OwnMotions {
    fn compute_hash(&self) -> Hash {
        self.0.compute_root()
    }
}
