//! Stored clusters and receipts that every later version must open. See fixtures/README.md.

use std::{
    fs::{self, File},
    io::BufReader,
    path::{Path, PathBuf},
};

use lzma_rust2::{XzOptions, XzReader, XzWriter};
use meridel_devnet::{Devnet, DevnetOptions};
use meridel_storage::{StoreOptions, verify_store};
use meridel_types::{Date, Member, Nonce, SignatureScheme};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    governance::{restart_node, rotate_key, write_proof},
    harness::{PROGRAM, READY_TIMEOUT, Workspace, get_config},
};

pub const FIXTURE_ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
const ARCHIVE_NAME: &str = "cluster.tar.xz";
const VOTER_COUNT: usize = 5;

/// What the version that wrote the fixture reported.
#[derive(Serialize, Deserialize)]
struct Expected {
    /// The output of `meridel verify`, by position.
    receipts: Vec<Value>,
    /// In minor units of EUR, by bank index.
    balances: Vec<i64>,
    history_root: Value,
}

fn list_fixtures() -> Vec<PathBuf> {
    let paths = fs::read_dir(FIXTURE_ROOT).unwrap().map(|entry| entry.unwrap().path());
    let directories: Vec<_> = paths.filter(|path| path.is_dir()).collect();
    assert!(directories.len() >= 2, "expected a fixture for each signature scheme");
    directories
}

fn parse_file<T: serde::de::DeserializeOwned>(path: &Path) -> T {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

fn format_receipt_name(position: usize) -> String {
    format!("receipt-{position:02}.json")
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
fn backup_of_a_stored_directory_keeps_its_format_version_and_its_duplicate_table() {
    for fixture in list_fixtures() {
        let workspace = Workspace::new();
        let archive = XzReader::new(BufReader::new(File::open(fixture.join(ARCHIVE_NAME)).unwrap()), false);
        tar::Archive::new(archive).unpack(workspace.get_path(".")).unwrap();
        workspace.run_json("backup --node-config banks/B001ZZT0/node.toml --output-directory backup");
        let read_files = |name: &Path| {
            ["banks/B001ZZT0/data", "backup"]
                .map(|root| std::fs::read(workspace.get_path(root).join(name)).unwrap())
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

#[test]
fn stored_clusters_start_without_repair_and_settle() {
    for fixture in list_fixtures() {
        let (mut workspace, port_workspace) = (Workspace::new(), Workspace::new());
        let expected: Expected = parse_file(&fixture.join("expected.json"));
        let archive = XzReader::new(BufReader::new(File::open(fixture.join(ARCHIVE_NAME)).unwrap()), false);
        tar::Archive::new(archive).unpack(workspace.get_path(".")).unwrap();
        let (port_owner, devnet) =
            (port_workspace.create_cluster(VOTER_COUNT), Devnet::open(&workspace.get_path(".")).unwrap());
        move_listeners(&devnet, &port_owner);

        // Each node starts alone first, so that no peer can supply what it failed to read.
        for node in devnet.get_nodes() {
            let verification = verify_store(&node.get_data_directory(), &StoreOptions::default(), |_, _| {});
            assert_eq!(verification.unwrap().problems, [""; 0]);
            node.set_program(PROGRAM);
            node.start().unwrap();
            let status = node.wait_for_status(READY_TIMEOUT, |_| true).unwrap();
            assert_eq!(
                (status.data_loss_id, json!(status.history_root)),
                (None, expected.history_root.clone())
            );
            node.stop().unwrap();
        }
        devnet.start_all(Path::new(PROGRAM)).unwrap();
        devnet.wait_until_ready(READY_TIMEOUT).unwrap();
        assert_eq!(list_balances(&workspace), expected.balances);
        for position in 0..expected.receipts.len() {
            workspace.run_json(&format!("receipt {} --position {position} --output r.json", get_config(1)));
            let [actual, stored] =
                [workspace.get_path("r.json"), fixture.join(format_receipt_name(position))]
                    .map(|path| parse_file::<Value>(&path)["receipt"]["entry"].take());
            assert!(actual.is_object() && actual == stored, "position {position}: {actual}");
        }

        // Ledger time never decreases, so it is ahead of a clock that is set before the fixture's day.
        let ledger_time_ms = workspace.get_status()["ledger_time_ms"].as_u64().unwrap();
        workspace.date = workspace.date.max(Date::from_unix_ms(ledger_time_ms));
        let result = workspace.run_json(&format!(
            "{} --expires-in-s {}",
            build_payment(&workspace, "new", 1),
            u32::MAX
        ));
        let upgrade_position = expected.receipts.len();
        for (position, version) in (upgrade_position..).zip([2, 3]) {
            let upgrade = workspace.run_text(&format!("receipt {} --position {position}", get_config(0)));
            assert!(
                upgrade.contains(&format!("start version {version} of the ledger's rules: applied")),
                "{upgrade}"
            );
        }
        assert_eq!(
            (&result["position"], &result["outcomes"]),
            (&json!(upgrade_position + 2), &json!(["settled"]))
        );
        workspace.run_json(&format!("audit {}", get_config(0)));
    }
}

/// Orders every kind of entry and result, over four epochs. Returns the ledger size.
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
    workspace
        .write_file("mixed.csv", "creditor,currency,amount\nB001ZZT0,JPY,7\nB001ZZT0,EUR,2000000000.00\n");
    let last = workspace.run_json(&format!(
        "submit {} mixed.csv --batch-id mixed --date {}",
        get_config(4),
        workspace.date
    ));
    last["position"].as_u64().unwrap() as usize + 1
}

fn write_fixture(signature_scheme: SignatureScheme, output_directory: &Path) {
    let workspace = Workspace::new();
    // With the smallest interval, the stores hold checkpoints as well as log records.
    let store_options = StoreOptions { checkpoint_interval_bytes: 4096, ..StoreOptions::default() };
    let options =
        DevnetOptions { signature_scheme, store_options, ..DevnetOptions::with_voter_count(VOTER_COUNT) };
    let devnet = Devnet::create(&workspace.get_path("."), &options).unwrap();
    devnet.start_all(Path::new(PROGRAM)).unwrap();
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    let ledger_size = write_history(&workspace, &devnet);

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
    };
    copy_file("genesis.json");
    fs::write(output_directory.join("expected.json"), format!("{}\n", json!(expected))).unwrap();

    for node in devnet.get_nodes() {
        node.wait_for_status(READY_TIMEOUT, |status| status.ledger_size == ledger_size as u64).unwrap();
    }
    devnet.stop_all().unwrap();
    devnet.get_nodes().iter().for_each(|node| fs::remove_file(node.get_log_path()).unwrap());
    let file = File::create(output_directory.join(ARCHIVE_NAME)).unwrap();
    // The dictionary of xz spans the nodes, whose prewritten log segments are nearly equal.
    let mut archive = tar::Builder::new(XzWriter::new(file, XzOptions::with_preset(9)).unwrap());
    archive.append_path_with_name(workspace.get_path("genesis.json"), "genesis.json").unwrap();
    archive.append_dir_all("banks", workspace.get_path("banks")).unwrap();
    archive.into_inner().unwrap().finish().unwrap();
}

#[test]
#[ignore = "adds directories to fixtures/"]
fn write_fixtures() {
    for scheme in [SignatureScheme::Ed25519, SignatureScheme::Bls12381] {
        write_fixture(
            scheme,
            &Path::new(FIXTURE_ROOT).join(format!("{}-{scheme}", env!("CARGO_PKG_VERSION"))),
        );
    }
}
