//! Keeps `meridel submit` from signing a payment again under a new batch id.
//!
//! The ledger recognises a batch only by its id. So before a batch with UETRs is sent, a file in the
//! state directory reserves them. Its receipt then frees those that did not settle.

use std::{
    collections::HashSet,
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use meridel_iso20022::{FileFormat, Reason};
use meridel_keystore::{create_private_directory, replace_public_file};
use meridel_types::{BankId, BatchResult, Date, Outcome, SignedBatch, Uetr};
use serde::{Deserialize, Serialize};

use crate::files::{check_version, read_json};

const RECORD_VERSION: u8 = 1;
/// How long the UETRs of a settled batch are remembered. Those of a pending batch always are.
const RETENTION: Duration = Duration::from_secs(31 * 86_400);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    version: u8,
    debtor: BankId,
    family: FileFormat,
    batch_id: String,
    date: Date,
    /// Null until a receipt is verified.
    position: Option<u64>,
    uetrs: Vec<Uetr>,
}

pub struct Reservation {
    path: PathBuf,
    record: Record,
    /// False if an earlier run may have sent the same batch.
    is_new: bool,
}

fn lock_directory(directory: &Path) -> Result<File> {
    let lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
    lock.with_context(|| format!("cannot lock {}", directory.display()))
}

impl Record {
    fn write(&self, path: &Path) -> Result<()> {
        Ok(replace_public_file(path, &serde_json::to_vec(self)?)?)
    }

    /// Fails if the batch of `self` and the one of `earlier` could both settle one of `uetrs`.
    fn check_overlap(&self, uetrs: &HashSet<&Uetr>, earlier: &Self, earlier_path: &Path) -> Result<()> {
        let is_same_id = (&self.batch_id, self.date) == (&earlier.batch_id, earlier.date);
        if is_same_id || (self.debtor, self.family) != (earlier.debtor, earlier.family) {
            return Ok(());
        }
        let Some(uetr) = earlier.uetrs.iter().find(|uetr| uetrs.contains(uetr)) else { return Ok(()) };
        let state = match earlier.position {
            Some(position) => format!("settled at position {position}"),
            None => format!(
                "may still settle; submit that batch again to learn its result (record {})",
                earlier_path.display()
            ),
        };
        bail!(
            Reason::DuplicateTransfer
                .with(format!("UETR {uetr} is in batch {:?}, and {state}", earlier.batch_id))
        )
    }
}

impl Reservation {
    /// Reserves the batch's UETRs durably, or fails with `Reason::DuplicateTransfer`.
    pub fn create(directory: &Path, family: FileFormat, batch: &SignedBatch) -> Result<Self> {
        let record = Record {
            version: RECORD_VERSION,
            debtor: batch.debtor,
            family,
            batch_id: batch.batch_id.clone(),
            date: batch.date,
            position: None,
            uetrs: batch.transfers.iter().filter_map(|transfer| transfer.uetr).collect(),
        };
        create_private_directory(directory)?;
        let _lock = lock_directory(directory)?;
        let path = directory.join(format!("{}.json", batch.get_content_hash()));
        let is_new = !path.exists();
        if is_new {
            check_earlier_records(directory, &record)?;
            record.write(&path)?;
        }
        Ok(Self { path, record, is_new })
    }

    /// Keeps only the settled UETRs. The record stays, so that a retry is recognised as one.
    pub fn record_result(mut self, batch: &SignedBatch, position: u64, result: &BatchResult) -> Result<()> {
        let outcomes = if let BatchResult::Executed(outcomes) = result { &outcomes[..] } else { &[] };
        let settled =
            std::iter::zip(&batch.transfers, outcomes).filter(|(_, outcome)| **outcome == Outcome::Settled);
        self.record.uetrs = settled.filter_map(|(transfer, _)| transfer.uetr).collect();
        self.record.position = Some(position);
        self.record.write(&self.path)
    }

    /// For a batch that this run cannot have settled. An earlier run's reservation stays.
    pub fn cancel(self) -> Result<()> {
        if self.is_new {
            fs::remove_file(&self.path).with_context(|| format!("cannot remove {}", self.path.display()))?;
        }
        Ok(())
    }
}

fn check_earlier_records(directory: &Path, record: &Record) -> Result<()> {
    let uetrs = record.uetrs.iter().collect();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_none_or(|extension| extension != "json") {
            continue;
        }
        let earlier: Record = read_json(&path, "UETR record")?;
        check_version(&path, earlier.version, RECORD_VERSION)?;
        if earlier.position.is_some()
            && path.metadata()?.modified()?.elapsed().is_ok_and(|age| age > RETENTION)
        {
            fs::remove_file(&path)?;
        } else {
            record.check_overlap(&uetrs, &earlier, &path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use meridel_types::testing::TestConsortium;

    use super::*;

    fn sign_batch(batch_id: &str, uetr_bytes: &[u8]) -> SignedBatch {
        let consortium = TestConsortium::new(4, 1);
        let mut batch = consortium.build_batch(0, batch_id, &vec![(1, 1); uetr_bytes.len()]);
        for (transfer, &byte) in std::iter::zip(&mut batch.transfers, uetr_bytes) {
            transfer.uetr = Some(Uetr([byte; 16]));
        }
        batch.sign(&consortium.secrets[0].payment_key)
    }

    #[test]
    fn pending_and_settled_uetrs_are_reserved_within_their_family() {
        let directory = tempfile::tempdir().unwrap();
        let reserve = |family, batch: &SignedBatch| Reservation::create(directory.path(), family, batch);
        let get_refusal = |batch| reserve(FileFormat::Pacs009, &batch).err().unwrap().to_string();
        let first = sign_batch("first", &[1, 2]);
        let reservation = reserve(FileFormat::Pacs009, &first).unwrap();
        assert!(get_refusal(sign_batch("second", &[2])).contains("may still settle"));
        reserve(FileFormat::Pacs008, &sign_batch("customer", &[1])).unwrap();

        // Cancelling a retry frees nothing.
        reserve(FileFormat::Pacs009, &first).unwrap().cancel().unwrap();
        get_refusal(sign_batch("second", &[2]));

        let result = BatchResult::Executed(vec![Outcome::Settled, Outcome::InsufficientFunds]);
        reservation.record_result(&first, 7, &result).unwrap();
        assert!(get_refusal(sign_batch("second", &[1])).contains("settled at position 7"));
        reserve(FileFormat::Pacs009, &sign_batch("second", &[2])).unwrap();
        reserve(FileFormat::Pacs009, &first).unwrap();
    }
}
