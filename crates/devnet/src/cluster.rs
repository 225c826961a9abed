//! A cluster directory with all its nodes.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use meridel_keystore::{read_genesis, read_member, write_genesis};
use meridel_node::NodeConfig;
use meridel_types::{Addresses, BankId, Genesis, Hash};

use crate::{
    DevnetOptions, Node,
    node::{STOP_TIMEOUT, is_ready},
    ports::{Allocation, PortReservation, allocate_addresses, find_free_addresses},
    setup::{GENESIS_FROM_BANK_DIRECTORY, NewBank},
};

/// Creating a bank is dominated by syncs, which the file system merges between threads.
const SETUP_THREAD_COUNT: usize = 16;

/// Dropping the cluster kills its processes and keeps its directory.
#[derive(Debug)]
pub struct Devnet {
    directory: PathBuf,
    genesis: Arc<Genesis>,
    nodes: Vec<Node>,
}

impl Devnet {
    /// Returns true if `directory` holds a complete cluster.
    pub fn exists(directory: &Path) -> bool {
        directory.join("genesis.json").exists()
    }

    /// Writes a new cluster with random keys, and starts nothing.
    pub fn create(directory: &Path, options: &DevnetOptions) -> Result<Self> {
        options.check_voter_count()?;
        let directory = std::path::absolute(directory)?;
        ensure!(!Self::exists(&directory), "{} already holds a cluster", directory.display());
        ensure!(
            !directory.join("banks").exists(),
            "{} has banks/ but no genesis.json, as after an interrupted creation; use an empty directory",
            directory.display()
        );
        meridel_network::raise_file_limit()?;
        let (banks, reservations): (Vec<_>, Vec<_>) = std::iter::zip(0.., allocate_addresses(options)?)
            .map(|(index, Allocation { addresses, reservation })| {
                (NewBank::generate(index, options.signature_scheme, addresses), reservation)
            })
            .unzip();
        let genesis = options.build_genesis(banks.iter().map(|bank| bank.member.clone()).collect())?;
        fs::create_dir_all(directory.join("banks"))
            .with_context(|| format!("cannot create {}", directory.display()))?;
        write_banks(&directory, &banks, genesis.compute_chain_id(), options)?;
        // Written last, so that it marks the directory as complete.
        write_genesis(&directory.join("genesis.json"), &genesis)?;
        let nodes = std::iter::zip(banks, reservations)
            .map(|(NewBank { member, .. }, reservation)| {
                Node::new(get_bank_directory(&directory, member.bank), member, reservation)
            })
            .collect();
        Ok(Self { directory, genesis: Arc::new(genesis), nodes })
    }

