//! What the first scan of a new journal downloads, and how it resumes.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use meridel_client::{ClientConfig, NodeEndpoint};
use meridel_types::{Batch, MotionAction, SignatureScheme, testing::derive_secrets};

use crate::{fixture::*, proxy::start_proxy};

/// Over half of the history, and several times what a start reads besides.
const MAX_FORWARDED_BYTES: usize = 5 << 20;
const MAX_START_COUNT: usize = 20;

/// Starts a gateway behind a proxy that sets `is_stalled` once a connection has carried `MAX_FORWARDED_BYTES`. From
/// then on it calls `discards_data` before it forwards anything.
pub fn start_behind_proxy(
    cluster: &Cluster,
    config: &str,
    is_stalled: Arc<AtomicBool>,
    discards_data: impl Fn() -> bool + Clone + Send + 'static,
) -> Gateway {
    let node = cluster.devnet.get_node(0);
    let stream = start_proxy(node.get_member().addresses.stream.clone(), move |byte_count| {
        is_stalled.fetch_or(byte_count > MAX_FORWARDED_BYTES, Ordering::Relaxed) && discards_data()
    });
    let (path, nodes) = (node.get_client_config_path(), vec![NodeEndpoint { bank: node.get_bank(), stream }]);
    let client_config = ClientConfig { nodes, ..ClientConfig::read(&path).unwrap() };
    fs::write(path.with_file_name("proxied.toml"), toml::to_string(&client_config).unwrap()).unwrap();
    cluster.try_start_gateway(0, &format!("client = 'proxied.toml'\n{config}")).unwrap()
}

/// Adds `batch_count` batches of 118 kB of the bank `bank_index` to the history.
pub fn add_large_batches(cluster: &Cluster, bank_index: usize, id_prefix: &str, batch_count: usize) {
    let (client, runtime) = (cluster.open_client(bank_index), tokio::runtime::Runtime::new().unwrap());
    for index in 0..batch_count {
        let batch = cluster.build_batch(&format!("{id_prefix}-{index}"), &[(0, 1); 700]);
        let mut batch = Batch { debtor: client.get_bank(), ..batch };
        batch.transfers.iter_mut().for_each(|transfer| transfer.reference = Some("r".repeat(140)));
        runtime.block_on(client.submit_batch(&client.sign_batch(batch).unwrap())).unwrap();
    }
}

/// Returns whether a new gateway of bank 0 pays before it has downloaded `MAX_FORWARDED_BYTES`.
fn pays_within_download_limit(cluster: &Cluster) -> bool {
    let is_stalled = Arc::new(AtomicBool::new(false));
    let gateway = start_behind_proxy(cluster, CONFIG, Arc::clone(&is_stalled), || true);
    let is_paid = || gateway.post_json("wait_ms=100", &build_json("first", &[(0, 1)])).status == 200;
    wait_until(|| is_stalled.load(Ordering::Relaxed) || is_paid());
    !is_stalled.load(Ordering::Relaxed)
}

#[apply(register_test!)]
fn scan_downloads_no_entry_again_for_each_epoch() {
    let cluster = Cluster::start();
    add_large_batches(&cluster, 2, "other", 15);
    for index in 4..14 {
        let member = derive_secrets(index, 0, SignatureScheme::Ed25519).build_member(Default::default());
        cluster.pass_motion(MotionAction::Register { member: member.into() });
    }
    assert!(pays_within_download_limit(&cluster));
}

#[apply(register_test!)]
fn known_issue_a_gateway_downloads_the_batches_of_other_banks_before_it_pays() {
    let cluster = Cluster::start();
    add_large_batches(&cluster, 2, "other", 60);
    assert!(!pays_within_download_limit(&cluster), "the known issue is fixed if it pays");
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
        add_large_batches(&cluster, 0, &format!("b{number}"), if number < 2 { 40 } else { 0 });
    }
    cluster.delete_journal();
    cluster.advance_clock(100 * DAY_S);
    let has_completed_scan = |_| {
        let is_stalled = Arc::new(AtomicBool::new(false));
        let gateway = start_behind_proxy(&cluster, CONFIG, Arc::clone(&is_stalled), || true);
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
