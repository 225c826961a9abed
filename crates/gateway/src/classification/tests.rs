use meridel_iso20022::{
    BusinessTimeZone, Directory, OriginalMessage, ParseOptions, SettlementWindow, parse_payment_file,
};
use meridel_types::{BankId, Batch, Date, Uetr, testing::TestConsortium};

use super::*;
use crate::message::Payment;

const TODAY: Date = Date(20_000);
const TOMORROW: Date = Date(20_001);
const SETTLED: Status = Status::from_settlement(7);
const PENDING: Status = Status::Open { sequence: Some(0), is_held: false };
const HELD: Status = Status::Open { sequence: Some(0), is_held: true };

/// A message with one transfer.
#[derive(Clone, Copy, Debug)]
struct Fields {
    batch_id: &'static str,
    date: Date,
    is_iso_message: bool,
    is_malformed: bool,
    atomic: bool,
    uetr: Option<u8>,
    transaction_id: Option<&'static str>,
    creditor: usize,
    currency: &'static str,
    amount: u64,
    reference: &'static str,
    value_date: Option<Date>,
}

const PLAIN: Fields = Fields {
    batch_id: "0042",
    date: TODAY,
    is_iso_message: false,
    is_malformed: false,
    atomic: false,
    uetr: None,
    transaction_id: None,
    creditor: 1,
    currency: "EUR",
    amount: 100,
    reference: "A",
    value_date: None,
};
const DATED: Fields = Fields { value_date: Some(TODAY), is_iso_message: true, ..PLAIN };
const WITH_ID: Fields = Fields { transaction_id: Some("1"), ..PLAIN };
const WITH_UETR: Fields = Fields { uetr: Some(1), ..WITH_ID };
const NEW_WITH_ID: Fields = Fields { batch_id: "new", ..WITH_ID };
const NEW_WITH_UETR: Fields = Fields { batch_id: "new", ..WITH_UETR };

fn build_identity(rows: &[Fields], allows_similar: bool) -> Identity {
    let Fields { batch_id, date, atomic, value_date, .. } = rows[0];
    let window = value_date.map_or_else(Default::default, |date| {
        SettlementWindow::from_value_date(date, &BusinessTimeZone::default())
    });
    let not_before_ms = value_date.map(|_| window.get_earliest_ms());
    let batch = TestConsortium::new(4, 1).build_batch(0, batch_id, &vec![(1, 1); rows.len()]);
    let mut batch = Batch { date, atomic, not_before_ms, ..batch };
    for (transfer, row) in std::iter::zip(&mut batch.transfers, rows) {
        (transfer.creditor, transfer.amount) = (BankId::from_devnet_index(row.creditor), row.amount);
        (transfer.currency, transfer.reference) = (row.currency.parse().unwrap(), Some(row.reference.into()));
        transfer.uetr = row.uetr.map(|number| Uetr([0x40 + number; 16]));
    }
    let mut original = OriginalMessage::from_batch(&batch);
    for (transaction, row) in std::iter::zip(&mut original.transactions, rows) {
        transaction.transaction_id = row.transaction_id.map(Into::into);
    }
    if rows[0].is_iso_message {
        original.message_name = "pacs.009.001.08".into();
    }
    let payment = Payment::from_message(batch, original, window).with_similar_allowed(allows_similar);
    match rows[0].is_malformed {
        true => Identity::from_batch(&payment.original, &payment.batch, None),
        false => payment.compute_identity(),
    }
}

fn describe_answer(new: &[Fields], old: Fields, status: Status, allows_similar: bool) -> String {
    let Identity { batch_id, content, transfers, .. } = build_identity(&[old], false);
    let transfer = KnownTransfer { batch_id: batch_id.clone(), key: transfers[0].0, status };
    let known = Known {
        batches: vec![KnownBatch { batch_id, content: content.unwrap(), status }],
        transfers: transfer
            .key
            .list_identifiers()
            .map(|identifier| (identifier, vec![transfer.clone()]))
            .collect(),
        ..Known::default()
    };
    match classify_message(&build_identity(new, allows_similar), &known) {
        Classification::Retry(_) => "retry".into(),
        Classification::Conflict(_) => "DU01".into(),
        Classification::Duplicates(duplicates) => {
            Vec::from_iter(duplicates.iter().map(|duplicate| duplicate.reason.get_iso_code())).join(" ")
        }
        Classification::Behind(..) => "behind".into(),
        Classification::New => "new".into(),
    }
}

