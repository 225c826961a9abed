//! An external sort, so that the memory of a check does not grow with the length of a run.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Seek},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;

/// Each run keeps a file open. An hour at peak load has about 90 million key uses, in fewer than 70 runs.
const RUN_BYTES: usize = 64 << 20;

/// Collects values in sorted runs, in unlinked files.
pub struct Spool<T> {
    directory: PathBuf,
    run_length: usize,
    buffer: Vec<T>,
    runs: Vec<(File, usize)>,
}

pub type SortedValues<T> = Box<dyn Iterator<Item = io::Result<T>> + Send>;

impl<T: Ord + BorshSerialize + BorshDeserialize + Send + 'static> Spool<T> {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
            run_length: RUN_BYTES / size_of::<T>(),
            buffer: Vec::new(),
            runs: Vec::new(),
        }
    }

    pub fn push(&mut self, value: T) -> io::Result<()> {
        self.buffer.push(value);
        if self.buffer.len() >= self.run_length {
            self.write_run()?;
        }
        Ok(())
    }

    fn write_run(&mut self) -> io::Result<()> {
        self.buffer.sort_unstable();
        let mut writer = BufWriter::new(tempfile::tempfile_in(&self.directory)?);
        let value_count = self.buffer.len();
        self.buffer.drain(..).try_for_each(|value| value.serialize(&mut writer))?;
        let mut file = writer.into_inner()?;
        file.rewind()?;
        self.runs.push((file, value_count));
        Ok(())
    }

    /// Returns all values in ascending order. A read error comes as soon as it occurs.
    pub fn into_sorted(mut self) -> io::Result<SortedValues<T>> {
        self.write_run()?;
        let runs = self.runs.into_iter().map(|(file, value_count)| {
            let mut reader = BufReader::new(file);
            (0..value_count).map(move |_| T::deserialize_reader(&mut reader))
        });
        Ok(Box::new(runs.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sorts_values_across_runs() {
        let mut spool = Spool { run_length: 7, ..Spool::new(&std::env::temp_dir()) };
        for index in 0..100_u32 {
            spool.push(index * 37 % 100).unwrap();
        }
        assert_eq!((spool.runs.len(), spool.buffer.len()), (14, 2));
        let sorted: Vec<u32> = spool.into_sorted().unwrap().map(Result::unwrap).collect();
        assert_eq!(sorted, (0..100).collect::<Vec<_>>());
    }
}
