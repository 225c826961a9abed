//! A cluster of real nodes, and gateway processes for its banks.

use std::{
    env, fs,
    io::{BufRead, BufReader, Read},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use meridel_client::{Client, get_unix_ms};
use meridel_devnet::{Devnet, DevnetOptions, ShiftedClock};
use meridel_gateway::journal::Journal;
use meridel_types::{
    Approval, BankId, Batch, DAY_MS, Date, ErrorCode, MOTION_VERSION, Motion, MotionAction, Nonce, Receipt,
    SignedMotion, Transfer, Uetr, testing::get_euro,
};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(90);
pub const DAY_S: i64 = 86_400;
/// In cents.
pub const OPENING_BALANCE: i64 = 100_000_000_000;
pub const CONFIG: &str = "listen = '127.0.0.1:0'\ntokens = ['pay.token']\nread_tokens = ['read.token']\n";
pub const PAY_TOKEN: &str = "0123456789abcdef0123456789abcdef-pay";
pub const READ_TOKEN: &str = "0123456789abcdef0123456789abcdef-read";

pub struct Cluster {
    pub devnet: Devnet,
    /// The clock of the gateways that start from now on.
    pub clock: Option<ShiftedClock>,
    directory: TempDir,
}

impl Cluster {
    /// Starts no node.
    pub fn create() -> Self {
        Self::create_with(&DevnetOptions::with_voter_count(4))
    }

    pub fn create_with(options: &DevnetOptions) -> Self {
        let directory = TempDir::new().unwrap();
        let devnet = Devnet::create(directory.path(), options).unwrap();
        for node in devnet.get_nodes() {
            for (name, token) in [("pay.token", PAY_TOKEN), ("read.token", READ_TOKEN)] {
                meridel_keystore::create_private_file(&node.get_directory().join(name), token.as_bytes())
                    .unwrap();
            }
        }
        Self { devnet, clock: None, directory }
    }

    pub fn start() -> Self {
        let cluster = Self::create();
        cluster.start_nodes();
        cluster
    }

    /// Starts the nodes at 12:00 UTC on the day of `get_date`.
    pub fn start_at_noon() -> Self {
        let mut cluster = Self::create();
        cluster.clock = Some(ShiftedClock::build(cluster.directory.path()).unwrap());
        let noon_ms = get_date().get_start_ms() + DAY_MS / 2;
        cluster.advance_clock((noon_ms / 1000) as i64 - (get_unix_ms() / 1000) as i64);
        cluster
    }

    /// Restarts the nodes `duration_s` later.
    pub fn advance_clock(&mut self, duration_s: i64) {
        self.devnet.stop_all().unwrap();
        self.shift_gateway_clock(duration_s);
        self.devnet.get_nodes().iter().for_each(|node| node.set_clock(self.clock.as_ref().unwrap()));
        self.start_nodes();
    }

    pub fn shift_gateway_clock(&mut self, duration_s: i64) {
        self.clock = Some(self.clock.as_ref().unwrap().add_offset(duration_s));
    }

    pub fn delete_journal(&self) {
        fs::remove_dir_all(self.get_journal_path(0).parent().unwrap()).unwrap();
    }

    /// Pays through the library, which keeps no journal.
    pub fn submit_batch(&self, batch: Batch) -> Receipt {
        let (client, runtime) = (self.open_client(0), tokio::runtime::Runtime::new().unwrap());
        runtime.block_on(client.submit_batch(&client.sign_batch(batch).unwrap())).unwrap()
    }

    /// Returns the code with which the ledger refuses a library's `batch`, or `None` if it is ordered.
    pub fn find_refusal_code(&self, batch: Batch) -> Option<ErrorCode> {
        let (client, runtime) = (self.open_client(0), tokio::runtime::Runtime::new().unwrap());
        let error = runtime.block_on(client.submit_batch(&client.sign_batch(batch).unwrap())).err()?;
        Some(error.get_code().unwrap_or_else(|| panic!("{error}")))
    }

    pub fn get_ledger_size(&self) -> u64 {
        tokio::runtime::Runtime::new()
            .unwrap()
            .block_on(self.open_client(0).get_status())
            .unwrap()
            .ledger_size
    }

    pub fn pass_motion(&self, action: MotionAction) {
        let (client, runtime) = (self.open_client(0), tokio::runtime::Runtime::new().unwrap());
        let motion = Motion {
            version: MOTION_VERSION,
            chain_id: client.get_verifier().get_chain_id(),
            nonce: Nonce::generate(),
            expires_at_ms: runtime.block_on(client.get_status()).unwrap().ledger_time_ms + DAY_MS,
            note: String::new(),
            action,
        };
        let secrets = self.devnet.get_nodes().iter().map(|node| node.read_secrets().unwrap());
        let approvals = secrets
            .map(|secrets| Approval::new(secrets.bank, &secrets.governance_key, &motion.compute_digest()));
        let signed = SignedMotion { approvals: approvals.collect(), motion };
        runtime.block_on(client.submit_motion(&signed)).unwrap();
    }

    /// `source` and `target` are extensions of each node's data directory.
    pub fn copy_node_data(&self, source: &str, target: &str) {
        for path in self.devnet.get_nodes().iter().map(|node| node.get_data_directory()) {
            let _ = fs::remove_dir_all(path.with_extension(target));
            let mut command = std::process::Command::new("cp");
            assert!(
                command
                    .arg("-a")
                    .args([source, target].map(|name| path.with_extension(name)))
                    .status()
                    .unwrap()
                    .success()
            );
        }
    }

    pub fn start_halt(&self) {
        self.pass_motion(MotionAction::Exclude { bank: BankId::from_devnet_index(3) });
    }

    pub fn end_halt(&self) {
        self.pass_motion(MotionAction::WithdrawExclusion { bank: BankId::from_devnet_index(3) });
    }

    /// Turns ledger time back to the clock of the nodes.
    pub fn reset_time(&self, gateway: &Caller) {
        let find_time_ms = || gateway.get_path("/v1/status").to_json()["ledger_time_ms"].as_u64();
        let (from_ms, to_ms) = (find_time_ms().unwrap(), self.clock.as_ref().unwrap().get_unix_ms());
        self.pass_motion(MotionAction::ResetTime { from_ms, to_ms });
        wait_until(|| find_time_ms().is_some_and(|time_ms| time_ms < from_ms));
    }

    /// Lets a gateway prune its journal after each of two jumps of a year, and then resets ledger time.
    pub fn jump_twice_and_reset(&mut self) -> Gateway {
        let mut gateway = self.start_gateway(0);
        for day_count in [0, 365] {
            let mut payment = build_json(&format!("day-{day_count}"), &[(0, 1)]);
            payment["date"] = json!(get_later_date(day_count));
            assert_eq!(gateway.post_json("", &payment).status, 200);
            drop(gateway);
            self.advance_clock(365 * DAY_S);
            gateway = self.start_gateway(0);
            wait_until(|| gateway.get_path(&format!("/v1/payments/day-{day_count}")).status == 404);
        }
        self.advance_clock(-730 * DAY_S);
        self.reset_time(&gateway);
        gateway
    }

    /// Builds the batch of `build_json`, without an expiry. UETR number 0 stands for no UETR.
    pub fn build_batch(&self, batch_id: &str, transfers: &[(u64, u64)]) -> Batch {
        let build_transfer = |&(number, amount): &(u64, u64)| Transfer {
            creditor: BankId::from_devnet_index(1),
            currency: get_euro(),
            amount,
            reference: None,
            uetr: (number > 0).then(|| build_uetr(number)),
        };
        let transfers = transfers.iter().map(build_transfer).collect();
        let batch = self.open_client(0).build_batch(batch_id, get_date(), false, transfers);
        Batch { expires_at_ms: batch.get_window_ms().end, ..batch }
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

    /// Starts a gateway that keeps paying while `advance_clock` moves the nodes up to `lead_s` ahead.
    pub fn start_gateway_ahead(&mut self, lead_s: i64) -> Gateway {
        self.shift_gateway_clock(lead_s);
        let gateway = self.start_gateway(0);
        self.shift_gateway_clock(-lead_s);
        gateway
    }

    /// Moves ledger time `lead_s` ahead, and corrects the clocks again.
    pub fn advance_ledger_time(&mut self, lead_s: i64) {
        self.advance_clock(lead_s);
        self.pass_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes: 1 << 30 });
        self.advance_clock(-lead_s);
    }

    /// Returns the error output of a gateway that does not start.
    pub fn try_start_gateway(&self, index: usize, config: &str) -> Result<Gateway, String> {
        self.try_start_gateway_at(&self.devnet.get_node(index).get_directory().join("gateway.toml"), config)
    }

    pub fn try_start_gateway_at(&self, path: &Path, config: &str) -> Result<Gateway, String> {
        let log_path = path.with_extension("log");
        fs::write(path, config).unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        self.clock.iter().for_each(|clock| clock.apply_to_command(&mut command));
        let mut process = command
            .args(["gateway".as_ref(), "--config".as_ref(), path.as_os_str()])
            .stdout(Stdio::piped())
            .stderr(fs::File::create(&log_path).unwrap())
            .spawn()
            .unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let url = line.trim().strip_prefix("ready ").unwrap_or_default().to_owned();
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        let gateway =
            Gateway { process, log_path: log_path.clone(), caller: Caller { agent, url, token: PAY_TOKEN } };
        if gateway.url.is_empty() { Err(fs::read_to_string(log_path).unwrap()) } else { Ok(gateway) }
    }
}

