//! Times the journal alone: each payment is admitted, checked and settled, with no network. It asserts no speed.
//!
//!     PAYMENT_COUNT=5000000 cargo test --release -p meridel-gateway --lib time_journal -- --ignored --nocapture

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Instant,
};

use meridel_client::{Client, ClientOptions, Verifier};
use meridel_iso20022::ParseOptions;
// The programs link its allocator.
use meridel_node as _;
use meridel_types::{
    BankId, Certificate, Date, Entry, Hash, Header, LedgerCommitment, Receipt, Signature, SignedBatch,
    StatementKind,
    testing::{TEST_TIME_MS, TestConsortium},
};
use tokio::task::JoinSet;

use super::{Admission, AdmissionTerms, Attempt, Expiry, GatewayLock, Journal, PaymentRequest, Verdict};
use crate::{
    message::{FileParser, Origin, Payment},
    result::PaymentResult,
};

const SENDER_COUNT: usize = 512;
const REPORT_COUNT: u64 = 10;
/// The payments that share a certificate.
const BLOCK_PAYMENT_COUNT: u64 = 64;

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Returns the first number after `label` in a file of `/proc/self`.
fn read_process_counter(file_name: &str, label: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/self/{file_name}")).unwrap();
    text.split_once(label).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

/// Returns the processor time in microseconds of the live threads whose names satisfy `is_included`.
fn read_thread_time_us(is_included: impl Fn(&str) -> bool) -> u64 {
    let read_time = |task: fs::DirEntry| {
        let [name, times] = ["comm", "schedstat"].map(|name| fs::read_to_string(task.path().join(name)).ok());
        is_included(name?.trim()).then_some(times?.split(' ').next()?.parse::<u64>().ok()? / 1000)
    };
    fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(read_time).sum()
}

/// Returns a pacs.008 whose identifiers are random, since ascending ones would flatter any index.
fn build_message(number: u64) -> String {
    let [message_id, reference, transaction_id, uetr] = ["message", "reference", "transaction", "uetr"]
        .map(|name| Hash::digest_value(name, &number).to_string());
    let format_agent = |name, bic| format!("<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>");
    let date = Date::from_unix_ms(TEST_TIME_MS);
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf><GrpHdr>\
         <MsgId>{}</MsgId><CreDtTm>{date}T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd>\
         </SttlmInf></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>{}</EndToEndId><TxId>{}</TxId>\
         <UETR>{}-{}-4{}-8{}-{}</UETR></PmtId><IntrBkSttlmAmt Ccy='EUR'>{}.07</IntrBkSttlmAmt>\
         <IntrBkSttlmDt>{date}</IntrBkSttlmDt><ChrgBr>SHAR</ChrgBr><Dbtr><Nm>Debtor</Nm></Dbtr>{}{}\
         <Cdtr><Nm>Creditor</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>",
        &message_id[..32],
        &reference[..32],
        &transaction_id[..32],
        &uetr[..8],
        &uetr[8..12],
        &uetr[12..15],
        &uetr[15..18],
        &uetr[18..30],
        number % 9973,
        format_agent("DbtrAgt", "B001ZZT0"),
        format_agent("CdtrAgt", "B002ZZT0"),
    )
}

fn build_ledger(position: u64) -> LedgerCommitment {
    let size = position.next_multiple_of(BLOCK_PAYMENT_COUNT);
    let [history_root, state_root] = ["history", "state"].map(|name| Hash::digest_value(name, &size));
    LedgerCommitment {
        size,
        history_root,
        state_root,
        time_ms: TEST_TIME_MS + size / 10,
        next_membership: None,
    }
}

/// Returns a receipt that has the size of a real one, and shares as many hashes with its neighbours.
fn build_receipt(payment: &Payment, position: u64, template: &Certificate) -> Receipt {
    let ledger = build_ledger(position);
    let halves = ["first", "second"].map(|name| Hash::digest_value(name, &position).0);
    let signature = Signature(halves.as_flattened().try_into().unwrap());
    let batch = SignedBatch::new(payment.build_checked_batch(&ledger, u64::MAX), signature);
    let body = meridel_types::testing::build_settled_body(batch);
    let header = Header { ledger, ..template.header };
    Receipt {
        position,
        entry: Entry { epoch: 0, time_ms: ledger.time_ms, body },
        path: (0..14u8).map(|level| Hash::digest_value("path", &(level, (position >> level) ^ 1))).collect(),
        certificate: Arc::new(Certificate { header, ..template.clone() }),
    }
}

