//! An experiment: the journal's records in fjall, for `time_journal` with `MERIDEL_JOURNAL_FJALL=1`.
//!
//! It is off because only one process can open it, and nothing converts or backs it up. See journal/gateway-store.md.
//! fjall filters only whole keys, so the records that share a searched prefix are one value.

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use meridel_types::{decode, encode};

use super::keys::Table;

type Group = BTreeMap<Vec<u8>, Vec<u8>>;

pub(super) struct FjallStore {
    database: Database,
    /// By table.
    keyspaces: Vec<Option<Keyspace>>,
    changes: BTreeMap<Vec<u8>, Group>,
}

/// Returns `None` for a table that is read in ranges.
fn find_group_length(key: &[u8]) -> Option<usize> {
    let is_any = |tables: &[Table]| tables.iter().any(|&table| table as u8 == key[0]);
    if is_any(&[Table::Payments, Table::Results, Table::Batches, Table::ClaimedBatches]) {
        key.iter().position(|&byte| byte == 0).map(|index| index + 1)
    } else if is_any(&[Table::ClaimedTransfers, Table::Transactions]) {
        Some(18)
    } else {
        is_any(&[Table::Settlements]).then_some(17)
    }
}

fn get_group_key(key: &[u8]) -> &[u8] {
    &key[..find_group_length(key).unwrap_or(key.len())]
}

impl FjallStore {
    pub fn open(path: &Path) -> Result<Self> {
        let database = Database::builder(path).cache_size(256 << 20).worker_threads(3).open()?;
        Ok(Self { database, keyspaces: vec![None; 256], changes: BTreeMap::new() })
    }

    fn open_keyspace(&mut self, table: u8) -> Result<Keyspace> {
        if self.keyspaces[table as usize].is_none() {
            let is_large = [Table::Payments as u8, Table::Results as u8].contains(&table);
            let separation = is_large.then(|| KvSeparationOptions::default().separation_threshold(256));
            let build_options = || KeyspaceCreateOptions::default().with_kv_separation(separation);
            self.keyspaces[table as usize] =
                Some(self.database.keyspace(&format!("t{table}"), build_options)?);
        }
        Ok(self.keyspaces[table as usize].clone().expect("it was just opened"))
    }

    fn read_group(&mut self, group_key: &[u8]) -> Result<Group> {
        if let Some(group) = self.changes.get(group_key) {
            return Ok(group.clone());
        }
        let stored = self.open_keyspace(group_key[0])?.get(group_key)?;
        Ok(stored.map(|bytes| decode(&bytes)).transpose()?.unwrap_or_default())
    }

    pub fn find_value(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let group_key = get_group_key(key);
        Ok(self.read_group(group_key)?.remove(&key[group_key.len()..]))
    }

    pub fn set_value(&mut self, key: &[u8], value: Option<Vec<u8>>) -> Result<()> {
        let (group_key, suffix) = key.split_at(get_group_key(key).len());
        let is_blind = suffix.is_empty() && value.is_some();
        let mut group = if is_blind { Group::new() } else { self.read_group(group_key)? };
        let has_changed = match value {
            Some(value) => group.insert(suffix.into(), value.clone()) != Some(value),
            None => group.remove(suffix).is_some(),
        };
        self.changes.extend(has_changed.then(|| (group_key.into(), group)));
        Ok(())
    }

    /// A range covers one table, and does not show the changes of the open transaction.
    pub fn list_records(
        &mut self,
        start: &[u8],
        is_included: impl Fn(&[u8], usize) -> bool,
    ) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let (mut records, keyspace) = (Vec::new(), self.open_keyspace(start[0])?);
        let mut add_group = |group_key: &[u8], group: Group| {
            for (suffix, value) in group {
                let key = [group_key, &suffix].concat();
                if key.as_slice() >= start && is_included(&key, records.len()) {
                    records.push((key, value));
                }
            }
            is_included(group_key, records.len())
        };
        match find_group_length(start).filter(|&length| length <= start.len()) {
            Some(length) => _ = add_group(&start[..length], self.read_group(&start[..length])?),
            None => {
                for guard in keyspace.range(start..) {
                    let (key, value) = guard.into_inner()?;
                    if !add_group(&key, decode(&value)?) {
                        break;
                    }
                }
            }
        }
        Ok(records)
    }

    pub fn commit_changes(&mut self) -> Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (key, group) in std::mem::take(&mut self.changes) {
            let keyspace = self.open_keyspace(key[0])?;
            if group.is_empty() {
                batch.remove(&keyspace, key)
            } else {
                batch.insert(&keyspace, key, encode(&group))
            }
        }
        if batch.is_empty() { Ok(()) } else { Ok(batch.commit()?) }
    }
}
