//! Sends the leader's certificates to the nodes that do not collect the votes themselves.
//!
//! A commit certificate is urgent only where a client waits. The other nodes get the newest one at
//! intervals, which spares them most verifications and the leader most messages.

use std::collections::BTreeSet;

use meridel_types::{BankId, Certificate, Item, StatementKind, Verified};

use crate::{
    Proposal, Relayed, Replica, Store, VoteRouting, chain::compute_block_key, message::compute_marker_key,
};

const MAX_PUBLICATION_INTERVAL_US: u64 = 100_000;

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Publishing {
    /// The newest certificates that not every node has been sent, and who has.
    commit: Option<(Verified<Certificate>, BTreeSet<BankId>)>,
    /// Voters build prepare certificates themselves, so one is sent only if no commit follows it in time.
    prepare: Option<(Verified<Certificate>, u64)>,
    next_publication_us: u64,
}

impl<S: Store> Replica<S> {
    /// Runs at the leader of `proposal`, before it adopts the certificate that it has built.
    pub(crate) fn publish_certificate(&mut self, proposal: &Proposal, certificate: &Verified<Certificate>) {
        let header = &proposal.header;
        let is_deferrable = header.view == self.view.number && !header.ledger.is_closing();
        if certificate.kind == StatementKind::Commit {
            let due_us = self.now.monotonic_us + self.compute_publication_interval_us();
            let prepare = self.view.publishing.prepare.take();
            let uncommitted = prepare.filter(|(prepare, _)| prepare.header.get_rank() > header.get_rank());
            self.view.publishing.prepare = uncommitted.map(|(prepare, _)| (prepare, due_us));
        }
        let recipients = match certificate.kind {
            // Nothing signs the routing, so a voter may have been told to wait for this certificate.
            StatementKind::Prepare if proposal.routing == VoteRouting::All && is_deferrable => {
                let due_us = self.now.monotonic_us + self.compute_publication_interval_us();
                let earlier_us = self.view.publishing.prepare.as_ref().map(|(_, due_us)| *due_us);
                self.view.publishing.prepare = Some((certificate.clone(), earlier_us.unwrap_or(due_us)));
                return;
            }
            StatementKind::Prepare => self.epoch.other_voters.clone(),
            _ if !is_deferrable || self.now.monotonic_us >= self.view.publishing.next_publication_us => {
                self.view.publishing.commit = None;
                self.delay_publication();
                self.epoch.collect_other_members()
            }
            _ => {
                let is_collector = self.build_collector_filter(proposal, StatementKind::Commit);
                let mut origins = self.collect_origins(certificate);
                origins
                    .retain(|bank| !is_collector(bank) || self.epoch.membership.find_index(*bank).is_none());
                let recipients = origins.iter().copied().collect();
                self.view.publishing.commit = Some((certificate.clone(), origins));
                self.send_message(recipients, Relayed::Certificate(certificate.to_arc()).to_message());
                return;
            }
        };
        self.disseminate_message(recipients, Relayed::Certificate(certificate.to_arc()));
    }

    /// Returns the other nodes that forwarded the work that `certificate` commits.
    fn collect_origins(&self, certificate: &Certificate) -> BTreeSet<BankId> {
        let payloads = self
            .chain
            .get_branch(compute_block_key(&certificate.header))
            .map(|block| &block.proposal.payload);
        let keys = payloads.flat_map(|payload| {
            payload
                .items
                .iter()
                .map(Item::compute_key)
                .chain(payload.read_markers.iter().map(compute_marker_key))
        });
        keys.filter_map(|key| self.mempool.find_source(&key))
            .filter(|bank| *bank != self.config.bank)
            .collect()
    }

    /// Well within the time after which a node that is behind asks for catch-up.
    pub(crate) fn compute_publication_interval_us(&self) -> u64 {
        MAX_PUBLICATION_INTERVAL_US.min(self.compute_base_timeout_us() / 5)
    }

    fn delay_publication(&mut self) {
        self.view.publishing.next_publication_us =
            self.now.monotonic_us + self.compute_publication_interval_us();
    }

    /// Sends what is left once it is due, and returns when that is.
    pub(crate) fn publish_remaining_certificates(&mut self) -> Option<u64> {
        let now_us = self.now.monotonic_us;
        let publishing = &mut self.view.publishing;
        let commit = publishing.commit.take_if(|_| now_us >= publishing.next_publication_us);
        let prepare = publishing.prepare.take_if(|(_, due_us)| now_us >= *due_us);
        if let Some((certificate, informed)) = commit {
            self.delay_publication();
            let mut recipients = self.epoch.collect_other_members();
            recipients.retain(|bank| !informed.contains(bank));
            self.disseminate_message(recipients, Relayed::Certificate(certificate.to_arc()));
        }
        if let Some((certificate, _)) = prepare {
            let recipients = self.epoch.other_voters.clone();
            self.disseminate_message(recipients, Relayed::Certificate(certificate.to_arc()));
        }
        let publishing = &self.view.publishing;
        let commit_us = publishing.commit.as_ref().map(|_| publishing.next_publication_us);
        commit_us.into_iter().chain(publishing.prepare.as_ref().map(|(_, due_us)| *due_us)).min()
    }
}
