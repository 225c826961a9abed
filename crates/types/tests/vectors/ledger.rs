use meridel_types::{ErrorCode::*, testing::TestConsortium, *};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::{
    common::{SCHEMES, TestLedger, build_full_batch, hash_label},
    get_cases, load_vectors, parse,
};

/// Collects the invalid cases that derive from the valid case `base`.
struct Damages<'a> {
    base: &'a str,
    cases: &'a mut Vec<Value>,
}

impl Damages<'_> {
    fn add(&mut self, name: &str, pointer: &str, replacement: impl Serialize, error: ErrorCode) {
        let base = self.base;
        self.cases.push(json!({"name": name, "base": base, "pointer": pointer, "replacement": replacement, "error": error}));
    }
}

fn build_query() -> ReadQuery {
    ReadQuery::new(Nonce([7; 16]), Some(BankId::from_devnet_index(3)))
}

fn generate_valid_cases(ledger: &TestLedger) -> Vec<Value> {
    let build_read =
        |query, distance, halt| json!({"query": query, "proof": ledger.build_read(&query, distance, halt)});
    let bank = BankId::from_devnet_index(4);
    let refusal = Refusal {
        bank,
        cause: ExclusionCause::Proof,
        position: 3,
        voter_count: 4,
        fault_bound: 1,
        required_count: 4,
    };
    let status_query = ReadQuery { bank: None, include_members: true, ..build_query() };
    let cases = [
        ("genesis", "genesis", json!(ledger.consortium.genesis)),
        (
            "genesis of version 5",
            "genesis",
            json!(Genesis { version: 5, ..Genesis::clone(&ledger.consortium.genesis) }),
        ),
        ("batch", "batch", json!(build_full_batch(&ledger.consortium))),
        (
            "delegated withdrawal",
            "batch",
            json!(build_delegated_withdrawal(&ledger.consortium).sign(get_delegated_key(&ledger.consortium))),
        ),
        (
            "delegated cancellation",
            "batch",
            json!(
                build_delegated_cancellation(&ledger.consortium).sign(get_delegated_key(&ledger.consortium))
            ),
        ),
        ("executed batch of epoch 0", "receipt_file", json!(ledger.build_receipt_file(1))),
        ("exclusion of epoch 0", "receipt_file", json!(ledger.build_receipt_file(2))),
        ("admission of epoch 1", "receipt_file", json!(ledger.build_receipt_file(4))),
        ("conflict of epoch 2", "receipt_file", json!(ledger.build_receipt_file(5))),
        ("expired batch of epoch 2", "receipt_file", json!(ledger.build_receipt_file(6))),
        ("executed batch of epoch 3", "receipt_file", json!(ledger.build_receipt_file(9))),
        ("first page", "history_page", json!(ledger.build_page(0, 3))),
        ("middle page", "history_page", json!(ledger.build_page(5, 7))),
        ("balance", "read", build_read(build_query(), 2, None)),
        ("members and halt", "read", build_read(status_query, 0, Some(Halt { refusals: vec![refusal] }))),
    ];
    cases.map(|(name, type_name, value)| json!({"name": name, "type": type_name, "value": value})).into()
}

