//! Which rules the ledger has. No read proves that, so it is the word of the bank's own node or of f + 1 voters.

use std::{
    path::Path,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meridel_keystore::{create_state_directory, replace_public_file};
use meridel_types::{BankId, RULES_VERSION, RuleSet};
use tokio::{sync::Mutex, time::Instant};

use crate::{Client, Verifier};

const OWN_NODE_TIMEOUT: Duration = Duration::from_millis(500);
const VOTER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// From this version on, a batch signs the offset of its value date.
const UTC_OFFSET_VERSION: u8 = 4;
/// An empty file in the state directory. It tells a client that has not asked any node yet of that version.
const RULES_FILE_NAME: &str = "rules-version-4";

pub(crate) struct RuleVersionCache {
    /// The ledger has at least this version.
    version: AtomicU8,
    /// The last epoch for which the nodes have answered. It is locked while they are asked.
    checked_epoch: Mutex<Option<u64>>,
    /// Before this time, no read or receipt makes the client ask.
    retry_time: Mutex<Option<Instant>>,
}

impl RuleVersionCache {
    pub(crate) fn new(verifier: &Verifier) -> Self {
        let has_file =
            verifier.get_directory().is_some_and(|directory| directory.join(RULES_FILE_NAME).exists());
        let version = verifier.get_genesis().version.max(if has_file { UTC_OFFSET_VERSION } else { 0 });
        Self { version: version.into(), checked_epoch: Mutex::default(), retry_time: Mutex::default() }
    }
}

impl Client {
    /// Returns the rules that the ledger is known to have. See [`Self::refresh_rule_set`].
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
        let RuleVersionCache { version, checked_epoch, .. } = &self.inner.rule_version;
        if version.load(Relaxed) < RULES_VERSION {
            let (epoch, mut checked_epoch) =
                (self.get_verifier().get_newest_epoch(), checked_epoch.lock().await);
            if *checked_epoch < Some(epoch) {
                let stated_version = Box::pin(self.fetch_rules_version(epoch)).await?;
                let known_version = version.fetch_max(stated_version, Relaxed);
                *checked_epoch = Some(epoch);
                if known_version < UTC_OFFSET_VERSION && stated_version >= UTC_OFFSET_VERSION {
                    self.create_rules_file().await;
                }
            }
        }
        Some(self.get_rule_set())
    }

    /// Called after each read and receipt, so that a program gets shared value dates without asking for them.
    pub(crate) async fn refresh_value_date_rule(&self) {
        let RuleVersionCache { version, retry_time, .. } = &self.inner.rule_version;
        if version.load(Relaxed) < UTC_OFFSET_VERSION
            && let Ok(mut retry_time) = retry_time.try_lock()
            && *retry_time <= Some(Instant::now())
        {
            *retry_time = Some(Instant::now() + RETRY_INTERVAL);
            if Box::pin(self.fetch_rule_set()).await.is_some() {
                *retry_time = None;
            }
        }
    }

    /// The directory may be read-only for this process, and the next client then asks again.
    async fn create_rules_file(&self) {
        let Some(directory) = self.get_verifier().get_directory().map(Path::to_path_buf) else { return };
        let create_file = move || {
            create_state_directory(&directory)?;
            replace_public_file(&directory.join(RULES_FILE_NAME), &[])
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(create_file).await {
            tracing::debug!("cannot create {RULES_FILE_NAME}: {error}");
        }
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
