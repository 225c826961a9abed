//! Passes the replica's events to [`Repair`] and the [`TableExchange`](crate::overlay::exchange::TableExchange), and
//! carries out their actions.

use std::sync::Arc;

use meridel_consensus::SignerRefusal;
use meridel_types::{BankId, Rank, Statement, StatementKind, VoterIndex};

use super::{Repair, RepairAction, RepairContext, Voters};
use crate::{
    Message, OverlayMessage, Replica, SignedTable, Store, TableVersion, TreeReport,
    overlay::table::{Overlay, OverlayTable},
    peers::Peers,
    replica::Disposition,
    state::EpochState,
};

struct KnownVoters<'a> {
    epoch: &'a EpochState,
    peers: &'a Peers,
    view: u64,
    /// A ping that is older has been ignored.
    max_ping_us: u64,
    own_site: Option<BankId>,
}

impl Voters for KnownVoters<'_> {
    fn has_vote(&self, voter: usize, height: u64, kind: StatementKind) -> bool {
        self.epoch.tally.has_vote(Rank { view: self.view, height }, kind, voter as _)
    }

    fn get_site(&self, voter: usize) -> Option<BankId> {
        // Only this node is no peer.
        self.peers.by_bank.get(&self.epoch.get_bank(voter as _)).map_or(self.own_site, |peer| peer.site)
    }

    fn is_unreachable(&self, voter: usize) -> bool {
        let peer = self.peers.by_bank.get(&self.epoch.get_bank(voter as _));
        peer.is_some_and(|peer| {
            !peer.is_connected || peer.silent_since_us.is_some_and(|us| us < self.max_ping_us)
        })
    }
}

impl<S: Store> Replica<S> {
    /// Runs before the first block of this node's view. The table replaces whatever earlier leaders have sent.
    pub(crate) fn start_repair(&mut self) {
        if let Some(own_index) = self.find_voter(self.config.bank)
            && self.overlay.has_trees()
            && self.view.repair.is_none()
        {
            let membership = &self.epoch.membership;
            let mut repair = Repair::new(
                own_index,
                membership.get_voter_count(),
                membership.get_quorum(),
                self.now.monotonic_us,
            );
            let table = repair.replace_unreachable(
                self.overlay.get_table(),
                &self.build_known_voters(),
                self.now.monotonic_us,
            );
            self.view.repair = Some(repair);
            self.announce_table(table, &[]);
        }
    }

