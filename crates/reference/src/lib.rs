//! A second implementation of the ledger's rules, written from the docs. It shares only formats and
//! signature primitives with the node.
//!
//! A [`Reference`] replays a committed history and reports every entry that the rules do not allow.
//! After a violation it follows the recorded result, so that one fault is reported once.

mod accounts;
mod allowances;
mod batches;
mod controls;
mod findings;
mod governance;
mod keys;
mod queue;
mod resolution;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};

use meridel_types::{
    BankId, CancellationKey, CancelledBatch, Entry, EntryBody, ExclusionCause, Genesis, Hash, Item, Member,
    RuleSet, VotingKey,
};

pub use accounts::Accounts;
use allowances::Allowances;
pub use batches::get_day;
pub use controls::Restrictions;
use findings::require;
pub use findings::{Event, Findings, Rule, Violation};
pub use keys::{Key, KeyState, KeyUse};
pub use queue::Queue;

/// The state that reads report.
#[derive(Clone, Debug)]
pub struct State {
    pub accounts: Accounts,
    pub restrictions: Restrictions,
    pub queue: Queue,
    /// The banks whose exclusion is refused, in ledger order. The ledger is halted while there is one.
    pub refused: Vec<BankId>,
}

/// Whether [`Reference::apply_entry`] verifies the signature of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchSignature {
    Verify,
    /// The caller knows that the debtor signed it, or another check covers the debtor.
    Skip,
}

/// The ledger after some number of entries. Its memory does not grow with the number of payments.
pub struct Reference {
    chain_id: Hash,
    pub fault_bound: usize,
    pub rules_version: u8,
    pub size: u64,
    pub time_ms: u64,
    pub epoch: u64,
    pub state: State,
    pub members: BTreeMap<BankId, Member>,
    pub voters_in_force: BTreeMap<BankId, VotingKey>,
    /// The voters of the next epoch. They are those in force until an entry changes them.
    pub next_voters: BTreeSet<BankId>,
    /// The members that have never had a vote.
    observers: BTreeSet<BankId>,
    /// The ledger time of the closing block, once an entry has changed a member or ended a halt.
    closing_time_ms: Option<u64>,
    /// The number of exclusions in this epoch.
    exclusion_count: usize,
    /// The time at which the next epoch starts, if a motion has reset it.
    reset_time_ms: Option<u64>,
    /// The size at the last boundary that turned ledger time back.
    reset_size: u64,
    /// The latest day from which a reset has turned ledger time back.
    max_reset_day: u32,
    /// The least `ledger_size` of each bank's history checks, which its withdrawals raise.
    min_check_sizes: BTreeMap<BankId, u64>,
    /// Every cancellation that has taken effect. The node bounds them, and refuses more batches instead.
    cancelled_batches: BTreeMap<(BankId, CancellationKey), Vec<CancelledBatch>>,
    /// By debtor and `ChainLink::is_urgent`.
    last_link_numbers: BTreeMap<(BankId, bool), u64>,
    /// Each debtor's last batches with one signer: its id, the end of the earlier batches, and their own end.
    streaks: BTreeMap<BankId, (Option<u64>, u64, u64)>,
    /// The ledger time at which rules 1 ended.
    upgrade_time_ms: u64,
    /// The position of the entry that started rules 5, or 0.
    version_5_position: u64,
    /// The times from which motions have turned ledger time back.
    reset_origins: BTreeSet<u64>,
    /// The replaced keys that can still convict their bank, the oldest first, each with its last epoch.
    pub retired_keys: Vec<(BankId, VotingKey, u64)>,
    /// The cause of each bank's newest refusal, which may have ended.
    refusal_causes: BTreeMap<BankId, ExclusionCause>,
    allowances: Allowances,
    /// The position of each journal's newest batch, under rules 1.
    journal_positions: BTreeMap<(BankId, u32), u64>,
}

