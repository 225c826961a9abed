//! Copies a run of format version 1, so that release 0.1.0 can open a backup of its own directory.

use super::run::RUN_PREFIX;
use crate::{
    checksum::{compute_checksum, get_array, verify_block},
    error::{Error, Location, Result},
    file_system::{Directory, File, Mode, format_numbered_name},
};

/// A descriptor has a filter, and then four u32: the first record, the record count, their checksum and its own.
const FILTER_BYTES: usize = 64;
const DESCRIPTOR_BYTES: usize = FILTER_BYTES + 16;
const RECORD_BYTES: usize = 44;

pub struct Version1Run {
    id: u64,
    bucket_count: u64,
    file: File,
}

impl Version1Run {
    pub fn open(directory: &Directory, id: u64, bucket_count: u64) -> Result<Self> {
        let name = format_numbered_name(RUN_PREFIX, id);
        let build_error = || {
            Error::Damaged(Location::Table, format!("{name} is missing from {}", directory.path.display()))
        };
        Ok(Self { id, bucket_count, file: directory.try_open(&name, Mode::Read)?.ok_or_else(build_error)? })
    }

    /// Verifies every checksum on the way.
    pub fn copy_to(&self, output: &Directory) -> Result<()> {
        let build_error = || {
            Error::Damaged(
                Location::Table,
                format!("{} has a wrong checksum or length", self.file.path.display()),
            )
        };
        output.replace_file(&format_numbered_name(RUN_PREFIX, self.id), |copy| {
            let copy_bytes = |offset: usize, length: usize| {
                let mut bytes = vec![0; length];
                self.file.try_read(offset as u64, &mut bytes)?.then_some(()).ok_or_else(build_error)?;
                copy.write(offset as u64, &bytes).map(|()| bytes)
            };
            (0..self.bucket_count).try_for_each(|bucket| {
                let descriptor = copy_bytes(bucket as usize * DESCRIPTOR_BYTES, DESCRIPTOR_BYTES)?;
                let content = verify_block(self.id << 32 | bucket, &descriptor).ok_or_else(build_error)?;
                let [first_record, record_count, checksum] =
                    [0, 4, 8].map(|offset| u32::from_le_bytes(get_array(content, FILTER_BYTES + offset)));
                let offset =
                    self.bucket_count as usize * DESCRIPTOR_BYTES + first_record as usize * RECORD_BYTES;
                let records = copy_bytes(offset, record_count as usize * RECORD_BYTES)?;
                (compute_checksum(0, &records) == checksum).then_some(()).ok_or_else(build_error)
            })
        })
    }
}
