//! The ledger after one block, and the hashes that certify it.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    Allowance, BankAccounts, BankId, Controls, Error, ErrorCode, Genesis, Halt, Hash, LeafPath,
    LedgerCommitment, MemberRecord, MemberStatus, Membership, MembershipDelta, PreparedKey, QueuedTransfer,
    StateSummary, Voter, merkle::Frontier,
};

use crate::{
    DuplicateWindow,
    accounts::Accounts,
    governance::Governance,
    policy::Policy,
    rules::{Rules, State},
    settlement::{Queues, StoredAccounts},
    verification_cache::VerificationCache,
};

/// The governance state with what is derived from it. Only proofs and motions change it.
#[derive(Clone, Debug)]
pub(crate) struct Registry {
    pub governance: Governance,
    /// Computed on demand, so that a block with many motions hashes only its last state.
    governance_hash: OnceLock<Hash>,
    next_membership: Option<Arc<Membership>>,
    /// No record of an executed motion expires earlier, so none needs a search until then.
    pub min_expiry_ms: u64,
}

impl Registry {
    pub fn new(governance: Governance, membership: &Membership) -> Self {
        let mut registry =
            Self { governance, governance_hash: OnceLock::new(), next_membership: None, min_expiry_ms: 0 };
        registry.update_governance(membership, |_| ());
        registry
    }

    pub fn update_governance<T>(
        &mut self,
        membership: &Membership,
        update: impl FnOnce(&mut Governance) -> T,
    ) -> T {
        let result = update(&mut self.governance);
        self.governance_hash = OnceLock::new();
        self.next_membership = self.governance.is_closing.then(|| {
            let next = membership.apply_delta(&self.governance.compute_delta(membership));
            Arc::new(next.expect("governance keeps 3f + 1 voters with valid keys"))
        });
        result
    }

    pub fn find_member_index(&self, bank: BankId) -> Option<usize> {
        self.governance.members.find_index(bank)
    }
}

#[derive(Clone, Debug)]
pub struct Ledger {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) membership: Arc<Membership>,
    pub(crate) registry: Arc<Registry>,
    pub(crate) accounts: Arc<Accounts>,
    pub(crate) queues: Arc<Queues>,
    pub(crate) rules: Arc<Rules>,
    pub(crate) frontier: Frontier,
    /// The entries that `frontier` lacks. There are none outside an `Execution`.
    pub(crate) unhashed_count: u64,
    pub(crate) time_ms: u64,
    pub(crate) verifications: VerificationCache,
}

/// A ledger as a node stores or sends it. One from a peer must pass [`LedgerSnapshot::verify`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerSnapshot {
    epoch: u64,
    voters: Vec<Voter>,
    governance: Governance,
    accounts: StoredAccounts,
    rules: Rules,
    frontier: Frontier,
    time_ms: u64,
}

impl LedgerSnapshot {
    /// Checks every field against `certified`, the state under a commit certificate of `membership`.
    /// A closing state is refused. Nothing is derived from a field before its hash has matched.
    pub fn verify(&self, membership: &Membership, certified: &LedgerCommitment) -> Result<(), Error> {
        let Self { epoch, voters, governance, accounts, rules, frontier, time_ms } = self;
        frontier.validate()?;
        let build_error = || ErrorCode::InvalidProof.with("the snapshot differs from the certified state");
        let summary = StateSummary {
            accounts_root: accounts.compute_root().ok_or_else(build_error)?,
            member_count: governance.members.len() as u32,
            members_hash: governance.members.get_hash(),
            governance_hash: governance.compute_hash(),
            rules_hash: rules.compute_hash(),
            halt: governance.get_halt(),
        };
        let commitment = LedgerCommitment {
            size: frontier.get_size(),
            history_root: frontier.compute_root(),
            state_root: summary.compute_root(),
            time_ms: *time_ms,
            next_membership: None,
        };
        if *epoch == membership.get_epoch() && membership.get_voters().eq(voters) && commitment == *certified
        {
            return Ok(());
        }
        Err(build_error())
    }

    /// As [`Ledger::get_duplicate_window`].
    pub fn get_duplicate_window(&self, last_entry_ms: u64) -> DuplicateWindow {
        DuplicateWindow::new(
            self.rules.get_time_resets(),
            self.frontier.get_size(),
            self.time_ms.min(last_entry_ms),
        )
    }
}