#[test]
fn each_row_of_the_table_has_its_answer() {
    let (iso_with_uetr, iso) =
        (Fields { is_iso_message: true, ..WITH_UETR }, Fields { value_date: None, ..DATED });
    let next_day = Fields { date: TOMORROW, ..NEW_WITH_ID };
    let cases = [
        ("retry", PLAIN, PLAIN),
        ("retry", PLAIN, Fields { batch_id: "42.0", ..PLAIN }),
        ("retry", WITH_ID, Fields { transaction_id: Some("001"), ..WITH_ID }),
        ("retry", WITH_ID, PLAIN),
        ("retry", Fields { batch_id: "new", ..PLAIN }, NEW_WITH_ID),
        ("retry", PLAIN, DATED),
        ("retry", DATED, Fields { date: TOMORROW, ..DATED }),
        ("retry", iso_with_uetr, Fields { date: TOMORROW, ..iso_with_uetr }),
        ("DU01", iso, Fields { date: TOMORROW, ..iso }),
        ("DU01", WITH_UETR, Fields { date: TOMORROW, ..WITH_UETR }),
        ("DU01", DATED, Fields { date: TOMORROW, value_date: Some(TOMORROW), ..DATED }),
        ("DU01", DATED, Fields { value_date: Some(TOMORROW), ..DATED }),
        ("DU01", PLAIN, Fields { value_date: Some(TOMORROW), ..PLAIN }),
        ("DU01", Fields { value_date: Some(TOMORROW), ..PLAIN }, PLAIN),
        ("DU01", iso_with_uetr, Fields { value_date: Some(TOMORROW), ..iso_with_uetr }),
        ("DU01", PLAIN, Fields { batch_id: "42", amount: 101, ..PLAIN }),
        ("DU01", PLAIN, Fields { creditor: 2, ..PLAIN }),
        ("DU01", PLAIN, Fields { reference: "B", ..PLAIN }),
        ("DU01", PLAIN, Fields { atomic: true, ..PLAIN }),
        ("DU01", PLAIN, Fields { is_malformed: true, ..PLAIN }),
        ("DU01", WITH_ID, Fields { transaction_id: Some("2"), ..WITH_ID }),
        ("DU01", WITH_UETR, Fields { uetr: Some(2), ..WITH_UETR }),
        ("same", WITH_UETR, NEW_WITH_UETR),
        ("same", WITH_UETR, Fields { reference: "B", date: TOMORROW, transaction_id: None, ..NEW_WITH_UETR }),
        ("same", WITH_ID, NEW_WITH_ID),
        ("same", WITH_ID, Fields { value_date: Some(TODAY), ..next_day }),
        ("same", Fields { value_date: Some(TOMORROW), ..WITH_ID }, next_day),
        ("same", WITH_UETR, NEW_WITH_ID),
        ("DU03", WITH_UETR, Fields { amount: 101, ..NEW_WITH_UETR }),
        ("DU03", WITH_UETR, Fields { creditor: 2, ..NEW_WITH_UETR }),
        ("DU03", WITH_UETR, Fields { currency: "USD", ..NEW_WITH_UETR }),
        ("DU03", WITH_ID, Fields { is_malformed: true, ..NEW_WITH_ID }),
        ("similar", WITH_ID, Fields { reference: "B", ..NEW_WITH_ID }),
        ("similar", WITH_ID, next_day),
        ("similar", WITH_ID, NEW_WITH_UETR),
        ("similar", WITH_UETR, Fields { reference: "B", ..NEW_WITH_ID }),
        ("new", WITH_ID, Fields { reference: "B", ..next_day }),
        ("new", WITH_UETR, Fields { uetr: Some(2), ..NEW_WITH_UETR }),
        ("new", WITH_ID, Fields { transaction_id: Some("2"), ..NEW_WITH_ID }),
        ("new", WITH_ID, Fields { amount: 101, ..NEW_WITH_ID }),
        ("new", WITH_ID, Fields { creditor: 2, ..NEW_WITH_ID }),
        ("new", WITH_ID, Fields { currency: "USD", ..NEW_WITH_ID }),
        ("new", PLAIN, Fields { batch_id: "420", ..PLAIN }),
        (
            "new",
            Fields { transaction_id: Some("NONREF"), ..PLAIN },
            Fields { transaction_id: Some("NONREF"), ..NEW_WITH_ID },
        ),
    ];
    for (row, old, new) in cases {
        for (status, allows_similar) in
            [SETTLED, PENDING, HELD].into_iter().flat_map(|status| [(status, false), (status, true)])
        {
            let expected = match row {
                "same" if status == SETTLED => "AM05",
                "same" => "behind",
                "similar" if allows_similar => "new",
                "similar" => "DU03",
                row => row,
            };
            let actual = describe_answer(&[new], old, status, allows_similar);
            assert_eq!(
                actual, expected,
                "{new:?} beside {old:?}, which {status}; allows_similar: {allows_similar}"
            );
        }
    }
}

