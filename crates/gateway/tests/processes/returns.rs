//! Bank 1 returns the credits of bank 0.

use meridel_index::HistoryIndex;
use meridel_iso20022::Reason;
use meridel_types::{BankId, Batch, Transfer, testing::get_euro};

use crate::fixture::*;

/// Returns `amount` euros of the credit with UETR number `uetr_number`, on a later day.
pub fn build_return(message_id: &str, uetr_number: u64, amount: u64, day_count: i16) -> String {
    (include_str!("../../../iso20022/samples/pacs004.xml").replace("RETURN-0001", message_id))
        .replace("5b0e7c1a-93d4-4f26-8a71-c2e94d60b3f8", &build_uetr(uetr_number).to_string())
        .replace("1245.00", &format!("{amount}.00"))
        .replace("2027-01-08", &get_later_date(day_count).to_string())
}

#[track_caller]
fn assert_answer(gateway: &Caller, message: &str, expected: (u16, &str)) {
    let answer = gateway.post_xml("", message);
    assert_eq!((answer.status, answer.list_codes().concat().as_str()), expected, "{answer:?}");
}

#[apply(register_test!)]
fn credit_is_returned_once_to_its_debtor_and_at_most_in_full() {
    let cluster = Cluster::start_at_noon();
    cluster.submit_batch(cluster.build_batch("credits", &[(1, 500), (2, 500), (3, 9_000_000_000_000)]));
    let (debtor, gateway) = (cluster.start_gateway(0), cluster.start_gateway(1));
    let valid = build_return("first", 1, 2, 0);
    for (message, expected) in [
        (build_return("first", 1, 6, 0), (422, "AM09")),
        (build_return("first", 3, 1, 0), (422, "AG09")),
        (build_return("first", 4, 1, 0), (422, "AG09")),
        (valid.replace("B001ZZT0", "B003ZZT0"), (422, "AG09")),
        (valid.replace("EUR", "USD"), (422, "AG09")),
    ] {
        assert_answer(&gateway, &message, expected);
    }
    let reversed = valid.replace("B002ZZT0", "B001ZZT0").replace("B001ZZT0XXX", "B002ZZT0");
    assert_answer(&debtor, &reversed, (422, "AG09"));

    let position = gateway.post_xml("deliver=true&format=json", &valid).to_json()["position"].take();
    assert_eq!(debtor.get_path(&format!("/v1/messages/{position}")).text, valid);
    assert_eq!(gateway.post_xml("", &valid).list_elements("OrgnlUETR"), [build_uetr(1).to_string()]);
    for (message, expected) in [
        (build_return("second", 1, 2, 0), (409, "AM05")),
        (build_return("second", 1, 3, 0), (409, "DU03")),
        (build_return("second", 1, 6, 0), (409, "DU03")),
        (build_return("first", 4, 1, 0), (409, "DU01")),
        (build_return("NONREF", 2, 5, 0), (200, "ACSC")),
        (build_return("NONREF", 2, 5, 0), (200, "ACSC")),
    ] {
        assert_answer(&gateway, &message, expected);
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE + 300);
    for (caller, family) in [(&debtor, "ICDT"), (&gateway, "RCDT")] {
        let statement = caller.get_path(&format!("/v1/statement?currency=EUR&from={}", get_date()));
        assert_eq!(statement.list_elements("SubFmlyCd"), ["FICT", "FICT", "RRTN", "RRTN"]);
        assert_eq!(statement.list_elements("Cd").iter().rfind(|code| code.ends_with("CDT")), Some(&family));
    }
}

#[apply(register_test!)]
fn only_a_new_return_needs_the_history_and_a_recent_original() {
    let mut cluster = Cluster::start_at_noon();
    cluster.submit_batch(cluster.build_batch("credits", &[(1, 500), (2, 500), (3, 500), (4, 500)]));
    let (early, held) = (build_return("early", 1, 5, 0), build_return("held", 2, 5, 91));
    let gateway = cluster.start_gateway(1);
    assert_answer(&gateway, &early, (200, "ACSC"));
    // A hold of 91 or 81 days is refused and takes no identifier. That of 80 days is the longest.
    assert_answer(&gateway, &held, (422, "DT04"));
    drop(gateway);
    cluster.advance_clock(10 * DAY_S);
    assert_answer(&cluster.start_gateway(1), &held, (422, "DT04"));
    cluster.advance_clock(DAY_S);
    let gateway = cluster.start_gateway(1);
    assert_answer(&gateway, &held, (202, "PDNG"));
    cluster.devnet.stop_all().unwrap();
    assert_answer(&gateway, &early, (200, "ACSC"));
    assert_answer(&gateway, &held, (202, "PDNG"));
    assert_eq!(gateway.post_xml("", &build_return("new", 3, 5, 11)).to_error(), (503, "unavailable".into()));
    drop(gateway);

    cluster.advance_clock(78 * DAY_S);
    let gateway = cluster.start_gateway(1);
    assert_answer(&gateway, &build_return("again", 1, 5, 89), (409, "AM05"));
    assert_answer(&gateway, &build_return("new", 3, 5, 89), (200, "ACSC"));
    drop(gateway);
    cluster.advance_clock(2 * DAY_S);
    assert_answer(&cluster.start_gateway(1), &held, (200, "ACSC"));
    std::fs::remove_dir_all(cluster.get_journal_path(1).parent().unwrap()).unwrap();
    let gateway = cluster.start_gateway(1);
    for (message, expected) in [
        (build_return("again", 1, 5, 91), (422, "AG09")),
        (early, (200, "ACSC")),
        (held, (200, "ACSC")),
        (build_return("late", 4, 5, 91), (422, "AG09")),
    ] {
        assert_answer(&gateway, &message, expected);
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE + 500);
}

