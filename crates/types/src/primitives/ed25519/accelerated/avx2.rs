//! Arithmetic modulo p = 2^255 - 19 on four elements at once, with AVX2.
//!
//! It handles only public values, never a secret key.

use std::arch::x86_64::*;

use super::sums::{Words, define_sums};

pub const LANE_COUNT: usize = 4;

define_sums!("avx2");

/// Four field elements, each in ten limbs of alternately 26 and 25 bits.
///
/// After `load` and `multiply`, a limb exceeds its width by less than 2^18. `add` and `subtract` need
/// such operands and do not carry. Their limbs are below 3.01 times the width's range, which only
/// `multiply` and `blend` accept.
#[derive(Clone, Copy)]
pub struct Field([__m256i; 10]);

/// Builds ten limbs from an expression of the limb index, which is a constant.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => { map_limbs!($index, $limb, 0 1 2 3 4 5 6 7 8 9) };
    ($index:ident, $limb:expr, $($value:literal)*) => { [$({ const $index: usize = $value; $limb }),*] };
}

const fn get_width(index: usize) -> usize {
    26 - index % 2
}

const fn get_offset(index: usize) -> usize {
    (51 * index).div_ceil(2)
}

#[inline]
#[target_feature(enable = "avx2")]
fn mask_limb(limb: __m256i, index: usize) -> __m256i {
    _mm256_and_si256(limb, _mm256_set1_epi64x((1 << get_width(index)) - 1))
}

#[inline]
#[target_feature(enable = "avx2")]
fn shift_right(limb: __m256i, bit_count: usize) -> __m256i {
    _mm256_srl_epi64(limb, _mm_cvtsi64_si128(bit_count as i64))
}

