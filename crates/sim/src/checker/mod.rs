//! An observer of every disk, message and response. This file holds the one history that all of
//! them must agree with.

mod answers;
mod model;
mod statements;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use meridel_consensus::LeaderSchedule;
use meridel_types::{
    Certificate, Entry, EpochLink, ExecutedEntry, Genesis, Hash, Header, LedgerCommitment, Membership,
    SignerSet, StatementKind,
    merkle::{ProofSource, Tree},
};

pub use model::Model;
use model::State;
pub use statements::Trigger;
use statements::{BlockRecord, VoterRecord};

use crate::{Check, Coverage, Mark, Violation, violation::require};

pub struct Checker {
    chain_id: Hash,
    fault_bound: u16,
    pub model: Model,
    pub coverage: Coverage,
    /// The committed history, as first appended by any node.
    entries: Vec<Entry>,
    tree: Tree,
    /// The model's state at each ledger size.
    states: Vec<State>,
    /// The voters of each epoch, and the certified header that closed each earlier one.
    memberships: Vec<Arc<Membership>>,
    closing_headers: Vec<Header>,
    /// By epoch.
    leader_schedules: Vec<LeaderSchedule>,
    /// Certified states that no node has appended yet.
    pending_commitments: Vec<LedgerCommitment>,
    verified_certificates: HashMap<(Hash, StatementKind), Vec<SignerSet>>,
    /// The last commit certificate that a client has verified.
    accepted_commit: Option<Arc<Certificate>>,
    /// The hash of the committed block at each epoch and height.
    committed_blocks: HashMap<(u64, u64), Hash>,
    blocks: HashMap<Hash, BlockRecord>,
    /// The epoch and rank of every proposal.
    proposed_ranks: HashSet<(u64, u64, u64)>,
    /// By bank index.
    voters: Vec<VoterRecord>,
    bank_indexes: HashMap<meridel_types::BankId, usize>,
}

impl Checker {
    pub(crate) fn new(genesis: &Genesis, bank_count: usize) -> Self {
        let model = Model::new(genesis);
        let membership = genesis.build_membership().expect("the simulator's genesis is valid");
        Self {
            chain_id: membership.get_chain_id(),
            fault_bound: genesis.fault_bound,
            states: vec![model.state.clone()],
            leader_schedules: vec![LeaderSchedule::from_membership(&membership, model.get_rule_set())],
            model,
            coverage: Coverage::default(),
            entries: Vec::new(),
            tree: Tree::default(),
            memberships: vec![Arc::new(membership)],
            closing_headers: Vec::new(),
            pending_commitments: Vec::new(),
            verified_certificates: HashMap::default(),
            accepted_commit: None,
            committed_blocks: HashMap::default(),
            blocks: HashMap::default(),
            proposed_ranks: HashSet::default(),
            voters: vec![VoterRecord::default(); bank_count],
            bank_indexes: (0..bank_count).map(|index| (crate::get_bank(index), index)).collect(),
        }
    }

    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Returns the voters in force.
    pub fn get_membership(&self) -> &Arc<Membership> {
        &self.memberships[self.closing_headers.len()]
    }

    /// Returns the order of leaders in force.
    pub fn get_leader_schedule(&self) -> &LeaderSchedule {
        &self.leader_schedules[self.closing_headers.len()]
    }

    pub(crate) fn find_bank_index(&self, bank: meridel_types::BankId) -> Option<usize> {
        self.bank_indexes.get(&bank).copied()
    }

    fn find_membership(&self, epoch: u64) -> Result<&Arc<Membership>, Violation> {
        let message =
            || format!("epoch {epoch} is in use before the closing block of its predecessor commits");
        self.memberships.get(epoch as usize).ok_or_else(|| Check::Boundary.with(message()))
    }

    /// Checks an entry that a node appended at `position`.
    pub(crate) fn observe_entry(
        &mut self,
        position: usize,
        executed: &ExecutedEntry,
    ) -> Result<(), Violation> {
        let entry = &executed.entry;
        if let Some(first) = self.entries.get(position) {
            require!(first == entry, Fork, "position {position} holds {first:?} and also {entry:?}");
            return Ok(());
        }
        let size = self.entries.len();
        require!(
            position == size,
            Interface,
            "position {position} is appended to a history of {size} entries"
        );
        let membership = Arc::clone(self.get_membership());
        self.model.apply_entry(entry, &membership, &mut self.coverage)?;
        self.states.push(self.model.state.clone());
        self.entries.push(entry.clone());
        self.tree.push(entry.compute_leaf_hash());
        std::mem::take(&mut self.pending_commitments)
            .into_iter()
            .try_for_each(|ledger| self.check_commitment(ledger))
    }

