//! Builds a history of a given size, and measures what must not grow with it.
//!
//!     cargo run --release -p meridel-storage --example measure_history -- DIRECTORY --gigabytes 3

mod support;

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use meridel_replica::{Checkpoint, History, Recovered, TableReader, WriteAheadLog};
use meridel_storage::{DiskStore, StoreOptions};
use meridel_types::{
    merkle::{Frontier, ProofSource, compute_path_root},
    testing::{TEST_TIME_MS, get_euro},
    *,
};
use support::{CHAIN_ID, evict_page_cache, list_files, print_durations, read_peak_memory, run_and_reopen};

const TRANSFER_COUNT: usize = 10;
const BLOCK_ENTRY_COUNT: u64 = 100;

#[derive(Parser)]
struct Arguments {
    /// A directory that does not exist yet. It is deleted afterwards.
    directory: PathBuf,
    /// The size of the entries, in units of 10^9 bytes.
    #[arg(long, default_value_t = 3.0)]
    gigabytes: f64,
    /// The rate in ledger time, which sets the size of the duplicate table. 20 is 400 GB a year.
    #[arg(long, default_value_t = 20)]
    batches_per_second: u64,
    #[arg(long, default_value_t = StoreOptions::default().filter_memory_bytes)]
    filter_memory_bytes: u64,
    /// Measures an existing store. A fresh process shows the memory of a restart.
    #[arg(long, hide = true)]
    reopen: bool,
}

fn open_store(arguments: &Arguments) -> Result<(DiskStore, Recovered)> {
    let options =
        StoreOptions { filter_memory_bytes: arguments.filter_memory_bytes, ..StoreOptions::default() };
    Ok(DiskStore::open(&arguments.directory, CHAIN_ID, BankId::from_devnet_index(0), options, drop)?)
}

/// The signature is random, like a real one to the store.
fn build_entry(position: u64, time_ms: u64, banks: &[BankId]) -> ExecutedEntry {
    let draw_bank = || banks[rand::random_range(0..banks.len())];
    let transfer =
        Transfer { creditor: banks[0], currency: get_euro(), amount: 1, reference: None, uetr: None };
    let build_transfer = |_| Transfer {
        creditor: draw_bank(),
        amount: rand::random_range(1..100_000_000),
        uetr: Some(Uetr(rand::random())),
        ..transfer.clone()
    };
    let batch = Batch::new(
        CHAIN_ID,
        draw_bank(),
        format!("batch-{position:010}"),
        Date::from_unix_ms(time_ms),
        (0..TRANSFER_COUNT).map(build_transfer).collect(),
        time_ms + DEFAULT_VALIDITY_MS,
    );
    let body = EntryBody::Batch {
        batch: SignedBatch::new(batch, Signature(rand::random())),
        result: BatchResult::Executed(vec![Outcome::Settled; TRANSFER_COUNT]),
    };
    ExecutedEntry::new(Entry { epoch: 0, time_ms, body }, position, None)
}

