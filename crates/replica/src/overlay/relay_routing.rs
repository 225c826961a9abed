//! Passes blocks and certificates down to a relay's group, and its votes up to the leader and the other relays.

use std::{collections::BTreeSet, sync::Arc};

use meridel_consensus::Tally;
use meridel_types::{BankId, Certificate, Header, Rank, Statement, StatementKind, Verified, VoterIndex};

use crate::{
    Aggregate, Channel, Fallible, Message, Relay, Relayed, Replica, Store, Vote,
    data_path::staging::omit_staged_batches,
    ordering::{chain::compute_block_key, proposals::add_justification},
    overlay::{
        collector::{DueVotes, Member},
        groups::Content,
    },
    replica::Disposition,
};

impl<S: Store> Replica<S> {
    /// Runs once in each ping interval.
    pub(crate) fn survey_sites(&mut self) {
        if self.uses_relays() {
            let (own, now_us) = ((self.config.bank, self.peers.get_site()), self.now.monotonic_us);
            let messages = self.survey.take_messages(own, &self.epoch.other_voters, self.view.leader, now_us);
            messages.pinged.into_iter().for_each(|bank| self.send_ping(bank));
            self.send_message(messages.informed, Message::Site(self.peers.get_site()));
        }
    }

    /// Notes that `sender` has asked for a vote of `kind`. A repeated request gets the vote again.
    pub(crate) fn record_return_path(&mut self, sender: BankId, header: &Header, kind: StatementKind) {
        if self.uses_relays()
            && header.view == self.view.number
            && self.chain.get_blocks().any(|block| block.proposal.header == *header)
            && let Some(vote) = self.view.return_paths.record_request(sender, header.get_rank(), kind)
        {
            self.send_to(sender, Message::Vote(Box::new(vote)));
        }
    }

    /// Sends this node's `vote` along its return path. A relay also counts it, for its aggregate.
    pub(crate) fn return_vote(&mut self, vote: Vote) -> Fallible {
        let recipients = self.view.return_paths.record_vote(vote, self.view.leader);
        self.send_message(recipients, Message::Vote(Box::new(vote)));
        if !self.view.groups.get_peers(vote.statement.get_rank()).is_empty() {
            self.handle_vote(self.config.bank, &vote)?;
        }
        Ok(())
    }

    /// Passes on only what this node has verified, because its recipients blame their sender.
    pub(crate) fn handle_relay(&mut self, sender: BankId, relay: &Relay) -> Fallible<Disposition> {
        // The leader counts only its active nodes, which gives smaller groups.
        let (header, member_count) = (relay.message.get_header(), self.epoch.count_nodes());
        let (rank, relay_count) =
            (header.get_rank(), self.choose_relay_count(&relay.message, member_count).max(1));
        // No group is twice the average, and a leader must not make this node send more copies.
        let max_size = 2 * member_count.div_ceil(relay_count);
        if !self.uses_relays() || relay.recipients.len() > max_size {
            return Ok(Disposition::Done);
        }
        let is_from_leader = sender == self.epoch.find_leader(header.view);
        let filter_banks = |banks: &[BankId]| {
            let known =
                banks.iter().copied().filter(|bank| is_from_leader && self.peers.find_peer(*bank).is_some());
            Vec::from_iter(known.collect::<BTreeSet<_>>())
        };
        let recipients = filter_banks(&relay.recipients);
        let peers = filter_banks(&relay.peers[..relay.peers.len().min(2 * relay_count)]);
        if sender == self.view.leader {
            self.answer_late_leader(sender, &relay.message);
        }
        if let Relayed::Certificate(certificate) = &relay.message {
            return self.handle_relayed_certificate(sender, certificate, recipients, max_size);
        }
        let disposition = self.dispatch_message(sender, &relay.message.to_message())?;
        let Some(block) = self.chain.find_block(compute_block_key(header)).filter(|_| is_from_leader) else {
            return Ok(disposition);
        };
        let proposal = add_justification(&block.proposal, block.justification.as_ref());
        let message = omit_staged_batches(&proposal, &relay.message.list_staged_hashes()).to_message();
        self.view.groups.record_peers(rank, peers);
        if self.serve_members(header, Content::Block, recipients, max_size, message) {
            self.count_event("relayed_blocks");
        }
        Ok(disposition)
    }

