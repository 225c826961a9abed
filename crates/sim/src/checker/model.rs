//! Replays the committed history on the reference, and adds what only the simulator knows: who is guilty.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
pub use meridel_reference::State;
use meridel_reference::{BatchSignature, Event, Findings, Key, KeyState, Reference, Rule, get_day};
use meridel_types::{BankId, Decision, Entry, EntryBody, Genesis, Item, Membership, VotingKey};

use crate::{Check, Coverage, Mark, Violation, violation::require};

pub struct Model {
    reference: Reference,
    key_states: HashMap<Key, KeyState>,
    /// The keys that really signed conflicting statements, or that a faulty node holds.
    pub(crate) guilty_keys: BTreeSet<VotingKey>,
    pub(crate) faulty_banks: BTreeSet<BankId>,
}

impl std::ops::Deref for Model {
    type Target = Reference;

    fn deref(&self) -> &Reference {
        &self.reference
    }
}

fn convert_rule(rule: Rule) -> Check {
    match rule {
        Rule::Epoch => Check::Boundary,
        Rule::LedgerTime | Rule::Admission => Check::Admission,
        Rule::ExactlyOnce => Check::ExactlyOnce,
        Rule::Outcome => Check::Outcome,
        Rule::Exclusion => Check::Exclusion,
        Rule::FaultBound => Check::FaultBound,
        Rule::Halt => Check::Halt,
    }
}

fn convert_event(event: Event) -> Option<Mark> {
    macro_rules! convert {
        ($($name:ident),* $(,)?) => { match event { $(Event::$name => Some(Mark::$name),)* _ => None } };
    }
    convert! {
        TransferSettled, TransferRejected, AtomicBatchRejected, BatchConflict, BatchExpired, BatchIdReused,
        DuplicateUetr, RepeatedUetr, UetrReused, PredecessorFollowed, AllowanceUsedUp, ProofByRetiredKey,
        KeyDeclaredStolen, ExclusionByProof, ExclusionByMotion, ExclusionRefused, SecondRefusalInHalt,
        MotionRejected, SeveralExclusionsInOneEpoch, HaltEndedByAdmission, HaltEndedByReadmission,
        HaltEndedByWithdrawal, VoterAdmitted, VoterReadmitted, VotingKeyReplaced, PaymentKeyReplaced,
        BatchCancelled, MessageDelivered, BankFrozen, BankUnfrozen, MemberSuspended,
        TransferQueued, QueueFull, WaitingUetr, QueuedTransferSettled, QueuedTransferCancelled, QueuedTransferFrozen,
        QueuedTransferSuspended, QueuedTransferExpired, GridlockResolved, TradeSettled, TradeUnfunded,
        QueueAcrossEpoch, QueueInHalt, QueueExpiredByReset,
    }
}

/// Records the events, and returns the first violation.
fn report_findings(findings: Findings, coverage: &mut Coverage) -> Result<(), Violation> {
    findings.events.into_iter().filter_map(convert_event).for_each(|mark| coverage.record(mark));
    let first = findings.violations.into_iter().next();
    first.map_or(Ok(()), |violation| Err(convert_rule(violation.rule).with(violation.message)))
}

impl Model {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            reference: Reference::new(genesis),
            key_states: HashMap::default(),
            guilty_keys: BTreeSet::new(),
            faulty_banks: BTreeSet::new(),
        }
    }

    pub(crate) fn is_guilty(&self, bank: BankId) -> bool {
        self.faulty_banks.contains(&bank)
            || self.members.get(&bank).is_some_and(|member| self.guilty_keys.contains(&member.voting_key.key))
    }

    /// Returns true if `item` is valid at `time_ms`, and either has an entry or need not wait for anything.
    pub(crate) fn is_answerable(&self, item: &Item, time_ms: u64) -> bool {
        let Item::Batch(batch) = item else { return self.is_valid(item, time_ms) };
        let is_live = |batch_id| {
            let key_state = self.key_states.get(&Key::from_batch_id(batch.debtor, batch_id));
            key_state.is_some_and(|key_state| key_state.is_live(get_day(time_ms)))
        };
        let is_ready = batch.predecessor.as_deref().is_none_or(is_live)
            && batch.not_before_ms.is_none_or(|not_before_ms| not_before_ms <= time_ms)
            && !self.is_allowance_used_up(batch.debtor, time_ms)
            && !self.is_cancelled(batch);
        let has_entry = self.key_states.contains_key(&Key::from_hash(batch.get_content_hash()));
        self.is_valid(item, time_ms) && (is_ready || has_entry)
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
        if let EntryBody::Proof { proof, decision } = &entry.body {
            let offender = proof.offender;
            let is_guilty = self.is_guilty(offender)
                || self
                    .retired_keys
                    .iter()
                    .any(|(bank, key, _)| *bank == offender && self.guilty_keys.contains(key));
            require!(is_guilty, Exclusion, "honest voter {offender} is convicted: {proof:?}");
            let is_applied = matches!(decision, Decision::Applied { .. });
            coverage.record_if(is_applied && self.faulty_banks.contains(&offender), Mark::ExclusionOfLiar);
        }
        let mut findings = Findings::default();
        self.reference.enter_entry(entry, &mut findings);
        self.reference.apply_entry(entry, BatchSignature::Verify, &mut findings);
        for key_use in std::mem::take(&mut findings.key_uses) {
            self.key_states.entry(key_use.key).or_default().apply_use(&key_use, &mut findings);
        }
        report_findings(findings, coverage)
    }

    pub(crate) fn close_epoch(
        &mut self,
        next: &Membership,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let (epoch, fault_bound) = (next.get_epoch(), usize::from(next.get_fault_bound()));
        require!(fault_bound == self.fault_bound, FaultBound, "epoch {epoch} has fault bound {fault_bound}");
        let mut findings = Findings::default();
        self.reference.close_epoch(&mut findings);
        let actual: BTreeMap<_, _> = next.get_voters().map(|voter| (voter.bank, voter.key)).collect();
        require!(
            actual == self.voters_in_force,
            Exclusion,
            "epoch {epoch} has the voters {actual:?}, but its history yields {:?}",
            self.voters_in_force
        );
        report_findings(findings, coverage)
    }
}
