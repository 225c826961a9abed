//! A member without a node, with its gateway, its two journals and a library. One seed owns it.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Output, Stdio},
    time::Duration,
};

use meridel_iso20022::format_amount;
use meridel_types::{BankId, Nonce};
use serde_json::Value;

use super::{
    cluster::Cluster,
    operation::{OPENING_BALANCE, Response, TOKEN_DAILY_LIMIT, TOKEN_TRANSFER_LIMIT},
    relay::Relay,
};
use crate::{
    harness::{READY_TIMEOUT, get_bank},
    payment_safety::{
        bank::{GatewayProcess, Host},
        journal_damage::{Damage, apply_damage, delete_directory},
    },
};

pub const TOKEN: &str = "0123456789abcdef0123456789abcdef";
pub const LIMITED_TOKEN: &str = "fedcba9876543210fedcba9876543210";

/// The first host reaches the nodes through `relay`. The second host and the library reach them directly.
pub struct Debtor {
    gateway: Option<GatewayProcess>,
    pub bank: BankId,
    pub relay: Relay,
    /// Replaces the timeout of the next `POST` or `DELETE`.
    pub interruption: Option<Duration>,
    pub directory: PathBuf,
}

pub fn get_host_name(host: Host) -> &'static str {
    if host == Host::First { "first" } else { "second" }
}

impl Debtor {
    pub fn register(cluster: &Cluster, index: usize) -> Self {
        let bank = get_bank(100 + index);
        cluster.workspace.run_text(&format!("keys generate --bank {bank} --directory {bank} --no-node"));
        cluster.pass_motion(&format!("register {bank}/member.json"));
        cluster.pass_motion(&format!("fund {bank} EUR {}", format_amount(OPENING_BALANCE, 2)));
        cluster.pass_motion(&format!("fund {bank} USD 1.00"));

        let directory = cluster.workspace.get_path(&bank.to_string());
        let relay = Relay::start(&cluster.runtime, &cluster.list_stream_addresses());
        for name in ["first", "second", "library"] {
            let mut text = format!(
                "genesis = '../genesis.json'\nbank = '{bank}'\npayment_key = 'keys/payment.key'\n\
                 access_key = 'keys/access.key'\nstate_directory = '{name}-state'\n"
            );
            for (index, address) in relay.addresses.iter().enumerate().filter(|_| name == "first") {
                text += &format!("[[nodes]]\nbank = '{}'\nstream = '{address}'\n", get_bank(index));
            }
            fs::write(directory.join(format!("{name}.toml")), text).unwrap();
        }
        for (name, token) in [("gateway.token", TOKEN), ("limited.token", LIMITED_TOKEN)] {
            meridel_keystore::create_private_file(&directory.join(name), token.as_bytes()).unwrap();
        }
        let config = format!(
            "listen = '127.0.0.1:0'\nclient = 'first.toml'\ntokens = ['gateway.token', 'limited.token']\n\
             [limits.'limited.token']\ntransfer_amount = {{ EUR = {TOKEN_TRANSFER_LIMIT} }}\n\
             daily_amount = {{ EUR = {TOKEN_DAILY_LIMIT} }}\n"
        );
        fs::write(directory.join("gateway.toml"), config).unwrap();
        Self { gateway: None, bank, relay, interruption: None, directory }
    }

    pub fn run_command(&self, cluster: &Cluster, arguments: &str) -> Output {
        cluster.build_bank_command(&self.directory).args(arguments.split_whitespace()).output().unwrap()
    }

    /// Runs a command that must succeed.
    pub fn require_command(&self, cluster: &Cluster, arguments: &str) -> Response {
        let output = self.run_command(cluster, arguments);
        if output.status.success() {
            return Response::Done;
        }
        Response::Failed(format!("meridel {arguments}: {}", String::from_utf8_lossy(&output.stderr)))
    }

    /// Starts the gateway unless it runs, and returns its URL.
    pub fn require_gateway(&mut self, cluster: &Cluster) -> String {
        let log_path = self.directory.join("gateway.log");
        let gateway = self.gateway.get_or_insert_with(|| {
            let mut command = cluster.build_bank_command(&self.directory);
            command.args(["gateway", "--config", "gateway.toml"]).stdout(Stdio::piped());
            let mut process = command.stderr(File::create(&log_path).unwrap()).spawn().unwrap();
            let mut line = String::new();
            BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
            GatewayProcess { process, url: line.trim().trim_start_matches("ready ").into() }
        });
        let is_running = !gateway.url.is_empty() && gateway.process.try_wait().unwrap().is_none();
        assert!(is_running, "the gateway has exited: {}", fs::read_to_string(log_path).unwrap());
        gateway.url.clone()
    }

    pub fn kill_gateway(&mut self) {
        if let Some(mut gateway) = self.gateway.take() {
            let read_log = || fs::read_to_string(self.directory.join("gateway.log")).unwrap();
            assert!(gateway.process.try_wait().unwrap().is_none(), "the gateway has exited: {}", read_log());
        }
    }

    pub fn write_backup(&mut self, cluster: &Cluster) -> Response {
        self.require_gateway(cluster);
        delete_directory(&self.directory.join("first-state.backup"));
        self.require_command(cluster, "gateway --config gateway.toml backup first-state.backup")
    }

    /// Without a backup, `Damage::RestoreBackup` deletes the journal.
    pub fn replace_journal(&mut self, host: Host, damage: Damage) {
        if host == Host::First {
            self.kill_gateway();
        }
        let state_directory = self.directory.join(format!("{}-state", get_host_name(host)));
        apply_damage(damage, &state_directory, &[], &mut rand::SeedableRng::seed_from_u64(0));
    }

    pub fn replace_payment_key(&self, cluster: &Cluster) {
        let (bank, name) = (self.bank, Nonce::generate());
        cluster.workspace.run_text(&format!(
            "keys rotate --bank {bank} --role payment --genesis genesis.json --key-output {bank}/keys/{name}.key \
             --public-output {name}.json"
        ));
        cluster.pass_motion(&format!("replace-key {name}.json"));
        let key_directory = self.directory.join("keys");
        fs::rename(key_directory.join(format!("{name}.key")), key_directory.join("payment.key")).unwrap();
    }

    /// Returns the status and the JSON body. The gateway is killed if it does not answer within `timeout`,
    /// so that no request takes effect after its step.
    pub fn call_gateway(
        &mut self,
        cluster: &Cluster,
        builder: ureq::http::request::Builder,
        path: &str,
        body: String,
        timeout: Duration,
    ) -> Result<(u16, Value), String> {
        let mut builder = builder.uri(self.require_gateway(cluster) + path);
        if builder.headers_ref().is_some_and(|headers| !headers.contains_key("authorization")) {
            builder = builder.header("authorization", format!("Bearer {TOKEN}"));
        }
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = ureq::Agent::from(config.timeout_global(Some(timeout)).build());
        let result = agent.run(builder.body(body).unwrap()).and_then(|mut response| {
            let text = response.body_mut().read_to_string()?;
            Ok((response.status().as_u16(), serde_json::from_str(&text).unwrap_or_default()))
        });
        result.map_err(|error| {
            self.kill_gateway();
            format!("{error}, so the gateway is killed")
        })
    }

    /// Returns null unless the status is 200.
    pub fn get_json(&mut self, cluster: &Cluster, path: &str) -> Value {
        match self.call_gateway(cluster, ureq::http::Request::builder(), path, String::new(), READY_TIMEOUT) {
            Ok((200, body)) => body,
            _ => Value::Null,
        }
    }
}