/// Dropping it sends SIGKILL.
pub struct Gateway {
    process: Child,
    log_path: PathBuf,
    caller: Caller,
}

impl Gateway {
    pub fn get_config_path(&self) -> PathBuf {
        self.log_path.with_extension("toml")
    }

    pub fn get_process_id(&self) -> u32 {
        self.process.id()
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap()
    }

    /// Returns the causes if the reload fails.
    pub fn reload_credentials(&self) -> Result<(), String> {
        let reload = meridel_api::request_reload(self.process.id(), TIMEOUT);
        tokio::runtime::Runtime::new().unwrap().block_on(reload).map_err(|error| error.to_string())
    }

    /// Waits until the gateway has failed, and returns its error output.
    pub fn wait_for_failure(mut self) -> String {
        wait_until(|| self.process.try_wait().unwrap().is_some());
        assert_eq!(self.process.wait().unwrap().code(), Some(1));
        fs::read_to_string(&self.log_path).unwrap()
    }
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

    /// Returns for each transaction of a pacs.002 its reason code, else its status.
    pub fn list_codes(&self) -> Vec<String> {
        let find_code = |text: &str| {
            let part = Self { status: self.status, text: text.into() };
            [part.list_elements("Cd"), part.list_elements("TxSts")].concat()[0].to_owned()
        };
        self.text.split("<TxInfAndSts>").skip(1).map(find_code).collect()
    }

