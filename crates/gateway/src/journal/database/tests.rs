use std::{collections::BTreeMap, fs, os::unix::fs::FileExt, time::Instant};

use meridel_types::{Hash, encode};
use rusqlite::{Connection, ffi};
use tokio::task::JoinSet;

use super::*;
use crate::journal::{keys::Table, legacy_records, records::Encoded};

const SMALL_LIMITS: Limits = Limits {
    memtable_bytes: 20_000,
    small_memtable_bytes: 1000,
    min_value_file_bytes: 1000,
    min_tombstone_count: 20,
    truncation_interval: std::time::Duration::from_secs(60),
    busy_commit_interval: std::time::Duration::from_millis(3),
};

fn open_database(path: &Path, lock: Option<&GatewayLock>) -> (Database, DatabaseExit) {
    Database::open(path, 5, lock, SMALL_LIMITS, |_, _| Ok(())).unwrap()
}

async fn close_database((database, exit): (Database, DatabaseExit)) {
    drop(database);
    exit.await.unwrap().unwrap();
}

/// Adds a record under the next number, and returns that. It fails if the record before it is missing.
fn append_record(records: Records) -> Result<u64> {
    let build_key = |number: u64| Table::Settlements.build_key(&[&Hash::digest_value("key", &number).0]);
    let number = records.find_value(&Table::NextSequence.build_key(&[]))?.unwrap_or(0u64);
    anyhow::ensure!(number == 0 || records.find_value(&build_key(number / 2))? == Some([number / 2; 8]));
    records.put_value(&build_key(number), &[number; 8])?;
    records.put_value(&Table::NextSequence.build_key(&[]), &(number + 1)).map(|()| number)
}

fn count_runs(directory: &Path) -> usize {
    let names = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter(|name| name.to_str().unwrap().contains("-run-")).count()
}

#[tokio::test]
async fn backup_is_still_known_as_one_after_a_failed_opening() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal.sqlite");
    close_database(open_database(&path, None)).await;
    Connection::open(&path).unwrap().pragma_update(None, "journal_mode", "delete").unwrap();
    let mut marks = Vec::new();
    for fails in [true, false, false] {
        let opened = Database::open(&path, 5, None, SMALL_LIMITS, |_, stored| {
            marks.push(stored.is_backup);
            anyhow::ensure!(!fails);
            Ok(())
        });
        if let Ok(opened) = opened {
            close_database(opened).await;
        }
    }
    assert_eq!(marks, [true, true, false]);
}

#[test]
fn full_disk_gets_no_advice_to_discard_the_journal() {
    let build_error = |code| anyhow::Error::from(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None));
    for (error, expected) in [
        (build_error(ffi::SQLITE_FULL), false),
        (anyhow::Error::from(std::io::Error::from(std::io::ErrorKind::StorageFull)), false),
        // EMFILE
        (std::io::Error::from_raw_os_error(24).into(), false),
        (std::io::Error::from(std::io::ErrorKind::NotFound).into(), true),
        (build_error(ffi::SQLITE_CORRUPT), true),
    ] {
        let message = describe_failure(Path::new("journal"), error.context("cannot write")).to_string();
        assert_eq!(message.contains(RECOVERY_STEP), expected, "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn command_gets_its_turn_beside_a_gateway_that_is_never_idle() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal.sqlite");
    let lock = GatewayLock::acquire(&path).unwrap();
    let ((gateway, exit), (stop_sender, stop)) =
        (open_database(&path, Some(&lock)), tokio::sync::watch::channel(false));
    let (order_sender, order) = mpsc::channel();
    let start_sender = |_| {
        let (gateway, stop, order_sender) = (gateway.clone(), stop.clone(), order_sender.clone());
        async move {
            while !*stop.borrow() {
                let order_sender = order_sender.clone();
                gateway
                    .run_with_callback(append_record, move |number| order_sender.send(number).unwrap())
                    .await
                    .unwrap();
            }
        }
    };
    let (senders, mut numbers) = (JoinSet::from_iter((0..64).map(start_sender)), Vec::new());
    for _ in 0..3 {
        let command = open_database(&path, None);
        numbers.push(command.0.run_operation(append_record).await.unwrap());
        close_database(command).await;
    }
    stop_sender.send_replace(true);
    senders.join_all().await;
    close_database((gateway, exit)).await;
    let own_numbers = Vec::from_iter(order.try_iter());
    assert!(own_numbers.is_sorted(), "the callbacks ran out of order");
    numbers.extend(own_numbers);
    numbers.sort_unstable();
    assert!(numbers.iter().copied().eq(0..numbers.len() as u64));
    assert_eq!(
        open_database(&path, Some(&lock)).0.run_operation(append_record).await.unwrap(),
        numbers.len() as u64
    );
}

