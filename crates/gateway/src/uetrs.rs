//! Keeps a bank from signing a payment again under a new batch id, which the ledger would settle.
//!
//! A batch holds its UETRs from its reservation on. Its entry in the verified history frees those
//! that did not settle. The history also supplies the batches that were signed elsewhere, or before
//! the journal was lost, so only reservations of batches that are not yet ordered are local facts.

use anyhow::Result;
use meridel_iso20022::{FileFormat, OriginalMessage, PaymentStatus, Reason, Rejection, StatusReport};
use meridel_types::{
    Batch, BatchResult, DAY_MS, Entry, EntryBody, Outcome, Signature, SignedBatch, Uetr, decode, encode,
};
use rusqlite::{Connection, OptionalExtension, params};

/// How long the UETR of a settled transfer is remembered, in ledger time.
pub(crate) const UETR_RETENTION_MS: u64 = 90 * DAY_MS;
const ALL_FAMILIES: u8 = 0b11;

pub(crate) const SCHEMA: &str = "
    CREATE TABLE history_cursor (position INTEGER) STRICT; -- NULL before the first scan
    INSERT INTO history_cursor VALUES (NULL);
    CREATE TABLE holders (
        id INTEGER PRIMARY KEY,
        content_hash BLOB NOT NULL UNIQUE,
        batch_id TEXT NOT NULL,
        date INTEGER NOT NULL,
        families INTEGER NOT NULL,
        is_signed INTEGER NOT NULL,
        position INTEGER, -- NULL until the batch is ordered
        release_at_ms INTEGER NOT NULL -- The ledger time after which the row is deleted
    ) STRICT;
    CREATE INDEX holders_by_release ON holders (release_at_ms);
    CREATE TABLE holder_uetrs (holder INTEGER PRIMARY KEY, uetrs BLOB NOT NULL) STRICT;
    CREATE TABLE uetrs (uetr BLOB, holder INTEGER, PRIMARY KEY (uetr, holder)) STRICT, WITHOUT ROWID;";

/// A transfer whose UETR a settled or pending transfer of another batch holds.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Duplicate {
    pub transfer_index: usize,
    pub uetr: Uetr,
    pub batch_id: String,
    /// `None` while that batch is pending.
    pub position: Option<u64>,
}

impl std::fmt::Display for Duplicate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { uetr, batch_id, position, .. } = self;
        match position {
            Some(position) => {
                write!(formatter, "UETR {uetr} settled at position {position}, in batch {batch_id:?}")
            }
            None => write!(formatter, "UETR {uetr} is pending in batch {batch_id:?}"),
        }
    }
}

/// Marks only the repeated transfers as duplicates, so that nobody takes the others for paid.
pub fn reject_duplicates(original: OriginalMessage, duplicates: &[Duplicate]) -> (Rejection, StatusReport) {
    let message = format!(
        "{} of {} transfers are duplicates, so none was submitted{}",
        duplicates.len(),
        original.transactions.len(),
        duplicates.first().map_or(String::new(), |first| format!(": {first}"))
    );
    let rejection =
        Rejection { original: Some(Box::new(original)), ..Reason::DuplicateTransfer.with(message) };
    let mut report = StatusReport::from_rejection(&rejection);
    let detail = "not submitted, because another transfer is a duplicate".into();
    report.statuses.fill(PaymentStatus::Rejected { reason: Reason::Other, detail });
    for duplicate in duplicates {
        report.statuses[duplicate.transfer_index] =
            PaymentStatus::Rejected { reason: Reason::DuplicateTransfer, detail: duplicate.to_string() };
    }
    (rejection, report)
}

pub fn has_uetrs(batch: &Batch) -> bool {
    batch.transfers.iter().any(|transfer| transfer.uetr.is_some())
}

/// Returns a bit for each message family in which `format` holds a UETR. A pacs.009 may cover
/// a pacs.008 with the same UETR. CSV, JSON and the history name no family, so they hold it in both.
fn get_family_mask(format: FileFormat) -> u8 {
    match format {
        FileFormat::Pacs008 => 0b01,
        FileFormat::Pacs009 => 0b10,
        FileFormat::Csv => ALL_FAMILIES,
    }
}

/// Returns each UETR with its transfer index, in the order of the index on disk.
fn list_uetrs(batch: &Batch) -> Vec<(Uetr, usize)> {
    let transfers = batch.transfers.iter().enumerate();
    let mut uetrs: Vec<_> = transfers.filter_map(|(index, transfer)| Some((transfer.uetr?, index))).collect();
    uetrs.sort_unstable();
    uetrs
}

struct Holder {
    id: i64,
    families: u8,
    is_signed: bool,
    is_ordered: bool,
}

