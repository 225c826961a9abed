//! Stored clusters and receipts that every later version must open. See fixtures/README.md.

use std::{
    fs::{self, File},
    io::BufReader,
    path::{Path, PathBuf},
};

use lzma_rust2::{XzOptions, XzReader, XzWriter};
use meridel_client::{Client, ClientConfig};
use meridel_devnet::Devnet;
use meridel_storage::{StoreOptions, verify_store};
use meridel_types::{
    Batch, DAY_MS, Date, HistoryCheck, Member, Nonce, RULES_VERSION, SignatureScheme, Transfer, Uetr,
    testing::get_euro,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    governance::{restart_node, rotate_key, write_proof},
    harness::{
        PROGRAM, READY_TIMEOUT, Workspace, build_clock, get_bank, get_config, initialize_devnet, wait_until,
    },
};

pub const FIXTURE_ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
const ARCHIVE_NAME: &str = "cluster.tar.xz";
const BACKUP_ARCHIVE_NAME: &str = "backup.tar.xz";
const NODE_CONFIG: &str = "--node-config banks/B001ZZT0/node.toml";
const DATA_DIRECTORY: &str = "banks/B001ZZT0/data";
const SCHEMES: [SignatureScheme; 2] = [SignatureScheme::Ed25519, SignatureScheme::Bls12381];
const RELEASE_COUNT: usize = 5;
const VOTER_COUNT: usize = 5;
/// The bank whose first voting key is retired, from version 2 of the rules on.
const ROTATED_BANK_INDEX: usize = 2;
const SHORT_OUTAGE_MS: u64 = 600_000;

/// What the version that wrote the fixture reported.
#[derive(Serialize, Deserialize)]
struct Expected {
    /// The output of `meridel verify`, by position.
    receipts: Vec<Value>,
    /// In minor units of EUR, by bank index.
    balances: Vec<i64>,
    history_root: Value,
    /// From the status of a node. Version 0.1.0 had none.
    allowances: Option<Value>,
}

fn list_fixtures() -> Vec<PathBuf> {
    let paths = fs::read_dir(FIXTURE_ROOT).unwrap().map(|entry| entry.unwrap().path());
    let directories: Vec<_> = paths.filter(|path| path.is_dir()).collect();
    assert_eq!(
        directories.len(),
        RELEASE_COUNT * SCHEMES.len(),
        "expected a fixture for each release and scheme"
    );
    directories
}

fn is_first_release(fixture: &Path) -> bool {
    fixture.file_name().unwrap().to_string_lossy().starts_with("0.1.0-")
}