    /// Checks a link that a node appended, after the entries of the link's epoch.
    pub(crate) fn observe_link(&mut self, link: &EpochLink) -> Result<(), Violation> {
        let Certificate { kind, header, .. } = &*link.certificate;
        let epoch = header.epoch;
        require!(*kind == StatementKind::Commit, Boundary, "a {kind:?} certificate closes epoch {epoch}");
        self.observe_certificate(&link.certificate)?;
        if let Some(first) = self.closing_headers.get(epoch as usize) {
            require!(
                first.ledger == header.ledger,
                Fork,
                "epoch {epoch} closes with {first:?} and with {header:?}"
            );
            self.coverage.record_if(first != header, Mark::SeveralEpochCertificates);
            return Ok(());
        }
        let size = self.entries.len() as u64;
        require!(
            header.ledger.size == size,
            Boundary,
            "epoch {epoch} has {size} entries but closes with {header:?}"
        );
        let next =
            self.get_membership().verify_link(link).map_err(|error| Check::Boundary.with(error.message))?;
        self.model.close_epoch(&next, &mut self.coverage)?;
        self.leader_schedules.push(LeaderSchedule::from_membership(&next, self.model.get_rule_set()));
        self.memberships.push(Arc::new(next));
        self.closing_headers.push(*header);
        Ok(())
    }

    /// Checks the quorum by the checker's own arithmetic, on the fault bound of genesis.
    fn check_quorum(&self, epoch: u64, signer_count: usize) -> Result<(), Violation> {
        let quorum = self.find_membership(epoch)?.get_voter_count() - usize::from(self.fault_bound);
        require!(
            signer_count >= quorum,
            Quorum,
            "{signer_count} signers certify in epoch {epoch}, expected {quorum}"
        );
        Ok(())
    }

    /// Checks a certificate that a correct node or a client has accepted.
    fn observe_certificate(&mut self, certificate: &Arc<Certificate>) -> Result<(), Violation> {
        let Certificate { kind, header, votes } = &**certificate;
        let hash = header.compute_hash();
        if self.verified_certificates.get(&(hash, *kind)).is_some_and(|sets| sets.contains(&votes.signers)) {
            return Ok(());
        }
        self.check_quorum(header.epoch, votes.signers.count())?;
        let membership = Arc::clone(self.find_membership(header.epoch)?);
        membership.verify_certificate(certificate).map_err(|error| Check::Quorum.with(error.message))?;
        self.verified_certificates.entry((hash, *kind)).or_default().push(votes.signers.clone());
        self.blocks.entry(hash).or_insert_with(|| BlockRecord::new(*header)).is_certified = true;
        for voter in votes.signers.iter().filter_map(|index| membership.get_voter(index)) {
            self.record_statement(
                self.bank_indexes[&voter.bank],
                header.epoch,
                header.get_rank(),
                *kind,
                hash,
            )?;
        }
        if *kind == StatementKind::Commit {
            self.record_commit(hash)?;
            self.check_commitment(header.ledger)?;
        }
        Ok(())
    }

    /// Records the block and its ancestors as committed. Blocks without entries must not fork either.
    fn record_commit(&mut self, mut hash: Hash) -> Result<(), Violation> {
        while let Some(BlockRecord { header, .. }) = self.blocks.get(&hash) {
            let Header { epoch, height, .. } = *header;
            if let Some(first) = self.committed_blocks.insert((epoch, height), hash) {
                require!(
                    first == hash,
                    Fork,
                    "blocks {first} and {hash} commit at epoch {epoch}, height {height}"
                );
                break;
            }
            hash = header.parent_hash;
        }
        Ok(())
    }

    fn compute_root(&self, size: u64) -> Option<Hash> {
        let Ok(root) = (size <= self.tree.get_size()).then(|| self.tree.compute_range_root(0, size))?;
        Some(root)
    }

    fn check_commitment(&mut self, ledger: LedgerCommitment) -> Result<(), Violation> {
        match self.compute_root(ledger.size) {
            Some(root) => {
                require!(
                    root == ledger.history_root,
                    Fork,
                    "{ledger:?} commits, but the history has root {root}"
                );
                let size = ledger.size as usize;
                let follows_resolution = self.entries[..size]
                    .last()
                    .is_some_and(|entry| !entry.get_resolved_transfers().is_empty());
                let overdue = self.states[size].find_overdue_transfer(ledger.time_ms, follows_resolution);
                require!(
                    overdue.is_none() || ledger.is_closing(),
                    Outcome,
                    "{ledger:?} commits without the end of {overdue:?}"
                );
            }
            None => self.pending_commitments.push(ledger),
        }
        Ok(())
    }

    /// Counts the blocks that were proposed and then replaced by another committed block.
    pub(crate) fn record_abandoned_blocks(&mut self) {
        for (hash, BlockRecord { header, is_certified, .. }) in &self.blocks {
            if self
                .committed_blocks
                .get(&(header.epoch, header.height))
                .is_some_and(|committed| committed != hash)
            {
                self.coverage.record(Mark::BlockAbandoned);
                self.coverage.record_if(*is_certified, Mark::CertifiedBlockAbandoned);
                self.coverage.record_if(header.ledger.is_closing(), Mark::ClosingBlockAbandoned);
            }
        }
    }
}
