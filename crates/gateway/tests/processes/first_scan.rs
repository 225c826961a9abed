//! A new journal whose first scan of the history is interrupted.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use meridel_client::{ClientConfig, NodeEndpoint};

use crate::{fixture::*, proxy::start_proxy};

/// Over half of the history, and several times what a start reads besides.
const MAX_FORWARDED_BYTES: usize = 5 << 20;
const MAX_START_COUNT: usize = 20;

/// Starts a gateway behind a proxy that stalls and sets `is_stalled` once a connection has carried `MAX_FORWARDED_BYTES`.
fn start_behind_proxy(cluster: &Cluster, is_stalled: Arc<AtomicBool>) -> Gateway {
    let node = cluster.devnet.get_node(0);
    let stream = start_proxy(node.get_member().addresses.stream.clone(), move |byte_count| {
        is_stalled.fetch_or(byte_count > MAX_FORWARDED_BYTES, Ordering::Relaxed)
    });
    let (path, nodes) = (node.get_client_config_path(), vec![NodeEndpoint { bank: node.get_bank(), stream }]);
    let config = ClientConfig { nodes, ..ClientConfig::read(&path).unwrap() };
    fs::write(path.with_file_name("proxied.toml"), toml::to_string(&config).unwrap()).unwrap();
    cluster.try_start_gateway(0, &format!("{CONFIG}client = 'proxied.toml'")).unwrap()
}

#[apply(register_test!)]
fn scan_for_old_withdrawals_resumes_after_a_kill_and_misses_none() {
    let mut cluster = Cluster::start_at_noon();
    let messages = [0, 1, 2].map(|number| build_dated(&format!("m{number}"), number + 1, 900, 100));
    for (number, message) in messages.iter().enumerate() {
        let gateway = cluster.start_gateway(0);
        assert_eq!(gateway.post_xml("wait_ms=0", message).status, 202);
        assert_eq!(gateway.confirm_withdrawal(&format!("m{number}")), 200);
        drop(gateway);
        for index in 0..if number < 2 { 40 } else { 0 } {
            let mut batch = cluster.build_batch(&format!("b{number}-{index}"), &[(0, 1); 700]);
            batch.transfers.iter_mut().for_each(|transfer| transfer.reference = Some("r".repeat(140)));
            cluster.submit_batch(batch);
        }
    }
    cluster.delete_journal();
    cluster.advance_clock(100 * DAY_S);
    let has_completed_scan = |_| {
        let is_stalled = Arc::new(AtomicBool::new(false));
        let gateway = start_behind_proxy(&cluster, Arc::clone(&is_stalled));
        wait_until(|| is_stalled.load(Ordering::Relaxed) || gateway.get_path("/healthz").status == 200);
        !is_stalled.load(Ordering::Relaxed)
    };
    let kill_count = (0..MAX_START_COUNT).position(has_completed_scan).expect("no start completed the scan");
    assert!(kill_count > 0);
    let gateway = cluster.start_gateway(0);
    for message in &messages {
        assert_eq!(gateway.post_until_available(message).list_codes(), ["DS02"]);
    }
}
