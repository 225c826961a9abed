//! Proofs, motions, exclusions and the halt.

use std::collections::BTreeSet;

use meridel_types::{
    BankId, Decision, EquivocationProof, ExclusionCause, KeyRole, Member, Motion, MotionAction, Nonce,
    Outcome, ProvenVotingKey, RULES_VERSION, Refusal, SignedMotion, SignedStatement, Statement, VotingKey,
};

use crate::{Event, Findings, Key, KeyUse, Reference, keys::UseKind, require};

impl Reference {
    pub(crate) fn check_proof(&self, proof: &EquivocationProof, findings: &mut Findings) {
        let (first, second) = (proof.first.statement, proof.second.statement);
        let is_signed_with = |key: &VotingKey| {
            key.prepare().is_ok_and(|key| {
                let is_signed = |signed: &SignedStatement| {
                    key.verify(&signed.statement.compute_digest(), &signed.signature)
                };
                is_signed(&proof.first) && is_signed(&proof.second)
            })
        };
        let current_key = self.members.get(&proof.offender).map(|member| &member.voting_key.key);
        let key_in_force = self.voters_in_force.get(&proof.offender);
        let has_key = if !self.get_rule_set().has_policy {
            key_in_force.is_some_and(is_signed_with)
        } else {
            let retired = self
                .retired_keys
                .iter()
                .find(|(bank, _, last_epoch)| *bank == proof.offender && *last_epoch >= first.epoch);
            let is_retired = retired.is_some_and(|(_, key, _)| is_signed_with(key));
            findings.record_if(is_retired, Event::ProofByRetiredKey);
            (key_in_force.is_some() || self.next_voters.contains(&proof.offender))
                && (is_retired || current_key.is_some_and(is_signed_with))
        };
        let is_valid = first.chain_id == self.chain_id
            && first.block_hash != second.block_hash
            && first == Statement { block_hash: first.block_hash, ..second }
            && has_key;
        require!(
            findings,
            is_valid,
            Exclusion,
            "position {} holds no valid proof against {}",
            self.size,
            proof.offender
        );
    }

    pub(crate) fn check_motion(&self, signed: &SignedMotion, time_ms: u64, findings: &mut Findings) {
        let position = self.size;
        if let MotionAction::UpgradeRules { .. } = signed.motion.action {
            let motion = Motion {
                version: 1,
                chain_id: self.chain_id,
                nonce: Nonce([0; 16]),
                expires_at_ms: 0,
                note: String::new(),
                action: MotionAction::UpgradeRules { version: self.rules_version.saturating_add(1) },
            };
            let is_valid = self.rules_version < RULES_VERSION
                && *signed == SignedMotion { motion, approvals: Vec::new() };
            return require!(
                findings,
                is_valid,
                Admission,
                "position {position} holds an invalid upgrade of the rules"
            );
        }
        let needs_rules_2 = signed.motion.version > 1
            || matches!(
                signed.motion.action,
                MotionAction::ChangeAllowance { .. }
                    | MotionAction::DeclareKeyStolen { .. }
                    | MotionAction::ResetTime { .. }
            );
        require!(
            findings,
            self.get_rule_set().has_policy || !needs_rules_2,
            Admission,
            "the motion at position {position} needs rules 2"
        );
        if let MotionAction::ReplaceVotingKeyInEpoch { epoch, .. } = signed.motion.action {
            require!(
                findings,
                self.get_rule_set().has_epoch_limited_motions && epoch == self.epoch && !self.is_closing(),
                Admission,
                "the motion at position {position} needs rules 3 and an open epoch {epoch}"
            );
        }
        let lacks_node = match &signed.motion.action {
            MotionAction::Register { member } | MotionAction::Admit { member } => {
                member.addresses.peer.is_empty()
            }
            MotionAction::ChangeAddresses { addresses, .. } => addresses.peer.is_empty(),
            _ => false,
        };
        require!(
            findings,
            !lacks_node
                || (self.get_rule_set().has_members_without_nodes
                    && !matches!(signed.motion.action, MotionAction::Admit { .. })),
            Admission,
            "the motion at position {position} has no addresses, which needs rules 4 and a member without a vote"
        );
        let is_control = matches!(
            signed.motion.action,
            MotionAction::Freeze { .. }
                | MotionAction::Unfreeze { .. }
                | MotionAction::Suspend { .. }
                | MotionAction::Reinstate { .. }
        );
        require!(
            findings,
            self.get_rule_set().has_controls || !is_control,
            Admission,
            "the motion at position {position} needs rules 4"
        );
        match signed.motion.action {
            MotionAction::Freeze { bank } | MotionAction::Unfreeze { bank, .. } => {
                self.check_own_motion(signed, bank, time_ms, findings)
            }
            _ => self.check_quorum(signed, findings),
        }
        let is_current = time_ms <= signed.motion.expires_at_ms
            && (signed.motion.version > 1 || self.upgrade_time_ms <= signed.motion.expires_at_ms);
        require!(findings, is_current, LedgerTime, "the motion at position {position} has expired");
    }

