//! Copies of one payment that two programs of a bank have signed, or have in flight together.

use std::{sync::Arc, time::Instant};

use meridel_gateway::{driver::Driver, journal::Journal, message::FileParser};
use meridel_types::{Batch, ErrorCode};

use crate::{failover::start_second_site, fixture::*};

/// Builds a pacs.008 of 1 euro with the `TxId` `transaction_id`. UETR number 0 stands for no UETR.
fn build_message(message_id: &str, transaction_id: &str, uetr_number: u64, reference: &str) -> String {
    let uetr = format!("<UETR>{}</UETR>", build_uetr(uetr_number));
    let identifiers = format!("<TxId>{transaction_id}</TxId>{}", if uetr_number > 0 { &uetr } else { "" });
    build_pacs("pacs.008", message_id, &[(uetr_number, 1)])
        .replace(&uetr, &identifiers)
        .replace(&format!("E&amp;{uetr_number}"), reference)
}

/// The nodes hold both copies through a halt. With `restarts`, a new process has the signatures of the first.
#[apply(register_test!)]
fn two_journals_pay_a_transaction_id_once() {
    let cluster = Cluster::start_at_noon();
    let start_gateways = || [cluster.start_gateway(0), start_second_site(&cluster, None)];
    let (mut gateways, mut paid_count) = (start_gateways(), 0);
    // Each case has the UETR number and the reference of both copies.
    for (index, (copies, restarts, expected_count)) in [
        ([(1, "A"), (0, "A")], false, 1),
        ([(0, "A"), (0, "B")], false, 1),
        ([(0, "A"), (2, "B")], true, 1),
        ([(3, "A"), (4, "A")], false, 2),
    ]
    .into_iter()
    .enumerate()
    {
        let get_id = |side: usize| format!("m{index}-{side}");
        cluster.start_halt();
        for (side, (uetr_number, reference)) in copies.into_iter().enumerate() {
            let message = build_message(&get_id(side), &format!("T{index}"), uetr_number, reference);
            assert_eq!(gateways[side].post_xml("wait_ms=0", &message).status, 202);
            // A later payment is refused only once the first has been checked, and so signed.
            let late =
                build_dated(&format!("late-{index}-{side}"), 100 + 2 * index as u64 + side as u64, 1, -2);
            assert_eq!(gateways[side].post_xml("", &late).status, 422);
        }
        if restarts {
            drop(gateways);
            gateways = start_gateways();
        }
        cluster.end_halt();
        let mut codes = Vec::from_iter((0..2).flat_map(|side| {
            gateways[side]
                .get_path(&format!("/v1/payments/{}?format=pacs002&wait_ms=90000", get_id(side)))
                .list_codes()
        }));
        codes.sort();
        paid_count += expected_count;
        assert_eq!(
            gateways[0].get_euro_balance(),
            OPENING_BALANCE - 100 * paid_count,
            "case {index}: {codes:?}"
        );
        let expected: &[&str] = if expected_count == 2 { &["ACSC"] } else { &["AM05", "DU03"] };
        assert!(codes[0] == "ACSC" && expected.contains(&&*codes[1]), "case {index}: {codes:?}");
    }
}

/// Does what `meridel submit` does until it would send `message`. Returns the signed batch.
fn sign_without_sending(cluster: &Cluster, message: &str) -> Batch {
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let (journal, exit) = Journal::open(&client, &cluster.get_journal_path(0), None).unwrap();
    let parsed =
        FileParser::new(client.clone()).parse_without_members(message.as_bytes(), &Default::default());
    let (payment, driver) = (Arc::new(parsed.unwrap().unwrap().payment), Driver::new(client, journal));
    let signed = std::sync::OnceLock::new();
    runtime.block_on(async {
        let keep_batch = |batch| {
            signed.get_or_init(|| batch);
            async { anyhow::bail!("killed") }
        };
        driver.settle_payment(&payment, Instant::now(), 3_600_000, keep_batch).await.unwrap_err();
        driver.into_journal().close(exit).await.unwrap();
    });
    Batch::clone(signed.get().unwrap())
}

/// The clocks are not shifted, since the command runs in this process. Midnight only ends the wait sooner.
#[apply(register_test!)]
fn copy_behind_a_killed_command_revokes_its_signature_and_settles() {
    let cluster = Cluster::start();
    let abandoned = sign_without_sending(&cluster, &build_message("killed", "T", 1, "A"));
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("wait_ms=0", &build_message("copy", "T", 1, "A")).status, 202);
    gateway.wait_for_position("copy");
    assert_eq!(cluster.find_refusal_code(abandoned), Some(ErrorCode::StaleHistoryCheck));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

#[apply(register_test!)]
fn copy_behind_a_queued_transfer_revokes_nothing() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let unfunded = [(1, 2 * OPENING_BALANCE as u64)];
    let wait_for_text = |batch_id: &str, text: &str| {
        wait_until(|| gateway.get_path(&format!("/v1/payments/{batch_id}")).text.contains(text))
    };
    assert_eq!(gateway.post_json("queue=true&wait_ms=0", &build_json("queued", &unfunded)).status, 202);
    wait_for_text("queued", "\"position\":0");
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("copy", &unfunded)).status, 202);
    wait_for_text("copy", "waits in the queue");
    cluster.advance_clock(60);
    // Its round checks the copy again. A revocation would follow within a second.
    assert_eq!(gateway.post_json("", &build_json("later", &[(0, 1)])).status, 200);
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(cluster.get_ledger_size(), 2);
}