async fn settle_payment(journal: &Journal, parser: &FileParser, number: u64, template: &Certificate) {
    let body = build_message(number);
    let message = parser.parse_without_members(body.as_bytes(), &ParseOptions::default()).unwrap().unwrap();
    let ledger = build_ledger(number);
    let origin = Some(Origin::new("gateway.token".into(), ledger.time_ms, false));
    let payment = Arc::new(Payment { origin, ..message.payment });
    let expires_at_ms = payment.compute_expiry_ms(ledger.time_ms, 3_600_000);
    let terms = AdmissionTerms {
        has_history: true,
        ledger_time_ms: Some(ledger.time_ms),
        expiry: Some(Expiry { time_ms: expires_at_ms, provisional_start: None }),
        allows_new: true,
        allows_resumption: true,
        allows_held: true,
        limits: Arc::default(),
        request: PaymentRequest {
            target: "/v1/payments".into(),
            content_type: "application/xml".into(),
            body: body.into(),
        },
    };
    let admission = journal.admit_payment(Arc::clone(&payment), terms, drop, std::convert::identity).await;
    let Ok(Admission::Accepted(stored)) = admission else { panic!("payment {number} is not accepted") };
    let sequence = Some(stored.sequence);
    let attempt = Attempt {
        payment: Arc::clone(&payment),
        sequence,
        ledger,
        expires_at_ms,
        has_key: true,
        streak: None,
    };
    assert!(matches!(journal.check_payment(attempt).await, Ok(Verdict::Sign { .. })));
    let result = PaymentResult::Ordered(build_receipt(&payment, number, template).into());
    journal.record_result(sequence, payment, result, ledger.time_ms).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn time_journal() {
    let (directory, consortium) = (tempfile::tempdir().unwrap(), TestConsortium::new(4, 1));
    let (verifier, bank) =
        (Verifier::new(consortium.genesis.clone(), None).unwrap(), BankId::from_devnet_index(0));
    let nodes = vec![toml::from_str(&format!("bank = '{bank}'\nstream = '127.0.0.1:0'")).unwrap()];
    let client = Client::new(ClientOptions { nodes, ..ClientOptions::new(verifier, bank) }).unwrap();
    let header = Header {
        epoch: 0,
        view: 0,
        height: 1,
        parent_hash: Hash::ZERO,
        payload_hash: Hash::ZERO,
        read_root: Hash::ZERO,
        read_count: 0,
        ledger: build_ledger(0),
    };
    let template =
        consortium.certify(&consortium.genesis.build_membership().unwrap(), StatementKind::Commit, header);
    let path = directory.path().join("journal.sqlite");
    let lock = GatewayLock::acquire(&path).unwrap();
    let (journal, exit) = Journal::open(&client, &path, Some(&lock)).unwrap();
    let (parser, next_number) = (Arc::new(FileParser::new(client.clone())), Arc::new(AtomicU64::new(0)));
    let step_count = read_variable("PAYMENT_COUNT", 200_000) / REPORT_COUNT;
    let read_counters = || {
        let is_journal = |name: &str| name == "journal";
        let is_background = |name: &str| name.starts_with("journal-");
        let [passed_bytes, dirtied_bytes] =
            ["wchar:", "write_bytes:"].map(|label| read_process_counter("io", label));
        [read_thread_time_us(is_journal), read_thread_time_us(is_background), passed_bytes, dirtied_bytes]
    };
    for end in (1..=REPORT_COUNT).map(|index| index * step_count) {
        let (start, before) = (Instant::now(), read_counters());
        let start_sender = |_| {
            let (journal, parser, template) = (journal.clone(), Arc::clone(&parser), Arc::clone(&template));
            let next_number = Arc::clone(&next_number);
            async move {
                let advance = |number| (number < end).then_some(number + 1);
                while let Ok(number) = next_number.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance)
                {
                    settle_payment(&journal, &parser, number, &template).await;
                }
            }
        };
        JoinSet::from_iter((0..SENDER_COUNT).map(start_sender)).join_all().await;
        let after = read_counters();
        let [journal_us, background_us, passed_bytes, dirtied_bytes] =
            std::array::from_fn(|index| after[index].saturating_sub(before[index]) / step_count);
        println!(
            "{end} payments: {:.0} a second; for each {journal_us} us on the journal's thread, {background_us} us \
             behind it, {passed_bytes} bytes written, {dirtied_bytes} dirtied; peak memory {} MiB",
            step_count as f64 / start.elapsed().as_secs_f64(),
            read_process_counter("status", "VmHWM:") >> 10
        );
    }
    journal.close(exit).await.unwrap();
    let start = Instant::now();
    let (journal, _exit) = Journal::open(&client, &path, Some(&lock)).unwrap();
    settle_payment(&journal, &parser, REPORT_COUNT * step_count, &template).await;
    println!("the first payment after a restart took {:?}", start.elapsed());
}