fn damage_genesis(ledger: &TestLedger, mut damages: Damages<'_>) {
    let TestConsortium { genesis, secrets, .. } = &ledger.consortium;
    let (first, second) = (&genesis.members[0], &genesis.members[1]);
    let other_scheme = SCHEMES.into_iter().find(|scheme| *scheme != genesis.signature_scheme);
    damages.add("version 0", "/version", 0, UnsupportedVersion);
    damages.add("version 6", "/version", 6, UnsupportedVersion);
    damages.add("fewer than 3f + 1 voters", "/fault_bound", 2, InvalidGenesis);
    damages.add("keys of another scheme", "/signature_scheme", other_scheme, InvalidKey);
    damages.add("repeated member", "/members/1", first, InvalidGenesis);
    let proof = first.voting_key.possession_proof;
    damages.add("no proof of possession", "/members/1/voting_key/possession_proof", proof, InvalidKey);
    let shared_key = ProvenVotingKey::new(second.bank, &secrets[0].voting_key);
    damages.add("voting key of two members", "/members/1/voting_key", shared_key, InvalidKey);
    let other_role = ProvenKey::new(first.bank, KeyRole::Access, &secrets[0].payment_key);
    damages.add("proof of possession for another role", "/members/0/payment_key", other_role, InvalidKey);
    let identity: [u8; 64] = std::array::from_fn(|index| u8::from(index == 0));
    let weak_key = json!({"key": hex::encode(&identity[..32]), "possession_proof": Signature(identity)});
    damages.add("identity key with a valid signature", "/members/0/payment_key", weak_key, InvalidKey);
    damages.add("address without port", "/members/0/addresses/peer", "example.invalid", Malformed);
    damages.add("exponent 10", "/currencies/0/exponent", 10, InvalidGenesis);
    damages.add("repeated account", "/accounts/1", genesis.accounts[0], InvalidGenesis);
    damages.add("balance below the credit limit", "/accounts/0/balance", -1, InvalidGenesis);
}

fn damage_batch(ledger: &TestLedger, mut damages: Damages<'_>) {
    let mut add_signed = |name, change: fn(&mut Batch), error| {
        let mut batch = Batch::clone(&build_full_batch(&ledger.consortium));
        change(&mut batch);
        damages.add(name, "", batch.sign(&ledger.consortium.secrets[1].payment_key), error);
    };
    add_signed("version 2", |batch| batch.version = 2, UnsupportedVersion);
    add_signed("another chain", |batch| batch.chain_id = Hash::ZERO, WrongChain);
    add_signed("batch_id of 36 characters", |batch| batch.batch_id = "x".repeat(36), InvalidBatchId);
    add_signed("control character in batch_id", |batch| batch.batch_id = "a\u{85}".into(), InvalidBatchId);
    add_signed("empty predecessor", |batch| batch.predecessor = Some(String::new()), InvalidBatchId);
    add_signed(
        "its own predecessor",
        |batch| batch.predecessor = Some(batch.batch_id.clone()),
        InvalidBatchId,
    );
    add_signed("no transfer", |batch| batch.transfers.clear(), EmptyBatch);
    add_signed("amount 0", |batch| batch.transfers[0].amount = 0, InvalidAmount);
    add_signed("amount 10^18", |batch| batch.transfers[0].amount = MAX_AMOUNT + 1, InvalidAmount);
    add_signed(
        "reference of 141 bytes",
        |batch| batch.transfers[0].reference = Some("€".repeat(47)),
        InvalidReference,
    );
    damages.add("changed expiry", "/batch/expires_at_ms", 1, InvalidSignature);
    damages.add("changed UETR check", "/batch/uetr_check/ledger_size", 2, InvalidSignature);
    damages.add("removed UETR check", "/batch/uetr_check", (), InvalidSignature);
    damages.add("changed predecessor", "/batch/predecessor", "other", InvalidSignature);
    damages.add("removed predecessor", "/batch/predecessor", (), InvalidSignature);
    damages.add("removed not-before time", "/batch/not_before_ms", (), InvalidSignature);
    damages.add("added message", "/batch/message", "00", InvalidSignature);
    damages.add("changed amount", "/batch/transfers/1/amount", MAX_AMOUNT - 1, InvalidSignature);
}

/// The vectors hold its seed.
fn get_delegated_key(consortium: &TestConsortium) -> &SecretKey {
    &consortium.secrets[2].payment_key
}

fn build_delegated_withdrawal(consortium: &TestConsortium) -> Batch {
    let (batch, key) =
        (consortium.build_batch(1, "W/1", &[]), get_delegated_key(consortium).get_public_key());
    let digest = compute_delegation_digest(batch.chain_id, batch.debtor, key, batch.date);
    let signature = consortium.secrets[1].payment_key.sign(&digest);
    let delegation = Some(Box::new(Delegation { key, last_date: batch.date, signature }));
    Batch { withdrawal: Some(Withdrawal { min_ledger_size: 7, message: vec![1], delegation }), ..batch }
}

