//! The verified epochs on disk: the newest membership, the member list, and one file for each page of links.
//!
//! Files are written atomically and under a lock, so several processes can share a directory.

use std::{
    error::Error as StdError,
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use meridel_keystore::{create_state_directory, replace_public_file};
use meridel_types::{EpochChain, EpochCheckpoint, EpochLink, Hash, Membership, decode, encode};

use crate::MemberList;

const FILE_VERSION: u8 = 1;
/// A member list of this version starts with its chain id.
const MEMBERS_FILE_VERSION: u8 = 2;
const CHECKPOINT_FILE_NAME: &str = "epoch-checkpoint.bin";
const MEMBERS_FILE_NAME: &str = "members.bin";
const PAGE_FILE_PREFIX: &str = "epoch-links-";
/// A process that holds the lock for longer is taken to be stopped.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// The error names the file.
type StoreResult<T> = Result<T, Box<dyn StdError + Send + Sync>>;

fn describe_error(path: &Path, cause: impl std::fmt::Display) -> String {
    format!("{}: {cause}", path.display())
}

fn read_bytes(path: &Path) -> StoreResult<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result.map_err(|error| describe_error(path, error))?)),
    }
}

fn read_file<T: BorshDeserialize>(path: &Path) -> StoreResult<Option<T>> {
    let Some(bytes) = read_bytes(path)? else { return Ok(None) };
    let Some((&FILE_VERSION, body)) = bytes.split_first() else {
        return Err(describe_error(path, format_args!("expected version {FILE_VERSION}")).into());
    };
    Ok(Some(decode(body).map_err(|error| describe_error(path, error))?))
}