#[test]
fn one_refused_transfer_refuses_the_message() {
    let (unrelated, similar) =
        (Fields { amount: 5, ..NEW_WITH_ID }, Fields { reference: "B", ..NEW_WITH_ID });
    assert_eq!(describe_answer(&[unrelated, NEW_WITH_UETR], WITH_UETR, SETTLED, false), "AM05");
    assert_eq!(describe_answer(&[unrelated, NEW_WITH_UETR], WITH_UETR, PENDING, false), "behind");
    assert_eq!(describe_answer(&[similar, NEW_WITH_UETR], WITH_UETR, PENDING, false), "DU03 DU03");
    // Transfers of one message are compared with each other too.
    assert_eq!(describe_answer(&[NEW_WITH_ID, similar], PLAIN, SETTLED, false), "DU03");
    assert_eq!(describe_answer(&[NEW_WITH_ID, similar], PLAIN, SETTLED, true), "new");
    assert_eq!(describe_answer(&[NEW_WITH_ID, NEW_WITH_ID], PLAIN, SETTLED, true), "DU03");
    assert_eq!(
        describe_answer(&[NEW_WITH_UETR, Fields { uetr: Some(2), ..NEW_WITH_UETR }], PLAIN, SETTLED, false),
        "new"
    );
}

#[test]
fn window_of_an_older_journal_is_the_same_in_another_time_zone() {
    let build_identity = |zone_offset_ms: u64, stated_times: &[&str]| {
        let window = serde_json::json!({
            "value_date": TODAY, "ends_with_day": false, "stated_times": stated_times,
            "earliest": { "time_ms": TODAY.get_start_ms() + zone_offset_ms, "source": "IntrBkSttlmDt 2024-10-04 (zone)" },
            "latest": { "time_ms": TOMORROW.get_start_ms() - 7 * 3_600_000, "source": format!("{} on 2024-10-04", stated_times.first().unwrap_or(&"TillTm 17:00:00Z")) },
        });
        let batch = TestConsortium::new(4, 1).build_batch(0, "rent", &[(1, 1)]);
        let batch = Batch { not_before_ms: Some(TODAY.get_start_ms() + zone_offset_ms), ..batch };
        let original = OriginalMessage::from_batch(&batch);
        Payment::from_message(batch, original, serde_json::from_value(window).unwrap()).compute_identity()
    };
    let old = KnownBatch {
        batch_id: "rent".into(),
        content: build_identity(0, &[]).content.unwrap(),
        status: HELD,
    };
    let results = ["TillTm 17:00:00Z", "TillTm 16:00:00"]
        .map(|limit| is_retry(&build_identity(3_600_000, &[limit, "RjctTm 18:00:00Z"]), &old));
    assert_eq!(results, [true, false]);
}

/// Parses a message for tomorrow with the elements `times`. If `is_old`, its window is as 0.3.0 stored it.
pub(crate) fn parse_timed_payment(times: &str, zone: &str, is_old: bool) -> Payment {
    let text = format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08'><FICdtTrf><GrpHdr><MsgId>rent</MsgId>\
             <CreDtTm>{TODAY}T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>\
             <PmtId><EndToEndId>E</EndToEndId></PmtId><IntrBkSttlmAmt Ccy='EUR'>1.00</IntrBkSttlmAmt>\
             <IntrBkSttlmDt>{TOMORROW}</IntrBkSttlmDt><SttlmTmReq>{times}</SttlmTmReq>\
             <InstgAgt><FinInstnId><BICFI>B001ZZT0</BICFI></FinInstnId></InstgAgt>\
             <InstdAgt><FinInstnId><BICFI>B002ZZT0</BICFI></FinInstnId></InstdAgt></CdtTrfTxInf></FICdtTrf></Document>"
    );
    let options = ParseOptions { business_time_zone: zone.parse().unwrap(), ..Default::default() };
    let file = parse_payment_file(text.as_bytes(), &options, &Directory::without_ledger()).unwrap();
    let batch = file.build_batch(meridel_types::Hash::ZERO, BankId::from_devnet_index(0), u64::MAX).unwrap();
    let mut window = serde_json::to_value(&file.window).unwrap();
    window
        .as_object_mut()
        .unwrap()
        .retain(|key, _| !is_old || !["stated_times", "utc_reading"].contains(&key.as_str()));
    Payment::from_message(batch, file.original, serde_json::from_value(window).unwrap())
}

