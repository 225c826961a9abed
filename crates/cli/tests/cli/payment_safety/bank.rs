//! A cluster of node processes, and every client through which bank 0 pays.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    thread,
    time::Duration,
};

use meridel_client::Client;
use meridel_devnet::{Devnet, ShiftedClock};
use meridel_types::{Batch, BatchResult, DEFAULT_VALIDITY_MS, Date, Entry, EntryBody, Outcome};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use super::message::{Answer, Message, Payment, parse_status_report};
use crate::harness::{READY_TIMEOUT, Workspace, build_clock, initialize_devnet, request_stop};

pub const VOTER_COUNT: usize = 4;
const TOKEN: &str = "0123456789abcdef0123456789abcdef";

/// A host of the bank, with its own state directory. The gateway runs on the first.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Host {
    First,
    Second,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sender {
    Gateway,
    Submit(Host),
    RustLibrary,
    PythonLibrary,
}

/// How one message is sent.
#[derive(Clone, Copy, Debug)]
pub struct SendOptions {
    pub timeout_s: u64,
    /// The error of the sender's clock, unless that is the gateway, whose clock is set at its start.
    pub clock_error_s: i64,
    /// The time after which a sender that is a process of its own gets SIGKILL.
    pub kill_delay: Option<Duration>,
}

impl Default for SendOptions {
    fn default() -> Self {
        Self { timeout_s: 60, clock_error_s: 0, kill_delay: None }
    }
}

/// Dropping it sends SIGKILL.
pub struct GatewayProcess {
    pub process: Child,
    pub url: String,
}

impl GatewayProcess {
    /// Lets the gateway move its write-ahead log into the database.
    pub fn stop_gracefully(mut self) {
        if self.process.try_wait().unwrap().is_none() {
            request_stop(&self.process);
            self.process.wait().unwrap();
        }
    }
}

impl Drop for GatewayProcess {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

pub struct Bank {
    pub devnet: Devnet,
    pub workspace: Workspace,
    program: PathBuf,
    /// The correct clock, which the nodes have.
    pub clock: ShiftedClock,
    /// An interpreter that can import the Python client.
    pub python: Option<PathBuf>,
    runtime: Runtime,
}

impl Bank {
    /// Has `program` write a cluster in its own formats, and starts it.
    pub fn create(program: &Path, start_ms: u64) -> Self {
        let workspace = Workspace::new();
        let clock = build_clock(&workspace, start_ms);
        let mut command = Command::new(program);
        command
            .args(["devnet", "--voters", &VOTER_COUNT.to_string(), "--directory"])
            .arg(workspace.get_path(""));
        clock.apply_to_command(&mut command);
        let _port_owner = initialize_devnet(&workspace, &mut command);

        let bank = Self::open(workspace, program, start_ms);
        let directory = bank.devnet.get_node(0).get_directory();
        meridel_keystore::create_private_file(&directory.join("gateway.token"), TOKEN.as_bytes()).unwrap();
        fs::write(directory.join("gateway.toml"), "listen = '127.0.0.1:0'\ntokens = ['gateway.token']\n")
            .unwrap();
        bank.write_client_configs();
        bank.start_nodes();
        bank
    }

    /// Starts no process.
    pub fn open(workspace: Workspace, program: &Path, start_ms: u64) -> Self {
        Self {
            devnet: Devnet::open(&workspace.get_path("")).unwrap(),
            clock: build_clock(&workspace, start_ms),
            workspace,
            program: program.into(),
            python: std::env::var_os("MERIDEL_TEST_PYTHON").map(PathBuf::from),
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .enable_all()
                .build()
                .unwrap(),
        }
    }

    /// Derives the configurations of the second host and of the libraries from `client.toml`.
    pub fn write_client_configs(&self) {
        let text = fs::read_to_string(self.get_path("client.toml")).unwrap();
        assert!(text.contains("client-state"), "{text}");
        for name in ["second", "rust", "python"] {
            let text = text.replace("client-state", &format!("{name}-state"));
            fs::write(self.get_path(&format!("{name}.toml")), text).unwrap();
        }
    }

    /// Returns a path in the bank's directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.devnet.get_node(0).get_directory().join(name)
    }

    pub fn get_state_directory(&self, host: Host) -> PathBuf {
        self.get_path(if host == Host::First { "client-state" } else { "second-state" })
    }

    pub fn get_date(&self) -> Date {
        Date::from_unix_ms(self.clock.get_unix_ms())
    }

    /// Restarts the nodes `duration_s` later.
    pub fn advance_clock(&mut self, duration_s: i64) {
        self.devnet.stop_all().unwrap();
        self.clock = self.clock.add_offset(duration_s);
        self.start_nodes();
    }

