//! A cluster of real nodes, and gateway processes for its banks.

use std::{
    env, fs,
    io::{BufRead, BufReader, Read},
    path::PathBuf,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use meridel_client::{Client, get_unix_ms};
use meridel_devnet::{Devnet, DevnetOptions};
use meridel_gateway::journal::Journal;
use meridel_types::{Date, Uetr};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(90);
/// In cents.
pub const OPENING_BALANCE: i64 = 100_000_000_000;
pub const CONFIG: &str = "listen = '127.0.0.1:0'\ntokens = ['pay.token']\nread_tokens = ['read.token']\n";
const PAY_TOKEN: &str = "0123456789abcdef0123456789abcdef-pay";
pub const READ_TOKEN: &str = "0123456789abcdef0123456789abcdef-read";

pub struct Cluster {
    pub devnet: Devnet,
    _directory: TempDir,
}

impl Cluster {
    /// Starts no node.
    pub fn create() -> Self {
        let directory = TempDir::new().unwrap();
        let devnet = Devnet::create(directory.path(), &DevnetOptions::with_voter_count(4)).unwrap();
        for node in devnet.get_nodes() {
            for (name, token) in [("pay.token", PAY_TOKEN), ("read.token", READ_TOKEN)] {
                meridel_keystore::create_private_file(&node.get_directory().join(name), token.as_bytes())
                    .unwrap();
            }
        }
        Self { devnet, _directory: directory }
    }

    pub fn start() -> Self {
        let cluster = Self::create();
        cluster.start_nodes();
        cluster
    }

    pub fn start_nodes(&self) {
        self.devnet.start_all(&env::current_exe().unwrap()).unwrap();
        self.devnet.wait_until_ready(TIMEOUT).unwrap();
    }

    pub fn get_journal_path(&self, index: usize) -> PathBuf {
        Journal::get_path(&self.open_client(index)).unwrap()
    }

    pub fn open_client(&self, index: usize) -> Client {
        Client::from_config_file(&self.devnet.get_node(index).get_client_config_path())
            .unwrap()
            .with_timeout(TIMEOUT)
    }

    pub fn start_gateway(&self, index: usize) -> Gateway {
        self.try_start_gateway(index, CONFIG).unwrap()
    }

    /// Returns the error output of a gateway that does not start.
    pub fn try_start_gateway(&self, index: usize, config: &str) -> Result<Gateway, String> {
        let path = self.devnet.get_node(index).get_directory().join("gateway.toml");
        let log_path = path.with_extension("log");
        fs::write(&path, config).unwrap();
        let mut process = Command::new(env::current_exe().unwrap())
            .args(["gateway".as_ref(), "--config".as_ref(), path.as_os_str()])
            .stdout(Stdio::piped())
            .stderr(fs::File::create(&log_path).unwrap())
            .spawn()
            .unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let url = line.trim().strip_prefix("ready ").unwrap_or_default().to_owned();
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        let gateway = Gateway { process, caller: Caller { agent, url, token: PAY_TOKEN } };
        if gateway.url.is_empty() { Err(fs::read_to_string(log_path).unwrap()) } else { Ok(gateway) }
    }
}

/// Dropping it sends SIGKILL.
pub struct Gateway {
    process: Child,
    caller: Caller,
}

impl std::ops::Deref for Gateway {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.caller
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

#[derive(Clone)]
pub struct Caller {
    pub agent: ureq::Agent,
    pub url: String,
    pub token: &'static str,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub text: String,
}

impl Answer {
    pub fn to_json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap()
    }

    pub fn to_error(&self) -> (u16, String) {
        (self.status, self.to_json()["code"].as_str().unwrap_or(&self.text).into())
    }

    /// Returns the text of each XML element called `name`.
    pub fn list_elements(&self, name: &str) -> Vec<&str> {
        self.text.split(&format!("<{name}>")).skip(1).map(|rest| rest.split('<').next().unwrap()).collect()
    }
}

impl Caller {
    /// `body` is a content type and a text. Returns `None` if the connection fails.
    pub fn try_call(&self, target: &str, body: Option<(&str, &str)>) -> Option<Answer> {
        let (url, authorization) = (format!("{}{target}", self.url), format!("Bearer {}", self.token));
        let mut response = match body {
            Some((content_type, text)) => self
                .agent
                .post(url)
                .header("authorization", authorization)
                .content_type(content_type)
                .send(text),
            None => self.agent.get(url).header("authorization", authorization).call(),
        }
        .ok()?;
        let mut text = String::new();
        response.body_mut().as_reader().read_to_string(&mut text).ok()?;
        Some(Answer { status: response.status().as_u16(), text })
    }

    pub fn get_path(&self, target: &str) -> Answer {
        self.try_call(target, None).unwrap()
    }

    pub fn post_payment(&self, query: &str, content_type: &str, text: &str) -> Answer {
        self.try_call(&format!("/v1/payments?{query}"), Some((content_type, text))).unwrap()
    }

    pub fn post_json(&self, query: &str, payment: &Value) -> Answer {
        self.post_payment(query, "application/json", &payment.to_string())
    }

    pub fn post_xml(&self, query: &str, text: &str) -> Answer {
        self.post_payment(query, "application/xml", text)
    }

    pub fn get_euro_balance(&self) -> i64 {
        let balances = self.get_path("/v1/balances").to_json();
        let account =
            balances["accounts"].as_array().unwrap().iter().find(|account| account["currency"] == "EUR");
        account.unwrap()["balance"].as_i64().unwrap()
    }

    pub fn wait_for_empty_backlog(&self) {
        wait_until(|| self.get_path("/v1/backlog").to_json()["pending_payments"] == 0);
    }
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out");
        thread::sleep(Duration::from_millis(2));
    }
}

