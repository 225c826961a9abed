use std::{collections::BTreeSet, net::TcpListener, path::Path, thread};

use meridel_devnet::{Devnet, DevnetOptions};
use tempfile::TempDir;

fn create_devnet(options: &DevnetOptions) -> (TempDir, Devnet) {
    let directory = TempDir::new().unwrap();
    let devnet = Devnet::create(directory.path(), options).unwrap();
    (directory, devnet)
}

#[test]
fn reopened_cluster_has_the_same_genesis_and_added_banks() {
    let mut options = DevnetOptions::with_voter_count(5);
    options.settings.leader_term_ms = 1234;
    let (directory, mut devnet) = create_devnet(&options);
    let added_member = devnet.add_bank(None).unwrap().get_member().clone();
    let spare_key = devnet.get_node(0).add_voting_key().unwrap();

    let reopened = Devnet::open_or_create(directory.path(), &DevnetOptions::default()).unwrap();
    assert_eq!(reopened.get_genesis(), devnet.get_genesis());
    assert_eq!((reopened.get_genesis().fault_bound, reopened.get_nodes().len()), (1, 6));
    let balances: Vec<_> =
        reopened.get_genesis().accounts[..3].iter().map(|account| account.balance).collect();
    assert_eq!(balances, [100_000_000_000, 100_000_000_000, 1_000_000_000]);
    let added = reopened.get_node(5);
    assert_eq!(added.read_secrets().unwrap().build_member(added_member.addresses.clone()), added_member);
    assert_eq!(added.read_config().unwrap().replica.leader_term_ms, 1234);
    assert_eq!(
        reopened.get_node(0).read_voting_keys().unwrap()[1].get_public_key(),
        spare_key.get_public_key()
    );
    assert!(Devnet::create(directory.path(), &options).unwrap_err().to_string().contains("already holds"));
}

#[test]
fn invalid_options_write_nothing() {
    let small = DevnetOptions::with_voter_count(4);
    let cases = [
        (DevnetOptions::with_voter_count(0), "needs 4 (3f + 1)"),
        (DevnetOptions { fault_bound: Some(2), ..small.clone() }, "needs 7 (3f + 1)"),
        (DevnetOptions { base_port: Some(65_530), ..small.clone() }, "leaves no 3 ports for node 2"),
        (DevnetOptions { currencies: Vec::new(), ..small }, "0 currencies"),
    ];
    let directory = TempDir::new().unwrap();
    for (options, expected_cause) in cases {
        let message = format!("{:#}", Devnet::create(directory.path(), &options).unwrap_err());
        assert!(message.contains(expected_cause), "{message}");
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}

#[test]
fn concurrent_clusters_get_distinct_ports() {
    let options = DevnetOptions::with_voter_count(31);
    let clusters: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..8).map(|_| scope.spawn(|| create_devnet(&options))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let members = clusters.iter().flat_map(|(_, devnet)| &devnet.get_genesis().members);
    let addresses: BTreeSet<_> = members
        .flat_map(|member| [&member.addresses.peer, &member.addresses.stream, &member.addresses.http])
        .collect();
    assert_eq!(addresses.len(), 8 * 31 * 3);
}

#[test]
fn nodes_of_other_hosts_listen_on_all_interfaces() {
    let hosts = vec!["a.invalid".into(), "b.invalid".into()];
    let (_directory, devnet) = create_devnet(&DevnetOptions { hosts, ..DevnetOptions::with_voter_count(4) });
    let peers: Vec<_> = devnet.get_genesis().members.iter().map(|member| &member.addresses.peer).collect();
    assert_eq!(peers, ["a.invalid:7400", "b.invalid:7400", "a.invalid:7403", "b.invalid:7403"]);
    // A name may have only an IPv6 address.
    let expected = if std::net::UdpSocket::bind("[::1]:0").is_ok() { "[::]:7405" } else { "0.0.0.0:7405" };
    assert_eq!(devnet.get_node(3).read_config().unwrap().api.http_listen.to_string(), expected);
}

#[test]
fn occupied_port_is_reported_before_any_start() {
    let (_directory, devnet) = create_devnet(&DevnetOptions::with_voter_count(4));
    let address = &devnet.get_node(3).get_member().addresses.http;
    let _listener = TcpListener::bind(address).unwrap();
    let message = devnet.start_all(Path::new("/nonexistent")).unwrap_err().to_string();
    assert_eq!(message, format!("the node of B004ZZT0 cannot listen on {address}"));
}
