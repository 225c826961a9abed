//! Checks openapi.yaml against the requests and responses of real node processes.

use std::{
    collections::BTreeSet,
    env,
    process::ExitCode,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use libtest_mimic::{Arguments, Trial};
use meridel_devnet::{Devnet, DevnetOptions};
use meridel_types::{api::NodeStatus, testing::TestConsortium, *};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

const TIMEOUT: Duration = Duration::from_secs(60);

fn main() -> anyhow::Result<ExitCode> {
    if let [_, "node", "--config", path] =
        env::args().collect::<Vec<_>>().iter().map(String::as_str).collect::<Vec<_>>()[..]
    {
        return meridel_node::run_node(path.as_ref(), None).map(|()| ExitCode::SUCCESS);
    }
    let trials = vec![
        Trial::test("document_matches_real_responses", document_matches_real_responses),
        Trial::test("document_lists_every_enum_value", document_lists_every_enum_value),
        Trial::test(
            "every_reference_in_both_descriptions_resolves",
            every_reference_in_both_descriptions_resolves,
        ),
    ];
    Ok(libtest_mimic::run(&Arguments::from_args(), trials).exit_code())
}

fn parse_document() -> Value {
    serde_yaml_ng::from_str(include_str!("../openapi.yaml")).unwrap()
}

/// Calls one node, and checks each exchange against the document.
struct Checker {
    document: Value,
    agent: ureq::Agent,
    base_url: String,
    authorization: String,
    called_operations: BTreeSet<String>,
}

impl Checker {
    fn list_violations(&self, schema: &Value, instance: &Value) -> Vec<String> {
        assert!(schema.is_object(), "the document has no schema for {instance}");
        let root = json!({ "allOf": [schema], "components": self.document["components"] });
        let validator =
            jsonschema::draft202012::options().should_validate_formats(true).build(&root).unwrap();
        validator.iter_errors(instance).map(|error| format!("{}: {error}", error.instance_path)).collect()
    }

    fn call_operation<T: DeserializeOwned>(
        &mut self,
        target: &str,
        body: Option<Value>,
        expected_status: u16,
    ) -> T {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let template = if path.starts_with("/v1/receipts/") { "/v1/receipts/{position}" } else { path };
        let operation = &self.document["paths"][template][if body.is_some() { "post" } else { "get" }];
        for (name, _) in query.split('&').filter_map(|pair| pair.split_once('=')) {
            assert!(
                operation["parameters"].as_array().unwrap().iter().any(|parameter| parameter["name"] == name)
            );
        }
        let url = format!("{}{target}", self.base_url);
        let mut response = match body {
            Some(body) => {
                let schema = &operation["requestBody"]["content"]["application/json"]["schema"];
                assert_eq!(self.list_violations(schema, &body), [""; 0], "{target}");
                self.agent.post(url).header("authorization", &self.authorization).send(body.to_string())
            }
            None => self.agent.get(url).header("authorization", &self.authorization).call(),
        }
        .unwrap();
        let (media_type, text) =
            (response.body().mime_type().unwrap().to_owned(), response.body_mut().read_to_string().unwrap());
        assert_eq!(response.status(), expected_status, "{target}: {text}");
        let documented = &operation["responses"][if expected_status == 200 { "200" } else { "default" }];
        let documented = documented["$ref"]
            .as_str()
            .map_or(documented, |reference| self.document.pointer(&reference[1..]).unwrap());
        let value =
            if media_type == "application/json" { serde_json::from_str(&text).unwrap() } else { json!(text) };
        let schema = &documented["content"][&media_type]["schema"];
        assert_eq!(self.list_violations(schema, &value), [""; 0], "{target}");
        assert_ne!(
            self.list_violations(schema, &json!({ "unknown": 1 })),
            [""; 0],
            "{target} accepts anything"
        );
        self.called_operations.insert(operation["operationId"].as_str().unwrap().into());
        serde_json::from_value(value).unwrap()
    }

    fn get_json<T: DeserializeOwned>(&mut self, target: &str) -> T {
        self.call_operation(target, None, 200)
    }

    fn post_json<T: DeserializeOwned>(&mut self, target: &str, body: &impl serde::Serialize) -> T {
        self.call_operation(target, Some(json!(body)), 200)
    }
}

fn get_unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

fn approve_motion(consortium: &TestConsortium, action: MotionAction) -> SignedMotion {
    let motion =
        Motion { expires_at_ms: get_unix_ms() + DAY_MS, ..consortium.approve_motion(action, 0).motion };
    let approve = |secrets: &MemberSecrets| {
        Approval::new(secrets.bank, &secrets.governance_key, &motion.compute_digest())
    };
    SignedMotion { approvals: consortium.secrets.iter().map(approve).collect(), motion }
}

fn document_matches_real_responses() -> Result<(), libtest_mimic::Failed> {
    let directory = tempfile::tempdir()?;
    let devnet = Devnet::create(directory.path(), &DevnetOptions::with_voter_count(5))?;
    devnet.start_all(&env::current_exe()?)?;
    devnet.wait_until_ready(TIMEOUT)?;
    let (node, genesis) = (devnet.get_node(0), devnet.get_genesis().clone());
    let secrets = devnet.get_nodes().iter().map(|node| node.read_secrets()).collect::<Result<_, _>>()?;
    let consortium = TestConsortium { chain_id: genesis.compute_chain_id(), genesis, secrets };
    let mut checker = Checker {
        document: parse_document(),
        agent: ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into(),
        base_url: format!("http://{}", node.get_member().addresses.http),
        authorization: format!("Bearer {}", node.read_operator_token()?),
        called_operations: BTreeSet::new(),
    };
    for path in ["/healthz", "/readyz"] {
        checker.get_json::<Value>(path);
    }
    check_payments(&mut checker, &consortium);
    check_exclusion_and_halt(&mut checker, &consortium);

    let paths = checker.document["paths"].as_object().unwrap();
    let operations = paths.values().flat_map(|methods| methods.as_object().unwrap().values());
    let documented = operations.map(|operation| operation["operationId"].as_str().unwrap().to_owned());
    assert_eq!(checker.called_operations, documented.collect());
    Ok(())
}

fn check_payments(checker: &mut Checker, consortium: &TestConsortium) {
    let membership = checker.get_json::<Genesis>("/v1/genesis").build_membership().unwrap();
    let mut batch = consortium.build_batch(0, "a b&c", &[(1, 5), (2, MAX_AMOUNT), (99, 1)]);
    (batch.date, batch.expires_at_ms) = (Date::from_unix_ms(get_unix_ms()), get_unix_ms() + DAY_MS);
    (batch.transfers[0].reference, batch.transfers[0].uetr) = (Some("INV-1".into()), Some(Uetr([7; 16])));
    let sign_batch = |batch: &Batch, index: usize| batch.clone().sign(&consortium.secrets[index].payment_key);
    let error: Error = checker.call_operation("/v1/batches", Some(json!(sign_batch(&batch, 1))), 422);
    assert_eq!(error.code, ErrorCode::InvalidSignature);
    let receipt: Receipt = checker.post_json("/v1/batches", &sign_batch(&batch, 0));
    receipt.verify(&membership).unwrap();
    let conflict: Receipt =
        checker.post_json("/v1/batches", &sign_batch(&Batch { atomic: true, ..batch }, 0));
    for target in ["/v1/receipts/0", "/v1/receipts?debtor=B001ZZT0&batch_id=a%20b%26c"] {
        assert_eq!(checker.get_json::<Receipt>(target).entry, receipt.entry);
    }
    checker.call_operation::<Error>("/v1/receipts?debtor=B001ZZT0&batch_id=other", None, 404);

    let query = ReadQuery {
        nonce: Nonce::generate(),
        bank: Some(consortium.secrets[1].bank),
        include_members: true,
        include_queue: true,
    };
    let target =
        format!("/v1/read?nonce={}&bank=B002ZZT0&include_members=true&include_queue=true", query.nonce);
    checker.get_json::<ReadProof>(&target).verify(&query, &membership).unwrap();
    let page: HistoryPage = checker.get_json("/v1/history?position=1&limit=5");
    assert_eq!((page.verify(&membership).unwrap().get_size(), &page.entries[..]), (2, &[conflict.entry][..]));
    let proof: Vec<Hash> = checker.get_json("/v1/consistency-proof?old_size=1&new_size=2");
    let [old, new] = [receipt.certificate, conflict.certificate].map(|certificate| certificate.header.ledger);
    merkle::verify_consistency((1, old.history_root), (2, new.history_root), &proof).unwrap();
    for (old_root, expected) in [(old.history_root, true), (new.history_root, false)] {
        let target = format!(
            "/v1/consistency-check?old_size=1&old_root={old_root}&new_size=2&new_root={}",
            new.history_root
        );
        assert_eq!(checker.get_json::<Value>(&target)["is_consistent"], expected);
    }
}

fn check_exclusion_and_halt(checker: &mut Checker, consortium: &TestConsortium) {
    let bank = consortium.secrets[3].bank;
    checker.post_json::<Value>("/v1/flags", &json!({ "accused": bank }));
    checker.post_json::<Receipt>("/v1/proofs", &consortium.build_proof(4));
    checker.post_json::<Receipt>("/v1/motions", &approve_motion(consortium, MotionAction::Exclude { bank }));
    checker.post_json::<Value>("/v1/flags", &Accusation::from(&consortium.build_proof(3)));
    assert_ne!(checker.get_json::<Value>("/v1/flags")["proven_count"], 0);
    assert_eq!(checker.get_json::<Vec<EpochLink>>("/v1/epoch-links?first_epoch=0").len(), 1);
    checker.get_json::<ReadProof>(&format!("/v1/read?nonce={}&include_members=true", Nonce::generate()));
    assert!(checker.get_json::<NodeStatus>("/v1/node-status").halt.is_some());
    assert_eq!(checker.get_json::<Value>("/v1/overview")["next_step"], Halt::NEXT_STEP);
    let order =
        RecoveryOrder { chain_id: consortium.chain_id, epoch: 1, marks: vec![(bank, Nonce::generate())] };
    let order = json!(SignedRecoveryOrder { order, approvals: Vec::new() });
    checker.call_operation::<Error>("/v1/recovery-orders", Some(order), 422);

    let metrics: String = checker.get_json("/metrics");
    for expected in [
        "meridel_halted 1.0",
        "meridel_exclusions_left 0.0",
        "meridel_voters 4.0",
        r#"meridel_flags_dismissed_total{reason="no_evidence"} 1"#,
        r#"meridel_api_request_duration_seconds_count{interface="http",request="submit"} 4"#,
        r#"meridel_api_errors_total{interface="http",code="invalid_signature"} 1"#,
    ] {
        assert!(metrics.lines().any(|line| line == expected), "{expected} is missing in {metrics}");
    }
    let alerts = include_str!("../../../deploy/alerts.yml");
    let words = alerts.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("meridel_")) {
        assert!(
            metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)),
            "an alert uses {name}"
        );
    }
}

