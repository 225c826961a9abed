//! The records that entries yield. A record is a byte string that starts with its table and its key.
//! Records with the same table and prefix are in the order of their positions.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_client::{Movement, get_unix_ms, list_movements};
use meridel_types::{
    BankId, Currency, Decision, Entry, EntryBody, Genesis, Hash, MotionAction, encode, merkle::Frontier,
};

pub(crate) type Record = Vec<u8>;

/// No key is longer.
pub(crate) const MAX_KEY_BYTES: usize = 16;
pub(crate) const POSITION_BYTES: usize = 6;
const KEY_HASH_BYTES: usize = 7;
/// How far a correct ledger time can be ahead of a correct local clock.
const MAX_TIME_LEAD_MS: u64 = 120_000;

#[derive(Clone, Copy)]
pub(crate) enum Table {
    /// A truncated hash of the identifier, and the position of an entry that may have it.
    Uetrs = 0,
    References = 1,
    BatchIds = 2,
    /// The currency, the position, a `u32` ordinal within the entry, and a [`StoredMovement`].
    Movements = 3,
    /// The start of a [`TimeRun`], a time, and the first position of that run with that time.
    Times = 4,
    /// The rest of a movement's key, and the start and the end of the segment, whose writer derives these records.
    Samples = 5,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredMovement {
    pub balance_before: i64,
    pub movement: Movement,
}

/// Entries whose times do not decrease. Each reset of ledger time starts another run.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TimeRun {
    pub start: u64,
    pub first_time_ms: u64,
    /// The time of the entry before `start`, or 0.
    pub previous_time_ms: u64,
}

/// All that is needed to continue after a prefix of the history.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexState {
    pub frontier: Frontier,
    /// The time of the last entry.
    pub time_ms: u64,
    /// The time from which entries are ahead, if the last one was ahead when it was indexed or precedes a reset.
    pub time_limit_ms: Option<u64>,
    pub time_runs: Vec<TimeRun>,
    pub balances: BTreeMap<Currency, i64>,
}

pub(crate) fn encode_position(position: u64) -> [u8; POSITION_BYTES] {
    *position.to_be_bytes().last_chunk().expect("a u64 has 8 bytes")
}

/// Returns the position at the end of a record.
pub(crate) fn decode_position(record: &[u8]) -> u64 {
    record[record.len() - POSITION_BYTES..].iter().fold(0, |position, byte| position << 8 | u64::from(*byte))
}

pub(crate) fn build_identifier_prefix(table: Table, identifier: &[u8]) -> Record {
    let mut prefix = Vec::with_capacity(MAX_KEY_BYTES);
    prefix.push(table as u8);
    prefix.extend(&Hash::digest_parts(&[identifier]).0[..KEY_HASH_BYTES]);
    prefix
}

pub(crate) fn build_movement_prefix(currency: Currency) -> Record {
    encode(&(Table::Movements as u8, currency))
}

pub(crate) fn build_time_prefix(run: TimeRun) -> Record {
    [&[Table::Times as u8][..], &encode_position(run.start)].concat()
}

impl IndexState {
    pub fn from_genesis(genesis: &Genesis, bank: BankId) -> Self {
        let accounts = genesis.accounts.iter().filter(|account| account.bank == bank);
        let balances = accounts.map(|account| (account.currency, account.balance)).collect();
        Self {
            frontier: Frontier::default(),
            time_ms: 0,
            time_limit_ms: None,
            time_runs: Vec::new(),
            balances,
        }
    }

    pub fn get_size(&self) -> u64 {
        self.frontier.get_size()
    }

    /// Equals [`meridel_client::Client::has_reopened_period`].
    pub fn has_reopened_period(&self, end_ms: u64, end_position: u64) -> bool {
        self.time_runs.iter().any(|run| run.start < end_position && run.previous_time_ms >= end_ms)
    }

    /// An entry from this time on is ahead of the local clock, was so when it was indexed, or precedes a reset.
    pub fn compute_time_limit_ms(&self) -> u64 {
        self.time_limit_ms.unwrap_or(u64::MAX).min(get_unix_ms() + MAX_TIME_LEAD_MS)
    }

    /// Appends `entries` with their leaf hashes, and returns their sorted records.
    pub fn apply_entries<'a>(
        &mut self,
        bank: BankId,
        entries: impl Iterator<Item = (&'a Entry, &'a Hash)>,
    ) -> Vec<Record> {
        let mut records = Vec::new();
        let clock_limit_ms = get_unix_ms() + MAX_TIME_LEAD_MS;
        for (entry, leaf_hash) in entries {
            if entry.time_ms != self.time_ms {
                self.time_limit_ms = (entry.time_ms >= clock_limit_ms).then_some(clock_limit_ms);
            }
            if let EntryBody::Motion { motion, decision: Decision::Applied { .. } } = &entry.body
                && let MotionAction::ResetTime { to_ms, .. } = motion.motion.action
            {
                self.time_limit_ms = Some(to_ms + 1);
            }
            records.extend(self.advance_time(entry.time_ms));
            self.add_identifiers(entry, &mut records);
            self.add_movements(bank, entry, &mut records);
            self.frontier.push(*leaf_hash);
        }
        records.sort_unstable();
        records.dedup();
        records
    }

    fn advance_time(&mut self, time_ms: u64) -> Option<Record> {
        let (position, previous_ms) = (self.get_size(), std::mem::replace(&mut self.time_ms, time_ms));
        if position == 0 || time_ms < previous_ms {
            self.time_runs.push(TimeRun {
                start: position,
                first_time_ms: time_ms,
                previous_time_ms: previous_ms,
            });
        } else if time_ms == previous_ms {
            return None;
        }
        let prefix = build_time_prefix(*self.time_runs.last()?);
        Some([&prefix[..], &time_ms.to_be_bytes(), &encode_position(position)].concat())
    }

    fn add_identifiers(&self, entry: &Entry, records: &mut Vec<Record>) {
        let mut add_identifier = |table, identifier: &[u8]| {
            let mut record = build_identifier_prefix(table, identifier);
            record.extend(encode_position(self.get_size()));
            records.push(record);
        };
        let batches = entry.as_batch().map(|batch| (&batch.batch_id, &batch.transfers[..]));
        let resolved = entry.get_resolved_transfers().iter();
        let resolved = resolved.map(|queued| (&queued.batch_id, std::slice::from_ref(&queued.transfer)));
        for (batch_id, transfers) in batches.into_iter().chain(resolved) {
            add_identifier(Table::BatchIds, batch_id.as_bytes());
            for transfer in transfers {
                transfer.uetr.iter().for_each(|uetr| add_identifier(Table::Uetrs, &uetr.0));
                transfer.reference.iter().for_each(|text| add_identifier(Table::References, text.as_bytes()));
            }
        }
    }

    fn add_movements(&mut self, bank: BankId, entry: &Entry, records: &mut Vec<Record>) {
        for (ordinal, movement) in std::iter::zip(0u32.., list_movements(bank, self.get_size(), entry)) {
            let balance = self.balances.entry(movement.currency).or_default();
            let balance_before = std::mem::replace(balance, balance.wrapping_add(movement.amount));
            let (prefix, position) =
                (build_movement_prefix(movement.currency), encode_position(movement.position));
            let value = encode(&StoredMovement { balance_before, movement });
            records.push([&prefix[..], &position, &ordinal.to_be_bytes(), &value].concat());
        }
    }
}
