//! Damage to each file of the journal.

use std::{
    fs,
    path::{Path, PathBuf},
};

use meridel_types::Hash;

use crate::fixture::*;

const PAYMENT_COUNT: u64 = 20;
const FIRST_AMOUNT: u64 = 125_000;
const EXTENSIONS: [&str; 4] = ["sqlite", "sqlite-wal", "sqlite-shm", "sqlite-commits"];

/// Leaves payments pending in the write-ahead log of a killed gateway.
fn accept_payments(cluster: &Cluster) {
    let gateway = cluster.start_gateway(0);
    for index in 0..PAYMENT_COUNT {
        let payment = build_json(&format!("p{index}"), &[(index, FIRST_AMOUNT + index)]);
        assert_eq!(gateway.post_json("wait_ms=0", &payment).status, 202);
    }
}

fn checkpoint_log(path: &Path) {
    rusqlite::Connection::open(path).unwrap().execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
}

/// Waits until the first rows of the log are in a run, and returns its path.
fn wait_for_run(path: &Path) -> PathBuf {
    let connection = rusqlite::Connection::open(path).unwrap();
    wait_until(|| !connection.prepare("SELECT 1 FROM log WHERE number = 1").unwrap().exists([]).unwrap());
    let mut paths = fs::read_dir(path.parent().unwrap()).unwrap().map(|entry| entry.unwrap().path());
    paths.find(|path| path.to_str().unwrap().contains("-run-")).unwrap()
}

fn change_file(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    change(&mut content);
    fs::write(path, content).unwrap();
}

/// Flips a bit in the byte `distance` after each occurrence of `pattern`.
fn flip_after_pattern(content: &mut [u8], pattern: &[u8], distance: usize) {
    let offsets: Vec<_> =
        (0..content.len()).filter(|&offset| content[offset..].starts_with(pattern)).collect();
    assert!(!offsets.is_empty(), "the file lacks the pattern");
    offsets.into_iter().for_each(|offset| content[offset + distance] ^= 0x40);
}

fn flip_amount(content: &mut [u8], amount: u64) {
    flip_after_pattern(content, &[b"EUR".as_slice(), &amount.to_le_bytes()].concat(), 6);
}

/// Returns a function that restores the journal's files to their present contents.
fn save_journal(path: &Path) -> impl Fn() + use<> {
    let files =
        EXTENSIONS.map(|extension| path.with_extension(extension)).map(|path| (fs::read(&path).ok(), path));
    move || {
        for (content, path) in &files {
            let _ = fs::remove_file(path);
            content.iter().for_each(|content| fs::write(path, content).unwrap());
        }
    }
}

#[apply(register_test!)]
fn altered_or_missing_payment_stops_the_gateway() {
    let cluster = Cluster::create();
    accept_payments(&cluster);
    let path = cluster.get_journal_path(0);
    let [log_path, counter_path] =
        ["sqlite-wal", "sqlite-commits"].map(|extension| path.with_extension(extension));
    let restore_journal = save_journal(&path);
    let assert_refusal = |expected: &str, damage: &dyn Fn()| {
        damage();
        // A second start must not take the remainder for a whole journal.
        for _ in 0..2 {
            let output = cluster.try_start_gateway(0, CONFIG).err().expect(expected);
            assert!(output.contains(expected) && output.contains("under its old id"), "{output}");
        }
        restore_journal();
    };
    assert_refusal("damaged", &|| {
        checkpoint_log(&path);
        change_file(&path, |content| flip_amount(content, FIRST_AMOUNT));
    });
    let loss = "accepted payments may be lost";
    for amount in [FIRST_AMOUNT + 1, FIRST_AMOUNT + PAYMENT_COUNT - 1] {
        assert_refusal(loss, &|| change_file(&log_path, |content| flip_amount(content, amount)));
    }
    assert_refusal(loss, &|| change_file(&log_path, |content| content.truncate(content.len() - 1)));
    assert_refusal(loss, &|| fs::remove_file(&log_path).unwrap());
    assert_refusal("commit counter", &|| change_file(&counter_path, |content| content[0] ^= 4));
    assert_refusal("commit counter", &|| fs::remove_file(&counter_path).unwrap());

    let gateway = cluster.start_gateway(0);
    cluster.start_nodes();
    gateway.wait_for_empty_backlog();
    let total: u64 = (FIRST_AMOUNT..FIRST_AMOUNT + PAYMENT_COUNT).sum();
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - total as i64);
}

#[apply(register_test!)]
fn random_bit_flips_stop_the_gateway_or_change_no_payment() {
    const FLIP_COUNT: usize = 60;
    let cluster = Cluster::create();
    accept_payments(&cluster);
    let path = cluster.get_journal_path(0);
    for extension in ["sqlite-wal", "sqlite"] {
        let (restore_journal, mut refusal_count) = (save_journal(&path), 0);
        for round in 0..FLIP_COUNT {
            let random = u64::from_le_bytes(*Hash::digest_value(extension, &round).0.first_chunk().unwrap());
            change_file(&path.with_extension(extension), |content| {
                let used: Vec<_> = (0..content.len()).filter(|&offset| content[offset] != 0).collect();
                content[used[(random >> 3) as usize % used.len()]] ^= 1 << (random & 7);
            });
            // Without damage, each payment is a retry: neither a conflict nor one more pending payment.
            let check_payments = |gateway: &Gateway| {
                let count_pending =
                    || Some(gateway.try_call("/v1/backlog", None)?.to_json()["pending_payments"].take());
                assert_eq!(count_pending()?, PAYMENT_COUNT, "round {round} of {extension}");
                for index in 0..PAYMENT_COUNT {
                    let text = build_json(&format!("p{index}"), &[(index, FIRST_AMOUNT + index)]).to_string();
                    let answer =
                        gateway.try_call("/v1/payments?wait_ms=0", Some(("application/json", &text)));
                    let answer = answer.filter(|answer| answer.status != 503)?;
                    assert_eq!(answer.status, 202, "round {round} of {extension}: {answer:?}");
                }
                count_pending().map(|count| assert_eq!(count, PAYMENT_COUNT, "round {round} of {extension}"))
            };
            let output = match cluster.try_start_gateway(0, CONFIG) {
                Ok(gateway) => check_payments(&gateway).is_none().then(|| gateway.wait_for_failure()),
                Err(output) => Some(output),
            };
            if let Some(output) = output {
                assert!(output.contains("cannot use the journal"), "{output}");
                refusal_count += 1;
            }
            restore_journal();
        }
        assert!(refusal_count > FLIP_COUNT / 2, "{refusal_count} refusals in {extension}");
        checkpoint_log(&path);
    }
}