fn build_delegated_cancellation(consortium: &TestConsortium) -> Batch {
    let Batch { chain_id, debtor, date, expires_at_ms, withdrawal, .. } =
        build_delegated_withdrawal(consortium);
    let cancellation =
        Cancellation { batches: vec![CancelledBatch::from_withdrawal(&build_full_batch(consortium))] };
    Batch::build_cancellation(chain_id, debtor, date, expires_at_ms, cancellation, withdrawal)
}

fn damage_cancellation(mut damages: Damages<'_>) {
    damages.add("cancellation under another id", "/batch/batch_id", "C/1", Malformed);
    damages.add("cancellation of nothing", "/batch/cancellation/batches", json!([]), Malformed);
    damages.add("changed cancellation", "/batch/cancellation/batches/0/key", "00".repeat(16), Malformed);
    damages.add("UTC offset of 15 hours", "/batch/utc_offset_minutes", 900, Malformed);
    damages.add("added UTC offset", "/batch/utc_offset_minutes", 60, InvalidSignature);
}

fn get_delegation(batch: &mut Batch) -> &mut Delegation {
    batch.withdrawal.as_mut().unwrap().delegation.as_mut().unwrap()
}

fn damage_delegation(ledger: &TestLedger, mut damages: Damages<'_>) {
    let valid = build_delegated_withdrawal(&ledger.consortium);
    let mut add_signed = |name, change: &dyn Fn(&mut Batch), error| {
        let mut batch = valid.clone();
        change(&mut batch);
        damages.add(name, "", batch.sign(get_delegated_key(&ledger.consortium)), error);
    };
    let transfers = &build_full_batch(&ledger.consortium).transfers;
    let link = ChainLink { is_urgent: false, number: 1, min_previous: None };
    add_signed("delegated transfers", &|batch| batch.transfers.clone_from(transfers), Malformed);
    add_signed("delegated id of a payment", &|batch| batch.batch_id = "rent".into(), Malformed);
    add_signed("delegated chain link", &|batch| batch.chain_link = Some(link), Malformed);
    add_signed("date after the delegation", &|batch| batch.date.0 += 1, Malformed);
    add_signed("extended delegation", &|batch| get_delegation(batch).last_date.0 += 1, InvalidSignature);
    let other = &ledger.consortium.secrets[0];
    add_signed("delegation of another debtor", &|batch| batch.debtor = other.bank, InvalidSignature);
    damages.add("changed withdrawal", "/batch/withdrawal/message", "02", InvalidSignature);
    let mut batch = valid.clone();
    get_delegation(&mut batch).key = other.payment_key.get_public_key();
    damages.add("replaced delegated key", "", batch.sign(&other.payment_key), InvalidSignature);
    damages.add("copied delegation", "", valid.sign(&other.payment_key), InvalidSignature);
}

/// Damages the certificate of `epoch` at `pointer`. Most replacements carry valid signatures.
fn damage_certificate(
    ledger: &TestLedger,
    epoch: usize,
    pointer: &str,
    error: ErrorCode,
    damages: &mut Damages<'_>,
) {
    let epoch = &ledger.epochs[epoch];
    let (header, digest) = (epoch.certificate.header, epoch.compute_commit_digest());
    let quorum = epoch.membership.get_quorum() as VoterIndex;
    let mut add = |name: &str, field: &str, replacement: Value| {
        damages.add(&format!("{pointer}: {name}"), &format!("{pointer}{field}"), replacement, error);
    };
    add("prepare certificate", "", json!(epoch.certify(StatementKind::Prepare, header)));
    add(
        "prepare votes labelled as commit votes",
        "/votes",
        json!(epoch.certify(StatementKind::Prepare, header).votes),
    );
    add("one vote short of n - f", "/votes", json!(epoch.collect_votes(1..quorum, &digest)));
    let other_chain = header.build_statement(Hash::ZERO, StatementKind::Commit).compute_digest();
    add("votes of another chain", "/votes", json!(epoch.collect_votes(0..quorum, &other_chain)));
    add(
        "signed header of another epoch",
        "",
        json!(epoch.certify(StatementKind::Commit, Header { epoch: 9, ..header })),
    );
    add("other signers", "/votes/signers", json!(Vec::from_iter(1..=quorum)));
    add("a signer without a signature", "/votes/signers", json!(Vec::from_iter(0..=quorum)));
    add("a signer that is no voter", "/votes/signers", json!(Vec::from_iter((0..quorum).chain([9]))));
    add(
        "a signature without a signer",
        "/votes/signature",
        json!(epoch.collect_votes(0..=quorum, &digest).signature),
    );
    add("changed view", "/header/view", json!(header.view + 1));
    add("changed time", "/header/ledger/time_ms", json!(header.ledger.time_ms + 1));
}