fn find_holder(connection: &Connection, batch: &SignedBatch) -> Result<Option<Holder>> {
    let query = "SELECT id, families, is_signed, position IS NOT NULL FROM holders WHERE content_hash = ?";
    let convert_row = |row: &rusqlite::Row| {
        let (id, families, is_signed, is_ordered) = row.try_into()?;
        Ok(Holder { id, families, is_signed, is_ordered })
    };
    Ok(connection.prepare_cached(query)?.query_row([batch.get_content_hash().0], convert_row).optional()?)
}

fn insert_holder(connection: &Connection, batch: &SignedBatch, families: u8) -> Result<i64> {
    let insert = "INSERT INTO holders VALUES (NULL, ?, ?, ?, ?, FALSE, NULL, 0)";
    let values = params![batch.get_content_hash().0, batch.batch_id, batch.date.0, families];
    let id = connection.prepare_cached(insert)?.insert(values)?;
    let uetrs: Vec<_> = list_uetrs(batch).into_iter().map(|(uetr, _)| uetr).collect();
    connection
        .prepare_cached("INSERT INTO holder_uetrs VALUES (?, ?)")?
        .execute(params![id, encode(&uetrs)])?;
    let mut statement = connection.prepare_cached("INSERT OR IGNORE INTO uetrs VALUES (?, ?)")?;
    for uetr in uetrs {
        statement.execute(params![uetr.0, id])?;
    }
    Ok(id)
}

fn delete_uetrs(connection: &Connection, id: i64, uetrs: impl IntoIterator<Item = Uetr>) -> Result<()> {
    let mut statement = connection.prepare_cached("DELETE FROM uetrs WHERE uetr = ? AND holder = ?")?;
    for uetr in uetrs {
        statement.execute(params![uetr.0, id])?;
    }
    Ok(())
}

fn delete_holder(connection: &Connection, id: i64) -> Result<()> {
    let delete = "DELETE FROM holder_uetrs WHERE holder = ? RETURNING uetrs";
    let uetrs: Vec<u8> = connection.prepare_cached(delete)?.query_row([id], |row| row.get(0))?;
    delete_uetrs(connection, id, decode::<Vec<Uetr>>(&uetrs)?)?;
    connection.execute("DELETE FROM holders WHERE id = ?", [id])?;
    Ok(())
}

/// Skips batches with the same id and date, of which the ledger itself executes only one.
fn find_duplicates(connection: &Connection, batch: &Batch, families: u8) -> Result<Vec<Duplicate>> {
    let query = "SELECT batch_id, position FROM uetrs JOIN holders ON id = holder
        WHERE uetr = ? AND families & ? AND NOT (batch_id = ? AND date = ?)";
    let mut statement = connection.prepare_cached(query)?;
    let find_duplicate = |(uetr, transfer_index): (Uetr, usize)| {
        let convert_row = |row: &rusqlite::Row| {
            let position = row.get::<_, Option<i64>>(1)?.map(i64::cast_unsigned);
            Ok(Duplicate { transfer_index, uetr, batch_id: row.get(0)?, position })
        };
        let values = params![uetr.0, families, batch.batch_id, batch.date.0];
        statement.query_row(values, convert_row).optional().transpose()
    };
    let mut duplicates: Vec<_> =
        list_uetrs(batch).into_iter().filter_map(find_duplicate).collect::<Result<_, _>>()?;
    duplicates.sort_unstable_by_key(|duplicate| duplicate.transfer_index);
    Ok(duplicates)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Reserves nothing.
    Check,
    /// The batch is not signed yet, so a later call can still refuse it.
    Accept,
    /// The batch may leave the process. No later call refuses it while it can settle.
    Sign,
}

#[derive(Debug)]
pub(crate) enum Reservation {
    /// No other batch holds any of the UETRs.
    Granted,
    /// The batch has an entry, so another submission only returns its receipt.
    Ordered,
    /// The batch cannot settle, and holds no UETR.
    Refused(Vec<Duplicate>),
    /// A copy may be at a node, but a batch from elsewhere has since paid this transfer.
    Superseded(Duplicate),
}

