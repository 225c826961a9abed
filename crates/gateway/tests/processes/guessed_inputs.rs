//! No final answer rests on an input that the gateway would have to guess. A retry keeps its answer.

use std::thread;

use meridel_devnet::DevnetOptions;
use meridel_types::BankId;

use crate::fixture::*;

#[apply(register_test!)]
fn invalid_batch_id_in_a_path_is_not_found() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_json("INV-1", &[(0, 1)])).status, 200);
    for batch_id in ["INV-1%00", "INV-1%00%00", "%00", &"x".repeat(36)] {
        let path = format!("/v1/payments/{batch_id}");
        for answer in [
            gateway.withdraw_payment(batch_id),
            gateway.get_path(&path),
            gateway.get_path(&(path + "/receipt")),
        ] {
            assert_eq!(answer.to_error(), (404, "not_found".into()), "{batch_id}");
        }
    }
    assert_eq!(gateway.withdraw_payment("INV-1").status, 409);
}

#[apply(register_test!)]
fn query_parameter_that_is_not_utf_8_is_refused_unless_it_is_a_retry() {
    let cluster = Cluster::start();
    // As an earlier release has read `M%E4rz`.
    let position = cluster.submit_batch(cluster.build_batch("M\u{fffd}rz", &[(0, 100)])).position;
    let gateway = cluster.start_gateway(0);
    let post = |batch_id: &str| {
        let query = format!("batch_id={batch_id}&date={}", get_date());
        gateway.post_payment(&query, "text/csv", "creditor,currency,amount\nB002ZZT0,EUR,1.00\n")
    };
    assert_eq!(post("M%FCller").to_error(), (422, "malformed".into()));
    assert_eq!(post("M%C3%BCller").to_json()["status"], "settled");
    assert_eq!(post("M%E4rz").to_json()["position"], position);
    assert_eq!(gateway.get_path("/v1/transfers?batch_id=M%FCller").to_error(), (400, "malformed".into()));
    assert_eq!(
        gateway.get_path("/v1/transfers?batch_id=M%C3%BCller").to_json()["transfers"][0]["outcome"],
        "settled"
    );
}

#[apply(register_test!)]
fn value_date_without_a_zone_is_refused_only_while_it_is_new_and_ambiguous() {
    let mut cluster = Cluster::start_at_noon();
    let build_message = |number, day_count, offset: &str| {
        build_dated(&format!("m{number}"), number, 1, day_count)
            .replace("T09:00:00Z", &format!("T07:00:00{offset}"))
    };
    let gateway = cluster.start_gateway(0);
    let refusal = gateway.post_xml("", &build_message(1, 1, "-05:00"));
    assert!(refusal.list_codes() == ["DT01"] && refusal.text.contains("business_time_zone"), "{refusal:?}");
    assert_eq!(gateway.post_xml("", &build_message(2, 0, "-05:00")).list_codes(), ["ACSC"]);
    assert_eq!(gateway.post_xml("", &build_message(3, 1, "+01:00")).list_codes(), ["PDNG"]);
    // Like a payment that an earlier release holds, this one would be refused if it were new.
    assert_eq!(gateway.post_xml("", &build_message(4, 1, "Z")).list_codes(), ["PDNG"]);
    assert_eq!(gateway.post_xml("", &build_message(4, 1, "-05:00")).list_codes(), ["PDNG"]);
    drop(gateway);

    // It is 20:00 at -05:00.
    cluster.advance_clock(13 * 3600);
    let gateway = cluster.start_gateway(0);
    ["m3", "m4"].into_iter().for_each(|batch_id| _ = gateway.wait_for_position(batch_id));
    drop(gateway);
    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    for (number, day_count, expected) in
        [(1, 1, "DT01"), (2, 0, "ACSC"), (4, 1, "ACSC"), (5, 0, "DT01"), (6, -1, "DT05")]
    {
        let answer = gateway.post_until_available(&build_message(number, day_count, "-05:00"));
        assert_eq!(answer.list_codes(), [expected], "{number}");
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 300);
}

