//! What a node's operator does from day to day: reloads, disk metrics and the checks before an upgrade.

use std::{
    fs,
    io::{self, Write},
    net::TcpListener,
    thread,
};

use meridel_devnet::Devnet;
use meridel_keystore::generate_token;
use meridel_types::{
    ErrorCode,
    api::{STREAM_PREAMBLE, ServerFrame},
    encode,
};

use crate::harness::{Workspace, get_config, wait_until};

const NODE_CONFIG: &str = "banks/B001ZZT0/node.toml";
const TOKEN_FILE: &str = "banks/B001ZZT0/keys/operator.token";

fn build_url(devnet: &Devnet, path: &str) -> String {
    format!("http://{}{path}", devnet.get_node(0).get_member().addresses.http)
}

fn fetch_metric(devnet: &Devnet, name: &str) -> Option<f64> {
    let text = ureq::get(build_url(devnet, "/metrics")).call().unwrap().body_mut().read_to_string().unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

fn is_accepted(devnet: &Devnet, token: &str) -> bool {
    match ureq::get(build_url(devnet, "/v1/flags")).header("authorization", format!("Bearer {token}")).call()
    {
        Err(ureq::Error::StatusCode(401)) => false,
        result => result.unwrap().status().is_success(),
    }
}

#[test]
fn entry_node_counts_a_batch_in_every_stage() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    workspace.settle_payment(0, "a");
    let fetch_stage = |suffix: &str, stage: &str| {
        fetch_metric(&devnet, &format!("meridel_batch_stage_seconds_{suffix}{{stage=\"{stage}\"}}"))
    };
    let stages = ["outbox", "proposal", "data", "execution", "prepare", "sync", "commit"];
    wait_until(|| stages.iter().all(|stage| fetch_stage("count", stage) == Some(1.0)));
    assert!(stages.iter().map(|stage| fetch_stage("sum", stage).unwrap()).sum::<f64>() > 0.0);
}

#[test]
fn reload_command_reports_each_failure_and_revokes_tokens_regardless() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let reload = format!("reload --pid {}", devnet.get_node(0).get_pid().unwrap());
    let (config, first_token) =
        (workspace.read_file(NODE_CONFIG), devnet.get_node(0).read_operator_token().unwrap());
    workspace.run_json(&reload);
    assert!(is_accepted(&devnet, &first_token));

    fs::remove_file(workspace.get_path(TOKEN_FILE)).unwrap();
    workspace.write_file(NODE_CONFIG, "version = ");
    assert!(workspace.run_failing(&reload, "node.toml is invalid").stderr.contains("operator.token"));
    assert!(!is_accepted(&devnet, &first_token));
    assert_eq!(fetch_metric(&devnet, "meridel_reload_failed"), Some(1.0));

    let second_token = generate_token(&workspace.get_path(TOKEN_FILE)).unwrap();
    workspace.write_file(NODE_CONFIG, config);
    workspace.run_json(&reload);
    assert!(is_accepted(&devnet, &second_token));
    assert_eq!(fetch_metric(&devnet, "meridel_reload_failed"), Some(0.0));
    workspace.run_failing(&format!("reload --pid {}", std::process::id()), "is no node or gateway");
    workspace.settle_payment(0, "after-the-reloads");
}

#[test]
fn metrics_give_the_space_of_the_data_directory() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let fetch_bytes =
        |name| fetch_metric(&devnet, &format!("meridel_disk_{name}_bytes{{directory=\"data\"}}"));
    wait_until(|| fetch_bytes("free").is_some());
    let statistics = rustix::fs::statvfs(devnet.get_node(0).get_data_directory()).unwrap();
    assert_eq!(fetch_bytes("size"), Some((statistics.f_blocks * statistics.f_frsize) as f64));
    assert!(fetch_bytes("free") > Some(0.0) && fetch_bytes("free") < fetch_bytes("size"));
}

/// The listener answers as a node of 0.1.0 does.
#[test]
fn doctor_fails_for_a_node_of_an_earlier_release_and_names_that_cause() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    devnet.get_node(0).stop().unwrap();
    let doctor = format!("doctor {} --node-config {NODE_CONFIG} --verify-data", get_config(0));
    let read_data = || workspace.read_directory_tree("banks/B001ZZT0/data");
    let original = read_data();
    workspace.run_failing(&doctor, "1 of ");

    let listener = TcpListener::bind(&devnet.get_node(0).get_member().addresses.stream).unwrap();
    let refusal = ErrorCode::Malformed.with("invalid binary encoding: Unexpected variant tag: 11");
    let answer = encode(&(STREAM_PREAMBLE, encode(&ServerFrame::Close(refusal))));
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let answer = answer.clone();
            thread::spawn(move || {
                socket.write_all(&answer).and_then(|()| io::copy(&mut socket, &mut io::sink()))
            });
        }
    });
    let output = workspace.run_command(&doctor);
    let text = String::from_utf8(output.stdout).unwrap();
    let own_node = text.lines().find(|line| line.starts_with("error   own_node")).expect(&text);
    assert!(own_node.contains("an earlier release; use that release's program"), "{text}");
    assert!(
        !output.status.success() && text.contains("ok      data") && !text.contains("variant tag"),
        "{text}"
    );
    assert!(read_data() == original, "doctor changed the data directory");
}

#[test]
fn sigterm_stops_a_node_whose_start_hangs() {
    let workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    let node = devnet.get_node(0);
    // Opening a FIFO blocks, like a file on a hung volume.
    let manifest = node.get_data_directory().join("manifest");
    std::fs::remove_file(&manifest).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(manifest).status().unwrap().success());
    node.set_program(crate::harness::PROGRAM);
    node.start().unwrap();
    let is_store_open = || {
        let descriptors = std::fs::read_dir(format!("/proc/{}/fd", node.get_pid().unwrap())).unwrap();
        descriptors.flatten().any(|entry| entry.path().read_link().is_ok_and(|path| path.ends_with("data")))
    };
    crate::harness::wait_until(is_store_open);
    assert!(node.stop().unwrap().unwrap().success());
}
