//! The client handle, its options, and the verification that every call shares.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use meridel_iso20022::BusinessTimeZone;
use meridel_types::{
    BankId, Batch, Certificate, DEFAULT_VALIDITY_MS, Date, EpochLink, ErrorCode, Genesis, Hash, KeyHandle,
    Membership, SecretKey, SignedBatch, Transfer,
    api::{Request, Response},
};

use crate::{
    ClientConfig, ClientError, NodeEndpoint, NodeFailure, Verifier,
    chain_table::ChainTable,
    entry_selector::EntrySelector,
    failover_window::FailoverWindow,
    hedging::{CallKind, Hedging},
    node::Node,
    node_table::NodeTable,
    rule_version::RuleVersionCache,
};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
pub const DEFAULT_HEDGE_DELAY: Duration = Duration::from_millis(500);

pub fn get_unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}

#[derive(Clone)]
pub struct ClientOptions {
    pub verifier: Arc<Verifier>,
    /// The debtor of the batches that the client builds.
    pub bank: BankId,
    pub payment_key: Option<KeyHandle>,
    pub access_key: Option<SecretKey>,
    /// The file of `access_key`, which is read again for each new connection.
    pub access_key_path: Option<PathBuf>,
    /// Each token is sent only to the node of its bank.
    pub operator_tokens: Vec<(BankId, String)>,
    /// In failover order. If empty, the members' addresses, own bank first.
    pub nodes: Vec<NodeEndpoint>,
    /// Uses TLS to loopback addresses too, for nodes whose API has the same setting.
    pub protect_loopback: bool,
    /// The time after which a call ends without a result.
    pub timeout: Duration,
    /// The least time without an answer after which one more node is asked. It grows up to eightfold
    /// with the observed latency. A node that does not even answer a ping gets three eighths of it.
    /// If batches take over a fifth of it, the client compares its first node with others.
    pub hedge_delay: Duration,
    /// The day of settlement in this zone is the value date of the batches that the client builds.
    pub business_time_zone: BusinessTimeZone,
}

impl ClientOptions {
    pub fn new(verifier: Arc<Verifier>, bank: BankId) -> Self {
        Self {
            verifier,
            bank,
            payment_key: None,
            access_key: None,
            access_key_path: None,
            operator_tokens: Vec::new(),
            nodes: Vec::new(),
            protect_loopback: false,
            timeout: DEFAULT_TIMEOUT,
            hedge_delay: DEFAULT_HEDGE_DELAY,
            business_time_zone: BusinessTimeZone::default(),
        }
    }
}

pub(crate) struct ClientInner {
    pub verifier: Arc<Verifier>,
    pub nodes: NodeTable,
    /// By `CallKind`.
    pub hedging: [Hedging; 3],
    pub failover_window: FailoverWindow,
    pub chains: ChainTable,
    pub entry_selector: Mutex<EntrySelector>,
    /// Asks the members' own addresses for the member list, if the configured nodes have pinned keys.
    pub discovery_client: Option<Client>,
    /// For a search without `discovery_client`, and for one with it.
    pub is_searching_members: [AtomicBool; 2],
    pub rule_version: RuleVersionCache,
    pub business_time_zone: BusinessTimeZone,
    bank: BankId,
    payment_key: Option<KeyHandle>,
    is_refreshing_members: AtomicBool,
}

/// Clones are cheap and share their connections. Calls must run inside a Tokio runtime.
#[derive(Clone)]
pub struct Client {
    pub(crate) inner: Arc<ClientInner>,
    pub(crate) timeout: Duration,
    pub(crate) has_failover: bool,
    entry_node: Option<BankId>,
    pub(crate) awaits_member_download: bool,
}

impl Client {
    /// Opens no connection: each node is connected when it is first asked.
    pub fn new(options: ClientOptions) -> Result<Self, ClientError> {
        let voter_count = options.verifier.get_newest_membership().get_voter_count();
        let hedging = std::array::from_fn(|_| Hedging::new(options.hedge_delay, voter_count));
        let nodes = NodeTable::new(&options)?;
        let discovery_client = (!options.nodes.is_empty() && nodes.depends_on_members()).then(|| {
            Self::new(ClientOptions { nodes: Vec::new(), operator_tokens: Vec::new(), ..options.clone() })
        });
        let inner = ClientInner {
            nodes,
            chains: ChainTable::default(),
            entry_selector: Mutex::new(EntrySelector::new(
                options.hedge_delay / 5,
                tokio::time::Instant::now(),
            )),
            discovery_client: discovery_client.transpose()?,
            is_searching_members: Default::default(),
            rule_version: RuleVersionCache::new(&options.verifier),
            business_time_zone: options.business_time_zone,
            verifier: options.verifier,
            failover_window: FailoverWindow::new(hedging[CallKind::Batch as usize].compute_delay()),
            hedging,
            bank: options.bank,
            payment_key: options.payment_key,
            is_refreshing_members: AtomicBool::new(false),
        };
        Ok(Self {
            inner: Arc::new(inner),
            timeout: options.timeout,
            has_failover: true,
            entry_node: None,
            awaits_member_download: false,
        })
    }