/// Reserves all UETRs of `batch`, or none. `format` is needed only by the first call for a batch.
pub(crate) fn reserve_uetrs(
    connection: &Connection,
    batch: &Batch,
    format: Option<FileFormat>,
    stage: Stage,
) -> Result<Reservation> {
    if !has_uetrs(batch) {
        return Ok(Reservation::Granted);
    }
    // The content hash does not cover the signature.
    let batch = SignedBatch::new(batch.clone(), Signature([0; 64]));
    let holder = find_holder(connection, &batch)?;
    let families =
        holder.as_ref().map_or(format.map_or(ALL_FAMILIES, get_family_mask), |holder| holder.families);
    if holder.as_ref().is_some_and(|holder| holder.is_ordered) {
        return Ok(Reservation::Ordered);
    }
    let mut duplicates = find_duplicates(connection, &batch, families)?;
    if !duplicates.is_empty() {
        match holder {
            Some(holder) if holder.is_signed => return Ok(Reservation::Superseded(duplicates.remove(0))),
            Some(holder) => delete_holder(connection, holder.id)?,
            None => {}
        }
        return Ok(Reservation::Refused(duplicates));
    }
    let window_ms = batch.get_window_ms();
    if stage == Stage::Check || batch.expires_at_ms < window_ms.start {
        return Ok(Reservation::Granted);
    }
    let id = holder.map_or_else(|| insert_holder(connection, &batch, families), |holder| Ok(holder.id))?;
    let update =
        "UPDATE holders SET is_signed = is_signed | ?, release_at_ms = max(release_at_ms, ?) WHERE id = ?";
    let last_settlement_ms = batch.expires_at_ms.min(window_ms.end);
    connection.prepare_cached(update)?.execute(params![
        stage == Stage::Sign,
        last_settlement_ms as i64,
        id
    ])?;
    Ok(Reservation::Granted)
}

/// Leaves the batch of a verified entry holding exactly its settled UETRs. It is safe to repeat.
pub(crate) fn record_entry(connection: &Connection, position: u64, entry: &Entry) -> Result<()> {
    let EntryBody::Batch { batch, result } = &entry.body else { return Ok(()) };
    let id = match find_holder(connection, batch)? {
        Some(holder) if holder.is_ordered => return Ok(()),
        Some(holder) => holder.id,
        None if has_uetrs(batch) => insert_holder(connection, batch, ALL_FAMILIES)?,
        None => return Ok(()),
    };
    let outcomes = if let BatchResult::Executed(outcomes) = result { &outcomes[..] } else { &[] };
    let (settled, unsettled): (Vec<_>, Vec<_>) =
        list_uetrs(batch).into_iter().partition(|&(_, index)| outcomes.get(index) == Some(&Outcome::Settled));
    // A batch that was signed elsewhere may repeat a UETR.
    let is_free = |uetr: &Uetr| settled.binary_search_by_key(uetr, |&(uetr, _)| uetr).is_err();
    delete_uetrs(connection, id, unsettled.into_iter().map(|(uetr, _)| uetr).filter(is_free))?;
    connection
        .prepare_cached("UPDATE holders SET position = ?, release_at_ms = ? WHERE id = ?")?
        .execute(params![position as i64, (entry.time_ms + UETR_RETENTION_MS) as i64, id])?;
    Ok(())
}

/// Frees the UETRs of a batch that the verified history of its whole date window lacks.
pub(crate) fn release_unordered_batch(connection: &Connection, batch: Batch) -> Result<()> {
    let holder = find_holder(connection, &SignedBatch::new(batch, Signature([0; 64])))?;
    holder.filter(|holder| !holder.is_ordered).map_or(Ok(()), |holder| delete_holder(connection, holder.id))
}

/// Deletes up to `limit` batches that can no longer settle, or whose retention has ended. Every
/// entry before `ledger_time_ms` must have been recorded. Returns true if more may be due.
pub(crate) fn release_holders(connection: &Connection, ledger_time_ms: u64, limit: u32) -> Result<bool> {
    let ids: Vec<i64> = connection
        .prepare_cached("SELECT id FROM holders WHERE release_at_ms < ? LIMIT ?")?
        .query_map(params![ledger_time_ms as i64, limit], |row| row.get(0))?
        .collect::<Result<_, _>>()?;
    ids.iter().try_for_each(|&id| delete_holder(connection, id))?;
    Ok(ids.len() == limit as usize)
}

/// Returns the position of the first entry that is not recorded.
pub(crate) fn get_cursor(connection: &Connection) -> Result<Option<u64>> {
    let position: Option<i64> =
        connection.prepare_cached("SELECT position FROM history_cursor")?.query_row([], |row| row.get(0))?;
    Ok(position.map(i64::cast_unsigned))
}