#[inline]
#[target_feature(enable = "avx2")]
fn shift_left(limb: __m256i, bit_count: usize) -> __m256i {
    _mm256_sll_epi64(limb, _mm_cvtsi64_si128(bit_count as i64))
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_by_19(limb: __m256i) -> __m256i {
    _mm256_add_epi64(_mm256_add_epi64(limb, shift_left(limb, 1)), shift_left(limb, 4))
}

/// Moves the excess of one limb to the next.
#[inline]
#[target_feature(enable = "avx2")]
fn carry_limb(limbs: &mut [__m256i; 10], index: usize) {
    let (carry, next) = (shift_right(limbs[index], get_width(index)), (index + 1) % 10);
    limbs[next] = _mm256_add_epi64(limbs[next], if next == 0 { multiply_by_19(carry) } else { carry });
    limbs[index] = mask_limb(limbs[index], index);
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn load(lanes: [&Words; LANE_COUNT]) -> Self {
        // Transposes four rows of four words.
        let get_row = |lane: usize| -> __m256i { bytemuck::cast(*lanes[lane]) };
        let (first, second, third, fourth) = (get_row(0), get_row(1), get_row(2), get_row(3));
        let even = [_mm256_unpacklo_epi64(first, second), _mm256_unpacklo_epi64(third, fourth)];
        let odd = [_mm256_unpackhi_epi64(first, second), _mm256_unpackhi_epi64(third, fourth)];
        let words = [
            _mm256_permute2x128_si256::<0x20>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x20>(odd[0], odd[1]),
            _mm256_permute2x128_si256::<0x31>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x31>(odd[0], odd[1]),
        ];
        Self(map_limbs!(|INDEX| {
            let (word, bit) = (get_offset(INDEX) / 64, get_offset(INDEX) % 64);
            let mut limb = shift_right(words[word], bit);
            if bit + get_width(INDEX) > 64 {
                limb = _mm256_or_si256(limb, shift_left(words[(word + 1) % 4], 64 - bit));
            }
            mask_limb(limb, INDEX)
        }))
    }

    /// Returns each element's representative below p.
    #[target_feature(enable = "avx2")]
    pub fn store(&self) -> [Words; LANE_COUNT] {
        // The value is below 2p, so the carry out of value + 19 is 1 exactly if it is at least p.
        let mut quotient = _mm256_set1_epi64x(19);
        for (index, limb) in self.0.iter().enumerate() {
            quotient = shift_right(_mm256_add_epi64(*limb, quotient), get_width(index));
        }
        let (mut carry, mut words) = (multiply_by_19(quotient), [_mm256_setzero_si256(); 5]);
        for (index, limb) in self.0.iter().enumerate() {
            let (sum, word, bit) =
                (_mm256_add_epi64(*limb, carry), get_offset(index) / 64, get_offset(index) % 64);
            carry = shift_right(sum, get_width(index));
            words[word] = _mm256_or_si256(words[word], shift_left(mask_limb(sum, index), bit));
            words[word + 1] = _mm256_or_si256(words[word + 1], shift_right(mask_limb(sum, index), 64 - bit));
        }
        let words: [[u64; LANE_COUNT]; 5] = bytemuck::cast(words);
        std::array::from_fn(|lane| std::array::from_fn(|word| words[word][lane]))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, other: &Self) -> Self {
        Self(map_limbs!(|INDEX| _mm256_add_epi64(self.0[INDEX], other.0[INDEX])))
    }

    /// Adds 2p first, so that no limb goes below 0.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self(map_limbs!(|INDEX| {
            let offset = _mm256_set1_epi64x(2 * ((1 << get_width(INDEX)) - if INDEX == 0 { 19 } else { 1 }));
            _mm256_sub_epi64(_mm256_add_epi64(self.0[INDEX], offset), other.0[INDEX])
        }))
    }

    /// 19 * 3.01 * 2^26 is below 2^32, and a column is below 125 * 3.01^2 * 2^52, which is below 2^63.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn multiply(&self, other: &Self) -> Self {
        // Index 10 + i is limb i of `other`. Below that, limbs are folded by 2^255 = 19.
        let factors = [
            map_limbs!(|INDEX| _mm256_mul_epu32(other.0[INDEX], _mm256_set1_epi64x(19))),
            map_limbs!(|INDEX| other.0[INDEX]),
        ];
        let mut columns = [_mm256_setzero_si256(); 10];
        // The compiler must not unroll this loop, or it spills the columns.
        for pair in 0..std::hint::black_box(5).min(5) {
            let (even, odd) = (self.0[2 * pair], self.0[2 * pair + 1]);
            let factors = &factors.as_flattened()[9 - 2 * pair..][..11];
            // In an even column, an odd limb meets another, and both offsets were rounded up.
            let odd = [_mm256_add_epi32(odd, odd), odd];
            columns = map_limbs!(|COLUMN| _mm256_add_epi64(
                _mm256_add_epi64(columns[COLUMN], _mm256_mul_epu32(even, factors[COLUMN + 1])),
                _mm256_mul_epu32(odd[COLUMN % 2], factors[COLUMN])
            ));
        }
        // Two interleaved chains.
        let _ = map_limbs!(|STEP| carry_limb(&mut columns, STEP / 2 + STEP % 2 * 5));
        carry_limb(&mut columns, 5);
        carry_limb(&mut columns, 0);
        Self(columns)
    }

    /// Takes the lanes that `mask` selects from `other`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn blend(&self, mask: u8, other: &Self) -> Self {
        let bits = _mm256_setr_epi64x(1, 2, 4, 8);
        let mask = _mm256_cmpeq_epi64(_mm256_and_si256(_mm256_set1_epi64x(mask.into()), bits), bits);
        Self(map_limbs!(|INDEX| _mm256_blendv_epi8(self.0[INDEX], other.0[INDEX], mask)))
    }

    /// Returns every second of the 8 lanes of `self` and `other`, from `first_lane`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn deinterleave(&self, other: &Self, first_lane: i64) -> Self {
        Self(map_limbs!(|INDEX| {
            let (left, right) = (self.0[INDEX], other.0[INDEX]);
            let pairs = if first_lane == 0 {
                _mm256_unpacklo_epi64(left, right)
            } else {
                _mm256_unpackhi_epi64(left, right)
            };
            _mm256_permute4x64_epi64::<0b11_01_10_00>(pairs)
        }))
    }
}