#[test]
fn time_that_was_no_limit_in_an_older_journal_makes_no_other_message() {
    let build_identity = |times, zone, is_old| parse_timed_payment(times, zone, is_old).compute_identity();
    for times in ["<FrTm>09:00:00+09:00</FrTm>", "<FrTm>00:00:00</FrTm>", "<RjctTm>24:00:00</RjctTm>"] {
        let content = build_identity(times, "UTC", true).content.unwrap();
        let old = KnownBatch { batch_id: "rent".into(), content, status: HELD };
        let results = [times, "<FrTm>09:01:00+09:00</FrTm>"]
            .map(|times| is_retry(&build_identity(times, "Asia/Tokyo", false), &old));
        assert_eq!(results, [true, false], "{times}");
    }
}

/// Covers every combination of equal, different and unknown fields, in lists that are searched by class.
#[test]
fn long_list_gives_the_match_of_a_comparison_with_each_transfer() {
    let build_key = |seed: (u32, u32)| {
        let [uetr, own, reference, date, amount, ..] = meridel_types::Hash::digest_value("key", &seed).0;
        TransferKey {
            uetr: Some(Uetr([uetr % [2, 40][seed.0 as usize % 2]; 16])),
            has_own_uetr: own % 4 == 0,
            terms: Some((BankId::from_devnet_index(1), "EUR".parse().unwrap(), (amount / 200).into())),
            transaction: Some([amount / 200; 16]),
            reference: (reference > 5).then_some([reference % 12; 16]),
            value_date: (date > 5).then_some(Date(u16::from(date % 12))),
        }
    };
    let mut relations = HashMap::<_, usize>::default();
    for seed in 0..3000 {
        let policy =
            [SimilarPolicy::Refuse, SimilarPolicy::RefuseOnSameDate, SimilarPolicy::Allow][seed as usize % 3];
        let (key, mut known) = (build_key((seed, u32::MAX)), Known::default());
        for index in 0..seed % 40 {
            let status = if (seed + index) % 3 == 0 { SETTLED } else { PENDING };
            let other = KnownTransfer { batch_id: index.to_string(), key: build_key((seed, index)), status };
            other
                .key
                .list_identifiers()
                .for_each(|identifier| known.transfers.entry(identifier).or_default().push(other.clone()));
        }
        let others = key
            .list_related_identifiers()
            .filter_map(|identifier| known.transfers.get(&identifier))
            .flatten();
        let related = Vec::from_iter(
            others.filter_map(|other| Some((compare_transfers(&key, &other.key, policy)?, other))),
        );
        let is_selected = |class| key.select_classes(policy).any(|selected| selected == class);
        assert!(
            related.iter().all(|(_, other)| other.key.list_classes().into_iter().any(is_selected)),
            "seed {seed}"
        );
        let expected =
            related.into_iter().min_by_key(|(relation, other)| (*relation, other.status != SETTLED));
        let message = Identity {
            transfers: vec![(key, None)],
            similar_policy: policy,
            ..build_identity(&[PLAIN], false)
        };
        let actual = list_matches(&message, &known).pop();
        assert_eq!(
            actual.map(|(duplicate, relation, _)| (
                relation,
                duplicate.detail.split('"').nth(1).unwrap().to_owned()
            )),
            expected.map(|(relation, other)| (relation, other.batch_id.clone())),
            "seed {seed}"
        );
        *relations.entry(expected.map(|(relation, _)| relation as u8)).or_default() += 1;
    }
    assert!(relations.len() == 4 && relations.values().all(|&count| count > 30), "{relations:?}");
}
