//! The durable record of every accepted payment and of the UETRs that it reserves.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_iso20022::{FileFormat, OriginalMessage};
use meridel_types::{
    BankId, Batch, BatchResult, EntryBody, Error, Hash, Outcome, Receipt, Uetr, decode, encode,
};
use rusqlite::{Connection, OptionalExtension, params};

use crate::database::{Database, DatabaseExit};

const JOURNAL_VERSION: u32 = 1;
const FILE_NAME: &str = "journal.sqlite";
/// Bounds the time for which pruning delays new payments.
const PRUNED_PER_OPERATION: u32 = 16;

const SCHEMA: &str = "
    CREATE TABLE owner (chain_id TEXT NOT NULL, bank TEXT NOT NULL) STRICT;
    CREATE TABLE payments (
        id INTEGER PRIMARY KEY,
        batch_id TEXT NOT NULL UNIQUE,
        finished_at_ms INTEGER, -- NULL while the payment is pending
        batch BLOB NOT NULL,
        original TEXT NOT NULL
    ) STRICT;
    CREATE INDEX payments_by_finish ON payments (finished_at_ms);
    CREATE TABLE results (payment INTEGER PRIMARY KEY, result BLOB NOT NULL) STRICT;
    CREATE TABLE uetrs (uetr BLOB, payment INTEGER, family INTEGER NOT NULL, PRIMARY KEY (uetr, payment))
        STRICT, WITHOUT ROWID;";

/// One message of the core banking system. The batch is stored unsigned, so that a pending payment
/// survives a change of the payment key.
#[derive(Clone, Debug)]
pub struct Payment {
    pub batch: Batch,
    pub original: OriginalMessage,
    /// `None` while the payment is pending.
    pub result: Option<PaymentResult>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PaymentResult {
    Ordered(Receipt),
    /// The verified history of the whole date window lacks the batch.
    NeverOrdered,
}

/// A transfer whose UETR a settled or pending transfer of another batch holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Duplicate {
    pub transfer_index: usize,
    pub batch_id: String,
    pub is_pending: bool,
}

#[derive(Debug)]
pub enum Admission {
    /// The journal holds this content, from this call or an earlier one.
    Accepted(Payment),
    /// The batch id belongs to other content.
    Conflict(Payment),
    Duplicates(Payment, Vec<Duplicate>),
    /// The payment is new, and new payments were not allowed.
    Declined(Payment),
}

#[derive(Clone)]
pub struct Journal(Database);

impl Journal {
    /// Opens or creates the journal, and refuses one of another ledger or bank.
    pub fn open(directory: &Path, chain_id: Hash, bank: BankId) -> Result<(Self, DatabaseExit)> {
        meridel_keystore::create_private_directory(directory)?;
        let path = directory.join(FILE_NAME);
        let (database, exit) =
            Database::open(&path, |connection| initialize_schema(connection, chain_id, bank))
                .with_context(|| format!("cannot open the journal {}", path.display()))?;
        Ok((Self(database), exit))
    }

    /// Recognises a retry. Otherwise, if `allows_new`, stores the payment and reserves its UETRs.
    pub async fn admit_payment(
        &self,
        payment: Payment,
        format: FileFormat,
        allows_new: bool,
    ) -> Result<Admission, Error> {
        let admit = move |connection: &Connection| {
            if let Some(stored) = select_payment(connection, &payment.batch.batch_id)? {
                let is_retry = has_same_content(&stored.batch, &payment.batch);
                return Ok(if is_retry { Admission::Accepted(stored) } else { Admission::Conflict(payment) });
            }
            let duplicates = find_duplicates(connection, &payment.batch, format)?;
            if !duplicates.is_empty() {
                return Ok(Admission::Duplicates(payment, duplicates));
            }
            if !allows_new {
                return Ok(Admission::Declined(payment));
            }
            insert_payment(connection, &payment, format)?;
            Ok(Admission::Accepted(payment))
        };
        self.0.run_operation(admit).await
    }

