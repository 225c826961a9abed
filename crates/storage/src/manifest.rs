//! The manifest: the initial record, and later the checkpoint with everything that it covers.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_replica::Checkpoint;
use meridel_types::{BankId, Hash, encode};

use crate::{
    checksum::{CHECKSUM_BYTES, get_array, seal_block, verify_block},
    error::{Error, Location, Result, decode_checked},
    file_system::{BLOCK_BYTES, Directory},
    history::HistoryState,
    log::LogStart,
    table::{RunInfo, TableState, Version1TableState},
};

pub const MANIFEST_NAME: &str = "manifest";
/// A second file for a node's manifest. It is never newer, and nothing that it names is deleted before it is replaced.
pub const MANIFEST_COPY_NAME: &str = "manifest-copy";
/// The version of every format in the data directory.
const FORMAT_VERSION: u32 = 2;
const MAGIC: &[u8; 8] = b"MERIDEL\0";
/// The magic, the version and the length of the body.
const HEADER_BYTES: usize = 8 + 4 + 8;

/// What never changes in the life of a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    pub chain_id: Hash,
    pub bank: BankId,
    pub log_segment_sectors: u64,
    pub history_segment_pages: u64,
}

impl Identity {
    /// Selects log segments of 1 MiB and history segments of 256 MiB.
    pub fn new(chain_id: Hash, bank: BankId) -> Self {
        Self { chain_id, bank, log_segment_sectors: 2048, history_segment_pages: 65_536 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub identity: Identity,
    pub has_lost_data: bool,
    pub log_start: LogStart,
    pub history: HistoryState,
    /// `None` until a directory of format version 1 has been opened.
    pub table: Option<TableState>,
    pub checkpoint: Option<Checkpoint>,
    /// Whether the file that it was read from has format version 1. It is always written in the current one.
    #[borsh(skip)]
    pub is_version_1: bool,
}

impl Manifest {
    pub fn new(identity: Identity, has_lost_data: bool) -> Self {
        Self {
            identity,
            has_lost_data,
            log_start: LogStart::new(&identity),
            history: HistoryState::default(),
            table: Some(TableState::generate()),
            checkpoint: None,
            is_version_1: false,
        }
    }

    pub fn get_runs(&self) -> &[RunInfo] {
        self.table.as_ref().map_or(&[], |table| &table.runs)
    }

    pub fn write(&self, root: &Directory) -> Result<()> {
        [MANIFEST_NAME, MANIFEST_COPY_NAME].iter().try_for_each(|name| self.write_file(root, name))
    }

    /// Writes two copies into one file, since the loss of the manifest costs the whole history.
    pub fn write_file(&self, root: &Directory, name: &str) -> Result<()> {
        let body = encode(self);
        let mut copy =
            [MAGIC, &FORMAT_VERSION.to_le_bytes()[..], &(body.len() as u64).to_le_bytes(), &body].concat();
        copy.resize((copy.len() + CHECKSUM_BYTES).next_multiple_of(BLOCK_BYTES), 0);
        seal_block(0, &mut copy);
        root.replace_file(name, |file| file.write(0, &copy.repeat(2)))
    }

    /// Returns the manifest, if the file exists, and whether both copies are intact.
    pub fn read(root: &Directory) -> Result<Option<(Self, bool)>> {
        Self::read_file(root, MANIFEST_NAME)
    }

    pub fn read_file(root: &Directory, name: &str) -> Result<Option<(Self, bool)>> {
        let Some(bytes) = root.read_file(name)? else { return Ok(None) };
        let path = root.path.join(name);
        let (first, second) = bytes.split_at(bytes.len() / 2);
        // The file may be truncated or extended, so each copy is delimited by its own header.
        let find_copy = |start: usize| {
            let rest = Some(&bytes[start..]).filter(|rest| rest.starts_with(MAGIC))?;
            let body_bytes = u64::from_le_bytes(get_array(rest.get(..HEADER_BYTES)?, 12)) as usize;
            let end =
                (HEADER_BYTES + body_bytes.min(rest.len()) + CHECKSUM_BYTES).next_multiple_of(BLOCK_BYTES);
            verify_block(0, rest.get(..end)?).filter(|_| start == 0 || start == end)
        };
        let Some(copy) = (0..bytes.len()).step_by(BLOCK_BYTES).find_map(find_copy) else {
            let message = format!("both copies in {} have a wrong checksum", path.display());
            return Err(Error::Damaged(Location::Manifest, message));
        };
        let version = u32::from_le_bytes(get_array(copy, 8));
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(Error::Failed(format!(
                "{} has format version {version}; this program reads versions 1 to {FORMAT_VERSION}",
                path.display()
            )));
        }
        let length = u64::from_le_bytes(get_array(copy, 12)) as usize;
        let body = copy[HEADER_BYTES..].get(..length).unwrap_or_default();
        let manifest = if version == 1 {
            let (identity, has_lost_data, log_start, (streams, suffix_base), _table, checkpoint) =
                decode_checked::<(_, _, _, _, Version1TableState, _)>(body, "the manifest")?;
            let history = HistoryState { streams, suffix_base, frontiers: None };
            Self { identity, has_lost_data, log_start, history, table: None, checkpoint, is_version_1: true }
        } else {
            decode_checked(body, "the manifest")?
        };
        Ok(Some((manifest, first == second)))
    }
}