/// The same in the whole test run, also across midnight.
pub fn get_date() -> Date {
    static DATE: std::sync::OnceLock<Date> = std::sync::OnceLock::new();
    *DATE.get_or_init(|| Date::from_unix_ms(get_unix_ms()))
}

pub fn build_uetr(number: u64) -> Uetr {
    format!("00000000-0000-4000-8000-{number:012x}").parse().unwrap()
}

/// Builds a payment to B002ZZT0 from pairs of UETR number and cents.
pub fn build_json(batch_id: &str, transfers: &[(u64, u64)]) -> Value {
    let build_transfer = |&(number, amount): &(u64, u64)| json!({ "creditor": "b002zzt0xxx", "currency": "EUR", "amount": amount, "uetr": build_uetr(number) });
    json!({ "batch_id": batch_id, "date": get_date(), "transfers": Vec::from_iter(transfers.iter().map(build_transfer)) })
}

/// Builds a message from B001ZZT0 to B002ZZT0 from pairs of UETR number and euros.
pub fn build_pacs(family: &str, message_id: &str, transfers: &[(u64, u64)]) -> String {
    let body = if family == "pacs.009" { "FICdtTrf" } else { "FIToFICstmrCdtTrf" };
    let build_transaction = |&(number, amount): &(u64, u64)| {
        format!(
            "<CdtTrfTxInf><PmtId><EndToEndId>E&amp;{number}</EndToEndId><UETR>{}</UETR></PmtId>\
             <IntrBkSttlmAmt Ccy='EUR'>{amount}.00</IntrBkSttlmAmt>\
             <InstgAgt><FinInstnId><BICFI>B001ZZT0</BICFI></FinInstnId></InstgAgt>\
             <InstdAgt><FinInstnId><BICFI>B002ZZT0XXX</BICFI></FinInstnId></InstdAgt></CdtTrfTxInf>",
            build_uetr(number)
        )
    };
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{family}.001.08'><{body}><GrpHdr><MsgId>{message_id}</MsgId>\
         <CreDtTm>{}T09:00:00Z</CreDtTm><NbOfTxs>{}</NbOfTxs></GrpHdr>{}</{body}></Document>",
        get_date(),
        transfers.len(),
        String::from_iter(transfers.iter().map(build_transaction)),
    )
}