    fn check_quorum(&self, signed: &SignedMotion, findings: &mut Findings) {
        let (position, digest) = (self.size, signed.motion.compute_digest());
        let valid_approvals = signed.approvals.iter().filter(|approval| {
            self.voters_in_force.contains_key(&approval.bank)
                && self.members[&approval.bank].governance_key.key.verify(&digest, &approval.signature)
        });
        let approval_count = valid_approvals.map(|approval| approval.bank).collect::<BTreeSet<_>>().len();
        let quorum = self.voters_in_force.len().saturating_sub(self.fault_bound);
        require!(
            findings,
            approval_count >= quorum && signed.motion.chain_id == self.chain_id,
            Admission,
            "the motion at position {position} has {approval_count} approvals, expected {quorum} for this chain"
        );
    }

    pub(crate) fn apply_proof(
        &mut self,
        proof: &EquivocationProof,
        decision: &Decision,
        findings: &mut Findings,
    ) {
        self.check_proof(proof, findings);
        findings.record_if(self.has_capacity(1), Event::ExclusionByProof);
        self.apply_exclusion(proof.offender, ExclusionCause::Proof, decision, findings);
    }

    /// The ledger's own tests cover the reasons for a rejection. Here it must only have no effect.
    pub(crate) fn apply_motion(
        &mut self,
        signed: &SignedMotion,
        decision: &Decision,
        findings: &mut Findings,
    ) {
        self.check_motion(signed, self.time_ms, findings);
        let (position, action) = (self.size, &signed.motion.action);
        let key = Key::from_hash(signed.motion.compute_digest());
        findings.key_uses.push(KeyUse { key, position, kind: UseKind::Item });
        let is_rejected =
            matches!(decision, Decision::Rejected(_)) && !matches!(action, MotionAction::UpgradeRules { .. });
        if let &MotionAction::Exclude { bank } = action
            && (self.is_unrefused_voter(bank) || !is_rejected)
        {
            findings.record_if(self.has_capacity(1), Event::ExclusionByMotion);
            return self.apply_exclusion(bank, ExclusionCause::Motion, decision, findings);
        }
        if is_rejected {
            return findings.events.push(Event::MotionRejected);
        }
        let was_halted = self.is_halted();
        self.apply_action(action, findings);
        let fits = self.has_capacity(self.state.refused.len());
        let expected =
            Decision::Applied { excluded: if fits { self.state.refused.clone() } else { Vec::new() } };
        require!(
            findings,
            *decision == expected,
            Halt,
            "position {position} has {decision:?}, expected {expected:?}"
        );
        self.follow_decision(decision);
        if was_halted && !self.is_halted() {
            self.mark_closing();
            findings.events.push(match action {
                MotionAction::Readmit { .. } => Event::HaltEndedByReadmission,
                MotionAction::WithdrawExclusion { .. } => Event::HaltEndedByWithdrawal,
                _ => Event::HaltEndedByAdmission,
            });
        }
    }

    fn has_capacity(&self, exclusion_count: usize) -> bool {
        self.next_voters.len() > 3 * self.fault_bound + exclusion_count
    }

    fn is_unrefused_voter(&self, bank: BankId) -> bool {
        self.next_voters.contains(&bank) && !self.state.refused.contains(&bank)
    }

    fn is_refused_by_motion(&self, bank: BankId) -> bool {
        self.state.refused.contains(&bank) && self.refusal_causes.get(&bank) == Some(&ExclusionCause::Motion)
    }

