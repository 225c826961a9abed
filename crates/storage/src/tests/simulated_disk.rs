//! A file system in memory that promises no more than POSIX: after a power loss, each unsynced
//! sector and each unsynced directory operation is kept or lost on its own.

use std::{
    collections::BTreeMap,
    io,
    path::{Component, Path},
    sync::{Arc, Condvar, Mutex, MutexGuard},
};

use rand::{RngExt, rngs::StdRng};

use crate::{
    file_system::{BLOCK_BYTES, Directory, FileSystem, Lock, Mode, RawFile},
    log::SECTOR_BYTES,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The operation and all later ones fail without effect, as if the process had died.
    Crash,
    /// A write is cut short, and so are all later ones.
    FullDisk,
    /// One sync fails and, as on Linux, forgets that its pages were dirty.
    FailedSync,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFault {
    Error,
    Hang,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Write,
    Sync,
    Other,
}

#[derive(Clone)]
enum Change {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

impl Change {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write(offset, bytes) => {
                content.resize(content.len().max(offset + bytes.len()), 0);
                content[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Self::Truncate(length) => content.resize(*length, 0),
        }
    }
}

#[derive(Clone, Default)]
struct Inode {
    content: Vec<u8>,
    durable_content: Vec<u8>,
    changes: Vec<Change>,
}

/// Maps a directory's inode and a name to an inode. Inode 0 is the root.
type Names = BTreeMap<(usize, String), usize>;
type NameChange = Vec<((usize, String), Option<usize>)>;

fn apply_name_change(change: &NameChange, names: &mut Names) {
    for (key, inode) in change {
        match inode {
            Some(inode) => names.insert(key.clone(), *inode),
            None => names.remove(key),
        };
    }
}

#[derive(Clone, Default)]
struct State {
    inodes: BTreeMap<usize, Inode>,
    last_inode: usize,
    read_byte_count: usize,
    names: Names,
    durable_names: Names,
    name_changes: Vec<NameChange>,
    /// The fault, and the number of operations of its kind before it.
    fault: Option<(Fault, usize)>,
    has_fault_fired: bool,
    is_stalled: bool,
    free_bytes: Option<u64>,
    /// By inode.
    read_faults: BTreeMap<usize, ReadFault>,
    /// The inodes of the volumes' root directories.
    mount_points: Vec<usize>,
}

impl State {
    fn resolve(&self, path: &Path) -> io::Result<usize> {
        path.components().filter(|part| *part != Component::RootDir).try_fold(0, |directory, part| {
            let key = (directory, part.as_os_str().to_str().unwrap().to_owned());
            self.names.get(&key).copied().ok_or(io::ErrorKind::NotFound.into())
        })
    }

    fn get_key(&self, path: &Path) -> io::Result<(usize, String)> {
        Ok((self.resolve(path.parent().unwrap())?, path.file_name().unwrap().to_str().unwrap().into()))
    }

    fn change_names(&mut self, change: NameChange) {
        apply_name_change(&change, &mut self.names);
        self.name_changes.push(change);
    }

    fn create(&mut self, path: &Path) -> io::Result<usize> {
        let key = self.get_key(path)?;
        self.last_inode += 1;
        self.change_names(vec![(key, Some(self.last_inode))]);
        Ok(self.last_inode)
    }

    fn change_file(&mut self, inode: usize, change: Change) {
        let inode = self.inodes.get_mut(&inode).unwrap();
        change.apply(&mut inode.content);
        inode.changes.push(change);
    }

    fn check_fault(&mut self, operation: Operation) -> io::Result<()> {
        let Some((fault, remaining_count)) = &mut self.fault else { return Ok(()) };
        let error = match (*fault, operation) {
            (Fault::Crash, _) => io::Error::other("injected crash"),
            (Fault::FullDisk, Operation::Write) => io::ErrorKind::StorageFull.into(),
            (Fault::FailedSync, Operation::Sync) if !self.has_fault_fired => io::Error::other("injected EIO"),
            _ => return Ok(()),
        };
        self.has_fault_fired = *remaining_count == 0;
        *remaining_count = remaining_count.saturating_sub(1);
        if self.has_fault_fired { Err(error) } else { Ok(()) }
    }
}

#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<(Mutex<State>, Condvar)>);

impl SimulatedDisk {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().unwrap()
    }

    fn lock_for_change(&self) -> MutexGuard<'_, State> {
        self.0.1.wait_while(self.lock(), |state| state.is_stalled).unwrap()
    }

    pub fn get_directory(&self, path: &str) -> Directory {
        Directory::new(Arc::new(self.clone()), Path::new(path)).unwrap()
    }

    /// Returns an independent disk with the same durable and volatile content.
    pub fn fork(&self) -> Self {
        Self(Arc::new((Mutex::new(self.lock().clone()), Condvar::new())))
    }

    /// Sets the next fault, and returns true if the previous one has fired.
    pub fn replace_fault(&self, fault: Option<(Fault, usize)>) -> bool {
        let mut state = self.lock();
        state.fault = fault;
        std::mem::take(&mut state.has_fault_fired)
    }

    /// Makes every write and sync wait, or ends that.
    pub fn get_read_byte_count(&self) -> usize {
        self.lock().read_byte_count
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        self.lock().is_stalled = is_stalled;
        self.0.1.notify_all();
    }

    pub fn set_low_on_space(&self) {
        self.set_free_bytes(0);
    }

    pub fn set_free_bytes(&self, byte_count: u64) {
        self.lock().free_bytes = Some(byte_count);
    }

    pub fn set_read_fault(&self, path: &str, fault: Option<ReadFault>) {
        let mut state = self.lock();
        let inode = state.resolve(Path::new(path)).unwrap();
        state.read_faults.remove(&inode);
        state.read_faults.extend(fault.map(|fault| (inode, fault)));
        self.0.1.notify_all();
    }

    pub fn lose_power(&self, random: &mut StdRng, keep_probability: f64) {
        let state = &mut *self.lock();
        for change in state.name_changes.drain(..).filter(|_| random.random_bool(keep_probability)) {
            apply_name_change(&change, &mut state.durable_names);
        }
        state.names = state.durable_names.clone();
        state.inodes.retain(|inode, _| state.names.values().any(|named| named == inode));
        for inode in state.inodes.values_mut() {
            for change in inode.changes.drain(..) {
                let parts = match change {
                    Change::Write(offset, bytes) => (offset..)
                        .step_by(SECTOR_BYTES)
                        .zip(bytes.chunks(SECTOR_BYTES))
                        .map(|(offset, sector)| Change::Write(offset, sector.to_vec()))
                        .collect(),
                    truncation => vec![truncation],
                };
                for part in parts.iter().filter(|_| random.random_bool(keep_probability)) {
                    part.apply(&mut inode.durable_content);
                }
            }
            inode.content = inode.durable_content.clone();
        }
    }

    /// Puts a new, empty volume at `path`.
    pub fn mount_volume(&self, path: &str) {
        let directory = self.get_directory(path);
        directory.remove_tree().unwrap();
        directory.create().unwrap();
        let mut state = self.lock();
        let inode = state.resolve(&directory.path).unwrap();
        state.mount_points.push(inode);
    }

    /// Returns the path and length of every file below `directory`.
    pub fn list_files(&self, directory: &str) -> Vec<(String, usize)> {
        let mut files = Vec::new();
        for name in self.list(Path::new(directory)).unwrap_or_default() {
            let path = format!("{directory}/{name}");
            let state = self.lock();
            let length = state
                .resolve(Path::new(&path))
                .map(|inode| state.inodes.get(&inode).map(|file| file.content.len()));
            drop(state);
            match length {
                Ok(Some(length)) => files.push((path, length)),
                _ => files.extend(self.list_files(&path)),
            }
        }
        files
    }

    /// Changes a file durably, without the store's knowledge.
    pub fn edit_file<T>(&self, path: &str, edit: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let mut state = self.lock();
        let inode = state.resolve(Path::new(path)).unwrap();
        let inode = state.inodes.get_mut(&inode).unwrap();
        let result = edit(&mut inode.content);
        inode.durable_content = inode.content.clone();
        inode.changes.clear();
        result
    }
}

