//! Journals of version 1, with a payment in each state.

use std::fs;

use meridel_iso20022::{Directory, OriginalMessage, ParseOptions, parse_payment_file};
use meridel_types::{Batch, Receipt, Signature, SignedBatch, encode};
use rusqlite::{Connection, config::DbConfig, params};

use crate::{fixture::*, held_payments::list_held_ids};

const VERSION_1_SCHEMA: &str = "PRAGMA journal_mode = WAL; PRAGMA user_version = 1;
    CREATE TABLE owner (chain_id TEXT NOT NULL, bank TEXT NOT NULL, nonce BLOB NOT NULL) STRICT;
    CREATE TABLE payments (id INTEGER PRIMARY KEY, batch_id TEXT NOT NULL UNIQUE, finished_at_ms INTEGER,
        batch BLOB NOT NULL, original TEXT NOT NULL) STRICT;
    CREATE INDEX payments_by_finish ON payments (finished_at_ms);
    CREATE TABLE results (payment INTEGER PRIMARY KEY, result BLOB NOT NULL) STRICT;
    CREATE TABLE history_cursor (position INTEGER) STRICT;
    CREATE TABLE holders (id INTEGER PRIMARY KEY, content_hash BLOB NOT NULL UNIQUE, batch_id TEXT NOT NULL,
        date INTEGER NOT NULL, families INTEGER NOT NULL, is_signed INTEGER NOT NULL, position INTEGER,
        release_at_ms INTEGER NOT NULL) STRICT;
    CREATE INDEX holders_by_release ON holders (release_at_ms);
    CREATE TABLE holder_uetrs (holder INTEGER PRIMARY KEY, uetrs BLOB NOT NULL) STRICT;
    CREATE TABLE uetrs (uetr BLOB, holder INTEGER, PRIMARY KEY (uetr, holder)) STRICT, WITHOUT ROWID;";

struct OldJournal(Connection);

impl OldJournal {
    fn create(cluster: &Cluster) -> Self {
        let (path, client) = (cluster.get_journal_path(0), cluster.open_client(0));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let connection = Connection::open(path).unwrap();
        connection.execute_batch(VERSION_1_SCHEMA).unwrap();
        let owner = [client.get_verifier().get_chain_id().to_string(), client.get_bank().to_string()];
        connection.execute("INSERT INTO owner VALUES (?, ?, randomblob(16))", owner).unwrap();
        Self(connection)
    }

    /// Keeps the write-ahead log, as the gateway of 0.1.0 does when it exits.
    fn close_without_checkpoint(self) {
        self.0.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).unwrap();
    }

    fn add_message(&self, batch: &Batch, original: &OriginalMessage, result: Option<Vec<u8>>) {
        let finished_at_ms = result.as_ref().map(|_| meridel_client::get_unix_ms() as i64);
        let values =
            params![batch.batch_id, finished_at_ms, encode(batch), serde_json::to_string(original).unwrap()];
        self.0.execute("INSERT INTO payments VALUES (NULL, ?, ?, ?, ?)", values).unwrap();
        if let Some(result) = result {
            self.0.execute("INSERT INTO results VALUES (last_insert_rowid(), ?)", [result]).unwrap();
        }
    }

    fn add_payment(&self, batch: &Batch, result: Option<Vec<u8>>) {
        self.add_message(batch, &OriginalMessage::from_batch(batch), result);
    }

    fn add_reserved_payment(&self, batch: &Batch, is_signed: bool) {
        self.add_payment(batch, None);
        let hash = SignedBatch::new(batch.clone(), Signature([0; 64])).get_content_hash();
        let values = params![hash.0, batch.batch_id, batch.date.0, is_signed, batch.expires_at_ms as i64];
        self.0.execute("INSERT INTO holders VALUES (NULL, ?, ?, ?, 3, ?, NULL, ?)", values).unwrap();
    }
}

fn encode_receipt(receipt: &Receipt) -> Option<Vec<u8>> {
    Some(encode(&(0u8, receipt)))
}

/// Returns the batch as version 0.1.0 built it, without derived UETRs.
fn parse_message(cluster: &Cluster, message: &str) -> (Batch, OriginalMessage) {
    let client = cluster.open_client(0);
    let directory = Directory::from_genesis(client.get_genesis(), client.get_bank());
    let file = parse_payment_file(message.as_bytes(), &ParseOptions::default(), &directory).unwrap();
    let Batch { chain_id, debtor, expires_at_ms, .. } = cluster.build_batch("", &[]);
    (file.build_batch(chain_id, debtor, expires_at_ms).unwrap(), file.original)
}

