//! The checker's own replay of exclusions, epochs and the halt.

use std::collections::{BTreeMap, BTreeSet};

use meridel_types::{
    BankId, Decision, Entry, EquivocationProof, Genesis, Hash, KeyRole, Member, MotionAction, PublicKey,
    SignedMotion, SignedStatement, Statement, VotingKey,
};

use super::{CertificateSummary, ViolationKind, Violations};

pub struct Voters {
    chain_id: Hash,
    fault_bound: usize,
    epoch: u64,
    in_force: BTreeMap<BankId, VotingKey>,
    /// The voters once the boundary has passed.
    next: BTreeMap<BankId, VotingKey>,
    refused: BTreeSet<BankId>,
    /// Unlike `refused`, this stays set up to the boundary that ends the halt.
    is_halted: bool,
    /// Set by any change of a member, since each may close the epoch.
    may_close: bool,
    /// The ledger time of the block that must be the last of the epoch.
    closing_time_ms: Option<u64>,
    keys: BTreeMap<(BankId, u8), PublicKey>,
}

impl Voters {
    pub fn new(genesis: &Genesis) -> Self {
        let in_force: BTreeMap<_, _> =
            genesis.members.iter().map(|member| (member.bank, member.voting_key.key)).collect();
        let mut voters = Self {
            chain_id: genesis.compute_chain_id(),
            fault_bound: genesis.fault_bound.into(),
            epoch: 0,
            next: in_force.clone(),
            in_force,
            refused: BTreeSet::new(),
            is_halted: false,
            may_close: false,
            closing_time_ms: None,
            keys: BTreeMap::new(),
        };
        genesis.members.iter().for_each(|member| voters.add_keys(member));
        voters
    }

    fn add_keys(&mut self, member: &Member) {
        self.keys
            .extend(member.get_role_keys().map(|(role, proven)| ((member.bank, role as u8), proven.key)));
    }

    pub fn find_key(&self, bank: BankId, role: KeyRole) -> Option<&PublicKey> {
        self.keys.get(&(bank, role as u8))
    }

    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    pub fn get_next_voters(&self) -> Vec<BankId> {
        self.next.keys().copied().collect()
    }

    pub fn has_refusal(&self) -> bool {
        !self.refused.is_empty()
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted
    }

    fn get_required_count(&self) -> usize {
        3 * self.fault_bound + 1
    }

    /// Checks the epoch of the next entry, and passes the boundary if the entry is beyond it.
    pub fn enter_entry(&mut self, entry: &Entry, position: u64, violations: &mut Violations) {
        let is_expected = if entry.epoch == self.epoch {
            self.closing_time_ms.is_none_or(|time_ms| time_ms == entry.time_ms)
        } else {
            self.may_close && entry.epoch == self.epoch + 1
        };
        violations.require(is_expected, ViolationKind::Epoch, || {
            let state = if self.may_close { "closed" } else { "open" };
            format!("position {position} is of epoch {}, but epoch {} is {state}", entry.epoch, self.epoch)
        });
        if entry.epoch != self.epoch {
            self.in_force = self.next.clone();
            (self.epoch, self.may_close, self.closing_time_ms) = (entry.epoch, false, None);
            self.is_halted = self.has_refusal();
        }
    }

    /// A read may be certified in the next epoch before that epoch has an entry.
    pub fn check_certificate(
        &self,
        certificate: CertificateSummary,
        allows_next_epoch: bool,
        subject: &dyn std::fmt::Display,
        violations: &mut Violations,
    ) {
        let CertificateSummary { epoch, is_commit, voter_count, signer_count } = certificate;
        let is_next = allows_next_epoch && self.may_close && epoch == self.epoch + 1;
        violations.require(is_next || epoch == self.epoch, ViolationKind::Epoch, || {
            format!("the certificate at {subject} is of epoch {epoch}, expected {}", self.epoch)
        });
        let expected_count = if is_next { self.next.len() } else { self.in_force.len() };
        let quorum = expected_count.saturating_sub(self.fault_bound);
        let is_quorum = is_commit
            && usize::from(voter_count) == expected_count
            && (quorum..=expected_count).contains(&signer_count.into());
        violations.require(is_quorum, ViolationKind::Quorum, || {
            format!("{certificate:?} at {subject}: expected {quorum} commit votes of {expected_count} voters")
        });
    }

    fn is_valid_proof(&self, proof: &EquivocationProof) -> bool {
        let (first, second) = (proof.first.statement, proof.second.statement);
        let Some(Ok(key)) = self.in_force.get(&proof.offender).map(VotingKey::prepare) else {
            return false;
        };
        let is_signed =
            |signed: &SignedStatement| key.verify(&signed.statement.compute_digest(), &signed.signature);
        first.chain_id == self.chain_id
            && first.block_hash != second.block_hash
            && first == Statement { block_hash: first.block_hash, ..second }
            && is_signed(&proof.first)
            && is_signed(&proof.second)
    }

