//! A table that is derived from the duplicate window must give each batch the entry that the whole history gives it.

mod support;

use std::{collections::HashMap, convert::Infallible};

use meridel_ledger::{BatchIndex, Execution, Ledger};
use meridel_types::*;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use support::Fixture;

const BATCH_IDS: [&str; 6] = ["42", "042", "42.0", "7", "07", "A"];

#[derive(Default)]
struct DerivedTable {
    records: HashMap<BatchKey, BatchRecord>,
    uetr_end_days: HashMap<(BankId, Uetr), u32>,
}

impl DerivedTable {
    /// Derives the table as a rebuild does. `entries` is the whole history of `ledger`.
    fn from_window(ledger: &Ledger, entries: &[Entry]) -> Self {
        let mut table = Self::default();
        let Some(last_entry) = entries.last() else { return table };
        let window = ledger.get_duplicate_window(last_entry.time_ms);
        let first_position = window
            .start_range
            .clone()
            .find(|position| entries[*position as usize].time_ms >= window.start_ms);
        for (position, entry) in std::iter::zip(0.., entries).skip(first_position.unwrap() as usize) {
            let previous = entry.as_batch().and_then(|batch| table.records.get(&batch.get_id_key()).copied());
            table.records.extend(derive_index_updates(entry, position, previous).into_iter().flatten());
            table.records.extend(derive_transaction_records(entry, position));
            for key in list_settled_uetrs(entry) {
                let end_day = table.uetr_end_days.entry(key).or_default();
                *end_day = compute_uetr_end_day(entry.time_ms).max(*end_day);
            }
        }
        table
    }
}

impl BatchIndex for DerivedTable {
    type Error = Infallible;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, Infallible> {
        Ok(self.records.get(key).copied())
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, Infallible> {
        let is_live = |end_day: &u32| time_ms / DAY_MS < u64::from(*end_day);
        Ok(uetrs.iter().map(|uetr| self.uetr_end_days.get(&(debtor, *uetr)).is_some_and(is_live)).collect())
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        vec![false; batches.len()]
    }
}

fn generate_batch(fixture: &Fixture, rng: &mut StdRng) -> Batch {
    let payment = (1, rng.random_range(1..1000), rng.random_range(0..4));
    let batch = fixture.build_batch(0, BATCH_IDS.choose(rng).unwrap(), &[payment]);
    let ledger_size = rng.random_range(0..=fixture.ledger.get_size());
    let digests = vec![Some(TransactionDigest([rng.random_range(0..3); 16]))];
    let transaction_ids = TransactionIds { value_date: batch.date, digests, stated_times: None };
    let predecessor = BATCH_IDS.choose(rng).unwrap().to_string();
    Batch {
        date: Date::from_unix_ms(fixture.time_ms + DAY_MS - rng.random_range(0..7) * DAY_MS),
        history_check: rng.random_bool(0.7).then_some(HistoryCheck { ledger_size, date: batch.date }),
        signer: rng
            .random_bool(0.7)
            .then(|| BatchSigner { id: rng.random_range(0..2), requires_streak: false }),
        transaction_ids: rng.random_bool(0.3).then_some(transaction_ids),
        predecessor: rng.random_bool(0.1).then_some(predecessor),
        ..batch
    }
}

/// Executes `item` with both tables, and appends its entry to `entries` if it is valid.
fn apply_item(fixture: &mut Fixture, entries: &mut Vec<Entry>, item: Item, seed: u64) {
    let mut execution = Execution::new(&fixture.ledger);
    execution.advance_time(fixture.time_ms);
    let Ok(derived_verdict) =
        execution.apply_item(&item, &DerivedTable::from_window(&fixture.ledger, entries));
    let (derived_entry, verdict) = (execution.finish().entries.pop(), fixture.apply_item(item));
    assert!(
        derived_entry.as_ref().map(|executed| &executed.entry.body) == verdict.as_ref().ok(),
        "seed {seed}: the tables disagree at position {}: {derived_verdict:?} and {verdict:?}",
        entries.len()
    );
    entries.extend(derived_entry.map(|executed| executed.entry));
}

#[test]
fn random_batches_get_one_entry_from_a_derived_table_and_from_a_whole_one() {
    for seed in 0..40 {
        let (mut fixture, mut rng) = (Fixture::new(4, 1), StdRng::seed_from_u64(seed));
        let (mut entries, mut batches) = (Vec::new(), Vec::new());
        for _ in 0..300 {
            match rng.random_range(0..100) {
                0 => {
                    let (from_ms, to_ms) =
                        (fixture.time_ms, fixture.time_ms - rng.random_range(1..20) * DAY_MS);
                    let motion = fixture.build_motion(MotionAction::ResetTime { from_ms, to_ms });
                    apply_item(&mut fixture, &mut entries, motion, seed);
                    if fixture.ledger.is_closing() {
                        fixture.cross_boundary();
                        fixture.time_ms = to_ms;
                    }
                }
                1..20 => fixture.time_ms += rng.random_range(0..3 * DAY_MS),
                roll => {
                    let retry = batches.choose(&mut rng).filter(|_| roll < 35).cloned();
                    let key = &fixture.consortium.secrets[0].payment_key;
                    let batch = retry.unwrap_or_else(|| generate_batch(&fixture, &mut rng).sign(key));
                    batches.push(batch.clone());
                    apply_item(&mut fixture, &mut entries, Item::Batch(batch), seed);
                }
            }
        }
        assert!(entries.len() > 30, "seed {seed} has only {} entries", entries.len());
    }
}
