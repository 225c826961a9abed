//! Copies of one payment that two journals of a bank have in flight together.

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