fn parse_file<T: serde::de::DeserializeOwned>(path: &Path) -> T {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

fn format_receipt_name(position: usize) -> String {
    format!("receipt-{position:02}.json")
}

fn read_entry(path: &Path) -> Value {
    parse_file::<Value>(path)["receipt"]["entry"].take()
}

fn get_first_uetr(entry: &Value) -> Uetr {
    entry["body"]["batch"]["batch"]["batch"]["transfers"][0]["uetr"].as_str().unwrap().parse().unwrap()
}

pub fn unpack_archive(path: &Path, workspace: &Workspace) {
    let archive = XzReader::new(BufReader::new(File::open(path).unwrap()), false);
    tar::Archive::new(archive).unpack(workspace.get_path(".")).unwrap();
}

fn list_balances(workspace: &Workspace) -> Vec<i64> {
    (0..VOTER_COUNT).map(|index| workspace.get_balance(index)).collect()
}

/// Writes a payment file whose UETRs are new, and returns the arguments that submit it.
fn build_payment(workspace: &Workspace, batch_id: &str, row_count: usize) -> String {
    let format_row = |index: usize| {
        let (creditor, suffix) = (2 + index % 4, &Nonce::generate().to_string()[..12]);
        format!("B00{creditor}ZZT0,EUR,{index}.25,Gebühr {index},00000000-0000-4000-8000-{suffix}\n")
    };
    let rows: String = (0..row_count).map(format_row).collect();
    workspace.write_file("uetrs.csv", format!("creditor,currency,amount,reference,uetr\n{rows}"));
    format!("submit {} uetrs.csv --batch-id {batch_id} --date {}", get_config(0), workspace.date)
}

/// Submits a batch with a `history_check`, whose transfers have `known_uetr` and a new one. Returns its outcomes.
fn submit_repeated_uetr(workspace: &Workspace, known_uetr: Uetr) -> Value {
    let status = workspace.get_status();
    let ledger_size = status["ledger_size"].as_u64().unwrap();
    let date = Date::from_unix_ms(status["ledger_time_ms"].as_u64().unwrap());
    let transfers = [known_uetr, Uetr([ledger_size as u8; 16])].map(|uetr| Transfer {
        creditor: get_bank(1),
        currency: get_euro(),
        amount: 25,
        reference: None,
        uetr: Some(uetr),
    });
    // Without the state directory, in which a fixture has only the files of its release.
    let config = workspace.read_file("banks/B001ZZT0/client.toml").replace("state_directory", "# ");
    let config_file = tempfile::NamedTempFile::new_in(workspace.get_path("banks/B001ZZT0")).unwrap();
    fs::write(&config_file, config).unwrap();
    let receipt = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_config_file(config_file.path()).unwrap();
        let batch = Batch {
            history_check: Some(HistoryCheck { ledger_size, date }),
            expires_at_ms: date.get_start_ms() + 2 * DAY_MS,
            ..client.build_batch(&format!("repeat-{ledger_size}"), date, false, transfers.into())
        };
        client.with_timeout(READY_TIMEOUT).submit_batch(&client.sign_batch(batch).unwrap()).await.unwrap()
    });
    json!(receipt.entry)["body"]["batch"]["result"]["executed"].take()
}

/// Moves every listener to the ports that `port_owner` has reserved, since those in genesis may be taken.
pub fn move_listeners(devnet: &Devnet, port_owner: &Devnet) {
    let members = &port_owner.get_genesis().members;
    let format_endpoint = |member: &Member| {
        format!("[[nodes]]\nbank = '{}'\nstream = '{}'\n", member.bank, member.addresses.stream)
    };
    let endpoints: String = members.iter().map(format_endpoint).collect();
    for (node, member) in std::iter::zip(devnet.get_nodes(), members) {
        node.update_config(|config| {
            config.network.listen = member.addresses.peer.parse().unwrap();
            config.api.stream_listen = member.addresses.stream.parse().unwrap();
            config.api.http_listen = member.addresses.http.parse().unwrap();
        })
        .unwrap();
        let peers = members.iter().filter(|peer| peer.bank != member.bank);
        node.set_peer_addresses(peers.map(|peer| (peer.bank, peer.addresses.peer.clone()))).unwrap();
        let path = node.get_client_config_path();
        fs::write(&path, fs::read_to_string(&path).unwrap() + &endpoints).unwrap();
    }
}

#[test]
fn stored_receipts_verify() {
    for fixture in list_fixtures() {
        let (workspace, expected) =
            (Workspace::new(), parse_file::<Expected>(&fixture.join("expected.json")));
        fs::copy(fixture.join("genesis.json"), workspace.get_path("genesis.json")).unwrap();
        for (position, summary) in expected.receipts.iter().enumerate() {
            fs::copy(fixture.join(format_receipt_name(position)), workspace.get_path("r.json")).unwrap();
            let actual = workspace.run_json("verify r.json --genesis genesis.json");
            for (key, value) in summary.as_object().unwrap() {
                assert_eq!(&actual[key], value, "{key} at position {position} of {}", fixture.display());
            }
        }
        assert!(expected.receipts.last().unwrap()["epoch"].as_u64() >= Some(3));
    }
}