    fn mark_closing(&mut self) {
        self.closing_time_ms = Some(self.time_ms);
    }

    fn apply_exclusion(
        &mut self,
        bank: BankId,
        cause: ExclusionCause,
        decision: &Decision,
        findings: &mut Findings,
    ) {
        let position = self.size;
        let replaces_motion = self.get_rule_set().proof_replaces_refusal
            && cause == ExclusionCause::Proof
            && self.is_refused_by_motion(bank);
        if replaces_motion {
            self.state.refused.retain(|refused| *refused != bank);
        }
        require!(
            findings,
            self.is_unrefused_voter(bank),
            ExactlyOnce,
            "position {position} decides the exclusion of {bank} again"
        );
        let (voter_count, fault_bound) = (self.next_voters.len() as u16, self.fault_bound as u16);
        let applied = Decision::Applied { excluded: vec![bank] };
        let refusal =
            Refusal { bank, cause, position, voter_count, fault_bound, required_count: 3 * fault_bound + 1 };
        if *decision == applied || matches!(decision, Decision::Refused(_)) {
            require!(
                findings,
                *decision == if self.has_capacity(1) { applied } else { Decision::Refused(refusal) },
                FaultBound,
                "position {position} has {decision:?} for {bank}, with {voter_count} voters and f = {fault_bound}"
            );
        } else {
            require!(
                findings,
                false,
                Exclusion,
                "position {position} has {decision:?} for the exclusion of {bank}"
            );
        }
        let event = if self.is_halted() { Event::SecondRefusalInHalt } else { Event::ExclusionRefused };
        findings.record_if(!self.has_capacity(1), event);
        self.follow_decision(decision);
    }

    fn follow_decision(&mut self, decision: &Decision) {
        match decision {
            Decision::Applied { excluded } => {
                for bank in excluded {
                    self.next_voters.remove(bank);
                    self.state.refused.retain(|refused| refused != bank);
                    self.exclusion_count += 1;
                    self.mark_closing();
                }
            }
            Decision::Refused(refusal) => {
                self.state.refused.push(refusal.bank);
                self.refusal_causes.insert(refusal.bank, refusal.cause);
            }
            Decision::Rejected(_) => {}
        }
    }

    fn edit_member(&mut self, bank: BankId, edit: impl FnOnce(&mut Member)) {
        self.members.entry(bank).and_modify(edit);
        self.mark_closing();
    }

    fn add_member(&mut self, member: Member) {
        self.members.insert(member.bank, member);
        self.mark_closing();
    }

    /// Returns the old key.
    fn replace_voting_key(
        &mut self,
        bank: BankId,
        voting_key: ProvenVotingKey,
        findings: &mut Findings,
    ) -> Option<VotingKey> {
        require!(
            findings,
            self.is_unrefused_voter(bank)
                || (self.get_rule_set().updates_observers && self.observers.contains(&bank)),
            Exclusion,
            "position {} replaces the voting key of {bank}, which is refused or no voter",
            self.size
        );
        let old_key = self.members.get(&bank).map(|member| member.voting_key.key);
        self.edit_member(bank, |member| member.voting_key = voting_key);
        old_key
    }

