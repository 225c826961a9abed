//! Two gateways of a bank without funds send, repeat and cancel the same payments at once, while credits arrive and
//! the gateways restart. Every answer is compared with the history.

use std::{collections::BTreeMap, fs, thread};

use meridel_types::{BankId, Hash, MotionAction, Transfer, testing::get_euro};

use crate::{failover::start_second_site, fixture::*};

const ROUND_COUNT: u64 = 6;
const THREAD_COUNT: u64 = 4;
const STEP_COUNT: u64 = 25;
/// In each round. Half of the requests concern those of earlier rounds.
const PAYMENT_COUNT: u64 = 12;
const COPY_COUNT: u64 = 3;

/// A seeded number below `end`.
fn draw_number(seed: (u64, u64, u64, &str), end: u64) -> u64 {
    u64::from_le_bytes(*Hash::digest_value("test", &seed).0.first_chunk().unwrap()) % end
}

/// The last copy also has the next payment. Even payments have a UETR, and odd ones a transaction id.
fn list_payments(payment: u64, copy: u64) -> Vec<u64> {
    if copy + 1 == COPY_COUNT { vec![payment, payment + 2] } else { vec![payment] }
}

fn build_message(payment: u64, copy: u64) -> String {
    let transfers =
        Vec::from_iter(list_payments(payment, copy).into_iter().map(|number| (number + 1, 1 + number % 5)));
    match payment % 2 {
        0 => build_pacs("pacs.008", &format!("{payment}-{copy}"), &transfers),
        _ => build_pacs_without_uetrs(&format!("{payment}-{copy}"), &transfers),
    }
}

/// The payment and the copy of a message, and the HTTP status and the codes of an answer about it.
type Observation = (u64, u64, u16, Vec<String>);

fn run_step(
    cluster: &Cluster,
    gateways: &[Gateway; 2],
    (round, index, step): (u64, u64, u64),
) -> Option<Observation> {
    let draw = |name, end| draw_number((round, index, step, name), end);
    let payment = draw("payment", PAYMENT_COUNT) + PAYMENT_COUNT * (round - draw("age", 2).min(round));
    let (gateway, copy) = (&gateways[draw("gateway", 2) as usize], draw("copy", COPY_COUNT));
    let answer = match draw("action", 12) {
        0 => {
            let creditor = BankId::from_devnet_index(0);
            let credit =
                Transfer { creditor, currency: get_euro(), amount: 300, reference: None, uetr: None };
            let (client, runtime) = (cluster.open_client(2), tokio::runtime::Runtime::new().unwrap());
            let batch =
                client.build_batch(&format!("{round}-{index}-{step}"), get_date(), false, vec![credit]);
            let batch = meridel_types::Batch { expires_at_ms: u64::MAX, ..batch };
            runtime.block_on(client.submit_batch(&client.sign_batch(batch).unwrap())).unwrap();
            return None;
        }
        1..=3 => gateway.withdraw_payment(&format!("{payment}-{copy}?format=pacs002")),
        action => {
            let query = format!("queue={}&wait_ms={}", action > 4, 20 * draw("wait", 4));
            gateway.post_xml(&query, &build_message(payment, copy))
        }
    };
    Some((payment, copy, answer.status, answer.list_codes()))
}

/// Returns the batch id through which each payment has settled.
fn read_settlements(gateway: &Caller) -> BTreeMap<u64, String> {
    let mut settlements = BTreeMap::new();
    let feed = gateway.get_path("/v1/feed?cursor=0").to_json();
    for movement in
        feed["movements"].as_array().unwrap().iter().filter(|movement| movement["debtor"] == "B001ZZT0")
    {
        let number: u64 = movement["reference"].as_str().unwrap()["E&".len()..].parse().unwrap();
        let earlier = settlements.insert(number - 1, movement["batch_id"].as_str().unwrap().to_owned());
        assert_eq!(earlier, None, "{movement} has settled twice");
    }
    settlements
}

#[apply(register_test!)]
fn queued_payments_settle_once_and_no_final_answer_is_wrong() {
    let cluster = Cluster::start_at_noon();
    let fund_bank = |amount| {
        cluster.pass_motion(MotionAction::Fund {
            bank: BankId::from_devnet_index(0),
            currency: get_euro(),
            amount,
        })
    };
    fund_bank(-OPENING_BALANCE);
    let start_gateways = || [cluster.start_gateway(0), start_second_site(&cluster, None)];
    let mut observations = Vec::new();
    for round in 0..ROUND_COUNT {
        if round == ROUND_COUNT / 2 {
            fs::remove_dir_all(cluster.devnet.get_node(0).get_directory().join("backup")).unwrap();
        }
        let (cluster, gateways) = (&cluster, &start_gateways());
        thread::scope(|scope| {
            let run_steps = |index| {
                scope.spawn(move || {
                    Vec::from_iter(
                        (0..STEP_COUNT).filter_map(|step| run_step(cluster, gateways, (round, index, step))),
                    )
                })
            };
            let threads = Vec::from_iter((0..THREAD_COUNT).map(run_steps));
            observations.extend(threads.into_iter().flat_map(|thread| thread.join().unwrap()));
        });
    }

    let gateways = start_gateways();
    fund_bank(OPENING_BALANCE);
    for gateway in &gateways {
        wait_until(|| gateway.get_path("/v1/payments?status=pending").to_json()["payments"][0].is_null());
        for (payment, copy) in (0..ROUND_COUNT * PAYMENT_COUNT)
            .flat_map(|payment| (0..COPY_COUNT).map(move |copy| (payment, copy)))
        {
            let answer = gateway.get_path(&format!("/v1/payments/{payment}-{copy}?format=pacs002"));
            assert_ne!(answer.status, 202, "{answer:?}");
            observations.push((payment, copy, answer.status, answer.list_codes()));
        }
    }
    let (settlements, mut counts) = (read_settlements(&gateways[0]), BTreeMap::<&str, usize>::new());
    for observation @ (payment, copy, status, codes) in &observations {
        for (number, code) in std::iter::zip(list_payments(*payment, *copy), codes) {
            let is_own = settlements.get(&number).map(|batch_id| *batch_id == format!("{payment}-{copy}"));
            let is_right = match (code.as_str(), status) {
                ("ACSC", _) => is_own == Some(true),
                ("AM05", _) => is_own.is_some(),
                ("DS02", _) | ("AM04" | "DU03" | "NARR", 200 | 202) => is_own != Some(true),
                // A refused message may be sent again.
                ("PDNG", 202) | ("DU03" | "NARR", 409) => true,
                _ => false,
            };
            assert!(
                is_right,
                "{observation:?}, and payment {number} has settled through {:?}",
                settlements.get(&number)
            );
            *counts.entry(code).or_default() += 1;
        }
    }
    assert!(
        ["ACSC", "AM04", "AM05", "DS02", "PDNG"].iter().all(|code| counts.contains_key(code)),
        "{counts:?}"
    );
}