    /// A faulty relay can give its aggregate to the other relays alone. The leader then asks for votes that have
    /// become a certificate here, and gets that instead.
    fn answer_late_leader(&mut self, leader: BankId, message: &Relayed) {
        let own = match message {
            Relayed::Certificate(certificate) if certificate.kind == StatementKind::Commit => return,
            Relayed::Certificate(_) => &self.chain.commit,
            _ => &self.epoch.highest,
        };
        if let Some(own) = own.as_ref().filter(|own| own.header.get_rank() >= message.get_header().get_rank())
        {
            self.send_to(leader, Message::Certificate(own.to_arc()));
        }
    }

    /// Sends `message` to those of `recipients` that lack it, and collects their votes. Returns false if none does.
    fn serve_members(
        &mut self,
        header: &Header,
        content: Content,
        recipients: Vec<BankId>,
        max_size: usize,
        message: Message,
    ) -> bool {
        let (rank, membership) = (header.get_rank(), &self.epoch.membership);
        let recipients = self.view.groups.take_new_recipients(rank, content, recipients, max_size);
        if recipients.is_empty() {
            return false;
        }
        let kind =
            if matches!(content, Content::Block) { StatementKind::Prepare } else { StatementKind::Commit };
        let connected = recipients.iter().copied().filter(|bank| self.peers.is_connected(*bank));
        let classify =
            |bank| (bank, if self.activity.is_active(bank) { Member::Active } else { Member::Silent });
        let own = (!self.view.groups.get_peers(rank).is_empty()).then_some((self.config.bank, Member::Relay));
        let members = connected.map(classify).chain(own);
        if header.view == self.view.number {
            self.view.collector.add_members(
                header.build_statement(membership.get_chain_id(), kind),
                members.filter_map(|(bank, member)| Some((membership.find_index(bank)?, member))),
            );
        }
        self.send_message(recipients, message);
        true
    }

    fn handle_relayed_certificate(
        &mut self,
        sender: BankId,
        certificate: &Arc<Certificate>,
        recipients: Vec<BankId>,
        max_size: usize,
    ) -> Fallible<Disposition> {
        let header = &certificate.header;
        let is_held = self.chain.get_blocks().any(|block| block.proposal.header == *header);
        if certificate.kind == StatementKind::Commit {
            if self.epoch.is_new_certificate(&self.chain, certificate.kind, header.get_rank()) {
                return self.relay_certificate(sender, certificate, recipients);
            }
            // This node has built or received such a certificate already, and passes on its own. The header is
            // unverified, so an earlier leader could otherwise use up the one copy for each rank.
            if let Some(own) = self.chain.commit.as_ref().filter(|_| !recipients.is_empty())
                && sender == self.view.leader
                && self.view.groups.raise_commit_rank(own.header.get_rank())
            {
                self.send_message(recipients, Message::Certificate(own.to_arc()));
            }
            return Ok(Disposition::Done);
        }
        self.record_return_path(sender, header, StatementKind::Commit);
        let disposition = self.relay_certificate(sender, certificate, Vec::new())?;
        // A later certificate of the view would get no commit vote on this block, but covers it.
        if let Some(own) = self
            .epoch
            .highest
            .as_ref()
            .filter(|own| own.header.view == header.view && own.header.height >= header.height)
            && is_held
        {
            let (header, message) = (own.header, Message::Certificate(own.to_arc()));
            self.serve_members(&header, Content::PrepareCertificate, recipients, max_size, message);
        }
        Ok(disposition)
    }

    /// Runs before this node adopts `certificate`.
    pub(crate) fn distribute_certificate(&mut self, certificate: &Verified<Certificate>) {
        let (header, rank) = (&certificate.header, certificate.header.get_rank());
        self.activity.record_certificate(&self.epoch.membership, certificate.votes.signers.clone());
        let leader = self.epoch.find_leader(header.view);
        if leader == self.config.bank {
            return self.publish_certificate(certificate);
        }
        let mut members = self.view.groups.list_exchange_members(rank);
        if members.is_empty() {
            return;
        }
        let message = Message::Certificate(certificate.to_arc());
        if certificate.kind == StatementKind::Prepare {
            members.retain(|bank| self.epoch.membership.find_index(*bank).is_some());
            self.serve_members(header, Content::PrepareCertificate, members, usize::MAX / 2, message);
        } else if header.ledger.is_closing() {
            self.send_message(members, message);
        } else if !self.peers.is_near(leader) {
            // At the leader's site, the leader's own copies arrive as early.
            let origins = self.collect_origins(certificate);
            members.retain(|bank| origins.contains(bank));
            self.send_message(members, message);
        }
    }