/// Real responses show only some values. The binary tags enumerate them all.
fn document_lists_every_enum_value() -> Result<(), libtest_mimic::Failed> {
    let document = parse_document();
    macro_rules! check_enums {
        ($($name:ident),*) => {$(
            let values: Vec<$name> = (0..=u8::MAX).map_while(|tag| decode(&[tag]).ok()).collect();
            assert_eq!(document["components"]["schemas"][stringify!($name)]["enum"], json!(values));
        )*};
    }
    use meridel_types::api::NodePhase;
    check_enums!(
        ErrorCode,
        Outcome,
        ExclusionCause,
        MotionRejection,
        StatementKind,
        SignatureScheme,
        KeyRole,
        DismissalReason,
        NodePhase
    );
    Ok(())
}

fn every_reference_in_both_descriptions_resolves() -> Result<(), libtest_mimic::Failed> {
    for text in [include_str!("../openapi.yaml"), include_str!("../../gateway/openapi.yaml")] {
        let document: Value = serde_yaml_ng::from_str(text).unwrap();
        let serialized = document.to_string();
        let pointers = Vec::from_iter(
            serialized.split("\"$ref\":\"#").skip(1).filter_map(|rest| rest.split('"').next()),
        );
        assert!(!pointers.is_empty());
        pointers.iter().for_each(|pointer| assert!(document.pointer(pointer).is_some(), "{pointer}"));
    }
    Ok(())
}