fn build_history(arguments: &Arguments) -> Result<u64> {
    let banks: Vec<_> = (0..31).map(BankId::from_devnet_index).collect();
    let (mut store, _) = open_store(arguments)?;
    let (mut frontier, mut byte_count, mut durations) = (Frontier::default(), 0, Vec::new());
    let write_checkpoint = |store: &mut DiskStore, frontier: &Frontier| {
        store.write_checkpoint(Checkpoint {
            ledger_size: frontier.get_size(),
            epoch: 0,
            state: encode(frontier),
        })
    };
    let build_start = Instant::now();
    while (byte_count as f64) < arguments.gigabytes * 1e9 {
        let size = frontier.get_size();
        let time_ms = TEST_TIME_MS + size * 1000 / arguments.batches_per_second;
        let entries: Vec<_> =
            (size..size + BLOCK_ENTRY_COUNT).map(|position| build_entry(position, time_ms, &banks)).collect();
        for entry in &entries {
            frontier.push(entry.leaf_hash);
            byte_count += entry.encoded.len();
        }
        let start = Instant::now();
        for (key, _) in entries.iter().flat_map(|entry| entry.index_updates).flatten() {
            ensure!(store.find_batch_record(&key)?.is_none(), "a new batch id has a record");
        }
        store.append_entries(&entries)?;
        if store.is_checkpoint_due() {
            write_checkpoint(&mut store, &frontier)?;
        }
        durations.push(start.elapsed());
    }
    write_checkpoint(&mut store, &frontier)?;
    // A restart reads the most when the log is about to be cut.
    for _ in 0..StoreOptions::default().checkpoint_interval_bytes >> 16 {
        store.append_record(vec![1; 1 << 16])?;
        store.request_sync()?;
    }
    drop(store);
    let (size, seconds) = (frontier.get_size(), build_start.elapsed().as_secs_f64());
    println!("built {size} entries in {seconds:.0} s; peak memory {}", read_peak_memory()?);
    print_durations(&format!("lookup and append of {BLOCK_ENTRY_COUNT} entries"), durations);
    Ok(size)
}

fn print_disk_use(directory: &Path, entry_count: u64) -> Result<()> {
    for name in ["history", "duplicates", "log", ""] {
        let files = list_files(&directory.join(name))?;
        let byte_count =
            files.iter().map(|path| Ok(path.metadata()?.blocks() * 512)).sum::<Result<u64>>()? as f64;
        let per_transfer = byte_count / (entry_count as f64 * TRANSFER_COUNT as f64);
        let (name, count) = (if name.is_empty() { "total" } else { name }, files.len());
        println!("{name}: {:.3} GB in {count} files, {per_transfer:.2} bytes per transfer", byte_count / 1e9);
    }
    Ok(())
}

fn measure_receipt(store: &DiskStore, frontier: &Frontier) -> Result<Duration> {
    let (size, start) = (frontier.get_size(), Instant::now());
    let position = rand::random_range(0..size);
    let entry = store.read_entries(position, position + 1, 0)?.remove(0);
    let path = store.build_inclusion_path(position, size)?;
    let duration = start.elapsed();
    let root = compute_path_root(entry.compute_leaf_hash(), position, size, &path);
    ensure!(root == Some(frontier.compute_root()), "the path of entry {position} is wrong");
    Ok(duration)
}

fn measure_restart(arguments: &Arguments) -> Result<()> {
    evict_page_cache(&arguments.directory)?;
    let start = Instant::now();
    let (store, recovered) = open_store(arguments)?;
    println!("restart without page cache: {:.1?}", start.elapsed());
    let frontier: Frontier = decode(&recovered.checkpoint.context("no checkpoint")?.state)?;
    let measure_cold_receipt = |_| {
        evict_page_cache(&arguments.directory)?;
        measure_receipt(&store, &frontier)
    };
    print_durations(
        "random receipt without page cache",
        (0..1000).map(measure_cold_receipt).collect::<Result<_>>()?,
    );
    for label in ["warming up", "warm"] {
        const LOOKUP_COUNT: u32 = 1_000_000;
        let start = Instant::now();
        for _ in 0..LOOKUP_COUNT {
            ensure!(
                store.find_batch_record(&BatchKey(rand::random()))?.is_none(),
                "a random key has a record"
            );
        }
        println!("lookup of an absent key, {label}: mean {:.1?}", start.elapsed() / LOOKUP_COUNT);
    }
    println!("peak memory after the restart: {}", read_peak_memory()?);
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if arguments.reopen {
        return measure_restart(&arguments);
    }
    ensure!(
        arguments.gigabytes > 0.0 && arguments.batches_per_second > 0,
        "the size and the rate must be positive"
    );
    run_and_reopen(&arguments.directory, || print_disk_use(&arguments.directory, build_history(&arguments)?))
}