    pub(crate) fn collect_vote(&mut self, voter: VoterIndex, statement: &Statement) {
        self.activity.record_vote(statement.epoch, voter);
        if self.view.collector.is_collecting(statement) {
            let timeout_us = self.compute_base_timeout_us();
            self.view.collector.record_vote(voter, statement, self.now.monotonic_us, timeout_us);
        }
    }

    /// Sends the collected votes that are due, and returns when the next ones are.
    pub(crate) fn send_aggregates(&mut self) -> Option<u64> {
        let (prepared_rank, committed_rank) =
            (self.epoch.signer.get_highest().get_rank(), self.chain.root.get_rank());
        self.view.return_paths.prune_through(committed_rank);
        self.view.groups.prune_through(committed_rank);
        let is_needed =
            |kind, rank| rank > if kind == StatementKind::Commit { committed_rank } else { prepared_rank };
        let due = self.view.collector.take_due_votes(self.now.monotonic_us, is_needed);
        due.into_iter().for_each(|votes| self.send_aggregate(votes));
        self.view.collector.find_deadline_us()
    }

    /// Runs before a relay adopts a certificate that it has built itself, whose votes the others still lack.
    pub(crate) fn flush_collection(&mut self, rank: Rank, kind: StatementKind) {
        self.view
            .collector
            .take_remaining_votes(rank, kind)
            .into_iter()
            .for_each(|votes| self.send_aggregate(votes));
    }

    /// Sends only valid votes, because the recipients blame the sender for an invalid aggregate.
    fn send_aggregate(&mut self, DueVotes { statement, voters }: DueVotes) {
        let find_vote = |&voter: &VoterIndex| {
            let signed = self.epoch.tally.find_statement(statement.get_rank(), statement.kind, voter)?;
            (signed.statement == statement).then_some((voter, signed.signature))
        };
        let mut votes: Vec<_> = voters.iter().filter_map(find_vote).collect();
        while !votes.is_empty() {
            match self.epoch.membership.aggregate_votes(&statement.compute_digest(), votes.clone()) {
                Ok(votes) => {
                    self.count_event("sent_aggregates");
                    let recipients =
                        [&[self.view.leader], self.view.groups.get_peers(statement.get_rank())].concat();
                    return self.send_message(
                        recipients,
                        Message::Aggregate(Box::new(Aggregate { statement, votes })),
                    );
                }
                Err(invalid_voters) => {
                    votes.retain(|(voter, _)| !invalid_voters.contains(voter));
                    self.ban_voters(invalid_voters, "invalid vote");
                }
            }
        }
    }

    /// Runs at the leader, and at a relay that exchanges aggregates with `sender`.
    pub(crate) fn handle_aggregate(
        &mut self,
        sender: BankId,
        aggregate: &Aggregate,
    ) -> Fallible<Disposition> {
        let (&Aggregate { statement, ref votes }, membership) = (aggregate, &self.epoch.membership);
        let (key, rank) = ((statement.height, statement.block_hash), statement.get_rank());
        let Some(relay) = membership.find_index(sender) else { return Ok(Disposition::Done) };
        if !self.uses_relays()
            || statement.kind == StatementKind::Proposal
            || statement.view != self.view.number
            || rank <= self.chain.root.get_rank()
            || !votes.signers.iter().all(|voter| membership.get_voter(voter).is_some())
        {
            return Ok(Disposition::Done);
        }
        let Some(block) = self.chain.find_block(key) else {
            // Another relay can be quicker than the block's way to this one.
            return Ok(if self.is_leader() { Disposition::Done } else { Disposition::Deferred });
        };
        let is_accepted = match self.is_leader() {
            true => {
                let signers = votes.signers.iter().map(|voter| self.epoch.get_bank(voter));
                self.view.deliveries.accepts_aggregate(sender, rank, signers)
            }
            false => self.view.groups.get_peers(rank).contains(&sender),
        };
        if is_accepted
            && block.proposal.header.build_statement(membership.get_chain_id(), statement.kind) == statement
        {
            let has_votes =
                |tally: &Tally| votes.signers.iter().any(|voter| tally.has_vote(rank, statement.kind, voter));
            let had_votes = has_votes(&self.epoch.tally);
            let is_quorum = self.epoch.tally.record_aggregate(membership, relay, statement, votes);
            if !had_votes && has_votes(&self.epoch.tally) {
                self.inbound.refund_message(
                    sender,
                    Channel::Control,
                    borsh::object_length(aggregate).unwrap_or(0),
                );
            }
            votes.signers.iter().for_each(|voter| self.activity.record_vote(statement.epoch, voter));
            if is_quorum {
                self.certify_block(key, statement.kind)?;
            }
        }
        Ok(Disposition::Done)
    }
}
