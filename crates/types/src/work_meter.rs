//! Counts the cryptographic work of the current thread. The simulator derives processor time from it.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkUnit {
    Hash,
    HashedByte,
    Ed25519Signing,
    /// One call that verifies any number of signatures.
    Ed25519Batch,
    Ed25519Check,
    BlsSigning,
    BlsCheck,
}

thread_local! {
    static COUNTS: [Cell<u64>; WorkUnit::ALL.len()] = const { [const { Cell::new(0) }; WorkUnit::ALL.len()] };
}

impl WorkUnit {
    pub const ALL: [Self; 7] = [
        Self::Hash,
        Self::HashedByte,
        Self::Ed25519Signing,
        Self::Ed25519Batch,
        Self::Ed25519Check,
        Self::BlsSigning,
        Self::BlsCheck,
    ];

    #[inline]
    pub(crate) fn add_count(self, count: usize) {
        COUNTS.with(|counts| counts[self as usize].update(|total| total.wrapping_add(count as u64)));
    }

    /// Returns the total of the current thread, which wraps on overflow.
    #[inline]
    pub fn get_count(self) -> u64 {
        COUNTS.with(|counts| counts[self as usize].get())
    }
}
