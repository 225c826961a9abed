//! A new or restored journal refuses a message of which the replaced journal has signed a copy.

use std::fs;

use meridel_types::{Batch, ErrorCode, HistoryCheck};

use crate::fixture::*;

/// Returns the batch of `build_dated("lost", 1, 9, 0)`, as a journal signs it now.
fn build_lost_batch(cluster: &Cluster) -> Batch {
    let history_check = Some(HistoryCheck { ledger_size: cluster.get_ledger_size(), date: get_date() });
    Batch { history_check, ..cluster.build_batch("lost", &[(1, 900)]) }
}

/// The bank has no earlier payment, so the history does not show that it had another journal.
#[apply(register_test!)]
fn new_journal_revokes_lost_signatures_before_any_kind_of_refusal() {
    let cluster = Cluster::start_at_noon();
    let retry = build_dated("lost", 1, 9, 0);
    let csv =
        format!("batch_id,date,creditor,currency,amount,desk\nlost,{},B002ZZT0,EUR,9.00,7\n", get_date());
    // In Auckland, the value date has ended.
    for (setting, correction, message, expected) in [
        ("", Some(build_dated("lost", 2, 1, 1)), &retry, (409, "duplicate_message")),
        ("", Some(build_dated("other", 1, 1, 1)), &retry, (409, "repeated_identifier")),
        ("limits.'pay.token'.transfer_amount.EUR = 1", None, &retry, (403, "limit_exceeded")),
        ("business_time_zone = 'Pacific/Auckland'", None, &retry, (422, "past_settlement_date")),
        ("", None, &csv, (422, "malformed")),
    ] {
        let (lost, ledger_size) = (build_lost_batch(&cluster), cluster.get_ledger_size());
        let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}{setting}")).unwrap();
        correction.iter().for_each(|message| assert_eq!(gateway.post_xml("", message).status, 202));
        assert_eq!(cluster.get_ledger_size(), ledger_size, "a start revokes nothing");
        // One revocation serves both refusals.
        for _ in 0..2 {
            let content_type = if *message == csv { "text/csv" } else { "application/xml" };
            let answer = gateway.post_payment("format=json", content_type, message);
            assert_eq!(answer.to_error(), (expected.0, expected.1.into()));
        }
        assert_eq!(cluster.find_refusal_code(lost), Some(ErrorCode::StaleHistoryCheck), "{expected:?}");
        assert_eq!(cluster.get_ledger_size(), ledger_size + 1);
        drop(gateway);
        cluster.delete_journal();
    }
}

#[apply(register_test!)]
fn new_journal_refuses_no_retry_in_a_halt_that_keeps_its_signature() {
    let cluster = Cluster::start_at_noon();
    cluster.start_halt();
    let (gateway, message) = (cluster.start_gateway(0), build_dated("lost", 1, 9, 0));
    assert_eq!(gateway.post_xml("wait_ms=0", &message).status, 202);
    // The late message is checked after the first is signed.
    assert_eq!(gateway.post_xml("", &build_dated("late", 2, 1, -2)).status, 422);
    drop(gateway);
    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("", &build_dated("correction", 1, 1, 1)).status, 202);
    assert_eq!(gateway.post_xml("format=json", &message).to_error(), (503, "unavailable".into()));
    cluster.end_halt();
    let codes = gateway.post_until_available(&message).list_codes().concat();
    let result = (codes.as_str(), OPENING_BALANCE - gateway.get_euro_balance());
    assert!(matches!(result, ("ACSC", 900) | ("DU03", 0)), "{result:?}");
}

/// After the backup, the message may have been sent again and signed.
#[apply(register_test!)]
fn restored_journal_revokes_lost_signatures_before_it_reports_a_stored_refusal() {
    let cluster = Cluster::start_at_noon();
    let gateway =
        cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = 'Pacific/Auckland'")).unwrap();
    assert_eq!(gateway.post_xml("", &build_dated("lost", 1, 9, 0)).list_codes(), ["DT05"]);
    let (backup, journal_path) =
        (gateway.get_config_path().with_extension("backup"), cluster.get_journal_path(0));
    meridel_gateway::create_backup(&gateway.get_config_path(), &backup).unwrap();
    drop(gateway);
    let (lost, directory) = (build_lost_batch(&cluster), journal_path.parent().unwrap());
    cluster.delete_journal();
    fs::rename(backup.join(directory.file_name().unwrap()), directory).unwrap();
    assert_eq!(cluster.start_gateway(0).get_path("/v1/payments/lost").status, 422);
    assert_eq!(cluster.find_refusal_code(lost), Some(ErrorCode::StaleHistoryCheck));
}

/// The deadline has passed in Berlin, and not in UTC, which was the zone of the replaced journal.
#[apply(register_test!)]
fn new_journal_in_another_zone_revokes_lost_signatures_before_it_refuses_a_late_message() {
    let cluster = Cluster::start_at_noon();
    let times = format_value_date(0) + "<SttlmTmReq><RjctTm>12:30:00</RjctTm></SttlmTmReq>";
    let message = add_elements(&build_pacs("pacs.009", "lost", &[(1, 9)]), &times);
    let lost = build_lost_batch(&cluster);
    let gateway =
        cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = 'Europe/Berlin'")).unwrap();
    assert_eq!(gateway.post_xml("", &message).list_codes(), ["TM01"]);
    assert_eq!(cluster.find_refusal_code(lost), Some(ErrorCode::StaleHistoryCheck));
}

#[apply(register_test!)]
fn new_journal_revokes_lost_signatures_before_it_refuses_a_retry_with_other_parameters() {
    let cluster = Cluster::start_at_noon();
    let csv = format!("creditor,currency,amount,uetr\nB002ZZT0,EUR,9.00,{}\n", build_uetr(1));
    let xml = build_pacs("pacs.009", "lost", &[(1, 9)]);
    for (query, content_type, message) in [
        (format!("date={}", get_date()), "text/csv", &csv),
        ("batch_id=lost".into(), "text/csv", &csv),
        ("batch_id=other".into(), "application/xml", &xml),
    ] {
        let (lost, gateway) = (build_lost_batch(&cluster), cluster.start_gateway(0));
        assert_eq!(gateway.post_payment(&query, content_type, message).status, 422, "{query}");
        assert_eq!(cluster.find_refusal_code(lost), Some(ErrorCode::StaleHistoryCheck), "{query}");
        drop(gateway);
        cluster.delete_journal();
    }
}
