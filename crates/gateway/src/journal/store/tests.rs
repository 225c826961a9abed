use std::{collections::BTreeMap, fs, os::unix::fs::FileExt, path::Path};

use meridel_types::Hash;

use super::{merge::MergePlan, *};
use crate::journal::{database::DAMAGE_SETTINGS, keys::Table};

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

/// One table for each placement and each kind of search key.
const TABLES: [Table; 5] =
    [Table::Pending, Table::Finished, Table::Payments, Table::Settlements, Table::Requests];
const SMALL_LIMITS: Limits = Limits {
    memtable_bytes: 6000,
    small_memtable_bytes: 500,
    min_value_file_bytes: 1000,
    min_tombstone_count: 20,
    truncation_interval: std::time::Duration::from_secs(60),
    busy_commit_interval: std::time::Duration::from_millis(3),
};

/// Each four keys share their first 17 bytes, which end with a zero.
fn build_key(number: u32) -> Vec<u8> {
    let group = Hash::digest_value("key", &(number / 4)).0.map(|byte| byte | 1);
    TABLES[number as usize / 4 % TABLES.len()].build_key(&[&group[..15], &[0, number as u8 % 4]])
}

/// A process that has the store open.
struct Process {
    store: Store,
    connection: Connection,
}

impl Process {
    fn open(path: &Path) -> Result<Self> {
        let connection = Connection::open(path)?;
        connection.execute_batch(&format!("{DAMAGE_SETTINGS} PRAGMA synchronous = OFF"))?;
        Ok(Self { store: Store::new(Files::new(path), SMALL_LIMITS, Arc::new(|| ())), connection })
    }

    fn create(path: &Path) -> Self {
        let mut process = Self::open(path).unwrap();
        // Small pages give a small file interior, overflow and free pages.
        process.connection.execute_batch("PRAGMA page_size = 512; PRAGMA journal_mode = WAL; BEGIN").unwrap();
        process.store.create_tables(&process.connection, 0).unwrap();
        process.commit_transaction();
        process
    }

    fn begin_transaction(&mut self) -> Result<()> {
        self.connection.execute_batch("BEGIN IMMEDIATE")?;
        self.store.refresh(&self.connection)
    }

    fn commit_transaction(&mut self) {
        self.store.write_changes(&self.connection).unwrap();
        let unused = self.store.take_unused_files(true).unwrap();
        self.connection.execute_batch("COMMIT").unwrap();
        unused.into_iter().for_each(UnusedFiles::remove_files);
    }

    fn finish_jobs(&mut self) {
        while self.store.has_jobs() {
            self.store.finish_job(&self.connection, 0).unwrap();
            self.store.start_merges(u64::MAX).unwrap();
        }
    }

    fn set_value(&mut self, expected: &mut Map, key: Vec<u8>, value: Option<Vec<u8>>) {
        self.store.set_value(&self.connection, &key, value.as_deref()).unwrap();
        match value {
            Some(value) => expected.insert(key, value),
            None => expected.remove(&key),
        };
    }

    fn list_range(&mut self, start: &[u8], end: &[u8], limit: usize) -> Result<Map> {
        let mut records = Map::new();
        self.store.visit_range(&self.connection, start, end, |key, value| {
            assert!(records.last_key_value().is_none_or(|(last, _)| last.as_slice() < key));
            records.insert(key.into(), value.into());
            Ok(records.len() < limit)
        })?;
        Ok(records)
    }

