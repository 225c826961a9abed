//! SIGKILL and long outages.

use std::{
    collections::BTreeSet,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use meridel_client::Client;
use meridel_gateway::{
    journal::{Admission, Journal, Payment, PaymentResult},
    search_date_window,
};
use meridel_iso20022::{FileFormat, OriginalMessage};
use meridel_types::{BankId, Date, ErrorCode, Transfer, testing::get_euro};
use tokio::runtime::Runtime;

use crate::{fixture::*, requests::read_feed};

pub fn payment_accepted_during_an_outage_survives_a_kill() {
    let cluster = Cluster::create();
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}max_pending_payments = 1")).unwrap();
    for _ in 0..2 {
        let answer = gateway.post_xml("wait_ms=50", &build_pacs("pacs.009", "first", &[(1, 100)]));
        assert_eq!((answer.status, answer.list_elements("TxSts")), (202, vec!["PDNG"]));
    }
    assert_eq!(
        gateway.post_json("", &build_json("declined", &[(2, 1)])).to_error(),
        (429, "overloaded".into())
    );
    drop(gateway);

    let gateway = cluster.start_gateway(0);
    let answer = gateway.post_xml("", &build_pacs("pacs.009", "second", &[(1, 100)]));
    assert!(answer.status == 409 && answer.text.contains("is pending in batch"), "{answer:?}");
    cluster.start_nodes();
    gateway.wait_for_empty_backlog();
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10_000);
    assert_eq!(gateway.get_path("/v1/payments/first").to_json()["status"], "settled");
}

/// Each round kills the gateway among concurrent requests. A payment whose answer was lost is then
/// sent again under a new id, which is the most dangerous thing that a core banking system can do.
pub fn kills_under_load_neither_lose_nor_repeat_a_payment() {
    const ROUND_COUNT: u64 = 20;
    let cluster = Cluster::start();
    let (next_number, unanswered) = (AtomicU64::new(0), Mutex::new(Vec::new()));
    let send_until_failure = |caller: Caller| {
        loop {
            let number = next_number.fetch_add(1, Relaxed);
            let payment = build_json(&format!("first-{number}"), &[(number, 1)]).to_string();
            // Without a wait, the journal alone stands behind the answer.
            let target = if number % 2 == 0 { "/v1/payments?wait_ms=0" } else { "/v1/payments" };
            match caller.try_call(target, Some(("application/json", &payment))) {
                Some(answer) => assert!(matches!(answer.status, 200 | 202), "{answer:?}"),
                None => return unanswered.lock().unwrap().push(number),
            }
        }
    };
    for round in 0..ROUND_COUNT {
        let (gateway, last_number) = (cluster.start_gateway(0), next_number.load(Relaxed) + 10 + 3 * round);
        thread::scope(|scope| {
            for _ in 0..8 {
                let caller = Caller::clone(&gateway);
                scope.spawn(|| send_until_failure(caller));
            }
            wait_until(|| next_number.load(Relaxed) > last_number);
            drop(gateway);
        });
    }

    let gateway = cluster.start_gateway(0);
    let resend = |number| {
        gateway.post_json("wait_ms=0", &build_json(&format!("second-{number}"), &[(number, 1)])).status
    };
    let statuses: Vec<_> = unanswered.into_inner().unwrap().into_iter().map(resend).collect();
    assert!(statuses.contains(&409), "no kill fell between the journal and the answer");
    gateway.wait_for_empty_backlog();
    let (movements, payment_count) = (read_feed(&gateway), next_number.into_inner());
    let uetrs: BTreeSet<_> =
        movements.iter().map(|movement| movement["uetr"].as_str().unwrap().parse().unwrap()).collect();
    assert_eq!(uetrs, (0..payment_count).map(build_uetr).collect(), "a payment was lost");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - payment_count as i64, "a payment was repeated");
}

