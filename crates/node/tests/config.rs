use std::{fs, path::Path};

use meridel_node::{LogFormat, NodeConfig};
use meridel_types::BankId;
use tempfile::TempDir;

const MINIMAL_CONFIG: &str = r#"version = 1
bank = "B001ZZT0"
genesis = "/etc/meridel/genesis.json"
key_directory = "keys"
data_directory = "data"
"#;

fn read_config(text: &str) -> (TempDir, anyhow::Result<NodeConfig>) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("node.toml");
    fs::write(&path, text).unwrap();
    let result = NodeConfig::read(&path);
    (directory, result)
}

#[test]
fn relative_paths_resolve_against_the_file_and_listeners_default_to_loopback() {
    let tables = "[api]\noperator_token = \"token\"\n[storage]\narchive_directory = \"archive\"\n";
    let (directory, config) = read_config(&format!("{MINIMAL_CONFIG}{tables}"));
    let config = config.unwrap();
    assert_eq!(config.genesis, Path::new("/etc/meridel/genesis.json"));
    assert_eq!(config.key_directory, directory.path().join("keys"));
    assert_eq!(config.data_directory, directory.path().join("data"));
    assert_eq!(config.api.operator_token, Some(directory.path().join("token")));
    assert_eq!(config.storage.archive_directory, Some(directory.path().join("archive")));
    let listeners = [config.network.listen, config.api.stream_listen, config.api.http_listen];
    assert!(listeners.iter().all(|address| address.ip().is_loopback()));
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let (_directory, config) = read_config(&format!("\u{feff}{}", MINIMAL_CONFIG.replace('\n', "\r\n")));
    assert_eq!(config.unwrap().bank, BankId::from_devnet_index(0));
}

#[test]
fn errors_name_the_file_and_the_cause() {
    let cases = [
        (MINIMAL_CONFIG.replace("version = 1", "version = 2\nadded = 1"), "version is 2, expected 1"),
        (MINIMAL_CONFIG.replace("data_directory", "data_dir"), "unknown field `data_dir`"),
        (format!("{MINIMAL_CONFIG}[replica]\nwindw = 2"), "unknown field `windw`"),
        (format!("{MINIMAL_CONFIG}[network]\nlink_timeout_ms = 0"), "nonzero"),
        (format!("{MINIMAL_CONFIG}[network.peers.B002ZZT0]\naddress = \"host\""), "expected host:port"),
    ];
    for (text, expected_cause) in cases {
        let message = format!("{:#}", read_config(&text).1.unwrap_err());
        assert!(message.contains("node.toml") && message.contains(expected_cause), "{message}");
    }
}

#[test]
fn replica_values_past_their_limits_are_refused_by_name() {
    for (key, max) in [
        ("min_view_timeout_ms", 86_400_000_u64),
        ("leader_term_ms", 3_153_600_000_000),
        ("block_interval_us", 150_000),
    ] {
        let read_value = |value| read_config(&format!("{MINIMAL_CONFIG}[replica]\n{key} = {value}")).1;
        read_value(max).unwrap();
        for value in [max + 1, i64::MAX as u64] {
            let message = format!("{:#}", read_value(value).unwrap_err());
            assert!(
                message.contains(&format!("replica.{key} is {value}, expected at most {max}")),
                "{message}"
            );
        }
    }
}

#[test]
fn only_changed_optional_tables_are_written() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("node.toml");
    let mut config = NodeConfig::new(BankId::from_devnet_index(0), "genesis.json");
    config.log.format = LogFormat::Json;
    config.write(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    assert!(!text.contains("[replica]") && !text.contains("[storage]"), "{text}");
    assert_eq!(NodeConfig::read(&path).unwrap().log, config.log);
}

#[test]
fn documented_examples_are_valid() {
    let manual = include_str!("../../../docs/configuration.md");
    let examples: Vec<_> =
        manual.split("```toml\n").skip(1).filter_map(|rest| rest.split("```").next()).collect();
    assert!(examples.len() > 1);
    for example in examples {
        let prefix = if example.starts_with("version") { "" } else { MINIMAL_CONFIG };
        read_config(&format!("{prefix}{example}")).1.unwrap();
    }
}
