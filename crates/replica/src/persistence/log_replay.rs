//! The records that a start has yet to apply.

use std::{collections::VecDeque, sync::Arc};

use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_types::{Entry, Genesis, Item, MemberRecord};

use super::records::{CheckpointState, Record, decode_versioned, encode_versioned};
use crate::{Fallible, Recovered};

const RETRY_INTERVAL_US: u64 = 100_000;

#[derive(Debug)]
pub(super) struct LogReplay {
    /// The records of the checkpoint, and then those after it.
    records: VecDeque<Vec<u8>>,
    has_lost_data: bool,
    retry_us: u64,
}

impl LogReplay {
    /// Also returns the state to which the records apply, if the disk has a checkpoint.
    pub fn new(recovered: Recovered) -> Fallible<(Self, Option<CheckpointState>)> {
        let state: Option<CheckpointState> =
            recovered.checkpoint.map(|checkpoint| decode_versioned(&checkpoint.state)).transpose()?;
        let checkpoint_records = state.iter().flat_map(|state| &state.records).map(encode_versioned);
        let records = checkpoint_records.chain(recovered.records).collect();
        Ok((Self { records, has_lost_data: recovered.has_lost_data, retry_us: 0 }, state))
    }

    pub fn has_lost_data(&self) -> bool {
        self.has_lost_data
    }

    /// Returns the first record that applies in `epoch`. It stays the first until [`Self::pop_record`].
    pub fn find_next_record(&mut self, epoch: u64) -> Fallible<Option<Record>> {
        while let Some(bytes) = self.records.front() {
            let record: Record = decode_versioned(bytes)?;
            // The commit of a checkpoint can close the epoch that its other records belong to.
            if record.find_epoch().is_none_or(|record_epoch| record_epoch >= epoch) {
                return Ok(Some(record));
            }
            self.pop_record();
        }
        Ok(None)
    }

    pub fn pop_record(&mut self) {
        self.records.pop_front();
    }

    pub fn schedule_retry(&mut self, now_us: u64) {
        self.retry_us = now_us + RETRY_INTERVAL_US;
    }

    pub fn get_retry_us(&self) -> u64 {
        self.retry_us
    }

    /// Returns the peers' newest keys and addresses, which may be uncommitted. Only the proofs and motions of the
    /// remaining records are executed on `ledger`, since they need no duplicate table.
    pub fn compute_members(&self, genesis: &Arc<Genesis>, mut ledger: Ledger) -> Fallible<Vec<MemberRecord>> {
        // The log also holds the entries below a snapshot.
        let mut first_epoch = ledger.get_membership().get_epoch();
        for bytes in &self.records {
            let list_items = |entries: &[Entry]| {
                let new_entries = entries.iter().filter(|entry| entry.epoch >= first_epoch);
                Vec::from_iter(new_entries.filter_map(|entry| Some((entry.time_ms, entry.to_item()?))))
            };
            let items = match decode_versioned(bytes)? {
                Record::Block(block) => block
                    .payload
                    .items
                    .iter()
                    .map(|item| (block.header.ledger.time_ms, item.clone()))
                    .collect(),
                Record::Page(page) => list_items(&page.entries),
                Record::Entries(entries) => list_items(&entries.decode_entries()?),
                Record::Snapshot(snapshot) => {
                    ledger = Ledger::from_snapshot(Arc::clone(genesis), snapshot.ledger)?;
                    first_epoch = ledger.get_membership().get_epoch();
                    continue;
                }
                _ => continue,
            };
            for (time_ms, item) in items.iter().filter(|(_, item)| !matches!(item, Item::Batch(_))) {
                let mut execution = Execution::new(&ledger);
                execution.advance_time(*time_ms);
                _ = execution.apply_certified_item(item, &BatchRecords::default());
                let executed = execution.finish().ledger;
                ledger = executed.open_next_epoch().map_or(executed, |(next, _)| next);
            }
        }
        Ok(ledger.get_members().to_vec())
    }
}
