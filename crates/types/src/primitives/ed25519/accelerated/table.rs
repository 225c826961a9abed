//! Verification with precomputed multiples of the base point B and of the key A.
//!
//! With one table row for each digit of a scalar, [S]B - [k]A is a sum of 80 table entries and
//! needs no doubling. If that sum encodes to R, the signature is valid by ZIP-215.
//! See journal/ed25519-tables.md.

use curve25519_dalek::{EdwardsPoint, Scalar, traits::Identity};
use sha2::{Digest, Sha512};

use super::{backend::Backend, sums::Entry};
use crate::SignatureCheck;

/// All keys share the table of B, so it can have wider digits.
pub const BASE_DIGIT_BITS: usize = 9;
pub const KEY_DIGIT_BITS: usize = 5;
pub const TERM_COUNT: usize = BaseTable::ROW_COUNT + KeyTable::ROW_COUNT;

/// A table entry, and whether it is subtracted.
pub type Term<'a> = (&'a Entry, bool);

/// The identity, and then for each digit index i the points [d * 2^(i * BITS)]P, d = 1 to 2^(BITS - 1).
pub struct Table<const BITS: usize>(Vec<Entry>);

pub type BaseTable = Table<BASE_DIGIT_BITS>;
/// The multiples of -A.
pub type KeyTable = Table<KEY_DIGIT_BITS>;

impl<const BITS: usize> Table<BITS> {
    /// A scalar is below 2^253, and one more bit takes the last carry.
    const ROW_COUNT: usize = 254usize.div_ceil(BITS);
    const ROW_LENGTH: usize = 1 << (BITS - 1);
    const ENTRY_COUNT: usize = 1 + Self::ROW_COUNT * Self::ROW_LENGTH;
    pub const BYTE_COUNT: usize = Self::ENTRY_COUNT * size_of::<Entry>();

    pub fn build(backend: &Backend, point: EdwardsPoint) -> Self {
        let mut points = Vec::with_capacity(Self::ENTRY_COUNT);
        points.push(EdwardsPoint::identity());
        let mut row_base = point;
        while points.len() < Self::ENTRY_COUNT {
            let mut multiple = row_base;
            points.push(multiple);
            for _ in 1..Self::ROW_LENGTH {
                multiple += row_base;
                points.push(multiple);
            }
            row_base = multiple + multiple;
        }
        Self(backend.convert_points(&points))
    }

    /// Selects one term for each signed digit.
    fn select_terms<'a>(&'a self, scalar: &Scalar, terms: &mut [Term<'a>]) {
        let (mut bytes, mut carry) = ([0; 33], 0);
        bytes[..32].copy_from_slice(scalar.as_bytes());
        for (row, term) in terms.iter_mut().enumerate() {
            let window = u16::from_le_bytes([bytes[row * BITS / 8], bytes[row * BITS / 8 + 1]]);
            let digit = usize::from(window >> (row * BITS % 8)) % (1 << BITS) + carry;
            let is_negative = digit > Self::ROW_LENGTH;
            let magnitude = digit.min((1 << BITS) - digit);
            carry = usize::from(is_negative);
            *term =
                (&self.0[usize::from(magnitude != 0) * (row * Self::ROW_LENGTH + magnitude)], is_negative);
        }
    }
}

/// Returns the terms of [S]B - [k]A, or `None` if S is not below the group order.
pub fn select_terms<'a>(
    base_table: &'a BaseTable,
    key_table: &'a KeyTable,
    check: &SignatureCheck<'_>,
) -> Option<[Term<'a>; TERM_COUNT]> {
    let (commitment, response) = check.signature.0.split_at(32);
    let response = Scalar::from_canonical_bytes(response.try_into().ok()?).into_option()?;
    let hasher = Sha512::new().chain_update(commitment).chain_update(check.key.0.get_bytes());
    let challenge = Scalar::from_bytes_mod_order_wide(&hasher.chain_update(check.digest.0).finalize().into());
    let mut terms = [(&base_table.0[0], false); TERM_COUNT];
    let (base_terms, key_terms) = terms.split_at_mut(BaseTable::ROW_COUNT);
    base_table.select_terms(&response, base_terms);
    key_table.select_terms(&challenge, key_terms);
    Some(terms)
}
