//! The members, exclusions and the halt. See docs/membership.md; tested in tests/governance.rs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    BankId, Decision, ExclusionCause, Genesis, Halt, Hash, MemberRecord, MemberStatus, Membership,
    MembershipDelta, Refusal, Voter, compute_required_voter_count,
};

use crate::{member_list::MemberList, motion_records::MotionRecords};

/// Everything that proofs and motions change, apart from the accounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Governance {
    /// Copied from genesis. Nothing writes it.
    fault_bound: u16,
    /// In order of registration. No member is ever removed, so indexes are stable.
    pub members: MemberList,
    /// The voters of the next epoch. They differ from those in force only while `is_closing`.
    pub voters: Vec<Voter>,
    /// The hashes of all keys ever registered. Shared, because most motions add none.
    pub used_keys: Arc<BTreeSet<Hash>>,
    /// From rules version 5 on, it gets no freeze or unfreeze.
    pub executed_motions: MotionRecords,
    /// The ledger is halted while there is one.
    pub refusals: Vec<Refusal>,
    pub is_closing: bool,
}

pub(crate) fn hash_key(key: &[u8]) -> Hash {
    Hash::digest_parts(&[key])
}

impl Governance {
    pub fn new(genesis: &Genesis, membership: &Membership) -> Self {
        let members = genesis.members.iter();
        Self {
            fault_bound: genesis.fault_bound,
            members: MemberList::new(
                members
                    .clone()
                    .map(|member| MemberRecord { member: member.clone(), status: MemberStatus::Voter })
                    .collect(),
            ),
            voters: membership.get_voters().copied().collect(),
            used_keys: Arc::new(members.flat_map(|member| member.get_key_bytes().map(hash_key)).collect()),
            executed_motions: BTreeMap::new(),
            refusals: Vec::new(),
            is_closing: false,
        }
    }

    /// Hashes what the member list and the halt, which the state root covers separately, leave out.
    pub fn compute_hash(&self) -> Hash {
        let fields =
            (self.fault_bound, &self.voters, &self.used_keys, &self.executed_motions, self.is_closing);
        Hash::digest_value("meridel/governance/1", &fields)
    }

    pub fn get_halt(&self) -> Option<Halt> {
        (!self.refusals.is_empty()).then(|| Halt { refusals: self.refusals.clone() })
    }

    pub fn find_refusal(&self, bank: BankId) -> Option<&Refusal> {
        self.refusals.iter().find(|refusal| refusal.bank == bank)
    }

    fn has_capacity_for_exclusions(&self, exclusion_count: usize) -> bool {
        self.voters.len() >= compute_required_voter_count(self.fault_bound) + exclusion_count
    }

    /// Excludes the voter `bank` at the next boundary, or halts if fewer than 3f + 1 would remain.
    /// Either replaces an earlier refusal of `bank`.
    ///
    /// Rule: docs/membership.md#the-halt. Test: `the_fault_bound_never_shrinks` in tests/governance.rs.
    pub fn exclude_voter(&mut self, bank: BankId, cause: ExclusionCause, position: u64) -> Decision {
        self.refusals.retain(|refusal| refusal.bank != bank);
        if self.has_capacity_for_exclusions(1) {
            self.remove_voter(bank, position);
            return Decision::Applied { excluded: vec![bank] };
        }
        let refusal = Refusal {
            bank,
            cause,
            position,
            voter_count: self.voters.len() as u16,
            fault_bound: self.fault_bound,
            required_count: compute_required_voter_count(self.fault_bound) as u16,
        };
        self.refusals.push(refusal);
        Decision::Refused(refusal)
    }

    /// Ends the halt if every refused exclusion fits, and returns the banks that this excludes.
    pub fn apply_refused_exclusions(&mut self, position: u64) -> Vec<BankId> {
        if !self.has_capacity_for_exclusions(self.refusals.len()) {
            return Vec::new();
        }
        let banks: Vec<_> = self.refusals.drain(..).map(|refusal| refusal.bank).collect();
        for &bank in &banks {
            self.remove_voter(bank, position);
        }
        banks
    }

    /// Drops the refusal of `bank`, if there is one. The end of a halt closes the epoch.
    pub fn withdraw_refusal(&mut self, bank: BankId) {
        self.refusals.retain(|refusal| refusal.bank != bank);
        self.is_closing |= self.refusals.is_empty();
    }

    fn remove_voter(&mut self, bank: BankId, position: u64) {
        self.voters.retain(|voter| voter.bank != bank);
        if let Some(index) = self.members.find_index(bank) {
            self.members.edit_record(index, |record| record.status = MemberStatus::Excluded { position });
        }
        self.is_closing = true;
    }

    /// Makes the member the last voter, under the voting key in its record.
    pub fn append_voter(&mut self, member_index: usize) {
        self.members.edit_record(member_index, |record| record.status = MemberStatus::Voter);
        let member = &self.members[member_index].member;
        self.voters.retain(|voter| voter.bank != member.bank);
        self.voters.push(Voter { bank: member.bank, key: member.voting_key.key });
        self.is_closing = true;
    }

    /// Returns the change from `membership` to `voters`, which are only ever removed or appended.
    pub fn compute_delta(&self, membership: &Membership) -> MembershipDelta {
        let mut remaining = self.voters.iter().copied().peekable();
        let removed = std::iter::zip(0.., membership.get_voters())
            .filter(|(_, voter)| remaining.next_if_eq(voter).is_none())
            .map(|(index, _)| index)
            .collect();
        MembershipDelta { removed, added: remaining.collect() }
    }
}
