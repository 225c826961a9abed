//! Reads that are fresh even if the node that answers lies.
//!
//! The client's nonce is under a block header, so that block was built after the read began.
//! The answer is the state that a commit certificate on the block, or on a descendant, covers.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BankAccounts, BankId, Certificate, Error, Halt, Hash, Header, MemberRecord, Membership, Nonce,
    QueuedTransfer, compute_queue_hash,
    flags::{read_flags, write_flags},
    merkle,
};

define_formats! {
    /// The bytes of batches that a bank may add to the history on one day of ledger time.
    #[derive(Copy)]
    pub struct Allowance {
        pub bank: BankId,
        pub daily_bytes: u64,
        pub used_bytes: u64,
    }

    /// The preimage of the state root.
    pub struct StateSummary {
        pub accounts_root: Hash,
        pub member_count: u32,
        pub members_hash: Hash,
        /// Covers the fault bound, the voter order, the retired keys and the executed motions.
        pub governance_hash: Hash,
        /// Covers the version of the rules and the state that only it has. JSON keeps the name of version 1.
        #[serde(rename = "journals_hash")]
        pub rules_hash: Hash,
        pub halt: Option<Halt>,
    }

    pub struct LeafPath {
        pub index: u32,
        pub siblings: Vec<Hash>,
    }

    /// The members in a committed state, which need not be the newest.
    pub struct MemberProof {
        pub certificate: Arc<Certificate>,
        pub state: StateSummary,
        /// Shared with the state, since a node reserves memory only for the encoded response.
        pub members: Arc<Vec<MemberRecord>>,
    }
}

/// The binary form has one byte of flags for the last two fields, so a query without a queue is that of every release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadQuery {
    pub nonce: Nonce,
    /// The bank whose accounts to return.
    #[serde(default)]
    pub bank: Option<BankId>,
    #[serde(default)]
    pub include_members: bool,
    /// Whether to return the waiting transfers of `bank`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_queue: bool,
}

/// The binary form has one byte of flags for the last two fields, as [`ReadQuery`] has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadProof {
    /// From the nonce to the marker, which is the root over `nonce_count` nonces.
    pub nonce_path: LeafPath,
    pub nonce_count: u32,
    /// From the marker to the `read_root` of the first header.
    pub marker_path: LeafPath,
    /// From the marker's block to the parent of the certified block; empty if they are the same.
    pub headers: Vec<Header>,
    pub certificate: Arc<Certificate>,
    pub state: StateSummary,
    pub accounts: Option<(BankAccounts, LeafPath)>,
    pub members: Option<Vec<MemberRecord>>,
    /// By currency, the urgent ones first, and then in ledger order. The legs of trades follow in ledger order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue: Option<Vec<QueuedTransfer>>,
}

impl ReadQuery {
    /// Returns a query for the accounts of `bank`, without the members and the queue.
    pub fn new(nonce: Nonce, bank: Option<BankId>) -> Self {
        Self { nonce, bank, include_members: false, include_queue: false }
    }
}

impl BorshSerialize for ReadQuery {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.nonce, self.bank), writer)?;
        write_flags([self.include_members, self.include_queue], writer)
    }
}

impl BorshDeserialize for ReadQuery {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (nonce, bank) = BorshDeserialize::deserialize_reader(reader)?;
        let [include_members, include_queue] = read_flags(reader)?;
        Ok(Self { nonce, bank, include_members, include_queue })
    }
}

impl BorshSerialize for ReadProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            nonce_path,
            nonce_count,
            marker_path,
            headers,
            certificate,
            state,
            accounts,
            members,
            queue,
        } = self;
        BorshSerialize::serialize(
            &(nonce_path, nonce_count, marker_path, headers, certificate, state, accounts),
            writer,
        )?;
        write_flags([members.is_some(), queue.is_some()], writer)?;
        members.iter().try_for_each(|members| BorshSerialize::serialize(members, writer))?;
        queue.iter().try_for_each(|queue| BorshSerialize::serialize(queue, writer))
    }
}