#[apply(register_test!)]
fn version_1_journal_keeps_every_result_and_pays_every_pending_payment() {
    let cluster = Cluster::start();
    let journal = OldJournal::create(&cluster);
    for (batch_id, number) in [("007", 1), ("7", 2)] {
        let batch = cluster.build_batch(batch_id, &[(number, number)]);
        journal.add_payment(&batch, encode_receipt(&cluster.submit_batch(batch.clone())));
    }
    let [settled, pending] =
        [("settled", 3), ("pending", 4)].map(|(id, number)| build_pacs_without_uetrs(id, &[(number, 1)]));
    let (batch, original) = parse_message(&cluster, &settled);
    journal.add_message(&batch, &original, encode_receipt(&cluster.submit_batch(batch.clone())));
    journal.add_payment(&cluster.build_batch("never-ordered", &[(5, 1)]), Some(encode(&1u8)));
    let duplicates = vec![(1usize, build_uetr(1), "007", Some(0u64))];
    journal
        .add_payment(&cluster.build_batch("duplicate", &[(6, 1), (1, 1)]), Some(encode(&(2u8, duplicates))));
    let unanswered = cluster.build_batch("unanswered", &[(0, 1000)]);
    cluster.submit_batch(unanswered.clone());
    journal.add_payment(&unanswered, None);
    let (batch, original) = parse_message(&cluster, &pending);
    journal.add_message(&batch, &original, None);
    // A node may hold a copy of the signed batch, so only the ledger can reject its transfers.
    journal.add_reserved_payment(&cluster.build_batch("signed", &[(7, 10_000), (1, 1)]), true);
    journal.add_reserved_payment(&cluster.build_batch("unsigned", &[(8, 1), (2, 2)]), false);
    drop(journal);

    for _ in 0..2 {
        let gateway = cluster.start_gateway(0);
        // Pending payments are suspended until they are sent again.
        assert_eq!(gateway.post_xml("", &pending.replace("pending", "copy")).list_codes(), ["AM05"]);
        assert_eq!(gateway.post_json("", &build_json("signed", &[(7, 10_000), (1, 1)])).status, 200);
        assert_eq!(gateway.post_json("", &build_json("unsigned", &[(8, 1), (2, 2)])).status, 409);
        gateway.wait_for_empty_backlog();
        for (batch_id, expected_codes, expected_references) in [
            ("007", "ACSC", "0-0"),
            ("7", "ACSC", "1-0"),
            ("settled", "ACSC", "2-0"),
            ("never-ordered", "TM01", ""),
            ("duplicate", "NARR AM05", ""),
            ("unanswered", "ACSC", "3-0"),
            ("pending", "ACSC", "4-0"),
            ("signed", "NARR AM05", ""),
            ("unsigned", "NARR AM05", ""),
        ] {
            let answer = gateway.get_path(&format!("/v1/payments/{batch_id}?format=pacs002"));
            let actual = (answer.list_codes().join(" "), answer.list_elements("ClrSysRef").concat());
            assert_eq!(actual, (expected_codes.into(), expected_references.into()), "{batch_id}");
        }
        for (message, message_id) in [(&settled, "settled"), (&pending, "pending")] {
            assert_eq!(gateway.post_xml("", message).list_codes(), ["ACSC"]);
            assert_eq!(gateway.post_xml("", &message.replace(message_id, "again")).list_codes(), ["AM05"]);
        }
        assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 1_203);
    }

    // A retry stays a retry without the journal, even with an instruction that is now refused.
    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    let method = "<SttlmInf><SttlmMtd>INDA</SttlmMtd><SttlmAcct><Id><Othr><Id>1</Id></Othr></Id></SttlmAcct></SttlmInf>";
    let refused = settled.replace("</NbOfTxs>", &format!("</NbOfTxs>{method}"));
    assert_eq!(gateway.post_xml("", &refused).list_elements("ClrSysRef"), ["2-0"]);
    gateway.post_xml("", &refused.replace(">1.00<", ">2.00<")).assert_names_settled(&["DU01"], 2);
    assert_eq!(gateway.post_xml("", &settled).list_elements("ClrSysRef"), ["2-0"]);
    gateway.post_xml("", &refused.replace("settled", "new")).assert_names_settled(&["DU03"], 2);
    assert_eq!(
        gateway.post_xml("", &refused.replace("settled", "new").replace("<TxId>0", "<TxId>X")).status,
        422
    );
    assert_eq!(gateway.post_json("", &build_json("7", &[(2, 2)])).to_json()["position"], 1);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 1_203);
}

