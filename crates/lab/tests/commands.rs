//! `bench`, `run`, `create` and `merge`, on a few node processes.

mod common;

use std::{fs, path::Path, thread, time::Duration};

use common::{PROGRAM, parse_report, run_lab};
use meridel_devnet::Devnet;
use serde_json::{Value, json};

fn write_scenario(directory: &Path, settings: &Value, trace: &[Value]) {
    let accounts = "bank,currency,balance,credit_limit\n0,EUR,100,0\n1,EUR,0,0\n";
    fs::write(directory.join("accounts.csv"), accounts).unwrap();
    fs::write(directory.join("scenario.json"), settings.to_string()).unwrap();
    fs::write(
        directory.join("trace.jsonl"),
        trace.iter().map(|line| format!("{line}\n")).collect::<String>(),
    )
    .unwrap();
}

fn read_history(directory: &Path) -> Vec<Value> {
    let text = fs::read_to_string(directory.join("history.jsonl")).unwrap();
    let mut lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    lines.sort_by_key(|line| line["line"].as_u64());
    lines
}

#[test]
fn bench_answers_every_class_and_removes_its_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "bench --voters 5 --rate 200 --transfers-per-batch 3 --duration-s 1 --read-rate 100 \
                     --large-batch 500 --overload-rate 50 --sites 2 --site-round-trip-ms 20 --setting window=2";
    let report = parse_report(&run_lab(directory.path(), arguments));
    let get_count = |class: &str| report["classes"][class]["answered_count"].as_u64().unwrap();
    assert!(get_count("batch") > 150 && get_count("read") > 60 && get_count("large_batch") == 1, "{report}");
    assert_eq!(report["ledger_size"], get_count("batch") + get_count("overload") + 1);
    assert_eq!(report["check"]["is_conservation_checked"], true);
    // No quorum lies within one site, so every commit crosses the delayed links.
    assert!(report["latency_ms"]["p50"].as_f64().unwrap() >= 20.0);
    for node in report["nodes"].as_array().unwrap() {
        assert_eq!(node["ledger_size"], report["ledger_size"]);
        assert!(node["peak_memory_bytes"].as_u64().unwrap() > 0);
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn bench_raises_the_allowance_that_its_duplicate_uetrs_would_use_up() {
    let directory = tempfile::tempdir().unwrap();
    // The default allowance takes 16,384 duplicates in a minute, and the load has about 60,000.
    let arguments = "bench --voters 4 --rate 300 --transfers-per-batch 200 --duration-s 1 --debtors 1 \
                     --repeated-uetr-share 1";
    let report = parse_report(&run_lab(directory.path(), arguments));
    assert!(report["rejected_transfer_count"].as_u64().unwrap() > 3 * 16_384, "{report}");
}

#[test]
fn bench_pays_through_gateways_in_each_format() {
    for format in ["pacs008", "csv"] {
        let directory = tempfile::tempdir().unwrap();
        let arguments = format!(
            "bench --voters 4 --rate 100 --transfers-per-batch 2 --duration-s 1 --debtors 1-2 --clients-per-bank 2 --gateway {format}"
        );
        let report = parse_report(&run_lab(directory.path(), &arguments));
        let answered_count = report["classes"]["batch"]["answered_count"].as_u64().unwrap();
        assert!(answered_count > 70 && report["rejected_transfer_count"] == 0, "{report}");
        assert!(report["check"]["observation_count"].as_u64().unwrap() > answered_count);
        for field in ["gateways", "bank_p99_ms"] {
            assert_eq!(Vec::from_iter(report[field].as_object().unwrap().keys()), ["1", "2"]);
        }
    }
}

#[test]
fn run_replays_the_example_scenario() {
    let directory = tempfile::tempdir().unwrap();
    let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/exclusion");
    std::os::unix::fs::symlink(example, directory.path().join("example")).unwrap();
    let report = parse_report(&run_lab(directory.path(), "run example --history history.jsonl"));
    let summary =
        ["violation_count", "unanswered_count", "epoch", "fault_bound", "excluded", "refused", "halted"];
    assert_eq!(json!(summary.map(|name| &report[name])), json!([0, 0, 1, 1, [4], [3], true]), "{report}");
    assert!(report["labels"]["first_leader"].is_u64() && report["halt_reason"].is_string());
    let history = read_history(directory.path());
    assert_eq!(history.len(), 11);
    assert_eq!(history[9]["result"], "halted");
    assert_eq!(history[1]["outcomes"], json!(["settled", "insufficient_funds"]));
    assert_eq!(history[2]["outcomes"], json!(["atomic_batch_rejected", "unknown_account"]));
    assert_eq!(history[4]["position"], history[0]["position"]);
    assert_eq!([0, 5].iter().filter(|&&line| history[line]["result"] == "conflict").count(), 1);
    assert_eq!((&history[10]["result"], &history[10]["balance"]), (&json!("value"), &json!(-50_000)));
}

#[test]
fn run_counts_a_batch_without_a_quorum_as_unanswered() {
    let directory = tempfile::tempdir().unwrap();
    let faults = [(0, "kill"), (0, "kill"), (1, "pause")]
        .map(|(target, action)| json!({"at_us": 0, "action": action, "target": target}));
    let transfers = [json!({"creditor": 1, "currency": "EUR", "amount": 5})];
    let line =
        json!({"at_us": 2_000_000, "op": "submit", "bank": 0, "batch_id": "a", "transfers": transfers});
    write_scenario(directory.path(), &json!({"voters": 4, "faults": faults}), &[line]);
    let report = parse_report(&run_lab(directory.path(), "run . --history history.jsonl"));
    assert_eq!((&report["unanswered_count"], &report["violation_count"]), (&json!(1), &json!(0)));
    assert!(report["latency_ms"]["p50"].as_f64().unwrap() > 9000.0);
    let are_down: Vec<_> = report["nodes"].as_array().unwrap().iter().map(Value::is_null).collect();
    assert_eq!(are_down, [true, true, false, false]);
    assert_eq!(read_history(directory.path())[0]["result"], "unanswered");
}

#[test]
fn create_refuses_a_repeated_host() {
    let temporary = tempfile::tempdir().unwrap();
    assert_refused(temporary.path(), "create --directory cluster --hosts a,b,c,a", "--hosts repeats \"a\"");
    assert!(!temporary.path().join("cluster").exists());
}

#[test]
fn merge_combines_two_load_processes_under_churn() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let created = parse_report(&run_lab(directory, "create --directory cluster --voters 5"));
    assert_eq!(created["nodes"][4]["host"], "127.0.0.1");
    let devnet = Devnet::open(&directory.join("cluster")).unwrap();
    devnet.start_all(Path::new(PROGRAM)).unwrap();
    devnet.wait_until_ready(Duration::from_secs(120)).unwrap();
    let start_ms = meridel_client::get_unix_ms() + 5000;
    let run_load = |options: &str| {
        let arguments = format!(
            "bench --cluster cluster --rate 200 --read-rate 50 --duration-s 2 --start-at-ms {start_ms}"
        );
        parse_report(&run_lab(directory, &format!("{arguments} {options}")))
    };
    let parts = thread::scope(|scope| {
        let first = scope.spawn(|| run_load("--banks 0,2-3 --record a.json --churn-interval-s 0.5"));
        [run_load("--banks 1,4 --record b.json"), first.join().unwrap()]
    });
    let merged = parse_report(&run_lab(directory, "merge a.json b.json"));
    let get_count = |report: &Value| report["classes"]["batch"]["answered_count"].as_u64().unwrap();
    assert_eq!(get_count(&merged), parts.iter().map(get_count).sum::<u64>());
    assert!((300..500).contains(&get_count(&merged)) && merged["epoch"].as_u64() > Some(0), "{merged}");
    assert!(
        merged["nodes"].as_array().unwrap().iter().all(|node| node["peak_memory_bytes"].as_u64() > Some(0))
    );
    assert_refused(directory, "merge a.json", "no record covers the banks [1, 4]");
    assert_refused(directory, "bench --cluster cluster --fault 1:kill:0", "needs the node's process");
}

