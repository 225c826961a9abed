//! `submit --deliver` and `message`.

use serde_json::json;

use crate::harness::{Workspace, get_config};

#[test]
fn only_the_creditor_reads_a_delivered_file_and_every_report_shows_it() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    workspace.settle_payment(0, "plain");
    let submit = workspace.build_payment(&get_config(0), "delivered") + " --deliver";
    let file = workspace.read_file("payment.csv");
    assert_eq!(workspace.run_json(&submit)["position"], 1);
    workspace.write_file("payment.csv", file.replace('\n', "\r\n"));
    assert_eq!(workspace.run_json(&submit)["position"], 1);

    let read_message =
        |index, position| format!("message {} --position {position} --output out", get_config(index));
    let report = workspace.run_json(&read_message(1, 1));
    assert_eq!((&report["outcomes"], &report["byte_count"]), (&json!(["settled"]), &json!(file.len())));
    for (index, position) in [(0, 1), (2, 1), (1, 0), (1, 2)] {
        let failure = workspace.run_failing(&read_message(index, position), "position");
        assert_eq!((failure.exit_code, &failure.json["error"]["code"]), (1, &json!("not_found")));
    }
    assert_eq!(workspace.read_file("out"), file);

    let config = get_config(1);
    let movements = workspace.run_json(&format!("feed {config}"))["movements"].take();
    let fields =
        [0, 1].map(|index| json!([movements[index]["batch_position"], movements[index]["has_message"]]));
    assert_eq!(fields, [json!([0, false]), json!([1, true])]);
    assert_eq!(
        workspace.run_json(&format!("lookup {config} --batch-id delivered"))["transfers"][0]["has_message"],
        true
    );
    workspace
        .run_json(&format!("statement {config} --currency EUR --from {} --output s.xml", workspace.date));
    assert_eq!(
        Vec::from_iter(workspace.read_file("s.xml").split("<AddtlNtryInf>").skip(1).map(|text| &text[..10])),
        ["MESSAGE 1<"]
    );
    assert_eq!(workspace.run_json(&format!("audit {config}"))["counts"]["message_count"], 1);

    let submit = workspace.build_payment(&get_config(0), "two") + " --deliver";
    workspace.write_file("payment.csv", file + "B003ZZT0,EUR,1.00\n");
    for option in ["", " --dry-run"] {
        let failure = workspace.run_failing(&(submit.clone() + option), "both B002ZZT0 and B003ZZT0");
        assert_eq!((failure.exit_code, &failure.json["error"]["code"]), (1, &json!("undeliverable")));
    }
}