fn damage_receipt(ledger: &TestLedger, mut damages: Damages<'_>) {
    let path = ledger.build_receipt_file(9).receipt.path;
    let batch = "/receipt/entry/body/batch";
    damages.add("version 2", "/version", 2, UnsupportedVersion);
    damages.add("unknown field", "/receipt/note", "", Malformed);
    damages.add("upper-case hash", "/receipt/path/0", path[0].to_string().to_uppercase(), Malformed);
    damages.add("other position", "/receipt/position", 8, InvalidProof);
    damages.add("position past the size", "/receipt/position", 9 + 16, InvalidProof);
    damages.add("changed entry time", "/receipt/entry/time_ms", 0, InvalidProof);
    damages.add("changed amount", &format!("{batch}/batch/batch/transfers/0/amount"), 101, InvalidProof);
    damages.add("added reference", &format!("{batch}/batch/batch/transfers/0/reference"), "", InvalidProof);
    damages.add(
        "changed batch signature",
        &format!("{batch}/batch/signature"),
        Signature([0; 64]),
        InvalidProof,
    );
    damages.add(
        "changed outcome",
        &format!("{batch}/result/executed/0"),
        Outcome::InsufficientFunds,
        InvalidProof,
    );
    damages.add("changed sibling", "/receipt/path/0", Hash::ZERO, InvalidProof);
    damages.add("short path", "/receipt/path", &path[1..], InvalidProof);
    damages.add("long path", "/receipt/path", [&path[..], &path[..1]].concat(), InvalidProof);
    let last = &ledger.epochs[3].certificate;
    let late_receipt = Receipt {
        path: ledger.build_path(6, 11),
        certificate: last.clone(),
        ..ledger.build_receipt_file(6).receipt
    };
    damages.add("certificate of a later epoch than the entry", "/receipt", late_receipt, InvalidProof);
    let old_votes = ledger.epochs[2].certify(StatementKind::Commit, last.header);
    damages.add(
        "signed by the previous epoch's voters",
        "/receipt/certificate",
        old_votes,
        InvalidCertificate,
    );
    damage_certificate(ledger, 3, "/receipt/certificate", InvalidCertificate, &mut damages);
    damage_links(ledger, damages);
}

