//! Casts and collects votes, and adopts certificates.

use std::sync::Arc;

use meridel_consensus::Recorded;
use meridel_types::{
    BankId, Certificate, Hash, Item, Rank, SignedStatement, StatementKind, Verified, preload_batches,
};

use crate::{
    Channel, Fallible, Message, Progress, Replica, Store, Vote,
    data_path::leader_budgets::PreparedBlock,
    ordering::{
        chain::{BlockKey, compute_block_key, get_parent_key},
        vote_window::VoteAge,
    },
    peers::Peer,
    persistence::records::Record,
    queries::latency::BlockEvent,
    replica::Disposition,
};

const MAX_COMMIT_VOTE_WAIT_US: u64 = 11_500;

impl<S: Store> Replica<S> {
    pub(crate) fn cast_prepare_votes(&mut self) -> Fallible {
        let mut key = (0, Hash::ZERO);
        while self.epoch.signer.check_can_vote().is_ok()
            && let Some(next_key) = self.chain.find_next_key(key)
        {
            key = next_key;
            let Some(block) = self.chain.find_block(key) else { break };
            let header = &block.proposal.header;
            let Some((parent, ledger)) = self.chain.find_state(get_parent_key(header)) else { break };
            // If the clocks were ahead and have been corrected, ledger time waits for them.
            let expected_ms = self.now.unix_ms.max(parent.get_ledger().time_ms);
            let is_timely = parent.get_ledger().is_closing()
                || header.ledger.time_ms == expected_ms
                || self.health.get_clocks().is_near_correct_clock(
                    header.ledger.time_ms,
                    &self.epoch,
                    self.now,
                );
            if is_timely
                && ledger.is_under_current_rules(&block.proposal.payload.items)
                && !block.executed.has_displaced_retry
                && header.get_rank() > self.epoch.signer.get_highest().get_rank()
                && let Ok(signed) =
                    self.epoch.signer.sign_prepare(header, parent, block.justification.as_ref())
            {
                self.send_vote(key, signed)?;
            }
        }
        Ok(())
    }

    pub(crate) fn cast_commit_votes(&mut self) -> Fallible {
        while let Some((key, signed)) =
            self.view.commit_queue.sign_next_vote(&self.chain, &mut self.epoch.signer)
        {
            self.latency.record_event(key, BlockEvent::Synced, self.now.monotonic_us);
            self.due.view_review |= self.pacemaker.has_delayed_timeout();
            self.send_vote(key, signed)?;
        }
        Ok(())
    }

    fn send_vote(&mut self, key: BlockKey, signed: SignedStatement) -> Fallible {
        let Some(block) = self.chain.find_block(key) else { return Ok(()) };
        let (statement, vote) = (signed.statement, Vote::from(signed));
        let message = Message::Vote(Box::new(vote));
        if self.uses_relays() {
            if self.is_leader() {
                return self.handle_vote(self.config.bank, &vote).map(drop);
            }
            if statement.kind == StatementKind::Prepare {
                self.view.unpublished_vote = Some(vote);
            }
            return self.return_vote(vote);
        }
        let (mut voters, now_us) = (self.epoch.other_voters.clone(), self.now.monotonic_us);
        // The votes of a fast quorum can fill a slow downlink, and leave none of it for catch-up.
        voters.retain(|bank| !self.peers.find_peer(*bank).is_some_and(Peer::needs_catch_up));
        if statement.kind == StatementKind::Prepare {
            voters.iter().for_each(|bank| self.packets.schedule_packet(*bank, now_us));
            self.send_message(voters, message);
        } else {
            // Only a node with a waiting client gains from an early commit vote. For a batch that is
            // normally the debtor's node, and the origin of other work is unknown.
            let payload = &block.proposal.payload;
            preload_batches(payload.items.iter().filter_map(Item::as_batch));
            let get_debtor =
                |item: &Item| if let Item::Batch(batch) = item { Some(batch.debtor) } else { None };
            let debtors: Option<foldhash::HashSet<_>> = payload.items.iter().map(get_debtor).collect();
            let debtors = debtors.filter(|debtors| !debtors.is_empty() && payload.read_markers.is_empty());
            let spacing_us = self.compute_spacing_us();
            // Between sites a packet costs more than a short wait for the next prepare vote.
            // None is to be expected at the end of a view or an epoch.
            let is_vote_near = self.peers.is_wide_area()
                && self.choose_block_interval_us() <= MAX_COMMIT_VOTE_WAIT_US
                && !self.pacemaker.has_delayed_timeout()
                && !self.epoch.signer.get_prepared().is_some_and(|last| last.get_ledger().is_closing());
            let awaited_spacing_us = if is_vote_near { spacing_us } else { 0 };
            for bank in &voters {
                let is_awaited = debtors.as_ref().is_none_or(|debtors| debtors.contains(bank));
                self.packets
                    .schedule_spaced_packet(*bank, if is_awaited { awaited_spacing_us } else { spacing_us });
            }
            self.packets.hold_message(voters, message);
        }
        self.handle_vote(self.config.bank, &vote).map(drop)
    }

