//! A bank's durable record of the payments that its gateway accepted, and of the UETRs that the
//! gateway and `meridel submit` have reserved. Both open the same file.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_client::{Client, VerifiedRead};
use meridel_iso20022::{FileFormat, OriginalMessage};
use meridel_types::{
    BankId, Batch, Entry, EntryBody, Error, Halt, Hash, Receipt, SignedBatch, UetrCheck, decode, encode,
};
use rusqlite::{Connection, OptionalExtension, params};
use tokio::{sync::Mutex, time::Instant};

pub use crate::uetrs::{Duplicate, has_uetrs, reject_duplicates};
use crate::{
    database::{Database, DatabaseExit},
    uetrs::{self, Reservation, Stage, UETR_RETENTION_MS},
};

const JOURNAL_VERSION: u32 = 1;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// Bounds the time for which pruning delays new payments.
const PRUNED_PER_OPERATION: u32 = 16;
/// A scan of more entries takes seconds, so it is announced.
const LONG_SCAN_ENTRY_COUNT: u64 = 100_000;

const SCHEMA: &str = "
    CREATE TABLE owner (chain_id TEXT NOT NULL, bank TEXT NOT NULL, nonce BLOB NOT NULL) STRICT;
    CREATE TABLE payments (
        id INTEGER PRIMARY KEY,
        batch_id TEXT NOT NULL UNIQUE,
        finished_at_ms INTEGER, -- NULL while the payment is pending
        batch BLOB NOT NULL,
        original TEXT NOT NULL
    ) STRICT;
    CREATE INDEX payments_by_finish ON payments (finished_at_ms);
    CREATE TABLE results (payment INTEGER PRIMARY KEY, result BLOB NOT NULL) STRICT;";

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
    /// The verified history showed, before the batch was signed, that these transfers are paid.
    Duplicates(Vec<Duplicate>),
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

/// Why a batch must not be sent now. It is not rejected, because an earlier copy may still settle.
#[derive(Debug, thiserror::Error)]
pub enum Withheld {
    /// Nodes would keep it for the whole halt, during which the bank may pay by another client.
    #[error("the ledger is halted, and a batch with UETRs is sent only after the halt")]
    Halted(Halt),
    #[error("the batch is not sent again, because {0}; it is refused once its earlier copy has expired")]
    Superseded(Duplicate),
}

/// A scan of the history that reached its end.
#[derive(Clone)]
pub struct Scan {
    start: Instant,
    ledger_size: u64,
    halt: Option<Halt>,
}

#[derive(Clone)]
pub struct Journal {
    id: u32,
    database: Database,
    client: Client,
    last_scan: Arc<Mutex<Option<Scan>>>,
}

impl Journal {
    pub fn get_path(client: &Client) -> Result<PathBuf> {
        let directory = client
            .get_verifier()
            .get_directory()
            .context("client.toml names no state_directory, which is needed to detect a repeated payment")?;
        Ok(directory.join(format!("journal-{}.sqlite", client.get_bank())))
    }

    /// Opens or creates the journal of the client's bank, and refuses one of another ledger or bank.
    pub fn open(client: &Client) -> Result<(Self, DatabaseExit)> {
        let (path, chain_id) = (Self::get_path(client)?, client.get_verifier().get_chain_id());
        meridel_keystore::create_private_directory(path.parent().unwrap_or(Path::new(".")))?;
        let mut id = 0;
        let initialize = |connection: &Connection| {
            initialize_schema(connection, chain_id, client.get_bank())?;
            id = derive_journal_id(connection, &path)?;
            Ok(())
        };
        let (database, exit) = Database::open(&path, initialize)
            .with_context(|| format!("cannot open the journal {}", path.display()))?;
        Ok((Self { id, database, client: client.clone(), last_scan: Arc::default() }, exit))
    }

