//! A second implementation of the ledger's rules, which shares no code with the replica's ledger.
//! It replays the committed history and refuses any entry that the rules do not allow.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use meridel_types::{
    Account, BankId, BatchResult, Currency, DAY_MS, Decision, Entry, EntryBody, EquivocationProof, Genesis,
    Hash, Item, KeyRole, Member, Membership, MotionAction, Outcome, SignedBatch, SignedMotion, Transfer,
    VotingKey,
};

use crate::{Coverage, Mark, Violation, violation::require};

/// The state that reads report, after some number of entries.
#[derive(Clone, Debug, Default)]
pub struct State {
    /// The balance and the credit limit of each account.
    accounts: BTreeMap<(BankId, Currency), (i128, u64)>,
    /// The banks whose exclusion is refused. The ledger is halted while there is one.
    pub refused: Vec<BankId>,
    /// The money that genesis and motions have created, over all currencies.
    pub money_supply: i128,
}

impl State {
    pub fn list_accounts(&self, bank: BankId) -> Vec<Account> {
        let accounts = self.accounts.iter().filter(|((owner, _), _)| *owner == bank);
        let convert = |(&(_, currency), &(balance, credit_limit)): (&(BankId, Currency), &(i128, u64))| {
            Account { currency, balance: balance as i64, credit_limit }
        };
        accounts.map(convert).collect()
    }
}

pub struct Model {
    chain_id: Hash,
    fault_bound: u16,
    currencies: Vec<Currency>,
    pub state: State,
    pub members: BTreeMap<BankId, Member>,
    /// The voters of the next epoch. They are those in force until an entry changes them.
    pub voters: BTreeSet<BankId>,
    /// The keys that really signed conflicting statements, or that a faulty node holds.
    pub(crate) guilty_keys: BTreeSet<VotingKey>,
    pub(crate) faulty_banks: BTreeSet<BankId>,
    pub time_ms: u64,
    /// Set once an entry of the current epoch has changed the voters or ended a halt.
    pub(crate) is_closing: bool,
    exclusion_count: usize,
    /// The content hashes of all batches and the digests of all motions, for all time.
    executed: BTreeSet<Hash>,
    /// The time at which each batch id is free again.
    reserved_ids: HashMap<(BankId, String), u64>,
    /// The position of each journal's newest batch.
    journal_positions: BTreeMap<(BankId, u32), u64>,
    entry_count: u64,
}

fn get_window_ms(batch: &SignedBatch) -> std::ops::Range<u64> {
    let day = u64::from(batch.date.0);
    day.saturating_sub(1) * DAY_MS..(day + 6) * DAY_MS
}

impl Model {
    pub fn new(genesis: &Genesis) -> Self {
        let accounts = genesis.accounts.iter();
        let state = State {
            money_supply: accounts.clone().map(|account| i128::from(account.balance)).sum(),
            accounts: accounts
                .map(|account| {
                    ((account.bank, account.currency), (account.balance.into(), account.credit_limit))
                })
                .collect(),
            refused: Vec::new(),
        };
        Self {
            chain_id: genesis.compute_chain_id(),
            fault_bound: genesis.fault_bound,
            currencies: genesis.currencies.iter().map(|definition| definition.code).collect(),
            state,
            members: genesis.members.iter().map(|member| (member.bank, member.clone())).collect(),
            voters: genesis.members.iter().map(|member| member.bank).collect(),
            guilty_keys: BTreeSet::new(),
            faulty_banks: BTreeSet::new(),
            time_ms: 0,
            is_closing: false,
            exclusion_count: 0,
            executed: BTreeSet::new(),
            reserved_ids: HashMap::default(),
            journal_positions: BTreeMap::new(),
            entry_count: 0,
        }
    }

    pub fn is_halted(&self) -> bool {
        !self.state.refused.is_empty()
    }

    pub(crate) fn is_guilty(&self, bank: BankId) -> bool {
        self.faulty_banks.contains(&bank)
            || self.members.get(&bank).is_some_and(|member| self.guilty_keys.contains(&member.voting_key.key))
    }