impl Reference {
    pub fn new(genesis: &Genesis) -> Self {
        let members = genesis.members.iter();
        Self {
            chain_id: genesis.compute_chain_id(),
            fault_bound: genesis.fault_bound.into(),
            rules_version: genesis.version,
            size: 0,
            time_ms: 0,
            epoch: 0,
            state: State {
                accounts: Accounts::new(genesis),
                restrictions: Restrictions::default(),
                queue: Queue::default(),
                refused: Vec::new(),
            },
            members: members.clone().map(|member| (member.bank, member.clone())).collect(),
            voters_in_force: members.clone().map(|member| (member.bank, member.voting_key.key)).collect(),
            next_voters: members.map(|member| member.bank).collect(),
            observers: BTreeSet::new(),
            closing_time_ms: None,
            exclusion_count: 0,
            reset_time_ms: None,
            reset_size: 0,
            max_reset_day: 0,
            min_check_sizes: BTreeMap::new(),
            cancelled_batches: BTreeMap::new(),
            last_link_numbers: BTreeMap::new(),
            streaks: BTreeMap::new(),
            upgrade_time_ms: 0,
            version_5_position: 0,
            reset_origins: BTreeSet::new(),
            retired_keys: Vec::new(),
            refusal_causes: BTreeMap::new(),
            allowances: Allowances::default(),
            journal_positions: BTreeMap::new(),
        }
    }

    pub fn get_rule_set(&self) -> RuleSet {
        RuleSet::from_version(self.rules_version)
    }

    pub fn is_halted(&self) -> bool {
        !self.state.refused.is_empty()
    }

    pub fn is_closing(&self) -> bool {
        self.closing_time_ms.is_some()
    }

    /// Returns true if `item` is authorized at `time_ms`, whether or not it has been ordered. A batch
    /// may still have to wait, or exceed its allowance.
    pub fn is_valid(&self, item: &Item, time_ms: u64) -> bool {
        let mut findings = Findings::default();
        match item {
            Item::Batch(batch) => self.check_batch(batch, time_ms, BatchSignature::Verify, &mut findings),
            Item::Proof(proof) => self.check_proof(proof, &mut findings),
            Item::Motion(signed) => self.check_motion(signed, time_ms, &mut findings),
        }
        findings.violations.is_empty()
    }

    /// Passes the epoch boundary.
    pub fn close_epoch(&mut self, findings: &mut Findings) {
        require!(findings, self.is_closing(), Epoch, "no entry has closed epoch {}", self.epoch);
        findings.record_if(self.exclusion_count > 1, Event::SeveralExclusionsInOneEpoch);
        findings.record_if(self.state.queue.count_transfers() > 0, Event::QueueAcrossEpoch);
        self.voters_in_force =
            self.next_voters.iter().map(|bank| (*bank, self.members[bank].voting_key.key)).collect();
        if let Some(time_ms) = self.reset_time_ms.take() {
            self.max_reset_day = self.max_reset_day.max(get_day(self.time_ms));
            (self.time_ms, self.reset_size) = (time_ms, self.size);
        }
        (self.epoch, self.closing_time_ms, self.exclusion_count) = (self.epoch + 1, None, 0);
    }

    /// Checks the epoch and the time of the next entry, and passes the boundary if the entry is
    /// beyond it. [`Self::apply_entry`] must follow.
    pub fn enter_entry(&mut self, entry: &Entry, findings: &mut Findings) {
        let (position, Entry { epoch, time_ms, .. }) = (self.size, entry);
        if *epoch != self.epoch {
            self.close_epoch(findings);
            let expected = std::mem::replace(&mut self.epoch, *epoch);
            require!(findings, *epoch == expected, Epoch, "position {position} skips to epoch {epoch}");
        }
        require!(
            findings,
            self.closing_time_ms.is_none_or(|closing_time_ms| closing_time_ms == *time_ms),
            Epoch,
            "position {position} follows the closing block of its epoch {epoch}"
        );
        require!(
            findings,
            *time_ms >= self.time_ms,
            LedgerTime,
            "ledger time decreases at position {position}"
        );
        self.time_ms = *time_ms;
    }

    /// Replays the entry that was passed to [`Self::enter_entry`]. The caller must pass each of
    /// `findings.key_uses` to the [`KeyState`] of its key.
    pub fn apply_entry(&mut self, entry: &Entry, signature: BatchSignature, findings: &mut Findings) {
        match &entry.body {
            EntryBody::Batch { batch, result } => self.apply_batch(batch, result, signature, findings),
            EntryBody::Resolution { transfers } => self.apply_resolution(transfers, findings),
            EntryBody::Proof { proof, decision } => self.apply_proof(proof, decision, findings),
            EntryBody::Motion { motion, decision } => self.apply_motion(motion, decision, findings),
        }
        findings.record_if(self.is_halted() && self.state.queue.count_transfers() > 0, Event::QueueInHalt);
        findings.key_uses.sort_unstable_by_key(|key_use| (key_use.position, key_use.kind));
        self.size += 1;
    }
}