    pub(crate) fn handle_vote(&mut self, sender: BankId, vote: &Vote) -> Fallible<Disposition> {
        let membership = &self.epoch.membership;
        let statement = vote.to_statement(membership.get_chain_id());
        let rank = statement.get_rank();
        let root_height = self.chain.root.get_rank().height;
        let Some(voter) = membership.find_index(sender) else { return Ok(Disposition::Done) };
        let highest = self.epoch.signer.get_highest().get_rank();
        match self.view.build_vote_window(&self.chain).classify_vote(rank, highest) {
            _ if statement.kind == StatementKind::Proposal => return Ok(Disposition::Done),
            VoteAge::Stale => return Ok(Disposition::Done),
            VoteAge::Early => return Ok(Disposition::Deferred),
            VoteAge::Current => self.peers.record_current_vote(sender),
        }
        let signed = SignedStatement { statement, signature: vote.signature };
        let recorded = self.epoch.tally.record_statement(membership, voter, signed);
        self.collect_vote(voter, &statement);
        match recorded {
            Recorded::Repeated(earlier) => self.report_statements(sender, voter, [*earlier, signed]),
            Recorded::First { is_quorum } => {
                if let Some(proposed) = self.epoch.find_conflicting_proposal(&statement)
                    && sender != self.config.bank
                {
                    self.send_to(sender, Message::LeaderStatement(Box::new(proposed)));
                }
                let key = (rank.height, statement.block_hash);
                let is_missing = self.chain.find_block(key).is_none();
                let is_pullable =
                    self.lanes.is_active() && rank.view == self.view.number && rank.height > root_height;
                if is_missing && is_pullable && statement.kind == StatementKind::Prepare {
                    self.pulls.record_vote(key, sender, self.now.monotonic_us);
                }
                if is_quorum && is_missing {
                    self.record_claim(
                        sender,
                        Progress { epoch: statement.epoch, highest_rank: rank, ..Progress::default() },
                    );
                } else if is_quorum {
                    self.certify_block(key, statement.kind)?;
                }
            }
        }
        Ok(Disposition::Done)
    }

    /// Builds and adopts a certificate on a held block, if the votes for it have a quorum.
    pub(crate) fn certify_block(&mut self, key: BlockKey, kind: StatementKind) -> Fallible {
        let Some(proposal) = self.chain.find_block(key).map(|block| Arc::clone(&block.proposal)) else {
            return Ok(());
        };
        if !self.epoch.is_new_certificate(&self.chain, kind, proposal.header.get_rank()) {
            return Ok(());
        }
        let certificate = loop {
            match self.epoch.tally.build_certificate(&self.epoch.membership, kind, &proposal.header) {
                Ok(Some(certificate)) => break certificate,
                Ok(None) => return Ok(()),
                Err(senders) => self.reject_votes(senders),
            }
        };
        self.flush_collection(proposal.header.get_rank(), kind);
        self.adopt_certificate(certificate)
    }

    /// Adopts a new and valid certificate, and passes it on to `recipients`.
    pub(crate) fn relay_certificate(
        &mut self,
        sender: BankId,
        certificate: &Arc<Certificate>,
        recipients: Vec<BankId>,
    ) -> Fallible<Disposition> {
        if !self.epoch.is_new_certificate(&self.chain, certificate.kind, certificate.header.get_rank()) {
            return Ok(Disposition::Done);
        }
        // Comparing headers spares a hash at each retry.
        if !self.chain.get_blocks().any(|block| block.proposal.header == certificate.header) {
            return Ok(Disposition::Deferred);
        }
        match self.epoch.membership.verify_certificate(certificate) {
            Ok(certificate) => {
                self.inbound.refund_message(
                    sender,
                    Channel::Control,
                    borsh::object_length(&*certificate).unwrap_or(0),
                );
                self.send_message(recipients, Message::Certificate(certificate.to_arc()));
                self.adopt_certificate(certificate)?;
            }
            Err(error) => self.ban_peer(sender, &error.message),
        }
        Ok(Disposition::Done)
    }