    /// Opens an existing cluster, including the banks added after genesis, and starts nothing.
    pub fn open(directory: &Path) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        let genesis = read_genesis(&directory.join("genesis.json"))?;
        meridel_network::raise_file_limit()?;
        let mut nodes = Vec::new();
        loop {
            let bank_directory = get_bank_directory(&directory, BankId::from_devnet_index(nodes.len()));
            let member = match genesis.members.get(nodes.len()) {
                Some(member) => member.clone(),
                None if bank_directory.exists() => read_member(&bank_directory.join("member.json"))?,
                None => break,
            };
            let peer_address = member.addresses.peer.parse::<SocketAddr>().ok();
            let reservation =
                peer_address.and_then(|address| PortReservation::acquire_shared(address.port()));
            nodes.push(Node::new(bank_directory, member, reservation));
        }
        Ok(Self { directory, genesis: Arc::new(genesis), nodes })
    }

    /// Opens the cluster if it exists, in which case `options` are ignored.
    pub fn open_or_create(directory: &Path, options: &DevnetOptions) -> Result<Self> {
        if Self::exists(directory) { Self::open(directory) } else { Self::create(directory, options) }
    }

    /// Writes the directory of a bank that is not in genesis, to be admitted by a motion with its
    /// [`Node::get_member`]. `None` finds free loopback ports. Its index is the previous node count.
    pub fn add_bank(&mut self, addresses: Option<Addresses>) -> Result<&Node> {
        let Allocation { addresses, reservation } = match addresses {
            Some(addresses) => Allocation { addresses, reservation: None },
            None => find_free_addresses(1)?.remove(0),
        };
        addresses.validate()?;
        let index = self.nodes.len();
        let bank = NewBank::generate(index, self.genesis.signature_scheme, addresses);
        let bank_directory = get_bank_directory(&self.directory, bank.member.bank);
        bank.write_directory(
            &bank_directory,
            self.genesis.compute_chain_id(),
            &self.nodes[0].read_config()?,
        )?;
        self.nodes.push(Node::new(bank_directory, bank.member, reservation));
        Ok(&self.nodes[index])
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join("genesis.json")
    }

    /// Returns the voters of genesis in their order, then the added banks.
    pub fn get_nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Panics if `index` is not below the node count.
    pub fn get_node(&self, index: usize) -> &Node {
        &self.nodes[index]
    }

    /// Sets every node's program, and starts those that are not running. It fails first if one of
    /// their ports is taken, as when the cluster already runs.
    pub fn start_all(&self, program: &Path) -> Result<()> {
        self.nodes.iter().filter(|node| !node.is_running()).try_for_each(Node::check_ports)?;
        for node in &self.nodes {
            node.set_program(program);
            node.start()?;
        }
        Ok(())
    }

    /// Waits until every started, unpaused node that is a voter can vote. A node that was added after
    /// genesis and never admitted reaches no peer, so only the banks that a ready node lists count.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        let mut later_voters = Vec::new();
        for (index, node) in self.nodes.iter().enumerate() {
            node.check_process()?;
            let is_expected = index < self.genesis.members.len() || later_voters.contains(&node.get_bank());
            if is_expected && node.is_running() && !node.is_paused() {
                // This node may be waiting for another one that has failed.
                let remaining = deadline.saturating_duration_since(Instant::now());
                let status = node.poll_status(remaining, &mut is_ready, &|| self.check_processes())?;
                later_voters =
                    status.peers.iter().filter(|peer| peer.is_voter).map(|peer| peer.bank).collect();
            }
        }
        Ok(())
    }

    /// Fails if a node has exited without being killed or stopped.
    pub fn check_processes(&self) -> Result<()> {
        self.nodes.iter().try_for_each(Node::check_process)
    }

    /// Sends SIGTERM to every node, and SIGKILL to those that still run after 10 s.
    pub fn stop_all(&self) -> Result<()> {
        let result = self.nodes.iter().try_for_each(Node::request_stop);
        let deadline = Instant::now() + STOP_TIMEOUT;
        for node in &self.nodes {
            node.finish_stop(deadline);
        }
        Ok(result?)
    }

    pub fn kill_all(&self) {
        self.nodes.iter().for_each(Node::kill);
    }
}

fn get_bank_directory(directory: &Path, bank: BankId) -> PathBuf {
    directory.join("banks").join(bank.to_string())
}

fn write_banks(directory: &Path, banks: &[NewBank], chain_id: Hash, options: &DevnetOptions) -> Result<()> {
    let template = &NodeConfig {
        log: options.log,
        replica: options.settings.clone(),
        storage: options.store_options.clone(),
        ..NodeConfig::new(banks[0].member.bank, GENESIS_FROM_BANK_DIRECTORY)
    };
    let write_bank = move |bank: &NewBank| {
        bank.write_directory(&get_bank_directory(directory, bank.member.bank), chain_id, template)
    };
    thread::scope(|scope| {
        let threads: Vec<_> = banks
            .chunks(banks.len().div_ceil(SETUP_THREAD_COUNT))
            .map(|chunk| scope.spawn(move || chunk.iter().try_for_each(write_bank)))
            .collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("writing files does not panic"))
    })
}
