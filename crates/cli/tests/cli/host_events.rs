//! Ordinary events on the host of a node or a gateway, none of which may stop payments.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, PipeReader, PipeWriter, Read, Write},
    net::TcpStream,
    os::fd::AsRawFd,
    process::{Command, Stdio},
};

use meridel_devnet::Devnet;
use meridel_keystore::generate_token;
use meridel_types::{
    ErrorCode,
    api::{Response, STREAM_PREAMBLE, ServerFrame},
    decode, encode,
};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    harness::{PROGRAM, READY_TIMEOUT, Workspace, wait_until},
    lifecycle::ChildGuard,
};

const NODE_ARGUMENTS: &str = "node --config banks/B001ZZT0/node.toml";
const GATEWAY_ARGUMENTS: &str = "gateway --config gateway.toml";

/// Starts node 0 with `command`, and only two other nodes, so that every payment needs its vote.
fn start_quorum(devnet: &Devnet, command: &mut Command) -> ChildGuard {
    let node = ChildGuard(command.spawn().unwrap());
    for other in &devnet.get_nodes()[1..3] {
        other.set_program(PROGRAM);
        other.start().unwrap();
    }
    devnet.get_nodes()[1..3].iter().for_each(|other| _ = other.wait_until_ready(READY_TIMEOUT).unwrap());
    node
}

/// Returns the gateway of bank 0, its address and its token.
fn start_gateway(workspace: &Workspace, log: impl Into<Stdio>) -> (ChildGuard, String, String) {
    let token = generate_token(&workspace.get_path("pay.token")).unwrap();
    let config = "client = 'banks/B001ZZT0/client.toml'\nlisten = '127.0.0.1:0'\ntokens = ['pay.token']";
    workspace.write_file("gateway.toml", config);
    let mut command = workspace.build_command(GATEWAY_ARGUMENTS);
    let mut gateway = ChildGuard(command.stdout(Stdio::piped()).stderr(log).spawn().unwrap());
    let line = BufReader::new(gateway.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (gateway, line.strip_prefix("ready http://").unwrap().into(), token)
}

fn fetch_http_status(address: &str, path: &str, token: &str) -> u16 {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(READY_TIMEOUT)).unwrap();
    let head = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\r\n");
    socket.write_all(head.as_bytes()).unwrap();
    let mut start = [0; 12];
    socket.read_exact(&mut start).unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

fn create_full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, writer) = io::pipe().unwrap();
    // A second open file description keeps the other one blocking.
    let mut filler =
        File::options().write(true).open(format!("/proc/self/fd/{}", writer.as_raw_fd())).unwrap();
    rustix::io::ioctl_fionbio(&filler, true).unwrap();
    while filler.write(b"\n").is_ok() {}
    (reader, writer)
}

fn send_signal(process: &ChildGuard, signal: Signal) {
    kill_process(Pid::from_child(&process.0), signal).unwrap();
}

fn wait_for_exit_code(process: &mut ChildGuard) -> Option<i32> {
    wait_until(|| process.0.try_wait().unwrap().is_some());
    process.0.wait().unwrap().code()
}

#[test]
fn unread_log_stops_neither_a_server_nor_its_exit() {
    let (workspace, (_reader, log)) = (Workspace::new(), create_full_pipe());
    let devnet = workspace.create_cluster(4);
    let mut command = workspace.build_command(NODE_ARGUMENTS);
    let node = start_quorum(&devnet, command.stderr(log.try_clone().unwrap()));
    let (gateway, address, token) = start_gateway(&workspace, log);
    workspace.settle_payment(1, "with-a-full-pipe");
    assert_eq!(fetch_http_status(&address, "/v1/balances", &token), 200);
    // A second node on the same data directory fails, and cannot write why.
    assert_eq!(wait_for_exit_code(&mut ChildGuard(command.spawn().unwrap())), Some(1));
    let mut servers = [node, gateway];
    servers.iter().for_each(|server| send_signal(server, Signal::TERM));
    assert_eq!(servers.each_mut().map(wait_for_exit_code), [Some(0); 2]);
}