pub fn payment_settles_once_after_the_journal_is_lost() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let message = build_pacs("pacs.009", "first", &[(1, 100), (2, 9_000_000_000)]);
    let first = gateway.post_xml("format=json", &message).to_json();
    drop(gateway);
    std::fs::remove_dir_all(cluster.get_journal_path(0).parent().unwrap()).unwrap();

    // With the nodes down, the gateway must accept the repetition before it can see the history.
    cluster.devnet.stop_all().unwrap();
    let gateway = cluster.start_gateway(0);
    assert_eq!(
        gateway.post_xml("wait_ms=0", &build_pacs("pacs.009", "second", &[(3, 5), (1, 100)])).status,
        202
    );
    cluster.start_nodes();
    let answer = gateway.get_path("/v1/payments/second?format=pacs002&wait_ms=90000");
    assert_eq!((answer.status, answer.list_elements("Cd")), (409, vec!["AM05", "NARR", "AM05"]));
    assert_eq!(gateway.post_xml("format=json", &message).to_json(), first);
    assert_eq!(gateway.post_json("", &build_json("third", &[(2, 1), (3, 1)])).to_json()["status"], "settled");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10_002);
}

pub fn gateway_sees_the_payments_of_other_processes() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let (gateway, client) = (cluster.start_gateway(0), cluster.open_client(0));
    let (journal, _exit) = Journal::open(&client).unwrap();
    let build_batch = |batch_id, number| build_payment(&client, batch_id, get_date(), number).batch;
    let reserve = |batch| runtime.block_on(journal.sign_batch(&batch, Some(FileFormat::Csv))).unwrap();
    reserve(build_batch("reserved", 1)).unwrap();
    runtime
        .block_on(client.submit_batch(&client.sign_batch(build_batch("without-journal", 2)).unwrap()))
        .unwrap();
    for (number, cause) in [(1, "is pending in batch"), (2, "settled at position 0")] {
        let answer = gateway.post_json("", &build_json(&format!("again-{number}"), &[(number, 1)]));
        assert!(answer.status == 409 && answer.text.contains(cause), "{answer:?}");
    }
    assert_eq!(gateway.post_json("", &build_json("gateway", &[(3, 1)])).status, 200);
    assert_eq!(reserve(build_batch("again-3", 3)).unwrap_err()[0].batch_id, "gateway");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 2);
}

/// The gateway stops between signing and sending, and the bank then pays from another machine.
pub fn signed_payment_is_not_sent_again_once_another_machine_has_paid() {
    let cluster = Cluster::start();
    let client = cluster.open_client(0);
    Runtime::new().unwrap().block_on(async {
        let (journal, exit) = Journal::open(&client).unwrap();
        let payment = build_payment(&client, "first", get_date(), 1);
        journal.admit_payment(payment.clone(), FileFormat::Csv, true).await.unwrap();
        journal.sign_batch(&payment.batch, None).await.unwrap().unwrap();
        drop(journal);
        exit.await.unwrap().unwrap();
        let batch = client.sign_batch(build_payment(&client, "elsewhere", get_date(), 1).batch).unwrap();
        client.submit_batch(&batch).await.unwrap();
    });
    let gateway = cluster.start_gateway(0);
    wait_until(|| {
        let answer = gateway.get_path("/v1/payments/first");
        assert_eq!(answer.status, 202, "{answer:?}");
        answer.text.contains("settled at position 0")
    });
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 1);
}

/// A batch waits at a node while the bank pays through a gateway whose journal is an earlier copy.
pub fn delayed_batch_is_refused_once_another_journal_has_paid() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let (client, path) = (cluster.open_client(0), cluster.get_journal_path(0));
    let copy_path = path.with_extension("copy");
    let sign_batches = |payments: &[(&str, u64)]| {
        let (journal, exit) = Journal::open(&client).unwrap();
        let sign_batch = |&(batch_id, number): &(&str, u64)| {
            let batch = build_payment(&client, batch_id, get_date(), number).batch;
            runtime.block_on(journal.sign_batch(&batch, Some(FileFormat::Csv))).unwrap().unwrap()
        };
        let batches: Vec<_> = payments.iter().map(sign_batch).collect();
        drop(journal);
        runtime.block_on(exit).unwrap().unwrap();
        batches
    };
    // Processes that share a journal do not make each other's checks stale.
    for batch in [sign_batches(&[("first", 1)]), sign_batches(&[("second", 2)])].concat() {
        runtime.block_on(client.submit_batch(&batch)).unwrap();
    }
    std::fs::copy(&path, &copy_path).unwrap();
    let delayed = sign_batches(&[("repeated", 3), ("unrelated", 4)]);
    std::fs::rename(&copy_path, &path).unwrap();

    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_json("elsewhere", &[(3, 1)])).to_json()["status"], "settled");
    for batch in &delayed {
        let error = runtime.block_on(client.submit_batch(batch)).unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::StaleUetrCheck), "{error}");
    }
    assert_eq!(gateway.post_json("", &build_json("unrelated", &[(4, 1)])).to_json()["status"], "settled");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 4);
}

