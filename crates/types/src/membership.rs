//! The voters of one epoch, the fault bound and the quorum. See docs/membership.md.

use std::{collections::BTreeMap, sync::Arc};

use crate::{
    BankId, Error, ErrorCode, Hash, MAX_VOTER_COUNT, PreparedVotingKey, SignatureScheme, SignerSet,
    VoteSignature, VotingKey, primitives::bls::KeyPoint,
};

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
    /// The sum of all keys, under BLS.
    key_sum: Option<Box<KeyPoint>>,
}

/// Returns `None` if there is no key, or if one is not a BLS key.
fn sum_keys<'a>(mut keys: impl Iterator<Item = Option<&'a PreparedVotingKey>>) -> Option<KeyPoint> {
    let mut sum = *keys.next()??.as_bls()?;
    for key in keys {
        sum.add(key?.as_bls()?);
    }
    Some(sum)
}

impl Membership {
    pub fn new(chain_id: Hash, epoch: u64, fault_bound: u16, voters: Vec<Voter>) -> Result<Self, Error> {
        let voters: Vec<_> = voters.into_iter().map(PreparedVoter::new).collect::<Result<_, _>>()?;
        let key_sum = sum_keys(voters.iter().map(|prepared| Some(&prepared.key))).map(Box::new);
        Self::from_prepared(chain_id, epoch, fault_bound, voters, key_sum)
    }

    fn from_prepared(
        chain_id: Hash,
        epoch: u64,
        fault_bound: u16,
        voters: Vec<Arc<PreparedVoter>>,
        key_sum: Option<Box<KeyPoint>>,
    ) -> Result<Self, Error> {
        let required_count = compute_required_voter_count(fault_bound);
        ensure!(
            (required_count..=MAX_VOTER_COUNT).contains(&voters.len()),
            InvalidGenesis,
            "fault_bound {fault_bound} needs {required_count} to {MAX_VOTER_COUNT} voters, found {}",
            voters.len()
        );
        let scheme = voters[0].voter.key.get_scheme();
        let has_one_scheme = voters.iter().all(|prepared| prepared.voter.key.get_scheme() == scheme);
        ensure!(has_one_scheme, InvalidGenesis, "the voting keys are of different signature schemes");
        let indexes: BTreeMap<_, _> = voters.iter().map(|prepared| prepared.voter.bank).zip(0..).collect();
        ensure!(indexes.len() == voters.len(), InvalidGenesis, "a bank is listed twice among the voters");
        let voter_hashes: Vec<Hash> = voters.iter().map(|prepared| prepared.hash).collect();
        let hash = Hash::digest_value("meridel/membership/1", &(chain_id, epoch, fault_bound, voter_hashes));
        Ok(Self { chain_id, epoch, fault_bound, voters, indexes, hash, key_sum })
    }

    /// Returns n - f. This is the only definition of a quorum.
    ///
    /// Rule: docs/membership.md#choosing-f. Test: tests/properties/certificates.rs.
    pub fn get_quorum(&self) -> usize {
        self.voters.len() - usize::from(self.fault_bound)
    }

    /// Returns n - 2f, the least number of voters that include an honest one whenever the ledger is safe.
    pub fn get_witness_count(&self) -> usize {
        self.get_quorum() - usize::from(self.get_fault_bound())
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

    pub fn get_scheme(&self) -> SignatureScheme {
        self.voters[0].voter.key.get_scheme()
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

    pub(crate) fn get_key(&self, index: VoterIndex) -> Option<&PreparedVotingKey> {
        self.voters.get(usize::from(index)).map(|prepared| &prepared.key)
    }

    /// Returns the sum of the BLS keys of `signers`, or `None` if it is empty or names no voter.
    pub(crate) fn sum_bls_keys(&self, signers: &SignerSet) -> Option<KeyPoint> {
        if 2 * signers.count() <= self.voters.len() {
            return sum_keys(signers.iter().map(|index| self.get_key(index)));
        }
        // A quorum is most of the voters, so it is cheaper to subtract the others from the total.
        self.get_key(signers.iter().last()?)?;
        let mut sum = *self.key_sum.as_deref()?;
        for (_, prepared) in std::iter::zip(0.., &self.voters).filter(|(index, _)| !signers.contains(*index))
        {
            sum.subtract(prepared.key.as_bls()?);
        }
        Some(sum)
    }

    #[must_use]
    pub fn verify_signature(&self, index: VoterIndex, digest: &Hash, signature: &VoteSignature) -> bool {
        self.get_key(index).is_some_and(|key| key.verify(digest, signature))
    }

    /// Returns the next epoch's membership, with the same fault bound.
    pub fn apply_delta(&self, delta: &MembershipDelta) -> Result<Self, Error> {
        ensure!(
            delta.removed.is_sorted_by(|left, right| left < right)
                && delta.removed.iter().all(|&index| usize::from(index) < self.voters.len())
                && delta.added.len() <= MAX_VOTER_COUNT,
            InvalidEpochLink,
            "the delta does not list ascending voter indexes of epoch {}",
            self.epoch
        );
        let scheme = self.get_scheme();
        let has_same_scheme = delta.added.iter().all(|voter| voter.key.get_scheme() == scheme);
        ensure!(has_same_scheme, InvalidEpochLink, "the delta adds a key that is not of the scheme {scheme}");
        ensure!(self.epoch < u64::MAX, InvalidEpochLink, "epoch {} has no successor", self.epoch);
        self.build_successor(delta).map_err(|error| ErrorCode::InvalidEpochLink.with(error.message))
    }

    fn build_successor(&self, delta: &MembershipDelta) -> Result<Self, Error> {
        let mut key_sum = self.key_sum.clone();
        let mut voters = Vec::with_capacity(self.voters.len() + delta.added.len());
        for (index, prepared) in std::iter::zip(0.., &self.voters) {
            if delta.removed.binary_search(&index).is_err() {
                voters.push(Arc::clone(prepared));
            } else if let (Some(sum), Some(key)) = (&mut key_sum, prepared.key.as_bls()) {
                sum.subtract(key);
            }
        }
        for voter in &delta.added {
            let prepared = PreparedVoter::new(*voter)?;
            if let (Some(sum), Some(key)) = (&mut key_sum, prepared.key.as_bls()) {
                sum.add(key);
            }
            voters.push(prepared);
        }
        Self::from_prepared(self.chain_id, self.epoch + 1, self.fault_bound, voters, key_sum)
    }
}
