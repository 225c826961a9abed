//! Blocks, the unit of compression and of checksums, and the immutable files that consist of them.
//!
//! A block is its length, a flag for LZ4, its payload and a CRC-32. The checksum also covers the block's
//! address, so a valid block at another address is damage too.

use std::{
    cell::RefCell,
    fs::File,
    io::{BufReader, BufWriter, Read, Write},
    os::unix::fs::FileExt,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

const HEADER_BYTES: usize = 4 + 1;
pub const BLOCK_OVERHEAD_BYTES: usize = HEADER_BYTES + 4;
/// A writer syncs this often, so that no sync of the log waits for a large backlog of dirty pages.
const SYNC_INTERVAL_BYTES: u64 = 4 << 20;
const BLOCK_DAMAGE: &str = "a block of records is damaged or missing";

/// The id of a file, and an offset in it.
pub type Address = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BlockHandle {
    pub offset: u64,
    pub length: u32,
}

fn compute_checksum((file_id, offset): Address, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update([file_id, offset].map(u64::to_le_bytes).as_flattened());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

pub fn encode_block(address: Address, content: &[u8], tries_compression: bool) -> Vec<u8> {
    let compressed = tries_compression.then(|| lz4_flex::block::compress_prepend_size(content));
    let compressed = compressed.filter(|compressed| compressed.len() < content.len());
    let payload = compressed.as_deref().unwrap_or(content);
    let length = payload.len() + BLOCK_OVERHEAD_BYTES;
    let mut block = Vec::with_capacity(length);
    block.extend(u32::try_from(length).expect("no record reaches 4 GiB").to_le_bytes());
    block.push(compressed.is_some().into());
    block.extend_from_slice(payload);
    block.extend(compute_checksum(address, &block));
    block
}

/// Returns the flag and the payload.
fn verify_block(address: Address, block: &[u8]) -> Result<(bool, &[u8])> {
    let (bytes, checksum) = block.split_last_chunk().context(BLOCK_DAMAGE)?;
    let ([.., flag], payload) = bytes.split_first_chunk::<HEADER_BYTES>().context(BLOCK_DAMAGE)?;
    ensure!(*checksum == compute_checksum(address, bytes), BLOCK_DAMAGE);
    Ok((*flag != 0, payload))
}

pub fn decode_block(address: Address, block: &[u8]) -> Result<Vec<u8>> {
    match verify_block(address, block)? {
        (true, payload) => lz4_flex::block::decompress_size_prepended(payload).context(BLOCK_DAMAGE),
        (false, payload) => Ok(payload.into()),
    }
}

pub fn read_block(file: &File, file_id: u64, BlockHandle { offset, length }: BlockHandle) -> Result<Vec<u8>> {
    let mut block = vec![0; length as usize];
    file.read_exact_at(&mut block, offset).context(BLOCK_DAMAGE)?;
    decode_block((file_id, offset), &block)
}

/// Fills `part` from `start` on in the content of an uncompressed block. `checksum` is the part's CRC-32.
pub fn read_block_part(
    file: &File,
    block_offset: u64,
    start: usize,
    part: &mut [u8],
    checksum: u32,
) -> Result<()> {
    file.read_exact_at(part, block_offset + (HEADER_BYTES + start) as u64).context(BLOCK_DAMAGE)?;
    ensure!(crc32fast::hash(part) == checksum, BLOCK_DAMAGE);
    Ok(())
}

/// Copies the first `length` bytes of `source` and syncs them. Fails unless they are valid blocks.
pub fn copy_blocks(source: File, target: File, file_id: u64, length: u64) -> Result<()> {
    let (mut reader, mut writer) =
        (BufReader::with_capacity(1 << 20, source), BlockWriter::new(target, file_id));
    while writer.length < length {
        let mut header = [0; 4];
        reader.read_exact(&mut header).context(BLOCK_DAMAGE)?;
        let mut block = header.to_vec();
        (&mut reader)
            .take(u64::from(u32::from_le_bytes(header)).saturating_sub(4))
            .read_to_end(&mut block)?;
        verify_block((file_id, writer.length), &block)?;
        writer.append_encoded(&block)?;
    }
    writer.sync_file()
}

pub struct BlockWriter {
    writer: BufWriter<File>,
    file_id: u64,
    length: u64,
    synced_length: u64,
}

impl BlockWriter {
    pub fn new(file: File, file_id: u64) -> Self {
        Self { writer: BufWriter::with_capacity(256 << 10, file), file_id, length: 0, synced_length: 0 }
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub fn append_block(&mut self, content: &[u8], tries_compression: bool) -> Result<BlockHandle> {
        self.append_encoded(&encode_block((self.file_id, self.length), content, tries_compression))
    }

    fn append_encoded(&mut self, block: &[u8]) -> Result<BlockHandle> {
        let handle = BlockHandle { offset: self.length, length: block.len() as u32 };
        self.writer.write_all(block)?;
        self.length += block.len() as u64;
        if self.length >= self.synced_length + SYNC_INTERVAL_BYTES {
            self.sync_file()?;
        }
        Ok(handle)
    }

    pub fn sync_file(&mut self) -> Result<()> {
        self.writer.flush()?;
        self.synced_length = self.length;
        Ok(self.writer.get_ref().sync_data()?)
    }
}

/// Decoded blocks in two generations. The older one is dropped when the newer has half of the capacity.
pub struct BlockCache {
    capacity_bytes: usize,
    generations: RefCell<Generations>,
}

#[derive(Default)]
struct Generations {
    newer: HashMap<Address, Arc<Vec<u8>>>,
    newer_bytes: usize,
    older: HashMap<Address, Arc<Vec<u8>>>,
}

impl BlockCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, generations: RefCell::default() }
    }

    pub fn load_block(
        &self,
        address: Address,
        read: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Result<Arc<Vec<u8>>> {
        let Generations { newer, newer_bytes, older } = &mut *self.generations.borrow_mut();
        if let Some(block) = newer.get(&address) {
            return Ok(Arc::clone(block));
        }
        let block = older.remove(&address).map_or_else(|| read().map(Arc::new), Ok)?;
        *newer_bytes += block.len();
        if 2 * *newer_bytes > self.capacity_bytes {
            (*older, *newer_bytes) = (std::mem::take(newer), block.len());
        }
        newer.insert(address, Arc::clone(&block));
        Ok(block)
    }
}
