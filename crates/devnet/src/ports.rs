//! Port allocation that is safe when several clusters start at once.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr},
    ops::RangeInclusive,
};

use anyhow::{Context, Result, ensure};
use meridel_types::Addresses;
use socket2::{Domain, Socket, Type};

use crate::DevnetOptions;

pub(crate) const LOOPBACK_HOST: &str = "127.0.0.1";
const PORTS_PER_NODE: usize = 3;
const DEFAULT_BASE_PORT: u16 = 7400;
const CANDIDATE_PORTS: RangeInclusive<u16> = 10_000..=65_532;

/// Keeps other clusters off a node's TCP ports, also while the node is down. It is a UDP socket with
/// the number of the peer port: the kernel releases it when the process ends, and it needs no file.
#[derive(Debug)]
pub(crate) struct PortReservation {
    _socket: Socket,
}

impl PortReservation {
    /// For a new cluster. Fails while another has the port.
    fn acquire(peer_port: u16) -> Option<Self> {
        Self::bind_socket(peer_port, false).ok()
    }

    /// For an existing cluster, whose previous owner may still hold the port. So it changes owners without a gap.
    pub(crate) fn acquire_shared(peer_port: u16) -> Option<Self> {
        Self::bind_socket(peer_port, true).ok()
    }

    fn bind_socket(peer_port: u16, is_shared: bool) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        // Linux lets a socket join others only if it and all of them have this option at its `bind`.
        socket.set_reuse_address(is_shared)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, peer_port)).into())?;
        socket.set_reuse_address(true)?;
        Ok(Self { _socket: socket })
    }
}

pub(crate) struct Allocation {
    pub addresses: Addresses,
    pub reservation: Option<PortReservation>,
}

pub(crate) fn allocate_addresses(options: &DevnetOptions) -> Result<Vec<Allocation>> {
    if options.base_port.is_none() && options.hosts.is_empty() {
        return find_free_addresses(options.voter_count);
    }
    let base_port = options.base_port.unwrap_or(DEFAULT_BASE_PORT);
    ensure!(base_port != 0, "the base port must not be 0");
    let host_count = options.hosts.len().max(1);
    let allocate = |index: usize| {
        let host = options.hosts.get(index % host_count).map_or(LOOPBACK_HOST, String::as_str);
        let peer_port = u16::try_from(usize::from(base_port) + index / host_count * PORTS_PER_NODE)
            .ok()
            .filter(|port| port.checked_add(2).is_some())
            .with_context(|| {
                format!("base port {base_port} leaves no {PORTS_PER_NODE} ports for node {index}")
            })?;
        Ok(Allocation { addresses: build_addresses(host, peer_port), reservation: None })
    };
    (0..options.voter_count).map(allocate).collect()
}

/// Prefers ports outside the ephemeral range, which no outgoing connection can take.
pub(crate) fn find_free_addresses(node_count: usize) -> Result<Vec<Allocation>> {
    let ephemeral_ports = read_ephemeral_ports().unwrap_or(32_768..=60_999);
    let mut peer_ports: Vec<u16> = CANDIDATE_PORTS.step_by(PORTS_PER_NODE).collect();
    // A random start makes it unlikely that a stopped cluster loses its ports to a new one.
    rand::seq::SliceRandom::shuffle(&mut peer_ports[..], &mut rand::rng());
    peer_ports.sort_by_key(|&port| (port..=port + 2).any(|port| ephemeral_ports.contains(&port)));
    let allocate = |peer_port: u16| {
        let reservation = PortReservation::acquire(peer_port)?;
        let is_free =
            (peer_port..=peer_port + 2).all(|port| bind_probe((Ipv4Addr::LOCALHOST, port).into()).is_ok());
        is_free.then(|| Allocation {
            addresses: build_addresses(LOOPBACK_HOST, peer_port),
            reservation: Some(reservation),
        })
    };
    let allocations: Vec<_> = peer_ports.into_iter().filter_map(allocate).take(node_count).collect();
    let found_count = allocations.len();
    ensure!(found_count == node_count, "found free ports for {found_count} of {node_count} nodes");
    Ok(allocations)
}

/// Fails if a node could not listen on `address`. The socket must not listen: a child that another thread
/// spawns meanwhile holds a copy until its `exec`, and a listening copy would keep the node off the port.
pub(crate) fn bind_probe(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

fn read_ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ports = text.split_whitespace().map(|port| port.parse().ok());
    Some(ports.next()??..=ports.next()??)
}

fn build_addresses(host: &str, peer_port: u16) -> Addresses {
    let format_address = |offset: u16| format!("{host}:{}", peer_port + offset);
    Addresses { peer: format_address(0), stream: format_address(1), http: format_address(2) }
}

#[test]
fn a_surviving_probe_does_not_keep_a_node_off_its_port() {
    let allocation = find_free_addresses(1).unwrap().remove(0);
    let address = allocation.addresses.peer.parse().unwrap();
    let _probe = bind_probe(address).unwrap();
    let _listener = std::net::TcpListener::bind(address).unwrap();
    assert_eq!(bind_probe(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
}

#[test]
fn a_reservation_changes_owners_without_a_gap() {
    let allocation = find_free_addresses(1).unwrap().remove(0);
    let peer_port = allocation.addresses.peer.parse::<SocketAddr>().unwrap().port();
    assert!(PortReservation::acquire(peer_port).is_none());
    let _successor = PortReservation::acquire_shared(peer_port).unwrap();
    drop(allocation);
    assert!(PortReservation::acquire(peer_port).is_none());
}
