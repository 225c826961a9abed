//! The store on the real file system, with a second process.

use std::{
    io::{BufRead, BufReader, Lines},
    path::Path,
    process::{Child, ChildStdout, Command, Stdio},
    sync::mpsc,
    time::{Duration, Instant},
};

use meridel_replica::{Checkpoint, History, Recovered, StoreError, TableReader, WriteAheadLog};
use meridel_storage::{DiskStore, StoreOptions, create_backup, restore_backup, verify_store};
use meridel_types::{
    BankId, BatchResult, Entry, EntryBody, ExecutedEntry, Hash, Signature, SignedBatch,
    merkle::{Frontier, ProofSource},
    testing::{TEST_TIME_MS, TestConsortium},
};

const CHAIN_ID: Hash = Hash([1; 32]);
const DIRECTORY_VARIABLE: &str = "MERIDEL_STORAGE_WRITER_DIRECTORY";
const ENTRIES_PER_BLOCK: u64 = 8;

fn get_bank() -> BankId {
    BankId::from_devnet_index(0)
}

fn open_store(directory: &Path) -> Result<(DiskStore, Recovered), StoreError> {
    DiskStore::open(directory, CHAIN_ID, get_bank(), StoreOptions::default(), drop)
}

fn build_record(height: u64) -> Vec<u8> {
    height.to_le_bytes().repeat(1 + (height * 7919 % 20_000) as usize)
}

fn build_entries(consortium: &TestConsortium, height: u64) -> Vec<ExecutedEntry> {
    let build_entry = |position: u64| {
        let batch = consortium.build_batch(0, &position.to_string(), &[(1, position + 1); 30]);
        let body = EntryBody::Batch {
            batch: SignedBatch::new(batch, Signature([0; 64])),
            result: BatchResult::Expired,
        };
        ExecutedEntry::new(Entry { epoch: 0, time_ms: TEST_TIME_MS, body }, position, None)
    };
    (height * ENTRIES_PER_BLOCK..(height + 1) * ENTRIES_PER_BLOCK).map(build_entry).collect()
}

fn get_checkpoint_height(recovered: &Recovered) -> u64 {
    recovered.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.ledger_size / ENTRIES_PER_BLOCK)
}

/// The child process of the other tests. It prints the number of blocks whenever they are synced.
#[test]
#[ignore = "runs as a child process"]
fn run_writer() {
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) else { return };
    let (sender, receiver) = mpsc::channel();
    let options = StoreOptions { checkpoint_interval_bytes: 2 << 20, ..StoreOptions::default() };
    let (mut store, recovered) =
        DiskStore::open(directory, CHAIN_ID, get_bank(), options, move |result| drop(sender.send(result)))
            .unwrap();
    let (consortium, start) = (TestConsortium::new(4, 1), get_checkpoint_height(&recovered));
    let deadline = Instant::now() + Duration::from_secs(120);
    for height in (start..).take_while(|_| Instant::now() < deadline) {
        store.append_entries(&build_entries(&consortium, height)).unwrap();
        if height < start + recovered.records.len() as u64 {
            continue;
        }
        store.append_record(build_record(height)).unwrap();
        let id = store.request_sync().unwrap();
        if store.is_checkpoint_due() {
            let ledger_size = (height + 1) * ENTRIES_PER_BLOCK;
            store.write_checkpoint(Checkpoint { ledger_size, epoch: 0, state: Vec::new() }).unwrap();
        }
        assert_eq!(receiver.recv().unwrap().unwrap(), id);
        println!("\nsynced {}", height + 1);
    }
}

struct Writer {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Writer {
    fn spawn(directory: &Path) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(["run_writer", "--exact", "--ignored", "--nocapture"])
            .env(DIRECTORY_VARIABLE, directory);
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    /// Returns the next number of synced blocks, or `None` after the process has ended.
    fn read_synced_count(&mut self) -> Option<u64> {
        self.lines.find_map(|line| line.unwrap().strip_prefix("synced ")?.parse().ok())
    }