#[test]
fn backup_refuses_a_directory_of_the_first_release_and_changes_nothing() {
    for fixture in list_fixtures().into_iter().filter(|fixture| is_first_release(fixture)) {
        let workspace = Workspace::new();
        unpack_archive(&fixture.join(ARCHIVE_NAME), &workspace);
        let read_data = || workspace.read_directory_tree(DATA_DIRECTORY);
        let original = read_data();
        let backup = format!("backup {NODE_CONFIG} --output-directory backup");
        workspace.run_failing(&backup, "back it up with the program of 0.1.0");
        assert!(!workspace.get_path("backup").exists() && read_data() == original);
    }
}

/// An operator who runs the new `doctor` before an upgrade must still be able to start the earlier release.
#[test]
fn doctor_verifies_a_directory_of_the_first_release_and_changes_nothing() {
    for fixture in list_fixtures().into_iter().filter(|fixture| is_first_release(fixture)) {
        let cluster = StoredCluster::open(fixture, SHORT_OUTAGE_MS);
        let read_data = || cluster.workspace.read_directory_tree(DATA_DIRECTORY);
        let original = read_data();
        let output =
            cluster.workspace.run_command(&format!("doctor {} {NODE_CONFIG} --verify-data", get_config(0)));
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(text.contains("ok      data"), "{text}");
        assert!(read_data() == original, "doctor changed {DATA_DIRECTORY}");
    }
}

#[test]
fn backup_of_a_stored_directory_keeps_its_format_version_and_its_duplicate_table() {
    for fixture in list_fixtures().into_iter().filter(|fixture| !is_first_release(fixture)) {
        let workspace = Workspace::new();
        unpack_archive(&fixture.join(ARCHIVE_NAME), &workspace);
        workspace.run_json(&format!("backup {NODE_CONFIG} --output-directory backup"));
        let read_files = |name: &Path| {
            [DATA_DIRECTORY, "backup"].map(|root| std::fs::read(workspace.get_path(root).join(name)).unwrap())
        };
        let [original, copy] = read_files(Path::new("manifest"));
        assert_eq!(copy[8..12], original[8..12]);
        let runs = Vec::from_iter(workspace.get_path("backup/duplicates").read_dir().unwrap());
        assert!(!runs.is_empty());
        for run in runs {
            let [original, copy] = read_files(&Path::new("duplicates").join(run.unwrap().file_name()));
            assert!(copy == original);
        }
    }
}

/// An unpacked fixture, whose processes have a clock that starts `outage_ms` after its last entry.
struct StoredCluster {
    devnet: Devnet,
    _port_owner: (Devnet, Workspace),
    workspace: Workspace,
    fixture: PathBuf,
    expected: Expected,
    outage_ms: u64,
}

impl StoredCluster {
    fn open(fixture: PathBuf, outage_ms: u64) -> Self {
        println!("{}", fixture.display());
        let (mut workspace, port_workspace) = (Workspace::new(), Workspace::new());
        let expected: Expected = parse_file(&fixture.join("expected.json"));
        unpack_archive(&fixture.join(ARCHIVE_NAME), &workspace);
        let (port_owner, devnet) =
            (port_workspace.create_cluster(VOTER_COUNT), Devnet::open(&workspace.get_path(".")).unwrap());
        move_listeners(&devnet, &port_owner);
        let start_ms = expected.receipts.last().unwrap()["time_ms"].as_u64().unwrap() + outage_ms;
        let clock = build_clock(&workspace, start_ms);
        for node in devnet.get_nodes() {
            node.set_program(PROGRAM);
            node.set_clock(&clock);
        }
        (workspace.date, workspace.clock) = (Date::from_unix_ms(start_ms), Some(clock));
        Self { devnet, _port_owner: (port_owner, port_workspace), workspace, fixture, expected, outage_ms }
    }

    fn read_stored_entry(&self, position: usize) -> Value {
        read_entry(&self.fixture.join(format_receipt_name(position)))
    }

