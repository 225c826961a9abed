//! Strategies on real nodes, as a drill and on a cluster that the lab does not start.

mod common;

use std::{fs, path::Path, time::Duration};

use common::{PROGRAM, parse_report, run_lab};
use meridel_devnet::Devnet;
use meridel_types::api::NodeStatus;
use serde_json::json;

const TIMEOUT: Duration = Duration::from_secs(120);

fn copy_strategy(name: &str, directory: &Path) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../strategies/{name}.json"));
    fs::copy(path, directory.join("strategy.json")).unwrap();
}

#[test]
fn the_drill_excludes_members_and_outlasts_a_silent_leader() {
    let directory = tempfile::tempdir().unwrap();
    copy_strategy("silent-leaders", directory.path());
    let arguments =
        "drill strategy --strategy strategy.json --voters 5 --rate 100 --warmup-s 1 --duration-s 2";
    let report = parse_report(&run_lab(directory.path(), arguments));
    assert_eq!((&report["passed"], &report["excluded"]), (&json!(true), &json!([4])));
    assert_eq!(report["bank_p99_ms"].as_object().unwrap().len(), 3, "only honest banks send load");
    assert_eq!(report["targets"].as_array().unwrap().len(), 2);
}

#[test]
fn a_strategy_in_a_cluster_directory_runs_on_the_faulty_node() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    copy_strategy("handover-requests", directory);
    parse_report(&run_lab(directory, "create --directory cluster --voters 4"));
    let devnet = Devnet::open(&directory.join("cluster")).unwrap();
    devnet.get_node(3).set_extra_arguments(["--link-proxy"]);
    devnet.start_all(Path::new(PROGRAM)).unwrap();
    // The faulty node sends its requests once in each view, so they are lost unless the leader is connected.
    devnet.wait_until_ready(TIMEOUT).unwrap();
    let is_connected =
        |status: &NodeStatus| status.peers.iter().filter(|peer| peer.is_connected).count() == 3;
    devnet.get_node(3).wait_for_status(TIMEOUT, is_connected).unwrap();
    let schedule = |leader: usize| {
        run_lab(
            directory,
            &format!("strategy strategy.json --cluster cluster --leader {leader} --duration-s 600"),
        )
    };
    assert!(String::from_utf8_lossy(&schedule(4).stderr).contains("expected a voter below 4"));
    assert_eq!(
        parse_report(&schedule(3)),
        json!({"faulty_voters": [3], "to_exclude": [], "honest": [0, 1, 2]})
    );

    // Without the requests, idle nodes stay in view 2, the first above their fences.
    devnet.get_node(0).wait_for_status(TIMEOUT, |status| status.view > 3).unwrap();
    let report =
        parse_report(&run_lab(directory, "bench --cluster cluster --banks 0-2 --rate 100 --duration-s 1"));
    assert_eq!(report["unanswered_count"], 0);
    assert!(report["nodes"][0]["view"].as_u64() > Some(3), "{report}");
}
