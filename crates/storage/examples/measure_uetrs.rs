//! Fills the duplicate table with UETRs at a given rate, and measures its cost. Every answer is checked.
//!
//!     cargo run --release -p meridel-storage --example measure_uetrs -- DIRECTORY --millions 120
//!
//! The history gets one byte for each entry, so the time and the disk space are those of the table.

mod support;

use std::{
    fs,
    ops::Range,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use meridel_replica::{Checkpoint, History, TableReader, WriteAheadLog};
use meridel_storage::{DiskStore, StoreOptions};
use meridel_types::{
    testing::{TEST_TIME_MS, TestConsortium},
    *,
};
use rustix::time::{ClockId, clock_gettime};
use support::{CHAIN_ID, evict_page_cache, list_files, print_durations, read_peak_memory, run_and_reopen};

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK_COUNT: u64 = 31;
const BATCH_TRANSFERS: u64 = 10;
const BLOCK_BATCHES: u64 = 100;
const BLOCK_TRANSFERS: u64 = BLOCK_BATCHES * BATCH_TRANSFERS;
/// The blocks that fill the default checkpoint interval with real entries.
const CHECKPOINT_BLOCKS: u64 = 260;
/// The ledger time that the entries span. All of their UETRs are live at its end.
const SPAN_MS: u64 = 6 * DAY_MS;

#[derive(Parser)]
struct Arguments {
    /// A directory that does not exist yet. It is deleted afterwards.
    directory: PathBuf,
    /// The number of UETRs, in millions.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..))]
    millions: u64,
    /// The rate of the appends, in real time.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    transfers_per_second: u64,
    #[arg(long, default_value_t = StoreOptions::default().filter_memory_bytes)]
    filter_memory_bytes: u64,
    /// Measures an existing store. A fresh process shows the memory of a restart.
    #[arg(long, hide = true)]
    reopen: bool,
}

impl Arguments {
    fn get_block_count(&self) -> u64 {
        self.millions * 1_000_000 / BLOCK_TRANSFERS
    }

    fn open_store(&self) -> Result<DiskStore> {
        let options =
            StoreOptions { filter_memory_bytes: self.filter_memory_bytes, ..StoreOptions::default() };
        Ok(DiskStore::open(&self.directory, CHAIN_ID, BankId::from_devnet_index(0), options, drop)?.0)
    }
}

/// A block's batches, each with its UETRs.
type Block = Vec<(SignedBatch, Vec<Uetr>)>;

/// Consecutive numbers are the worst case for a table that trusts UETRs to be random.
fn build_uetr(number: u64) -> Uetr {
    Uetr(u128::from(number).to_be_bytes())
}

fn get_positions(block_index: u64) -> Range<u64> {
    block_index * BLOCK_BATCHES..(block_index + 1) * BLOCK_BATCHES
}

fn build_block(template: &Batch, block_index: u64, time_ms: u64) -> Block {
    let build_batch = |position: u64| {
        let uetrs: Vec<_> =
            (0..BATCH_TRANSFERS).map(|index| build_uetr(position * BATCH_TRANSFERS + index)).collect();
        let mut batch = template.clone();
        batch.debtor = BankId::from_devnet_index((position % BANK_COUNT) as usize);
        (batch.batch_id, batch.date) = (position.to_string(), Date::from_unix_ms(time_ms));
        std::iter::zip(&mut batch.transfers, &uetrs).for_each(|(transfer, uetr)| transfer.uetr = Some(*uetr));
        (SignedBatch::new(batch, Signature([0; 64])), uetrs)
    };
    get_positions(block_index).map(build_batch).collect()
}

fn build_template() -> Batch {
    TestConsortium::new(4, 1).build_batch(0, "", &[(1, 1); BATCH_TRANSFERS as usize])
}

fn build_entry(batch: &SignedBatch, position: u64, time_ms: u64) -> ExecutedEntry {
    let result = BatchResult::Executed(vec![Outcome::Settled; BATCH_TRANSFERS as usize]);
    let entry = Entry { epoch: 0, time_ms, body: EntryBody::Batch { batch: batch.clone(), result } };
    let index_updates = derive_index_updates(&entry, position, None);
    ExecutedEntry { entry, encoded: vec![0], leaf_hash: Hash::ZERO, index_updates }
}

fn look_up_new_uetrs(store: &DiskStore, block: &Block, time_ms: u64) -> Result<()> {
    let are_absent = store.screen_batches(&Vec::from_iter(block.iter().map(|(batch, _)| batch)));
    for ((batch, uetrs), _) in std::iter::zip(block, are_absent).filter(|(_, is_absent)| !is_absent) {
        let answers = store.find_settled_uetrs(batch.debtor, uetrs, time_ms)?;
        ensure!(answers == [false; BATCH_TRANSFERS as usize], "a new UETR is reported as settled");
    }
    Ok(())
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

fn read_io_counter(name: &str) -> Result<u64> {
    let text = fs::read_to_string("/proc/self/io")?;
    Ok(text.lines().find_map(|line| line.strip_prefix(name)).context("no such counter")?.trim().parse()?)
}

fn measure_table_bytes(arguments: &Arguments) -> Result<u64> {
    let files = list_files(&arguments.directory.join("duplicates"))?;
    // A merge may delete a file meanwhile.
    Ok(files.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum())
}

fn fill_table(arguments: &Arguments) -> Result<()> {
    let (mut store, template, block_count) =
        (arguments.open_store()?, build_template(), arguments.get_block_count());
    let (mut durations, mut peak_bytes, mut checkpoint_block) = (Vec::new(), 0, 0);
    let (mut lookup_time, mut append_time, mut processor_times) =
        (Duration::ZERO, Duration::ZERO, Vec::new());
    let fill_start = Instant::now();
    for index in 0..block_count {
        let time_ms = TEST_TIME_MS + index * SPAN_MS / block_count;
        let block = build_block(&template, index, time_ms);
        let entries: Vec<_> = std::iter::zip(&block, get_positions(index))
            .map(|((batch, _), position)| build_entry(batch, position, time_ms))
            .collect();
        let due = Duration::from_secs(index * BLOCK_TRANSFERS).div_f64(arguments.transfers_per_second as f64);
        std::thread::sleep(due.saturating_sub(fill_start.elapsed()));
        let (start, lookup_start) = (Instant::now(), read_clock(ClockId::ThreadCPUTime));
        look_up_new_uetrs(&store, &block, time_ms)?;
        let append_start = read_clock(ClockId::ThreadCPUTime);
        store.append_entries(&entries)?;
        let is_due = index >= checkpoint_block + CHECKPOINT_BLOCKS && !store.is_checkpoint_in_progress();
        if is_due || index + 1 == block_count {
            store.write_checkpoint(Checkpoint {
                ledger_size: get_positions(index).end,
                epoch: 0,
                state: Vec::new(),
            })?;
            checkpoint_block = index;
        }
        lookup_time += append_start - lookup_start;
        let append_end = read_clock(ClockId::ThreadCPUTime);
        append_time += append_end - append_start;
        processor_times.push(append_end - lookup_start);
        durations.push(start.elapsed());
        if is_due {
            peak_bytes = peak_bytes.max(measure_table_bytes(arguments)?);
        }
    }
    let (elapsed, count) = (fill_start.elapsed(), (block_count * BLOCK_TRANSFERS) as f64);
    drop(store);
    let background_time = read_clock(ClockId::ProcessCPUTime) - read_clock(ClockId::ThreadCPUTime);
    println!("{} million UETRs in {elapsed:.1?}; peak memory {}", arguments.millions, read_peak_memory()?);
    let [lookup, append, background] =
        [lookup_time, append_time, background_time].map(|time| time.div_f64(count));
    println!(
        "processor time for each transfer: lookup {lookup:?}, append {append:?}, other threads {background:?}"
    );
    print_durations(&format!("lookup and append of {BLOCK_TRANSFERS} transfers"), durations);
    print_durations("the same in processor time", processor_times);
    let [at_end, peak, written] = [measure_table_bytes(arguments)?, peak_bytes, read_io_counter("wchar:")?]
        .map(|bytes| bytes as f64 / count);
    println!("bytes for each transfer: {at_end:.1} on disk, {peak:.1} at the peak, {written:.0} written");
    Ok(())
}

/// Times a batch of the greatest size whose UETRs were all settled before, at random positions.
fn measure_duplicates(arguments: &Arguments, store: &DiskStore, label: &str, is_cold: bool) -> Result<()> {
    let round_count = arguments.get_block_count() * BLOCK_BATCHES / BANK_COUNT;
    let draw_uetr = |_| build_uetr(rand::random_range(0..round_count) * BANK_COUNT * BATCH_TRANSFERS);
    let mut durations = Vec::new();
    for _ in 0..3 {
        let uetrs: Vec<_> = (0..MAX_TRANSFER_COUNT).map(draw_uetr).collect();
        let find_uetrs =
            || store.find_settled_uetrs(BankId::from_devnet_index(0), &uetrs, TEST_TIME_MS + SPAN_MS);
        if is_cold {
            evict_page_cache(&arguments.directory)?
        } else {
            drop(find_uetrs()?)
        }
        let start = Instant::now();
        let answers = find_uetrs()?;
        durations.push(start.elapsed());
        ensure!(answers == [true; MAX_TRANSFER_COUNT], "a settled UETR is reported as new");
    }
    print_durations(&format!("a batch of {MAX_TRANSFER_COUNT} duplicates, {label}"), durations);
    Ok(())
}

fn measure_restart(arguments: &Arguments) -> Result<()> {
    const BLOCK_COUNT: u64 = 200;
    evict_page_cache(&arguments.directory)?;
    let start = Instant::now();
    let store = arguments.open_store()?;
    let run_count = list_files(&arguments.directory.join("duplicates"))?.len();
    println!("restart without page cache: {:.1?}, {run_count} runs", start.elapsed());
    let (template, time_ms) = (build_template(), TEST_TIME_MS + SPAN_MS);
    for (label, is_cold) in [("without page cache", true), ("with page cache", false)] {
        let (mut durations, mut read_count) = (Vec::new(), 0);
        for index in 0..BLOCK_COUNT {
            let block = build_block(&template, arguments.get_block_count() + index, time_ms);
            if is_cold {
                evict_page_cache(&arguments.directory)?;
            } else {
                // Reads the same pages, and displaces the filters from the processor's cache afterwards.
                look_up_new_uetrs(&store, &block, time_ms)?;
                std::hint::black_box(vec![1_u8; 64 << 20]);
            }
            let (first_count, idle_count) = (read_io_counter("syscr:")?, read_io_counter("syscr:")?);
            let start = Instant::now();
            look_up_new_uetrs(&store, &block, time_ms)?;
            durations.push(start.elapsed());
            // Reading the counter takes system calls too.
            read_count += (read_io_counter("syscr:")? + first_count).saturating_sub(2 * idle_count);
        }
        let mean = durations.iter().sum::<Duration>() / (BLOCK_COUNT * BLOCK_TRANSFERS) as u32;
        let reads = read_count as f64 / BLOCK_COUNT as f64;
        println!("a new UETR, {label}: mean {mean:?}; {reads:.2} reads for {BLOCK_TRANSFERS}");
        measure_duplicates(arguments, &store, label, is_cold)?;
        if is_cold {
            println!("peak memory after the restart: {}", read_peak_memory()?);
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if arguments.reopen {
        return measure_restart(&arguments);
    }
    run_and_reopen(&arguments.directory, || fill_table(&arguments))
}