    /// Fails if a read fails, and panics if one returns something other than `expected`.
    fn compare_key(&self, key: &[u8], expected: &Map) -> Result<()> {
        let value = self.store.find_value(&self.connection, key, |value| Ok(value.to_vec()));
        let result = value.map(|value| assert_eq!(value.as_ref(), expected.get(key)));
        let (prefix, mut records) = (&key[..17], Vec::new());
        self.store.visit_prefix(&self.connection, prefix, |key, value| {
            records.push((key.to_vec(), value.to_vec()));
            Ok(())
        })?;
        let range = expected.range(prefix.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        assert!(records.iter().map(|(key, value)| (key, value)).eq(range));
        result
    }

    fn compare_records(&mut self, key_count: u32, expected: &Map) -> Result<()> {
        // Every key is tried, so that an error for one cannot hide a wrong result for another.
        let results =
            Vec::from_iter((0..key_count).map(|number| self.compare_key(&build_key(number), expected)));
        let mut records = Map::new();
        for table in TABLES {
            records.extend(self.list_range(&[table as u8], &[table as u8 + 1], usize::MAX)?);
        }
        assert_eq!(&records, expected);
        results.into_iter().collect()
    }
}

#[test]
fn store_agrees_with_a_map_through_crashes_and_a_second_process() {
    const KEY_COUNT: u32 = 600;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let (mut processes, mut committed) =
        ([Process::create(&path), Process::open(&path).unwrap()], Map::new());
    let (mut max_level, mut max_value_file_count) = (0, 0);
    for round in 0..1500u32 {
        let [process_choice, end_choice, step_count, ..] = Hash::digest_value("round", &round).0;
        let (process, mut expected) = (&mut processes[usize::from(process_choice < 12)], committed.clone());
        if process_choice % 2 == 0 {
            process.store.prefetch(&process.connection);
        }
        process.begin_transaction().unwrap();
        process.store.install_runs(&process.connection).unwrap();
        process.store.start_merges(u64::MAX).unwrap();
        // Phases of deletions empty whole ranges and value files.
        let removal_limit = if round / 250 % 2 == 0 { 50 } else { 170 };
        for step in 0..step_count % 40 {
            let [choice, high, low, length, ..] = Hash::digest_value("step", &(round, step)).0;
            let key = build_key(u32::from(u16::from_le_bytes([low, high])) % KEY_COUNT);
            match choice {
                _ if choice < removal_limit => process.set_value(&mut expected, key, None),
                ..180 => {
                    process.set_value(&mut expected, key, Some(vec![choice ^ step; usize::from(length)]))
                }
                180..210 => process.compare_key(&key, &expected).unwrap(),
                _ => {
                    let (start, end) = (if length % 2 == 0 { &key[..1] } else { &key }, [key[0], length]);
                    let range =
                        expected.range(start.to_vec()..).take_while(|(key, _)| key[..] < end[..]).take(3);
                    assert!(process.list_range(start, &end, 3).unwrap().iter().eq(range), "round {round}");
                }
            }
        }
        match end_choice {
            ..8 => {
                // The old connection must end its transaction first.
                process.connection.execute_batch("ROLLBACK").unwrap();
                *process = Process::open(&path).unwrap();
                continue;
            }
            8..24 => process.compare_records(KEY_COUNT, &expected).unwrap(),
            24..40 => process.store.flush_small_memtable(&process.connection).unwrap(),
            40..80 => process.finish_jobs(),
            _ => {}
        }
        process.commit_transaction();
        committed = expected;
        for run in process.store.tree.runs.iter() {
            max_level = max_level.max(run.name.level);
            max_value_file_count = max_value_file_count.max(run.footer.value_files.len());
        }
    }
    assert!(
        max_level >= 2 && max_value_file_count > 2,
        "{max_level} levels, {max_value_file_count} value files"
    );
}

#[test]
fn only_the_first_search_for_an_absent_random_key_visits_the_runs() {
    let directory = tempfile::tempdir().unwrap();
    let (mut process, mut expected) = (Process::create(&directory.path().join("journal")), Map::new());
    let mut write_run = |process: &mut Process, keys: &[Vec<u8>]| {
        keys.iter().for_each(|key| process.set_value(&mut expected, key.clone(), Some(vec![1; 30])));
        process.store.start_flush(&process.connection).unwrap();
        process.store.finish_job(&process.connection, 0).unwrap();
    };
    // Returns whether the key has a value, and the number of runs that the search has visited.
    let search_key = |process: &Process, key: &[u8]| {
        run_set::VISITED_RUN_COUNT.set(0);
        let value = process.store.find_value(&process.connection, key, |_| Ok(())).unwrap();
        (value.is_some(), run_set::VISITED_RUN_COUNT.get())
    };
    let build_random_key = |byte| Table::Settlements.build_key(&[&[byte; 16]]);
    let build_ascending_key = |number: u8| Table::Pending.build_number_key(number.into(), &[]);
    process.begin_transaction().unwrap();
    for number in 1..=20 {
        write_run(&mut process, &[build_random_key(number), build_ascending_key(number)]);
    }
    let (absent_key, key_of_empty_table) = (build_random_key(0), Table::MinCheckSize.build_key(&[]));
    let keys = [&absent_key, &absent_key, &build_ascending_key(21), &key_of_empty_table];
    assert_eq!(keys.map(|key| search_key(&process, key)), [(false, 20), (false, 0), (false, 0), (false, 0)]);
    // The second run replaces the frozen memtable, so only a run has the keys.
    write_run(&mut process, &keys.map(Vec::clone));
    write_run(&mut process, &[build_random_key(21)]);
    assert_eq!(keys.map(|key| search_key(&process, key).0), [true; 4]);
}

#[test]
fn deleted_records_free_their_files() {
    const KEY_COUNT: u32 = 3000;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let (mut process, mut expected) = (Process::create(&path), Map::new());
    let mut update_keys = |is_kept: fn(u32) -> Option<bool>| {
        for number in 0..KEY_COUNT {
            let Some(is_kept) = is_kept(number) else { continue };
            process.begin_transaction().unwrap();
            let value = [0, 1, 2].map(|part| Hash::digest_value("value", &(number, part)).0);
            process.set_value(&mut expected, build_key(number), is_kept.then(|| value.concat()));
            process.finish_jobs();
            process.commit_transaction();
        }
        process.begin_transaction().unwrap();
        process.compare_records(KEY_COUNT, &expected).unwrap();
        process.commit_transaction();
        let entries = fs::read_dir(directory.path()).unwrap().map(Result::unwrap);
        let files = entries.filter(|entry| entry.file_name().len() > "journal-wal".len());
        files.map(|entry| entry.metadata().unwrap().len()).sum::<u64>()
    };
    let full_bytes = update_keys(|_| Some(true));
    // Most value files keep one record.
    let pruned_bytes = update_keys(|number| (number % 31 != 0).then_some(false));
    assert!(pruned_bytes < full_bytes / 5, "{pruned_bytes} of {full_bytes} bytes remain");
}

#[test]
fn pin_keeps_the_files_of_a_copy_until_it_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let (files, copy_files) = ["journal", "copy"].map(|name| Files::new(&directory.path().join(name))).into();
    let (mut process, mut expected) = (Process::create(files.get_database_path()), Map::new());
    let mut replace_values = |process: &mut Process, byte| {
        process.begin_transaction().unwrap();
        (0..300).for_each(|number| process.set_value(&mut expected, build_key(number), Some(vec![byte; 60])));
        process.finish_jobs();
        process.commit_transaction();
        expected.clone()
    };
    let (copied, pin) = (replace_values(&mut process, 0), files.pin_files().unwrap());
    process.connection.execute("VACUUM INTO ?", [copy_files.get_database_path().to_str()]).unwrap();
    (1..10).for_each(|byte| drop(replace_values(&mut process, byte)));
    let mut copy = Process::open(copy_files.get_database_path()).unwrap();
    super::copy_files(&copy.connection, &files, &copy_files).unwrap();
    copy.begin_transaction().unwrap();
    copy.compare_records(300, &copied).unwrap();