impl Ledger {
    /// `genesis` must have passed `Genesis::verify`.
    pub fn new(genesis: Arc<Genesis>) -> Result<Self, Error> {
        let membership = genesis.build_membership()?;
        let mut accounts = Accounts::default();
        genesis.members.iter().for_each(|member| accounts.add_member(member.bank));
        for definition in &genesis.accounts {
            let index = membership.find_index(definition.bank).expect("genesis has been verified");
            let account = accounts.open_account(index.into(), definition.currency);
            (account.balance, account.credit_limit) = (definition.balance, definition.credit_limit);
        }
        let snapshot = LedgerSnapshot {
            epoch: 0,
            voters: membership.get_voters().copied().collect(),
            governance: Governance::new(&genesis, &membership),
            accounts: StoredAccounts::new(accounts, &Queues::default()),
            rules: Rules::new(genesis.version, 0),
            frontier: Frontier::default(),
            time_ms: 0,
        };
        Self::from_snapshot(genesis, snapshot)
    }

    pub fn from_snapshot(genesis: Arc<Genesis>, snapshot: LedgerSnapshot) -> Result<Self, Error> {
        let LedgerSnapshot { epoch, voters, governance, accounts, rules, frontier, time_ms } = snapshot;
        let membership =
            Arc::new(Membership::new(genesis.compute_chain_id(), epoch, genesis.fault_bound, voters)?);
        let registry = Arc::new(Registry::new(governance, &membership));
        let (accounts, queues) = accounts.into_parts(&registry)?;
        Ok(Self {
            genesis,
            membership,
            registry,
            accounts: Arc::new(accounts),
            queues: Arc::new(queues),
            rules: Arc::new(rules),
            frontier,
            unhashed_count: 0,
            time_ms,
            verifications: VerificationCache::default(),
        })
    }

    pub fn to_snapshot(&self) -> LedgerSnapshot {
        LedgerSnapshot {
            epoch: self.membership.get_epoch(),
            voters: self.membership.get_voters().copied().collect(),
            governance: self.registry.governance.clone(),
            accounts: StoredAccounts::new(Accounts::clone(&self.accounts), &self.queues),
            rules: Rules::clone(&self.rules),
            frontier: self.frontier.clone(),
            time_ms: self.time_ms,
        }
    }

    /// Returns the voters in force. A closing state still has the old ones.
    pub fn get_membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    pub fn get_members(&self) -> &[MemberRecord] {
        &self.registry.governance.members
    }

    pub fn share_members(&self) -> Arc<Vec<MemberRecord>> {
        self.registry.governance.members.share_records()
    }

    pub fn find_member(&self, bank: BankId) -> Option<&MemberRecord> {
        self.registry.find_member_index(bank).map(|index| &self.get_members()[index])
    }

    pub fn find_payment_key(&self, bank: BankId) -> Option<&PreparedKey> {
        self.registry
            .find_member_index(bank)
            .map(|index| self.registry.governance.members.get_payment_key(index))
    }

    pub fn get_accounts(&self) -> impl Iterator<Item = &BankAccounts> {
        self.accounts.get_members().iter()
    }

    /// Returns the members that are frozen or suspended.
    pub fn list_restricted_members(&self) -> BTreeMap<BankId, Controls> {
        self.get_accounts()
            .filter(|leaf| !leaf.controls.is_unrestricted())
            .map(|leaf| (leaf.bank, leaf.controls))
            .collect()
    }

    /// Returns the accounts of `bank` and their path to `StateSummary::accounts_root`.
    pub fn prove_accounts(&self, bank: BankId) -> Option<(BankAccounts, LeafPath)> {
        let index = self.registry.find_member_index(bank)?;
        let accounts = self.accounts.get_members()[index].clone();
        Some((
            accounts,
            LeafPath { index: index as u32, siblings: self.accounts.get_members().build_path(index) },
        ))
    }

    /// Returns the waiting transfers of `bank`, which its leaf's `queue_hash` covers.
    pub fn list_waiting_transfers(&self, bank: BankId) -> Vec<QueuedTransfer> {
        self.registry.find_member_index(bank).map_or(Vec::new(), |index| self.queues.list_transfers(index))
    }

    /// Returns the number of waiting transfers of each member that has any.
    pub fn list_waiting_counts(&self) -> BTreeMap<BankId, usize> {
        self.queues
            .list_counts()
            .map(|(index, count)| (self.get_members()[index].member.bank, count))
            .collect()
    }

    /// Returns true if a leader should propose a child block even without work, since its resolution may end a
    /// transfer. Nodes may differ in this answer, and no block's validity depends on it.
    pub fn is_resolution_due(&self) -> bool {
        self.queues.is_resolution_due() && self.can_resolve()
    }

    pub(crate) fn can_resolve(&self) -> bool {
        !self.is_halted() && !self.is_closing()
    }

    pub fn get_size(&self) -> u64 {
        self.frontier.get_size() + self.unhashed_count
    }

