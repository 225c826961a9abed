//! Decides who gets the leader's commit certificates in an epoch without lanes.
//!
//! A commit certificate is urgent only where a client waits. The other nodes get the newest one at
//! intervals, which spares them most verifications and the leader most messages.

use std::{collections::BTreeSet, sync::Arc};

use meridel_types::{BankId, Certificate};

const MAX_INTERVAL_US: u64 = 100_000;
/// Well within the time after which a node that is behind asks for catch-up.
const INTERVALS_PER_TIMEOUT: u64 = 5;

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Publishing {
    /// The newest commit certificate that not every node has been sent, and who has.
    commit: Option<(Arc<Certificate>, BTreeSet<BankId>)>,
    next_publication_us: u64,
    committed_us: u64,
}

impl Publishing {
    pub fn record_commit(&mut self, now_us: u64) {
        self.committed_us = now_us;
    }

    pub fn get_committed_us(&self) -> u64 {
        self.committed_us
    }

    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.next_publication_us
    }

    /// Runs when every node is sent the newest certificate.
    pub fn record_publication(&mut self, now_us: u64, timeout_us: u64) {
        self.commit = None;
        self.next_publication_us = now_us + MAX_INTERVAL_US.min(timeout_us / INTERVALS_PER_TIMEOUT);
    }

    /// Runs when only `origins` are sent `certificate`.
    pub fn defer_certificate(&mut self, certificate: Arc<Certificate>, origins: BTreeSet<BankId>) {
        self.commit = Some((certificate, origins));
    }

    /// Returns the deferred certificate once it is due, with the nodes that have it.
    pub fn take_due_certificate(&mut self, now_us: u64) -> Option<(Arc<Certificate>, BTreeSet<BankId>)> {
        self.commit.take_if(|_| now_us >= self.next_publication_us)
    }

    pub fn find_deadline_us(&self) -> Option<u64> {
        self.commit.as_ref().map(|_| self.next_publication_us)
    }
}