    let pinned_count = files.list_files().unwrap().len();
    drop(pin);
    process.begin_transaction().unwrap();
    process.commit_transaction();
    assert!(files.list_files().unwrap().len() < pinned_count / 2);
}

#[test]
fn a_flipped_bit_in_any_byte_gives_an_error_or_the_right_result() {
    const KEY_COUNT: u32 = 80;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let (mut process, mut expected) = (Process::create(&path), Map::new());
    for step in 0..4 * KEY_COUNT {
        let random = Hash::digest_value("step", &step).0;
        let value = random.repeat(if random[0] > 248 { 22 } else { usize::from(random[0] % 3) });
        process.begin_transaction().unwrap();
        process.set_value(
            &mut expected,
            build_key(u32::from(random[1]) % KEY_COUNT),
            (random[0] >= 60).then_some(value),
        );
        process.finish_jobs();
        process.commit_transaction();
    }
    let commit_count = process.store.get_commit_count();
    assert!(process.store.tree.runs.iter().any(|run| !run.footer.value_files.is_empty()));
    assert!(process.store.manifest.as_ref().unwrap().flushed_count < commit_count);
    // Without a write-ahead log, no read changes a file.
    process.connection.execute_batch("PRAGMA journal_mode = DELETE").unwrap();
    drop(process);

    let compare = || {
        let mut process = Process::open(&path)?;
        process.begin_transaction()?;
        // The journal compares the count with its commit counter.
        ensure!(process.store.get_commit_count() >= commit_count, "commits are lost");
        process.compare_records(KEY_COUNT, &expected)
    };
    compare().unwrap();
    for entry in fs::read_dir(directory.path()).unwrap().map(Result::unwrap) {
        let (original, mut error_count) = (fs::read(entry.path()).unwrap(), 0);
        let file = fs::File::options().write(true).open(entry.path()).unwrap();
        for (offset, &byte) in (0u64..).zip(&original) {
            let bit = 1 << (Hash::digest_value("bit", &offset).0[0] % 8);
            file.write_all_at(&[byte ^ bit], offset).unwrap();
            error_count += usize::from(compare().is_err());
            file.write_all_at(&[byte], offset).unwrap();
        }
        assert!(entry.path() != path || error_count > original.len() / 5, "{error_count} errors");
    }
}

#[test]
fn merge_takes_the_oldest_runs_of_a_level_or_all_that_have_many_tombstones() {
    // Each run has 100 entries. A negative level marks a run that is being merged.
    for (levels, tombstone_count, expected) in [
        (&[2i8, 1, 1][..], 0, None),
        (&[2, 1, 1, 1, 1], 0, Some((1..4, 2))),
        (&[-2, -2, -2, 1, 1, 1], 0, Some((3..6, 2))),
        (&[-1, -1, -1, 1, 1, 1], 0, None),
        (&[-2, -1, 1, 1, 1], 0, Some((2..5, 2))),
        (&[2, 1], 19, None),
        (&[2, 1], 20, Some((0..2, 2))),
        (&[-1, -1, -1, 1], 20, None),
    ] {
        let summarize = |&level: &i8| RunSummary {
            level: level.unsigned_abs(),
            entry_count: 100,
            tombstone_count,
            is_being_merged: level < 0,
        };
        let runs = Vec::from_iter(levels.iter().map(summarize));
        let expected = expected.map(|(inputs, level)| MergePlan { inputs, level });
        assert_eq!(select_merge(&runs, 1, |_| true), expected, "{levels:?}");
        assert_eq!(select_merge(&runs, 1, |_| false), None, "{levels:?}");
    }
}
