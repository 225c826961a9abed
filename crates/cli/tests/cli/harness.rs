//! Runs commands in a temporary directory that may hold a cluster.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    time::Duration,
};

use meridel_devnet::{Devnet, DevnetOptions, ShiftedClock};
use meridel_types::{BankId, Date};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_meridel");
pub const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// In minor units of EUR.
pub const OPENING_BALANCE: i64 = 100_000_000_000;

pub fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

/// The `--config` option of a devnet bank.
pub fn get_config(index: usize) -> String {
    format!("--config banks/{}/client.toml", get_bank(index))
}

pub struct Failure {
    pub exit_code: i32,
    pub json: Value,
    pub stderr: String,
}

pub struct Workspace {
    directory: TempDir,
    /// Fixed, so that a test can run across midnight.
    pub date: Date,
    /// The program and the clock of the commands.
    pub program: PathBuf,
    pub clock: Option<ShiftedClock>,
}

impl Workspace {
    pub fn new() -> Self {
        Self {
            directory: tempfile::tempdir().unwrap(),
            date: Date::from_unix_ms(meridel_client::get_unix_ms()),
            program: PROGRAM.into(),
            clock: None,
        }
    }

    /// Starts a cluster with fault bound 1. Dropping it kills its processes.
    pub fn start_cluster(&self, voter_count: usize) -> Devnet {
        let devnet = self.create_cluster(voter_count);
        devnet.start_all(Path::new(PROGRAM)).unwrap();
        devnet.wait_until_ready(READY_TIMEOUT).unwrap();
        devnet
    }

    pub fn create_cluster(&self, voter_count: usize) -> Devnet {
        let options = DevnetOptions { fault_bound: Some(1), ..DevnetOptions::with_voter_count(voter_count) };
        Devnet::create(self.directory.path(), &options).unwrap()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), contents).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    /// Returns a tar archive of the directory `name`, with the content, mode and modification time of each file.
    pub fn read_directory_tree(&self, name: &str) -> Vec<u8> {
        let mut archive = tar::Builder::new(Vec::new());
        archive.append_dir_all(name, self.get_path(name)).unwrap();
        archive.into_inner().unwrap()
    }

    /// `arguments` is split at white space.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        self.clock.iter().for_each(|clock| clock.apply_to_command(&mut command));
        command
            .args(arguments.split_whitespace())
            .current_dir(self.directory.path())
            .env("SOFTHSM2_CONF", "softhsm2.conf")
            .env_remove("MERIDEL_CLIENT_CONFIG");
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Expects success, and returns stdout.
    #[track_caller]
    pub fn run_text(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        let stdout = String::from_utf8(output.stdout).unwrap();
        assert!(
            output.status.success(),
            "meridel {arguments}: {}: {stdout}{}",
            output.status,
            String::from_utf8_lossy(&output.stderr)
        );
        stdout
    }

    /// Expects success and one JSON document.
    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_text(&format!("{arguments} --json"))).unwrap()
    }

    /// Expects a failure whose message contains `expected_cause`, and one JSON document.
    #[track_caller]
    pub fn run_failing(&self, arguments: &str, expected_cause: &str) -> Failure {
        let output = self.run_command(&format!("{arguments} --json"));
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && stderr.contains(expected_cause), "meridel {arguments}: {stderr}");
        Failure {
            exit_code: output.status.code().unwrap(),
            json: serde_json::from_slice(&output.stdout).unwrap(),
            stderr,
        }
    }

    /// Writes a payment of 10.00 EUR to bank 1, and returns the arguments that submit it.
    pub fn build_payment(&self, config: &str, batch_id: &str) -> String {
        self.write_file("payment.csv", "creditor,currency,amount\nB002ZZT0,EUR,10.00\n");
        format!("submit {config} payment.csv --batch-id {batch_id} --date {}", self.date)
    }

    #[track_caller]
    pub fn settle_payment(&self, debtor_index: usize, batch_id: &str) -> Value {
        let result = self.run_json(&self.build_payment(&get_config(debtor_index), batch_id));
        assert_eq!(result["outcomes"], serde_json::json!(["settled"]));
        result
    }

    #[track_caller]
    pub fn get_balance(&self, index: usize) -> i64 {
        let balance =
            self.run_json(&format!("balance {} --bank {} --currency EUR", get_config(0), get_bank(index)));
        balance["balance"].as_i64().unwrap()
    }

    #[track_caller]
    pub fn get_status(&self) -> Value {
        self.run_json(&format!("status {}", get_config(0)))
    }

    /// Runs `motion approve` or `recovery approve` for each bank, and returns the file arguments.
    #[track_caller]
    pub fn approve_file(
        &self,
        command: &str,
        file: &str,
        indexes: impl IntoIterator<Item = usize>,
    ) -> String {
        let approve = |index| {
            let (key, approval) =
                (format!("banks/{}/keys/governance.key", get_bank(index)), format!("{file}.{index}"));
            self.run_text(&format!(
                "{command} approve {file} --genesis genesis.json --key {key} --output {approval}"
            ));
            approval
        };
        indexes.into_iter().map(approve).fold(file.into(), |files, approval| files + " " + &approval)
    }

    /// Proposes `action`, has the first `approver_count` banks approve, and returns the file arguments.
    #[track_caller]
    pub fn prepare_motion(&self, action: &str, approver_count: usize) -> String {
        let file = format!("motion-{}.json", meridel_types::Nonce::generate());
        self.run_text(&format!("motion propose --genesis genesis.json --output {file} {action}"));
        self.approve_file("motion", &file, 0..approver_count)
    }

    /// Passes a motion with the approvals of the first four banks, and returns its decision.
    #[track_caller]
    pub fn pass_motion(&self, action: &str) -> Value {
        self.run_json(&format!("motion submit {} {}", get_config(0), self.prepare_motion(action, 4)))["decision"].take()
    }
}

/// Reports that a test lacks a privilege. Panics if `MERIDEL_TEST_REQUIRE_PRIVILEGES` is set, as in `.ci/run`.
#[track_caller]
pub fn report_skipped_test(reason: &str) {
    const VARIABLE: &str = "MERIDEL_TEST_REQUIRE_PRIVILEGES";
    assert!(std::env::var_os(VARIABLE).is_none(), "{VARIABLE} is set, but {reason}");
    eprintln!("skipped: {reason}");
}

pub fn request_stop(process: &Child) {
    kill_process(Pid::from_child(process), Signal::TERM).unwrap();
}

pub fn build_clock(workspace: &Workspace, start_ms: u64) -> ShiftedClock {
    let clock = ShiftedClock::build(&workspace.get_path("")).unwrap();
    clock.add_offset((start_ms as i64 - clock.get_unix_ms() as i64) / 1000 + 1)
}

/// Runs a `devnet` command until it is ready, so that its program writes a cluster in its own formats.
/// The result has taken over the reservation of its ports.
pub fn initialize_devnet(workspace: &Workspace, command: &mut Command) -> Devnet {
    let mut process = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("ready")), "the devnet did not start");
    let devnet = Devnet::open(&workspace.get_path(".")).unwrap();
    request_stop(&process);
    lines.for_each(drop);
    process.wait().unwrap();
    devnet
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = std::time::Instant::now() + READY_TIMEOUT;
    while !condition() {
        assert!(std::time::Instant::now() < deadline, "the condition is still false after {READY_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