#[apply(register_test!)]
fn damaged_version_1_journal_is_left_unchanged() {
    let cluster = Cluster::create();
    let (journal, mut batch) =
        (OldJournal::create(&cluster), cluster.build_batch("altered", &[(1, 125_000)]));
    journal.add_reserved_payment(&batch, false);
    batch.transfers[0].amount ^= 1 << 30;
    journal.0.execute("UPDATE payments SET batch = ?", [encode(&batch)]).unwrap();
    let output = cluster.try_start_gateway(0, CONFIG).err().unwrap();
    assert!(output.contains("\"altered\"") && output.contains("its batch is damaged"), "{output}");
    assert_eq!(journal.0.pragma_query_value(None, "user_version", |row| row.get(0)), Ok(1));

    batch.transfers[0].amount ^= 1 << 30;
    journal.0.execute("UPDATE payments SET batch = ?", [encode(&batch)]).unwrap();
    assert_eq!(cluster.start_gateway(0).get_path("/v1/backlog").to_json()["held_payments"], 1);
}

/// Version 0.1.0 took `NONREF` as the batch id, where `BizMsgIdr` is taken now.
#[apply(register_test!)]
fn message_that_had_a_placeholder_as_its_batch_id_is_still_a_retry() {
    let build_message = |header_id: &str, amount| {
        let header = format!(
            "<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'><BizMsgIdr>{header_id}</BizMsgIdr></AppHdr>"
        );
        format!("<Envelope>{header}{}</Envelope>", build_pacs_without_uetrs("NONREF", &[(1, amount)]))
    };
    let (cluster, message) = (Cluster::create(), build_message("first", 1));
    let (mut batch, mut original) = parse_message(&cluster, &build_pacs_without_uetrs("old", &[(1, 1)]));
    (batch.batch_id, original.message_id) = ("NONREF".into(), "NONREF".into());
    OldJournal::create(&cluster).add_message(&batch, &original, None);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("wait_ms=0", &message).status, 202);
    cluster.start_nodes();
    gateway.wait_for_empty_backlog();
    drop(gateway);

    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    gateway.post_xml("", &change_creation_date(&message, 1)).assert_names_settled(&["DU01"], 0);
    assert_eq!(gateway.post_xml("", &message).list_elements("ClrSysRef"), ["0-0"]);
    let without_header = build_pacs_without_uetrs("NONREF", &[(1, 1)]);
    assert_eq!(gateway.post_xml("", &without_header).list_elements("ClrSysRef"), ["0-0"]);
    assert_eq!(gateway.post_xml("", &build_message("second", 2)).list_codes(), ["ACSC"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 300);
}

/// Version 1 had no checksums, so only the sender's own copy shows whether an amount is intact.
#[apply(register_test!)]
fn flipped_bit_in_a_version_1_journal_pays_no_other_amount() {
    const AMOUNT: u64 = 90_001;
    let (cluster, mut expected_balance) = (Cluster::start(), OPENING_BALANCE);
    for (batch_id, stored_amount, expected_status) in
        [("intact", AMOUNT, 200), ("altered", AMOUNT ^ (1 << 22), 409)]
    {
        OldJournal::create(&cluster).add_payment(&cluster.build_batch(batch_id, &[(0, AMOUNT)]), None);
        let path = cluster.get_journal_path(0);
        let mut bytes = fs::read(&path).unwrap();
        let offset = bytes.windows(8).position(|window| window == AMOUNT.to_le_bytes()).unwrap();
        bytes[offset..offset + 8].copy_from_slice(&stored_amount.to_le_bytes());
        fs::write(&path, bytes).unwrap();

        let (gateway, next_id) = (cluster.start_gateway(0), format!("after-{batch_id}"));
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(&next_id, &[(0, 10)])).status, 202);
        gateway.assert_behind_barrier(&next_id);
        assert_eq!(list_held_ids(&gateway), [batch_id]);
        assert_eq!(gateway.get_euro_balance(), expected_balance);
        assert_eq!(gateway.post_json("", &build_json(batch_id, &[(0, AMOUNT)])).status, expected_status);
        if expected_status == 200 {
            gateway.wait_for_position(&next_id);
            expected_balance -= AMOUNT as i64 + 10;
        } else {
            gateway.assert_behind_barrier(&next_id);
        }
        assert_eq!(gateway.get_euro_balance(), expected_balance);
        drop(gateway);
        cluster.delete_journal();
    }
}