#[track_caller]
fn assert_refused(directory: &Path, arguments: &str, expected: &str) {
    let output = run_lab(directory, arguments);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && output.stdout.is_empty() && message.contains(expected), "{message}");
}

#[test]
fn refuses_invalid_options_by_name() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("bench --voters 4 --fault-bound 2", "fault bound 2 needs 7"),
        ("bench --voters 4 --transfers-per-batch 10001", "--transfers-per-batch is 10001"),
        ("bench --voters 1 --fault-bound 0", "at least 2 banks"),
        ("bench --voters 4 --rate NaN", "--rate is NaN"),
        ("bench --voters 4 --setting windo=1", "unknown field `windo`"),
        ("bench --voters 4 --fault 1:kill:4", "target is 4"),
        ("bench --cluster . --voters 4", "cannot be used with"),
        ("run missing", "cannot read missing/scenario.json"),
        ("drill no-such-drill", "possible values"),
    ] {
        assert_refused(directory.path(), arguments, expected);
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn members_without_a_node_share_the_load() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "bench --voters 4 --rate 200 --duration-s 1 --skew 0 --members 12 --paying-members 6";
    let report = parse_report(&run_lab(directory.path(), arguments));
    assert_eq!(report["bank_p99_ms"].as_object().unwrap().len(), 10, "{report}");
    assert_eq!(report["check"]["is_conservation_checked"], true);
    assert!(report["rejected_transfer_count"].as_u64().unwrap() < 50, "{report}");
}