fn damage_links(ledger: &TestLedger, mut damages: Damages<'_>) {
    let links = &ledger.links;
    damages.add("no last link", "/epoch_links", &links[..2], InvalidCertificate);
    damages.add("no first link", "/epoch_links", &links[1..], InvalidEpochLink);
    damages.add("repeated link", "/epoch_links/2", &links[1], InvalidEpochLink);
    damages.add("other removed voter", "/epoch_links/0/delta/removed/0", 1, InvalidEpochLink);
    damages.add("repeated removed voter", "/epoch_links/0/delta/removed", [2, 2], InvalidEpochLink);
    damages.add("removed index past n", "/epoch_links/0/delta/removed", [2, 5], InvalidEpochLink);
    damages.add(
        "other added key",
        "/epoch_links/1/delta/added/0/key",
        links[2].delta.added[0].key,
        InvalidEpochLink,
    );
    let epoch = &ledger.epochs[2];
    let mut add_certified = |name, removed: Vec<VoterIndex>, fault_bound: Option<u16>| {
        let kept =
            std::iter::zip(0.., epoch.membership.get_voters()).filter(|(index, _)| !removed.contains(index));
        let voters = kept.map(|(_, voter)| voter).chain(&links[2].delta.added);
        let hashes: Vec<_> = voters.map(|voter| Hash::digest_value("meridel/voter/1", voter)).collect();
        let mut header = epoch.certificate.header;
        header.ledger.next_membership = fault_bound.map(|bound| {
            Hash::digest_value("meridel/membership/1", &(ledger.consortium.chain_id, 3u64, bound, hashes))
        });
        let delta = MembershipDelta { removed, ..links[2].delta.clone() };
        let link = EpochLink { certificate: epoch.certify(StatementKind::Commit, header), delta };
        damages.add(name, "/epoch_links/2", link, InvalidEpochLink);
    };
    add_certified("certified state that does not close the epoch", vec![0], None);
    add_certified("certified change of the fault bound", vec![0], Some(0));
    add_certified("certified membership below 3f + 1", vec![0, 1, 2], Some(1));
    add_certified("certified membership with a repeated bank", vec![], Some(1));
    damage_certificate(ledger, 0, "/epoch_links/0/certificate", InvalidEpochLink, &mut damages);
}

fn damage_page(ledger: &TestLedger, mut damages: Damages<'_>) {
    let entries = &ledger.entries;
    damages.add("omitted first entry", "/entries", &entries[6..7], InvalidProof);
    damages.add("omitted last entry", "/entries", &entries[5..6], InvalidProof);
    damages.add("swapped entries", "/entries", [&entries[6], &entries[5]], InvalidProof);
    damages.add("other position", "/frontier/size", 3, InvalidProof);
    damages.add("size with more peaks", "/frontier/size", 7, InvalidProof);
    damages.add(
        "size 2^64 - 1",
        "/frontier",
        json!({"size": u64::MAX, "peaks": vec![Hash::ZERO; 64]}),
        InvalidProof,
    );
    damages.add("changed peak", "/frontier/peaks/0", Hash::ZERO, InvalidProof);
    damages.add("changed consistency proof", "/consistency_proof/0", Hash::ZERO, InvalidProof);
    damages.add("no consistency proof", "/consistency_proof", json!([]), InvalidProof);
    let prepare = ledger.epochs[2].certify(StatementKind::Prepare, ledger.epochs[2].certificate.header);
    damages.add("prepare certificate", "/certificate", prepare, InvalidCertificate);
}

fn damage_read(ledger: &TestLedger, mut damages: Damages<'_>) {
    let proof = ledger.build_read(&build_query(), 2, None);
    damages.add("replay for another nonce", "/query/nonce", Nonce([8; 16]), InvalidProof);
    damages.add("accounts of another bank", "/query/bank", BankId::from_devnet_index(0), InvalidProof);
    damages.add("accounts that were not requested", "/query/bank", Value::Null, InvalidProof);
    damages.add("omitted members", "/query/include_members", true, InvalidProof);
    damages.add("omitted accounts", "/proof/accounts", Value::Null, InvalidProof);
    damages.add(
        "balance rounded to a double",
        "/proof/accounts/0/accounts/0/balance",
        -(1i64 << 53),
        InvalidProof,
    );
    damages.add("changed state", "/proof/state/governance_hash", hash_label("other"), InvalidProof);
    damages.add("other marker index", "/proof/marker_path/index", 0, InvalidProof);
    damages.add(
        "invented freeze",
        "/proof/accounts/0/controls",
        Controls { freeze_position: Some(1), is_suspended: false },
        InvalidProof,
    );
    damages.add("gap in the headers", "/proof/headers", &proof.headers[..1], InvalidProof);
    damages.add("changed header", "/proof/headers/0/view", 0, InvalidProof);
    let prepare = ledger.epochs[1].certify(StatementKind::Prepare, proof.certificate.header);
    damages.add("prepare certificate", "/proof/certificate", prepare, InvalidCertificate);
}