impl FileSystem for SimulatedDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn RawFile>> {
        let mut state = self.lock();
        let inode = match state.resolve(path) {
            Err(_) if mode == Mode::Write => {
                state.check_fault(Operation::Other)?;
                let inode = state.create(path)?;
                state.inodes.insert(inode, Inode::default());
                inode
            }
            result => result?,
        };
        Ok(Box::new(SimulatedFile { disk: self.clone(), inode, mode }))
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        let state = self.lock();
        let inode = state.resolve(directory)?;
        Ok(state.names.keys().filter(|key| key.0 == inode).map(|key| key.1.clone()).collect())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_for_change();
        if state.resolve(path).is_ok() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        state.check_fault(Operation::Other)?;
        state.create(path).map(drop)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let state = &mut *self.lock_for_change();
        state.check_fault(Operation::Sync)?;
        let inode = state.resolve(path)?;
        for change in state.name_changes.extract_if(.., |change| change.iter().any(|(key, _)| key.0 == inode))
        {
            apply_name_change(&change, &mut state.durable_names);
        }
        Ok(())
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut state = self.lock_for_change();
        state.check_fault(Operation::Other)?;
        let change =
            vec![(state.get_key(source)?, None), (state.get_key(destination)?, Some(state.resolve(source)?))];
        state.change_names(change);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_for_change();
        state.resolve(path)?;
        state.check_fault(Operation::Other)?;
        let change = vec![(state.get_key(path)?, None)];
        state.change_names(change);
        Ok(())
    }

    fn remove_tree(&self, directory: &Path) -> io::Result<()> {
        self.remove(directory)
    }

    fn get_free_bytes(&self, _directory: &Path) -> io::Result<u64> {
        Ok(self.lock().free_bytes.unwrap_or(u64::MAX))
    }

    fn is_mount_point(&self, path: &Path) -> io::Result<bool> {
        let state = self.lock();
        Ok(state.mount_points.contains(&state.resolve(path)?))
    }

    fn lock_directory(&self, _path: &Path) -> io::Result<(Arc<dyn FileSystem>, Lock)> {
        Ok((Arc::new(self.clone()), Box::new(())))
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: usize,
    mode: Mode,
}