#[tokio::test]
async fn commands_without_a_gateway_bound_the_log_and_the_number_of_runs() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal.sqlite");
    for _ in 0..27 {
        let command = open_database(&path, None);
        command
            .0
            .run_operation(|records| (0..20).try_for_each(|_| append_record(records).map(drop)))
            .await
            .unwrap();
        close_database(command).await;
    }
    let query = "SELECT sum(length(block)) FROM log";
    let log_bytes: i64 = Connection::open(&path).unwrap().query_row(query, [], |row| row.get(0)).unwrap();
    assert!(log_bytes < 1000 && count_runs(directory.path()) == 1, "{log_bytes} bytes");
}

#[tokio::test]
async fn failed_operation_completes_nothing_of_its_group() {
    let directory = tempfile::tempdir().unwrap();
    let (path, start) = (directory.path().join("journal.sqlite"), Instant::now());
    let (database, exit) = open_database(&path, None);
    database.run_operation(append_record).await.unwrap();
    let fail = |records: Records| {
        (0..1000)
            .try_for_each(|_| append_record(records).map(drop))
            .and(Err::<(), _>(anyhow::anyhow!("test")))
    };
    assert!(database.run_operation(fail).await.is_err() && exit.await.unwrap().is_err());
    assert_eq!(open_database(&path, None).0.run_operation(append_record).await.unwrap(), 1);
    assert!(start.elapsed() < LOCK_TIMEOUT, "the failed database has kept a lock");
}

#[tokio::test]
async fn only_a_large_group_delays_the_next_commit() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal.sqlite");
    let limits = Limits { busy_commit_interval: Duration::from_secs(3600), ..Limits::default() };
    let (database, exit) = Database::open(&path, 5, None, limits, |_, _| Ok(())).unwrap();
    let counter = CommitCounter::open(&path).unwrap();
    // Each would wait for an hour if a small group delayed the next.
    for _ in 0..3 {
        database.run_operation(append_record).await.unwrap();
    }
    // The first operation holds the worker until the others are queued.
    let (release_sender, release) = mpsc::channel();
    drop(database.run_operation(move |_| Ok(release.recv()?)));
    let mut large_group = Vec::from_iter(
        (1..worker::LARGE_GROUP_OPERATION_COUNT).map(|_| database.run_operation(append_record)),
    );
    release_sender.send(()).unwrap();
    large_group.pop().unwrap().await.unwrap();
    let count = counter.read_count().unwrap();
    for _ in 0..100 {
        database.run_before_sync(append_record).await.unwrap();
    }
    assert_eq!(counter.read_count().unwrap(), count);
    // The log is far below `small_memtable_bytes`, so closing commits nothing else.
    close_database((database, exit)).await;
    assert_eq!(counter.read_count().unwrap(), count + 1);
}

const LOG_COMMIT_COUNT: u64 = 10;