    /// DU01 and DU03 do not say that the known payment has settled, so their text must.
    #[track_caller]
    pub fn assert_names_settled(&self, codes: &[&str], position: u64) {
        let text = self.list_elements("AddtlInf").concat();
        let names_position = text.contains(&format!("settled at position {position}"));
        assert!(self.status == 409 && self.list_codes() == codes && names_position, "{self:?}");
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

    /// For a gateway that is reconnecting after an outage.
    pub fn post_until_available(&self, text: &str) -> Answer {
        let mut answer = None;
        wait_until(|| answer.insert(self.post_xml("", text)).status != 503);
        answer.unwrap()
    }

    pub fn withdraw_payment(&self, batch_id: &str) -> Answer {
        let request = self.agent.delete(format!("{}/v1/payments/{batch_id}", self.url));
        let mut response = request.header("authorization", format!("Bearer {}", self.token)).call().unwrap();
        Answer { status: response.status().as_u16(), text: response.body_mut().read_to_string().unwrap() }
    }

    /// Repeats a withdrawal until its status is final, and returns that.
    pub fn confirm_withdrawal(&self, batch_id: &str) -> u16 {
        let mut status = None;
        wait_until(|| *status.insert(self.withdraw_payment(batch_id).status) != 503);
        status.unwrap()
    }

    /// `series` is a name without its prefix, with its labels.
    pub fn get_metric(&self, series: &str) -> f64 {
        let (text, prefix) = (self.get_path("/metrics").text, format!("meridel_gateway_{series} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)).expect(&text).parse().unwrap()
    }

    pub fn get_euro_balance(&self) -> i64 {
        let balances = self.get_path("/v1/balances").to_json();
        let account =
            balances["accounts"].as_array().unwrap().iter().find(|account| account["currency"] == "EUR");
        account.unwrap()["balance"].as_i64().unwrap()
    }

    /// Waits for the check of the payment, which must hold it behind an earlier one.
    #[track_caller]
    pub fn assert_behind_barrier(&self, batch_id: &str) {
        let get_report = || self.get_path(&format!("/v1/payments/{batch_id}"));
        let is_behind = |report: &Answer| report.text.contains("an earlier payment of its priority");
        let mut report = get_report();
        wait_until(|| {
            report = get_report();
            report.status != 202 || is_behind(&report)
        });
        assert!(is_behind(&report), "{report:?}");
    }

    #[track_caller]
    pub fn assert_waits_for_ledger_time(&self, batch_id: &str) {
        wait_until(|| {
            let report = self.get_path(&format!("/v1/payments/{batch_id}"));
            assert_eq!(report.status, 202, "{report:?}");
            report.text.contains("ahead of this machine's clock")
        });
    }

    /// Waits until the payment has settled, and returns its position.
    #[track_caller]
    pub fn wait_for_position(&self, batch_id: &str) -> u64 {
        let report = self.get_path(&format!("/v1/payments/{batch_id}?wait_ms=90000")).to_json();
        assert_eq!(report["status"], "settled", "{report}");
        report["position"].as_u64().unwrap()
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

/// Builds a payment to B002ZZT0 from pairs of UETR number, or 0 for none, and cents.
pub fn build_json(batch_id: &str, transfers: &[(u64, u64)]) -> Value {
    let build_transfer = |&(number, amount): &(u64, u64)| json!({ "creditor": "b002zzt0xxx", "currency": "EUR", "amount": amount, "uetr": (number > 0).then(|| build_uetr(number)) });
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

pub fn get_later_date(day_count: i16) -> Date {
    Date(get_date().0.saturating_add_signed(day_count))
}

/// Returns a message of `build_pacs` whose `CreDtTm` is `day_count` days later.
pub fn change_creation_date(message: &str, day_count: i16) -> String {
    message.replace(&format!("<CreDtTm>{}", get_date()), &format!("<CreDtTm>{}", get_later_date(day_count)))
}

/// Returns a message of `build_pacs` with `elements` after each amount.
pub fn add_elements(message: &str, elements: &str) -> String {
    message.replace("</IntrBkSttlmAmt>", &format!("</IntrBkSttlmAmt>{elements}"))
}

/// Builds a pacs.008 without UETRs from pairs of `TxId` number and euros.
pub fn build_pacs_without_uetrs(message_id: &str, transfers: &[(u64, u64)]) -> String {
    build_pacs("pacs.008", message_id, transfers)
        .replace("UETR>00000000-0000-4000-8000-", "TxId>")
        .replace("UETR>", "TxId>")
}

pub fn format_value_date(day_count: i16) -> String {
    format!("<IntrBkSttlmDt>{}</IntrBkSttlmDt>", get_later_date(day_count))
}

/// Builds a pacs.009 of `build_pacs` with one transfer, whose value date is `day_count` days later.
pub fn build_dated(message_id: &str, uetr_number: u64, amount: u64, day_count: i16) -> String {
    add_elements(&build_pacs("pacs.009", message_id, &[(uetr_number, amount)]), &format_value_date(day_count))
}