    pub fn get_frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn get_time_ms(&self) -> u64 {
        self.time_ms
    }

    pub fn has_time_reset(&self) -> bool {
        !self.rules.get_time_resets().is_empty()
    }

    /// The history must not be empty. `last_entry_ms` is the time of its last entry.
    pub fn get_duplicate_window(&self, last_entry_ms: u64) -> DuplicateWindow {
        DuplicateWindow::new(self.rules.get_time_resets(), self.get_size(), self.time_ms.min(last_entry_ms))
    }

    pub(crate) fn get_policy(&self) -> Option<&Policy> {
        self.rules.get_state().map(State::get_policy)
    }

    /// Returns each member's allowance, and what it has used of it on the day of `time_ms`.
    pub fn list_allowances(&self, time_ms: u64) -> Vec<Allowance> {
        let Some(state) = self.rules.get_state() else { return Vec::new() };
        let build_allowance = |(index, record): (usize, &MemberRecord)| Allowance {
            bank: record.member.bank,
            daily_bytes: state.get_policy().get_daily_bytes(record.member.bank),
            used_bytes: state.get_usage(index).get_used_bytes(time_ms),
        };
        self.get_members().iter().enumerate().map(build_allowance).collect()
    }

    /// Whether transfers of `bank` that did not settle have used their allowance for the minute of `time_ms`.
    pub fn is_minute_allowance_used(&self, bank: BankId, time_ms: u64) -> bool {
        self.rules.get_state().zip(self.registry.find_member_index(bank)).is_some_and(|(state, index)| {
            state.get_usage(index).is_minute_used(state.get_policy().get_daily_bytes(bank), time_ms)
        })
    }

    pub fn get_halt(&self) -> Option<Halt> {
        self.registry.governance.get_halt()
    }

    /// Returns, ascending, the positions of the exclusions and refusals in force, and of the newest
    /// `max_motion_count` motions that the state remembers.
    pub fn list_decision_positions(&self, max_motion_count: usize) -> Vec<u64> {
        let governance = &self.registry.governance;
        let own_records =
            self.rules.find_own_motion_state().into_iter().flat_map(|state| state.own_motions.list_records());
        let mut positions = Vec::from_iter(
            governance.executed_motions.values().chain(own_records).map(|motion| motion.position),
        );
        if positions.len() > max_motion_count {
            positions.select_nth_unstable_by_key(max_motion_count, |position| Reverse(*position));
            positions.truncate(max_motion_count);
        }
        positions.extend(governance.refusals.iter().map(|refusal| refusal.position));
        positions.extend(governance.members.iter().filter_map(|record| match record.status {
            MemberStatus::Excluded { position } => Some(position),
            _ => None,
        }));
        positions.sort_unstable();
        positions.dedup();
        positions
    }

    pub fn is_halted(&self) -> bool {
        !self.registry.governance.refusals.is_empty()
    }

    pub fn is_closing(&self) -> bool {
        self.registry.governance.is_closing
    }

    pub fn build_summary(&self) -> StateSummary {
        StateSummary {
            accounts_root: self.accounts.get_members().compute_root(),
            member_count: self.get_members().len() as u32,
            members_hash: self.registry.governance.members.get_hash(),
            governance_hash: *self
                .registry
                .governance_hash
                .get_or_init(|| self.registry.governance.compute_hash()),
            rules_hash: self.rules.compute_hash(),
            halt: self.get_halt(),
        }
    }

    pub fn compute_commitment(&self) -> LedgerCommitment {
        LedgerCommitment {
            size: self.get_size(),
            history_root: self.frontier.compute_root(),
            state_root: self.build_summary().compute_root(),
            time_ms: self.time_ms,
            next_membership: self.registry.next_membership.as_ref().map(|next| next.get_hash()),
        }
    }

    /// Returns the first state of the next epoch and the change of voters, if this state is closing.
    /// The caller must hold a commit certificate on this state.
    pub fn open_next_epoch(&self) -> Option<(Self, MembershipDelta)> {
        let membership = self.registry.next_membership.clone()?;
        let mut governance = self.registry.governance.clone();
        let delta = governance.compute_delta(&self.membership);
        governance.is_closing = false;
        let registry = Arc::new(Registry::new(governance, &membership));
        let mut next = Self { membership, registry, ..self.clone() };
        if let Rules::Versioned { version, state } = Arc::make_mut(&mut next.rules) {
            next.time_ms = state.open_next_epoch(*version, self.get_size(), self.time_ms);
        }
        Arc::make_mut(&mut next.queues).request_resolution();
        Some((next, delta))
    }
}