    fn build_known_voters(&self) -> KnownVoters<'_> {
        let max_ping_us = self.now.monotonic_us.saturating_sub(self.compute_base_timeout_us());
        KnownVoters {
            epoch: &self.epoch,
            peers: &self.peers,
            view: self.view.number,
            max_ping_us,
            own_site: self.find_measured_site(),
        }
    }

    /// Returns the time of the next review.
    pub(crate) fn review_repair(&mut self) -> Option<u64> {
        if self.view.repair.is_none() || !self.overlay.has_trees() || !self.can_lead() {
            return None;
        }
        let view = self.view.number;
        let get_height = |rank: Rank| if rank.view == view { rank.height } else { 0 };
        let context = RepairContext {
            now_us: self.now.monotonic_us,
            prepared_height: get_height(self.epoch.signer.get_highest().get_rank()),
            committed_height: get_height(self.chain.root.get_rank()),
            prepare_us: self.pacing.get_prepare_us(),
            round_trip_us: self.estimate_round_trip_us().max(self.peers.quorum_distance_us),
            credit_bytes: self.pacing.get_credit_bytes(),
            has_queues: self.has_queues(),
            view_timeout_us: self.compute_view_timeout_us(),
        };
        // The tally verifies aggregates only at a quorum, so a false one could hide missing votes until then.
        if let Some((height, kind)) = self.view.repair.as_ref()?.find_ending_stall(&context) {
            let senders =
                self.epoch.tally.drop_invalid_aggregates(&self.epoch.membership, Rank { view, height }, kind);
            self.ban_voters(senders, "invalid vote");
        }
        let mut repair = self.view.repair.take()?;
        let (actions, deadline_us) =
            repair.review(&context, self.overlay.get_table(), &self.build_known_voters());
        self.view.repair = Some(repair);
        actions.into_iter().for_each(|action| self.perform_repair_action(action));
        deadline_us
    }

    fn perform_repair_action(&mut self, action: RepairAction) {
        let (epoch, view) = (self.epoch.membership.get_epoch(), self.view.number);
        let is_active = matches!(action, RepairAction::StartFallback(_));
        match action {
            RepairAction::Ping(voters) => {
                self.count_event("tree_probes");
                voters.into_iter().for_each(|voter| self.send_ping(self.epoch.get_bank(voter as _)));
            }
            RepairAction::Announce { table, orphans } => {
                self.count_event("tree_repairs");
                self.announce_table(table, &orphans);
            }
            RepairAction::StartFallback(voters) | RepairAction::EndFallback(voters) => {
                self.add_to_counter("tree_fallbacks", is_active.into());
                let banks = voters.into_iter().map(|voter| self.epoch.get_bank(voter as _)).collect();
                self.send_message(banks, OverlayMessage::Fallback { epoch, view, is_active }.into());
            }
        }
    }

    fn announce_table(&mut self, table: OverlayTable, orphans: &[usize]) {
        let (epoch, view) = (self.epoch.membership.get_epoch(), self.view.number);
        let previous = self.epoch.tables.get_version().filter(|version| version.view == view);
        let sequence = previous.map_or(0, |version| version.sequence.saturating_add(1));
        let swap_count = table.count_new_parents(self.overlay.get_table());
        if swap_count > 0 {
            tracing::info!(view, swap_count, "replacing parents in the trees");
            self.add_to_counter("tree_swaps", swap_count as u64);
        }
        let (version, trees) = (TableVersion { epoch, view, sequence }, table.get_trees().to_vec());
        let digest = SignedTable::compute_digest(self.epoch.membership.get_chain_id(), version, &trees);
        let signed =
            Arc::new(SignedTable { version, trees, signature: self.config.transport_key.sign(&digest) });
        self.adopt_table(&signed, table);
        let orphans = orphans.iter().filter(|voter| !self.overlay.get_table().is_hub(**voter));
        let banks = self
            .get_other_hubs()
            .iter()
            .copied()
            .chain(orphans.map(|voter| self.epoch.get_bank(*voter as _)));
        self.send_message(banks.collect(), OverlayMessage::Table(signed).into());
    }

    fn adopt_table(&mut self, signed: &Arc<SignedTable>, table: OverlayTable) {
        self.epoch.tables.record_table(Arc::clone(signed));
        self.count_event("adopted_tables");
        let (previous_parent, own_index) = (self.overlay.get_parent(), self.find_voter(self.config.bank));
        if own_index.is_some_and(|voter| table.is_leaf(voter) && !self.overlay.get_table().is_leaf(voter)) {
            self.count_event("tree_demotions");
        }
        if table != *self.overlay.get_table() {
            self.apply_overlay(Overlay::from_table(table, &self.epoch.membership, self.config.bank));
        }
        let mut children = self.overlay.get_children().to_vec();
        children.retain(|bank| *bank != self.epoch.find_leader(signed.version.view));
        self.send_message(children, OverlayMessage::Table(Arc::clone(signed)).into());
        if self.overlay.get_parent() != previous_parent && !self.is_leader() {
            self.request_blocks(self.overlay.get_parent().unwrap_or(self.view.leader));
        }
    }

    fn request_blocks(&mut self, source: BankId) {
        let signer = &self.epoch.signer;
        let held_rank = signer.get_prepared().map(|block| block.get_rank()).unwrap_or_default();
        let held_rank = held_rank.max(signer.get_highest().get_rank());
        self.send_to(source, OverlayMessage::BlockRequest { epoch: signer.get_epoch(), held_rank }.into());
    }

    /// The first samples of the round trips have waited behind all other new connections, so a round of pings precedes it.
    fn find_measured_site(&self) -> Option<BankId> {
        let round_us = 1000 * self.config.settings.ping_interval_ms * self.epoch.other_voters.len() as u64;
        self.peers
            .site
            .filter(|_| self.now.monotonic_us > self.started_us + round_us + self.compute_base_timeout_us())
    }

    /// Runs for each ping. With these reports a table also reaches the nodes that its trees do not.
    pub(crate) fn send_tree_report(&mut self, recipient: BankId) {
        if self.overlay.has_trees() {
            // A voter that has timed out may only lack the next view's first block.
            let can_vote = self.is_following()
                && matches!(self.epoch.signer.check_can_vote(), Ok(()) | Err(SignerRefusal::TimedOut));
            let report = TreeReport {
                table_version: self.epoch.tables.get_version(),
                site: self.find_measured_site(),
                can_vote,
            };
            self.send_to(recipient, OverlayMessage::Report(report).into());
        }
    }

    pub(crate) fn handle_overlay_message(&mut self, sender: BankId, message: &OverlayMessage) -> Disposition {
        match *message {
            _ if !self.overlay.has_trees() => {}
            OverlayMessage::Table(ref signed) if signed.version.view > self.view.number => {
                return Disposition::Deferred;
            }
            OverlayMessage::Table(ref signed) => self.handle_table(signed),
            OverlayMessage::Report(ref report) => self.handle_tree_report(sender, report),
            OverlayMessage::Blame(parent) => self.handle_blame(sender, parent),
            OverlayMessage::BlockRequest { held_rank, .. } => return self.serve_blocks(sender, held_rank),
            OverlayMessage::Fallback { view, .. }
                if sender != self.epoch.find_leader(view) || view < self.view.number => {}
            OverlayMessage::Fallback { view, .. } if view > self.view.number => return Disposition::Deferred,
            OverlayMessage::Fallback { is_active, .. } => {
                self.view.votes_directly = is_active;
                if is_active {
                    self.request_blocks(sender);
                    self.record_repair();
                }
            }
        }
        Disposition::Done
    }

    /// Runs if `parent`, which may be any hub, has lost or delayed what this node relies on it for.
    pub(crate) fn send_blame(&mut self, parent: Option<BankId>) {
        if let Some(parent) = parent.filter(|bank| *bank != self.config.bank)
            && self.overlay.has_trees()
            && self.is_following()
            && self.epoch.tables.acquire_blame(parent, self.now.monotonic_us)
        {
            self.count_event("tree_blames");
            match self.is_leader() {
                true => self.handle_blame(self.config.bank, parent),
                false => self.send_to(self.view.leader, OverlayMessage::Blame(parent).into()),
            }
        }
    }

    fn handle_blame(&mut self, sender: BankId, parent: BankId) {
        if let Some((accuser, parent)) = self.find_voter(sender).zip(self.find_voter(parent))
            && let Some(repair) = &mut self.view.repair
        {
            repair.record_blame(accuser, parent, self.overlay.get_table(), self.now.monotonic_us);
        }
    }

    fn handle_table(&mut self, signed: &Arc<SignedTable>) {
        let (SignedTable { version, trees, signature }, membership) = (&**signed, &self.epoch.membership);
        if Some(*version) <= self.epoch.tables.get_version() {
            return;
        }
        let hub_count = self.overlay.get_table().count_hubs().unwrap_or(0);
        let leader = self.epoch.find_leader(version.view);
        let record = self.epoch.members.iter().find(|record| record.member.bank == leader);
        let digest = SignedTable::compute_digest(membership.get_chain_id(), *version, trees);
        match OverlayTable::from_trees(trees.clone(), membership.get_voter_count(), hub_count) {
            Some(table)
                if record
                    .is_some_and(|record| record.member.transport_key.key.verify(&digest, signature)) =>
            {
                self.adopt_table(signed, table);
                if version.view == self.view.number && version.sequence > 0 {
                    self.record_repair();
                }
            }
            _ => self.count_event("refused_tables"),
        }
    }

    fn handle_tree_report(&mut self, sender: BankId, report: &TreeReport) {
        let now_us = self.now.monotonic_us;
        if let Some(voter) = self.find_voter(sender)
            && let Some(repair) = &mut self.view.repair
        {
            repair.record_report(voter, report.can_vote, now_us);
        }
        // The preceding pong has given the peer's progress.
        let Some(peer) = self.peers.by_bank.get_mut(&sender) else { return };
        peer.site = report.site;
        let is_in_earlier_view = peer.progress.view < self.view.number;
        if peer.progress.epoch == self.epoch.membership.get_epoch()
            && let Some(table) = self.epoch.tables.take_update(sender, report.table_version, now_us)
        {
            if let Some(timeouts) = self.epoch.timeout_certificate.as_ref().filter(|_| is_in_earlier_view) {
                self.send_to(sender, Message::TimeoutCertificate(timeouts.to_arc()));
            }
            self.send_to(sender, OverlayMessage::Table(table).into());
        }
    }

    /// Serves a child, and at the leader also a hub or a voter of the fallback.
    fn serve_blocks(&mut self, sender: BankId, held_rank: Rank) -> Disposition {
        let is_served = self.overlay.get_children().contains(&sender)
            || self.list_fallback_leaves().contains(&sender)
            || (self.is_leader() && self.get_other_hubs().contains(&sender));
        if !is_served {
            // The table that has moved `sender` may still be on its way.
            return Disposition::Deferred;
        }
        if !self.epoch.tables.acquire_response(sender, self.now.monotonic_us) {
            return Disposition::Done;
        }
        let mut proposals = Vec::from_iter(self.pulls.list_kept_proposals().cloned());
        proposals.sort_by_key(|proposal| proposal.header.get_rank());
        let Some(tip_rank) = proposals.last().map(|proposal| proposal.header.get_rank()) else {
            return Disposition::Done;
        };
        let start_rank = self.epoch.tables.take_unserved_rank(sender, held_rank, tip_rank);
        // Only catch-up can close a gap below the kept blocks.
        if proposals[0].header.height <= held_rank.height.saturating_add(1) {
            proposals.retain(|proposal| proposal.header.get_rank() > start_rank);
            proposals.into_iter().for_each(|proposal| self.send_to(sender, Message::Proposal(proposal)));
        }
        let certificates = Vec::from_iter(
            [&self.epoch.highest, &self.chain.commit].into_iter().flatten().map(|held| held.to_arc()),
        );
        certificates
            .into_iter()
            .for_each(|certificate| self.send_to(sender, Message::Certificate(certificate)));
        Disposition::Done
    }

    /// Returns the voters that the leader serves like its children. A hub gets each cut anyway.
    pub(crate) fn list_fallback_leaves(&self) -> Vec<BankId> {
        let voters = self.view.repair.iter().flat_map(Repair::get_direct_voters);
        let leaves = voters.filter(|voter| !self.overlay.get_table().is_hub(**voter));
        let banks = leaves.map(|voter| self.epoch.get_bank(*voter as _));
        banks.filter(|bank| !self.overlay.get_children().contains(bank)).collect()
    }

    /// Returns the hubs that need the leader's certificates.
    pub(crate) fn list_fallback_hubs(&self) -> Vec<BankId> {
        let is_active = self.view.repair.as_ref().is_some_and(Repair::are_hubs_short_of_votes);
        if is_active { self.get_other_hubs().to_vec() } else { Vec::new() }
    }

    /// Runs for the votes that have come through the trees, from `sender`.
    pub(crate) fn record_tree_votes(
        &mut self,
        sender: BankId,
        statement: &Statement,
        signers: impl Iterator<Item = VoterIndex>,
    ) {
        if let Some(((tip_height, _), _)) = self.view.last_proposal
            && (statement.view, statement.kind) == (self.view.number, StatementKind::Prepare)
            && statement.height <= tip_height
            && let Some(root) = self.find_voter(sender)
            && let Some(repair) = &mut self.view.repair
        {
            let voters =
                signers.map(usize::from).filter(|voter| self.overlay.get_table().is_in_subtree(root, *voter));
            repair.record_votes(voters, statement.height, self.now.monotonic_us);
        }
    }
}