/// Copies the epochs and the member list of [`crate::Verifier::get_directory`], which a client needs to reach
/// nodes that have changed since genesis. The directory may be in use.
pub fn copy_verified_state(directory: &Path, output_directory: &Path) -> io::Result<()> {
    // A listing can miss a file that is being replaced, so the two that change are named here.
    let mut names = vec![MEMBERS_FILE_NAME.to_string(), CHECKPOINT_FILE_NAME.to_string()];
    for entry in fs::read_dir(directory)? {
        names.extend(entry?.file_name().into_string().ok().filter(|name| name.starts_with(PAGE_FILE_PREFIX)));
    }
    for name in names {
        match fs::read(directory.join(&name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            bytes => replace_public_file(&output_directory.join(name), &bytes?).map_err(io::Error::other)?,
        }
    }
    // A client does not start from a damaged checkpoint.
    EpochStore { directory: output_directory.into() }.load_checkpoint().map(drop).map_err(io::Error::other)
}

#[derive(Clone)]
pub(crate) struct EpochStore {
    pub directory: PathBuf,
}

impl EpochStore {
    fn get_page_path(&self, first_epoch: u64) -> PathBuf {
        self.directory.join(format!("{PAGE_FILE_PREFIX}{first_epoch:010}.bin"))
    }

    pub fn get_members_path(&self) -> PathBuf {
        self.directory.join(MEMBERS_FILE_NAME)
    }

    fn read_page(&self, first_epoch: u64) -> StoreResult<Option<Vec<EpochLink>>> {
        Ok(read_file::<Vec<EpochLink>>(&self.get_page_path(first_epoch))?.filter(|links| !links.is_empty()))
    }

    /// Returns without the lock after `LOCK_TIMEOUT`. Writes are atomic, so the stopped process can at worst
    /// put back the epoch that it was about to store.
    pub fn lock_directory(&self) -> StoreResult<File> {
        create_state_directory(&self.directory)?;
        let file = File::open(&self.directory).map_err(|error| describe_error(&self.directory, error))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(LOCK_TIMEOUT / 200)
                }
                Err(TryLockError::Error(error)) => return Err(describe_error(&self.directory, error).into()),
                _ => return Ok(file),
            }
        }
    }

    /// Refuses the list of another chain. A file of version 1 names no chain.
    pub fn load_members(&self, chain_id: Hash) -> StoreResult<Option<MemberList>> {
        let path = self.get_members_path();
        let Some(bytes) = read_bytes(&path)? else { return Ok(None) };
        let result = match bytes.split_first() {
            Some((&FILE_VERSION, body)) => decode(body).map(|list| (chain_id, list)),
            Some((&MEMBERS_FILE_VERSION, body)) => decode::<(Hash, MemberList)>(body),
            _ => {
                return Err(
                    describe_error(&path, format_args!("expected version {MEMBERS_FILE_VERSION}")).into()
                );
            }
        };
        let (stored_chain_id, list) = result.map_err(|error| describe_error(&path, error))?;
        if stored_chain_id != chain_id {
            let cause = format_args!("it lists the members of chain {stored_chain_id}, expected {chain_id}");
            return Err(describe_error(&path, cause).into());
        }
        Ok(Some(list).filter(|list| !list.members.is_empty()))
    }

    /// The caller holds the lock.
    pub fn store_members(&self, chain_id: Hash, list: &MemberList) -> StoreResult<()> {
        Ok(replace_public_file(&self.get_members_path(), &encode(&(MEMBERS_FILE_VERSION, chain_id, list)))?)
    }

    /// Returns a chain that starts at the stored membership. Its hash reveals damage.
    pub fn load_checkpoint(&self) -> StoreResult<Option<EpochChain>> {
        let path = self.directory.join(CHECKPOINT_FILE_NAME);
        let Some((checkpoint, hash)) = read_file::<(EpochCheckpoint, Hash)>(&path)? else { return Ok(None) };
        Ok(Some(
            EpochChain::from_checkpoint(&checkpoint, hash).map_err(|error| describe_error(&path, error))?,
        ))
    }

    /// Returns the epoch of an intact checkpoint after `epoch`. Only such a checkpoint costs a check of its keys.
    pub fn find_later_epoch(&self, epoch: u64) -> Option<u64> {
        let bytes = fs::read(self.directory.join(CHECKPOINT_FILE_NAME)).ok()?;
        let (_version, _chain_id, stored_epoch) = <(u8, Hash, u64)>::deserialize(&mut &bytes[..]).ok()?;
        let chain = (stored_epoch > epoch).then(|| self.load_checkpoint())?.ok()??;
        Some(chain.get_newest().get_epoch().max(epoch))
    }

    /// Does nothing if the same or a later epoch is stored.
    pub fn store_checkpoint(&self, membership: &Membership) -> StoreResult<()> {
        let (_lock, path) = (self.lock_directory()?, self.directory.join(CHECKPOINT_FILE_NAME));
        let stored = read_file::<(EpochCheckpoint, Hash)>(&path)?;
        if stored.map_or(0, |(checkpoint, _)| checkpoint.epoch) < membership.get_epoch() {
            replace_public_file(
                &path,
                &encode(&(FILE_VERSION, membership.build_checkpoint(), membership.get_hash())),
            )?;
        }
        Ok(())
    }

    /// Returns the last page from `min_epoch` on that holds the link of `epoch`, with its first epoch.
    /// The pages of different processes can overlap.
    fn find_page(&self, min_epoch: u64, epoch: u64) -> StoreResult<Option<(u64, Vec<EpochLink>)>> {
        for first_epoch in (min_epoch..=epoch).rev() {
            if let Some(links) =
                self.read_page(first_epoch)?.filter(|links| first_epoch + links.len() as u64 > epoch)
            {
                return Ok(Some((first_epoch, links)));
            }
        }
        Ok(None)
    }

    /// Verifies and appends the stored links that follow `chain`, up to `end_epoch`.
    pub fn load_links(&self, chain: &mut EpochChain, end_epoch: u64) -> StoreResult<()> {
        let start_epoch = chain.get_newest().get_epoch();
        while let epoch = chain.get_newest().get_epoch()
            && epoch < end_epoch
            && let Some((first_epoch, mut links)) = self.find_page(start_epoch, epoch)?
        {
            links.truncate((end_epoch - first_epoch) as usize);
            chain
                .extend(&links[(epoch - first_epoch) as usize..])
                .map_err(|error| describe_error(&self.get_page_path(first_epoch), error))?;
        }
        Ok(())
    }

    /// Stores verified links, of which the first closes `first_epoch`. Another process may have
    /// stored some of them, so each page starts where the one before it ends.
    pub fn store_links(&self, first_epoch: u64, links: &[EpochLink]) -> StoreResult<()> {
        let _lock = self.lock_directory()?;
        let mut stored_count = 0;
        while stored_count < links.len() {
            let epoch = first_epoch + stored_count as u64;
            let remaining = &links[stored_count..];
            match self.read_page(epoch) {
                Ok(Some(page)) if remaining.starts_with(&page) || page.starts_with(remaining) => {
                    stored_count += page.len()
                }
                // The page is damaged or has other signers. It must not shrink, since the next starts at its end.
                result => {
                    let page = result.ok().flatten().unwrap_or_default();
                    let page = [remaining, page.get(remaining.len()..).unwrap_or_default()].concat();
                    return Ok(replace_public_file(
                        &self.get_page_path(epoch),
                        &encode(&(FILE_VERSION, page)),
                    )?);
                }
            }
        }
        Ok(())
    }
}
