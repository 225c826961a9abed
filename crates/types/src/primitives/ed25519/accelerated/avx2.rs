//! Arithmetic modulo p = 2^255 - 19 on four elements at once, with AVX2 and FMA.
//!
//! Two fused multiply-adds give the exact product of two limbs of 43 bits, where an integer instruction takes 32.
//! It handles only public values, never a secret key.

use std::arch::x86_64::*;

use super::sums::{Words, define_sums};

pub const LANE_COUNT: usize = 4;

define_sums!("avx2,fma");

/// Four field elements, each the sum of six limbs. Limb i is a signed multiple of 2^`get_offset(i)`, and its range is
/// 2^`get_offset(i + 1)`.
///
/// After `load` and `multiply`, a limb's magnitude exceeds half its range by at most 2^10 of its units. `add` and
/// `subtract` need such operands, and do not carry. Only `multiply`, `blend` and `reduce` accept their results and
/// those of `load_factor`, which reach 1.001 times the range.
#[derive(Clone, Copy)]
pub struct Field([__m256d; 6]);

/// Builds six limbs from an expression of the limb index, which is a constant.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => { map_limbs!($index, $limb, 0 1 2 3 4 5) };
    ($index:ident, $limb:expr, $($value:literal)*) => { [$({ const $index: usize = $value; $limb }),*] };
}

/// The offsets of two limbs add up to at least that of their product's column.
const fn get_offset(index: usize) -> usize {
    (85 * index).div_ceil(2)
}

const fn get_width(index: usize) -> usize {
    get_offset(index + 1) - get_offset(index)
}

const fn get_power_of_two(exponent: usize) -> f64 {
    f64::from_bits((1023 + exponent as u64) << 52)
}

/// Returns the number whose last bit is the unit of limb `index`. Adding it rounds a value of less than 2^51 units.
const fn get_rounding_bias(index: usize) -> f64 {
    1.5 * get_power_of_two(52 + get_offset(index))
}

/// Moves a multiple of 2^255 to the lowest limbs.
const FOLD_FACTOR: f64 = 19.0 / get_power_of_two(255);