fn generate_vectors(scheme: SignatureScheme) -> Value {
    let ledger = &TestLedger::new(scheme);
    let cases = &mut Vec::new();
    damage_genesis(ledger, Damages { base: "genesis", cases });
    damage_batch(ledger, Damages { base: "batch", cases });
    damage_delegation(ledger, Damages { base: "delegated withdrawal", cases });
    damage_cancellation(Damages { base: "delegated cancellation", cases });
    damage_receipt(ledger, Damages { base: "executed batch of epoch 3", cases });
    damage_page(ledger, Damages { base: "middle page", cases });
    damage_read(ledger, Damages { base: "balance", cases });
    Damages { base: "members and halt", cases }.add(
        "hidden halt",
        "/proof/state/halt",
        Value::Null,
        InvalidProof,
    );
    Damages { base: "members and halt", cases }.add(
        "hidden exclusion",
        "/proof/members/2/status",
        "voter",
        InvalidProof,
    );
    let secrets = &ledger.consortium.secrets;
    json!({
        "genesis": ledger.consortium.genesis,
        "chain_id": ledger.consortium.chain_id,
        "payment_seeds": Vec::from_iter(secrets.iter().map(|secrets| hex::encode(secrets.payment_key.get_seed()))),
        "epoch_links": ledger.links,
        "membership_hashes": Vec::from_iter(ledger.epochs.iter().map(|epoch| epoch.membership.get_hash())),
        "valid": generate_valid_cases(ledger),
        "invalid": cases,
    })
}

fn try_parse<T: DeserializeOwned>(value: &Value) -> Result<T, Error> {
    T::deserialize(value).map_err(|error| Malformed.with(error.to_string()))
}

fn verify_batch(batch: &SignedBatch, genesis: &Genesis) -> Result<(), Error> {
    batch.validate()?;
    (batch.chain_id == genesis.compute_chain_id()).then_some(()).ok_or(WrongChain.with(""))?;
    let debtor =
        genesis.members.iter().find(|member| member.bank == batch.debtor).ok_or(UnknownDebtor.with(""))?;
    let key = PreparedKey::new(&debtor.payment_key.key)?;
    let is_signed =
        batch.build_signature_check(&key).is_some_and(|check| key.verify(&check.digest, check.signature));
    is_signed.then_some(()).ok_or(InvalidSignature.with(""))
}

fn verify_value(
    type_name: &Value,
    value: &Value,
    genesis: &Genesis,
    chain: &EpochChain,
) -> Result<(), Error> {
    match type_name.as_str().unwrap() {
        "genesis" => try_parse::<Genesis>(value)?.verify(),
        "batch" => verify_batch(&try_parse(value)?, genesis),
        "receipt_file" => try_parse::<ReceiptFile>(value)?.verify(genesis).map(drop),
        "history_page" => {
            let page: HistoryPage = try_parse(value)?;
            page.verify(&*chain.get_membership(page.certificate.header.epoch)?).map(drop)
        }
        "read" => {
            let proof: ReadProof = try_parse(&value["proof"])?;
            proof
                .verify(&try_parse(&value["query"])?, &*chain.get_membership(proof.certificate.header.epoch)?)
        }
        other => panic!("unknown type {other}"),
    }
}

fn apply_damage(base: &Value, pointer: &str, replacement: &Value) -> Value {
    let mut value = base.clone();
    if let Some(node) = value.pointer_mut(pointer) {
        *node = replacement.clone();
    } else {
        let (parent, key) = pointer.rsplit_once('/').unwrap();
        value.pointer_mut(parent).unwrap()[key] = replacement.clone();
    }
    value
}

