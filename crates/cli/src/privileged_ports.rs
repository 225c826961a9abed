//! Whether the node's user can listen on the ports that need `CAP_NET_BIND_SERVICE`.

use std::{fs, io::ErrorKind, net::TcpListener, os::unix::fs::MetadataExt};

use anyhow::{Result, ensure};
use meridel_keystore::get_key_path;
use meridel_node::NodeConfig;
use meridel_types::KeyRole;

const FIRST_PORT_PATH: &str = "/proc/sys/net/ipv4/ip_unprivileged_port_start";
const DEFAULT_FIRST_PORT: u16 = 1024;

/// The node's user is the owner of its transport key. A privileged port passes if that user listens on it
/// already, or runs this process and may bind it.
pub fn check_privileged_ports(config: &NodeConfig) -> Result<()> {
    let first_port = fs::read_to_string(FIRST_PORT_PATH).ok().and_then(|text| text.trim().parse().ok());
    let first_port = first_port.unwrap_or(DEFAULT_FIRST_PORT);
    // Another check reports a missing key.
    let Ok(key) = get_key_path(&config.key_directory, KeyRole::Transport).metadata() else { return Ok(()) };
    let listeners = [config.network.listen, config.api.stream_listen, config.api.http_listen];
    for listener in listeners.into_iter().filter(|listener| (1..first_port).contains(&listener.port())) {
        let tables =
            ["/proc/net/tcp", "/proc/net/tcp6"].map(|path| fs::read_to_string(path).unwrap_or_default());
        let can_bind = || {
            rustix::process::geteuid().as_raw() == key.uid()
                && !TcpListener::bind(listener)
                    .is_err_and(|error| error.kind() == ErrorKind::PermissionDenied)
        };
        ensure!(
            has_listener(&tables.concat(), listener.port(), key.uid()) || can_bind(),
            "{listener} needs CAP_NET_BIND_SERVICE, which meridel.service does not grant; use a port from \
             {first_port} on, or run doctor as the node's user (uid {}) with the node's capabilities",
            key.uid()
        );
    }
    Ok(())
}

/// `socket_table` has the format of `/proc/net/tcp`, in which state `0A` is LISTEN.
fn has_listener(socket_table: &str, port: u16, uid: u32) -> bool {
    let (port_suffix, uid) = (format!(":{port:04X}"), uid.to_string());
    socket_table.lines().any(|line| {
        matches!(Vec::from_iter(line.split_whitespace())[..],
            [_, address, _, "0A", _, _, _, owner, ..] if address.ends_with(&port_suffix) && owner == uid)
    })
}

#[test]
fn only_a_listening_socket_of_the_user_counts() {
    let table = "0: 00000000:01BB 00000000:0000 0A 00000000:00000000 00:00000000 00000000 998 0 1\n\
                 1: 0100007F:0050 0100007F:0051 01 00000000:00000000 00:00000000 00000000 998 0 2";
    for (port, uid, expected) in [(443, 998, true), (443, 0, false), (80, 998, false), (81, 998, false)] {
        assert_eq!(has_listener(table, port, uid), expected, "port {port}, uid {uid}");
    }
}
