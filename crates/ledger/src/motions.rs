//! The effect of each kind of motion. A rejected motion changes nothing.

use std::collections::BTreeSet;

use meridel_types::{
    BankId, Controls, Currency, Decision, ExclusionCause, Genesis, KeyRole, MAX_MEMBER_COUNT, Member,
    MemberRecord, MemberStatus, MotionAction, MotionRejection, ProvenVotingKey, RuleSet, VotingKey,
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
    pub policy: &'a mut Policy,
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
                let member = self.edit_member(index);
                *match role {
                    KeyRole::Transport => &mut member.transport_key,
                    KeyRole::Payment => &mut member.payment_key,
                    KeyRole::Governance => &mut member.governance_key,
                    KeyRole::Access => &mut member.access_key,
                    KeyRole::Voting => unreachable!("validate_motion refuses the role Voting"),
                } = key.clone();
            }
            MotionAction::ChangeAddresses { bank, addresses } => {
                let index = self.find_member(*bank)?;
                self.edit_member(index).addresses = addresses.clone();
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
                self.policy.daily_bytes.insert(bank, daily_bytes);
            }
            &MotionAction::ChangeAllowance { bank: None, daily_bytes } => {
                self.policy.default_daily_bytes = daily_bytes;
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
        self.governance.find_member_index(bank).ok_or(MotionRejection::UnknownBank)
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
    fn edit_member(&mut self, index: usize) -> &mut Member {
        self.governance.is_closing = true;
        &mut self.governance.members[index].member
    }

    fn reserve_keys<'k>(&mut self, keys: impl IntoIterator<Item = &'k [u8]>) -> Result<(), MotionRejection> {
        let mut hashes = BTreeSet::new();
        let is_new = |hash| !self.governance.used_keys.contains(&hash) && hashes.insert(hash);
        require(keys.into_iter().map(hash_key).all(is_new), MotionRejection::KeyAlreadyUsed)?;
        self.governance.used_keys.extend(hashes);
        Ok(())
    }

    fn assign_voting_key(
        &mut self,
        index: usize,
        voting_key: &ProvenVotingKey,
    ) -> Result<(), MotionRejection> {
        self.reserve_keys([voting_key.key.as_bytes()])?;
        self.edit_member(index).voting_key = voting_key.clone();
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
            self.policy
                .retired_keys
                .entry(bank)
                .or_default()
                .push(RetiredKey { key, last_epoch: self.epoch });
        }
        Ok(())
    }

    fn register_member(&mut self, member: &Member) -> Result<usize, MotionRejection> {
        let members = &self.governance.members;
        let index = members.len();
        require(self.find_member(member.bank).is_err(), MotionRejection::AlreadyAMember)?;
        require(index < MAX_MEMBER_COUNT, MotionRejection::TooManyMembers)?;
        let mut aliases: BTreeSet<_> = members.iter().flat_map(|record| &record.member.aliases).collect();
        require(member.aliases.iter().all(|alias| aliases.insert(alias)), MotionRejection::AliasAlreadyUsed)?;
        self.reserve_keys(member.get_key_bytes())?;
        self.governance.members.push(MemberRecord { member: member.clone(), status: MemberStatus::Observer });
        self.governance.is_closing = true;
        self.accounts.add_member(member.bank);
        Ok(index)
    }

    fn admit_member(&mut self, member: &Member) -> Result<(), MotionRejection> {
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
        let index = match self.governance.members.iter().position(is_this_observer) {
            Some(index) => index,
            None => self.register_member(member)?,
        };
        self.governance.append_voter(index);
        Ok(())
    }

    fn readmit_member(&mut self, bank: BankId, voting_key: &ProvenVotingKey) -> Result<(), MotionRejection> {
        let index = self.find_member(bank)?;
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
        self.policy.retired_keys.remove(&bank);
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
        let keys = self.policy.retired_keys.get_mut(&bank).ok_or(MotionRejection::NoSuchKey)?;
        keys.remove(keys.iter().position(|retired| retired.key == *key).ok_or(MotionRejection::NoSuchKey)?);
        Ok(())
    }

    /// Ledger time stands still while it is ahead of the clocks. So `from_ms` matches only once they
    /// are corrected, and a motion that was never submitted cannot turn back a correct time.
    fn reset_time(&mut self, from_ms: u64, to_ms: u64) -> Result<(), MotionRejection> {
        let is_new = self.policy.next_time_ms.is_none()
            && self.policy.time_resets.iter().all(|reset| reset.from_ms != from_ms);
        require(is_new && self.time_ms == from_ms, MotionRejection::TimeMismatch)?;
        self.policy.next_time_ms = Some(to_ms);
        self.governance.is_closing = true;
        Ok(())
    }
}
