//! A new member takes over a name that was another member's alias.

use meridel_devnet::DevnetOptions;
use meridel_types::{
    BankId, Member, MotionAction, SignatureScheme,
    testing::{build_test_member, derive_secrets, get_euro},
};

use crate::fixture::*;

pub fn register_member(cluster: &Cluster, index: usize, aliases: &[&str]) {
    let member = build_test_member(&derive_secrets(index, 0, SignatureScheme::Ed25519));
    let member = Member { aliases: aliases.iter().map(|&alias| alias.into()).collect(), ..member };
    cluster.pass_motion(MotionAction::Register { member: member.into() });
    cluster.pass_motion(MotionAction::Fund {
        bank: BankId::from_devnet_index(index),
        currency: get_euro(),
        amount: 1,
    });
}

#[apply(register_test!)]
fn payment_under_an_overridden_alias_is_recognized_and_new_ones_reach_the_new_member() {
    let cluster = Cluster::start_at_noon();
    let mut gateway = cluster.start_gateway(0);
    wait_until(|| gateway.get_path("/healthz").status == 200);
    register_member(&cluster, 4, &["B006ZZT0", "123"]);
    // Only the aliases show that these files have a transfer above the header, or inside a cell.
    let query = format!("batch_id=csv&date={}", get_date());
    for (text, expected) in [
        ("123,EUR,9.00\ncreditor,currency,amount\nB002ZZT0,EUR,1.00\n", 422),
        ("reference,creditor,currency,amount\n\",123,,\n\",B002ZZT0,EUR,1.00\n", 422),
        ("Total,EUR,1.00\ncreditor,currency,amount\nB002ZZT0,EUR,1.00\n", 200),
    ] {
        assert_eq!(gateway.post_payment(&query, "text/csv", text).status, expected, "{text}");
        // This request can come before the first read.
        drop(gateway);
        cluster.delete_journal();
        gateway = cluster.start_gateway(0);
        assert_eq!(gateway.post_payment(&query, "text/csv", text).status, expected, "{text}");
    }
    let clearing_id = "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>123</MmbId></ClrSysMmbId>";
    for (index, name, aliases) in
        [(5u64, "<BICFI>B006ZZT0</BICFI>", &[][..]), (6, clearing_id, &["USABA:123"])]
    {
        let post = |message_id: &str, number, day_count| {
            let message =
                build_pacs_without_uetrs(&format!("{message_id}-{index}"), &[(10 * index + number, 1)]);
            let message = add_elements(&message, &format_value_date(day_count));
            gateway.post_xml("format=json", &message.replace("<BICFI>B002ZZT0XXX</BICFI>", name)).to_json()
        };
        let first = post("first", 1, 0);
        assert_eq!([&first["status"], &first["transfers"][0]["creditor"]], ["settled", "B005ZZT0"]);
        assert_eq!(post("withdrawn", 2, 1)["status"], "pending");
        assert_eq!(gateway.withdraw_payment(&format!("withdrawn-{index}")).status, 200);

        register_member(&cluster, index as usize, aliases);
        assert_eq!(post("copy", 1, 0)["code"], "duplicate_transfer");
        assert_eq!(post("first", 1, 0), first);
        assert_eq!(post("withdrawn", 2, 1)["code"], "withdrawn");
        let (new, bank) = (post("new", 3, 0), BankId::from_devnet_index(index as usize).to_string());
        assert_eq!([&new["status"], &new["transfers"][0]["creditor"]], ["settled", &bank]);
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 500);

    cluster.devnet.stop_all().unwrap();
    let query = format!("batch_id=outage&wait_ms=0&date={}", get_date());
    let text =
        "creditor,currency,amount,reference\nB002ZZT0,EUR,1.00,\"Invoice\nVia Verdi 17, Milano, Italy\"\n";
    for (title, expected) in [("123,EUR,9.00\n", 503), ("Total,EUR,1.00\n", 202)] {
        assert_eq!(gateway.post_payment(&query, "text/csv", &format!("{title}{text}")).status, expected);
    }
}

#[apply(register_test!)]
fn new_member_is_credited_although_genesis_has_its_bic_as_an_alias() {
    let aliases = vec![vec![], vec!["B005ZZT0".into()]];
    let cluster = Cluster::create_with(&DevnetOptions { aliases, ..DevnetOptions::with_voter_count(4) });
    cluster.start_nodes();
    let gateway = cluster.start_gateway(0);
    let post = |message_id, number| {
        let message = build_pacs_without_uetrs(message_id, &[(number, 1)]).replace("B002ZZT0", "B005ZZT0");
        gateway.post_xml("format=json", &message).to_json()["transfers"][0].take()
    };
    let before = post("before", 1);
    register_member(&cluster, 4, &[]);
    let after = post("after", 2);
    assert_eq!([&before["status"], &before["creditor"]], ["settled", "B002ZZT0"]);
    assert_eq!([&after["status"], &after["creditor"]], ["settled", "B005ZZT0"]);
    assert_eq!(post("copy", 1)["status"], "rejected");
}
