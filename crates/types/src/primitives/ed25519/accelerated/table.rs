//! Verification with precomputed multiples of the base point B and of the key A.
//!
//! With one table row for each digit of a scalar, [S]B - [k]A is a sum of 80 or 56 table entries and
//! needs no doubling. If that sum encodes to R, the signature is valid by ZIP-215.
//! See journal/ed25519-tables.md.

use std::{ops::Range, sync::Arc};

use curve25519_dalek::{EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT};
use sha2::{Digest, Sha512};

use super::{backend::Backend, region::Region, sums::Entry};
use crate::{SignatureCheck, TableSize};

/// A table entry, and whether it is subtracted.
pub type Term<'a> = (&'a Entry, bool);

/// For each digit index i, the points [d * 2^(i * digit bits)]P, d = 0 to 2^(digit bits - 1).
#[derive(Clone)]
pub struct Table {
    size: TableSize,
    region: Arc<Region>,
    range: Range<usize>,
}

/// The order of B, as its low and high 128 bits.
const GROUP_ORDER: (u128, u128) = (0x14def9dea2f79cd65812631a5cf5d3ed, 1 << 124);

/// Returns the bits of a digit for B and for a key. All keys share the table of B, so it can have wider
/// digits. The rows of both tables add up to a multiple of every backend's lane count.
const fn get_digit_bits(size: TableSize) -> (usize, usize) {
    match size {
        TableSize::Small => (9, 5),
        TableSize::Large => (11, 8),
    }
}

/// A scalar is below 2^253, and one more bit takes the last carry.
const fn count_rows(digit_bits: usize) -> usize {
    254usize.div_ceil(digit_bits)
}

pub const fn count_terms(size: TableSize) -> usize {
    let (base_bits, key_bits) = get_digit_bits(size);
    count_rows(base_bits) + count_rows(key_bits)
}

const fn count_row_entries(digit_bits: usize) -> usize {
    1 + (1 << (digit_bits - 1))
}

/// Returns [2^(i * `digit_bits`)]`point` for each digit index i.
fn list_row_bases(point: EdwardsPoint, digit_bits: usize) -> Vec<EdwardsPoint> {
    let shift_point = |point: &EdwardsPoint| Some((0..digit_bits).fold(*point, |point, _| point + point));
    std::iter::successors(Some(point), shift_point).take(count_rows(digit_bits)).collect()
}

impl Table {
    pub fn build_for_base(backend: &Backend, size: TableSize) -> Self {
        Self::build_all(backend, &[ED25519_BASEPOINT_POINT], size, get_digit_bits(size).0).remove(0)
    }

    /// The tables share one region.
    pub fn build_for_keys(backend: &Backend, keys: &[EdwardsPoint], size: TableSize) -> Vec<Self> {
        Self::build_all(backend, &Vec::from_iter(keys.iter().map(|key| -key)), size, get_digit_bits(size).1)
    }

    fn build_all(
        backend: &Backend,
        points: &[EdwardsPoint],
        size: TableSize,
        digit_bits: usize,
    ) -> Vec<Self> {
        let length = count_rows(digit_bits) * count_row_entries(digit_bits);
        let mut region = Region::allocate(points.len() * length);
        for (point, entries) in std::iter::zip(points, region.get_entries_mut().chunks_mut(length)) {
            backend.write_multiples(&list_row_bases(*point, digit_bits), entries);
        }
        let region = Arc::new(region);
        let build_table =
            |index| Self { size, region: Arc::clone(&region), range: index * length..(index + 1) * length };
        (0..points.len()).map(build_table).collect()
    }

    pub fn get_size(&self) -> TableSize {
        self.size
    }

    pub fn get_region(&self) -> &Arc<Region> {
        &self.region
    }

    /// Appends one term for each signed digit.
    #[inline(always)]
    fn select_terms<'a>(&'a self, scalar: &[u8; 32], bits: usize, terms: &mut Vec<Term<'a>>) {
        let (entries, radix) = (&self.region.get_entries()[self.range.clone()], 1usize << bits);
        let (mut bytes, mut carry) = ([0; 35], 0);
        bytes[..32].copy_from_slice(scalar);
        let rows = entries.chunks_exact(count_row_entries(bits)).take(count_rows(bits));
        terms.extend(rows.enumerate().map(|(index, row)| {
            let window =
                u32::from_le_bytes(*bytes[index * bits / 8..].first_chunk().expect("bytes is padded"));
            let digit = ((window >> (index * bits % 8)) as usize & (radix - 1)) + carry;
            let is_negative = digit > radix / 2;
            carry = usize::from(is_negative);
            (&row[digit.min(radix - digit)], is_negative)
        }));
    }
}

pub fn is_canonical(scalar: &[u8; 32]) -> bool {
    let [low, high] = bytemuck::cast::<_, [[u8; 16]; 2]>(*scalar).map(u128::from_le_bytes);
    (high, low) < (GROUP_ORDER.1, GROUP_ORDER.0)
}

/// Appends the terms of [S]B - [k]A. Returns false, and appends none, if S is not below the group order.
pub fn select_terms<'a>(
    base_table: &'a Table,
    key_table: &'a Table,
    check: &SignatureCheck<'_>,
    terms: &mut Vec<Term<'a>>,
) -> bool {
    let [commitment, response]: &[[u8; 32]; 2] = bytemuck::cast_ref(&check.signature.0);
    if !is_canonical(response) {
        return false;
    }
    let message = [*commitment, check.key.0.get_bytes(), check.digest.0];
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(message.as_flattened()).into());
    // Each size gets its own code, with constant shifts.
    macro_rules! select_with {
        ($size:expr) => {{
            base_table.select_terms(response, get_digit_bits($size).0, terms);
            key_table.select_terms(challenge.as_bytes(), get_digit_bits($size).1, terms);
        }};
    }
    match key_table.size {
        TableSize::Small => select_with!(TableSize::Small),
        TableSize::Large => select_with!(TableSize::Large),
    }
    true
}
