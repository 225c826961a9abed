//! Sends and collects the timeouts that open the next view.
//!
//! In a large cluster they go to one collector first, and to every voter only if the view outlasts that.

use std::sync::Arc;

use meridel_types::{BankId, TimeoutCertificate, Verified};

use crate::{Fallible, Message, Progress, Replica, Store, Timeout, persistence::records::Record};

impl<S: Store> Replica<S> {
    /// Returns the first of the next leaders that this node does not suspect.
    fn find_timeout_collector(&self, view: u64) -> BankId {
        let timeout_us = self.compute_base_timeout_us();
        let next_views = view + 1..=view + self.epoch.membership.get_voter_count() as u64;
        let mut leaders = next_views.map(|view| self.epoch.find_leader(view));
        leaders.find(|leader| !self.is_suspected(*leader, timeout_us)).unwrap_or(self.config.bank)
    }

    pub(crate) fn send_timeout(&mut self) {
        let now_us = self.now.monotonic_us;
        if self.view.next_timeout_us.is_some_and(|next_us| now_us < next_us)
            || !self.epoch.signer.has_timed_out()
        {
            return;
        }
        let Ok((statement, signature)) = self.epoch.signer.sign_timeout() else { return };
        let (mut recipients, mut delay_us) =
            (self.epoch.other_voters.clone(), 2 * self.compute_resend_interval_us());
        if self.uses_relays() && self.view.next_timeout_us.is_none() {
            let collector = self.find_timeout_collector(self.view.number);
            recipients.retain(|bank| *bank == collector);
            delay_us = self.compute_base_timeout_us();
        }
        self.view.next_timeout_us = Some(now_us + delay_us);
        // A voter of another block answers this vote, which exposes a leader that split the voters.
        if let Some(vote) = self.view.unpublished_vote.take()
            && vote.statement.get_rank() > self.chain.root.get_rank()
        {
            let others = recipients.iter().copied().filter(|bank| *bank != self.view.leader);
            self.send_message(others.collect(), Message::Vote(Box::new(vote)));
        }
        let timeout = Timeout { statement, signature };
        self.send_message(recipients, Message::Timeout(timeout));
        self.handle_timeout(self.config.bank, &timeout);
    }

    pub(crate) fn handle_timeout(&mut self, sender: BankId, timeout: &Timeout) {
        let Some(voter) = self.epoch.membership.find_index(sender) else { return };
        let statement = timeout.statement;
        // Voters skip up to f suspected leaders in quick succession.
        let max_view = self.view.number + u64::from(self.epoch.membership.get_fault_bound()) + 2;
        if (self.view.number..=max_view).contains(&statement.view) {
            self.epoch.timeouts.record_timeout(voter, statement, timeout.signature);
            self.due.view_review = true;
        }
        let claim = Progress {
            epoch: statement.epoch,
            view: statement.view,
            highest_rank: statement.highest_rank,
            ..Progress::default()
        };
        self.record_claim(sender, claim);
    }

    /// Enters the next view if the collected timeouts allow it.
    pub(crate) fn build_timeout_certificate(&mut self) -> Fallible {
        let highest_rank = self.epoch.signer.get_highest().get_rank();
        match self.epoch.timeouts.build_certificate(&self.epoch.membership, highest_rank) {
            Ok(Some(certificate)) => {
                self.adopt_timeout_certificate(&certificate)?;
                if self.is_leader() {
                    self.send_complaint();
                }
                let will_propose = self.is_leader() && self.can_lead() && !self.is_view_abandoned();
                if self.uses_relays()
                    && !will_propose
                    && self.find_timeout_collector(certificate.view) == self.config.bank
                {
                    self.send_to_voters(Message::TimeoutCertificate(certificate.to_arc()));
                    self.count_event("sent_view_openers");
                }
            }
            Ok(None) => {}
            Err(voters) => {
                self.ban_voters(voters, "invalid timeout");
                self.due.view_review = true;
            }
        }
        Ok(())
    }

    pub(crate) fn handle_timeout_certificate(
        &mut self,
        sender: BankId,
        timeout_certificate: &Arc<TimeoutCertificate>,
    ) -> Fallible {
        if !self.is_usable_timeout_certificate(timeout_certificate) {
            let (epoch, view) = (timeout_certificate.epoch, timeout_certificate.view.saturating_add(1));
            self.record_claim(sender, Progress { epoch, view, ..Progress::default() });
            return Ok(());
        }
        match self.epoch.membership.verify_timeout_certificate(timeout_certificate) {
            Ok(timeout_certificate) => self.adopt_timeout_certificate(&timeout_certificate)?,
            Err(error) => self.ban_peer(sender, &error.message),
        }
        Ok(())
    }

    /// Enters the view after that of `certificate`, if this node holds the block of its highest rank.
    pub(crate) fn adopt_timeout_certificate(
        &mut self,
        certificate: &Verified<TimeoutCertificate>,
    ) -> Fallible {
        if self.is_usable_timeout_certificate(certificate) {
            self.append_record(&Record::TimeoutCertificate(certificate.to_arc()))?;
            for voter in certificate.groups.iter().flat_map(|(_, votes)| votes.signers.iter()) {
                self.epoch.witnesses[usize::from(voter)].timeouts = Some(certificate.to_arc());
            }
            self.epoch.signer.adopt_timeouts(certificate);
            self.follow_view(Some(certificate));
        }
        Ok(())
    }

    pub(crate) fn is_usable_timeout_certificate(&self, certificate: &TimeoutCertificate) -> bool {
        certificate.epoch == self.epoch.membership.get_epoch()
            && certificate.view >= self.view.number
            && certificate.get_highest_rank() <= self.epoch.signer.get_highest().get_rank()
    }
}
