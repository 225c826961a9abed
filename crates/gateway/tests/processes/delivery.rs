//! Files that a payment delivers to its creditor.

use std::fs;

use meridel_client::MAX_DELIVERED_FILE_BYTES;
use meridel_keystore::KeyFile;
use meridel_types::{BankId, KeyRole, MotionAction, ProvenKey, SignatureScheme};

use crate::{fixture::*, reused_reads::start_streak};

/// Replaces the access key of bank 1, and keeps the earlier one as `old.key`.
fn replace_access_key(cluster: &Cluster) {
    let (bank, role, node) = (BankId::from_devnet_index(1), KeyRole::Access, cluster.devnet.get_node(1));
    let (file, path) = (
        KeyFile::generate(bank, role, SignatureScheme::Ed25519),
        node.get_key_directory().join("access.key"),
    );
    cluster.pass_motion(MotionAction::ReplaceKey {
        bank,
        role,
        key: ProvenKey::new(bank, role, &file.to_secret_key()),
    });
    fs::rename(&path, node.get_directory().join("old.key")).unwrap();
    file.write(&path).unwrap();
}

#[track_caller]
fn assert_message(gateway: &Caller, position: u64, expected: &str) {
    let answer = gateway.get_path(&format!("/v1/messages/{position}"));
    assert_eq!((answer.status, answer.text.as_str()), (200, expected));
}

#[apply(register_test!)]
fn held_payment_delivers_its_first_file_to_the_key_in_force_when_it_is_due() {
    let mut cluster = Cluster::start_at_noon();
    let (gateway, held, due) =
        (cluster.start_gateway(0), build_dated("held", 1, 9, 1), build_dated("due", 2, 1, 0));
    let report = gateway.post_xml("deliver=true&format=json", &due).to_json();
    assert_eq!((&report["position"], &report["has_message"]), (&0.into(), &true.into()));
    for text in [held.clone(), format!("{held} "), held.clone() + &" ".repeat(MAX_DELIVERED_FILE_BYTES)] {
        assert_eq!(gateway.post_xml("deliver=true", &text).status, 202);
    }
    assert_eq!(gateway.post_xml("deliver=true", &build_dated("withdrawn", 3, 1, 1)).status, 202);
    assert_eq!(gateway.confirm_withdrawal("withdrawn"), 200);
    let withdrawal = gateway.get_path(&format!("/v1/receipts/{}", cluster.get_ledger_size() - 1)).to_json();
    let batch = &withdrawal["receipt"]["entry"]["body"]["batch"]["batch"]["batch"];
    assert!(batch["withdrawal"].is_object() && batch.get("message").is_none(), "{withdrawal}");
    drop(gateway);
    replace_access_key(&cluster);
    cluster.advance_clock(DAY_S);
    let (position, creditor) = (cluster.start_gateway(0).wait_for_position("held"), cluster.start_gateway(1));
    assert_message(&creditor, position, &held);

    assert_eq!(creditor.get_path("/v1/messages/0").to_error(), (422, "unreadable_message".into()));
    assert_eq!(creditor.get_metric("unreadable_messages_total"), 1.0);
    let path = cluster.devnet.get_node(1).get_client_config_path();
    fs::write(&path, format!("old_access_keys = ['old.key']\n{}", fs::read_to_string(&path).unwrap()))
        .unwrap();
    assert_message(&creditor, 0, &due);
    for position in [1, position + 1, u64::MAX] {
        assert_eq!(
            creditor.get_path(&format!("/v1/messages/{position}")).to_error(),
            (404, "not_found".into())
        );
    }
}

#[apply(register_test!)]
fn running_gateway_follows_the_creditors_new_key() {
    let cluster = Cluster::start();
    let (debtor, creditor) = (cluster.start_gateway(0), cluster.start_gateway(1));
    assert_eq!(debtor.post_json("deliver=true", &build_json("before", &[(0, 1)])).status, 200);
    start_streak(&debtor, "streak");
    replace_access_key(&cluster);
    let payment = build_json("after", &[(0, 1), (0, 2)]);
    let position = debtor.post_json("deliver=true", &payment).to_json()["position"].as_u64().unwrap();
    assert_message(&creditor, position, &payment.to_string());
    assert_eq!(debtor.get_path(&format!("/v1/messages/{position}")).status, 404);
}

#[apply(register_test!)]
fn undeliverable_file_pays_nothing_unless_it_is_a_retry() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let message = build_pacs("pacs.008", "id", &[(1, 1), (2, 1)]);
    let pad_message = |length: usize| message.clone() + &" ".repeat(length - message.len());
    for text in [pad_message(MAX_DELIVERED_FILE_BYTES + 1), message.replacen("B002ZZT0", "B003ZZT0", 1)] {
        assert_eq!(
            gateway.post_xml("deliver=true&format=json", &text).to_error(),
            (422, "undeliverable".into())
        );
        assert_eq!(gateway.post_xml("deliver=true", &text).list_codes(), ["NARR"; 2]);
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE);
    let [first, retry] = [0, 1].map(|excess| {
        gateway.post_xml("deliver=true&format=json", &pad_message(MAX_DELIVERED_FILE_BYTES + excess))
    });
    assert_eq!((first.status, first.to_json()), (200, retry.to_json()));
    assert_message(
        &cluster.start_gateway(1),
        first.to_json()["position"].as_u64().unwrap(),
        &pad_message(MAX_DELIVERED_FILE_BYTES),
    );

    let stranger = build_pacs("pacs.008", "stranger", &[(3, 1)]).replace("B002ZZT0", "B099ZZT0");
    let report = gateway.post_xml("deliver=true&format=json", &stranger).to_json();
    assert_eq!(
        (&report["transfers"][0]["reason"], report.get("has_message")),
        (&"unknown_creditor".into(), None)
    );
}
