//! Real node processes. This program is also the node that its tests start.

mod history;

use std::{
    env, fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, ExitCode, Stdio},
    thread,
    time::{Duration, Instant},
};

use libtest_mimic::{Arguments, Trial};
use meridel_client::{Client, get_unix_ms};
use meridel_devnet::{Devnet, DevnetOptions};
use meridel_node::{LogFormat, StageMode, run_node};
use meridel_replica::{Interceptor, Now, Routed};
use meridel_types::{
    BankId, DAY_MS, Date, Transfer,
    api::{NodePhase, NodeStatus},
    testing::get_euro,
};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(60);

fn main() -> anyhow::Result<ExitCode> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["node", "--config", path] => run_node(path.as_ref(), None)?,
        ["node", "--config", path, "--delay"] => run_node(path.as_ref(), Some(Box::<Delay>::default()))?,
        ["node", "--config", path, "--mute"] => run_node(path.as_ref(), Some(Box::new(Mute)))?,
        ["parent", directory] => run_parent(directory.as_ref())?,
        _ => return Ok(libtest_mimic::run(&Arguments::from_args(), list_tests()).exit_code()),
    }
    Ok(ExitCode::SUCCESS)
}

fn list_tests() -> Vec<Trial> {
    macro_rules! build_trials {
        ($($test:ident),*) => {
            vec![$(Trial::test(stringify!($test), || Ok::<(), _>($test()))),*]
        };
    }
    build_trials![
        cluster_stops_cleanly_and_reopens_with_its_ledger,
        node_rejoins_after_pause_kill_old_disk_and_empty_disk,
        empty_disk_votes_from_a_snapshot_and_fills_in_old_history,
        damaged_entries_are_fetched_from_peers,
        interceptor_decides_what_is_delivered,
        every_stage_mode_votes_also_behind_an_interceptor,
        failed_start_reports_its_cause,
        disk_error_stops_the_node_with_its_cause,
        nodes_end_with_their_parent
    ]
}

/// Holds every message for 2 ms.
#[derive(Default)]
struct Delay(std::collections::VecDeque<(u64, Routed)>);

impl Interceptor for Delay {
    fn handle_message(&mut self, now: Now, message: Routed, _routed: &mut Vec<Routed>) {
        self.0.push_back((now.monotonic_us + 2000, message));
    }

    fn poll(&mut self, now: Now, _get_status: &dyn Fn() -> NodeStatus, routed: &mut Vec<Routed>) -> u64 {
        while let Some((_, message)) = self.0.pop_front_if(|(due_us, _)| *due_us <= now.monotonic_us) {
            routed.push(message);
        }
        self.0.front().map_or(u64::MAX, |(due_us, _)| *due_us)
    }
}

/// Drops every message.
struct Mute;

impl Interceptor for Mute {
    fn handle_message(&mut self, _now: Now, _message: Routed, _routed: &mut Vec<Routed>) {}

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        u64::MAX
    }
}

fn create_devnet() -> (TempDir, Devnet) {
    let directory = TempDir::new().unwrap();
    let devnet = Devnet::create(directory.path(), &DevnetOptions::with_voter_count(4)).unwrap();
    (directory, devnet)
}

fn start_nodes(devnet: &Devnet) {
    devnet.start_all(&env::current_exe().unwrap()).unwrap();
}

/// Pays through the client configuration of bank 0, and returns the verified position.
fn submit_batch(devnet: &Devnet, batch_id: &str) -> u64 {
    let transfer = Transfer {
        creditor: BankId::from_devnet_index(1),
        currency: get_euro(),
        amount: 1,
        reference: None,
        uetr: None,
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let client = Client::from_config_file(&devnet.get_node(0).get_client_config_path()).unwrap();
        let batch = client.build_batch(batch_id, Date::from_unix_ms(get_unix_ms()), false, vec![transfer]);
        let batch = client.sign_batch(batch).unwrap();
        client.with_timeout(TIMEOUT).submit_batch(&batch).await.unwrap().position
    })
}

fn cluster_stops_cleanly_and_reopens_with_its_ledger() {
    let (directory, devnet) = create_devnet();
    devnet.get_node(0).update_config(|config| config.log.format = LogFormat::Json).unwrap();
    start_nodes(&devnet);
    devnet.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(submit_batch(&devnet, "first"), 0);
    assert!(devnet.get_node(0).stop().unwrap().unwrap().success());
    devnet.stop_all().unwrap();
    assert!(!devnet.get_nodes().iter().any(|node| node.is_running()));
    let log = fs::read_to_string(devnet.get_node(0).get_log_path()).unwrap();
    let events: Vec<serde_json::Value> =
        log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(events.last().unwrap()["message"], "node stopped");

    let reopened = Devnet::open(directory.path()).unwrap();
    start_nodes(&reopened);
    reopened.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(submit_batch(&reopened, "second"), 1);
}