    /// Reserves the UETRs of `batch` and signs it, or returns the transfers that a pending batch of this
    /// journal or an entry committed before this call already pays. Call it again after a refusal with
    /// `StaleUetrCheck`. `format` is `None` for a batch from `admit_payment`. An error may be [`Withheld`].
    pub async fn sign_batch(
        &self,
        batch: &Batch,
        format: Option<FileFormat>,
    ) -> Result<Result<SignedBatch, Vec<Duplicate>>> {
        if !has_uetrs(batch) {
            return Ok(Ok(self.client.sign_batch(batch.clone())?));
        }
        let Scan { ledger_size, halt, .. } =
            self.scan_history().await.context("cannot check the UETRs against the history")?;
        let uetr_check = Some(UetrCheck { journal_id: self.id, ledger_size });
        let checked = Batch { uetr_check, ..batch.clone() };
        let (batch, stage) = (batch.clone(), if halt.is_some() { Stage::Accept } else { Stage::Sign });
        let reserve = move |connection: &Connection| uetrs::reserve_uetrs(connection, &batch, format, stage);
        match (self.database.run_operation(reserve).await?, halt) {
            (Reservation::Ordered, _) | (Reservation::Granted, None) => {
                Ok(Ok(self.client.sign_batch(checked)?))
            }
            (Reservation::Refused(duplicates), _) => Ok(Err(duplicates)),
            (Reservation::Granted, Some(halt)) => Err(Withheld::Halted(halt).into()),
            (Reservation::Superseded(duplicate), _) => Err(Withheld::Superseded(duplicate).into()),
        }
    }

    /// Frees the UETRs of the transfers that did not settle, without waiting for the next scan.
    pub async fn record_receipt(&self, receipt: &Receipt) -> Result<(), Error> {
        let (position, entry) = (receipt.position, receipt.entry.clone());
        self.database.run_operation(move |connection| uetrs::record_entry(connection, position, &entry)).await
    }

    /// Records the bank's batches up to a fresh ledger size. Concurrent callers share one scan.
    pub async fn scan_history(&self) -> Result<Scan> {
        let (client, call_time) = (&self.client, Instant::now());
        let mut last_scan = self.last_scan.lock().await;
        if let Some(scan) = last_scan.as_ref().filter(|scan| scan.start > call_time) {
            return Ok(scan.clone());
        }
        let start = Instant::now();
        let cursor = self.database.run_operation(uetrs::get_cursor).await?;
        let VerifiedRead { ledger, halt, .. } = client.read_state(None, false).await?;
        let cursor = match cursor {
            Some(cursor) => cursor,
            None => {
                client
                    .find_position_by_time(ledger.time_ms.saturating_sub(UETR_RETENTION_MS), ledger.size)
                    .await?
            }
        };
        let entry_count = ledger.size.saturating_sub(cursor);
        if entry_count > LONG_SCAN_ENTRY_COUNT {
            tracing::warn!(entry_count, "payments with UETRs wait until the journal has read the history");
        }
        let is_own = |(_, entry): &(u64, Entry)| matches!(&entry.body, EntryBody::Batch { batch, .. } if batch.debtor == client.get_bank());
        let mut reader = client.read_history(cursor, ledger);
        while let Some(page) = reader.read_page().await? {
            let entries: Vec<_> =
                std::iter::zip(page.frontier.get_size().., page.entries).filter(is_own).collect();
            let cursor = reader.get_position();
            let record = move |connection: &Connection| {
                entries
                    .iter()
                    .try_for_each(|(position, entry)| uetrs::record_entry(connection, *position, entry))?;
                uetrs::advance_cursor(connection, cursor)
            };
            self.database.run_operation(record).await?;
        }
        let release = move |connection: &Connection| {
            uetrs::release_holders(connection, ledger.time_ms, PRUNED_PER_OPERATION)
        };
        while self.database.run_operation(release).await? {}
        Ok(last_scan.insert(Scan { start, ledger_size: ledger.size, halt }).clone())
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
            let stage = if allows_new { Stage::Accept } else { Stage::Check };
            let reservation = uetrs::reserve_uetrs(connection, &payment.batch, Some(format), stage)?;
            if let Reservation::Refused(duplicates) = reservation {
                return Ok(Admission::Duplicates(payment, duplicates));
            }
            if !allows_new {
                return Ok(Admission::Declined(payment));
            }
            insert_payment(connection, &payment)?;
            Ok(Admission::Accepted(payment))
        };
        self.database.run_operation(admit).await
    }

    pub async fn find_payment(&self, batch_id: String) -> Result<Option<Payment>, Error> {
        self.database.run_operation(move |connection| select_payment(connection, &batch_id)).await
    }

    /// Returns the batches without a result, in the order of their acceptance.
    pub async fn list_pending_batches(&self) -> Result<Vec<Batch>, Error> {
        let list = |connection: &Connection| {
            let mut statement =
                connection.prepare("SELECT batch FROM payments WHERE finished_at_ms IS NULL ORDER BY id")?;
            statement.query_and_then([], |row| Ok(decode(row.get_ref(0)?.as_blob()?)?))?.collect()
        };
        self.database.run_operation(list).await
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
            match result {
                PaymentResult::Ordered(receipt) => {
                    uetrs::record_entry(connection, receipt.position, &receipt.entry)
                }
                PaymentResult::NeverOrdered => uetrs::release_unordered_batch(connection, batch),
                PaymentResult::Duplicates(_) => Ok(()),
            }
        };
        self.database.run_operation(record).await
    }

    /// Forgets the payments that finished before `cutoff_ms`. A pending payment is never forgotten.
    pub async fn prune_payments(&self, cutoff_ms: u64) -> Result<(), Error> {
        let prune_some = move |connection: &Connection| {
            let ids: Vec<i64> = connection
                .prepare_cached("SELECT id FROM payments WHERE finished_at_ms < ? LIMIT ?")?
                .query_map(params![cutoff_ms as i64, PRUNED_PER_OPERATION], |row| row.get(0))?
                .collect::<Result<_, _>>()?;
            for id in &ids {
                connection.execute("DELETE FROM results WHERE payment = ?", [id])?;
                connection.execute("DELETE FROM payments WHERE id = ?", [id])?;
            }
            Ok(!ids.is_empty())
        };
        while self.database.run_operation(prune_some).await? {}
        Ok(())
    }
}

