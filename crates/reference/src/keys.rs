//! The exactly-once rules. Each concerns the uses of one key alone, so a caller can check them
//! with a map in memory, or after an external sort.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BankId, Hash, TransactionDigest, Uetr};

use crate::{Event, Findings, require};

/// The number of days, that of the settlement included, on which a UETR is taken.
const UETR_DAY_COUNT: u32 = 7;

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

    pub fn from_batch_id(debtor: BankId, batch_id: &str) -> Self {
        Self::from_hash(Hash::digest_value("reference/batch-id", &(debtor, batch_id)))
    }

    /// Takes a normalized batch id.
    pub(crate) fn from_number(debtor: BankId, digits: &str) -> Self {
        Self::from_hash(Hash::digest_value("reference/number", &(debtor, digits)))
    }

    pub(crate) fn from_uetr(debtor: BankId, uetr: Uetr) -> Self {
        Self::from_hash(Hash::digest_parts(&[b"reference/uetr", &uetr.0, debtor.as_bytes()]))
    }

    pub(crate) fn from_transaction(debtor: BankId, digest: TransactionDigest, has_own_uetr: bool) -> Self {
        Self::from_hash(Hash::digest_value("reference/transaction", &(debtor, digest, has_own_uetr)))
    }
}

/// At one position, the variants apply in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum UseKind {
    /// A client was told during a halt that no earlier entry holds the content.
    Absent,
    /// The entry holds the batch content or the motion.
    Item,
    /// The entry of `day` names the batch id as its predecessor.
    Predecessor { day: u32 },
    /// A late refusal or a withdrawal with the batch id would exclude the entry of `day`.
    Unrefused { day: u32 },
    /// The entry of `day` bears the batch id, and its date window ends with the start of `end_day`.
    BatchId { is_conflict: bool, day: u32, end_day: u32 },
    /// A transfer with the UETR did not settle on `day`. `is_duplicate` names an earlier entry as the cause.
    UnsettledUetr { is_duplicate: bool, day: u32 },
    /// A transfer with the UETR settled on `day`. Rules 1 do not check it.
    SettledUetr { is_checked: bool, day: u32 },
    /// The history check of the entry of `day` covers `ledger_size` entries, and another signer may have later ones.
    CheckedTransaction { ledger_size: u64, day: u32 },
    /// A signer's batch with the transaction id was executed on `day`.
    Transaction { day: u32 },
    /// The history check of the entry of `day` covers `ledger_size` entries, and its free batch id is the number.
    CheckedNumber { ledger_size: u64, day: u32 },
    /// A batch took a spelling of the number as its id on `day`.
    Number { day: u32 },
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
    /// Returns true if the batch id or the UETR is in use on `day`.
    pub fn is_live(&self, day: u32) -> bool {
        day < self.end_day
    }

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
            UseKind::Predecessor { day } => {
                require!(
                    findings,
                    day < self.end_day,
                    Admission,
                    "position {position} has no live predecessor"
                );
                findings.events.push(Event::PredecessorFollowed);
            }
            UseKind::Unrefused { day } => require!(
                findings,
                !self.is_live(day),
                Admission,
                "position {position} holds a batch that position {holder:?} has withdrawn, or refused as late"
            ),
            UseKind::UnsettledUetr { is_duplicate, day } => require!(
                findings,
                is_duplicate == (day < self.end_day),
                ExactlyOnce,
                "position {position} on day {day} has duplicate = {is_duplicate}, and position {holder:?} \
                 takes its UETR until day {}",
                self.end_day
            ),
            UseKind::SettledUetr { is_checked, day } => {
                let is_free = day >= self.end_day;
                require!(
                    findings,
                    is_free || !is_checked,
                    ExactlyOnce,
                    "position {position} settles a UETR that position {holder:?} has settled"
                );
                findings.record_if(is_free && holder.is_some(), Event::UetrReused);
                *self = Self { holder: Some(position), end_day: self.end_day.max(day + UETR_DAY_COUNT) };
            }
            UseKind::CheckedTransaction { ledger_size, day } => require!(
                findings,
                !self.is_live(day) || holder < Some(ledger_size),
                ExactlyOnce,
                "the history check of position {position} lacks position {holder:?}, which has its transaction id"
            ),
            UseKind::CheckedNumber { ledger_size, day } => require!(
                findings,
                !self.is_live(day) || holder < Some(ledger_size),
                ExactlyOnce,
                "the history check of position {position} lacks position {holder:?}, which has another spelling of its id"
            ),
            UseKind::Transaction { day } | UseKind::Number { day } => {
                *self = Self { holder: Some(position), end_day: day + 1 }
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