#[apply(register_test!)]
fn journal_is_not_converted_under_a_running_gateway() {
    let cluster = Cluster::create();
    let (journal, path) = (OldJournal::create(&cluster), cluster.get_journal_path(0));
    let open_as_submit = || meridel_gateway::journal::Journal::open(&cluster.open_client(0), &path, None);
    let read_version = || journal.0.pragma_query_value(None, "user_version", |row| row.get(0));
    let lock = fs::File::create(path.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    assert!(open_as_submit().is_err_and(|error| format!("{error:#}").contains("upgrade that gateway first")));
    assert_eq!(read_version(), Ok(1));
    lock.unlock().unwrap();
    open_as_submit().unwrap();
    assert_eq!(read_version(), Ok(6));
}

#[apply(register_test!)]
fn version_1_payments_keep_their_order_whichever_is_sent_again_first() {
    let cluster = Cluster::start();
    let journal = OldJournal::create(&cluster);
    for (batch_id, number, is_signed) in [("signed", 1, true), ("unsigned", 2, false)] {
        journal.add_reserved_payment(&cluster.build_batch(batch_id, &[(number, number)]), is_signed);
    }
    drop(journal);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("unsigned", &[(2, 2)])).status, 202);
    gateway.assert_behind_barrier("unsigned");
    assert_eq!(gateway.post_json("", &build_json("signed", &[(1, 1)])).status, 200);
    gateway.wait_for_empty_backlog();
    for (position, batch_id) in ["signed", "unsigned"].into_iter().enumerate() {
        assert_eq!(gateway.get_path(&format!("/v1/payments/{batch_id}")).to_json()["position"], position);
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 3);
}

#[apply(register_test!)]
fn pending_payment_in_the_write_ahead_log_survives_a_refused_conversion_and_backup() {
    let cluster = Cluster::start();
    let (journal, path) = (OldJournal::create(&cluster), cluster.get_journal_path(0));
    journal.add_payment(&cluster.build_batch("intact", &[(0, 5)]), None);
    journal.close_without_checkpoint();
    let lock = fs::File::create(path.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    let error = meridel_gateway::journal::Journal::open(&cluster.open_client(0), &path, None).err().unwrap();
    assert!(format!("{error:#}").contains("upgrade that gateway first"), "{error:#}");
    lock.unlock().unwrap();
    let config_path = cluster.devnet.get_node(0).get_directory().join("gateway.toml");
    fs::write(&config_path, CONFIG).unwrap();
    let error =
        meridel_gateway::create_backup(&config_path, &config_path.with_extension("backup")).err().unwrap();
    assert!(format!("{error:#}").contains("its version is 1"), "{error:#}");

    // A resent payment would also settle if the journal had lost it, so the barrier is checked first.
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("next", &[(0, 10)])).status, 202);
    gateway.assert_behind_barrier("next");
    assert_eq!(list_held_ids(&gateway), ["intact"]);
    assert_eq!(gateway.post_json("", &build_json("intact", &[(0, 5)])).status, 200);
    gateway.wait_for_position("next");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 15);
}

/// Earlier releases merged two rows with ditto marks in an ignored column into this transfer.
#[apply(register_test!)]
fn pending_payment_is_not_paid_as_an_earlier_release_has_read_it() {
    let cluster = Cluster::start();
    let text = format!(
        "creditor,uetr,note,currency,amount\nB002ZZT0,{},\",EUR,2.00\nB003ZZT0,,\",EUR,9000.00\n",
        build_uetr(1)
    );
    OldJournal::create(&cluster).add_reserved_payment(&cluster.build_batch("merged", &[(1, 900_000)]), false);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("next", &[(0, 10)])).status, 202);
    gateway.assert_behind_barrier("next");
    let query = format!("batch_id=merged&date={}&ignore_columns=note", get_date());
    let answer = gateway.post_payment(&query, "text/csv", &text);
    assert!(answer.text.contains("a quotation mark is not closed"), "{answer:?}");
    assert_eq!(list_held_ids(&gateway), ["merged"]);
    assert_eq!(gateway.confirm_withdrawal("merged"), 200);
    gateway.wait_for_position("next");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10);
}
