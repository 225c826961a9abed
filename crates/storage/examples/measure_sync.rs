//! Compares ways to make a write durable, and the store's log, with many writers on one disk.
//!
//!     cargo run --release -p meridel-storage --example measure_sync -- DIRECTORY --writers 31

use std::{
    fs,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Barrier, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use meridel_replica::{Checkpoint, WriteAheadLog};
use meridel_storage::{DiskStore, StoreOptions};
use meridel_types::{BankId, Hash};
use rustix::fs::OFlags;

const FILE_BYTES: usize = 4 << 20;

#[derive(Parser)]
struct Arguments {
    /// An existing directory on the disk to measure.
    directory: PathBuf,
    #[arg(long, default_value_t = 31)]
    writers: usize,
    /// The size of a write, in blocks of 4096 bytes.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=1024))]
    blocks: u16,
    /// All writers start each write together, as voters do.
    #[arg(long, default_value_t = 5)]
    interval_ms: u32,
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    syncs: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Method {
    AppendFdatasync,
    PrewrittenFdatasync,
    DirectFdatasync,
    DirectDsync,
    Store,
}

type Writer = Box<dyn FnMut() -> Result<()> + Send>;

fn open_file_writer(path: &Path, method: Method, length: usize) -> Result<Writer> {
    let is_append = method == Method::AppendFdatasync;
    fs::write(path, vec![1; if is_append { 0 } else { FILE_BYTES }])?;
    let flags = match method {
        Method::DirectFdatasync => OFlags::DIRECT,
        Method::DirectDsync => OFlags::DIRECT | OFlags::DSYNC,
        _ => OFlags::empty(),
    };
    let file = fs::File::options().write(true).custom_flags(flags.bits() as i32).open(path)?;
    file.sync_all()?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    let (buffer, mut offset) = (vec![2; length + 4096], 0);
    Ok(Box::new(move || {
        if !is_append && offset + length > FILE_BYTES {
            offset = 0;
        }
        file.write_all_at(&buffer[buffer.as_ptr().addr().wrapping_neg() % 4096..][..length], offset as u64)?;
        offset += length;
        if method != Method::DirectDsync {
            file.sync_data()?;
        }
        Ok(())
    }))
}

/// Includes two thread wake-ups, segment allocation and checkpoints.
fn open_store_writer(path: &Path, length: usize) -> Result<Writer> {
    let (bank, (sender, receiver)) = (BankId::from_devnet_index(0), mpsc::channel());
    DiskStore::create(path, Hash::ZERO, bank)?;
    let on_synced = move |result| drop(sender.send(result));
    let (mut store, _) = DiskStore::open(path, Hash::ZERO, bank, StoreOptions::default(), on_synced)?;
    Ok(Box::new(move || {
        // The log's headers fill the rest of the blocks.
        store.append_record(vec![2; length * 15 / 16])?;
        store.request_sync()?;
        if store.is_checkpoint_due() {
            store.write_checkpoint(Checkpoint { ledger_size: 0, epoch: 0, state: Vec::new() })?;
        }
        receiver.recv()??;
        Ok(())
    }))
}

fn measure_method(arguments: &Arguments, method: Method) -> Result<Vec<Duration>> {
    let (directory, length) =
        (tempfile::tempdir_in(&arguments.directory)?, usize::from(arguments.blocks) * 4096);
    let open_writer = |index: usize| match (directory.path().join(index.to_string()), method) {
        (path, Method::Store) => open_store_writer(&path, length),
        (path, _) => open_file_writer(&path, method, length),
    };
    let writers = (0..arguments.writers).map(open_writer).collect::<Result<Vec<_>>>()?;
    let (barrier, origin) = (Barrier::new(writers.len()), Instant::now());
    let run_writer = |mut write: Writer| -> Result<Vec<Duration>> {
        barrier.wait();
        let measure_sync = |round: u32| {
            let due = origin + Duration::from_millis(arguments.interval_ms.into()) * round;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let start = Instant::now();
            write().map(|()| start.elapsed())
        };
        (1..=arguments.syncs).map(measure_sync).collect()
    };
    thread::scope(|scope| {
        let threads: Vec<_> = writers.into_iter().map(|writer| scope.spawn(|| run_writer(writer))).collect();
        let lists = threads.into_iter().map(|thread| thread.join().ok().context("a writer panicked")?);
        Ok(lists.collect::<Result<Vec<_>>>()?.concat())
    })
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    anyhow::ensure!(arguments.writers > 0, "--writers must be positive");
    for &method in Method::value_variants() {
        let mut durations = measure_method(&arguments, method)?;
        durations.sort();
        let [p50, p99] = [50, 99].map(|percent| durations[(durations.len() - 1) * percent / 100]);
        println!("{method:?}: p50 {p50:.2?}, p99 {p99:.2?}");
    }
    Ok(())
}