    pub fn from_config_file(path: &Path) -> Result<Self, ClientError> {
        let config = ClientConfig::read(path)?;
        Self::new(config.load_options(config.load_verifier()?)?)
    }

    /// Returns a clone that asks the node of `bank` first.
    #[must_use]
    pub fn with_entry_node(&self, bank: BankId) -> Self {
        Self { entry_node: Some(bank), ..self.clone() }
    }

    /// Returns a clone that asks the next voter first, if this client fails over and knows one.
    pub(crate) fn with_next_entry_node(&self) -> Self {
        let (nodes, membership) = (self.inner.nodes.get_nodes(), self.inner.verifier.get_newest_membership());
        let (earlier, later) = nodes.split_at(self.find_entry_index(&nodes).map_or(0, |index| index + 1));
        let mut banks = later.iter().chain(earlier).map(|node| node.get_bank());
        let voter = banks.find(|bank| self.has_failover && membership.find_index(*bank).is_some());
        Self { entry_node: voter.or(self.entry_node), ..self.clone() }
    }

    #[must_use]
    pub fn with_default_entry_node(&self) -> Self {
        Self { entry_node: None, ..self.clone() }
    }

    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, awaits_member_download: false, ..self.clone() }
    }

    /// Returns a clone whose calls wait past their timeout for a long member list, while it arrives or reads succeed.
    /// That is for a process that would lose the download by ending. [`Self::with_timeout`] ends it.
    #[must_use]
    pub fn with_awaited_member_download(&self) -> Self {
        Self { awaits_member_download: true, ..self.clone() }
    }

    /// Returns a clone that asks only the entry node, once. Answers are still verified.
    #[must_use]
    pub fn without_failover(&self) -> Self {
        Self { has_failover: false, ..self.clone() }
    }

    pub fn get_bank(&self) -> BankId {
        self.inner.bank
    }

    pub fn get_verifier(&self) -> &Arc<Verifier> {
        &self.inner.verifier
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        self.inner.verifier.get_genesis()
    }

    /// Returns the nodes in failover order.
    pub fn list_nodes(&self) -> Vec<NodeEndpoint> {
        let to_endpoint =
            |node: &Arc<Node>| NodeEndpoint { bank: node.get_bank(), stream: node.target.address.clone() };
        self.inner.nodes.get_nodes().iter().map(to_endpoint).collect()
    }

    /// Builds a batch of the client's bank that expires in an hour.
    pub fn build_batch(&self, batch_id: &str, date: Date, atomic: bool, transfers: Vec<Transfer>) -> Batch {
        Batch {
            atomic,
            utc_offset_minutes: self.find_utc_offset_minutes(get_unix_ms()),
            ..Batch::new(
                self.inner.verifier.get_chain_id(),
                self.inner.bank,
                batch_id,
                date,
                transfers,
                get_unix_ms() + DEFAULT_VALIDITY_MS,
            )
        }
    }

    /// Checks the limits, and signs with the payment key. A key in an HSM can block the thread for 10 s.
    /// The `utc_offset_minutes` of [`Self::build_batch`] becomes that of the time at which the batch is due,
    /// or of its first midnight if it can wait that long.
    pub fn sign_batch(&self, mut batch: Batch) -> Result<SignedBatch, ClientError> {
        let ClientInner { bank, payment_key, .. } = &*self.inner;
        let key = payment_key
            .as_ref()
            .ok_or_else(|| ClientError::Config("payment_key is not configured".into()))?;
        if batch.debtor != *bank {
            let message = format!("the debtor is {}, but the payment key belongs to {bank}", batch.debtor);
            return Err(ClientError::Invalid(ErrorCode::InvalidKey.with(message)));
        }
        let now_ms = get_unix_ms();
        if batch.utc_offset_minutes == self.find_utc_offset_minutes(now_ms) {
            let due_ms = batch.not_before_ms.unwrap_or(batch.date.get_start_ms().min(batch.expires_at_ms));
            let end_ms = batch.get_window_ms().end;
            let due_ms = due_ms.min(end_ms).max(now_ms);
            // A journal, whose batches have a history check, has fitted their offset and expiry to each other.
            let may_wait = batch.can_wait() && batch.history_check.is_none();
            batch.utc_offset_minutes = self.find_value_date_zone().map(|zone| match may_wait {
                true => zone.select_offset_minutes(due_ms..=batch.expires_at_ms.min(end_ms).max(due_ms)),
                false => zone.get_offset_minutes(due_ms),
            });
        }
        batch.validate().map_err(ClientError::Invalid)?;
        batch.try_sign(key).map_err(|error| ClientError::Config(error.message))
    }

    pub(crate) fn check_chain_id(&self, chain_id: Hash) -> Result<(), ClientError> {
        let expected = self.inner.verifier.get_chain_id();
        if chain_id == expected {
            return Ok(());
        }
        Err(ClientError::Invalid(
            ErrorCode::WrongChain.with(format!("chain_id is {chain_id}, expected {expected}")),
        ))
    }

    pub(crate) fn find_entry_index(&self, nodes: &[Arc<Node>]) -> Result<usize, ClientError> {
        let Some(bank) = self.entry_node else { return Ok(0) };
        let index = nodes.iter().position(|node| node.get_bank() == bank);
        index.ok_or_else(|| ClientError::Config(format!("the client knows no node of {bank}")))
    }

    /// Returns a verified commit certificate on the same header, to be used instead of the argument.
    pub(crate) async fn verify_certificate(
        &self,
        node: &Node,
        certificate: &Arc<Certificate>,
    ) -> Result<Arc<Certificate>, NodeFailure> {
        self.fetch_epoch_links(node, certificate.header.epoch).await?;
        self.schedule_member_refresh();
        self.inner.verifier.verify_commit(certificate).await.map_err(NodeFailure::InvalidAnswer)
    }

    /// Returns the links from genesis to `epoch`, which the client has verified.
    pub async fn fetch_links_before(&self, epoch: u64) -> Result<Vec<EpochLink>, ClientError> {
        if epoch > 0 {
            self.fetch_membership(0).await?;
        }
        Ok(self.inner.verifier.get_links_before(epoch))
    }

    /// Extends the verified chain to `epoch`. Unlike a read, it works while no quorum can vote.
    pub async fn fetch_membership(&self, epoch: u64) -> Result<Arc<Membership>, ClientError> {
        self.call_with_failover(CallKind::Lookup, |node| async move {
            self.fetch_epoch_links(&node, epoch).await
        })
        .await?;
        self.inner.verifier.get_membership(epoch).map_err(ClientError::Invalid)
    }

    /// Extends the verified chain to `epoch` with links from `node`, which claimed that epoch.
    pub(crate) async fn fetch_epoch_links(&self, node: &Node, epoch: u64) -> Result<(), NodeFailure> {
        if !self.inner.verifier.has_epoch(epoch) {
            // Boxed, to keep the future of the usual call small.
            Box::pin(self.fetch_missing_links(node, epoch)).await?;
        }
        Ok(())
    }

    async fn fetch_missing_links(&self, node: &Node, epoch: u64) -> Result<(), NodeFailure> {
        let _guard = node.link_fetch.lock().await;
        while !self.inner.verifier.has_epoch(epoch)
            && let Some(first_epoch) =
                self.run_verifier(move |verifier| verifier.find_missing_link(epoch)).await?
        {
            // A node's refusal of this request says nothing about the caller's request.
            let links = match node.call(&Request::GetEpochLinks { first_epoch }).await {
                Ok(Response::EpochLinks(links)) if !links.is_empty() => links,
                Ok(_) | Err(NodeFailure::Refusal(_)) => {
                    return Err(NodeFailure::from_invalid_answer(format!(
                        "the node has no link of epoch {first_epoch}"
                    )));
                }
                Err(failure) => return Err(failure),
            };
            self.run_verifier(move |verifier| verifier.add_links(first_epoch, &links)).await?;
        }
        Ok(())
    }

    async fn run_verifier<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Verifier) -> Result<T, meridel_types::Error> + Send + 'static,
    ) -> Result<T, NodeFailure> {
        let verifier = Arc::clone(&self.inner.verifier);
        let result = tokio::task::spawn_blocking(move || work(&verifier)).await;
        result
            .map_err(|error| NodeFailure::Connection(error.to_string()))?
            .map_err(NodeFailure::InvalidAnswer)
    }

    /// Calls `refresh_members` in the background, if it is due and not already running.
    fn schedule_member_refresh(&self) {
        if !self.are_members_stale()
            || !self.inner.nodes.depends_on_members()
            || self.inner.is_refreshing_members.swap(true, Ordering::AcqRel)
        {
            return;
        }
        let client = Self { has_failover: true, entry_node: None, ..self.with_timeout(DEFAULT_TIMEOUT) };
        tokio::spawn(async move {
            if let Err(error) = client.refresh_members().await {
                tracing::debug!("cannot refresh the member list: {error}");
            }
            client.inner.is_refreshing_members.store(false, Ordering::Release);
        });
    }

    pub(crate) fn are_members_stale(&self) -> bool {
        self.inner.verifier.get_member_list().epoch < self.inner.verifier.get_newest_epoch()
    }
}