    fn wait_for_blocks(&mut self, count: usize) -> u64 {
        (0..count).map(|_| self.read_synced_count().expect("the writer has stopped")).last().unwrap()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

/// Checks that the store has at least `synced_count` blocks, all correct. Returns `has_lost_data`.
fn check_blocks(directory: &Path, synced_count: u64) -> bool {
    let (store, recovered) = open_store(directory).unwrap();
    let (consortium, start) = (TestConsortium::new(4, 1), get_checkpoint_height(&recovered));
    assert!(start + recovered.records.len() as u64 >= synced_count);
    assert!((start..).zip(&recovered.records).all(|(height, record)| *record == build_record(height)));
    let mut frontier = Frontier::default();
    for height in 0..start + 3 {
        for (position, entry) in (height * ENTRIES_PER_BLOCK..).zip(build_entries(&consortium, height)) {
            let (key, record) = entry.index_updates[0].unwrap();
            assert_eq!(store.find_batch_record(&key).unwrap(), (height < start).then_some(record));
            if height < start {
                frontier.push(entry.leaf_hash);
                assert_eq!(store.read_entries(position, position + 1, 0).unwrap(), [entry.entry]);
            }
        }
    }
    assert_eq!(store.build_frontier(frontier.get_size()).unwrap(), frontier);
    recovered.has_lost_data
}

fn create_store() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    DiskStore::create(directory.path(), CHAIN_ID, get_bank()).unwrap();
    directory
}

#[test]
fn repeated_sigkill_loses_no_synced_block() {
    let directory = create_store();
    for round in 0..16 {
        let mut writer = Writer::spawn(directory.path());
        // Some rounds kill the writer during its recovery.
        let mut synced_count = if round % 4 == 3 { 0 } else { writer.wait_for_blocks(1 + round * 3) };
        std::thread::sleep(Duration::from_micros(round as u64 * 700));
        writer.child.kill().unwrap();
        while let Some(count) = writer.read_synced_count() {
            synced_count = count;
        }
        drop(writer);
        assert!(!check_blocks(directory.path(), synced_count));
    }
}

#[test]
fn a_second_process_is_refused_until_the_first_has_died() {
    let directory = create_store();
    let mut writer = Writer::spawn(directory.path());
    writer.wait_for_blocks(1);
    assert!(open_store(directory.path()).err().unwrap().to_string().contains("in use by another process"));
    assert!(DiskStore::create(directory.path(), CHAIN_ID, get_bank()).is_err());
    let synced_count = writer.wait_for_blocks(2);
    drop(writer);
    assert!(!check_blocks(directory.path(), synced_count));
}

#[test]
fn backup_and_verification_run_beside_a_writing_process() {
    let (directory, options) = (create_store(), StoreOptions::default());
    let mut writer = Writer::spawn(directory.path());
    for _ in 0..4 {
        let synced_count = writer.wait_for_blocks(30);
        assert_eq!(
            verify_store(directory.path(), &options, |_, _| ()).unwrap().problems,
            Vec::<String>::new()
        );
        let (output, mut progress) = (tempfile::tempdir().unwrap(), (0, 1));
        let summary =
            create_backup(directory.path(), output.path(), &options, |done, total| progress = (done, total))
                .unwrap();
        assert_eq!(progress.0, progress.1);
        let verification = verify_store(output.path(), &options, |_, _| ()).unwrap();
        assert_eq!(
            (verification.summary.ledger_root, verification.problems),
            (summary.ledger_root, Vec::new())
        );
        assert!(check_blocks(output.path(), synced_count));
    }
}

#[test]
fn another_chain_or_bank_is_refused() {
    let directory = create_store();
    for (chain_id, bank) in [(Hash([2; 32]), get_bank()), (CHAIN_ID, BankId::from_devnet_index(1))] {
        let error =
            DiskStore::open(directory.path(), chain_id, bank, StoreOptions::default(), drop).err().unwrap();
        assert!(
            error.to_string().contains(&format!("belongs to bank B001ZZT0 on chain {CHAIN_ID}")),
            "{error}"
        );
    }
    assert!(
        DiskStore::create(directory.path(), CHAIN_ID, get_bank())
            .unwrap_err()
            .to_string()
            .contains("already holds a store")
    );
    assert!(!open_store(directory.path()).unwrap().1.has_lost_data);
}

#[test]
fn a_missing_or_empty_directory_has_lost_data_and_holds_nothing_to_verify() {
    let (parent, empty) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    for directory in [&parent.path().join("a/b"), empty.path()] {
        assert!(
            verify_store(directory, &StoreOptions::default(), |_, _| ())
                .unwrap_err()
                .to_string()
                .contains("holds no store")
        );
        for _ in 0..2 {
            assert!(open_store(directory).unwrap().1.has_lost_data);
        }
    }
}

#[test]
fn a_record_of_the_largest_size_is_recovered() {
    let (directory, record) = (create_store(), vec![5; 16 << 20]);
    open_store(directory.path()).unwrap().0.append_record(record.clone()).unwrap();
    assert!(open_store(directory.path()).unwrap().1.records == [record]);
}

#[test]
fn a_checkpoint_interval_out_of_range_is_refused() {
    let directory = create_store();
    for checkpoint_interval_bytes in [0, u64::MAX] {
        let options = StoreOptions { checkpoint_interval_bytes, ..StoreOptions::default() };
        let error = DiskStore::open(directory.path(), CHAIN_ID, get_bank(), options, drop).err().unwrap();
        assert!(error.to_string().ends_with("expected 4096 to 1073741824"), "{error}");
    }
}

#[test]
fn a_store_whose_directory_is_moved_writes_nothing_to_a_restored_one() {
    let directory = tempfile::tempdir().unwrap();
    let [data, moved, backup] = ["data", "moved", "backup"].map(|name| directory.path().join(name));
    let (options, consortium) = (StoreOptions::default(), TestConsortium::new(4, 1));
    DiskStore::create(&data, CHAIN_ID, get_bank()).unwrap();
    let (mut store, _) = open_store(&data).unwrap();
    create_backup(&data, &backup, &options, |_, _| ()).unwrap();
    std::fs::rename(&data, &moved).unwrap();
    restore_backup(&backup, &data, &options, |_, _| ()).unwrap();
    store.append_entries(&build_entries(&consortium, 0)).unwrap();
    store
        .write_checkpoint(Checkpoint { ledger_size: ENTRIES_PER_BLOCK, epoch: 0, state: Vec::new() })
        .unwrap();
    drop(store);
    let [restored, original] = [data, moved].map(|path| open_store(&path).unwrap().1);
    assert_eq!((restored.has_lost_data, get_checkpoint_height(&restored)), (true, 0));
    assert_eq!((original.has_lost_data, get_checkpoint_height(&original)), (false, 1));
}
