//! Executes, logs and stores blocks on one thread, and prints the processor time
//! for each batch. Every outcome is checked.
//!
//!     cargo run --release -p meridel-storage --example measure_blocks -- DIRECTORY
//!
//! Another thread decodes and hashes the batches, so they are not in this thread's cache. No signature is checked.

use std::{
    collections::VecDeque,
    fs,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use meridel_ledger::{ExecutedBlock, Execution, Ledger};
use meridel_replica::{BranchIndex, Checkpoint, DuplicateTable, History, WriteAheadLog};
use meridel_storage::{DiskStore, StoreOptions};
use meridel_types::{
    merkle::ProofSource,
    testing::{TEST_TIME_MS, TestConsortium},
    *,
};
use rustix::time::{ClockId, clock_gettime};

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK_COUNT: usize = 31;
const BATCH_TRANSFERS: usize = 10;
const UNCOMMITTED_BLOCK_COUNT: usize = 4;
const PHASE_NAMES: [&str; 5] = ["execute", "log", "append", "receipts", "free"];

#[derive(Parser)]
struct Arguments {
    /// A directory that does not exist yet. It is deleted afterwards.
    directory: PathBuf,
    /// The number of blocks. The second half is measured.
    #[arg(long, default_value_t = 3000)]
    block_count: usize,
    #[arg(long, default_value_t = 300)]
    block_batches: usize,
    #[arg(long, default_value_t = 60_000)]
    batches_per_second: u32,
    /// One of this many batches gets a receipt. The busiest of 31 banks sends a quarter.
    #[arg(long, default_value_t = 4)]
    receipt_interval: usize,
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Draws bank `index` with a probability of about `1 / (index + 1)`.
fn draw_bank() -> usize {
    ((BANK_COUNT + 1) as f64).powf(rand::random()) as usize - 1
}

fn build_batch(consortium: &TestConsortium, number: usize) -> Item {
    let payments: [_; BATCH_TRANSFERS] = std::array::from_fn(|_| (0, rand::random_range(1..1000)));
    let mut batch = consortium.build_batch(draw_bank(), &format!("{number:016}"), &payments[..1]);
    let template = batch.transfers.remove(0);
    batch.transfers = Vec::from(payments.map(|(_, amount)| Transfer {
        creditor: consortium.secrets[draw_bank()].bank,
        amount,
        uetr: Some(Uetr(rand::random())),
        ..template.clone()
    }));
    Item::Batch(SignedBatch::new(batch, Signature([0; 64])))
}

/// Attributes the calling thread's processor time to phases.
struct PhaseTimer {
    start: Duration,
    totals: [Duration; PHASE_NAMES.len()],
}

impl PhaseTimer {
    fn new() -> Self {
        Self { start: read_clock(ClockId::ThreadCPUTime), totals: Default::default() }
    }

    fn finish_phase(&mut self, index: usize) {
        let now = read_clock(ClockId::ThreadCPUTime);
        self.totals[index] += now - std::mem::replace(&mut self.start, now);
    }
}

fn measure_blocks(arguments: &Arguments) -> Result<()> {
    let mut consortium = TestConsortium::new(BANK_COUNT, 7);
    Arc::make_mut(&mut consortium.genesis).accounts.iter_mut().for_each(|account| account.balance = 1 << 50);
    consortium.chain_id = consortium.genesis.compute_chain_id();
    let (chain_id, bank) = (consortium.chain_id, BankId::from_devnet_index(0));
    DiskStore::create(&arguments.directory, chain_id, bank)?;
    let (sync_sender, syncs) = mpsc::channel();
    let on_synced = move |id| _ = sync_sender.send((id, Instant::now()));
    let mut store =
        DiskStore::open(&arguments.directory, chain_id, bank, StoreOptions::default(), on_synced)?.0;
    let mut ledger = Ledger::new(consortium.genesis.clone())?;
    let &Arguments { block_count, block_batches, .. } = arguments;
    let (sender, blocks) = mpsc::sync_channel(2);
    let hasher = store.get_key_hasher().context("the store has no key hasher")?;
    let generate_blocks = move || {
        for index in 0..block_count {
            let numbers = index * block_batches..(index + 1) * block_batches;
            let items = Vec::from_iter(numbers.map(|number| build_batch(&consortium, number)));
            items.iter().filter_map(Item::as_batch).for_each(|batch| _ = batch.get_table_keys(&hasher));
            let _ = sender.send((items, read_clock(ClockId::ThreadCPUTime)));
        }
    };
    thread::Builder::new().name("generator".into()).spawn(generate_blocks)?;
    let (mut branch, mut timer, start) = (VecDeque::new(), PhaseTimer::new(), Instant::now());
    let (mut store_times, mut sync_starts) = (Vec::new(), Vec::new());
    for (index, (items, generator_time)) in blocks.iter().enumerate() {
        let due = Duration::from_secs((index * block_batches) as u64) / arguments.batches_per_second;
        thread::sleep(due.saturating_sub(start.elapsed()));
        if index == block_count / 2 {
            timer = PhaseTimer::new();
        }
        timer.start = read_clock(ClockId::ThreadCPUTime);
        store_times.push(read_clock(ClockId::ProcessCPUTime) - timer.start - generator_time);

        let payload = Payload { items, read_markers: Vec::new() };
        let records = branch.iter().rev().map(|(_, block): &(_, ExecutedBlock)| &block.records);
        let (mut execution, table) =
            (Execution::new(&ledger), BranchIndex::new(records.map(Arc::as_ref).collect(), &store));
        execution.screen_batches(payload.items.iter().filter_map(Item::as_batch), &table);
        execution.advance_time(TEST_TIME_MS + index as u64);
        for (item_index, item) in payload.items.iter().enumerate() {
            BatchPart::Content.prefetch_after(item_index, |index| payload.items.get(index)?.as_batch());
            ensure!(execution.apply_item(item, &table)?.is_ok(), "a new batch is refused");
        }
        let executed = execution.finish();
        std::hint::black_box((payload.compute_hash(), executed.ledger.compute_commitment()));
        ledger = executed.ledger.clone();
        timer.finish_phase(0);

        store.append_record(encode(&payload))?;
        sync_starts.push(Instant::now());
        store.request_sync()?;
        branch.push_back((payload, executed));
        timer.finish_phase(1);

        if branch.len() > UNCOMMITTED_BLOCK_COUNT {
            let (payload, block) = branch.pop_front().context("the branch is empty")?;
            let size = block.ledger.get_size();
            store.append_entries(&block.entries)?;
            if store.is_checkpoint_due() {
                store.write_checkpoint(Checkpoint { ledger_size: size, epoch: 0, state: Vec::new() })?;
            }
            timer.finish_phase(2);
            for position in (size - block_batches as u64..size).step_by(arguments.receipt_interval) {
                std::hint::black_box(store.build_inclusion_path(position, size)?);
            }
            timer.finish_phase(3);
            let settled_count = block.entries.iter().map(|entry| list_settled_uetrs(&entry.entry).count());
            ensure!(settled_count.sum::<usize>() == block_batches * BATCH_TRANSFERS, "a transfer has failed");
            timer.start = read_clock(ClockId::ThreadCPUTime);
            drop((payload, block));
            timer.finish_phase(4);
        }
    }
    drop(store);
    let batch_count = ((block_count - block_count / 2) * block_batches) as u32;
    for (name, total) in std::iter::zip(PHASE_NAMES, timer.totals) {
        print!("{name} {:.2?}, ", total / batch_count);
    }
    // Merges are rare and long, so their time is averaged over both halves.
    let store_time = store_times[block_count - 1] / 2;
    let ordering_time = timer.totals.iter().sum::<Duration>();
    println!(
        "in all {:.2?}; the store's threads {:.2?}",
        ordering_time / batch_count,
        store_time / batch_count
    );
    let mut sync_times = Vec::new();
    for (id, end) in syncs.try_iter() {
        sync_times.extend(sync_starts[sync_times.len()..id? as usize].iter().map(|start| end - *start));
    }
    sync_times.drain(..block_count / 2);
    sync_times.sort();
    let [p50, p99] = [50, 99].map(|percent| sync_times[(sync_times.len() - 1) * percent / 100]);
    println!("a sync of the log: p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = &arguments.directory;
    fs::create_dir(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let result = measure_blocks(&arguments);
    fs::remove_dir_all(directory)?;
    result
}
