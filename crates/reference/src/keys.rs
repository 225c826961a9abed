//! The exactly-once rules. Each concerns the uses of one key alone, so a caller can check them
//! with a map in memory, or after an external sort.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BankId, Hash};

use crate::{Event, Findings, require};

/// The first half of a hash.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Key(pub [u8; 16]);

impl Key {
    /// Takes a batch's content hash or a motion's digest.
    pub fn from_hash(hash: Hash) -> Self {
        Self(std::array::from_fn(|index| hash.0[index]))
    }

    pub(crate) fn from_batch_id(debtor: BankId, batch_id: &str) -> Self {
        Self::from_hash(Hash::digest_value("reference/batch-id", &(debtor, batch_id)))
    }
}

/// At one position, the variants apply in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum UseKind {
    /// A client was told during a halt that no earlier entry holds the content.
    Absent,
    /// The entry holds the batch content or the motion.
    Item,
    /// The entry of `day` bears the batch id, and its date window ends with the start of `end_day`.
    BatchId { is_conflict: bool, day: u32, end_day: u32 },
}

/// Sorts by key, and then in ledger order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeyUse {
    pub key: Key,
    pub(crate) position: u64,
    pub(crate) kind: UseKind,
}

impl KeyUse {
    /// States that none of the first `ledger_size` entries holds the batch content `key`.
    pub fn from_absence(key: Key, ledger_size: u64) -> Self {
        Self { key, position: ledger_size, kind: UseKind::Absent }
    }
}

/// The effect of all earlier uses of one key.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyState {
    /// The newest entry that took the key.
    holder: Option<u64>,
    /// The first day on which the key is free again.
    end_day: u32,
}

impl KeyState {
    /// Checks the key's next use in ledger order.
    pub fn apply_use(&mut self, key_use: &KeyUse, findings: &mut Findings) {
        let (position, holder) = (key_use.position, self.holder);
        match key_use.kind {
            UseKind::Absent => require!(
                findings,
                holder.is_none(),
                Halt,
                "a batch reported as halted at ledger size {position} is at position {holder:?}"
            ),
            UseKind::Item => {
                require!(
                    findings,
                    holder.is_none(),
                    ExactlyOnce,
                    "position {position} repeats position {holder:?}"
                );
                self.holder = Some(position);
            }
            UseKind::BatchId { is_conflict, day, end_day } => {
                let is_reserved = day < self.end_day;
                require!(
                    findings,
                    is_conflict == is_reserved,
                    ExactlyOnce,
                    "position {position} on day {day} has conflict = {is_conflict}, and position {holder:?} \
                     reserves its batch id until day {}",
                    self.end_day
                );
                findings.record_if(!is_reserved && holder.is_some(), Event::BatchIdReused);
                *self = Self { holder: Some(position), end_day: self.end_day.max(end_day) };
            }
        }
    }
}