#[test]
fn idle_connections_leave_a_node_its_descriptors() {
    const FILE_LIMIT: usize = 300;
    let workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    let mut command = Command::new("sh");
    command.args(["-c", &format!("ulimit -n {FILE_LIMIT} && exec \"$0\" {NODE_ARGUMENTS}"), PROGRAM]);
    let node = start_quorum(&devnet, command.current_dir(workspace.get_path("")).stderr(Stdio::null()));
    let open_stream = |_| {
        let mut socket = TcpStream::connect(&devnet.get_node(0).get_member().addresses.stream).unwrap();
        socket.set_read_timeout(Some(READY_TIMEOUT)).unwrap();
        // A refused stream may be closed already. Both kinds get the preamble.
        _ = socket.write_all(&STREAM_PREAMBLE);
        socket.read_exact(&mut [0; STREAM_PREAMBLE.len()]).unwrap();
        socket
    };
    let _streams: Vec<_> = (0..FILE_LIMIT).map(open_stream).collect();
    assert!(fs::read_dir(format!("/proc/{}/fd", node.0.id())).unwrap().count() < FILE_LIMIT / 2);
    workspace.settle_payment(0, "beside-idle-streams");
}

#[test]
fn hangup_reloads_the_tokens_of_a_node_and_a_gateway() {
    let workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    let node = start_quorum(&devnet, workspace.build_command(NODE_ARGUMENTS).stderr(Stdio::null()));
    let (gateway, gateway_address, gateway_token) = start_gateway(&workspace, Stdio::null());
    let (node_address, node_token) =
        (&devnet.get_node(0).get_member().addresses.http, devnet.get_node(0).read_operator_token().unwrap());
    for (process, address, path, token_file, old_token) in [
        (&node, node_address, "/v1/flags", "banks/B001ZZT0/keys/operator.token", node_token),
        (&gateway, &gateway_address, "/v1/backlog", "pay.token", gateway_token),
    ] {
        fs::remove_file(workspace.get_path(token_file)).unwrap();
        send_signal(process, Signal::HUP);
        let new_token = generate_token(&workspace.get_path(token_file)).unwrap();
        send_signal(process, Signal::HUP);
        wait_until(|| fetch_http_status(address, path, &new_token) == 200);
        assert_eq!(fetch_http_status(address, path, &old_token), 401);
    }
    workspace.settle_payment(0, "after-the-reload");
}

#[test]
fn backup_and_restore_accept_the_root_of_a_new_volume() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    workspace.settle_payment(0, "before");
    devnet.get_node(0).stop().unwrap();
    let data_directory = devnet.get_node(0).get_data_directory();
    let config = "--node-config banks/B001ZZT0/node.toml";
    fs::create_dir_all(workspace.get_path("volume/lost+found")).unwrap();
    workspace.run_json(&format!("backup {config} --output-directory volume"));
    workspace.run_failing(&format!("restore {config} --backup-directory volume"), "is not empty");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::create_dir_all(data_directory.join("lost+found")).unwrap();
    workspace.run_json(&format!("restore {config} --backup-directory volume"));
}

#[test]
fn client_of_the_first_release_is_told_why_it_gets_no_status() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let mut socket = TcpStream::connect(&devnet.get_node(0).get_member().addresses.stream).unwrap();
    // The frame tag, the id and the request tag, as 0.1.0 writes them.
    socket.write_all(&encode(&(*b"MERIDEL\x01", encode(&(0u8, 5u64, 7u8))))).unwrap();
    let mut head = [0; 12];
    socket.read_exact(&mut head).unwrap();
    let mut frame = vec![0; decode::<u32>(&head[8..]).unwrap() as usize];
    socket.read_exact(&mut frame).unwrap();
    let frame = decode(&frame).unwrap();
    assert!(
        matches!(&frame, ServerFrame::Response { id: 5, response: Response::Error(error) } if error.code == ErrorCode::UnsupportedVersion),
        "{frame:?}"
    );
}

#[test]
fn a_hung_credential_file_stops_neither_a_voter_nor_its_exit() {
    let workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    let mut node = start_quorum(&devnet, workspace.build_command(NODE_ARGUMENTS).stderr(Stdio::null()));
    let hung_path = workspace.get_path("hung");
    assert!(Command::new("mkfifo").args(["-m", "600"]).arg(&hung_path).status().unwrap().success());
    let files = meridel_api::CertificateFiles { chain: hung_path.clone(), key: hung_path.clone() };
    devnet.get_node(0).update_config(|config| config.api.http_certificate = Some(files)).unwrap();
    workspace.run_failing(&format!("reload --pid {}", node.0.id()), "within 5s");
    fs::rename(hung_path, devnet.get_node(0).get_config_path()).unwrap();
    send_signal(&node, Signal::HUP);
    workspace.settle_payment(1, "during-the-reload");
    send_signal(&node, Signal::TERM);
    assert_eq!(wait_for_exit_code(&mut node), Some(0));
}