async fn create_journal_with_log(path: &Path) -> (Database, DatabaseExit) {
    let opened = open_database(path, None);
    for _ in 0..LOG_COMMIT_COUNT {
        opened.0.run_operation(append_record).await.unwrap();
    }
    opened
}

/// After a power loss, a truncated or deleted log may return with foreign data in any of its blocks.
async fn assert_damaged_log_loses_no_commit(path: &Path, log_path: &Path) {
    const BLOCK_BYTES: usize = 4096;
    let log = fs::read(log_path).unwrap();
    assert!(log.len() > LOG_COMMIT_COUNT as usize * BLOCK_BYTES);
    for (index, _) in log.chunks(BLOCK_BYTES).enumerate() {
        let (directory, mut damaged) = (tempfile::tempdir().unwrap(), log.clone());
        let copy_path = directory.path().join("journal.sqlite");
        for entry in fs::read_dir(path.parent().unwrap()).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
        }
        damaged.chunks_mut(BLOCK_BYTES).nth(index).unwrap().fill(0x55);
        fs::write(copy_path.with_extension("sqlite-wal"), damaged).unwrap();
        let copy = open_database(&copy_path, None);
        assert_eq!(copy.0.run_operation(append_record).await.unwrap(), LOG_COMMIT_COUNT, "block {index}");
        close_database(copy).await;
    }
}

#[tokio::test]
async fn log_that_returns_damaged_after_its_truncation_loses_no_commit() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal.sqlite");
    let opened = create_journal_with_log(&path).await;
    assert!(checkpoints::restart_log(&Connection::open(&path).unwrap()).unwrap());
    assert_damaged_log_loses_no_commit(&path, &path.with_extension("sqlite-wal")).await;
    close_database(opened).await;
}

#[tokio::test]
async fn log_that_returns_damaged_after_a_command_has_deleted_it_loses_no_commit() {
    let directory = tempfile::tempdir().unwrap();
    let (path, link_path) = (directory.path().join("journal.sqlite"), directory.path().join("link"));
    let opened = create_journal_with_log(&path).await;
    fs::hard_link(path.with_extension("sqlite-wal"), &link_path).unwrap();
    close_database(opened).await;
    assert_damaged_log_loses_no_commit(&path, &link_path).await;
}

#[tokio::test]
async fn process_that_ends_with_an_error_keeps_the_log() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal.sqlite");
    let (database, exit) = create_journal_with_log(&path).await;
    let log_path = path.with_extension("sqlite-wal");
    let log = fs::read(&log_path).unwrap();
    let fail = |_: Records| Err::<(), _>(std::io::Error::from(std::io::ErrorKind::StorageFull).into());
    assert!(database.run_operation(fail).await.is_err());
    assert!(exit.await.unwrap().is_err());
    assert!(fs::read(&log_path).is_ok_and(|kept| kept.starts_with(&log)), "after a failed operation");
    assert!(Database::open(&path, 5, None, SMALL_LIMITS, |records, _| fail(records)).is_err());
    assert!(fs::read(&log_path).is_ok_and(|kept| kept.starts_with(&log)), "after a failed start");
    let reopened = open_database(&path, None);
    assert_eq!(reopened.0.run_operation(append_record).await.unwrap(), LOG_COMMIT_COUNT);
    close_database(reopened).await;
    assert!(!log_path.exists());
}

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

/// Writes a journal of version 4, and returns its records.
fn create_legacy_journal(path: &Path) -> Map {
    let connection = Connection::open(path).unwrap();
    connection.execute_batch("PRAGMA page_size = 512; PRAGMA user_version = 4; BEGIN").unwrap();
    legacy_records::create_tables(&connection);
    legacy_records::put_value(&connection, &Table::CommitCount.build_key(&[]), &encode(&7u64)).unwrap();
    let build_record = |number: u8| {
        let random = Hash::digest_value("record", &number).0;
        (
            [Table::Finished, Table::Settlements][usize::from(number % 2)].build_key(&[&random[..20]]),
            random[..usize::from(number % 32)].to_vec(),
        )
    };
    let records = Map::from_iter((0..60).map(build_record));
    records.iter().for_each(|(key, value)| legacy_records::put_value(&connection, key, value).unwrap());
    connection.execute_batch("COMMIT").unwrap();
    CommitCounter::open(path).unwrap().write_count(7).unwrap();
    records
}

