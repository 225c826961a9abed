//! Blocks that end in a CRC-32 of their content and their address.

pub const CHECKSUM_BYTES: usize = 4;

/// `address` makes a block that was written to, or read from, the wrong offset invalid.
pub fn compute_checksum(address: u64, content: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial((address ^ (address >> 32)) as u32);
    hasher.update(content);
    // No block of zeros is valid, whatever its address.
    hasher.finalize().max(1)
}

/// Overwrites the end of `block` with the checksum of the rest.
pub fn seal_block(address: u64, block: &mut [u8]) {
    let (content, checksum) = block.split_at_mut(block.len() - CHECKSUM_BYTES);
    checksum.copy_from_slice(&compute_checksum(address, content).to_le_bytes());
}

/// Returns the content of `block` if its checksum matches.
pub fn verify_block(address: u64, block: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = block.split_last_chunk::<CHECKSUM_BYTES>()?;
    (compute_checksum(address, content) == u32::from_le_bytes(*checksum)).then_some(content)
}

/// Returns the `N` bytes at `offset`, which must be in bounds.
pub fn get_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("the field is within a block of fixed size")
}