    fn apply_action(&mut self, action: &MotionAction, findings: &mut Findings) {
        let position = self.size;
        match action.clone() {
            MotionAction::Exclude { .. } => unreachable!("apply_motion handles exclusions"),
            MotionAction::WithdrawExclusion { bank } => {
                require!(
                    findings,
                    self.is_refused_by_motion(bank),
                    Exclusion,
                    "position {position} withdraws an exclusion of {bank} that no motion asked for"
                );
                self.state.refused.retain(|refused| *refused != bank);
            }
            MotionAction::Register { member } => {
                self.observers.insert(member.bank);
                self.add_member(*member);
            }
            MotionAction::Admit { member } => {
                findings.events.push(Event::VoterAdmitted);
                self.next_voters.insert(member.bank);
                if self.observers.remove(&member.bank) {
                    self.edit_member(member.bank, |current| {
                        if current.addresses.peer.is_empty() {
                            current.addresses = member.addresses;
                        }
                    })
                } else {
                    self.add_member(*member)
                }
            }
            MotionAction::Readmit { bank, voting_key } => {
                findings.events.push(Event::VoterReadmitted);
                let is_member = self.members.contains_key(&bank);
                require!(
                    findings,
                    is_member,
                    Exclusion,
                    "position {position} readmits {bank}, which is no member"
                );
                self.edit_member(bank, |member| member.voting_key = voting_key);
                self.retired_keys.retain(|(owner, ..)| *owner != bank);
                self.state.refused.retain(|refused| *refused != bank);
                self.next_voters.extend(is_member.then_some(bank));
            }
            MotionAction::ReplaceVotingKey { bank, voting_key }
            | MotionAction::ReplaceVotingKeyInEpoch { bank, voting_key, .. } => {
                findings.events.push(Event::VotingKeyReplaced);
                let old_key = self.replace_voting_key(bank, voting_key, findings);
                if let Some(key) =
                    old_key.filter(|_| self.get_rule_set().has_policy && !self.observers.contains(&bank))
                {
                    self.retired_keys.push((bank, key, self.epoch));
                }
            }
            MotionAction::DeclareKeyStolen { bank, key, replacement } => {
                findings.events.push(Event::KeyDeclaredStolen);
                let is_known = match replacement {
                    Some(voting_key) => self.replace_voting_key(bank, *voting_key, findings) == Some(key),
                    None => {
                        self.retired_keys
                            .extract_if(.., |retired| (retired.0, retired.1) == (bank, key))
                            .count()
                            > 0
                    }
                };
                require!(
                    findings,
                    is_known,
                    Exclusion,
                    "position {position} declares stolen no key of {bank}"
                );
            }
            MotionAction::UpgradeRules { version } => {
                findings.events.push(Event::RulesUpgraded);
                if !self.get_rule_set().has_policy {
                    self.upgrade_time_ms = self.time_ms;
                }
                if !self.get_rule_set().checks_id_spellings {
                    self.version_5_position = position;
                }
                self.rules_version = version;
                if self.get_rule_set().starts_with_epoch {
                    self.mark_closing();
                }
            }
            MotionAction::ChangeAllowance { bank, daily_bytes } => {
                self.allowances.set_daily_bytes(bank, daily_bytes)
            }
            MotionAction::ResetTime { from_ms, to_ms } => {
                findings.events.push(Event::TimeReset);
                let is_valid =
                    to_ms < from_ms && from_ms == self.time_ms && self.reset_origins.insert(from_ms);
                require!(
                    findings,
                    is_valid,
                    LedgerTime,
                    "position {position} resets time from {from_ms} to {to_ms}"
                );
                self.reset_time_ms = Some(to_ms);
                self.mark_closing();
            }
            MotionAction::ReplaceKey { bank, role, key } => {
                findings.record_if(role == KeyRole::Payment, Event::PaymentKeyReplaced);
                if role == KeyRole::Payment {
                    self.state.queue.mark_transfers(Outcome::KeyReplaced, |queued| queued.debtor == bank);
                }
                if role == KeyRole::Governance {
                    self.state.restrictions.clear_unfreezes(bank);
                }
                self.edit_member(bank, |member| match role {
                    KeyRole::Transport => member.transport_key = key,
                    KeyRole::Payment => member.payment_key = key,
                    KeyRole::Governance => member.governance_key = key,
                    KeyRole::Access | KeyRole::Voting => member.access_key = key,
                });
            }
            MotionAction::ChangeAddresses { bank, addresses } => {
                require!(
                    findings,
                    !addresses.peer.is_empty() || self.observers.contains(&bank),
                    Exclusion,
                    "position {position} removes the addresses of {bank}, which is or was a voter"
                );
                self.edit_member(bank, |member| member.addresses = addresses);
            }
            MotionAction::Freeze { bank } => self.freeze_bank(bank, findings),
            MotionAction::Unfreeze { bank, .. } => self.unfreeze_bank(bank, findings),
            MotionAction::Suspend { bank } => self.set_suspension(bank, true, findings),
            MotionAction::Reinstate { bank } => self.set_suspension(bank, false, findings),
            MotionAction::Fund { bank, currency, amount } => {
                self.state.accounts.fund_account(bank, currency, amount);
            }
            MotionAction::ChangeLimit { bank, currency, credit_limit } => {
                self.state.accounts.set_credit_limit(bank, currency, credit_limit);
            }
        }
    }
}