    pub async fn find_payment(&self, batch_id: String) -> Result<Option<Payment>, Error> {
        self.0.run_operation(move |connection| select_payment(connection, &batch_id)).await
    }

    /// Returns the batches without a result, in the order of their acceptance.
    pub async fn list_pending_batches(&self) -> Result<Vec<Batch>, Error> {
        let list = |connection: &Connection| {
            let mut statement =
                connection.prepare("SELECT batch FROM payments WHERE finished_at_ms IS NULL ORDER BY id")?;
            statement.query_and_then([], |row| Ok(decode(row.get_ref(0)?.as_blob()?)?))?.collect()
        };
        self.0.run_operation(list).await
    }

    /// Stores the result, and frees the UETRs of the transfers that did not settle.
    pub async fn record_result(&self, batch: Batch, result: PaymentResult, now_ms: u64) -> Result<(), Error> {
        let record = move |connection: &Connection| {
            let update = "UPDATE payments SET finished_at_ms = ? WHERE batch_id = ? AND finished_at_ms IS NULL RETURNING id";
            let mut statement = connection.prepare_cached(update)?;
            let id =
                statement.query_row(params![now_ms as i64, batch.batch_id], |row| row.get(0)).optional()?;
            let Some(id): Option<i64> = id else { return Ok(()) };
            connection
                .prepare_cached("INSERT INTO results VALUES (?, ?)")?
                .execute(params![id, encode(&result)])?;
            let outcomes = result.get_outcomes();
            let unsettled =
                list_uetrs(&batch).filter(|&(index, _)| outcomes.get(index) != Some(&Outcome::Settled));
            delete_uetrs(connection, id, unsettled)
        };
        self.0.run_operation(record).await
    }

    /// Forgets the payments that finished before `cutoff_ms`. A pending payment is never forgotten.
    pub async fn prune_payments(&self, cutoff_ms: u64) -> Result<(), Error> {
        let prune_some = move |connection: &Connection| {
            let query = "SELECT id, batch FROM payments WHERE finished_at_ms < ? LIMIT ?";
            let rows: Vec<(i64, Vec<u8>)> = connection
                .prepare_cached(query)?
                .query_map(params![cutoff_ms as i64, PRUNED_PER_OPERATION], |row| row.try_into())?
                .collect::<Result<_, _>>()?;
            for (id, batch) in &rows {
                delete_uetrs(connection, *id, list_uetrs(&decode(batch)?))?;
                connection.execute("DELETE FROM results WHERE payment = ?", [id])?;
                connection.execute("DELETE FROM payments WHERE id = ?", [id])?;
            }
            Ok(!rows.is_empty())
        };
        while self.0.run_operation(prune_some).await? {}
        Ok(())
    }
}

impl PaymentResult {
    /// Returns nothing if the batch was not executed.
    fn get_outcomes(&self) -> &[Outcome] {
        match self {
            Self::Ordered(receipt) => match &receipt.entry.body {
                EntryBody::Batch { result: BatchResult::Executed(outcomes), .. } => outcomes,
                _ => &[],
            },
            Self::NeverOrdered => &[],
        }
    }
}

fn initialize_schema(connection: &Connection, chain_id: Hash, bank: BankId) -> Result<()> {
    let expected_owner = (chain_id.to_string(), bank.to_string());
    match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
        0 => {
            connection.execute_batch(SCHEMA)?;
            connection.execute("INSERT INTO owner VALUES (?, ?)", expected_owner.clone())?;
            connection.pragma_update(None, "user_version", JOURNAL_VERSION)?;
        }
        JOURNAL_VERSION => {}
        version => anyhow::bail!("its version is {version}, expected {JOURNAL_VERSION}"),
    }
    let owner: (String, String) =
        connection.query_row("SELECT chain_id, bank FROM owner", [], |row| row.try_into())?;
    ensure!(
        owner == expected_owner,
        "it belongs to {} on chain {}, expected {bank} on chain {chain_id}",
        owner.1,
        owner.0
    );
    Ok(())
}