    pub fn apply_proof(
        &mut self,
        proof: &EquivocationProof,
        decision: &Decision,
        (position, time_ms): (u64, u64),
        violations: &mut Violations,
    ) {
        violations.require(self.is_valid_proof(proof), ViolationKind::Membership, || {
            format!("position {position} holds no valid proof against {}", proof.offender)
        });
        self.apply_decision(Some(proof.offender), decision, (position, time_ms), violations);
    }

    pub fn apply_motion(
        &mut self,
        signed: &SignedMotion,
        decision: &Decision,
        (position, time_ms): (u64, u64),
        violations: &mut Violations,
    ) {
        let (approval_count, quorum) =
            (self.count_approvals(signed), self.in_force.len().saturating_sub(self.fault_bound));
        let is_approved = approval_count >= quorum && signed.motion.chain_id == self.chain_id;
        violations.require(is_approved, ViolationKind::Unauthorized, || {
            format!("the motion at position {position} has {approval_count} approvals, expected {quorum}")
        });
        let accused = match signed.motion.action {
            MotionAction::Exclude { bank } => Some(bank),
            _ => None,
        };
        if matches!(decision, Decision::Applied { .. }) {
            self.apply_action(&signed.motion.action);
        }
        self.apply_decision(accused, decision, (position, time_ms), violations);
    }

    fn count_approvals(&self, signed: &SignedMotion) -> usize {
        let digest = signed.motion.compute_digest();
        let valid_approvals = signed.approvals.iter().filter(|approval| {
            let key = self.find_key(approval.bank, KeyRole::Governance);
            self.in_force.contains_key(&approval.bank)
                && key.is_some_and(|key| key.verify(&digest, &approval.signature))
        });
        valid_approvals.map(|approval| approval.bank).collect::<BTreeSet<_>>().len()
    }

    fn apply_action(&mut self, action: &MotionAction) {
        match action {
            MotionAction::Fund { .. } | MotionAction::ChangeLimit { .. } => return,
            MotionAction::Exclude { .. } | MotionAction::ChangeAddresses { .. } => {}
            MotionAction::WithdrawExclusion { bank } => _ = self.refused.remove(bank),
            MotionAction::Register { member } => self.add_keys(member),
            MotionAction::Admit { member } => {
                self.add_keys(member);
                self.next.insert(member.bank, member.voting_key.key);
            }
            MotionAction::Readmit { bank, voting_key } => {
                self.refused.remove(bank);
                self.next.insert(*bank, voting_key.key);
            }
            MotionAction::ReplaceVotingKey { bank, voting_key } => {
                self.next.entry(*bank).and_modify(|key| *key = voting_key.key);
            }
            MotionAction::ReplaceKey { bank, role, key } => {
                self.keys.insert((*bank, *role as u8), key.key);
            }
        }
        self.may_close = true;
    }

    /// Follows the recorded decision, after checking it against the floor of 3f + 1 voters.
    fn apply_decision(
        &mut self,
        accused: Option<BankId>,
        decision: &Decision,
        (position, time_ms): (u64, u64),
        violations: &mut Violations,
    ) {
        let accused = accused.filter(|bank| self.next.contains_key(bank) && !self.refused.contains(bank));
        let must_exclude = !self.is_halted && self.next.len() > self.get_required_count();
        match decision {
            Decision::Applied { excluded } => {
                for bank in excluded {
                    let has_cause = self.refused.remove(bank) || accused == Some(*bank);
                    violations.require(has_cause, ViolationKind::Membership, || {
                        format!("position {position} excludes {bank} without a proof or a motion")
                    });
                    self.next.remove(bank);
                }
            }
            Decision::Refused(refusal) => {
                violations.require(
                    accused == Some(refusal.bank) && !must_exclude,
                    ViolationKind::Halt,
                    || {
                        format!(
                            "position {position} halts on {} with {} voters",
                            refusal.bank,
                            self.next.len()
                        )
                    },
                );
                self.refused.insert(refusal.bank);
                self.is_halted = true;
            }
            Decision::Rejected(_) => {}
        }
        let is_decided =
            accused.is_none_or(|bank| !self.next.contains_key(&bank) || self.refused.contains(&bank));
        violations.require(is_decided, ViolationKind::Membership, || {
            format!("position {position} neither applies nor refuses the exclusion of {accused:?}")
        });
        violations.require(self.next.len() >= self.get_required_count(), ViolationKind::Halt, || {
            format!(
                "position {position} leaves {} voters for fault bound {}",
                self.next.len(),
                self.fault_bound
            )
        });
        if self.next != self.in_force || (self.is_halted && !self.has_refusal()) {
            self.may_close = true;
            self.closing_time_ms = Some(time_ms);
        }
    }
}
