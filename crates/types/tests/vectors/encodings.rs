use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{testing::get_euro, *};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::{
    common::{SCHEMES, TestLedger, build_full_batch},
    get_cases, load_vectors, parse_bytes,
};

pub fn build_case<T: Serialize + BorshSerialize>(type_name: &str, value: &T, digests: Value) -> Value {
    json!({"type": type_name, "json": value, "binary": hex::encode(encode(value)), "digests": digests})
}

fn list_motion_actions(ledger: &TestLedger) -> [MotionAction; 21] {
    let member = Box::new(ledger.consortium.genesis.members[0].clone());
    let (bank, currency) = (member.bank, get_euro());
    [
        MotionAction::Exclude { bank },
        MotionAction::WithdrawExclusion { bank },
        MotionAction::Register { member: member.clone() },
        MotionAction::Admit { member: member.clone() },
        MotionAction::Readmit { bank, voting_key: member.voting_key.clone() },
        MotionAction::ReplaceVotingKey { bank, voting_key: member.voting_key.clone() },
        MotionAction::ReplaceKey { bank, role: KeyRole::Payment, key: member.payment_key.clone() },
        MotionAction::ChangeAddresses { bank, addresses: member.addresses.clone() },
        MotionAction::Fund { bank, currency, amount: i64::MIN },
        MotionAction::ChangeLimit { bank, currency, credit_limit: u64::MAX },
        MotionAction::UpgradeRules { version: 2 },
        MotionAction::ChangeAllowance { bank: Some(bank), daily_bytes: u64::MAX },
        MotionAction::ChangeAllowance { bank: None, daily_bytes: 0 },
        MotionAction::DeclareKeyStolen { bank, key: member.voting_key.key, replacement: None },
        MotionAction::DeclareKeyStolen {
            bank,
            key: member.voting_key.key,
            replacement: Some(Box::new(member.voting_key.clone())),
        },
        MotionAction::ResetTime { from_ms: u64::MAX, to_ms: 1 },
        MotionAction::ReplaceVotingKeyInEpoch { bank, voting_key: member.voting_key.clone(), epoch: 7 },
        MotionAction::Freeze { bank },
        MotionAction::Unfreeze { bank, position: 7 },
        MotionAction::Suspend { bank },
        MotionAction::Reinstate { bank },
    ]
}

