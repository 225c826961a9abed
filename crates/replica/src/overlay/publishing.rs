//! Sends the leader's certificates in an epoch without lanes, where only the leader collects the votes.
//!
//! A commit certificate is urgent only where a client waits. The other nodes get the newest one at
//! intervals, which spares them most verifications and the leader most messages.

use std::collections::BTreeSet;

use meridel_types::{BankId, Certificate, Item, StatementKind, Verified};

use crate::{Relayed, Replica, Store, message::compute_marker_key, ordering::chain::compute_block_key};

const MAX_PUBLICATION_INTERVAL_US: u64 = 100_000;

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Publishing {
    /// The newest commit certificate that not every node has been sent, and who has.
    commit: Option<(Verified<Certificate>, BTreeSet<BankId>)>,
    next_publication_us: u64,
}

impl<S: Store> Replica<S> {
    /// Runs at the block's leader, before it adopts the certificate that it has built.
    pub(crate) fn publish_certificate(&mut self, certificate: &Verified<Certificate>) {
        let header = &certificate.header;
        let is_deferrable = header.view == self.view.number && !header.ledger.is_closing();
        let recipients = match certificate.kind {
            StatementKind::Prepare => self.epoch.other_voters.clone(),
            _ if !is_deferrable || self.now.monotonic_us >= self.view.publishing.next_publication_us => {
                self.view.publishing.commit = None;
                self.delay_publication();
                self.epoch.collect_other_members()
            }
            _ => {
                let origins = self.collect_origins(certificate);
                let recipients = origins.iter().copied().collect();
                self.view.publishing.commit = Some((certificate.clone(), origins));
                self.send_message(recipients, Relayed::Certificate(certificate.to_arc()).to_message());
                return;
            }
        };
        self.disseminate_message(recipients, Relayed::Certificate(certificate.to_arc()));
    }

    /// Returns the other nodes whose clients wait for `certificate`. For a batch that is normally the debtor's.
    fn collect_origins(&self, certificate: &Certificate) -> BTreeSet<BankId> {
        let payloads = self
            .chain
            .get_branch(compute_block_key(&certificate.header))
            .map(|block| &block.proposal.payload);
        let origins = payloads.flat_map(|payload| {
            let item_origins = payload.items.iter().map(|item| match item {
                Item::Batch(batch) => Some(batch.debtor),
                _ => self.inline_work.find_source(&item.compute_key()),
            });
            item_origins.chain(
                payload
                    .read_markers
                    .iter()
                    .map(|marker| self.inline_work.find_source(&compute_marker_key(marker))),
            )
        });
        origins.flatten().filter(|bank| *bank != self.config.bank).collect()
    }

    /// Well within the time after which a node that is behind asks for catch-up.
    fn compute_publication_interval_us(&self) -> u64 {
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
        if let Some((certificate, informed)) = commit {
            self.delay_publication();
            let mut recipients = self.epoch.collect_other_members();
            recipients.retain(|bank| !informed.contains(bank));
            self.disseminate_message(recipients, Relayed::Certificate(certificate.to_arc()));
        }
        let publishing = &self.view.publishing;
        publishing.commit.as_ref().map(|_| publishing.next_publication_us)
    }
}