/// After nine days only the journal remembers the UETR, so a lookup that missed it would pay again.
#[apply(register_test!)]
fn damaged_index_does_not_hide_a_settled_uetr() {
    let mut cluster = Cluster::start_at_noon();
    let number = 0x1234_5678_9abc;
    // The other transfers put the UETR in the middle of a run, which no start reads.
    let others = (1..5000).flat_map(|other| [(other, 1), (0xffff_0000_0000 + other, 1)]);
    cluster.submit_batch(cluster.build_batch("first", &Vec::from_iter(others.chain([(number, 700)]))));
    let (gateway, path) = (cluster.start_gateway(0), cluster.get_journal_path(0));
    let second = build_json("second", &Vec::from_iter((6000..8000).map(|other| (other, 1))));
    assert_eq!(gateway.post_json("", &second).status, 200);
    let run_path = wait_for_run(&path);
    drop(gateway);
    // Its last copy is in the block of the index. The one before is in the list of the keys to prune.
    change_file(&run_path, |content| {
        let offset = content.windows(6).rposition(|bytes| bytes == &build_uetr(number).0[10..]).unwrap();
        content[offset + 2] ^= 0x40;
    });
    cluster.advance_clock(9 * DAY_S);

    let build_message = |id, number| change_creation_date(&build_pacs("pacs.009", id, &[(number, 7)]), 9);
    let (gateway, message) = (cluster.start_gateway(0), build_message("again", number));
    assert_eq!(gateway.post_xml("", &build_message("control", 5001)).list_codes(), ["ACSC"]);
    let answer = gateway.try_call("/v1/payments", Some(("application/xml", &message)));
    assert!(answer.as_ref().is_none_or(|answer| matches!(answer.status, 202 | 503)), "{answer:?}");
    assert!(gateway.wait_for_failure().contains("damaged"));
    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("", &message).list_codes(), ["AM05"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 9998 - 2000 - 2 * 700);
}

/// A file of 10,000 transfers fills the log far enough for the gateway to write a run.
#[apply(register_test!)]
fn damaged_or_missing_run_fails_a_backup_and_stops_the_gateway() {
    let cluster = Cluster::start();
    let (gateway, path) = (cluster.start_gateway(0), cluster.get_journal_path(0));
    let file = build_json("file", &Vec::from_iter((1..=10_000).map(|number| (number, 1))));
    assert_eq!(gateway.post_json("", &file).to_json()["status"], "settled");
    let run_path = wait_for_run(&path);
    let (config_path, backup_path) = (gateway.get_config_path(), path.with_file_name("backup"));
    drop(gateway);
    assert_eq!(cluster.start_gateway(0).post_json("", &build_json("copy", &[(5000, 1)])).status, 409);
    meridel_gateway::create_backup(&config_path, &path.with_file_name("intact")).unwrap();

    let assert_backup_failure = || {
        let error = meridel_gateway::create_backup(&config_path, &backup_path).err().unwrap();
        assert!(format!("{error:#}").contains("damaged") && !backup_path.exists(), "{error:#}");
    };
    change_file(&run_path, |content| content[100_000] ^= 1);
    assert_backup_failure();
    fs::remove_file(&run_path).unwrap();
    assert_backup_failure();
    let output = cluster.try_start_gateway(0, CONFIG).err().unwrap();
    assert!(output.contains("damaged or missing") && output.contains("under its old id"), "{output}");
}

#[apply(register_test!)]
fn journal_of_an_earlier_ledger_with_the_same_genesis_stops_the_gateway() {
    let cluster = Cluster::create();
    cluster.copy_node_data("", "initial");
    cluster.start_nodes();
    // The first journal has its entry only from a receipt, and the second from the history too.
    let restore_journals = ["first", "second"].map(|batch_id| {
        let gateway = cluster.start_gateway(0);
        assert_eq!(
            [(); 2].map(|()| gateway.post_json("", &build_json(batch_id, &[(0, 1)])).status),
            [200; 2]
        );
        drop(gateway);
        save_journal(&cluster.get_journal_path(0))
    });
    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("initial", "");
    cluster.start_nodes();
    for batch_id in ["a", "b", "c", "d"] {
        for restore_journal in &restore_journals {
            restore_journal();
            let output =
                cluster.try_start_gateway(0, CONFIG).map_or_else(|output| output, Gateway::wait_for_failure);
            assert!(output.contains("belongs to an earlier ledger"), "{output}");
        }
        cluster.submit_batch(cluster.build_batch(batch_id, &[(0, 1)]));
    }
}
