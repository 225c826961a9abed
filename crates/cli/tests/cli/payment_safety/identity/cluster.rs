//! Four nodes that several debtors share, their clocks and motions, and the counterparty.

use std::{
    env,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use meridel_client::Client;
use meridel_devnet::{Devnet, ShiftedClock};
use meridel_types::{
    BankId, Batch, DEFAULT_VALIDITY_MS, Date, Entry, LedgerCommitment, Nonce, TradeTerms, Transfer,
};
use tokio::runtime::Runtime;

use super::instruction::get_counterparty;
use crate::harness::{PROGRAM, READY_TIMEOUT, Workspace, build_clock, get_config, initialize_devnet};

/// 2030-03-01T08:00:00Z, so that no run crosses midnight.
pub const START_MS: u64 = 1_898_582_400_000;
const DAY_S: i64 = 86_400;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ClusterEvent {
    Start,
    /// Every process is killed, and starts again that much later.
    AdvanceDays(u16),
    /// The nodes restart with clocks that are ahead. The banks' clocks stay correct.
    LeadDays(u16),
    /// The nodes restart with correct clocks, and `reset-time` passes.
    ResetTime,
}

pub struct Cluster {
    counterparty: Client,
    pub runtime: Runtime,
    devnet: Devnet,
    /// Its commands have the nodes' clock.
    pub workspace: Workspace,
    pub bank_clock: ShiftedClock,
}

impl Cluster {
    pub fn start() -> Self {
        let mut workspace = Workspace::new();
        let bank_clock = build_clock(&workspace, START_MS);
        workspace.program = env::var_os("MERIDEL_TEST_OLD_PROGRAM").map_or_else(get_program, PathBuf::from);
        workspace.clock = Some(bank_clock.clone());
        let mut command = workspace.build_command("devnet --voters 4 --directory .");
        let devnet = initialize_devnet(&workspace, &mut command);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let counterparty = open_client(&runtime, &devnet.get_node(1).get_client_config_path());
        let cluster = Self { counterparty, runtime, devnet, workspace, bank_clock };
        cluster.start_nodes();
        cluster.pass_motion(&format!("fund {} EUR 9000000000000000.00", get_counterparty()));
        cluster
    }

    fn get_node_clock(&self) -> &ShiftedClock {
        self.workspace.clock.as_ref().unwrap()
    }

    pub fn get_bank_date(&self) -> Date {
        Date::from_unix_ms(self.bank_clock.get_unix_ms())
    }

    /// Whether the next event is also an upgrade.
    pub fn runs_old_program(&self) -> bool {
        self.workspace.program != get_program()
    }

    pub fn is_time_ahead(&self) -> bool {
        self.get_node_clock().offset_s != self.bank_clock.offset_s
    }

    pub fn list_stream_addresses(&self) -> Vec<SocketAddr> {
        self.devnet
            .get_nodes()
            .iter()
            .map(|node| node.get_member().addresses.stream.parse().unwrap())
            .collect()
    }

    fn start_nodes(&self) {
        self.devnet.get_nodes().iter().for_each(|node| node.set_clock(self.get_node_clock()));
        self.devnet.start_all(&self.workspace.program).unwrap();
        for index in 0..self.devnet.get_nodes().len() {
            self.run_command(&format!("node-status --wait {}", get_config(index)));
        }
    }

    pub fn apply_event(&mut self, event: ClusterEvent) {
        let mut lead_s = 0;
        match event {
            ClusterEvent::Start => return,
            ClusterEvent::AdvanceDays(count) => self.bank_clock.offset_s += i64::from(count) * DAY_S,
            ClusterEvent::LeadDays(count) => lead_s = i64::from(count) * DAY_S,
            ClusterEvent::ResetTime => {}
        }
        self.devnet.check_processes().unwrap();
        self.devnet.kill_all();
        self.workspace.program = get_program();
        self.workspace.clock = Some(self.bank_clock.add_offset(lead_s));
        self.start_nodes();
        if event == ClusterEvent::ResetTime {
            self.pass_motion(&format!("reset-time {}", self.read_ledger().time_ms));
        }
    }

    fn run_command(&self, arguments: &str) {
        self.workspace.run_text(&format!("{arguments} --timeout-s {}", READY_TIMEOUT.as_secs()));
    }

    pub fn pass_motion(&self, action: &str) {
        self.run_command(&format!(
            "motion submit {} {}",
            get_config(0),
            self.workspace.prepare_motion(action, 3)
        ));
    }

    /// Returns a command with the banks' clock.
    pub fn build_bank_command(&self, directory: &Path) -> Command {
        let mut command = Command::new(&self.workspace.program);
        command.current_dir(directory).env_remove("MERIDEL_CLIENT_CONFIG").stdin(Stdio::null());
        self.bank_clock.apply_to_command(&mut command);
        command
    }

    pub fn get_default_expiry_ms(&self) -> u64 {
        self.get_node_clock().get_unix_ms() + DEFAULT_VALIDITY_MS
    }

    /// Orders a batch of the counterparty with `transfer`.
    pub fn send_transfer(&self, transfer: Transfer, trade: Option<TradeTerms>) {
        let date = Date::from_unix_ms(self.get_node_clock().get_unix_ms());
        let batch =
            self.counterparty.build_batch(&Nonce::generate().to_string(), date, false, vec![transfer]);
        let batch =
            Batch { expires_at_ms: self.get_default_expiry_ms(), trade: trade.map(Box::new), ..batch };
        let signed = self.counterparty.sign_batch(batch).unwrap();
        self.runtime.block_on(self.counterparty.submit_batch(&signed)).unwrap();
    }

    pub fn send_funds(&self, creditor: BankId, amount: u64) {
        let currency = "EUR".parse().unwrap();
        self.send_transfer(Transfer { creditor, currency, amount, reference: None, uetr: None }, None);
    }

    pub fn read_ledger(&self) -> LedgerCommitment {
        self.runtime.block_on(self.counterparty.read_state(None, false)).unwrap().ledger
    }

    pub fn read_entries(&self) -> Vec<Entry> {
        let (mut entries, mut reader) = (Vec::new(), self.counterparty.read_history(0, self.read_ledger()));
        while let Some(page) = self.runtime.block_on(reader.read_page()).unwrap() {
            entries.extend(page.entries);
        }
        entries
    }

    pub fn audit_history(&self) {
        self.devnet.check_processes().unwrap();
        self.run_command(&format!("audit {}", get_config(0)));
    }
}

fn get_program() -> PathBuf {
    env::var_os("MERIDEL_TEST_PROGRAM").map_or(PROGRAM.into(), PathBuf::from)
}

pub fn open_client(runtime: &Runtime, config_path: &Path) -> Client {
    let _context = runtime.enter();
    Client::from_config_file(config_path).unwrap().with_timeout(READY_TIMEOUT)
}