fn initialize_schema(connection: &Connection, chain_id: Hash, bank: BankId) -> Result<()> {
    let expected_owner = (chain_id.to_string(), bank.to_string());
    match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
        0 => {
            connection.execute_batch(SCHEMA)?;
            connection.execute_batch(uetrs::SCHEMA)?;
            connection.execute("INSERT INTO owner VALUES (?, ?, randomblob(16))", expected_owner.clone())?;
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

/// Processes that share the file get one id. A copy of the file, or of its whole disk, misses later
/// reservations, so it must get another. A new id for the same file only repeats a check.
fn derive_journal_id(connection: &Connection, path: &Path) -> Result<u32> {
    let nonce: [u8; 16] = connection.query_row("SELECT nonce FROM owner", [], |row| row.get(0))?;
    let boot_id = std::fs::read(BOOT_ID_PATH).with_context(|| format!("cannot read {BOOT_ID_PATH}"))?;
    let metadata = path.metadata()?;
    // A new file can reuse the inode of a deleted one. Not every file system records the time.
    let created_ns =
        metadata.created().ok().and_then(|time| Some(time.duration_since(UNIX_EPOCH).ok()?.as_nanos()));
    let hash = Hash::digest_parts(&[&encode(&(nonce, boot_id, metadata.dev(), metadata.ino(), created_ns))]);
    Ok(u32::from_le_bytes(std::array::from_fn(|index| hash.0[index])))
}

fn has_same_content(left: &Batch, right: &Batch) -> bool {
    (left.date, left.atomic, &left.transfers) == (right.date, right.atomic, &right.transfers)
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

fn insert_payment(connection: &Connection, payment: &Payment) -> Result<()> {
    let Payment { batch, original, .. } = payment;
    connection
        .prepare_cached("INSERT INTO payments (batch_id, batch, original) VALUES (?, ?, ?)")?
        .execute(params![batch.batch_id, encode(batch), serde_json::to_string(original)?])?;
    Ok(())
}
