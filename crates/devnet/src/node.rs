//! One bank's directory and its node process.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Command, ExitStatus, Stdio},
    sync::{Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use meridel_keystore::{self as keystore, KeyFile};
use meridel_node::NodeConfig;
use meridel_types::{
    BankId, KeyRole, Member, MemberSecrets, VotingSecretKey,
    api::{NodePhase, NodeStatus},
};
use rustix::process::Signal;

use crate::{
    ShiftedClock,
    ports::{PortReservation, bind_probe},
    process::Process,
    status,
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
pub(crate) const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const LOG_TAIL_BYTES: u64 = 2000;

#[derive(Debug, Default)]
struct ProcessState {
    program: Option<PathBuf>,
    extra_arguments: Vec<OsString>,
    clock: Option<ShiftedClock>,
    process: Option<Process>,
}

impl ProcessState {
    fn get_running_process(&mut self) -> Option<&mut Process> {
        self.process.as_mut().and_then(|process| process.get_exit_status().is_none().then_some(process))
    }
}

/// An operation whose effect already holds does nothing. Dropping the node kills its process.
#[derive(Debug)]
pub struct Node {
    directory: PathBuf,
    member: Member,
    state: Mutex<ProcessState>,
    _reservation: Option<PortReservation>,
}

/// Files.
impl Node {
    pub(crate) fn new(directory: PathBuf, member: Member, reservation: Option<PortReservation>) -> Self {
        Self { directory, member, state: Mutex::default(), _reservation: reservation }
    }

    pub fn get_bank(&self) -> BankId {
        self.member.bank
    }

    /// Returns the record that the bank was created with.
    pub fn get_member(&self) -> &Member {
        &self.member
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join("node.toml")
    }

    pub fn get_client_config_path(&self) -> PathBuf {
        self.directory.join("client.toml")
    }

    pub fn get_key_directory(&self) -> PathBuf {
        self.directory.join("keys")
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns the file that collects the output of every run of the node.
    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    pub fn read_secrets(&self) -> Result<MemberSecrets> {
        Ok(keystore::read_member_secrets(&self.get_key_directory())?)
    }

    pub fn read_operator_token(&self) -> Result<String> {
        Ok(keystore::read_token(&self.get_key_directory().join(keystore::OPERATOR_TOKEN_FILE_NAME))?)
    }

    /// Returns the first voting key, then those of [`Self::add_voting_key`] in order.
    pub fn read_voting_keys(&self) -> Result<Vec<VotingSecretKey>> {
        Ok(keystore::read_node_keys(&self.get_key_directory(), self.get_bank())?.voting_keys)
    }

    /// Generates a spare voting key, which the node loads at its next start.
    pub fn add_voting_key(&self) -> Result<VotingSecretKey> {
        let key_directory = self.get_key_directory();
        let key_count = keystore::list_voting_key_paths(&key_directory)?.len();
        let key =
            KeyFile::generate(self.get_bank(), KeyRole::Voting, self.member.voting_key.key.get_scheme());
        key.write(&key_directory.join(format!("voting{key_count:06}.key")))?;
        Ok(key.to_voting_key())
    }

    pub fn read_config(&self) -> Result<NodeConfig> {
        NodeConfig::read(&self.get_config_path())
    }

    /// Changes node.toml, which the node reads at its next start.
    pub fn update_config(&self, update: impl FnOnce(&mut NodeConfig)) -> Result<()> {
        let mut config = NodeConfig::read_unresolved(&self.get_config_path())?;
        update(&mut config);
        config.write(&self.get_config_path())
    }

    /// Overrides the addresses at which the node reaches its peers. Either side of a pair may open
    /// the connections, so a proxy on a link needs an override on both nodes.
    pub fn set_peer_addresses(&self, addresses: impl IntoIterator<Item = (BankId, String)>) -> Result<()> {
        self.update_config(|config| {
            for (bank, address) in addresses {
                config.network.peers.entry(bank).or_default().address = Some(address);
            }
        })
    }

    /// Returns the last lines of the log, for an error message.
    pub fn read_log_tail(&self) -> Result<String> {
        let mut file = File::open(self.get_log_path())?;
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        Ok(String::from_utf8_lossy(&bytes).trim_end().into())
    }
}

/// The process.
impl Node {
    /// Sets the program of later starts.
    pub fn set_program(&self, program: impl Into<PathBuf>) {
        self.lock_state().program = Some(program.into());
    }

    /// Sets the arguments that follow `node --config FILE` in later starts.
    pub fn set_extra_arguments(&self, arguments: impl IntoIterator<Item = impl Into<OsString>>) {
        self.lock_state().extra_arguments = arguments.into_iter().map(Into::into).collect();
    }

    /// Sets the wall clock of later starts.
    pub fn set_clock(&self, clock: &ShiftedClock) {
        self.lock_state().clock = Some(clock.clone());
    }

    /// Starts the process unless it is running. It does not wait for readiness.
    pub fn start(&self) -> Result<()> {
        let mut state = self.lock_state();
        if state.get_running_process().is_some() {
            return Ok(());
        }
        let program = state.program.as_ref().context("no program is set for the node")?;
        let log_file = File::options().create(true).append(true).open(self.get_log_path())?;
        let mut command = Command::new(program);
        command.args(["node", "--config"]).arg(self.get_config_path()).args(&state.extra_arguments);
        state.clock.iter().for_each(|clock| clock.apply_to_command(&mut command));
        // The backtrace of an ordinary error would push its cause out of the log tail.
        command.env("RUST_LIB_BACKTRACE", "0");
        command.stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
        let process =
            Process::spawn(command).with_context(|| format!("cannot start {}", program.display()))?;
        state.process = Some(process);
        Ok(())
    }

    /// Sends SIGKILL, and waits for the exit.
    pub fn kill(&self) {
        self.lock_state().process = None;
    }

    /// Sends SIGTERM, and SIGKILL after 10 s. Returns the exit status unless SIGKILL was needed or no
    /// process was started.
    pub fn stop(&self) -> Result<Option<ExitStatus>> {
        self.request_stop()?;
        Ok(self.finish_stop(Instant::now() + STOP_TIMEOUT))
    }

    /// Sends SIGSTOP, and waits until the process has stopped.
    pub fn pause(&self) -> Result<()> {
        Ok(self.lock_state().get_running_process().map_or(Ok(()), Process::pause)?)
    }

    pub fn resume(&self) -> Result<()> {
        Ok(self.lock_state().get_running_process().map_or(Ok(()), Process::resume)?)
    }

    /// Returns the pid of a running or paused process.
    pub fn get_pid(&self) -> Option<u32> {
        self.lock_state().get_running_process().map(|process| process.get_pid())
    }

    /// Returns true for a paused process too.
    pub fn is_running(&self) -> bool {
        self.get_pid().is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.lock_state().get_running_process().is_some_and(|process| process.is_paused())
    }

    /// Fails, with the end of the log, if the process has exited without `kill` or `stop`.
    pub fn check_process(&self) -> Result<()> {
        let exit_status = self.lock_state().process.as_mut().and_then(Process::get_exit_status);
        let Some(exit_status) = exit_status else { return Ok(()) };
        let log_tail = self.read_log_tail().unwrap_or_default();
        bail!("the node of {} ended with {exit_status}. Its log ends with:\n{log_tail}", self.get_bank())
    }

    /// Returns the node's own, unverified status.
    pub fn fetch_status(&self) -> Result<NodeStatus> {
        status::fetch_status(self.read_config()?.api.stream_listen)
    }

    /// Waits for a status that satisfies `condition`. Fails at once if the process exits.
    pub fn wait_for_status(
        &self,
        timeout: Duration,
        mut condition: impl FnMut(&NodeStatus) -> bool,
    ) -> Result<NodeStatus> {
        self.poll_status(timeout, &mut condition, &|| self.check_process())
    }

    /// `check_health` runs after each attempt that does not satisfy `condition`.
    pub(crate) fn poll_status(
        &self,
        timeout: Duration,
        condition: &mut dyn FnMut(&NodeStatus) -> bool,
        check_health: &dyn Fn() -> Result<()>,
    ) -> Result<NodeStatus> {
        let (deadline, address) = (Instant::now() + timeout, self.read_config()?.api.stream_listen);
        loop {
            let last_state = match status::fetch_status(address) {
                Ok(status) if condition(&status) => return Ok(status),
                Ok(NodeStatus { phase, epoch, view, ledger_size, .. }) => {
                    format!("phase {phase:?}, epoch {epoch}, view {view}, ledger_size {ledger_size}")
                }
                Err(error) => format!("{error:#}"),
            };
            check_health()?;
            ensure!(
                Instant::now() < deadline,
                "timeout while waiting for the node of {} ({last_state}); see {}",
                self.get_bank(),
                self.get_log_path().display()
            );
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Waits until the node can vote, or observes because it is no voter.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<NodeStatus> {
        self.wait_for_status(timeout, is_ready)
    }

    pub(crate) fn check_ports(&self) -> Result<()> {
        let NodeConfig { network, api, .. } = self.read_config()?;
        let check_port = |address: SocketAddr| {
            let context = || format!("the node of {} cannot listen on {address}", self.get_bank());
            bind_probe(address).map(drop).with_context(context)
        };
        [network.listen, api.stream_listen, api.http_listen].into_iter().try_for_each(check_port)
    }

    pub(crate) fn request_stop(&self) -> io::Result<()> {
        let mut state = self.lock_state();
        let Some(process) = state.get_running_process() else { return Ok(()) };
        process.send_signal(Signal::TERM)?;
        process.resume()
    }

    pub(crate) fn finish_stop(&self, deadline: Instant) -> Option<ExitStatus> {
        while self.is_running() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
        self.lock_state().process.take()?.get_exit_status()
    }

    fn lock_state(&self) -> MutexGuard<'_, ProcessState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The data directory.
impl Node {
    /// Copies the data directory over the previous snapshot. A running node is paused meanwhile, so
    /// that the copy is the state of one instant.
    pub fn snapshot_disk(&self) -> Result<()> {
        let mut state = self.lock_state();
        let mut process = state.get_running_process().filter(|process| !process.is_paused());
        process.as_deref_mut().map_or(Ok(()), Process::pause)?;
        let result = replace_directory(&self.get_data_directory(), &self.get_snapshot_directory());
        process.map_or(Ok(()), Process::resume)?;
        result
    }

    /// Kills the node, and replaces its data directory with a copy of the snapshot.
    pub fn restore_disk(&self) -> Result<()> {
        ensure!(
            self.get_snapshot_directory().is_dir(),
            "the node of {} has no disk snapshot",
            self.get_bank()
        );
        self.kill();
        replace_directory(&self.get_snapshot_directory(), &self.get_data_directory())
    }

    /// Kills the node, and removes its data directory.
    pub fn wipe_disk(&self) -> Result<()> {
        self.kill();
        remove_directory(&self.get_data_directory())
    }

    fn get_snapshot_directory(&self) -> PathBuf {
        self.directory.join("data-snapshot")
    }
}

pub(crate) fn is_ready(status: &NodeStatus) -> bool {
    matches!(status.phase, NodePhase::Voting | NodePhase::Observing)
}

fn remove_directory(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// A missing `source` gives an empty `destination`.
fn replace_directory(source: &Path, destination: &Path) -> Result<()> {
    remove_directory(destination)?;
    let result =
        if source.exists() { copy_directory(source, destination) } else { fs::create_dir(destination) };
    result.with_context(|| format!("cannot copy {} to {}", source.display(), destination.display()))
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