fn build_payment(client: &Client, batch_id: &str, date: Date, uetr_number: u64) -> Payment {
    let (creditor, uetr) = (BankId::from_devnet_index(1), Some(build_uetr(uetr_number)));
    let transfer = Transfer { creditor, currency: get_euro(), amount: 1, reference: None, uetr };
    let batch = client.build_batch(batch_id, date, false, vec![transfer]);
    Payment { original: OriginalMessage::from_batch(&batch), batch, result: None }
}

pub fn payment_past_its_date_window_is_resolved_from_the_history() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = cluster.open_client(0);
    runtime.block_on(async {
        let (journal, exit) = Journal::open(&client).unwrap();
        journal
            .admit_payment(build_payment(&client, "old", Date(get_date().0 - 10), 1), FileFormat::Csv, true)
            .await
            .unwrap();
        drop(journal);
        exit.await.unwrap().unwrap();

        let batch = client.sign_batch(build_payment(&client, "current", get_date(), 2).batch).unwrap();
        assert!(search_date_window(&client, &batch).await.unwrap().is_none(), "its window is still open");
        let position = client.submit_batch(&batch).await.unwrap().position;
        let result = search_date_window(&client, &batch).await.unwrap();
        assert!(matches!(result, Some(PaymentResult::Ordered(receipt)) if receipt.position == position));
    });
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.get_path("/v1/payments/old?wait_ms=90000").to_error(), (200, "expired".into()));
    assert_eq!(gateway.post_json("", &build_json("new", &[(1, 1)])).to_json()["status"], "settled");
}

pub fn uetr_is_free_as_soon_as_its_payment_is_reported_as_never_ordered() {
    let cluster = Cluster::create();
    let client = cluster.open_client(0);
    Runtime::new().unwrap().block_on(async {
        let (journal, _exit) = Journal::open(&client).unwrap();
        let [old, new] = ["old", "new"].map(|batch_id| build_payment(&client, batch_id, get_date(), 1));
        journal.admit_payment(old.clone(), FileFormat::Csv, true).await.unwrap();
        journal.record_result(old.batch, PaymentResult::NeverOrdered, 1).await.unwrap();
        let admission = journal.admit_payment(new, FileFormat::Csv, true).await.unwrap();
        assert!(matches!(admission, Admission::Accepted(_)), "{admission:?}");
    });
}

pub fn pruning_forgets_only_finished_payments() {
    let cluster = Cluster::start();
    let client = cluster.open_client(0);
    Runtime::new().unwrap().block_on(async {
        let (journal, _exit) = Journal::open(&client).unwrap();
        for (number, batch_id, finished_at_ms) in
            [(0, "old", Some(1)), (1, "recent", Some(3)), (2, "pending", None)]
        {
            let payment = build_payment(&client, batch_id, get_date(), number);
            journal.admit_payment(payment.clone(), FileFormat::Csv, true).await.unwrap();
            if let Some(finished_at_ms) = finished_at_ms {
                let receipt =
                    client.submit_batch(&client.sign_batch(payment.batch.clone()).unwrap()).await.unwrap();
                journal
                    .record_result(payment.batch, PaymentResult::Ordered(receipt), finished_at_ms)
                    .await
                    .unwrap();
            }
        }
        journal.prune_payments(2).await.unwrap();
        for (number, batch_id, is_kept) in [(0, "old", false), (1, "recent", true), (2, "pending", true)] {
            assert_eq!(journal.find_payment(batch_id.into()).await.unwrap().is_some(), is_kept);
            let admission = journal.admit_payment(
                build_payment(&client, "other", get_date(), number),
                FileFormat::Csv,
                false,
            );
            assert!(
                matches!(admission.await.unwrap(), Admission::Duplicates(..)),
                "a UETR outlives its report"
            );
        }
    });
}