fn generate_valid_cases() -> Vec<Value> {
    let ledgers = SCHEMES.map(TestLedger::new);
    let consortium = &ledgers[0].consortium;
    let batch = build_full_batch(consortium);
    let batch_digests =
        json!({"content_hash": batch.get_content_hash(), "batch_digest": batch.compute_signing_digest()});
    let header = ledgers[0].epochs[0].certificate.header;
    let statement = header.build_statement(consortium.chain_id, StatementKind::Commit);
    let mut cases = vec![
        build_case("BankId", &batch.debtor, json!({})),
        build_case("BankId", &batch.transfers[2].creditor, json!({})),
        build_case("Currency", &get_euro(), json!({})),
        build_case("Date", &Date(0), json!({})),
        build_case("Date", &Date(u16::MAX), json!({})),
        build_case("SignerSet", &SignerSet::from_iter([0, 7, 8, 30]), json!({})),
        build_case("SignedBatch", &batch, batch_digests),
        build_case("Header", &header, json!({"block_hash": header.compute_hash()})),
        build_case("Statement", &statement, json!({"statement_digest": statement.compute_digest()})),
    ];
    // Each condition alone. The content hash is the same as with all of them.
    let plain = Batch { uetr_check: None, predecessor: None, not_before_ms: None, ..Batch::clone(&batch) };
    for variant in [
        Batch { uetr_check: batch.uetr_check, ..plain.clone() },
        Batch { predecessor: batch.predecessor.clone(), ..plain.clone() },
        Batch { not_before_ms: batch.not_before_ms, ..plain.clone() },
        Batch { history_check: Some(HistoryCheck { ledger_size: 7, date: batch.date }), ..plain.clone() },
        Batch {
            transaction_ids: Some(TransactionIds {
                value_date: batch.date,
                digests: vec![Some(TransactionDigest([7; 16])), None, None],
                stated_times: Some(Hash([9; 32])),
            }),
            ..plain.clone()
        },
        Batch {
            withdrawal: Some(Withdrawal { min_ledger_size: 7, message: vec![1, 255], delegation: None }),
            ..plain.clone()
        },
        Batch {
            chain_link: Some(ChainLink { is_urgent: true, number: 9, min_previous: Some(7) }),
            ..plain.clone()
        },
        Batch {
            chain_link: Some(ChainLink { is_urgent: false, number: 9, min_previous: None }),
            ..plain.clone()
        },
        Batch {
            cancellation: Some(Cancellation { batches: vec![CancelledBatch::from_withdrawal(&plain)] }),
            ..plain.clone()
        },
        Batch { not_before_ms: Some(1), utc_offset_minutes: Some(-300), ..plain.clone() },
        Batch { message: Some(SealedMessage(vec![1, 2, 255])), ..plain.clone() },
        Batch { signer: Some(BatchSigner { id: 1 << 51, requires_streak: true }), ..plain.clone() },
        plain,
    ] {
        let signed = variant.sign(&consortium.secrets[1].payment_key);
        let digests = json!({"content_hash": batch.get_content_hash(), "batch_digest": signed.compute_signing_digest()});
        cases.push(build_case("SignedBatch", &signed, digests));
    }
    for action in list_motion_actions(&ledgers[0]) {
        let motion = consortium.approve_motion(action, 1).motion;
        cases.push(build_case("Motion", &motion, json!({"motion_digest": motion.compute_digest()})));
    }
    for (freeze_position, is_suspended) in [(None, false), (Some(7), false), (None, true)] {
        let accounts = vec![Account { currency: get_euro(), balance: -1, credit_limit: 2 }];
        let leaf = BankAccounts {
            queue_hash: None,
            bank: batch.debtor,
            accounts,
            controls: Controls { freeze_position, is_suspended },
        };
        cases.push(build_case("BankAccounts", &leaf, json!({})));
    }
    let result =
        BatchResult::Executed(vec![Outcome::DebtorFrozen, Outcome::MemberSuspended, Outcome::RepeatedUetr]);
    let entry = Entry { epoch: 0, time_ms: 1, body: EntryBody::Batch { batch, result } };
    cases.push(build_case("Entry", &entry, json!({"leaf_hash": entry.compute_leaf_hash()})));
    for position in [1, 2, 5, 6, 8, 9] {
        let entry = &ledgers[0].entries[position];
        cases.push(build_case("Entry", entry, json!({"leaf_hash": entry.compute_leaf_hash()})));
    }
    cases.extend(ledgers.iter().map(|ledger| build_case("EpochLink", &ledger.links[2], json!({}))));
    cases
}