/// The journal forgets another client's return after 90 days, so no return may be held that long.
#[apply(register_test!)]
fn held_return_is_not_paid_after_another_client_has_returned_the_credit() {
    let mut cluster = Cluster::start_at_noon();
    cluster.submit_batch(cluster.build_batch("credits", &[(1, 500), (2, 500)]));
    let (longest, distant) = (build_return("longest", 1, 5, 80), build_return("distant", 2, 5, 95));
    let gateway = cluster.start_gateway(1);
    assert_answer(&gateway, &longest, (202, "PDNG"));
    let distant_answer = gateway.post_xml("", &distant);
    drop(gateway);
    let (client, runtime) = (cluster.open_client(1), tokio::runtime::Runtime::new().unwrap());
    let build_transfer =
        |number| Transfer::from_return(build_uetr(number), BankId::from_devnet_index(0), get_euro(), 500);
    let batch = client.build_batch("back", get_date(), false, [1, 2].map(build_transfer).into());
    let batch = Batch { expires_at_ms: get_later_date(1).get_start_ms(), ..batch };
    runtime.block_on(client.submit_batch(&client.sign_batch(batch).unwrap())).unwrap();
    for (day_count, message) in [(80, &longest), (15, &distant)] {
        cluster.advance_clock(day_count * DAY_S);
        let gateway = cluster.start_gateway(1);
        let answer = gateway.post_xml("", message);
        assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE, "{answer:?}");
    }
    assert_eq!((distant_answer.status, distant_answer.list_codes().concat().as_str()), (422, "DT04"));
}

#[apply(register_test!)]
fn library_builds_one_return_of_a_credit() {
    let cluster = Cluster::start();
    cluster.submit_batch(cluster.build_batch("credit", &[(1, 500)]));
    let (client, runtime) = (cluster.open_client(1), tokio::runtime::Runtime::new().unwrap());
    runtime.block_on(async {
        let index = HistoryIndex::open(client.clone()).unwrap();
        let build_return = async |amount| {
            let result =
                index.build_return(build_uetr(1), BankId::from_devnet_index(0), get_euro(), amount).await;
            result.unwrap().map_err(|rejection| rejection.reason)
        };
        assert_eq!(build_return(501).await, Err(Reason::AmountExceedsOriginal));
        let batch = client.build_batch("back", get_date(), false, vec![build_return(500).await.unwrap()]);
        let batch = client.attach_message(batch, b"AC04").await.unwrap();
        let receipt = client.submit_batch(&client.sign_batch(batch).unwrap()).await.unwrap();
        assert!(receipt.entry.list_settled_transfers(1).any(|settled| settled.has_message));
        assert_eq!(
            [build_return(500).await, build_return(1).await],
            [Err(Reason::DuplicateTransfer), Err(Reason::RepeatedIdentifier)]
        );
    });
}

#[apply(register_test!)]
fn return_gets_no_final_refusal_and_no_second_payment_from_a_wrong_ledger_time() {
    let mut cluster = Cluster::start_at_noon();
    cluster.submit_batch(cluster.build_batch("before", &[(1, 500)]));
    cluster.advance_clock(365 * DAY_S);
    let batch = Batch {
        date: get_later_date(365),
        expires_at_ms: u64::MAX,
        ..cluster.build_batch("ahead", &[(2, 500)])
    };
    assert_eq!(cluster.submit_batch(batch).entry.count_settled_transfers(), 1);
    cluster.advance_clock(-365 * DAY_S);
    let gateway = cluster.start_gateway(1);
    let answer = gateway.post_xml("", &build_return("first", 1, 5, 0));
    assert!(answer.status == 503 && answer.text.contains("ahead"), "{answer:?}");
    cluster.reset_time(&gateway);
    assert_answer(&gateway, &build_return("first", 1, 5, 0), (200, "ACSC"));
    assert_answer(&gateway, &build_return("second", 2, 5, 0), (200, "ACSC"));
    drop(gateway);

    cluster.advance_clock(95 * DAY_S);
    std::fs::remove_dir_all(cluster.get_journal_path(1).parent().unwrap()).unwrap();
    let gateway = cluster.start_gateway(1);
    assert_answer(&gateway, &build_return("again", 2, 5, 95), (409, "AM05"));
    assert_answer(&gateway, &build_return("second", 2, 5, 0), (200, "ACSC"));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE);
}
