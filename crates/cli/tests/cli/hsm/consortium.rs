//! Banks that hold their voting, payment and governance keys in SoftHSM, each in a token of its own.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use meridel_devnet::Devnet;
use meridel_keystore::create_private_file;
use serde_json::Value;

use crate::{
    harness::{READY_TIMEOUT, Workspace, get_bank, get_config, wait_until},
    lifecycle::ChildGuard,
};

pub const SOFTHSM_MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";
pub const PIN: &str = "pin-73915046";
const GATEWAY_TOKEN: &str = "0123456789abcdef0123456789abcdef";
pub const HSM_ROLES: [&str; 3] = ["voting", "payment", "governance"];

/// Returns a workspace with a SoftHSM configuration, and the PIN in the file `pin`.
pub fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    let token_directory = workspace.get_path("tokens");
    fs::create_dir(&token_directory).unwrap();
    workspace.write_file("softhsm2.conf", format!("directories.tokendir = {}\n", token_directory.display()));
    create_private_file(&workspace.get_path("pin"), format!("{PIN}\n").as_bytes()).unwrap();
    workspace
}

/// Returns the directory of the new token.
pub fn create_token(workspace: &Workspace, label: &str) -> PathBuf {
    let list_tokens =
        || fs::read_dir(workspace.get_path("tokens")).unwrap().map(|entry| entry.unwrap().path());
    let old_tokens: Vec<_> = list_tokens().collect();
    let output = Command::new("softhsm2-util")
        .args(["--init-token", "--free", "--label", label, "--pin", PIN, "--so-pin", "00000000"])
        .env("SOFTHSM2_CONF", workspace.get_path("softhsm2.conf"))
        .output()
        .expect("softhsm2-util is missing; ./test installs Debian's softhsm2");
    assert!(output.status.success(), "{output:?}");
    list_tokens().find(|path| !old_tokens.contains(path)).unwrap()
}

/// Builds `faulty.so`, which injects the fault that the file `fault` names.
pub fn build_faulty_module(workspace: &Workspace) {
    let status = Command::new("cc")
        .args(["-shared", "-fPIC", &format!("-DREAL_MODULE={SOFTHSM_MODULE:?}")])
        .arg(format!("-DFAULT_PATH={:?}", workspace.get_path("fault")))
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cli/hsm/faulty_module.c"))
        .args(["-ldl", "-o"])
        .arg(workspace.get_path("faulty.so"))
        .status();
    assert!(status.unwrap().success());
}

pub struct HsmConsortium {
    nodes: Vec<Option<ChildGuard>>,
    /// Never started. It reserves the ports.
    reservation: (Devnet, Workspace),
    /// The directories of the voting and payment tokens of bank 0, which alone uses `faulty.so`.
    pub token_directories: Vec<PathBuf>,
    pub workspace: Workspace,
}

impl HsmConsortium {
    /// Carries out the key ceremony of docs/operations.md, and starts no node.
    pub fn create(bank_count: usize) -> Self {
        let (workspace, port_workspace) = (create_workspace(), Workspace::new());
        let reserved = port_workspace.create_cluster(bank_count);
        build_faulty_module(&workspace);
        let (mut accounts, mut members, mut token_directories) =
            ("bank,currency,balance,credit_limit\n".to_string(), String::new(), Vec::new());
        for (index, node) in reserved.get_nodes().iter().enumerate() {
            let (bank, port) =
                (get_bank(index), node.get_member().addresses.peer.rsplit_once(':').unwrap().1);
            token_directories
                .extend(HSM_ROLES.map(|role| create_token(&workspace, &format!("{bank}-{role}"))));
            workspace.run_json(&format!(
                "keys generate --bank {bank} --directory banks/{bank} --host localhost --base-port {port} {}",
                format_hsm_options(index, &HSM_ROLES)
            ));
            accounts += &format!("{bank},EUR,1000000.00,0\n");
            members += &format!(" banks/{bank}/member.json");
        }
        token_directories.truncate(2);
        workspace.write_file("accounts.csv", accounts);
        let genesis = workspace.run_json(&format!(
            "genesis create --name test --accounts accounts.csv --output genesis.json {members}"
        ));
        for bank in (0..bank_count).map(get_bank) {
            let fingerprint = genesis["fingerprint"].as_str().unwrap();
            workspace.run_json(&format!(
                "init --directory banks/{bank} --genesis genesis.json --fingerprint {fingerprint}"
            ));
        }
        let nodes = (0..bank_count).map(|_| None).collect();
        Self { nodes, reservation: (reserved, port_workspace), token_directories, workspace }
    }

