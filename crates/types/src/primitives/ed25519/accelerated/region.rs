//! The memory of the tables that are built together.

use memmap2::MmapMut;

use super::sums::Entry;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// From this size on, a region takes whole huge pages. With small ones, nearly every term would miss the TLB.
const MIN_HUGE_BYTES: usize = HUGE_PAGE_BYTES / 4;

pub struct Region {
    memory: MmapMut,
    /// The offset and the length of the entries.
    start: usize,
    entry_bytes: usize,
}

impl Region {
    /// `entry_count` must be at least 1.
    pub fn allocate(entry_count: usize) -> Self {
        let entry_bytes = entry_count * size_of::<Entry>();
        let map_memory = |byte_count| MmapMut::map_anon(byte_count).expect("no memory for Ed25519 tables");
        if entry_bytes < MIN_HUGE_BYTES {
            return Self { memory: map_memory(entry_bytes), start: 0, entry_bytes };
        }
        // What lies outside the aligned pages is never touched.
        let memory = map_memory(entry_bytes.next_multiple_of(HUGE_PAGE_BYTES) + HUGE_PAGE_BYTES);
        #[cfg(target_os = "linux")]
        let _ = memory.advise(memmap2::Advice::HugePage);
        Self { start: memory.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES, memory, entry_bytes }
    }

    pub fn get_byte_count(&self) -> usize {
        self.memory.len()
    }

    pub fn get_entries(&self) -> &[Entry] {
        bytemuck::cast_slice(&self.memory[self.start..][..self.entry_bytes])
    }

    pub fn get_entries_mut(&mut self) -> &mut [Entry] {
        bytemuck::cast_slice_mut(&mut self.memory[self.start..][..self.entry_bytes])
    }
}
