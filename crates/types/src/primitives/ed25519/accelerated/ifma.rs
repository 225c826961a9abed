//! Arithmetic modulo p = 2^255 - 19 on eight elements at once, with AVX-512 IFMA.
//!
//! It handles only public values, never a secret key.

use std::arch::x86_64::*;

use super::sums::{Words, define_sums};

pub const LANE_COUNT: usize = 8;
const LIMB_MASK: i64 = (1 << 51) - 1;

define_sums!("avx512ifma");

/// Eight field elements, each in five limbs of radix 2^51. Every operation ends with a carry, so
/// every limb is below 2^51 + 2^18, and fits the 52 bits that IFMA multiplies.
#[derive(Clone, Copy)]
pub struct Field([__m512i; 5]);

/// Builds five limbs from an expression of the limb index.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {{
        let mut limbs = [_mm512_setzero_si512(); 5];
        for ($index, limb) in limbs.iter_mut().enumerate() {
            *limb = $limb;
        }
        limbs
    }};
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn mask_limb(limb: __m512i) -> __m512i {
    _mm512_and_si512(limb, _mm512_set1_epi64(LIMB_MASK))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn multiply_by_19(limb: __m512i) -> __m512i {
    _mm512_add_epi64(_mm512_add_epi64(limb, _mm512_slli_epi64::<1>(limb)), _mm512_slli_epi64::<4>(limb))
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn load(lanes: [&Words; LANE_COUNT]) -> Self {
        // Transposes eight rows of four words.
        let join = |low: usize| -> __m512i { bytemuck::cast([*lanes[low], *lanes[low + 2]]) };
        let (first, second, third, fourth) = (join(0), join(1), join(4), join(5));
        let even = [_mm512_unpacklo_epi64(first, second), _mm512_unpacklo_epi64(third, fourth)];
        let odd = [_mm512_unpackhi_epi64(first, second), _mm512_unpackhi_epi64(third, fourth)];
        let words = [
            _mm512_shuffle_i64x2::<0b10_00_10_00>(even[0], even[1]),
            _mm512_shuffle_i64x2::<0b10_00_10_00>(odd[0], odd[1]),
            _mm512_shuffle_i64x2::<0b11_01_11_01>(even[0], even[1]),
            _mm512_shuffle_i64x2::<0b11_01_11_01>(odd[0], odd[1]),
        ];
        Self([
            mask_limb(words[0]),
            mask_limb(_mm512_or_si512(_mm512_srli_epi64::<51>(words[0]), _mm512_slli_epi64::<13>(words[1]))),
            mask_limb(_mm512_or_si512(_mm512_srli_epi64::<38>(words[1]), _mm512_slli_epi64::<26>(words[2]))),
            mask_limb(_mm512_or_si512(_mm512_srli_epi64::<25>(words[2]), _mm512_slli_epi64::<39>(words[3]))),
            mask_limb(_mm512_srli_epi64::<12>(words[3])),
        ])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn load_factor(lanes: [&Words; LANE_COUNT]) -> Self {
        Self::load(lanes)
    }

    /// Every operation has carried already.
    #[inline]
    pub fn reduce(&self) -> Self {
        *self
    }

    /// Returns each element's representative below p.
    #[target_feature(enable = "avx512ifma")]
    pub fn store(&self) -> [Words; LANE_COUNT] {
        // The value is below 2p, so the carry out of value + 19 is 1 exactly if it is at least p.
        let mut quotient = _mm512_set1_epi64(19);
        for limb in self.0 {
            quotient = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, quotient));
        }
        let mut carry = multiply_by_19(quotient);
        let limbs: [[u64; 8]; 5] = bytemuck::cast(map_limbs!(|index| {
            let sum = _mm512_add_epi64(self.0[index], carry);
            carry = _mm512_srli_epi64::<51>(sum);
            mask_limb(sum)
        }));
        std::array::from_fn(|lane| {
            std::array::from_fn(|word| {
                limbs[word][lane] >> (13 * word) | limbs[word + 1][lane] << (51 - 13 * word)
            })
        })
    }

    /// Accepts limbs of any size.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn carry(limbs: [__m512i; 5]) -> Self {
        Self(map_limbs!(|index| {
            let (low, carry) = (mask_limb(limbs[index]), _mm512_srli_epi64::<51>(limbs[(index + 4) % 5]));
            if index == 0 {
                _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19))
            } else {
                _mm512_add_epi64(low, carry)
            }
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self::carry(map_limbs!(|index| _mm512_add_epi64(self.0[index], other.0[index])))
    }

    /// Adds 2p first, so that no limb goes below 0.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self::carry(map_limbs!(|index| {
            let offset = _mm512_set1_epi64(2 * if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK });
            _mm512_sub_epi64(_mm512_add_epi64(self.0[index], offset), other.0[index])
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let (mut low, mut high) = ([_mm512_setzero_si512(); 10], [_mm512_setzero_si512(); 10]);
        for left in 0..5 {
            for right in 0..5 {
                let column = left + right;
                low[column] = _mm512_madd52lo_epu64(low[column], self.0[left], other.0[right]);
                high[column + 1] = _mm512_madd52hi_epu64(high[column + 1], self.0[left], other.0[right]);
            }
        }
        // A high half has weight 2^52, twice that of the next limb. Each column is below 2^56, and
        // 2^255 = 19 folds the upper five into limbs below 2^61.
        let get_column = |index: usize| _mm512_add_epi64(low[index], _mm512_slli_epi64::<1>(high[index]));
        Self::carry(map_limbs!(|index| _mm512_add_epi64(
            get_column(index),
            multiply_by_19(get_column(index + 5))
        )))
    }

    /// Takes the lanes that `mask` selects from `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(&self, mask: u8, other: &Self) -> Self {
        Self(map_limbs!(|index| _mm512_mask_blend_epi64(mask, self.0[index], other.0[index])))
    }

    /// Returns every second of the 16 lanes of `self` and `other`, from `first_lane`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn deinterleave(&self, other: &Self, first_lane: i64) -> Self {
        let lanes =
            _mm512_add_epi64(_mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14), _mm512_set1_epi64(first_lane));
        Self(map_limbs!(|index| _mm512_permutex2var_epi64(self.0[index], lanes, other.0[index])))
    }
}
