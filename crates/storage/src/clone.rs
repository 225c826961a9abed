//! Gives many nodes of a test cluster one long history, in little more space than one.

use std::{fs, io, path::Path};

use meridel_replica::StoreError;
use meridel_types::BankId;

use crate::{
    StoreOptions,
    file_system::{BLOCK_BYTES, Directory},
    history::{Damage, HISTORY_DIRECTORY, History},
    log::LOG_DIRECTORY,
    manifest::Manifest,
    table::TABLE_DIRECTORY,
};

fn link_or_copy_files(source: &Path, output: &Path, is_immutable: impl Fn(u64) -> bool) -> io::Result<()> {
    fs::create_dir_all(output)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = output.join(entry.file_name());
        if is_immutable(entry.metadata()?.len()) {
            fs::hard_link(entry.path(), target)?;
        } else {
            fs::copy(entry.path(), &target)?;
            fs::File::open(target)?.sync_all()?;
        }
    }
    Ok(())
}

/// Copies the closed store in `directory` to the missing `output_directory`, as a store of `bank`.
/// Runs and sealed segments become hard links.
///
/// For tests and benchmarks only: the copy does not open with `has_lost_data`, so a `bank` that has
/// ever voted could sign conflicting statements.
#[doc(hidden)]
pub fn clone_store(directory: &Path, output_directory: &Path, bank: BankId) -> Result<(), StoreError> {
    let build_error =
        |cause: String| StoreError::Failed(format!("cannot clone {}: {cause}", directory.display()));
    let root = Directory::from_os_path(directory)?;
    let (root, _lock) = root.lock()?;
    let (mut manifest, _) = Manifest::read(&root)?.ok_or_else(|| build_error("it has no manifest".into()))?;
    // Afterwards, the checkpoint covers every full segment, so no opening truncates a shared file.
    let damage = Damage::load(&root, manifest.identity.history_segment_pages)?;
    History::recover(&root, &manifest, &StoreOptions::default(), &damage)?;
    let segment_bytes = manifest.identity.history_segment_pages * BLOCK_BYTES as u64;
    fs::create_dir(output_directory).map_err(|error| build_error(error.to_string()))?;
    for name in [LOG_DIRECTORY, HISTORY_DIRECTORY, TABLE_DIRECTORY] {
        let is_immutable = |byte_count| {
            name == TABLE_DIRECTORY || (name == HISTORY_DIRECTORY && byte_count == segment_bytes)
        };
        link_or_copy_files(&directory.join(name), &output_directory.join(name), is_immutable)
            .map_err(|error| build_error(error.to_string()))?;
    }
    manifest.identity.bank = bank;
    Ok(manifest.write(&Directory::from_os_path(output_directory)?)?)
}