    /// Starts one node alone, so that no peer can supply what it failed to read.
    fn check_single_node(&self, index: usize, expects_data_loss: bool) {
        let node = self.devnet.get_node(index);
        let verification = verify_store(&node.get_data_directory(), &StoreOptions::default(), |_, _| {});
        assert_eq!(verification.unwrap().problems, [""; 0]);
        node.start().unwrap();
        let status = node.wait_for_status(READY_TIMEOUT, |_| true).unwrap();
        assert_eq!(
            (status.data_loss_id.is_some(), status.missing_entry_count, json!(status.history_root)),
            (expects_data_loss, 0, self.expected.history_root.clone())
        );
        node.stop().unwrap();
    }

    fn start_nodes(&self) {
        self.devnet.start_all(Path::new(PROGRAM)).unwrap();
        self.devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    }

    fn check_history(&self) {
        let workspace = &self.workspace;
        assert_eq!(list_balances(workspace), self.expected.balances);
        for position in 0..self.expected.receipts.len() {
            workspace.run_json(&format!("receipt {} --position {position} --output r.json", get_config(1)));
            let actual = read_entry(&workspace.get_path("r.json"));
            assert!(
                actual.is_object() && actual == self.read_stored_entry(position),
                "position {position}: {actual}"
            );
        }
        self.check_lookup("");
    }

    fn check_lookup(&self, options: &str) {
        let uetr = get_first_uetr(&self.read_stored_entry(0)).to_string();
        let answer = self.workspace.run_json(&format!("lookup {} {uetr} {options}", get_config(1)));
        let positions = answer["transfers"].as_array().unwrap().iter().map(|found| found["position"].clone());
        let has_uetr = |&position: &usize| self.read_stored_entry(position).to_string().contains(&uetr);
        assert_eq!(
            Vec::from_iter(positions),
            Vec::from_iter((0..self.expected.receipts.len()).filter(has_uetr))
        );
    }

    /// Settles a payment under the current rules, which must have kept the state of the earlier ones.
    fn check_new_entries(&self) {
        let (workspace, config) = (&self.workspace, get_config(0));
        let result = workspace.run_json(&build_payment(workspace, "new", 1));
        let mut position = self.expected.receipts.len();
        for version in self.devnet.get_genesis().version + 1..=RULES_VERSION {
            let upgrade = workspace.run_text(&format!("receipt {config} --position {position}"));
            assert!(
                upgrade.contains(&format!("start version {version} of the ledger's rules: applied")),
                "{upgrade}"
            );
            position += 1;
        }
        assert_eq!((&result["position"], &result["outcomes"]), (&json!(position), &json!(["settled"])));
        // The command has learned the upgraded rules, so its batch gives both banks a value date.
        let feed = workspace.run_json(&format!("feed {config} --cursor {position}"));
        assert!(feed["movements"][0]["value_date"].is_string(), "{feed}");
        // So does a library's: at once with that state directory, and after its first read without one.
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut config = ClientConfig::read(&workspace.get_path("banks/B001ZZT0/client.toml")).unwrap();
            let open_client = |config: &ClientConfig| {
                Client::new(config.load_options(config.load_verifier().unwrap()).unwrap()).unwrap()
            };
            assert_eq!(open_client(&config).find_utc_offset_minutes(0), Some(0));
            config.state_directory = None;
            let client = open_client(&config).with_timeout(READY_TIMEOUT);
            client.get_status().await.unwrap();
            assert_eq!(client.find_utc_offset_minutes(0), Some(0));
        });

        let expected_outcomes = match self.outage_ms {
            SHORT_OUTAGE_MS => ["duplicate_uetr", "atomic_batch_rejected"],
            _ => ["settled"; 2],
        };
        let outcomes = submit_repeated_uetr(workspace, get_first_uetr(&self.read_stored_entry(0)));
        assert_eq!(outcomes, json!(expected_outcomes));
        if let Some(allowances) = &self.expected.allowances {
            let list_limits = |allowances: &Value| {
                let allowances = allowances.as_array().unwrap().iter();
                Vec::from_iter(
                    allowances.map(|allowance| json!([allowance["bank"], allowance["daily_bytes"]])),
                )
            };
            let status = self
                .devnet
                .get_node(0)
                .wait_for_status(READY_TIMEOUT, |status| status.rules_version == RULES_VERSION);
            assert_eq!(list_limits(&json!(status.unwrap().allowances)), list_limits(allowances));
            assert!(list_limits(allowances).contains(&json!(["B004ZZT0", 7 << 20])));

            write_proof(workspace, &self.devnet, ROTATED_BANK_INDEX);
            let result = workspace.run_json(&format!("proof submit {config} proof.json"));
            assert_eq!(result["decision"]["applied"]["excluded"], json!([get_bank(ROTATED_BANK_INDEX)]));
        }
        workspace.run_json(&format!("audit {config}"));
    }
}

