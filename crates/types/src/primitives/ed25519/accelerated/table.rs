//! Verification with precomputed multiples of the base point B and of the key A.
//!
//! With one table row for each digit of a scalar, [S]B - [k]A is a sum of 80 or 56 table entries and
//! needs no doubling. If that sum encodes to R, the signature is valid by ZIP-215.
//! See journal/ed25519-tables.md.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, traits::Identity};
use sha2::{Digest, Sha512};

use super::{backend::Backend, sums::Entry};
use crate::{SignatureCheck, TableSize};

/// A table entry, and whether it is subtracted.
pub type Term<'a> = (&'a Entry, bool);

/// The identity, and then for each digit index i the points [d * 2^(i * `digit_bits`)]P, d = 1 to 2^(`digit_bits` - 1).
pub struct Table {
    size: TableSize,
    digit_bits: usize,
    entries: Vec<Entry>,
}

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

impl Table {
    pub fn build_for_base(backend: &Backend, size: TableSize) -> Self {
        Self::build(backend, ED25519_BASEPOINT_POINT, size, get_digit_bits(size).0)
    }

    pub fn build_for_key(backend: &Backend, key: EdwardsPoint, size: TableSize) -> Self {
        Self::build(backend, -key, size, get_digit_bits(size).1)
    }

    fn build(backend: &Backend, point: EdwardsPoint, size: TableSize, digit_bits: usize) -> Self {
        let (row_count, row_length) = (count_rows(digit_bits), 1 << (digit_bits - 1));
        let mut points = Vec::with_capacity(1 + row_count * row_length);
        points.push(EdwardsPoint::identity());
        let mut row_base = point;
        for _ in 0..row_count {
            let mut multiple = row_base;
            points.push(multiple);
            for _ in 1..row_length {
                multiple += row_base;
                points.push(multiple);
            }
            row_base = multiple + multiple;
        }
        Self { size, digit_bits, entries: backend.convert_points(&points) }
    }

    pub fn get_size(&self) -> TableSize {
        self.size
    }

    pub fn get_byte_count(&self) -> usize {
        size_of_val(&self.entries[..])
    }

    /// Appends one term for each signed digit.
    fn select_terms<'a>(&'a self, scalar: &Scalar, terms: &mut Vec<Term<'a>>) {
        let (bits, row_length) = (self.digit_bits, 1 << (self.digit_bits - 1));
        let (mut bytes, mut carry) = ([0; 35], 0);
        bytes[..32].copy_from_slice(scalar.as_bytes());
        terms.extend((0..count_rows(bits)).map(|row| {
            let window = u32::from_le_bytes(*bytes[row * bits / 8..].first_chunk().expect("bytes is padded"));
            let digit = ((window >> (row * bits % 8)) as usize & (2 * row_length - 1)) + carry;
            let is_negative = digit > row_length;
            let magnitude = digit.min(2 * row_length - digit);
            carry = usize::from(is_negative);
            (&self.entries[usize::from(magnitude != 0) * (row * row_length + magnitude)], is_negative)
        }));
    }
}

/// Appends the terms of [S]B - [k]A. Returns false, and appends none, if S is not below the group order.
pub fn select_terms<'a>(
    base_table: &'a Table,
    key_table: &'a Table,
    check: &SignatureCheck<'_>,
    terms: &mut Vec<Term<'a>>,
) -> bool {
    let (commitment, response) = check.signature.0.split_at(32);
    let response = Scalar::from_canonical_bytes(response.try_into().expect("a signature has 64 bytes"));
    let Some(response) = response.into_option() else { return false };
    let hasher = Sha512::new().chain_update(commitment).chain_update(check.key.0.get_bytes());
    let challenge = Scalar::from_bytes_mod_order_wide(&hasher.chain_update(check.digest.0).finalize().into());
    base_table.select_terms(&response, terms);
    key_table.select_terms(&challenge, terms);
    true
}