fn node_rejoins_after_pause_kill_old_disk_and_empty_disk() {
    let (_directory, devnet) = create_devnet();
    start_nodes(&devnet);
    devnet.wait_until_ready(TIMEOUT).unwrap();
    let node = devnet.get_node(3);
    node.snapshot_disk().unwrap();
    assert!(!node.is_paused());
    let faults: [&dyn Fn(); 4] =
        [&|| node.pause().unwrap(), &|| node.kill(), &|| node.restore_disk().unwrap(), &|| {
            node.wipe_disk().unwrap()
        }];
    for (position, apply_fault) in std::iter::zip(0.., faults) {
        apply_fault();
        assert!(node.fetch_status().is_err());
        assert_eq!(submit_batch(&devnet, &format!("batch-{position}")), position);
        node.resume().unwrap();
        node.start().unwrap();
        node.wait_for_status(TIMEOUT, |status| status.ledger_size == position + 1).unwrap();
        devnet.wait_until_ready(TIMEOUT).unwrap();
    }
}

fn empty_disk_votes_from_a_snapshot_and_fills_in_old_history() {
    let (old_count, window_count) = (12_000, 12_000);
    let (size, (_directory, devnet)) = (old_count + window_count, create_devnet());
    let periods = [(old_count, get_unix_ms() - 30 * DAY_MS), (window_count, get_unix_ms() - 1000)]
        .map(|(batch_count, time_ms)| history::Period { time_ms, batch_count, ..Default::default() });
    history::write_history(&devnet, 3, &periods);
    let node = devnet.get_node(3);
    start_nodes(&devnet);
    node.wipe_disk().unwrap();
    assert_eq!(submit_batch(&devnet, "before"), size);

    node.start().unwrap();
    let status = node.wait_for_status(TIMEOUT, |status| status.phase == NodePhase::Voting).unwrap();
    assert_eq!((status.counters["snapshots"], status.counters["fetched_entries"]), (1, window_count + 2));
    node.kill();
    node.start().unwrap();
    node.wait_for_status(TIMEOUT, |status| {
        status.phase == NodePhase::Voting && status.missing_entry_count == 0
    })
    .unwrap();

    // The quorum now needs this node.
    devnet.get_node(2).kill();
    assert_eq!(submit_batch(&devnet, "after"), size + 1);
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let client = Client::from_config_file(&node.get_client_config_path()).unwrap().without_failover();
        for position in [0, old_count - 1, old_count, size] {
            assert_eq!(client.get_receipt(position).await.unwrap().position, position);
        }
    });
}

fn damaged_entries_are_fetched_from_peers() {
    let (_directory, devnet) = create_devnet();
    // More than one checkpoint interval, so that the replay of the log does not rewrite the page.
    let period = history::Period { time_ms: get_unix_ms() - 1000, batch_count: 40_000, ..Default::default() };
    history::write_history(&devnet, 4, &[period]);
    let node = devnet.get_node(3);
    let path = node.get_data_directory().join("history/entries-000000000000");
    let original = fs::read(&path).unwrap();
    fs::write(&path, [&[!original[0]], &original[1..]].concat()).unwrap();
    let fetch_first_receipt = |timeout| {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let client = Client::from_config_file(&node.get_client_config_path()).unwrap();
            client.without_failover().with_timeout(timeout).get_receipt(0).await
        })
    };
    start_nodes(&devnet);
    devnet.wait_until_ready(TIMEOUT).unwrap();
    let error = fetch_first_receipt(TIMEOUT).unwrap_err().to_string();
    assert!(error.contains("still fetching that part of the history"), "{error}");
    let status = node.wait_for_status(TIMEOUT, |status| status.missing_entry_count == 0).unwrap();
    assert_eq!(status.counters.get("data_losses"), None);
    assert_eq!(fetch_first_receipt(TIMEOUT).unwrap().position, 0);
    assert!(fs::read(&path).unwrap().starts_with(&original));
}

