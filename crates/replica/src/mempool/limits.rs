//! The memory that work may take. Each sender has its own account, so none can crowd out another.

use foldhash::HashMap;
use meridel_types::BankId;

use super::{Kind, Source};

const OWN_BANK_BYTES: usize = 4 << 20;
/// The batches of another bank from this node's clients.
const OTHER_BANK_BYTES: usize = 1 << 20;
const WATCHED_PEER_BYTES: usize = 128 << 10;
/// What all members together may have waiting at the leader.
const FORWARDED_BYTES: usize = 128 << 20;
/// This node folds further reads into its next marker.
const MAX_OWN_MARKER_COUNT: usize = 8;
const MARKER_BYTES: usize = 32 + super::OVERHEAD_BYTES;
const GOVERNANCE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Account {
    source: Source,
    kind: Kind,
}

#[derive(Debug)]
pub(super) struct Limits {
    own_bank: BankId,
    member_count: usize,
    used_bytes: HashMap<Account, usize>,
}

impl Limits {
    pub fn new(own_bank: BankId) -> Self {
        Self { own_bank, member_count: 1, used_bytes: HashMap::default() }
    }

    pub fn set_member_count(&mut self, member_count: usize) {
        self.member_count = member_count;
    }

    pub fn select_account(&self, source: Source, kind: Kind) -> Account {
        // A peer has one account for all debtors, and a debtor one for all senders of its large batches.
        match kind {
            Kind::Batch { .. } if source.bank != self.own_bank => {
                Account { source, kind: Kind::Batch { debtor: source.bank } }
            }
            Kind::LargeBatch { debtor } if !source.is_watched => {
                Account { source: Source { bank: debtor, ..source }, kind }
            }
            _ => Account { source, kind },
        }
    }

    /// Returns the batch bytes that one member may have waiting at the leader.
    pub fn get_forwarded_bytes(&self) -> usize {
        (FORWARDED_BYTES / self.member_count).min(2 * OWN_BANK_BYTES)
    }

    pub fn get_used_bytes(&self, account: Account) -> usize {
        self.used_bytes.get(&account).copied().unwrap_or(0)
    }

    /// A limit may be exceeded by one element, so that the largest fits.
    pub fn has_capacity(&self, account: Account) -> bool {
        let Account { source, kind } = account;
        let is_own = source.is_watched && source.bank == self.own_bank;
        let limit_bytes = match kind {
            Kind::Batch { debtor } | Kind::LargeBatch { debtor } if is_own && debtor == self.own_bank => {
                OWN_BANK_BYTES
            }
            Kind::Batch { .. } | Kind::LargeBatch { .. } if is_own => {
                OTHER_BANK_BYTES.min(self.get_forwarded_bytes())
            }
            Kind::Batch { .. } if source.is_watched => WATCHED_PEER_BYTES,
            Kind::Batch { .. } => self.get_forwarded_bytes(),
            Kind::LargeBatch { .. } if source.is_watched => 0,
            Kind::LargeBatch { .. } => 1,
            Kind::ReadMarker if is_own => MAX_OWN_MARKER_COUNT * MARKER_BYTES,
            Kind::ReadMarker if source.is_watched => MARKER_BYTES,
            Kind::ReadMarker => (2 * MAX_OWN_MARKER_COUNT + self.member_count) * MARKER_BYTES,
            Kind::Proof | Kind::Motion => GOVERNANCE_BYTES,
        };
        self.get_used_bytes(account) < limit_bytes
    }

    pub fn add_bytes(&mut self, account: Account, byte_count: usize) {
        *self.used_bytes.entry(account).or_default() += byte_count;
    }

    pub fn remove_bytes(&mut self, account: Account, byte_count: usize) {
        self.used_bytes.entry(account).and_modify(|used_bytes| *used_bytes -= byte_count);
    }
}