    /// Adopts a new certificate on a held block.
    pub(crate) fn adopt_certificate(&mut self, certificate: Verified<Certificate>) -> Fallible {
        if self.uses_relays() {
            self.distribute_certificate(&certificate);
        }
        if certificate.kind == StatementKind::Commit {
            return self.commit_block(certificate);
        }
        let key = compute_block_key(&certificate.header);
        if let Some(block) = self.chain.find_block(key) {
            self.latency.record_event(key, BlockEvent::Prepared, self.now.monotonic_us);
            let wait_us = self.now.monotonic_us - block.received_us;
            let timing = self.get_timing();
            self.pacing.record_prepared_block(wait_us, block.byte_count, &timing);
            let (staged_bytes, largest_inline_bytes) = match self.has_lanes() {
                true => (0, 0),
                false => self.staging.measure_batches(&block.proposal.payload),
            };
            let sent_bytes = block.byte_count.saturating_sub(staged_bytes);
            let (height, is_own) = (certificate.header.height, self.is_leader());
            let prepared = PreparedBlock { height, byte_count: sent_bytes as u64, wait_us, is_own };
            let (backoff_factor, timing) =
                (self.pacemaker.get_commit_backoff_factor(), self.get_overlap_timing());
            self.view.block_budget.record_prepared_block(prepared, backoff_factor, &timing);
            self.review_inline_limit(largest_inline_bytes, prepared);
            self.add_to_counter("prepare_wait_us", wait_us);
            self.count_event("prepare_certificates");
            self.adjust_credit();
        }
        self.view.certified_us = self.now.monotonic_us;
        self.record_prepare_certificate(certificate.header.view);
        self.raise_highest(&certificate)?;
        if certificate.header.view == self.view.number && self.epoch.signer.check_can_vote().is_ok() {
            self.view.commit_queue.push_certificate(certificate);
            // The sync overlaps with whatever else has arrived, such as the next block.
            self.log.require_sync();
            self.flush_log()?;
        }
        Ok(())
    }

    /// Lets the credit fall while a certificate is late.
    pub(crate) fn adjust_credit(&mut self) {
        let certified = self.epoch.signer.get_highest().get_rank();
        let is_unprepared = |rank: Rank| rank > certified && rank.view == self.view.number;
        let oldest = self.chain.get_blocks().find(|block| is_unprepared(block.reference.get_rank()));
        let unprepared_us =
            oldest.map(|block| block.received_us).or(self.pulls.find_oldest_cut_us(self.view.number));
        let timing = self.get_timing();

        let first = self.chain.find_oldest_block(self.view.number);
        let late_us =
            first.map(|block| block.compute_late_us(timing.timeout_us)).filter(|us| *us < timing.now_us);
        if let Some(since_us) = unprepared_us.into_iter().chain(late_us).min() {
            self.pacing.adjust_credit(timing.now_us - since_us, &timing);
        }
    }

    /// Logs and keeps a certificate on a held block, if it is the highest.
    pub(crate) fn raise_highest(&mut self, certificate: &Verified<Certificate>) -> Fallible {
        if self.epoch.is_new_certificate(&self.chain, StatementKind::Prepare, certificate.header.get_rank()) {
            self.log.append_branch(&mut self.storage, &mut self.chain, &certificate.header)?;
            self.append_record(&Record::Highest(certificate.to_arc()))?;
            self.inform_signer(certificate);
        }
        Ok(())
    }

    /// The caller has logged the certificate.
    pub(crate) fn inform_signer(&mut self, certificate: &Verified<Certificate>) {
        self.epoch.adopt_certificate(certificate);
        self.follow_view(None);
        // Timeouts and recovery answers may have waited for this rank.
        self.due.view_review |= self.epoch.timeouts.has_timeouts() || self.is_recovering();
        self.due.prepare_votes = true;
    }
}
