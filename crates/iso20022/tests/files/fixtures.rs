//! Reports and statements of every kind. The `validate` example checks them against the schemas.

use std::io;

use meridel_iso20022::{
    OriginalMessage, StatementFormat, StatementHeader, StatementWriter, StatusReport, list_movements,
};
use meridel_types::{
    BankId, BatchResult, DAY_MS, Decision, Entry, EntryBody, MotionAction, Outcome, Uetr,
    testing::{TEST_TIME_MS, TestConsortium, get_euro},
};

pub const MARKUP_REFERENCE: &str = "=1+1;@SUM(A1) <b>&\"\r\u{7} é, longer than 35 characters";

/// Bank 0 pays with every outcome, is paid, has funds withdrawn, and has a conflict and an expiry.
pub fn build_entries() -> Vec<Entry> {
    use Outcome::*;
    let consortium = TestConsortium::new(4, 1);
    let mut batch = consortium.build_batch(
        0,
        "-out",
        &[(1, 125_000), (0, 5), (1, 1), (2, 1), (2, 1), (2, 1), (2, 1), (2, 1)],
    );
    batch.transfers[0].reference = Some("INV-1".into());
    batch.transfers[0].uetr = Some("5b0e7c1a-93d4-4f26-8a71-c2e94d60b3f8".parse().unwrap());
    batch.transfers[1].reference = Some(MARKUP_REFERENCE.into());
    batch.transfers[1].uetr = Some(Uetr([1; 16]));
    let batch = batch.sign(&consortium.secrets[0].payment_key);
    let outcomes = vec![
        Settled,
        Settled,
        InsufficientFunds,
        UnknownCreditor,
        UnknownCurrency,
        UnknownAccount,
        BalanceOverflow,
        AtomicBatchRejected,
    ];
    let mut incoming = consortium.build_batch(2, "in", &[(1, 9), (0, 300)]);
    incoming.debtor = "12345678".parse().unwrap();
    let withdrawal = MotionAction::Fund { bank: batch.debtor, currency: get_euro(), amount: -40 };
    let bodies = [
        EntryBody::Batch { batch: batch.clone(), result: BatchResult::Executed(outcomes) },
        EntryBody::Batch {
            batch: incoming.sign(&consortium.secrets[2].payment_key),
            result: BatchResult::Executed(vec![Settled, Settled]),
        },
        EntryBody::Motion {
            motion: Box::new(consortium.approve_motion(withdrawal, 1)),
            decision: Decision::Applied { excluded: Vec::new() },
        },
        EntryBody::Batch { batch: batch.clone(), result: BatchResult::Conflict },
        EntryBody::Batch { batch, result: BatchResult::Expired },
    ];
    std::iter::zip(TEST_TIME_MS.., bodies).map(|(time_ms, body)| Entry { epoch: 0, time_ms, body }).collect()
}

/// Returns a report for each batch of [`build_entries`].
pub fn build_reports() -> Vec<StatusReport> {
    let build_report = |(position, entry): (u64, Entry)| match &entry.body {
        EntryBody::Batch { batch, .. } => {
            Some(StatusReport::from_entry(OriginalMessage::from_batch(batch), position, &entry))
        }
        _ => None,
    };
    std::iter::zip(0.., build_entries()).filter_map(build_report).collect()
}

pub fn build_header() -> StatementHeader {
    let start_ms = TEST_TIME_MS / DAY_MS * DAY_MS;
    StatementHeader {
        chain_id: meridel_types::Hash([7; 32]),
        bank: BankId::from_devnet_index(0),
        currency: get_euro(),
        exponent: 2,
        opening_balance: 100_000,
        credit_limit: 0,
        start_ms,
        end_ms: start_ms + DAY_MS,
        is_final: true,
        is_replacement: false,
        page: None,
        positions: 0..u64::MAX,
        time_zone: Default::default(),
    }
}

pub fn write_statement(
    format: StatementFormat,
    header: StatementHeader,
    entries: &[Entry],
) -> io::Result<String> {
    let mut output = Vec::new();
    let mut writer = StatementWriter::new(format, header.clone(), &mut output)?;
    for (position, entry) in std::iter::zip(0.., entries) {
        list_movements(header.bank, position, entry)
            .iter()
            .try_for_each(|movement| writer.add_movement(movement))?;
    }
    writer.finish()?;
    Ok(String::from_utf8(output).unwrap())
}

/// Notifies the movements of [`build_entries`], of which the first is changed to JPY.
pub fn build_notification() -> String {
    let StatementHeader { chain_id, bank, time_zone, .. } = build_header();
    let entries = std::iter::zip(0.., build_entries());
    let mut movements =
        Vec::from_iter(entries.flat_map(|(position, entry)| list_movements(bank, position, &entry)));
    movements[0].currency = "JPY".parse().unwrap();
    let find_exponent = |currency| Some(if currency == get_euro() { 2 } else { 0 });
    meridel_iso20022::format_notification(chain_id, bank, find_exponent, &time_zone, &movements)
        .unwrap()
        .unwrap()
}
