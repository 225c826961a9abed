//! Lookups and the long poll for credits.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use serde_json::json;

use crate::fixture::*;

const LOOKUP_THREAD_COUNT: usize = 20;

#[apply(register_test!)]
fn credits_are_pushed_as_json_and_camt054_during_lookups() {
    let cluster = Cluster::start();
    let (debtor, creditor) = (cluster.start_gateway(0), cluster.start_gateway(1));
    cluster.submit_batch(cluster.build_batch("first", &[(1, 100)]));
    let is_done = AtomicBool::new(false);
    let repeat_lookup = || {
        while !is_done.load(Relaxed) {
            let lookup = creditor.get_path(&format!("/v1/transfers/{}", build_uetr(1))).to_json();
            assert_eq!((&lookup["transfers"][0]["amount"], &lookup["complete"]), (&json!(100), &json!(true)));
        }
    };
    let [credits, notification] = thread::scope(|scope| {
        (0..LOOKUP_THREAD_COUNT).for_each(|_| _ = scope.spawn(repeat_lookup));
        let polls = ["json", "camt054"].map(|format| {
            let (creditor, target) =
                (&creditor, format!("/v1/credits?cursor=1&wait_ms=60000&format={format}"));
            scope.spawn(move || creditor.get_path(&target))
        });
        cluster.submit_batch(cluster.build_batch("second", &[(2, 250)]));
        let answers = polls.map(|poll| poll.join());
        is_done.store(true, Relaxed);
        answers.map(Result::unwrap)
    });
    let credits = credits.to_json();
    assert_eq!((&credits["movements"][0]["amount"], &credits["cursor"]), (&json!(250), &json!(2)));
    assert!(notification.text.contains("camt.054.001.08") && notification.text.contains(">2.50<"));
    assert_eq!(notification.list_elements("UETR"), [build_uetr(2).to_string()]);

    let no_credits = json!({ "movements": [], "cursor": 2, "has_more": false });
    assert_eq!(debtor.get_path("/v1/credits?cursor=0&wait_ms=30").to_json(), no_credits);
    assert_eq!(debtor.get_path("/v1/feed?cursor=1&wait_ms=60000").to_json()["movements"][0]["amount"], -250);
    let request = debtor.agent.get(format!("{}/v1/credits?cursor=0&format=camt054", debtor.url));
    let response = request.header("authorization", format!("Bearer {READ_TOKEN}")).call().unwrap();
    let headers =
        ["meridel-cursor", "meridel-has-more"].map(|name| response.headers()[name].to_str().unwrap());
    assert_eq!((response.status().as_u16(), headers), (204, ["2", "false"]));
    for (query, status) in
        [("3&wait_ms=60000", 404), ("0&wait_ms=300001", 400), ("0&wait_ms=1&allow_stale=true", 400)]
    {
        assert_eq!(debtor.get_path(&format!("/v1/credits?cursor={query}")).status, status, "{query}");
    }
}

#[apply(register_test!)]
fn lookups_take_one_key_and_answer_without_a_quorum_on_request() {
    let cluster = Cluster::start();
    let mut batch = cluster.build_batch("a/b", &[(1, 100), (2, 200)]);
    batch.transfers[1].reference = Some("R&D 1".into());
    cluster.submit_batch(batch);
    let gateway = cluster.start_gateway(1);
    let find_amounts = |query: &str| {
        let lookup = gateway.get_path(&format!("/v1/transfers?{query}")).to_json();
        let amounts =
            lookup["transfers"].as_array().unwrap().iter().map(|found| found["amount"].as_u64().unwrap());
        (Vec::from_iter(amounts), lookup["complete"] == true)
    };
    assert_eq!(find_amounts("batch_id=a%2Fb"), (vec![100, 200], true));
    assert_eq!(find_amounts("reference=R%26D+1"), (vec![200], true));
    assert_eq!(find_amounts("reference=a%2Fb"), (vec![], true));
    for query in ["", "reference=a&batch_id=b", "uetr=1"] {
        assert_eq!(gateway.get_path(&format!("/v1/transfers?{query}")).status, 400, "{query}");
    }
    assert_eq!(gateway.get_path("/v1/index").to_json()["entry_count"], 1);

    cluster.devnet.get_nodes()[2..].iter().for_each(|node| _ = node.stop().unwrap());
    assert_eq!(find_amounts("batch_id=a%2Fb&allow_stale=true"), (vec![100, 200], false));
    let feed = gateway.get_path("/v1/feed?cursor=0&allow_stale=true").to_json();
    assert_eq!((&feed["movements"][1]["amount"], &feed["has_more"]), (&json!(200), &json!(true)));
    let statement = gateway.get_path(&format!(
        "/v1/statement?currency=EUR&from={}&to={}&allow_stale=true",
        get_date(),
        get_later_date(1)
    ));
    assert!(statement.text.contains("ITBD") && statement.list_elements("Ntry").len() == 2, "{statement:?}");
}

#[apply(register_test!)]
fn statement_is_served_in_pages() {
    let cluster = Cluster::start_at_noon();
    cluster.submit_batch(cluster.build_batch("three", &[(0, 1), (0, 2), (0, 3)]));
    let gateway = cluster.start_gateway(0);
    let get_page =
        |query: &str| gateway.get_path(&format!("/v1/statement?currency=EUR&from={}&{query}", get_date()));
    let [first, last] = ["page=1&page_size=2", "page=2&page_size=2"].map(get_page);
    assert_eq!(
        (first.list_elements("NtryRef"), first.list_elements("LastPgInd")),
        (vec!["0-0", "0-1"], vec!["false"])
    );
    assert_eq!((last.list_elements("NtryRef"), last.list_elements("LastPgInd")), (vec!["0-2"], vec!["true"]));
    let queries = ["page=2", "page=0", "page=1&page_size=0", "page_size=2", "page=1&format=csv"];
    assert_eq!(queries.map(|query| get_page(query).status), [404, 400, 400, 400, 400]);
}