    /// Starts the nodes that are not running.
    pub fn start_nodes(&self) {
        self.devnet.check_processes().unwrap();
        if self.devnet.get_nodes().iter().all(|node| node.is_running()) {
            return;
        }
        self.devnet.get_nodes().iter().for_each(|node| node.set_clock(&self.clock));
        self.devnet.start_all(&self.program).unwrap();
        // Through the program itself, since the encoding of a node's status differs between versions.
        for node in self.devnet.get_nodes() {
            let (bank, timeout_s) = (node.get_bank(), READY_TIMEOUT.as_secs());
            let arguments =
                format!("node-status --config ../{bank}/client.toml --wait --timeout-s {timeout_s}");
            let output = self.build_command(&self.program, 0).args(arguments.split(' ')).output().unwrap();
            self.devnet.check_processes().unwrap();
            assert!(
                output.status.success(),
                "{}\n{}",
                describe_failure(&output),
                node.read_log_tail().unwrap()
            );
        }
    }

    fn build_command(&self, program: &Path, clock_error_s: i64) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.get_path("")).env_remove("MERIDEL_CLIENT_CONFIG").stdin(Stdio::null());
        self.clock.add_offset(clock_error_s).apply_to_command(&mut command);
        command
    }

    /// Runs a command in the bank's directory, expects success, and returns its JSON output.
    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> serde_json::Value {
        let output =
            self.build_command(&self.program, 0).args(arguments.split(' ')).arg("--json").output().unwrap();
        assert!(output.status.success(), "meridel {arguments}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Returns the log of a gateway that does not start.
    pub fn start_gateway(&self, clock_error_s: i64) -> Result<GatewayProcess, String> {
        self.spawn_gateway(&mut self.build_gateway_command(clock_error_s))
    }

    pub fn build_gateway_command(&self, clock_error_s: i64) -> Command {
        let mut command = self.build_command(&self.program, clock_error_s);
        command.args(["gateway", "--config", "gateway.toml"]).stdout(Stdio::piped());
        command
    }

    pub fn spawn_gateway(&self, command: &mut Command) -> Result<GatewayProcess, String> {
        let mut process =
            command.stderr(fs::File::create(self.get_path("gateway.log")).unwrap()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let gateway = GatewayProcess { process, url: line.trim().trim_start_matches("ready ").into() };
        if gateway.url.is_empty() { Err(self.read_gateway_log()) } else { Ok(gateway) }
    }

    pub fn read_gateway_log(&self) -> String {
        fs::read_to_string(self.get_path("gateway.log")).unwrap()
    }

    /// Returns one answer for each payment. `gateway_url` is needed only for that sender.
    pub fn send_message(
        &self,
        sender: Sender,
        gateway_url: &str,
        message: &Message,
        options: SendOptions,
    ) -> Vec<Answer> {
        let result = match sender {
            Sender::Gateway => {
                let url =
                    format!("{gateway_url}/v1/payments?format=pacs002&wait_ms={}", 1000 * options.timeout_s)
                        + if message.allows_similar { "&allow_similar=true" } else { "" };
                read_report(
                    call_gateway(&url, Some((message.get_content_type(), message.to_text().as_bytes()))),
                    message,
                )
            }
            Sender::Submit(host) => self.run_submit(host, message, options),
            Sender::RustLibrary => self.call_rust_library(message, options),
            Sender::PythonLibrary => self.call_python_library(message, options),
        };
        result.unwrap_or_else(|cause| vec![Answer::Unknown(cause); message.payments.len()])
    }

    fn run_submit(&self, host: Host, message: &Message, options: SendOptions) -> Result<Vec<Answer>, String> {
        let directory = tempfile::tempdir_in(self.workspace.get_path("")).unwrap();
        let (input_path, report_path) = (directory.path().join("payments"), directory.path().join("report"));
        fs::write(&input_path, message.to_text()).unwrap();
        let config = if host == Host::First { "client.toml" } else { "second.toml" };
        let mut command = self.build_command(&self.program, options.clock_error_s);
        command.args(["submit", "--config", config, "--timeout-s", &options.timeout_s.to_string()]);
        command.args(message.allows_similar.then_some("--allow-similar"));
        let output = run_process(command.arg(input_path).arg("--pacs002").arg(&report_path), options);
        let report = fs::read_to_string(report_path).unwrap_or_default();
        parse_status_report(&report, message.payments.len()).ok_or_else(|| describe_failure(&output))
    }

    fn open_client(&self, timeout: Duration) -> Client {
        let _context = self.runtime.enter();
        Client::from_config_file(&self.get_path("rust.toml")).unwrap().with_timeout(timeout)
    }

    fn call_rust_library(&self, message: &Message, options: SendOptions) -> Result<Vec<Answer>, String> {
        let client = self.open_client(Duration::from_secs(options.timeout_s));
        let transfers = message.payments.iter().map(Payment::to_transfer).collect();
        let expires_at_ms = self.clock.add_offset(options.clock_error_s).get_unix_ms() + DEFAULT_VALIDITY_MS;
        let batch =
            Batch { expires_at_ms, ..client.build_batch(&message.batch_id, message.date, false, transfers) };
        let signed = client.sign_batch(batch).unwrap();
        let receipt =
            self.runtime.block_on(client.submit_batch(&signed)).map_err(|error| error.to_string())?;
        let outcomes = match &receipt.entry.body {
            EntryBody::Batch { result: BatchResult::Executed(outcomes), .. } => &outcomes[..],
            _ => &[],
        };
        Ok(convert_outcomes(receipt.position, outcomes, message))
    }

    fn call_python_library(&self, message: &Message, options: SendOptions) -> Result<Vec<Answer>, String> {
        let mut command = self.build_command(self.python.as_ref().unwrap(), options.clock_error_s);
        command.args(["-c", include_str!("submit_batch.py"), "python.toml"]);
        command.args([message.to_text(), options.timeout_s.to_string()]);
        let addresses = self
            .devnet
            .get_nodes()
            .iter()
            .map(|node| node.read_config().unwrap().api.http_listen.to_string());
        let output = run_process(command.args(addresses), options);
        let (position, outcomes): (u64, Vec<Outcome>) =
            serde_json::from_slice(&output.stdout).map_err(|_| describe_failure(&output))?;
        Ok(convert_outcomes(position, &outcomes, message))
    }

    pub fn read_ledger_size(&self) -> u64 {
        self.runtime.block_on(self.open_client(READY_TIMEOUT).read_state(None, false)).unwrap().ledger.size
    }

    /// Returns every entry, and the bank's EUR balance after them.
    pub fn read_history(&self) -> (Vec<Entry>, i64) {
        let client = self.open_client(READY_TIMEOUT);
        self.runtime.block_on(async {
            let read = client.read_state(Some(client.get_bank()), false).await.unwrap();
            let (mut entries, mut reader) = (Vec::new(), client.read_history(0, read.ledger));
            while let Some(page) = reader.read_page().await.unwrap() {
                entries.extend(page.entries);
            }
            let account = read.accounts.iter().find(|account| account.currency.to_string() == "EUR");
            (entries, account.unwrap().balance)
        })
    }
}

fn run_process(command: &mut Command, options: SendOptions) -> Output {
    let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    if let Some(delay) = options.kill_delay {
        thread::sleep(delay);
        process.kill().unwrap();
    }
    process.wait_with_output().unwrap()
}

fn describe_failure(output: &Output) -> String {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!stderr.contains("panicked") && !stderr.contains("ModuleNotFoundError"), "{stderr}");
    format!("{}: {}", output.status, stderr.trim().lines().last().unwrap_or_default())
}

/// `outcomes` is empty for a conflict and for an expired batch.
fn convert_outcomes(position: u64, outcomes: &[Outcome], message: &Message) -> Vec<Answer> {
    let convert = |transfer_index| match outcomes.get(transfer_index) {
        Some(Outcome::Settled) => Answer::Settled { position, transfer_index },
        Some(Outcome::DuplicateUetr) => Answer::Duplicate,
        _ => Answer::NotSettledAt { position },
    };
    (0..message.payments.len()).map(convert).collect()
}

/// Posts `body`, which has a content type, or gets `url`. Returns the HTTP status and the body.
pub fn call_gateway(url: &str, body: Option<(&str, &[u8])>) -> Result<(u16, String), String> {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent = ureq::Agent::from(config.timeout_global(Some(READY_TIMEOUT)).build());
    let authorization = format!("Bearer {TOKEN}");
    let response = match body {
        Some((content_type, bytes)) => {
            let request = agent.post(url).header("authorization", authorization);
            request.content_type(content_type).send(bytes)
        }
        None => agent.get(url).header("authorization", authorization).call(),
    };
    response
        .and_then(|mut response| Ok((response.status().as_u16(), response.body_mut().read_to_string()?)))
        .map_err(|error| error.to_string())
}

/// Returns the HTTP status.
pub fn withdraw_payment(gateway_url: &str, batch_id: &str) -> u16 {
    let agent =
        ureq::Agent::from(ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build());
    let request = agent.delete(format!("{gateway_url}/v1/payments/{batch_id}"));
    request.header("authorization", format!("Bearer {TOKEN}")).call().unwrap().status().as_u16()
}

fn read_report(response: Result<(u16, String), String>, message: &Message) -> Result<Vec<Answer>, String> {
    let (status, body) = response?;
    parse_status_report(&body, message.payments.len()).ok_or(format!("HTTP {status}: {body}"))
}

/// Returns the gateway's report on a message that it has accepted. The error starts with the HTTP status, if any.
pub fn get_report(gateway_url: &str, message: &Message, wait_s: u64) -> Result<Vec<Answer>, String> {
    let url =
        format!("{gateway_url}/v1/payments/{}?format=pacs002&wait_ms={}", message.batch_id, 1000 * wait_s);
    read_report(call_gateway(&url, None), message)
}