fn interceptor_decides_what_is_delivered() {
    let (_directory, devnet) = create_devnet();
    devnet.get_node(2).set_extra_arguments(["--delay"]);
    devnet.get_node(3).set_extra_arguments(["--mute"]);
    start_nodes(&devnet);
    // The quorum of three needs the delayed node.
    assert_eq!(submit_batch(&devnet, "first"), 0);
    let has_traffic = |status: &NodeStatus| status.counters["peer_messages_received"] > 10;
    let status = devnet.get_node(3).wait_for_status(TIMEOUT, has_traffic).unwrap();
    assert_eq!((status.ledger_size, status.counters["peer_messages_sent"]), (0, 0));
}

fn every_stage_mode_votes_also_behind_an_interceptor() {
    let (_directory, devnet) = create_devnet();
    for (index, mode) in [StageMode::Threads, StageMode::Threads, StageMode::Inline].into_iter().enumerate() {
        devnet.get_node(index).update_config(|config| config.stages = mode).unwrap();
    }
    devnet.get_node(1).set_extra_arguments(["--delay"]);
    start_nodes(&devnet);
    devnet.wait_until_ready(TIMEOUT).unwrap();
    // The quorum needs each of the other three.
    devnet.get_node(3).kill();
    assert_eq!(submit_batch(&devnet, "first"), 0);
    for index in [0, 2] {
        let node = devnet.get_node(index);
        let tasks = fs::read_dir(format!("/proc/{}/task", node.get_pid().unwrap())).unwrap();
        let mut names = tasks.filter_map(|task| fs::read_to_string(task.ok()?.path().join("comm")).ok());
        assert_eq!(names.any(|name| name == "network\n"), index == 0);
        assert!(node.stop().unwrap().unwrap().success());
        node.start().unwrap();
    }
    assert_eq!(submit_batch(&devnet, "second"), 1);
}

fn failed_start_reports_its_cause() {
    let (_directory, devnet) = create_devnet();
    // Without a quorum, node 0 never becomes ready.
    for node in &devnet.get_nodes()[2..] {
        fs::remove_file(node.get_key_directory().join("transport.key")).unwrap();
    }
    start_nodes(&devnet);
    let message = devnet.wait_until_ready(TIMEOUT).unwrap_err().to_string();
    assert!(message.contains("exit status: 1") && message.contains("transport.key"), "{message}");
}

fn disk_error_stops_the_node_with_its_cause() {
    let (_directory, devnet) = create_devnet();
    let node = devnet.get_node(3);
    node.update_config(|config| config.storage.checkpoint_interval_bytes = 4096).unwrap();
    start_nodes(&devnet);
    devnet.wait_until_ready(TIMEOUT).unwrap();
    let deadline = Instant::now() + TIMEOUT;
    // A directory keeps the next checkpoint from creating its temporary file. A running checkpoint holds the name.
    while let Err(error) = fs::create_dir(node.get_data_directory().join("temporary")) {
        assert!(Instant::now() < deadline, "{error}");
    }
    for index in (0..).take_while(|_| node.is_running()) {
        assert!(Instant::now() < deadline, "the node still runs");
        submit_batch(&devnet, &format!("batch-{index}"));
    }
    let message = node.check_process().unwrap_err().to_string();
    assert!(message.contains("exit status: 1") && message.contains("storage failure"), "{message}");
}

/// Starts the nodes from a thread that ends, pauses one, prints their pids, and waits to be killed.
fn run_parent(directory: &Path) -> anyhow::Result<()> {
    let devnet = Devnet::open(directory)?;
    thread::scope(|scope| scope.spawn(|| start_nodes(&devnet)).join().unwrap());
    devnet.wait_until_ready(TIMEOUT)?;
    devnet.get_node(0).pause()?;
    devnet.get_nodes().iter().for_each(|node| println!("{}", node.get_pid().unwrap()));
    thread::sleep(TIMEOUT);
    Ok(())
}

fn nodes_end_with_their_parent() {
    let (directory, _devnet) = create_devnet();
    let mut command = Command::new(env::current_exe().unwrap());
    let mut parent = command.arg("parent").arg(directory.path()).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(parent.stdout.take().unwrap()).lines();
    let pids: Vec<String> = lines.take(4).map(Result::unwrap).collect();
    // An orphan stays a zombie until init reaps it.
    let is_alive = |pid: &String| {
        fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
    };
    assert_eq!(pids.iter().filter(|pid| is_alive(pid)).count(), 4);
    parent.kill().unwrap();
    parent.wait().unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while pids.iter().any(is_alive) {
        assert!(Instant::now() < deadline, "a node outlived its parent");
        thread::sleep(Duration::from_millis(10));
    }
}