#[inline]
#[target_feature(enable = "avx2,fma")]
fn mask_limb(limb: __m256i, index: usize) -> __m256i {
    _mm256_and_si256(limb, _mm256_set1_epi64x((1 << get_width(index)) - 1))
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn shift_right(limb: __m256i, bit_count: usize) -> __m256i {
    _mm256_srl_epi64(limb, _mm_cvtsi64_si128(bit_count as i64))
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn shift_left(limb: __m256i, bit_count: usize) -> __m256i {
    _mm256_sll_epi64(limb, _mm_cvtsi64_si128(bit_count as i64))
}

/// Returns `limb` plus `carry`, which comes from the limb below `index`.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_carry(limb: __m256d, carry: __m256d, index: usize) -> __m256d {
    // The multiplier's ports have less work than the adder's.
    _mm256_fmadd_pd(carry, _mm256_set1_pd(if index == 0 { FOLD_FACTOR } else { 1.0 }), limb)
}

impl Field {
    /// Returns limbs from 0 to their range.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn load_factor(lanes: [&Words; LANE_COUNT]) -> Self {
        // Transposes four rows of four words.
        let join = |lane: usize, word: usize| -> __m256i {
            let (low, high) = (lanes[lane], lanes[lane + 2]);
            _mm256_set_m128i(
                bytemuck::cast([high[word], high[word + 1]]),
                bytemuck::cast([low[word], low[word + 1]]),
            )
        };
        let (first, second, third, fourth) = (join(0, 0), join(1, 0), join(0, 2), join(1, 2));
        let words = [
            _mm256_unpacklo_epi64(first, second),
            _mm256_unpackhi_epi64(first, second),
            _mm256_unpacklo_epi64(third, fourth),
            _mm256_unpackhi_epi64(third, fourth),
        ];
        Self(map_limbs!(|INDEX| {
            let (word, bit) = (get_offset(INDEX) / 64, get_offset(INDEX) % 64);
            let mut limb = shift_right(words[word], bit);
            if bit + get_width(INDEX) > 64 {
                limb = _mm256_or_si256(limb, shift_left(words[(word + 1) % 4], 64 - bit));
            }
            let bias = _mm256_set1_pd(get_rounding_bias(INDEX));
            _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(mask_limb(limb, INDEX)), bias), bias)
        }))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn load(lanes: [&Words; LANE_COUNT]) -> Self {
        Self::load_factor(lanes).reduce()
    }

    /// Accepts limbs below 2^51 of their units.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn reduce(&self) -> Self {
        let carries = map_limbs!(|INDEX| {
            let bias = _mm256_set1_pd(get_rounding_bias(INDEX + 1));
            _mm256_sub_pd(_mm256_add_pd(self.0[INDEX], bias), bias)
        });
        Self(map_limbs!(|INDEX| add_carry(
            _mm256_sub_pd(self.0[INDEX], carries[INDEX]),
            carries[(INDEX + 5) % 6],
            INDEX
        )))
    }

    /// Returns each element's representative below p.
    #[target_feature(enable = "avx2,fma")]
    pub fn store(&self) -> [Words; LANE_COUNT] {
        // Adds p, so that every limb is a positive integer.
        let limbs = map_limbs!(|INDEX| {
            let bias = get_rounding_bias(INDEX);
            let prime_limb = (1 << get_width(INDEX)) - if INDEX == 0 { 19 } else { 1 };
            let biased = _mm256_castpd_si256(_mm256_add_pd(self.0[INDEX], _mm256_set1_pd(bias)));
            _mm256_sub_epi64(biased, _mm256_set1_epi64x(bias.to_bits() as i64 - prime_limb))
        });
        // The value is below 2p, so the carry out of value + 19 is 1 exactly if it is at least p.
        let mut quotient = _mm256_set1_epi64x(19);
        for (index, limb) in limbs.iter().enumerate() {
            quotient = shift_right(_mm256_add_epi64(*limb, quotient), get_width(index));
        }
        let mut carry = _mm256_mul_epu32(quotient, _mm256_set1_epi64x(19));
        let mut words = [_mm256_setzero_si256(); 5];
        for (index, limb) in limbs.iter().enumerate() {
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
    #[target_feature(enable = "avx2,fma")]
    pub fn add(&self, other: &Self) -> Self {
        Self(map_limbs!(|INDEX| _mm256_add_pd(self.0[INDEX], other.0[INDEX])))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self(map_limbs!(|INDEX| _mm256_sub_pd(self.0[INDEX], other.0[INDEX])))
    }

    /// Splits each column into a high part, which is a multiple of the next limb's unit, and the rest.
    ///
    /// A column is below 2^49.4 of those units, so `highs` keep their exponents. Their changes are thus exact,
    /// and so is the rest of each product, which is at most half a unit. Column 5 is below 2^45.6 units before the fold.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn multiply(&self, other: &Self) -> Self {
        // Index 6 + i is limb i of `other`. Below that, limbs are folded.
        let factors =
            [map_limbs!(|INDEX| _mm256_mul_pd(other.0[INDEX], _mm256_set1_pd(FOLD_FACTOR))), other.0];
        let biases = map_limbs!(|COLUMN| _mm256_set1_pd(get_rounding_bias(COLUMN + 1)));
        let (mut highs, mut rests) = (biases, [_mm256_setzero_pd(); 6]);
        // The unknown count keeps the compiler from reordering the products, which would spill the columns.
        for index in 0..std::hint::black_box(6).min(6) {
            let (left, factors) = (self.0[index], &factors.as_flattened()[6 - index..][..6]);
            let _ = map_limbs!(|COLUMN| {
                let high = _mm256_fmadd_pd(left, factors[COLUMN], highs[COLUMN]);
                let rest = _mm256_fmadd_pd(left, factors[COLUMN], _mm256_sub_pd(highs[COLUMN], high));
                (highs[COLUMN], rests[COLUMN]) = (high, _mm256_add_pd(rests[COLUMN], rest));
            });
        }
        let carries = map_limbs!(|COLUMN| _mm256_sub_pd(highs[COLUMN], biases[COLUMN]));
        Self(map_limbs!(|INDEX| add_carry(rests[INDEX], carries[(INDEX + 5) % 6], INDEX))).reduce()
    }

    /// Takes the lanes that `mask` selects from `other`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn blend(&self, mask: u8, other: &Self) -> Self {
        let signs = _mm256_sllv_epi64(_mm256_set1_epi64x(mask.into()), _mm256_setr_epi64x(63, 62, 61, 60));
        Self(map_limbs!(|INDEX| _mm256_blendv_pd(self.0[INDEX], other.0[INDEX], _mm256_castsi256_pd(signs))))
    }

    /// Returns every second of the 8 lanes of `self` and `other`, from `first_lane`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn deinterleave(&self, other: &Self, first_lane: i64) -> Self {
        Self(map_limbs!(|INDEX| {
            let (left, right) = (self.0[INDEX], other.0[INDEX]);
            let pairs = if first_lane == 0 {
                _mm256_unpacklo_pd(left, right)
            } else {
                _mm256_unpackhi_pd(left, right)
            };
            _mm256_permute4x64_pd::<0b11_01_10_00>(pairs)
        }))
    }
}
