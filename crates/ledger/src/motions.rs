//! The effect of each kind of motion. A rejected motion changes nothing.

use std::{collections::BTreeSet, sync::Arc};

use borsh::BorshSerialize;
use meridel_types::{
    BankId, Controls, Currency, Decision, ExclusionCause, Genesis, KeyRole, MAX_MEMBER_LIST_BYTES,
    MAX_VOTER_COUNT, Member, MemberRecord, MemberStatus, MotionAction, MotionRejection, ProvenVotingKey,
    RuleSet, VotingKey,
};

use crate::{
    accounts::Accounts,
    governance::{Governance, hash_key},
    policy::{Policy, RetiredKey},
};

fn require(condition: bool, rejection: MotionRejection) -> Result<(), MotionRejection> {
    condition.then_some(()).ok_or(rejection)
}

pub(crate) struct MotionExecutor<'a> {
    pub genesis: &'a Genesis,
    pub governance: &'a mut Governance,
    /// Shared, since most motions leave it unchanged, and it can have an allowance for each member.
    pub policy: &'a mut Arc<Policy>,
    pub accounts: &'a mut Accounts,
    pub position: u64,
    pub epoch: u64,
    pub time_ms: u64,
    pub rule_set: RuleSet,
}

impl MotionExecutor<'_> {
    /// Applies an action that passed `validate_motion`.
    pub fn apply_action(mut self, action: &MotionAction) -> Result<Decision, MotionRejection> {
        match action {
            &MotionAction::Exclude { bank } => {
                self.require_unrefused_voter(bank)?;
                return Ok(self.governance.exclude_voter(bank, ExclusionCause::Motion, self.position));
            }
            &MotionAction::WithdrawExclusion { bank } => {
                let cause = self.governance.find_refusal(bank).map(|refusal| refusal.cause);
                require(cause == Some(ExclusionCause::Motion), MotionRejection::NoSuchRefusal)?;
                self.governance.withdraw_refusal(bank);
            }
            MotionAction::Register { member } => _ = self.register_member(member)?,
            MotionAction::Admit { member } => self.admit_member(member)?,
            MotionAction::Readmit { bank, voting_key } => self.readmit_member(*bank, voting_key)?,
            MotionAction::ReplaceVotingKey { bank, voting_key }
            | MotionAction::ReplaceVotingKeyInEpoch { bank, voting_key, .. } => {
                self.replace_voting_key(*bank, voting_key)?
            }
            MotionAction::DeclareKeyStolen { bank, key, replacement } => {
                self.declare_key_stolen(*bank, key, replacement.as_deref())?;
            }
            MotionAction::ReplaceKey { bank, role, key } => {
                let index = self.find_member(*bank)?;
                self.reserve_keys([&key.key.0[..]])?;
                self.edit_member(index, |member| {
                    *match role {
                        KeyRole::Transport => &mut member.transport_key,
                        KeyRole::Payment => &mut member.payment_key,
                        KeyRole::Governance => &mut member.governance_key,
                        KeyRole::Access => &mut member.access_key,
                        KeyRole::Voting => unreachable!("validate_motion refuses the role Voting"),
                    } = key.clone();
                });
            }
            MotionAction::ChangeAddresses { bank, addresses } => {
                let index = self.find_member(*bank)?;
                require(addresses.has_node() || self.is_observer(index), MotionRejection::AlreadyAVoter)?;
                self.require_list_capacity(addresses)?;
                self.edit_member(index, |member| member.addresses = addresses.clone());
            }
            &MotionAction::Fund { bank, currency, amount } => {
                let index = self.find_account_owner(bank, currency)?;
                self.accounts.fund_account(index, currency, amount)?;
            }
            &MotionAction::ChangeLimit { bank, currency, credit_limit } => {
                let index = self.find_account_owner(bank, currency)?;
                self.accounts.open_account(index, currency).credit_limit = credit_limit;
            }
            &MotionAction::ChangeAllowance { bank: Some(bank), daily_bytes } => {
                self.find_member(bank)?;
                Arc::make_mut(self.policy).daily_bytes.insert(bank, daily_bytes);
            }
            &MotionAction::ChangeAllowance { bank: None, daily_bytes } => {
                Arc::make_mut(self.policy).default_daily_bytes = daily_bytes;
            }
            &MotionAction::ResetTime { from_ms, to_ms } => self.reset_time(from_ms, to_ms)?,
            &MotionAction::Freeze { bank } => self.edit_controls(bank)?.freeze_position = Some(self.position),
            &MotionAction::Unfreeze { bank, .. } => self.edit_controls(bank)?.freeze_position = None,
            &MotionAction::Suspend { bank } => self.edit_controls(bank)?.is_suspended = true,
            &MotionAction::Reinstate { bank } => self.edit_controls(bank)?.is_suspended = false,
            MotionAction::UpgradeRules { .. } => unreachable!("execute_motion handles an upgrade"),
        }
        Ok(Decision::Applied { excluded: self.governance.apply_refused_exclusions(self.position) })
    }

    fn find_member(&self, bank: BankId) -> Result<usize, MotionRejection> {
        self.governance.members.find_index(bank).ok_or(MotionRejection::UnknownBank)
    }

    fn edit_controls(&mut self, bank: BankId) -> Result<&mut Controls, MotionRejection> {
        let index = self.find_member(bank)?;
        Ok(self.accounts.edit_controls(index))
    }

    fn find_account_owner(&self, bank: BankId, currency: Currency) -> Result<usize, MotionRejection> {
        self.genesis.find_exponent(currency).ok_or(MotionRejection::UnknownCurrency)?;
        self.find_member(bank)
    }

    fn require_unrefused_voter(&self, bank: BankId) -> Result<usize, MotionRejection> {
        let index = self.find_member(bank)?;
        require(self.governance.members[index].status == MemberStatus::Voter, MotionRejection::NotAVoter)?;
        require(self.governance.find_refusal(bank).is_none(), MotionRejection::AlreadyRefused)?;
        Ok(index)
    }

    /// Returns the index of a member whose voting key can be replaced.
    fn find_voting_key_owner(&self, bank: BankId) -> Result<usize, MotionRejection> {
        let index = self.find_member(bank)?;
        if self.rule_set.updates_observers && self.is_observer(index) {
            Ok(index)
        } else {
            self.require_unrefused_voter(bank)
        }
    }

    fn is_observer(&self, index: usize) -> bool {
        self.governance.members[index].status == MemberStatus::Observer
    }

    /// Every change of a member closes the epoch, so keys and addresses are constant within one.
    fn edit_member(&mut self, index: usize, edit: impl FnOnce(&mut Member)) {
        self.governance.is_closing = true;
        self.governance.members.edit_record(index, |record| edit(&mut record.member));
    }

    fn reserve_keys<'k>(&mut self, keys: impl IntoIterator<Item = &'k [u8]>) -> Result<(), MotionRejection> {
        let mut hashes = BTreeSet::new();
        let is_new = |hash| !self.governance.used_keys.contains(&hash) && hashes.insert(hash);
        require(keys.into_iter().map(hash_key).all(is_new), MotionRejection::KeyAlreadyUsed)?;
        Arc::make_mut(&mut self.governance.used_keys).extend(hashes);
        Ok(())
    }

    fn assign_voting_key(
        &mut self,
        index: usize,
        voting_key: &ProvenVotingKey,
    ) -> Result<(), MotionRejection> {
        self.reserve_keys([voting_key.key.as_bytes()])?;
        self.edit_member(index, |member| member.voting_key = voting_key.clone());
        if !self.is_observer(index) {
            self.governance.append_voter(index);
        }
        Ok(())
    }

    fn replace_voting_key(
        &mut self,
        bank: BankId,
        voting_key: &ProvenVotingKey,
    ) -> Result<(), MotionRejection> {
        let index = self.find_voting_key_owner(bank)?;
        let key = self.governance.members[index].member.voting_key.key;
        self.assign_voting_key(index, voting_key)?;
        // An observer's key has never voted, so no proof under it may count after an admission.
        if !self.is_observer(index) {
            Arc::make_mut(self.policy)
                .retired_keys
                .entry(bank)
                .or_default()
                .push(RetiredKey { key, last_epoch: self.epoch });
        }
        Ok(())
    }

    fn require_list_capacity(&self, addition: &impl BorshSerialize) -> Result<(), MotionRejection> {
        let byte_count =
            borsh::object_length(addition).map(|count| self.governance.members.get_encoded_length() + count);
        require(byte_count.is_ok_and(|count| count < MAX_MEMBER_LIST_BYTES), MotionRejection::TooManyMembers)
    }

    /// Only the newest rules have enough members to reach this limit.
    fn require_voter_capacity(&self, bank: BankId) -> Result<(), MotionRejection> {
        let voters = &self.governance.voters;
        let has_capacity = voters.len() < MAX_VOTER_COUNT || voters.iter().any(|voter| voter.bank == bank);
        require(has_capacity, MotionRejection::TooManyMembers)
    }

    fn register_member(&mut self, member: &Member) -> Result<usize, MotionRejection> {
        let members = &self.governance.members;
        let index = members.len();
        require(self.find_member(member.bank).is_err(), MotionRejection::AlreadyAMember)?;
        require(index < self.rule_set.max_member_count, MotionRejection::TooManyMembers)?;
        self.require_list_capacity(member)?;
        let mut aliases = BTreeSet::new();
        let are_new = member.aliases.iter().all(|alias| !members.has_alias(alias) && aliases.insert(alias));
        require(are_new, MotionRejection::AliasAlreadyUsed)?;
        self.reserve_keys(member.get_key_bytes())?;
        self.governance
            .members
            .push_record(MemberRecord { member: member.clone(), status: MemberStatus::Observer });
        self.governance.is_closing = true;
        self.accounts.add_member(member.bank);
        Ok(index)
    }

    fn admit_member(&mut self, member: &Member) -> Result<(), MotionRejection> {
        self.require_voter_capacity(member.bank)?;
        // Motions may have replaced keys or addresses since the registration. The record in force stays.
        let has_registered_keys =
            member.get_key_bytes().all(|key| self.governance.used_keys.contains(&hash_key(key)));
        let is_earlier_record = |current: &Member| {
            self.rule_set.updates_observers
                && has_registered_keys
                && (current.bank, &current.aliases) == (member.bank, &member.aliases)
        };
        let is_this_observer = |record: &MemberRecord| {
            record.status == MemberStatus::Observer
                && (record.member == *member || is_earlier_record(&record.member))
        };
        let members = &self.governance.members;
        let index = match members.find_index(member.bank).filter(|&index| is_this_observer(&members[index])) {
            Some(index) => index,
            None => self.register_member(member)?,
        };
        if !self.governance.members[index].member.has_node() {
            self.require_list_capacity(&member.addresses)?;
            self.edit_member(index, |current| current.addresses = member.addresses.clone());
        }
        self.governance.append_voter(index);
        Ok(())
    }

    fn readmit_member(&mut self, bank: BankId, voting_key: &ProvenVotingKey) -> Result<(), MotionRejection> {
        let index = self.find_member(bank)?;
        self.require_voter_capacity(bank)?;
        match self.governance.members[index].status {
            MemberStatus::Voter if self.governance.find_refusal(bank).is_none() => {
                return Err(MotionRejection::AlreadyAVoter);
            }
            MemberStatus::Observer => return Err(MotionRejection::NoSuchRefusal),
            MemberStatus::Voter | MemberStatus::Excluded { .. } => {}
        }
        self.assign_voting_key(index, voting_key)?;
        self.governance.withdraw_refusal(bank);
        // Otherwise the proof that excluded the bank would count again.
        Arc::make_mut(self.policy).retired_keys.remove(&bank);
        Ok(())
    }

    fn declare_key_stolen(
        &mut self,
        bank: BankId,
        key: &VotingKey,
        replacement: Option<&ProvenVotingKey>,
    ) -> Result<(), MotionRejection> {
        if let Some(replacement) = replacement {
            let index = self.find_voting_key_owner(bank)?;
            require(
                self.governance.members[index].member.voting_key.key == *key,
                MotionRejection::NoSuchKey,
            )?;
            return self.assign_voting_key(index, replacement);
        }
        self.find_member(bank)?;
        let keys =
            Arc::make_mut(self.policy).retired_keys.get_mut(&bank).ok_or(MotionRejection::NoSuchKey)?;
        keys.remove(keys.iter().position(|retired| retired.key == *key).ok_or(MotionRejection::NoSuchKey)?);
        Ok(())
    }

    /// Ledger time stands still while it is ahead of the clocks. So `from_ms` matches only once they
    /// are corrected, and a motion that was never submitted cannot turn back a correct time.
    fn reset_time(&mut self, from_ms: u64, to_ms: u64) -> Result<(), MotionRejection> {
        let is_new = self.policy.next_time_ms.is_none()
            && self.policy.time_resets.iter().all(|reset| reset.from_ms != from_ms);
        require(is_new && self.time_ms == from_ms, MotionRejection::TimeMismatch)?;
        Arc::make_mut(self.policy).next_time_ms = Some(to_ms);
        self.governance.is_closing = true;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::{
        SignatureScheme,
        testing::{TestConsortium, build_test_member, derive_secrets},
    };

    use super::*;

    /// Applies `build_action` to a new member, in a ledger that copies of its first member fill to these counts.
    fn apply_action(
        version: u8,
        (member_count, voter_count, alias_count): (usize, usize, usize),
        build_action: fn(Box<Member>) -> MotionAction,
    ) -> Result<Decision, MotionRejection> {
        let genesis = TestConsortium::new(4, 1).genesis;
        let mut governance = Governance::new(&genesis, &genesis.build_membership().unwrap());
        let mut record = governance.members[0].clone();
        record.member.aliases = vec!["a".repeat(70); alias_count];
        (4..member_count).for_each(|_| governance.members.push_record(record.clone()));
        governance.voters.resize(voter_count, governance.voters[0]);
        let executor = MotionExecutor {
            genesis: &genesis,
            governance: &mut governance,
            policy: &mut Arc::default(),
            accounts: &mut Accounts::default(),
            position: 0,
            epoch: 0,
            time_ms: 0,
            rule_set: RuleSet::from_version(version),
        };
        let member = build_test_member(&derive_secrets(4, 0, SignatureScheme::Ed25519));
        executor.apply_action(&build_action(Box::new(member)))
    }

    #[test]
    fn members_voters_and_the_bytes_of_their_list_are_limited() {
        let register: fn(_) -> _ = |member| MotionAction::Register { member };
        let admit: fn(_) -> _ = |member| MotionAction::Admit { member };
        for (version, counts, build_action, is_applied) in [
            (3, (4_095, 4, 16), register, true),
            (3, (4_096, 4, 0), register, false),
            (4, (9_999, 4_096, 0), register, true),
            (4, (10_000, 4, 0), register, false),
            (4, (9_000, 4, 16), register, false),
            (4, (5_000, 4_095, 0), admit, true),
            (4, (5_000, 4_096, 0), admit, false),
        ] {
            let expected_rejection = (!is_applied).then_some(MotionRejection::TooManyMembers);
            assert_eq!(
                apply_action(version, counts, build_action).err(),
                expected_rejection,
                "{version} {counts:?}"
            );
        }
    }
}