fn check_stored_clusters(outage_ms: u64) {
    for fixture in list_fixtures() {
        let cluster = StoredCluster::open(fixture, outage_ms);
        (0..VOTER_COUNT).for_each(|index| cluster.check_single_node(index, false));
        cluster.start_nodes();
        cluster.check_history();
        cluster.check_new_entries();
    }
}

#[test]
fn stored_clusters_start_without_repair_and_settle() {
    check_stored_clusters(SHORT_OUTAGE_MS);
}

#[test]
fn stored_clusters_start_and_settle_a_year_later() {
    check_stored_clusters(365 * DAY_MS);
}

#[test]
fn stored_backups_restore_a_node_that_votes() {
    for fixture in list_fixtures() {
        let cluster = StoredCluster::open(fixture, SHORT_OUTAGE_MS);
        unpack_archive(&cluster.fixture.join(BACKUP_ARCHIVE_NAME), &cluster.workspace);
        fs::remove_dir_all(cluster.devnet.get_node(0).get_data_directory()).unwrap();
        cluster.workspace.run_json(&format!("restore {NODE_CONFIG} --backup-directory backup"));
        cluster.check_single_node(0, true);
        cluster.start_nodes();
        cluster.check_history();
        // From here on, the quorum of the five voters includes the restored node.
        cluster.devnet.get_node(ROTATED_BANK_INDEX).stop().unwrap();
        cluster.check_new_entries();
    }
}

#[test]
fn stored_indexes_are_rebuilt_and_then_deleted() {
    for name in
        ["0.3.0", "0.4.0"].into_iter().flat_map(|version| SCHEMES.map(|scheme| format!("{version}-{scheme}")))
    {
        let cluster = StoredCluster::open(Path::new(FIXTURE_ROOT).join(name), SHORT_OUTAGE_MS);
        let chain_id = cluster.devnet.get_genesis().compute_chain_id();
        let old_directory =
            cluster.workspace.get_path(&format!("banks/B002ZZT0/client-state/{chain_id}/history-1-B002ZZT0"));
        // Without a node nothing replaces the old index, so it stays.
        cluster.workspace.run_json(&format!("feed {} --allow-stale", get_config(1)));
        assert!(old_directory.exists());
        // The rebuild needs no quorum.
        let node = cluster.devnet.get_node(1);
        node.start().unwrap();
        node.wait_for_status(READY_TIMEOUT, |_| true).unwrap();
        cluster.check_lookup("--allow-stale");
        node.stop().unwrap();

        cluster.start_nodes();
        let report = cluster.workspace.run_json(&format!("index {} --verify", get_config(1)));
        assert_eq!(report["replaced_segment_count"], 0);
        assert!(report["directory"].as_str().unwrap().ends_with("history-2-B002ZZT0"), "{report}");
        assert!(!old_directory.exists());
    }
}

