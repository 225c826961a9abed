//! Receipts and history pages: proofs that entries are committed at their positions.

use std::sync::Arc;

use crate::{
    Certificate, Entry, EpochChain, EpochLink, Error, Genesis, Hash, Membership,
    merkle::{self, Frontier},
};

pub const RECEIPT_VERSION: u8 = 1;

define_formats! {
    pub struct Receipt {
        pub position: u64,
        pub entry: Entry,
        pub path: Vec<Hash>,
        /// A commit certificate of the entry's epoch.
        pub certificate: Arc<Certificate>,
    }

    /// A receipt with everything that offline verification needs besides genesis.
    pub struct ReceiptFile {
        pub version: u8,
        pub receipt: Receipt,
        /// The links that close the epochs before the entry's, in order.
        pub epoch_links: Vec<EpochLink>,
    }

    /// Consecutive entries of one epoch, from which none can be omitted.
    pub struct HistoryPage {
        /// The history before the first entry. Its size is that entry's position.
        pub frontier: Frontier,
        pub entries: Vec<Entry>,
        /// Links the history up to the last entry to the certified root.
        pub consistency_proof: Vec<Hash>,
        /// A commit certificate of the entries' epoch.
        pub certificate: Arc<Certificate>,
    }
}

fn check_entry_epoch(entry: &Entry, certificate: &Certificate) -> Result<(), Error> {
    ensure!(
        entry.epoch == certificate.header.epoch,
        InvalidProof,
        "the entry is of epoch {}, but the certificate is of epoch {}",
        entry.epoch,
        certificate.header.epoch
    );
    Ok(())
}

impl Receipt {
    /// Checks everything except the certificate itself, for callers that have verified it.
    pub fn verify_inclusion(&self) -> Result<(), Error> {
        check_entry_epoch(&self.entry, &self.certificate)?;
        let ledger = &self.certificate.header.ledger;
        let root =
            merkle::compute_path_root(self.entry.compute_leaf_hash(), self.position, ledger.size, &self.path);
        ensure!(
            root == Some(ledger.history_root),
            InvalidProof,
            "the entry is not at position {} of the certified history",
            self.position
        );
        Ok(())
    }

    /// Verifies the receipt against the membership of its epoch.
    pub fn verify(&self, membership: &Membership) -> Result<(), Error> {
        membership.verify_commit(&self.certificate)?;
        self.verify_inclusion()
    }
}

impl ReceiptFile {
    /// Verifies every field, and returns the membership that signed the receipt.
    pub fn verify(&self, genesis: &Genesis) -> Result<Arc<Membership>, Error> {
        let version = self.version;
        ensure!(
            version == RECEIPT_VERSION,
            UnsupportedVersion,
            "receipt version is {version}, expected {RECEIPT_VERSION}"
        );
        let mut chain = EpochChain::new(genesis)?;
        chain.extend(&self.epoch_links)?;
        self.receipt.verify(chain.get_newest())?;
        Ok(Arc::clone(chain.get_newest()))
    }
}

impl HistoryPage {
    /// Checks everything except the certificate itself, and returns the frontier after the page.
    pub fn verify_inclusion(&self) -> Result<Frontier, Error> {
        self.frontier.validate()?;
        let mut frontier = self.frontier.clone();
        for entry in &self.entries {
            check_entry_epoch(entry, &self.certificate)?;
            frontier.push(entry.compute_leaf_hash());
        }
        let ledger = &self.certificate.header.ledger;
        let prefix = (frontier.get_size(), frontier.compute_root());
        merkle::verify_consistency(prefix, (ledger.size, ledger.history_root), &self.consistency_proof)?;
        Ok(frontier)
    }

    pub fn verify(&self, membership: &Membership) -> Result<Frontier, Error> {
        membership.verify_commit(&self.certificate)?;
        self.verify_inclusion()
    }
}