    /// Returns true if `item` is authorized at `time_ms`, whether or not it has been ordered.
    pub(crate) fn is_valid(&self, item: &Item, time_ms: u64, membership: &Membership) -> bool {
        match item {
            Item::Batch(batch) => {
                let is_signed_by = |member: &Member| {
                    member.payment_key.key.verify(&batch.compute_signing_digest(), batch.get_signature())
                };
                batch.chain_id == self.chain_id
                    && batch.validate().is_ok()
                    && get_window_ms(batch).contains(&time_ms)
                    && self.members.get(&batch.debtor).is_some_and(is_signed_by)
            }
            Item::Proof(proof) => proof.verify(membership).is_ok(),
            Item::Motion(signed) => {
                signed.motion.chain_id == self.chain_id
                    && time_ms <= signed.motion.expires_at_ms
                    && self.count_approvals(signed, membership)
                        >= membership.get_voter_count() - usize::from(self.fault_bound)
            }
        }
    }

    /// A batch that has an entry keeps its receipt, whatever its check.
    pub(crate) fn has_stale_check(&self, batch: &SignedBatch) -> bool {
        let Some(check) = batch.uetr_check else { return false };
        let is_unseen = |(&(bank, journal_id), &position): (&(BankId, u32), &u64)| {
            bank == batch.debtor && journal_id != check.journal_id && position >= check.ledger_size
        };
        !self.executed.contains(&batch.get_content_hash()) && self.journal_positions.iter().any(is_unseen)
    }

    fn count_approvals(&self, signed: &SignedMotion, membership: &Membership) -> usize {
        let digest = signed.motion.compute_digest();
        let approvals = signed.approvals.iter().filter(|approval| {
            membership.find_index(approval.bank).is_some()
                && self.members[&approval.bank].governance_key.key.verify(&digest, &approval.signature)
        });
        approvals.map(|approval| approval.bank).collect::<BTreeSet<_>>().len()
    }

    /// Applies the next entry. `membership` holds the voters in force.
    pub(crate) fn apply_entry(
        &mut self,
        entry: &Entry,
        membership: &Membership,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let epoch = membership.get_epoch();
        require!(
            entry.epoch == epoch,
            Boundary,
            "an entry of epoch {} is ordered in epoch {epoch}",
            entry.epoch
        );
        require!(entry.time_ms >= self.time_ms, Admission, "ledger time decreases to {}", entry.time_ms);
        self.time_ms = entry.time_ms;
        if let EntryBody::Proof { proof, .. } = &entry.body {
            require!(
                self.is_guilty(proof.offender),
                Exclusion,
                "honest voter {} is convicted: {proof:?}",
                proof.offender
            );
        }
        require!(
            self.is_valid(&entry.to_item(), entry.time_ms, membership),
            Admission,
            "invalid item in {entry:?}"
        );
        self.entry_count += 1;
        match &entry.body {
            EntryBody::Batch { batch, result } => self.apply_batch(batch, result, coverage),
            EntryBody::Proof { proof, decision } => self.apply_proof(proof, decision, coverage),
            EntryBody::Motion { motion, decision } => self.apply_motion(motion, decision, coverage),
        }
    }

    pub(crate) fn close_epoch(
        &mut self,
        next: &Membership,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let (epoch, fault_bound) = (next.get_epoch(), next.get_fault_bound());
        require!(fault_bound == self.fault_bound, FaultBound, "epoch {epoch} has fault bound {fault_bound}");
        let expected = self.voters.iter().map(|bank| (*bank, self.members[bank].voting_key.key));
        let actual: BTreeMap<_, _> = next.get_voters().map(|voter| (voter.bank, voter.key)).collect();
        require!(
            actual == expected.collect(),
            Exclusion,
            "epoch {epoch} has the voters {actual:?}, but its history yields {:?}",
            self.voters
        );
        coverage.record_if(self.exclusion_count > 1, Mark::SeveralExclusionsInOneEpoch);
        (self.is_closing, self.exclusion_count) = (false, 0);
        Ok(())
    }

