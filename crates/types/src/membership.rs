//! The voters of one epoch, the fault bound and the quorum. See docs/membership.md.

use std::{collections::BTreeMap, sync::Arc};

use crate::{BankId, Error, ErrorCode, Hash, MAX_MEMBER_COUNT, PreparedVotingKey, VoteSignature, VotingKey};

/// An index into the voters of one epoch. It has no meaning in another epoch.
pub type VoterIndex = u16;

define_formats! {
    #[derive(Copy)]
    pub struct Voter {
        pub bank: BankId,
        pub key: VotingKey,
    }

    /// The change of voters at an epoch boundary. It cannot express a change of the fault bound.
    #[derive(Default)]
    pub struct MembershipDelta {
        /// Ascending indexes into the old voters.
        pub removed: Vec<VoterIndex>,
        /// Appended after the remaining voters. A voter with a new key is removed and added.
        pub added: Vec<Voter>,
    }
}

/// Returns 3f + 1, the fewest voters that tolerate `fault_bound` liars.
pub fn compute_required_voter_count(fault_bound: u16) -> usize {
    3 * usize::from(fault_bound) + 1
}

#[derive(Debug)]
struct PreparedVoter {
    voter: Voter,
    key: PreparedVotingKey,
    hash: Hash,
}

impl PreparedVoter {
    fn new(voter: Voter) -> Result<Arc<Self>, Error> {
        let hash = Hash::digest_value("meridel/voter/1", &voter);
        Ok(Arc::new(Self { voter, key: voter.key.prepare()?, hash }))
    }
}

/// The voters of one epoch. There are always at least 3f + 1.
#[derive(Clone, Debug)]
pub struct Membership {
    chain_id: Hash,
    epoch: u64,
    fault_bound: u16,
    voters: Vec<Arc<PreparedVoter>>,
    indexes: BTreeMap<BankId, VoterIndex>,
    hash: Hash,
}

impl Membership {
    pub fn new(chain_id: Hash, epoch: u64, fault_bound: u16, voters: Vec<Voter>) -> Result<Self, Error> {
        let voters = voters.into_iter().map(PreparedVoter::new).collect::<Result<_, _>>()?;
        Self::from_prepared(chain_id, epoch, fault_bound, voters)
    }

    fn from_prepared(
        chain_id: Hash,
        epoch: u64,
        fault_bound: u16,
        voters: Vec<Arc<PreparedVoter>>,
    ) -> Result<Self, Error> {
        let required_count = compute_required_voter_count(fault_bound);
        ensure!(
            (required_count..=MAX_MEMBER_COUNT).contains(&voters.len()),
            InvalidGenesis,
            "fault_bound {fault_bound} needs {required_count} to {MAX_MEMBER_COUNT} voters, found {}",
            voters.len()
        );
        let indexes: BTreeMap<_, _> = voters.iter().map(|prepared| prepared.voter.bank).zip(0..).collect();
        ensure!(indexes.len() == voters.len(), InvalidGenesis, "a bank is listed twice among the voters");
        let voter_hashes: Vec<Hash> = voters.iter().map(|prepared| prepared.hash).collect();
        let hash = Hash::digest_value("meridel/membership/1", &(chain_id, epoch, fault_bound, voter_hashes));
        Ok(Self { chain_id, epoch, fault_bound, voters, indexes, hash })
    }

    /// Returns n - f. This is the only definition of a quorum.
    pub fn get_quorum(&self) -> usize {
        self.voters.len() - usize::from(self.fault_bound)
    }

    pub fn get_chain_id(&self) -> Hash {
        self.chain_id
    }

    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    pub fn get_fault_bound(&self) -> u16 {
        self.fault_bound
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    pub fn get_voter_count(&self) -> usize {
        self.voters.len()
    }

    /// Returns how many more exclusions fit before one is refused and the ledger halts.
    pub fn get_exclusions_left(&self) -> usize {
        self.voters.len() - compute_required_voter_count(self.fault_bound)
    }

    pub fn get_voters(&self) -> impl ExactSizeIterator<Item = &Voter> {
        self.voters.iter().map(|prepared| &prepared.voter)
    }

    pub fn get_voter(&self, index: VoterIndex) -> Option<&Voter> {
        self.voters.get(usize::from(index)).map(|prepared| &prepared.voter)
    }

    pub fn find_index(&self, bank: BankId) -> Option<VoterIndex> {
        self.indexes.get(&bank).copied()
    }

    pub(crate) fn get_key(&self, index: VoterIndex) -> Result<&PreparedVotingKey, Error> {
        self.voters.get(usize::from(index)).map(|prepared| &prepared.key).ok_or_else(|| {
            ErrorCode::InvalidCertificate.with(format!("epoch {} has no voter {index}", self.epoch))
        })
    }

    #[must_use]
    pub fn verify_signature(&self, index: VoterIndex, digest: &Hash, signature: &VoteSignature) -> bool {
        self.get_key(index).is_ok_and(|key| key.verify(digest, signature))
    }

    /// Returns the next epoch's membership, with the same fault bound.
    pub fn apply_delta(&self, delta: &MembershipDelta) -> Result<Self, Error> {
        ensure!(
            delta.removed.is_sorted_by(|left, right| left < right)
                && delta.removed.iter().all(|&index| usize::from(index) < self.voters.len())
                && delta.added.len() <= MAX_MEMBER_COUNT,
            InvalidEpochLink,
            "the delta does not list ascending voter indexes of epoch {}",
            self.epoch
        );
        let mut voters: Vec<_> = std::iter::zip(0.., &self.voters)
            .filter(|(index, _)| delta.removed.binary_search(index).is_err())
            .map(|(_, prepared)| Arc::clone(prepared))
            .collect();
        for voter in &delta.added {
            voters.push(PreparedVoter::new(*voter)?);
        }
        Self::from_prepared(self.chain_id, self.epoch + 1, self.fault_bound, voters)
            .map_err(|error| ErrorCode::InvalidEpochLink.with(error.message))
    }
}