    fn spawn_service(&self, arguments: &str, log_name: &str) -> ChildGuard {
        let log =
            fs::File::options().create(true).append(true).open(self.workspace.get_path(log_name)).unwrap();
        ChildGuard(
            self.workspace.build_command(arguments).stdout(Stdio::piped()).stderr(log).spawn().unwrap(),
        )
    }

    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index] = None;
    }

    /// Kills the node first if it runs.
    pub fn start_node(&mut self, index: usize) {
        self.kill_node(index);
        let arguments = format!("node --config banks/{}/node.toml", get_bank(index));
        self.nodes[index] = Some(self.spawn_service(&arguments, &format!("node-{index}.log")));
    }

    pub fn start_all(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.start_node(index));
    }

    /// Sends SIGTERM, and expects a clean exit.
    pub fn stop_node(&mut self, index: usize) {
        let mut node = self.nodes[index].take().unwrap();
        rustix::process::kill_process(
            rustix::process::Pid::from_child(&node.0),
            rustix::process::Signal::TERM,
        )
        .unwrap();
        wait_until(|| node.0.try_wait().unwrap().is_some());
        assert!(node.0.wait().unwrap().success());
    }

    /// Returns the node's status once `condition` holds for it.
    #[track_caller]
    pub fn wait_for_status(&self, index: usize, condition: impl Fn(&Value) -> bool) -> Value {
        let mut status = Value::Null;
        wait_until(|| {
            let output = self
                .workspace
                .run_command(&format!("node-status {} --timeout-s 5 --json", get_config(index)));
            status = serde_json::from_slice(&output.stdout).unwrap();
            output.status.success() && condition(&status)
        });
        status
    }

    #[track_caller]
    pub fn wait_for_state(&self, index: usize, state: &str) -> Value {
        self.wait_for_status(index, |status| status["state"] == state)
    }

    #[track_caller]
    pub fn wait_for_log(&self, log_name: &str, text: &str) {
        wait_until(|| self.workspace.read_file(log_name).contains(text));
    }

    pub fn fetch_metrics(&self, index: usize) -> String {
        let address = &self.reservation.0.get_node(index).get_member().addresses.http;
        let mut response = build_agent().get(format!("http://{address}/metrics")).call().unwrap();
        response.body_mut().read_to_string().unwrap()
    }

    /// Starts the gateway of bank 0.
    pub fn start_gateway(&self) -> Gateway {
        let directory = format!("banks/{}", get_bank(0));
        let token_path = self.workspace.get_path(&format!("{directory}/gateway.token"));
        if !token_path.exists() {
            create_private_file(&token_path, GATEWAY_TOKEN.as_bytes()).unwrap();
        }
        let config_path = format!("{directory}/gateway.toml");
        self.workspace.write_file(&config_path, "listen = '127.0.0.1:0'\ntokens = ['gateway.token']\n");
        let mut process = self.spawn_service(&format!("gateway --config {config_path}"), "gateway.log");
        let line = BufReader::new(process.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let url = format!("{}/v1/payments?date={}", line.trim_start_matches("ready "), self.workspace.date);
        Gateway { _process: process, url }
    }

    /// Checks every file outside the tokens, except the PIN file.
    pub fn assert_pin_is_in_no_file(&self) {
        let output = Command::new("grep")
            .args(["--recursive", "--files-with-matches", "--exclude-dir=tokens", PIN, "."])
            .current_dir(self.workspace.get_path(""))
            .output();
        assert_eq!(String::from_utf8(output.unwrap().stdout).unwrap(), "./pin\n");
    }
}

pub fn format_hsm_options(index: usize, roles: &[&str]) -> String {
    let module = if index == 0 { "faulty.so" } else { SOFTHSM_MODULE };
    let keys = roles.iter().map(|role| format!(" --hsm-key {role}:{}-{role}:pin", get_bank(index)));
    format!("--hsm-module {module}{}", keys.collect::<String>())
}

fn build_agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).timeout_global(Some(READY_TIMEOUT)).build().into()
}

pub struct Gateway {
    _process: ChildGuard,
    url: String,
}

impl Gateway {
    /// Returns whether the gateway confirms the withdrawal.
    pub fn withdraw_payment(&self, batch_id: &str) -> bool {
        let request = build_agent().delete(format!("{}/{batch_id}", self.url.split_once('?').unwrap().0));
        request.header("authorization", format!("Bearer {GATEWAY_TOKEN}")).call().is_ok()
    }

    pub fn get_json(&self, path: &str) -> Value {
        let request = build_agent().get(format!("{}{path}", self.url.split_once("/v1/").unwrap().0));
        let mut response = request.header("authorization", format!("Bearer {GATEWAY_TOKEN}")).call().unwrap();
        serde_json::from_str(&response.body_mut().read_to_string().unwrap()).unwrap()
    }

    pub fn is_healthy(&self) -> bool {
        build_agent().get(format!("{}/healthz", self.url.split_once("/v1/").unwrap().0)).call().is_ok()
    }

    /// Sends a payment whose value date has passed, and returns the HTTP status.
    pub fn post_late_payment(&self) -> u16 {
        let request = build_agent().post(format!("{}&batch_id=late&wait_ms=5000", self.url));
        let response = (request.config().http_status_as_error(false).build())
            .header("authorization", format!("Bearer {GATEWAY_TOKEN}"))
            .content_type("text/csv")
            .send("creditor,currency,amount,value_date\nB002ZZT0,EUR,10.00,2020-01-02\n");
        response.unwrap().status().as_u16()
    }

    /// Pays 10.00 EUR to bank 1, and returns the payment's status.
    pub fn post_payment(&self, batch_id: &str, wait_ms: u64) -> Value {
        self.post_dated_payment(batch_id, self.url.split_once("date=").unwrap().1, wait_ms)
    }

    pub fn post_dated_payment(&self, batch_id: &str, date: &str, wait_ms: u64) -> Value {
        let url = self.url.split_once('?').unwrap().0;
        let mut response = build_agent()
            .post(format!("{url}?date={date}&batch_id={batch_id}&wait_ms={wait_ms}"))
            .config()
            .http_status_as_error(false)
            .build()
            .header("authorization", format!("Bearer {GATEWAY_TOKEN}"))
            .content_type("text/csv")
            .send("creditor,currency,amount\nB002ZZT0,EUR,10.00\n")
            .unwrap();
        let mut report: Value = serde_json::from_str(&response.body_mut().read_to_string().unwrap()).unwrap();
        assert!(response.status().is_success() || report["code"] == "expired", "{report}");
        report["status"].take()
    }
}
