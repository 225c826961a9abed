//! `business_time_zone` and `ignore_columns` in the configuration.

use std::fs;

use serde_json::json;

use crate::fixture::*;

#[apply(register_test!)]
fn ignored_columns_of_both_configurations_and_the_request_add_up() {
    let cluster = Cluster::start();
    let path = cluster.devnet.get_node(0).get_directory().join("client.toml");
    fs::write(&path, format!("ignore_columns = ['iban']\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}ignore_columns = ['desk']")).unwrap();
    let post_csv = |parameter: &str| {
        let csv = "creditor,currency,amount,IBAN,Desk,Status ID\nB002ZZT0,EUR,1.00,DE89,7,OK\n";
        gateway.post_payment(&format!("batch_id=b&date={}{parameter}", get_date()), "text/csv", csv)
    };
    let refusal = post_csv("");
    assert!(refusal.status == 422 && refusal.text.contains(r#"pay: \"Status ID\";"#), "{refusal:?}");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE);
    assert_eq!(
        post_csv("&ignore_columns=status_id").to_json()["ignored_columns"],
        json!(["IBAN", "Desk", "Status ID"])
    );
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

#[apply(register_test!)]
fn limits_and_statements_follow_the_business_day() {
    let cluster = Cluster::start_at_noon();
    // It is 02:00 on the next day there.
    let config = format!("{CONFIG}business_time_zone = 'Pacific/Kiritimati'");
    let (gateway, date) = (cluster.try_start_gateway(0, &config).unwrap(), get_later_date(1).to_string());
    for (number, time, code) in [(1, "11:00:00Z", "TM01"), (2, "13:00:00Z", "ACSC")] {
        let elements =
            format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmTmReq><RjctTm>{time}</RjctTm></SttlmTmReq>");
        let message = add_elements(&build_pacs("pacs.009", &format!("m{number}"), &[(number, 1)]), &elements);
        assert_eq!(gateway.post_xml("", &message).list_codes(), [code]);
    }
    let get_statement = |date: &str| gateway.get_path(&format!("/v1/statement?currency=EUR&from={date}"));
    assert_eq!(get_statement(&get_date().to_string()).list_elements("NbOfNtries"), ["0"; 3]);
    let statement = get_statement(&date).text.split_whitespace().collect::<String>();
    assert!(statement.contains(&format!("<ValDt><Dt>{date}</Dt>")), "{statement}");
    let lookup = gateway.get_path(&format!("/v1/transfers/{}?since={date}", build_uetr(2))).to_json();
    assert_eq!(lookup["transfers"][0]["outcome"], "settled");
}
