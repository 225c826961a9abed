//! Connects one hub to `PEER_COUNT` peers on loopback, all in this process, and sends on both channels
//! every 50 ms for `DURATION_S` seconds. Run it under `strace -c`, `perf` or `time -v` for the cost of
//! a message or a connection.
//!
//! Usage: `link_probe PEER_COUNT DURATION_S`

use std::{
    error::Error,
    future::poll_fn,
    net::Ipv4Addr,
    task::Poll,
    time::{Duration, Instant},
};

use meridel_network::{Network, NetworkConfig, NetworkEvent, raise_file_limit};
use meridel_replica::{Message, Progress};
use meridel_types::{
    Hash, MemberRecord, MemberStatus, SignatureScheme,
    testing::{build_test_member, derive_secrets},
};

const SEND_INTERVAL: Duration = Duration::from_millis(50);

fn start_network(index: usize, config: NetworkConfig) -> std::io::Result<(Network, MemberRecord)> {
    let secrets = derive_secrets(index, 0, SignatureScheme::Ed25519);
    let network = Network::start(config, Hash::ZERO, secrets.bank, &secrets.transport_key)?;
    let mut member = build_test_member(&secrets);
    member.addresses.peer = network.get_local_address().to_string();
    Ok((network, MemberRecord { member, status: MemberStatus::Voter }))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = std::env::args().skip(1).map(|text| text.parse()).collect::<Result<Vec<u32>, _>>()?;
    let [peer_count, duration_s] = arguments[..] else {
        return Err("usage: link_probe PEER_COUNT DURATION_S".into());
    };
    let config = NetworkConfig { listen: (Ipv4Addr::LOCALHOST, 0).into(), ..NetworkConfig::default() };
    raise_file_limit()?;
    let nodes = (0..=peer_count as usize).map(|index| start_network(index, config.clone()));
    let (mut networks, members): (Vec<_>, Vec<_>) = nodes.collect::<Result<_, _>>()?;
    let (start, mut events) = (Instant::now(), Vec::new());
    for (index, network) in networks.iter_mut().enumerate() {
        network.set_members(if index == 0 { &members } else { &members[..1] }, 0, &mut events);
    }
    let recipients: Vec<_> = members[1..].iter().map(|record| record.member.bank).collect();
    let messages = [
        Message::Ping { id: 0, progress: Progress::default() },
        Message::Forward { work: Vec::new(), is_overdue: false },
    ];
    let (mut sends, mut connected_count) = (tokio::time::interval(SEND_INTERVAL), 0);
    let rounds = poll_fn(|context| {
        for (index, network) in networks.iter_mut().enumerate() {
            network.poll_events(context, &mut events);
            for event in events.drain(..).filter(|_| index == 0) {
                if let NetworkEvent::Connection { is_connected, .. } = event {
                    connected_count = if is_connected { connected_count + 1 } else { connected_count - 1 };
                    if connected_count == peer_count {
                        println!("{peer_count} peers connected after {:.0?}", start.elapsed());
                    }
                }
            }
            while index == 0 && sends.poll_tick(context).is_ready() {
                messages.iter().for_each(|message| network.send_message(&recipients, message));
            }
            network.flush_queues();
        }
        Poll::<()>::Pending
    });
    let _ = tokio::time::timeout(
        Duration::from_secs(duration_s.into()),
        tokio::task::coop::unconstrained(rounds),
    )
    .await;
    println!("hub: {:?}", networks[0].get_counters());
    Ok(())
}
