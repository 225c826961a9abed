//! What clients saw, in the compact form that the checker compares with the final history.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    BankId, Batch, BatchKey, Certificate, Currency, Hash, Receipt, SignedBatch, StatementKind,
};

/// The first half of a hash, which is enough to tell apart the values of one run.
pub type Fingerprint = [u8; 16];

pub fn truncate_hash(hash: Hash) -> Fingerprint {
    std::array::from_fn(|index| hash.0[index])
}

/// Covers what a gateway must keep of a message, and whether each transfer has settled.
pub fn compute_payment_fingerprint(batch: &Batch, settled_flags: impl Iterator<Item = bool>) -> Fingerprint {
    let transfers = batch
        .transfers
        .iter()
        .map(|transfer| (transfer.creditor, transfer.currency, transfer.amount, transfer.uetr));
    let payment = (batch.debtor, Vec::from_iter(transfers), Vec::from_iter(settled_flags));
    truncate_hash(Hash::digest_value("meridel-lab/payment", &payment))
}

/// The sort key of an operation in the ledger's order. A read of size `s` sorts between the entries
/// at positions `s - 1` and `s`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct OrderKey(u64);

impl OrderKey {
    pub fn from_position(position: u64) -> Self {
        Self(position.saturating_mul(2).saturating_add(1))
    }

    pub fn from_ledger_size(ledger_size: u64) -> Self {
        Self(ledger_size.saturating_mul(2))
    }

    pub fn is_position(self) -> bool {
        self.0 % 2 == 1
    }
}

impl std::fmt::Display for OrderKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} {}", if self.is_position() { "position" } else { "ledger size" }, self.0 / 2)
    }
}

/// From the start of a call to its verified answer, on the load process's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

/// A certificate whose signatures the client has verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CertificateSummary {
    pub epoch: u64,
    pub is_commit: bool,
    /// The size of the membership that the client verified it against.
    pub voter_count: u16,
    pub signer_count: u16,
}

impl CertificateSummary {
    pub fn new(certificate: &Certificate, voter_count: usize) -> Self {
        Self {
            epoch: certificate.header.epoch,
            is_commit: certificate.kind == StatementKind::Commit,
            voter_count: voter_count as u16,
            signer_count: certificate.votes.signers.count() as u16,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Claim {
    Receipt {
        interval: Interval,
        certificate: CertificateSummary,
        leaf: Fingerprint,
        submitted_content: BatchKey,
    },
    /// A gateway's final report, which has no certificate.
    Report { interval: Interval, payment: Fingerprint },
    Balance {
        interval: Interval,
        certificate: CertificateSummary,
        bank: BankId,
        currency: Currency,
        /// `None` if the bank has no such account.
        balance: Option<i64>,
    },
    /// The ledger is halted and holds no entry for the batch.
    Halted { content: BatchKey },
    /// The sum of the verified balances of all banks.
    Supply { currency: Currency, total: i128 },
    /// The verified voters, in ascending order, once a pending boundary has passed.
    Status { voters: Vec<BankId>, is_halted: bool },
    /// What one node says of its own history.
    NodeState { bank: BankId, history_root: Fingerprint },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Observation {
    pub key: OrderKey,
    pub claim: Claim,
}

impl Observation {
    pub fn from_receipt(
        submitted: &SignedBatch,
        receipt: &Receipt,
        certificate: CertificateSummary,
        interval: Interval,
    ) -> Self {
        let leaf = truncate_hash(receipt.entry.compute_leaf_hash());
        let submitted_content = BatchKey::from_content(submitted);
        let claim = Claim::Receipt { interval, certificate, leaf, submitted_content };
        Self { key: OrderKey::from_position(receipt.position), claim }
    }

    pub fn from_state(ledger_size: u64, claim: Claim) -> Self {
        Self { key: OrderKey::from_ledger_size(ledger_size), claim }
    }

    pub fn get_interval(&self) -> Option<Interval> {
        match self.claim {
            Claim::Receipt { interval, .. }
            | Claim::Report { interval, .. }
            | Claim::Balance { interval, .. } => Some(interval),
            _ => None,
        }
    }
}
