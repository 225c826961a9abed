//! A cluster as the lab sees it: its directory, its clients and, if it is local, its processes.
//! The methods block; only the load runs as tasks.

mod allowance;
mod churn;
mod faults;
mod governance;
mod members;
mod options;
mod resources;
mod strategy;
mod waiting;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, future::join_all, stream};
use meridel_client::{Client, ClientOptions, NodeEndpoint, VerifiedRead, Verifier};
use meridel_devnet::{Devnet, Gateway, Node};
use meridel_types::{
    BankId, Genesis, MemberSecrets,
    api::{NodePhase, NodeStatus},
};
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub use self::{
    faults::*, governance::*, members::MemberOptions, options::*, resources::*, strategy::read_strategy,
};
use crate::{
    link::{LINK_FAULTS_FILE_NAME, LinkFaults, ShapedNetwork},
    load::{BatchSigner, GatewayClient, LoadClient, MessageFormat},
    timeline::{lock, wait_until},
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// A new journal reads the history first.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_CONCURRENT_CALLS: usize = 64;
const MAX_LOAD_THREADS: usize = 16;

pub struct Cluster {
    runtime: Runtime,
    /// Separate, so that a backlog of load does not delay faults and status calls.
    /// Each has one thread, so that a call and its connection never wake another core.
    load_runtimes: Vec<Runtime>,
    gateways: OnceLock<(MessageFormat, BTreeMap<usize, Arc<Gateway>>)>,
    devnet: Devnet,
    limited_links: Option<ShapedNetwork>,
    /// True if this process starts and ends the nodes.
    pub is_local: bool,
    /// The banks whose load this process sends, and whose nodes it reports on.
    pub banks: Vec<usize>,
    /// Knows every node's operator token.
    operator: Client,
    secrets: Vec<OnceLock<MemberSecrets>>,
    /// The driven members without a node, by index.
    paying_members: OnceLock<BTreeMap<usize, MemberSecrets>>,
    liars: Mutex<BTreeSet<usize>>,
    crashes: Mutex<Vec<String>>,
    /// Holds spooled observations, and the cluster itself unless it has a directory of its own.
    /// It is the last field, so that it is removed after the processes have ended.
    scratch: TempDir,
}

impl Cluster {
    /// Creates a cluster in `directory`, or else in one that is removed afterwards. Starts nothing.
    pub fn create(plan: &ClusterPlan, directory: Option<&Path>) -> Result<Arc<Self>> {
        let scratch = create_scratch_directory()?;
        let devnet = plan.create_directory(directory.unwrap_or(scratch.path()))?;
        let limited_links = plan.options.start_links(&devnet)?;
        Self::new(devnet, limited_links, scratch, true, None)
    }

    /// Opens the directory of a cluster whose nodes are started by other means.
    pub fn open(directory: &Path, banks: Option<Vec<usize>>) -> Result<Arc<Self>> {
        Self::new(Devnet::open(directory)?, None, create_scratch_directory()?, false, banks)
    }

    fn new(
        devnet: Devnet,
        limited_links: Option<ShapedNetwork>,
        scratch: TempDir,
        is_local: bool,
        banks: Option<Vec<usize>>,
    ) -> Result<Arc<Self>> {
        let bank_count = devnet.get_genesis().members.len();
        let banks = banks.unwrap_or_else(|| (0..bank_count).collect());
        ensure!(banks.iter().all(|&bank| bank < bank_count), "--banks must be below {bank_count}");
        let own_node = devnet.get_node(*banks.first().context("--banks is empty")?);
        let verifier = Verifier::new(Arc::clone(devnet.get_genesis()), None)?;
        let mut options = ClientOptions::new(verifier, own_node.get_bank());
        options.access_key = Some(own_node.read_secrets()?.access_key);
        for node in devnet.get_nodes() {
            let (bank, stream) = (node.get_bank(), node.get_member().addresses.stream.clone());
            options.operator_tokens.push((bank, node.read_operator_token()?));
            options.nodes.push(NodeEndpoint { bank, stream });
        }
        options.nodes.rotate_left(banks[0]);
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_LOAD_THREADS);
        let cluster = Arc::new(Self {
            runtime: build_runtime()?,
            load_runtimes: (0..thread_count).map(|_| build_runtime()).collect::<Result<_, _>>()?,
            operator: Client::new(options)?,
            secrets: devnet.get_nodes().iter().map(|_| OnceLock::new()).collect(),
            gateways: OnceLock::new(),
            paying_members: OnceLock::new(),
            liars: Mutex::default(),
            crashes: Mutex::default(),
            devnet,
            limited_links,
            is_local,
            banks,
            scratch,
        });
        cluster.clean_up_on_signal()?;
        Ok(cluster)
    }

    fn clean_up_on_signal(self: &Arc<Self>) -> Result<()> {
        use tokio::signal::unix::{SignalKind, signal};
        let _guard = self.runtime.enter();
        for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
            let (mut signals, cluster) = (signal(kind)?, Arc::downgrade(self));
            self.runtime.spawn(async move {
                signals.recv().await;
                if let Some(cluster) = &cluster.upgrade() {
                    cluster.devnet.kill_all();
                    _ = std::fs::remove_dir_all(cluster.scratch.path());
                    std::process::exit(128 + kind.as_raw_value());
                }
            });
        }
        Ok(())
    }

    pub fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        self.devnet.get_genesis()
    }

    pub fn get_scratch_directory(&self) -> &Path {
        self.scratch.path()
    }

    pub fn get_voter_count(&self) -> usize {
        self.get_genesis().members.len()
    }

    pub fn get_fault_bound(&self) -> usize {
        self.get_genesis().fault_bound.into()
    }

    pub fn get_node(&self, index: usize) -> &Node {
        self.devnet.get_node(index)
    }

    pub fn get_bank_id(&self, index: usize) -> BankId {
        self.devnet.get_nodes().get(index).map_or_else(|| BankId::from_devnet_index(index), Node::get_bank)
    }

    pub fn find_index(&self, bank: BankId) -> Option<usize> {
        self.devnet.get_nodes().iter().position(|node| node.get_bank() == bank)
    }

    pub fn get_operator(&self) -> &Client {
        &self.operator
    }

    fn get_secrets(&self, index: usize) -> Result<&MemberSecrets> {
        let member_secrets = self.paying_members.get().and_then(|members| members.get(&index));
        if let Some(secrets) = member_secrets.or_else(|| self.secrets[index].get()) {
            return Ok(secrets);
        }
        let secrets = self.get_node(index).read_secrets()?;
        Ok(self.secrets[index].get_or_init(|| secrets))
    }

    /// Returns the indexes of the banks and members whose load this process sends.
    pub fn list_debtors(&self) -> impl Iterator<Item = usize> {
        self.banks.iter().chain(self.paying_members.get().into_iter().flat_map(BTreeMap::keys)).copied()
    }

    pub fn build_signer(&self, duration_us: u64) -> Result<BatchSigner> {
        let keys = self.list_debtors().map(|bank| Ok((bank, self.get_secrets(bank)?.payment_key.clone())));
        Ok(BatchSigner::new(self.get_genesis(), keys.collect::<Result<_>>()?, duration_us))
    }

    /// Starts `program` as the gateway of each of `banks`. Clients that connect later pay through them.
    pub fn start_gateways(&self, program: &Path, banks: &[usize], format: MessageFormat) -> Result<()> {
        meridel_network::raise_file_limit()?;
        let start = |&bank: &usize| {
            let gateway = Gateway::start(program, self.get_node(bank))?;
            gateway.wait_until_healthy(GATEWAY_TIMEOUT).map(|()| (bank, Arc::new(gateway)))
        };
        let gateways = banks.iter().map(start).collect::<Result<_>>()?;
        self.gateways.set((format, gateways)).ok().context("the gateways are already running")
    }

    pub fn list_gateway_pids(&self) -> Vec<(usize, u32)> {
        let gateways = self.gateways.get().into_iter().flat_map(|(_, gateways)| gateways);
        gateways.map(|(bank, gateway)| (*bank, gateway.get_pid())).collect()
    }

    /// Builds `client_counts[bank]` clients for each driven bank, and connects them to the bank's node. The clients
    /// share one verifier, so this process checks the signatures of each certificate once.
    pub fn connect_clients(&self, client_counts: &[usize]) -> Result<BTreeMap<usize, Vec<LoadClient>>> {
        let mut clients = BTreeMap::<_, Vec<_>>::new();
        let banks = self.list_debtors().flat_map(|bank| std::iter::repeat_n(bank, client_counts[bank]));
        for (bank, runtime) in banks.zip(self.load_runtimes.iter().cycle()) {
            let mut options =
                ClientOptions::new(Arc::clone(self.operator.get_verifier()), self.get_bank_id(bank));
            options.access_key = Some(self.get_secrets(bank)?.access_key.clone());
            if bank >= self.get_voter_count() {
                options.nodes = self.operator.list_nodes();
                let entry_node = self.get_bank_id(bank % self.get_voter_count());
                let entry_index = options.nodes.iter().position(|node| node.bank == entry_node);
                options.nodes.rotate_left(entry_index.unwrap_or(0));
            }
            let gateway = self.gateways.get().and_then(|(format, gateways)| {
                Some(GatewayClient::new(Arc::clone(gateways.get(&bank)?), *format))
            });
            let (runtime, queue) = (runtime.handle().clone(), Mutex::default());
            let client = LoadClient { client: Client::new(options)?, gateway, runtime, queue };
            clients.entry(bank).or_default().push(client);
        }
        let connect = |LoadClient { client, runtime, .. }: &LoadClient| {
            let client = client.with_timeout(STATUS_TIMEOUT);
            runtime.spawn(async move { client.get_node_status().await })
        };
        self.runtime.block_on(join_all(clients.values().flatten().map(connect)));
        Ok(clients)
    }

    /// Runs `call` for all `inputs` concurrently, and returns the results in order.
    pub fn run_calls<I, T>(&self, inputs: impl IntoIterator<Item = I>, call: impl AsyncFn(I) -> T) -> Vec<T> {
        self.runtime
            .block_on(stream::iter(inputs).map(|input| call(input)).buffered(MAX_CONCURRENT_CALLS).collect())
    }

    /// Starts the voters of genesis if the cluster is local, and waits until each can vote.
    pub fn start(&self, timeout: Duration) -> Result<()> {
        if self.is_local {
            let program = std::env::current_exe()?;
            self.devnet.get_nodes().iter().for_each(|node| node.set_program(&program));
            (0..self.get_voter_count()).try_for_each(|index| self.start_node(index))?;
            return self.devnet.wait_until_ready(timeout);
        }
        let mut waiting = self.banks.clone();
        let result = wait_until("the nodes to vote", timeout, || {
            let statuses = self.fetch_statuses(&waiting, STATUS_TIMEOUT.min(timeout));
            waiting.retain(|index| !statuses.get(index).is_some_and(is_ready));
            waiting.is_empty().then_some(())
        });
        if let Err(error) = result {
            ensure!(
                waiting.len() < self.banks.len() || self.read_ledger(timeout).is_ok(),
                "{error}: no node answers"
            );
            eprintln!("the nodes {waiting:?} cannot vote; the run starts without them");
        }
        Ok(())
    }

    fn get_link_faults_path(&self, index: usize) -> PathBuf {
        self.get_node(index).get_directory().join(LINK_FAULTS_FILE_NAME)
    }

    pub fn start_node(&self, index: usize) -> Result<()> {
        self.record_crash(index);
        let node = self.get_node(index);
        node.set_extra_arguments(self.get_link_faults_path(index).exists().then_some("--link-proxy"));
        node.start()
    }

    pub fn kill_node(&self, index: usize) {
        self.record_crash(index);
        self.get_node(index).kill();
    }

    /// Keeps the log of a node that has exited by itself, before another action hides the exit.
    pub fn record_crash(&self, index: usize) {
        if let Err(error) = self.get_node(index).check_process() {
            lock(&self.crashes).push(format!("{error:#}"));
            self.get_node(index).kill();
        }
    }

    pub fn list_crashes(&self) -> Vec<String> {
        (0..self.devnet.get_nodes().len()).for_each(|index| self.record_crash(index));
        lock(&self.crashes).clone()
    }

    /// The node applies the change within 10 ms. Without a link proxy, it does so at its next start.
    pub fn update_links(&self, index: usize, update: impl FnOnce(&mut LinkFaults)) -> Result<()> {
        let (path, mut liars) = (self.get_link_faults_path(index), lock(&self.liars));
        let mut faults = LinkFaults::read(&path)?;
        update(&mut faults);
        if faults.behavior.is_some() || faults.strategy.is_some() {
            liars.insert(index)
        } else {
            liars.remove(&index)
        };
        Ok(faults.write(&path)?)
    }

    pub fn set_link_rate(&self, index: usize, mbit_s: f64) -> Result<()> {
        self.limited_links.as_ref().context("the cluster has no --link-mbit-s")?.set_rate(index, mbit_s);
        Ok(())
    }

    pub fn is_live(&self, index: usize) -> bool {
        let node = self.get_node(index);
        !self.is_local || (node.is_running() && !node.is_paused())
    }

    /// Returns the driven banks whose nodes are neither killed, paused nor lying.
    pub fn list_honest_nodes(&self) -> Vec<usize> {
        let liars = lock(&self.liars).clone();
        self.banks.iter().copied().filter(|index| !liars.contains(index) && self.is_live(*index)).collect()
    }

    pub fn get_node_client(&self, index: usize, timeout: Duration) -> Client {
        self.operator.with_entry_node(self.get_bank_id(index)).with_timeout(timeout)
    }

    /// Returns a client whose entry node is honest and live, if any is.
    pub fn get_live_client(&self, timeout: Duration) -> Client {
        self.get_node_client(self.list_honest_nodes().first().copied().unwrap_or(self.banks[0]), timeout)
    }

    /// Leaves out the nodes that are down or do not answer.
    pub fn fetch_statuses(&self, indexes: &[usize], timeout: Duration) -> BTreeMap<usize, NodeStatus> {
        let live_indexes = indexes.iter().copied().filter(|&index| self.is_live(index));
        let fetch =
            async |index| Some((index, self.get_node_client(index, timeout).get_node_status().await.ok()?));
        self.run_calls(live_indexes, fetch).into_iter().flatten().collect()
    }

    pub fn fetch_status(&self, index: usize) -> Option<NodeStatus> {
        self.fetch_statuses(&[index], STATUS_TIMEOUT).remove(&index)
    }

    /// Returns the most advanced status among a few honest nodes, spread over the banks.
    pub fn fetch_newest_status(&self) -> Option<NodeStatus> {
        let nodes = self.list_honest_nodes();
        let sample: Vec<_> = nodes.iter().copied().step_by(nodes.len().div_ceil(5).max(1)).collect();
        let statuses = self.fetch_statuses(&sample, STATUS_TIMEOUT).into_values();
        statuses.max_by_key(|status| (status.epoch, status.view, status.ledger_size))
    }

    /// Needs no quorum. The leader may be down, if the others have not yet replaced it.
    pub fn find_leader(&self) -> Result<usize> {
        Ok(self.find_leader_status()?.0)
    }

    /// Returns the leader, and the status that names it.
    pub fn find_leader_status(&self) -> Result<(usize, NodeStatus)> {
        wait_until("a node to name the leader", Duration::from_secs(10), || {
            let status = self.fetch_newest_status()?;
            Some((self.find_index(status.leader)?, status))
        })
    }

    /// Returns a fresh verified read with the member list.
    pub fn read_ledger(&self, timeout: Duration) -> Result<VerifiedRead> {
        Ok(self.runtime.block_on(self.get_live_client(timeout).read_state(None, true))?)
    }

    /// Returns the view of the certified closing block of each epoch before `epoch`.
    pub fn fetch_closing_views(&self, epoch: u64, timeout: Duration) -> Result<Vec<u64>> {
        let client = self.get_live_client(timeout);
        self.runtime.block_on(client.fetch_membership(epoch))?;
        let links = self.runtime.block_on(client.fetch_links_before(epoch))?;
        Ok(links.iter().map(|link| link.certificate.header.view).collect())
    }
}

fn build_runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()
}

pub fn is_ready(status: &NodeStatus) -> bool {
    matches!(status.phase, NodePhase::Voting | NodePhase::Observing)
}

fn create_scratch_directory() -> Result<TempDir> {
    tempfile::Builder::new().prefix("meridel-lab-").tempdir().context("cannot create a temporary directory")
}