/// Orders every kind of entry and result, over at least four epochs. Returns the ledger size.
fn write_history(workspace: &Workspace, devnet: &Devnet) -> usize {
    let config = get_config(0);
    workspace.run_json(&build_payment(workspace, "first", 3));
    workspace.run_failing(&build_payment(workspace, "first", 1), "conflict");
    workspace.pass_motion("fund B002ZZT0 EUR 5.50");
    write_proof(workspace, devnet, 4);
    workspace.run_json(&format!("proof submit {config} proof.json"));
    // An entry above 4,096 bytes is stored with its leaf hash.
    workspace.run_json(&build_payment(workspace, "large", 80));
    assert!(workspace.pass_motion("exclude B004ZZT0")["refused"].is_object());
    workspace.pass_motion("withdraw-exclusion B004ZZT0");
    workspace.run_failing(&(build_payment(workspace, "late", 1) + " --expires-in-s 0"), "expir");
    let public_key_file = rotate_key(workspace, 4, "voting");
    restart_node(workspace, devnet, 4);
    workspace.pass_motion(&format!("readmit {public_key_file}"));
    if devnet.get_genesis().version >= 2 {
        let public_key_file = rotate_key(workspace, ROTATED_BANK_INDEX, "voting");
        restart_node(workspace, devnet, ROTATED_BANK_INDEX);
        workspace.pass_motion(&format!("replace-key {public_key_file}"));
        workspace.pass_motion("change-allowance --bank B004ZZT0 7");
        workspace.pass_motion("change-allowance 2048");
        workspace.run_json(&format!("receipt {config} --position 0 --output r.json"));
        submit_repeated_uetr(workspace, get_first_uetr(&read_entry(&workspace.get_path("r.json"))));
    }
    if devnet.get_genesis().version >= 4 {
        workspace.write_file("unfunded.csv", "creditor,currency,amount\nB001ZZT0,EUR,2000000000.00\n");
        let arguments = format!("unfunded.csv --queue --batch-id 0042 --date {}", workspace.date);
        workspace.run_command(&format!("submit {} {arguments}", get_config(1)));
        workspace.run_json(&format!("queue cancel {} --batch-id 0042", get_config(1)));
        for command in ["freeze", "unfreeze"] {
            workspace
                .run_json(&format!("{command} {} --key banks/B002ZZT0/keys/governance.key", get_config(1)));
        }
        workspace.pass_motion("suspend B003ZZT0");
        workspace.pass_motion("reinstate B003ZZT0");
    }
    workspace
        .write_file("mixed.csv", "creditor,currency,amount\nB001ZZT0,JPY,7\nB001ZZT0,EUR,2000000000.00\n");
    let last = workspace.run_json(&format!(
        "submit {} mixed.csv --batch-id mixed --date {}",
        get_config(4),
        workspace.date
    ));
    last["position"].as_u64().unwrap() as usize + 1
}

fn create_workspace(program: &Path) -> Workspace {
    let mut workspace = Workspace::new();
    workspace.program = program.into();
    workspace
}

/// Only the program of a release is sure to decode the status of its nodes.
fn wait_for_ready_status(workspace: &Workspace, index: usize) -> Value {
    workspace.run_json(&format!("node-status {} --wait --timeout-s 120", get_config(index)))
}

pub fn write_archive(path: &Path, workspace: &Workspace, file_names: &[&str], directory_name: &str) {
    // The dictionary of xz spans the nodes, whose prewritten log segments are nearly equal.
    let output = XzWriter::new(File::create_new(path).unwrap(), XzOptions::with_preset(9)).unwrap();
    let mut archive = tar::Builder::new(output);
    for name in file_names {
        archive.append_path_with_name(workspace.get_path(name), name).unwrap();
    }
    archive.append_dir_all(directory_name, workspace.get_path(directory_name)).unwrap();
    archive.into_inner().unwrap().finish().unwrap();
}