pub(crate) fn advance_cursor(connection: &Connection, position: u64) -> Result<()> {
    let update = "UPDATE history_cursor SET position = max(coalesce(position, 0), ?)";
    connection.prepare_cached(update)?.execute([position as i64])?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use meridel_types::testing::TestConsortium;

    use super::*;

    fn open_database() -> Connection {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(SCHEMA).unwrap();
        connection
    }

    fn build_batch(batch_id: &str, uetr_bytes: &[u8]) -> Batch {
        let mut batch = TestConsortium::new(4, 1).build_batch(0, batch_id, &vec![(1, 1); uetr_bytes.len()]);
        for (transfer, &byte) in std::iter::zip(&mut batch.transfers, uetr_bytes) {
            transfer.uetr = Some(Uetr([byte; 16]));
        }
        batch.expires_at_ms = batch.date.get_start_ms() + 1000;
        batch
    }

    fn record_outcomes(connection: &Connection, batch: &Batch, outcomes: &[Outcome]) {
        let body = EntryBody::Batch {
            batch: SignedBatch::new(batch.clone(), Signature([1; 64])),
            result: BatchResult::Executed(outcomes.into()),
        };
        record_entry(connection, 7, &Entry { epoch: 0, time_ms: batch.date.get_start_ms(), body }).unwrap();
    }

    /// Returns the position of each duplicate's holder.
    fn try_reserve(
        connection: &Connection,
        batch: &Batch,
        format: FileFormat,
        stage: Stage,
    ) -> Vec<Option<u64>> {
        match reserve_uetrs(connection, batch, Some(format), stage).unwrap() {
            Reservation::Granted | Reservation::Ordered => Vec::new(),
            Reservation::Refused(duplicates) => {
                duplicates.iter().map(|duplicate| duplicate.position).collect()
            }
            Reservation::Superseded(duplicate) => panic!("superseded: {duplicate}"),
        }
    }

    #[test]
    fn pending_and_settled_uetrs_are_held_within_their_family() {
        let (connection, first) = (open_database(), build_batch("first", &[1, 2]));
        let reserve = |batch: &Batch, format| try_reserve(&connection, batch, format, Stage::Sign);
        assert_eq!(reserve(&first, FileFormat::Pacs009), []);
        assert_eq!(reserve(&build_batch("second", &[2]), FileFormat::Pacs009), [None]);
        assert_eq!(reserve(&build_batch("second", &[2]), FileFormat::Csv), [None]);
        assert_eq!(reserve(&build_batch("customer", &[1]), FileFormat::Pacs008), []);

        record_outcomes(&connection, &first, &[Outcome::Settled, Outcome::InsufficientFunds]);
        assert_eq!(reserve(&build_batch("second", &[1]), FileFormat::Pacs009), [Some(7)]);
        assert_eq!(reserve(&build_batch("second", &[2]), FileFormat::Pacs009), []);
        assert_eq!(reserve(&first, FileFormat::Pacs009), []);
    }

    #[test]
    fn history_refuses_an_accepted_batch_at_once_and_a_signed_one_after_its_expiry() {
        let (connection, format) = (open_database(), FileFormat::Pacs008);
        let (accepted, signed) = (build_batch("accepted", &[1, 3]), build_batch("signed", &[2]));
        assert_eq!(try_reserve(&connection, &accepted, format, Stage::Accept), []);
        assert_eq!(try_reserve(&connection, &signed, format, Stage::Sign), []);
        let outcomes = [Outcome::Settled, Outcome::Settled, Outcome::InsufficientFunds];
        record_outcomes(&connection, &build_batch("elsewhere", &[1, 2, 1]), &outcomes);
        assert_eq!(try_reserve(&connection, &accepted, format, Stage::Sign), [Some(7)]);
        assert_eq!(try_reserve(&connection, &build_batch("rest", &[3]), format, Stage::Sign), []);
        let reservation = reserve_uetrs(&connection, &signed, None, Stage::Sign).unwrap();
        assert!(matches!(reservation, Reservation::Superseded(Duplicate { position: Some(7), .. })));
        release_holders(&connection, signed.expires_at_ms + 1, 16).unwrap();
        assert_eq!(try_reserve(&connection, &signed, format, Stage::Sign), [Some(7)]);
    }

    #[test]
    fn uetr_is_released_after_the_latest_expiry_or_the_retention() {
        let (connection, format) = (open_database(), FileFormat::Csv);
        let (pending, settled) = (build_batch("pending", &[1]), build_batch("settled", &[2]));
        let expires_at_ms = pending.expires_at_ms + 1000;
        for batch in [&pending, &Batch { expires_at_ms, ..pending.clone() }, &pending] {
            try_reserve(&connection, batch, format, Stage::Sign);
        }
        record_outcomes(&connection, &settled, &[Outcome::Settled]);
        let list_holders_at = |time_ms| {
            release_holders(&connection, time_ms, 16).unwrap();
            try_reserve(&connection, &build_batch("other", &[1, 2]), format, Stage::Check)
        };
        assert_eq!(list_holders_at(expires_at_ms), [None, Some(7)]);
        assert_eq!(list_holders_at(expires_at_ms + 1), [Some(7)]);
        assert_eq!(list_holders_at(expires_at_ms + UETR_RETENTION_MS), []);
    }
}