fn has_same_content(left: &Batch, right: &Batch) -> bool {
    (left.date, left.atomic, &left.transfers) == (right.date, right.atomic, &right.transfers)
}

/// Returns a bit for each message family in which `format` reserves a UETR. A pacs.009 may cover
/// a pacs.008 with the same UETR. CSV and JSON name no family, so they reserve it in both.
fn get_family_mask(format: FileFormat) -> u8 {
    match format {
        FileFormat::Pacs008 => 0b01,
        FileFormat::Pacs009 => 0b10,
        FileFormat::Csv => 0b11,
    }
}

/// Returns each UETR with its transfer index, in the order of the index on disk.
fn list_uetrs(batch: &Batch) -> impl Iterator<Item = (usize, Uetr)> + use<> {
    let transfers = batch.transfers.iter().enumerate();
    let mut uetrs: Vec<_> = transfers.filter_map(|(index, transfer)| Some((index, transfer.uetr?))).collect();
    uetrs.sort_unstable_by_key(|&(_, uetr)| uetr);
    uetrs.into_iter()
}

fn select_payment(connection: &Connection, batch_id: &str) -> Result<Option<Payment>> {
    let query =
        "SELECT batch, original, result FROM payments LEFT JOIN results ON payment = id WHERE batch_id = ?";
    let mut statement = connection.prepare_cached(query)?;
    let mut rows = statement.query([batch_id])?;
    let Some(row) = rows.next()? else { return Ok(None) };
    Ok(Some(Payment {
        batch: decode(row.get_ref(0)?.as_blob()?)?,
        original: serde_json::from_str(row.get_ref(1)?.as_str()?)?,
        result: row.get_ref(2)?.as_blob_or_null()?.map(decode).transpose()?,
    }))
}

fn find_duplicates(connection: &Connection, batch: &Batch, format: FileFormat) -> Result<Vec<Duplicate>> {
    let query = "SELECT batch_id, finished_at_ms IS NULL FROM uetrs JOIN payments ON id = payment
        WHERE uetr = ? AND family & ?";
    let mut statement = connection.prepare_cached(query)?;
    let find_duplicate = |(transfer_index, uetr): (usize, Uetr)| {
        let convert_row = |row: &rusqlite::Row| {
            Ok(Duplicate { transfer_index, batch_id: row.get(0)?, is_pending: row.get(1)? })
        };
        statement.query_row(params![uetr.0, get_family_mask(format)], convert_row).optional().transpose()
    };
    Ok(list_uetrs(batch).filter_map(find_duplicate).collect::<Result<_, _>>()?)
}

fn insert_payment(connection: &Connection, payment: &Payment, format: FileFormat) -> Result<()> {
    let Payment { batch, original, .. } = payment;
    let id = connection
        .prepare_cached("INSERT INTO payments (batch_id, batch, original) VALUES (?, ?, ?)")?
        .insert(params![batch.batch_id, encode(batch), serde_json::to_string(original)?])?;
    let mut statement = connection.prepare_cached("INSERT OR IGNORE INTO uetrs VALUES (?, ?, ?)")?;
    for (_, uetr) in list_uetrs(batch) {
        statement.execute(params![uetr.0, id, get_family_mask(format)])?;
    }
    Ok(())
}

fn delete_uetrs(
    connection: &Connection,
    payment_id: i64,
    uetrs: impl Iterator<Item = (usize, Uetr)>,
) -> Result<()> {
    let mut statement = connection.prepare_cached("DELETE FROM uetrs WHERE uetr = ? AND payment = ?")?;
    for (_, uetr) in uetrs {
        statement.execute(params![uetr.0, payment_id])?;
    }
    Ok(())
}