impl BorshDeserialize for ReadProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (nonce_path, nonce_count, marker_path, headers, certificate, state, accounts) =
            BorshDeserialize::deserialize_reader(reader)?;
        let [has_members, has_queue] = read_flags(reader)?;
        let members = has_members.then(|| Vec::deserialize_reader(reader)).transpose()?;
        let queue = has_queue.then(|| Vec::deserialize_reader(reader)).transpose()?;
        Ok(Self {
            nonce_path,
            nonce_count,
            marker_path,
            headers,
            certificate,
            state,
            accounts,
            members,
            queue,
        })
    }
}

impl MemberProof {
    /// Checks everything except the certificate itself.
    pub fn verify_members(&self) -> Result<(), Error> {
        ensure!(
            self.state.compute_root() == self.certificate.header.ledger.state_root
                && compute_members_hash(&self.members) == self.state.members_hash,
            InvalidProof,
            "the members are not the certified ones"
        );
        Ok(())
    }
}

impl StateSummary {
    pub fn compute_root(&self) -> Hash {
        Hash::digest_value("meridel/state/1", self)
    }
}

pub fn compute_members_hash(members: &[MemberRecord]) -> Hash {
    Hash::digest_value("meridel/members/1", members)
}

impl LeafPath {
    pub fn build(tree: &merkle::Tree, index: usize) -> Self {
        Self { index: index as u32, siblings: tree.build_path(index as u64) }
    }

    fn compute_root(&self, leaf_hash: Hash, size: u32) -> Option<Hash> {
        merkle::compute_path_root(leaf_hash, self.index.into(), size.into(), &self.siblings)
    }
}

impl ReadProof {
    /// Checks everything except the certificate itself, for callers that have verified it.
    pub fn verify_answer(&self, query: &ReadQuery) -> Result<(), Error> {
        self.verify_freshness(query.nonce)?;
        let state_root = self.certificate.header.ledger.state_root;
        ensure!(self.state.compute_root() == state_root, InvalidProof, "the state is not the certified one");
        let has_requested_accounts = match (&self.accounts, query.bank) {
            (Some((accounts, path)), Some(bank)) => {
                let root = path.compute_root(accounts.compute_leaf_hash(), self.state.member_count);
                accounts.bank == bank && root == Some(self.state.accounts_root)
            }
            (accounts, bank) => accounts.is_none() && bank.is_none(),
        };
        ensure!(has_requested_accounts, InvalidProof, "the accounts are not the requested, certified ones");
        ensure!(
            self.members.as_deref().map(compute_members_hash)
                == query.include_members.then_some(self.state.members_hash),
            InvalidProof,
            "the members are not the requested, certified ones"
        );
        let certified_hash = self.accounts.as_ref().map(|(accounts, _)| accounts.queue_hash);
        ensure!(
            self.queue
                .as_ref()
                .map(|queue| compute_queue_hash(queue.iter().map(QueuedTransfer::compute_hash)))
                == certified_hash.filter(|_| query.include_queue),
            InvalidProof,
            "the queue is not the requested, certified one"
        );
        Ok(())
    }

    fn verify_freshness(&self, nonce: Nonce) -> Result<(), Error> {
        let certified = &self.certificate.header;
        let first = self.headers.first().unwrap_or(certified);
        let read_root = self
            .nonce_path
            .compute_root(merkle::hash_leaf(&nonce.0), self.nonce_count)
            .and_then(|marker| self.marker_path.compute_root(merkle::hash_leaf(&marker.0), first.read_count));
        ensure!(read_root == Some(first.read_root), InvalidProof, "the answer does not cover nonce {nonce}");
        let children = self.headers.iter().chain([certified]).skip(1);
        ensure!(
            std::iter::zip(&self.headers, children)
                .all(|(parent, child)| parent.compute_hash() == child.parent_hash),
            InvalidProof,
            "the certified block does not descend from the block that covers nonce {nonce}"
        );
        Ok(())
    }

    /// Verifies the answer against the membership of the certificate's epoch.
    pub fn verify(&self, query: &ReadQuery, membership: &Membership) -> Result<(), Error> {
        membership.verify_commit(&self.certificate)?;
        self.verify_answer(query)
    }
}