/// Converts the journal up to its commit, and returns the records that it would have.
fn try_conversion(path: &Path) -> Option<Map> {
    let mut converted = None;
    let read_records = |records: Records, _| {
        let mut map = Map::new();
        for table in 1..=u8::MAX {
            map.extend(
                records
                    .list_prefix::<Encoded>(&[table])?
                    .into_iter()
                    .map(|(key, value)| (key, encode(&value))),
            );
        }
        converted = Some(map);
        Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into())
    };
    assert!(Database::open(path, 5, None, SMALL_LIMITS, read_records).is_err());
    converted
}

#[tokio::test]
async fn failed_conversion_leaves_the_old_journal_and_no_other_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal.sqlite");
    let expected = create_legacy_journal(&path);
    // A process that is killed leaves its run.
    fs::write(directory.path().join("journal.sqlite-run-0000000000000001"), "partial").unwrap();
    for _ in 0..2 {
        assert_eq!(try_conversion(&path).as_ref(), Some(&expected));
        assert_eq!(count_runs(directory.path()), 0);
    }
    close_database(open_database(&path, None)).await;
    assert!(!legacy_records::exists(&Connection::open(&path).unwrap()).unwrap());
    assert_eq!((try_conversion(&path), count_runs(directory.path())), (Some(expected), 1));
}

#[test]
fn a_flipped_bit_in_an_old_journal_fails_its_conversion_or_changes_no_record() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal.sqlite");
    let (expected, original) = (create_legacy_journal(&path), fs::read(&path).unwrap());
    let (offsets, mut error_count) = ((0..original.len()).step_by(23), 0);
    for offset in offsets.clone() {
        fs::write(&path, &original).unwrap();
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[original[offset] ^ 1 << (offset % 8)], offset as u64).unwrap();
        match try_conversion(&path) {
            Some(converted) => assert_eq!(converted, expected, "offset {offset}"),
            None => error_count += 1,
        }
    }
    assert!(error_count > offsets.len() / 5, "{error_count} errors");
}

#[tokio::test]
async fn deleted_request_leaves_every_file_while_idle_and_at_a_stop() {
    const NAME: &str = "Private Customer";
    for truncation_interval in [Duration::from_millis(100), Duration::from_secs(3600)] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal.sqlite");
        let (lock, limits) =
            (GatewayLock::acquire(&path).unwrap(), Limits { truncation_interval, ..SMALL_LIMITS });
        let opened = Database::open(&path, 5, Some(&lock), limits, |_, _| Ok(())).unwrap();
        // Another connection keeps SQLite from deleting the log at the stop.
        let other = open_database(&path, None);
        let has_name = || {
            // No child process may search: until its `exec`, it would hold the file locks of concurrent tests.
            let paths = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
            let mut contents = paths.filter_map(|path| fs::read(path).ok());
            contents.any(|content| content.windows(NAME.len()).any(|window| window == NAME.as_bytes()))
        };
        let build_key = || Table::Requests.build_number_key(1, &[]);
        opened.0.run_operation(move |records| records.put_value(&build_key(), &NAME)).await.unwrap();
        assert!(has_name());
        opened.0.run_operation(move |records| records.remove_key(&build_key())).await.unwrap();
        let deadline = Instant::now() + Duration::from_secs(30);
        while truncation_interval.as_secs() == 0 && has_name() {
            assert!(Instant::now() < deadline, "the idle journal has the name");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        close_database(opened).await;
        assert!(!has_name());
        close_database(other).await;
    }
}
