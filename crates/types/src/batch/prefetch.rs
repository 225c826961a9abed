//! Loads batches into the processor's cache before a loop needs them.
//!
//! Another core has decoded them, and a batch of ten transfers spans about 35 cache lines. See journal/execution-jobs.md.

use super::SignedBatch;

const LINE_BYTES: usize = 64;
/// The processor follows a longer buffer by itself.
const MAX_PREFETCHED_BYTES: usize = 16 * LINE_BYTES;
/// This many iterations take about as long as a miss. A buffer's address must arrive as much earlier again.
const DISTANCE: usize = 3;

/// What a loop reads of each batch.
#[derive(Clone, Copy, Debug)]
pub enum BatchPart {
    /// Every field, and the transfers.
    Content,
    /// The debtor, the id key and the transfers.
    Uetrs,
    TableKeys,
    /// What the records of transaction ids and spellings derive from.
    Records,
    Encoding,
}

#[inline(always)]
fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, length) =
        (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value).min(MAX_PREFETCHED_BYTES));
    let skipped_bytes = start.addr() % LINE_BYTES;
    for offset in (0..skipped_bytes + length).step_by(LINE_BYTES) {
        let _line = start.wrapping_sub(skipped_bytes).wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has the instruction, and it reads nothing that the program can observe.
        #[allow(unsafe_code)]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line);
        }
    }
}

impl BatchPart {
    #[inline(always)]
    fn prefetch_fields(self, SignedBatch(inner): &SignedBatch) {
        match self {
            Self::Content => prefetch_value(&**inner),
            Self::Uetrs => {
                prefetch_value(&inner.signed.batch.transfers);
                prefetch_value(&inner.signed.batch.debtor);
                prefetch_value(&inner.id_key);
            }
            Self::TableKeys => prefetch_value(&inner.table_keys),
            Self::Records => {
                prefetch_value(&inner.signed.batch.signer);
                prefetch_value(&inner.signed.batch.transaction_ids);
                prefetch_value(&inner.signed.batch.transfers);
                prefetch_value(&inner.content_hash);
                prefetch_value(&inner.spelling_key);
            }
            Self::Encoding => prefetch_value(&inner.encoded),
        }
    }

    #[inline(always)]
    fn prefetch_buffer(self, SignedBatch(inner): &SignedBatch) {
        match self {
            Self::Content | Self::Uetrs => prefetch_value(&inner.signed.batch.transfers[..]),
            Self::TableKeys => {
                inner.table_keys.get().into_iter().for_each(|(_, keys)| prefetch_value(&keys[..]))
            }
            Self::Records => {}
            Self::Encoding => prefetch_value(&inner.encoded[..]),
        }
    }

    /// Runs in iteration `index` of a loop, and starts to load the batches that `find_batch` gives for later ones.
    #[inline(always)]
    pub fn prefetch_after<'a>(self, index: usize, find_batch: impl Fn(usize) -> Option<&'a SignedBatch>) {
        find_batch(index + 2 * DISTANCE).into_iter().for_each(|batch| self.prefetch_fields(batch));
        find_batch(index + DISTANCE).into_iter().for_each(|batch| self.prefetch_buffer(batch));
    }
}

/// Loads the cache lines that lookups by debtor and hash need, in a loop so tight that many misses are in flight at
/// once. A loop with more work would wait for each.
pub fn preload_batches<'a>(batches: impl Iterator<Item = &'a SignedBatch>) {
    let load_fields = |batch: &SignedBatch| {
        batch.debtor.as_bytes()[0]
            ^ batch.0.content_hash.0[0]
            ^ batch.0.id_key.0[0]
            ^ batch.0.encoded.len() as u8
    };
    std::hint::black_box(batches.fold(0, |sum, batch| sum ^ load_fields(batch)));
}