    fn apply_batch(
        &mut self,
        batch: &SignedBatch,
        result: &BatchResult,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let id = &batch.batch_id;
        require!(!self.is_halted(), Halt, "batch {id} is ordered during a halt");
        require!(!self.is_closing, Boundary, "batch {id} is ordered after the entry that closes its epoch");
        require!(!self.has_stale_check(batch), Admission, "batch {id} is ordered with a stale UETR check");
        require!(self.executed.insert(batch.get_content_hash()), ExactlyOnce, "batch {id} is ordered twice");
        if let Some(check) = batch.uetr_check {
            self.journal_positions.insert((batch.debtor, check.journal_id), self.entry_count - 1);
            let journal_count =
                self.journal_positions.keys().filter(|(bank, _)| *bank == batch.debtor).count();
            coverage.record_if(journal_count > 1, Mark::JournalChanged);
        }
        let reserved_until_ms = self.reserved_ids.entry((batch.debtor, id.clone())).or_default();
        let is_conflict = self.time_ms < *reserved_until_ms;
        coverage.record_if(!is_conflict && *reserved_until_ms > 0, Mark::BatchIdReused);
        *reserved_until_ms = get_window_ms(batch).end.max(*reserved_until_ms);
        let expected = if is_conflict {
            coverage.record(Mark::BatchConflict);
            BatchResult::Conflict
        } else if self.time_ms > batch.expires_at_ms {
            coverage.record(Mark::BatchExpired);
            BatchResult::Expired
        } else {
            BatchResult::Executed(self.execute_transfers(batch, coverage))
        };
        require!(*result == expected, Outcome, "batch {id} has the result {result:?}, expected {expected:?}");
        Ok(())
    }

    fn execute_transfers(&mut self, batch: &SignedBatch, coverage: &mut Coverage) -> Vec<Outcome> {
        let accounts_before = batch.atomic.then(|| self.state.accounts.clone());
        let mut outcomes: Vec<_> =
            batch.transfers.iter().map(|transfer| self.execute_transfer(batch.debtor, transfer)).collect();
        let has_rejection = outcomes.iter().any(|outcome| *outcome != Outcome::Settled);
        coverage.record(if has_rejection { Mark::TransferRejected } else { Mark::TransferSettled });
        if let Some(accounts) = accounts_before.filter(|_| has_rejection) {
            self.state.accounts = accounts;
            for outcome in outcomes.iter_mut().filter(|outcome| **outcome == Outcome::Settled) {
                coverage.record(Mark::AtomicBatchRejected);
                *outcome = Outcome::AtomicBatchRejected;
            }
        }
        outcomes
    }

    fn execute_transfer(&mut self, debtor: BankId, transfer: &Transfer) -> Outcome {
        let (source, target) = ((debtor, transfer.currency), (transfer.creditor, transfer.currency));
        let (accounts, amount) = (&mut self.state.accounts, i128::from(transfer.amount));
        if !self.members.contains_key(&transfer.creditor) {
            return Outcome::UnknownCreditor;
        } else if !self.currencies.contains(&transfer.currency) {
            return Outcome::UnknownCurrency;
        }
        let (Some(&(balance, credit_limit)), true) = (accounts.get(&source), accounts.contains_key(&target))
        else {
            return Outcome::UnknownAccount;
        };
        if balance - amount < -i128::from(credit_limit) {
            return Outcome::InsufficientFunds;
        }
        accounts.entry(source).or_default().0 -= amount;
        accounts.entry(target).or_default().0 += amount;
        Outcome::Settled
    }

    fn apply_proof(
        &mut self,
        proof: &EquivocationProof,
        decision: &Decision,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let is_applied = matches!(decision, Decision::Applied { .. });
        coverage.record_if(is_applied, Mark::ExclusionByProof);
        coverage.record_if(is_applied && self.faulty_banks.contains(&proof.offender), Mark::ExclusionOfLiar);
        self.apply_exclusion(proof.offender, decision, coverage)
    }

    fn has_capacity(&self, exclusion_count: usize) -> bool {
        self.voters.len() > 3 * usize::from(self.fault_bound) + exclusion_count
    }

    fn is_unrefused_voter(&self, bank: BankId) -> bool {
        self.voters.contains(&bank) && !self.state.refused.contains(&bank)
    }

    fn apply_exclusion(
        &mut self,
        bank: BankId,
        decision: &Decision,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        require!(self.is_unrefused_voter(bank), ExactlyOnce, "the exclusion of {bank} is decided twice");
        let (voter_count, fault_bound) = (self.voters.len(), self.fault_bound);
        let is_expected = match decision {
            Decision::Applied { excluded } => self.has_capacity(1) && *excluded == [bank],
            Decision::Refused(refusal) => {
                !self.has_capacity(1)
                    && (refusal.bank, usize::from(refusal.voter_count)) == (bank, voter_count)
                    && (refusal.fault_bound, refusal.required_count) == (fault_bound, 3 * fault_bound + 1)
            }
            Decision::Rejected(_) => false,
        };
        require!(
            is_expected,
            FaultBound,
            "excluding {bank} from {voter_count} voters with f = {fault_bound} gave {decision:?}"
        );
        if self.has_capacity(1) {
            self.remove_voter(bank);
        } else {
            coverage.record(if self.is_halted() {
                Mark::SecondRefusalInHalt
            } else {
                Mark::ExclusionRefused
            });
            self.state.refused.push(bank);
        }
        Ok(())
    }

