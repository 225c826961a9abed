//! What disks and operators do to a journal.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Damage {
    /// In a stored amount, where it does the most harm.
    FlipAmountBit,
    FlipRandomBit,
    TruncateFile,
    DeleteFile,
    DeleteDirectory,
    RestoreBackup,
}

impl Damage {
    /// Whether nothing in the directory can show the damage, so that the operator knows of it.
    pub fn replaces_directory(self) -> bool {
        matches!(self, Self::DeleteDirectory | Self::RestoreBackup)
    }
}

fn get_backup_path(state_directory: &Path) -> PathBuf {
    state_directory.with_extension("backup")
}

pub fn delete_directory(directory: &Path) {
    if directory.exists() {
        fs::remove_dir_all(directory).unwrap();
    }
}

fn copy_directory(source: &Path, target: &Path) {
    delete_directory(target);
    if source.exists() {
        assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
    }
}

/// No process may have the journal open.
pub fn write_backup(state_directory: &Path) {
    copy_directory(state_directory, &get_backup_path(state_directory));
}

/// Returns the journal's files with their contents. SQLite rebuilds its shared memory file.
fn read_journal_files(state_directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let list_paths =
        |directory: &Path| fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    let is_journal = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_string_lossy();
        name.starts_with("journal-") && !name.ends_with("-shm")
    };
    let paths = list_paths(state_directory).flat_map(|directory| list_paths(&directory)).filter(is_journal);
    let mut files: Vec<_> = paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
    files.retain(|(_, bytes)| bytes.iter().any(|&byte| byte != 0));
    files.sort();
    files
}

/// `amounts` are those of the latest payments. Returns what was done.
pub fn apply_damage(damage: Damage, state_directory: &Path, amounts: &[u64], rng: &mut StdRng) -> String {
    let mut files = read_journal_files(state_directory);
    let file_index = rng.random_range(0..files.len().max(1));
    match damage {
        Damage::DeleteDirectory => delete_directory(state_directory),
        Damage::RestoreBackup => copy_directory(&get_backup_path(state_directory), state_directory),
        _ if files.is_empty() => return "there is no journal".into(),
        Damage::FlipAmountBit => {
            let is_amount = |bytes: &[u8]| amounts.iter().any(|amount| bytes == amount.to_le_bytes());
            let find_amount = |(index, (_, bytes)): (usize, &(PathBuf, Vec<u8>))| {
                Some((index, bytes.windows(8).rposition(is_amount)?))
            };
            let locations: Vec<_> = files.iter().enumerate().filter_map(find_amount).collect();
            let Some(&(index, offset)) = locations.choose(rng) else { return "no amount is stored".into() };
            return flip_bit(&mut files[index], offset + 3, rng);
        }
        Damage::FlipRandomBit => {
            let bytes = &files[file_index].1;
            let used_offsets: Vec<usize> = (0..bytes.len()).filter(|&offset| bytes[offset] != 0).collect();
            return flip_bit(&mut files[file_index], *used_offsets.choose(rng).unwrap(), rng);
        }
        Damage::TruncateFile => {
            let (path, bytes) = &files[file_index];
            let length = rng.random_range(0..bytes.len());
            fs::write(path, &bytes[..length]).unwrap();
            return format!("{:?} has {length} of {} bytes", path.file_name().unwrap(), bytes.len());
        }
        Damage::DeleteFile => {
            fs::remove_file(&files[file_index].0).unwrap();
            return format!("{:?} is deleted", files[file_index].0.file_name().unwrap());
        }
    }
    "the directory is replaced".into()
}

fn flip_bit((path, bytes): &mut (PathBuf, Vec<u8>), offset: usize, rng: &mut StdRng) -> String {
    bytes[offset] ^= 1 << rng.random_range(0..8);
    fs::write(&path, bytes).unwrap();
    format!("{:?} is changed at offset {offset}", path.file_name().unwrap())
}