impl SimulatedFile {
    fn check_alignment(&self, offset: u64, bytes: &[u8]) {
        if matches!(self.mode, Mode::DirectRead | Mode::DurableWrite) {
            assert!((offset as usize | bytes.len() | bytes.as_ptr().addr()).is_multiple_of(BLOCK_BYTES));
        }
    }
}

impl RawFile for SimulatedFile {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.check_alignment(offset, buffer);
        let is_hung = |state: &mut State| state.read_faults.get(&self.inode) == Some(&ReadFault::Hang);
        let mut state = self.disk.0.1.wait_while(self.disk.lock(), is_hung).unwrap();
        state.read_byte_count += buffer.len();
        if state.read_faults.contains_key(&self.inode) {
            return Err(io::Error::other("injected EIO"));
        }
        let bytes = state.inodes[&self.inode].content.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.check_alignment(offset, bytes);
        let mut state = self.disk.lock_for_change();
        if let Err(error) = state.check_fault(Operation::Write) {
            if error.kind() == io::ErrorKind::StorageFull {
                let length = bytes.len() / 2 / SECTOR_BYTES * SECTOR_BYTES;
                state.change_file(self.inode, Change::Write(offset as usize, bytes[..length].to_vec()));
            }
            return Err(error);
        }
        state.change_file(self.inode, Change::Write(offset as usize, bytes.to_vec()));
        if self.mode == Mode::DurableWrite {
            // O_DSYNC covers this write alone. A direct write leaves no page to forget.
            state.check_fault(Operation::Sync)?;
            let inode = state.inodes.get_mut(&self.inode).unwrap();
            inode.changes.pop().unwrap().apply(&mut inode.durable_content);
            let range = offset as usize..offset as usize + bytes.len();
            for change in &mut inode.changes {
                if let Change::Write(start, older) = change {
                    for index in range.start.max(*start)..range.end.min(*start + older.len()) {
                        older[index - *start] = bytes[index - range.start];
                    }
                }
            }
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.lock_for_change();
        let result = state.check_fault(Operation::Sync);
        let is_forgetting = matches!(state.fault, Some((Fault::FailedSync, _))) && self.mode == Mode::Write;
        let inode = state.inodes.get_mut(&self.inode).unwrap();
        if result.is_ok() {
            inode.changes.drain(..).for_each(|change| change.apply(&mut inode.durable_content));
        } else if is_forgetting {
            inode.changes.clear();
        }
        result
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.lock().inodes[&self.inode].content.len() as u64)
    }

    fn is_deleted(&self) -> io::Result<bool> {
        Ok(self.disk.lock().names.values().all(|inode| *inode != self.inode))
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let mut state = self.disk.lock_for_change();
        state.check_fault(Operation::Other)?;
        state.change_file(self.inode, Change::Truncate(length as usize));
        Ok(())
    }
}