    fn remove_voter(&mut self, bank: BankId) {
        self.voters.remove(&bank);
        self.exclusion_count += 1;
        self.is_closing = true;
    }

    /// The ledger's own tests cover the reasons for a rejection. Here it must only have no effect.
    fn apply_motion(
        &mut self,
        signed: &SignedMotion,
        decision: &Decision,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let action = &signed.motion.action;
        require!(
            self.executed.insert(signed.motion.compute_digest()),
            ExactlyOnce,
            "{action:?} executes twice"
        );
        if let &MotionAction::Exclude { bank } = action
            && (self.is_unrefused_voter(bank) || !matches!(decision, Decision::Rejected(_)))
        {
            coverage.record_if(self.has_capacity(1), Mark::ExclusionByMotion);
            return self.apply_exclusion(bank, decision, coverage);
        }
        if matches!(decision, Decision::Rejected(_)) {
            coverage.record(Mark::MotionRejected);
            return Ok(());
        }
        let was_halted = self.is_halted();
        self.apply_action(action, coverage);
        let fits = self.has_capacity(self.state.refused.len());
        let excluded = if fits { std::mem::take(&mut self.state.refused) } else { Vec::new() };
        excluded.iter().for_each(|&bank| self.remove_voter(bank));
        if was_halted && !self.is_halted() {
            self.is_closing = true;
            coverage.record(match action {
                MotionAction::Readmit { .. } => Mark::HaltEndedByReadmission,
                MotionAction::WithdrawExclusion { .. } => Mark::HaltEndedByWithdrawal,
                _ => Mark::HaltEndedByAdmission,
            });
        }
        let expected = Decision::Applied { excluded };
        require!(*decision == expected, Halt, "{action:?} gave {decision:?}, expected {expected:?}");
        Ok(())
    }

    fn edit_member(&mut self, bank: BankId, edit: impl FnOnce(&mut Member)) {
        self.members.entry(bank).and_modify(edit);
    }

    fn apply_action(&mut self, action: &MotionAction, coverage: &mut Coverage) {
        match action.clone() {
            MotionAction::Exclude { .. } => unreachable!("apply_motion handles exclusions"),
            MotionAction::WithdrawExclusion { bank } => self.state.refused.retain(|refused| *refused != bank),
            MotionAction::Register { member } => drop(self.members.insert(member.bank, *member)),
            MotionAction::Admit { member } => {
                coverage.record(Mark::VoterAdmitted);
                self.voters.insert(member.bank);
                self.members.insert(member.bank, *member);
                self.is_closing = true;
            }
            MotionAction::Readmit { bank, voting_key }
            | MotionAction::ReplaceVotingKey { bank, voting_key } => {
                let is_readmission = matches!(action, MotionAction::Readmit { .. });
                coverage.record(if is_readmission { Mark::VoterReadmitted } else { Mark::VotingKeyReplaced });
                self.edit_member(bank, |member| member.voting_key = voting_key);
                self.state.refused.retain(|refused| *refused != bank);
                self.voters.insert(bank);
                self.is_closing = true;
            }
            MotionAction::ReplaceKey { bank, role, key } => {
                coverage.record_if(role == KeyRole::Payment, Mark::PaymentKeyReplaced);
                self.edit_member(bank, |member| match role {
                    KeyRole::Transport => member.transport_key = key,
                    KeyRole::Payment => member.payment_key = key,
                    KeyRole::Governance => member.governance_key = key,
                    KeyRole::Access | KeyRole::Voting => member.access_key = key,
                });
            }
            MotionAction::ChangeAddresses { bank, addresses } => {
                self.edit_member(bank, |member| member.addresses = addresses);
            }
            MotionAction::Fund { bank, currency, amount } => {
                self.state.accounts.entry((bank, currency)).or_default().0 += i128::from(amount);
                self.state.money_supply += i128::from(amount);
            }
            MotionAction::ChangeLimit { bank, currency, credit_limit } => {
                self.state.accounts.entry((bank, currency)).or_default().1 = credit_limit;
            }
        }
    }
}