/// Lists, for each node under `value`, its pointer and replacements that differ from it.
fn list_changes(value: &Value, pointer: &str, changes: &mut Vec<(String, Value)>) {
    let mut add = |replacement: Value| changes.push((pointer.to_owned(), replacement));
    match value {
        Value::Null => add(json!(Hash::ZERO)),
        Value::Bool(flag) => add(json!(!flag)),
        Value::Number(number) => add(json!(number.as_i64().unwrap() ^ 1)),
        Value::String(text) => {
            let prefix = &text[..text.char_indices().last().map_or(0, |(index, _)| index)];
            let last = if text.ends_with('1') {
                '2'
            } else if text.ends_with('R') {
                'S'
            } else {
                '1'
            };
            add(json!(format!("{prefix}{last}")));
        }
        Value::Array(elements) => {
            if let Some((last, others)) = elements.split_last() {
                add(json!(others));
                add(json!([elements, std::slice::from_ref(last)].concat()));
            }
            for (index, element) in elements.iter().enumerate() {
                list_changes(element, &format!("{pointer}/{index}"), changes);
            }
        }
        Value::Object(fields) => {
            changes.push((format!("{pointer}/unknown"), json!(1)));
            for (name, field) in fields {
                list_changes(field, &format!("{pointer}/{name}"), changes);
            }
        }
    }
}

#[test]
fn ledger_vectors_verify_as_stated() {
    for scheme in SCHEMES {
        let vectors = load_vectors(&format!("ledger-{scheme}"), &generate_vectors(scheme));
        let genesis: Genesis = parse(&vectors["genesis"]);
        let mut chain = EpochChain::new(&genesis).unwrap();
        chain.extend(&parse::<Vec<EpochLink>>(&vectors["epoch_links"])).unwrap();
        let valid_cases = get_cases(&vectors, "valid");
        for case in valid_cases {
            assert_eq!(
                verify_value(&case["type"], &case["value"], &genesis, &chain),
                Ok(()),
                "{}",
                case["name"]
            );
        }
        for case in get_cases(&vectors, "invalid") {
            let base = valid_cases.iter().find(|valid| valid["name"] == case["base"]).unwrap();
            let value = apply_damage(&base["value"], case["pointer"].as_str().unwrap(), &case["replacement"]);
            let code = verify_value(&base["type"], &value, &genesis, &chain).map_err(|error| error.code);
            assert_eq!(code, Err(parse(&case["error"])), "{scheme}: {}", case["name"]);
        }
    }
}

#[test]
fn a_change_to_any_field_of_a_receipt_or_page_is_refused() {
    for scheme in SCHEMES {
        let ledger = TestLedger::new(scheme);
        let genesis = &ledger.consortium.genesis;
        let mut chain = EpochChain::new(genesis).unwrap();
        chain.extend(&ledger.links).unwrap();
        let cases = generate_valid_cases(&ledger);
        for case in
            cases.iter().filter(|case| case["type"] == "receipt_file" || case["type"] == "history_page")
        {
            let mut changes = Vec::new();
            list_changes(&case["value"], "", &mut changes);
            assert!(changes.len() > 40);
            for (pointer, replacement) in changes {
                let value = apply_damage(&case["value"], &pointer, &replacement);
                assert!(
                    verify_value(&case["type"], &value, genesis, &chain).is_err(),
                    "{}: {pointer}",
                    case["name"]
                );
            }
        }
    }
}

/// A signature check must not rely on its caller to have validated the batch.
#[test]
fn a_delegated_key_authorizes_no_transfer() {
    let consortium = TestConsortium::new(4, 1);
    let payment_key = PreparedKey::new(&consortium.secrets[1].payment_key.get_public_key()).unwrap();
    for (payments, expected) in [(&[][..], true), (&[(0, 5)], false)] {
        let transfers = consortium.build_batch(1, "W/1", payments).transfers;
        let batch = Batch { transfers, ..build_delegated_withdrawal(&consortium) }
            .sign(get_delegated_key(&consortium));
        assert_eq!(batch.build_signature_check(&payment_key).is_some(), expected);
    }
}