fn write_fixture(program: &Path, signature_scheme: SignatureScheme, output_directory: &Path) {
    let workspace = create_workspace(program);
    let devnet = initialize_devnet(
        &workspace,
        &mut workspace.build_command(&format!(
            "devnet --directory . --voters {VOTER_COUNT} --signature-scheme {signature_scheme}"
        )),
    );
    for path in devnet.get_nodes().iter().map(|node| node.get_config_path()) {
        // With the smallest interval, the stores hold checkpoints as well as log records.
        let text = fs::read_to_string(&path).unwrap() + "\n[storage]\ncheckpoint_interval_bytes = 4096\n";
        fs::write(path, text).unwrap();
    }
    devnet.start_all(program).unwrap();
    (0..VOTER_COUNT).for_each(|index| drop(wait_for_ready_status(&workspace, index)));
    let ledger_size = write_history(&workspace, &devnet);
    for index in 0..VOTER_COUNT {
        wait_until(|| wait_for_ready_status(&workspace, index)["ledger_size"] == ledger_size);
    }

    fs::create_dir(output_directory).expect("a fixture is never overwritten");
    let copy_file = |name: &str| fs::copy(workspace.get_path(name), output_directory.join(name)).unwrap();
    let store_receipt = |position| {
        let name = format_receipt_name(position);
        workspace.run_json(&format!("receipt {} --position {position} --output {name}", get_config(0)));
        // Without indentation, which is a third of the size.
        workspace.write_file(&name, format!("{}\n", parse_file::<Value>(&workspace.get_path(&name))));
        copy_file(&name);
        workspace.run_json(&format!("verify {name} --genesis genesis.json"))
    };
    let expected = Expected {
        receipts: (0..ledger_size).map(store_receipt).collect(),
        balances: list_balances(&workspace),
        history_root: workspace.get_status()["history_root"].take(),
        allowances: wait_for_ready_status(&workspace, 0).get("allowances").cloned(),
    };
    copy_file("genesis.json");
    fs::write(output_directory.join("expected.json"), format!("{}\n", json!(expected))).unwrap();

    // From 0.3.0 on, a lookup leaves an index of the whole history in the state directory.
    let uetr = get_first_uetr(&read_entry(&workspace.get_path(&format_receipt_name(0))));
    workspace.run_json(&format!("lookup {} {uetr}", get_config(1)));
    devnet.stop_all().unwrap();
    devnet.get_nodes().iter().for_each(|node| fs::remove_file(node.get_log_path()).unwrap());
    write_archive(&output_directory.join(ARCHIVE_NAME), &workspace, &["genesis.json"], "banks");
}

/// Backs up the first node while it runs. Without its peers, it adds nothing to the history.
fn write_backup(program: &Path, fixture: &Path) {
    let workspace = create_workspace(program);
    unpack_archive(&fixture.join(ARCHIVE_NAME), &workspace);
    let devnet = Devnet::open(&workspace.get_path(".")).unwrap();
    devnet.get_node(0).set_program(program);
    devnet.get_node(0).start().unwrap();
    wait_until(|| workspace.run_command(&format!("node-status {}", get_config(0))).status.success());
    workspace.run_json(&format!("backup {NODE_CONFIG} --output-directory backup"));
    write_archive(&fixture.join(BACKUP_ARCHIVE_NAME), &workspace, &[], "backup");
}

#[test]
#[ignore = "needs MERIDEL_RELEASE_PROGRAM and MERIDEL_RELEASE_VERSION, and adds directories to fixtures/"]
fn write_fixtures() {
    let [program, version] =
        ["MERIDEL_RELEASE_PROGRAM", "MERIDEL_RELEASE_VERSION"].map(|name| std::env::var(name).expect(name));
    for scheme in SCHEMES {
        let fixture = Path::new(FIXTURE_ROOT).join(format!("{version}-{scheme}"));
        if !fixture.exists() {
            write_fixture(program.as_ref(), scheme, &fixture);
        }
        write_backup(program.as_ref(), &fixture);
    }
}
