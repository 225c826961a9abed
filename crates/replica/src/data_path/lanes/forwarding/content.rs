//! The encoding of a batch as a chain of chunks. Each chunk's hash covers the next one's, so a node that knows the
//! first hash verifies each chunk on arrival, and can pass it on before the batch is complete.

use meridel_types::Hash;

use crate::{Chunks, ContentId};

pub(super) const CHUNK_BYTES: usize = 4 << 10;

#[derive(Clone, Debug)]
pub(crate) struct Content {
    id: ContentId,
    /// A verified prefix of whole chunks.
    bytes: Vec<u8>,
    /// The hash of each held chunk, and of the next one.
    hashes: Vec<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ForgedChunks;

/// Returns the hash of each chunk of `bytes`, followed by `next_hash`.
fn compute_hashes(bytes: &[u8], next_hash: Hash) -> Vec<Hash> {
    let mut hashes = vec![next_hash; bytes.len().div_ceil(CHUNK_BYTES) + 1];
    for (index, chunk) in bytes.chunks(CHUNK_BYTES).enumerate().rev() {
        hashes[index] = Hash::digest_parts(&[b"meridel/chunk/1\0", &hashes[index + 1].0, chunk]);
    }
    hashes
}

impl Content {
    /// `bytes` must be shorter than 4 GiB.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        let hashes = compute_hashes(&bytes, Hash::ZERO);
        Self { id: ContentId { hash: hashes[0], length: bytes.len() as u32 }, bytes, hashes }
    }

    /// Returns the content `id` without any chunk.
    pub fn from_id(id: ContentId) -> Self {
        Self { id, bytes: Vec::new(), hashes: vec![id.hash] }
    }

    pub fn get_id(&self) -> ContentId {
        self.id
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn is_complete(&self) -> bool {
        self.bytes.len() == self.id.length as usize
    }

    /// Returns the number of new bytes. Only chunks that continue the prefix are hashed.
    pub fn append_chunks(&mut self, chunks: &Chunks) -> Result<usize, ForgedChunks> {
        let (start, length) = (chunks.offset as usize, self.id.length as usize);
        let end = start + chunks.bytes.len();
        if start % CHUNK_BYTES != 0 || end > length || (end < length && !end.is_multiple_of(CHUNK_BYTES)) {
            return Err(ForgedChunks);
        }
        let Some(held_bytes) = self.bytes.len().checked_sub(start).filter(|_| end > self.bytes.len()) else {
            return Ok(0);
        };
        let new_bytes = &chunks.bytes[held_bytes..];
        let hashes = compute_hashes(new_bytes, chunks.next_hash);
        if self.hashes.last() != hashes.first() {
            return Err(ForgedChunks);
        }
        self.hashes.extend_from_slice(&hashes[1..]);
        self.bytes.extend_from_slice(new_bytes);
        Ok(new_bytes.len())
    }

    /// Returns the held chunks from `offset` on: at least one, and otherwise at most `max_bytes`.
    pub fn build_chunks(&self, offset: u32, max_bytes: usize) -> Option<Chunks> {
        let start =
            Some(offset as usize).filter(|start| *start < self.bytes.len() && start % CHUNK_BYTES == 0)?;
        let end = self.bytes.len().min(start + (max_bytes / CHUNK_BYTES).max(1) * CHUNK_BYTES);
        let (bytes, next_hash) = (self.bytes[start..end].to_vec(), self.hashes[end.div_ceil(CHUNK_BYTES)]);
        Some(Chunks { id: self.id, offset, bytes, next_hash })
    }
}