#[apply(register_test!)]
fn json_to_an_alias_is_refused_and_leaves_its_id_free() {
    let aliases = vec![vec![], vec!["B005ZZT0".into()]];
    let cluster = Cluster::create_with(&DevnetOptions { aliases, ..DevnetOptions::with_voter_count(4) });
    cluster.start_nodes();
    // As the gateway of an earlier release has sent it.
    let mut earlier = cluster.build_batch("earlier", &[(0, 1)]);
    earlier.transfers[0].creditor = BankId::from_devnet_index(4);
    let position = cluster.submit_batch(earlier).position;
    let gateway = cluster.start_gateway(0);
    let post = |batch_id, creditor: &str| {
        let mut payment = build_json(batch_id, &[(0, 1)]);
        payment["transfers"][0]["creditor"] = creditor.into();
        gateway.post_json("", &payment)
    };
    let refusal = post("a", "B005ZZT0");
    assert!(
        refusal.to_error() == (422, "unknown_creditor".into()) && refusal.text.contains("B002ZZT0"),
        "{refusal:?}"
    );
    assert_eq!(post("a", "B002ZZT0").to_json()["status"], "settled");
    assert_eq!(post("earlier", "B005ZZT0").to_json()["position"], position);
    assert_eq!(post("unknown", "NONEZZT0").to_json()["transfers"][0]["reason"], "unknown_creditor");
    crate::aliases::register_member(&cluster, 4, &[]);
    assert_eq!(post("member", "B005ZZT0").to_json()["status"], "settled");
}

#[apply(register_test!)]
fn date_in_the_future_is_early_and_not_expired() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for (day_count, expected) in [(3, "future_settlement_date"), (-9, "expired")] {
        let mut payment = build_json("a", &[(0, 1)]);
        payment["date"] = get_later_date(day_count).to_string().into();
        assert_eq!(gateway.post_json("", &payment).to_error(), (422, expected.into()));
    }
    let contradictory = change_creation_date(&build_dated("b", 1, 1, 1), 4);
    assert_eq!(gateway.post_xml("", &contradictory).list_codes(), ["DT01"]);
}

#[apply(register_test!)]
fn file_is_delivered_only_if_its_bytes_state_its_encoding() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let post = |number, declaration: &str, reference: &str, query: &str| {
        let text = declaration.to_owned() + &build_pacs("pacs.009", &format!("m{number}"), &[(number, 1)]);
        let bytes =
            Vec::from_iter(text.replace("E&amp;", reference).chars().map(|character| character as u8));
        let request = gateway.agent.post(format!("{}/v1/payments?{query}", gateway.url));
        let request = request.header("authorization", format!("Bearer {PAY_TOKEN}"));
        request
            .content_type("application/xml; charset=windows-1252")
            .send(&bytes[..])
            .unwrap()
            .status()
            .as_u16()
    };
    assert_eq!(post(1, "", "Müller", "deliver=true"), 422);
    assert_eq!(post(1, "<?xml version='1.0' encoding='windows-1252'?>", "Müller", "deliver=true"), 200);
    assert_eq!(post(1, "", "Müller", "deliver=true"), 200);
    assert_eq!([post(2, "", "Miller", "deliver=true"), post(3, "", "Müller", "")], [200; 2]);
}

#[apply(register_test!)]
fn cancellations_in_an_outage_block_no_report() {
    const CANCELLATION_COUNT: usize = 25;
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let batch_ids = Vec::from_iter((0..CANCELLATION_COUNT).map(|index| format!("w{index}")));
    for batch_id in &batch_ids {
        let payment = build_json(batch_id, &[(0, 2 * OPENING_BALANCE as u64)]);
        assert_eq!(gateway.post_json("queue=true&wait_ms=0", &payment).status, 202);
    }
    wait_until(|| gateway.get_path("/v1/backlog").to_json()["queued_payments"] == CANCELLATION_COUNT);
    cluster.devnet.stop_all().unwrap();
    thread::scope(|scope| {
        let cancellations = Vec::from_iter(
            batch_ids.iter().map(|batch_id| scope.spawn(|| gateway.withdraw_payment(batch_id).status)),
        );
        while !cancellations.iter().all(|cancellation| cancellation.is_finished()) {
            let start = std::time::Instant::now();
            assert_eq!(gateway.get_path("/v1/payments/w0").status, 202);
            // A blocked report waits for the 5 s timeout of a cancellation.
            assert!(start.elapsed().as_secs() < 4, "{:?}", start.elapsed());
            thread::sleep(std::time::Duration::from_millis(100));
        }
        assert!(cancellations.into_iter().all(|cancellation| cancellation.join().unwrap() == 503));
    });
}
