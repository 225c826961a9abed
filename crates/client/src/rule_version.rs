//! Which rules the ledger has. No read proves that, so it is the word of the bank's own node or of f + 1 voters.

use std::{
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meridel_types::{BankId, RULES_VERSION, RuleSet};
use tokio::sync::Mutex;

use crate::Client;

const OWN_NODE_TIMEOUT: Duration = Duration::from_millis(500);
const VOTER_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct RuleVersionCache {
    /// The ledger has at least this version.
    version: AtomicU8,
    /// The last epoch for which the nodes have answered. It is locked while they are asked.
    checked_epoch: Mutex<Option<u64>>,
}

impl RuleVersionCache {
    pub(crate) fn new(genesis_version: u8) -> Self {
        Self { version: genesis_version.into(), checked_epoch: Mutex::default() }
    }
}

impl Client {
    /// Returns the rules that the ledger is known to have: those of genesis until [`Self::refresh_rule_set`].
    pub fn get_rule_set(&self) -> RuleSet {
        RuleSet::from_version(self.inner.rule_version.version.load(Relaxed))
    }

    /// Asks the nodes for the rules of the newest verified epoch, unless they are known. Call it after a read.
    /// An upgrade to version 4 or later closes its epoch, so one answer for each epoch suffices.
    pub async fn refresh_rule_set(&self) -> RuleSet {
        self.fetch_rule_set().await.unwrap_or_else(|| self.get_rule_set())
    }

    /// Like [`Self::refresh_rule_set`], but returns `None` if the nodes have not answered for that epoch.
    pub async fn fetch_rule_set(&self) -> Option<RuleSet> {
        let RuleVersionCache { version, checked_epoch } = &self.inner.rule_version;
        if version.load(Relaxed) < RULES_VERSION {
            let (epoch, mut checked_epoch) =
                (self.get_verifier().get_newest_epoch(), checked_epoch.lock().await);
            if *checked_epoch < Some(epoch) {
                version.fetch_max(Box::pin(self.fetch_rules_version(epoch)).await?, Relaxed);
                *checked_epoch = Some(epoch);
            }
        }
        Some(self.get_rule_set())
    }

    /// One other node must not decide, since a batch with a condition of later rules is never ordered.
    async fn fetch_rules_version(&self, epoch: u64) -> Option<u8> {
        let fetch_version = |bank: BankId, timeout| async move {
            let status = self.with_entry_node(bank).with_timeout(timeout).get_node_status().await.ok()?;
            (status.epoch >= epoch).then_some(status.rules_version)
        };
        let banks = Vec::from_iter(self.list_nodes().into_iter().map(|node| node.bank));
        if banks.contains(&self.get_bank())
            && let Some(version) = fetch_version(self.get_bank(), OWN_NODE_TIMEOUT).await
        {
            return Some(version);
        }
        let membership = self.get_verifier().get_newest_membership();
        // A client that lists fewer nodes depends on them for its progress in any case.
        let required_count = banks.len().min(usize::from(membership.get_fault_bound()) + 1);
        let voters = banks.into_iter().filter(|bank| membership.find_index(*bank).is_some());
        let mut answers = FuturesUnordered::from_iter(voters.map(|bank| fetch_version(bank, VOTER_TIMEOUT)));
        let mut versions = Vec::new();
        while let Some(answer) = answers.next().await {
            versions.extend(answer);
            if versions.iter().filter(|version| Some(**version) == answer).count() >= required_count {
                return answer;
            }
        }
        None
    }

    /// Returns the `utc_offset_minutes` for a batch that is signed at `time_ms`, if the known rules have it.
    pub fn find_utc_offset_minutes(&self, time_ms: u64) -> Option<i16> {
        self.get_rule_set()
            .has_cancellations
            .then(|| self.inner.business_time_zone.get_offset_minutes(time_ms))
    }
}