fn generate_vectors() -> Value {
    let encode_text = |text: &str| hex::encode([&[text.len() as u8], text.as_bytes()].concat());
    let transfer = format!("{}455552{}", encode_text("B001ZZT0"), "01".repeat(8));
    let consortium = &testing::TestConsortium::new(5, 1).with_rules_version(2);
    let mut padded_batch = encode(&build_full_batch(consortium))[4..].to_vec();
    padded_batch.push(0);
    let flagged_batch = encode(&consortium.sign_batch(0, "a", &[(1, 1)]));
    let flags_index = flagged_batch.len() - 65;
    let replace_flags =
        |flags: &[u8]| hex::encode(encode(&[&flagged_batch[4..flags_index], flags, &[0; 64]].concat()));
    let invalid_binary = [
        ("BankId", "lower case", encode_text("b001zzt0")),
        ("BankId", "nine characters", encode_text("B001ZZT00")),
        ("BankId", "branch XXX", encode_text("B001ZZT0XXX")),
        ("BankId", "zero padding", encode_text("B001ZZT0\0\0\0")),
        ("Currency", "digit", "455531".into()),
        ("Date", "truncated", "01".into()),
        ("Date", "trailing byte", "010000".into()),
        ("SignerSet", "last byte is zero", "020000000100".into()),
        ("SignerSet", "513 bytes", format!("01020000{}", "01".repeat(513))),
        ("SignerSet", "length past the end", "ffffffff01".into()),
        ("Transfer", "option tag 2", format!("{transfer}0200")),
        ("Transfer", "invalid UTF-8", format!("{transfer}0101000000ff00")),
        ("SignedBatch", "trailing byte inside the length", hex::encode(encode(&padded_batch))),
        ("SignedBatch", "unknown condition flag", replace_flags(&[0x80, 0x40])),
        ("SignedBatch", "second flag byte is zero", replace_flags(&[0x80, 0])),
        (
            "BankAccounts",
            "controls that restrict nothing",
            format!("000000{}00000000", encode_text("B001ZZT0")),
        ),
        ("Entry", "unknown variant", format!("{}03", "00".repeat(16))),
    ];
    let build_transfer = |fields: &str| format!(r#"{{"creditor":"B001ZZT0","currency":"EUR",{fields}}}"#);
    let invalid_json = [
        ("BankId", "lower case", r#""b001zzt0""#.into()),
        ("Date", "no such day", r#""2027-02-29""#.into()),
        ("Date", "basic format", r#""20270101""#.into()),
        ("Date", "before 1970", r#""1969-12-31""#.into()),
        ("Date", "after the last date", r#""2149-06-07""#.into()),
        ("SignerSet", "repeated index", "[1,1]".into()),
        ("SignerSet", "descending", "[2,1]".into()),
        ("SignerSet", "index 4096", "[4096]".into()),
        ("Transfer", "fraction", build_transfer(r#""amount":1.0"#)),
        ("Transfer", "exponent", build_transfer(r#""amount":1e2"#)),
        ("Transfer", "string amount", build_transfer(r#""amount":"1""#)),
        ("Transfer", "boolean amount", build_transfer(r#""amount":true"#)),
        ("Transfer", "negative amount", build_transfer(r#""amount":-1"#)),
        ("Transfer", "amount of 2^64", build_transfer(r#""amount":18446744073709551616"#)),
        ("Transfer", "repeated field", build_transfer(r#""amount":1,"amount":2"#)),
        ("Transfer", "unknown field", build_transfer(r#""amount":1,"note":"""#)),
        ("Transfer", "lone surrogate", build_transfer(r#""amount":1,"reference":"\ud800""#)),
        (
            "Transfer",
            "upper-case UETR",
            build_transfer(r#""amount":1,"uetr":"8A562C67-CA16-48BA-B074-65581BE6F011""#),
        ),
    ];
    json!({
        "valid": generate_valid_cases(),
        "invalid_binary": invalid_binary.map(|(type_name, name, binary)| json!({"type": type_name, "name": name, "binary": binary})),
        "invalid_json": invalid_json.map(|(type_name, name, text)| json!({"type": type_name, "name": name, "text": text})),
    })
}

pub fn check_case<T: BorshDeserialize + DeserializeOwned + PartialEq + std::fmt::Debug>(case: &Value) {
    if let Some(json) = case.get("json") {
        assert_eq!(decode::<T>(&parse_bytes(&case["binary"])).unwrap(), crate::parse::<T>(json));
    } else if let Some(text) = case["text"].as_str() {
        assert!(serde_json::from_str::<T>(text).is_err(), "{case}");
    } else {
        assert_eq!(
            decode::<T>(&parse_bytes(&case["binary"])).unwrap_err().code,
            ErrorCode::Malformed,
            "{case}"
        );
    }
}

#[test]
fn encoding_vectors_decode_as_stated() {
    let vectors = load_vectors("encodings", &generate_vectors());
    for case in ["valid", "invalid_binary", "invalid_json"].iter().flat_map(|name| get_cases(&vectors, name))
    {
        match case["type"].as_str().unwrap() {
            "BankId" => check_case::<BankId>(case),
            "Currency" => check_case::<Currency>(case),
            "Date" => check_case::<Date>(case),
            "SignerSet" => check_case::<SignerSet>(case),
            "Transfer" => check_case::<Transfer>(case),
            "SignedBatch" => check_case::<SignedBatch>(case),
            "Header" => check_case::<Header>(case),
            "Statement" => check_case::<Statement>(case),
            "Motion" => check_case::<Motion>(case),
            "Entry" => check_case::<Entry>(case),
            "BankAccounts" => check_case::<BankAccounts>(case),
            "EpochLink" => check_case::<EpochLink>(case),
            other => panic!("unknown type {other}"),
        }
    }
}
