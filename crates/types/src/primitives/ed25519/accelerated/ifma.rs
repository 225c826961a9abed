//! Sums of table entries on eight AVX-512 lanes.
//!
//! Each lane adds an eighth of a sum's terms, and three rounds of pairwise additions then leave one
//! whole sum in each lane. The formulas are those of Hisil, Wong, Carter and Dawson for extended
//! coordinates, which are complete on this curve, so Z is never 0.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

use curve25519_dalek::{EdwardsPoint, edwards::CompressedEdwardsY};

use super::{
    field::{Field, Words},
    table::{TERM_COUNT, Term},
};

const ZERO: Words = [0; 4];
const ONE: Words = [1, 0, 0, 0];
/// The even square root of -1.
const SQRT_MINUS_ONE: Words =
    [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];
/// Twice the curve parameter d.
const TWO_D: Words = [0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7];

/// An affine point as y + x, y - x and 2dxy. The alignment keeps it within two cache lines.
#[repr(align(32))]
pub struct Entry([Words; 3]);

/// Exists only on a processor with AVX-512 IFMA.
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")).then_some(Self(()))
    }

    #[allow(unsafe_code)]
    pub fn convert_points(&self, points: &[EdwardsPoint]) -> Vec<Entry> {
        // SAFETY: `self` proves that the processor has the function's target features.
        unsafe { convert_points(points) }
    }

    /// Returns the canonical encoding of each sum.
    #[allow(unsafe_code)]
    pub fn compute_sums(&self, sums: &[[Term<'_>; TERM_COUNT]]) -> Vec<[u8; 32]> {
        // SAFETY: `self` proves that the processor has the function's target features.
        unsafe { compute_sums(sums) }
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn broadcast(words: &Words) -> Field {
    Field::load([words; 8])
}

/// Loads the y coordinates of 1 to 8 encoded points.
#[target_feature(enable = "avx512ifma")]
fn load_y(encodings: &[CompressedEdwardsY]) -> Field {
    let lanes: [Words; 8] = std::array::from_fn(|lane| bytemuck::cast(encodings[lane % encodings.len()].0));
    Field::load(lanes.each_ref())
}

/// The library reveals only y, but adding the point (i, 0) to (x, y) gives (iy, ix).
#[target_feature(enable = "avx512ifma")]
fn convert_points(points: &[EdwardsPoint]) -> Vec<Entry> {
    let order_four = CompressedEdwardsY([0; 32]).decompress().expect("(i, 0) is a curve point");
    let rotated: Vec<_> = points.iter().map(|point| point - order_four).collect();
    let (plain, rotated) =
        (EdwardsPoint::compress_batch_alloc(points), EdwardsPoint::compress_batch_alloc(&rotated));
    let mut entries = Vec::with_capacity(points.len());
    for (plain, rotated) in std::iter::zip(plain.chunks(8), rotated.chunks(8)) {
        // The subtraction gave -ix, and i * -ix = x.
        let (x, y) = (load_y(rotated).multiply(broadcast(&SQRT_MINUS_ONE)), load_y(plain));
        let columns =
            [y.add(x).store(), y.subtract(x).store(), x.multiply(y).multiply(broadcast(&TWO_D)).store()];
        entries.extend((0..plain.len()).map(|lane| Entry(columns.map(|column| column[lane]))));
    }
    entries
}

/// Eight points in extended coordinates.
#[derive(Clone, Copy)]
struct Points {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

impl Points {
    /// Ends an addition from the paper's A, B, F and G.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn complete_addition(a: Field, b: Field, f: Field, g: Field) -> Self {
        let (e, h) = (b.subtract(a), b.add(a));
        Self { x: e.multiply(f), y: g.multiply(h), z: f.multiply(g), t: e.multiply(h) }
    }

    /// Adds one term to each lane. Negation swaps y + x with y - x, and F with G.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_terms(&self, terms: &[Term<'_>; 8]) -> Self {
        let (mut columns, mut negative_mask) = ([[&ZERO; 8]; 3], 0);
        for (lane, &(Entry(entry), is_negative)) in terms.iter().enumerate() {
            columns[0][lane] = &entry[usize::from(is_negative)];
            columns[1][lane] = &entry[usize::from(!is_negative)];
            columns[2][lane] = &entry[2];
            negative_mask |= u8::from(is_negative) << lane;
        }
        let a = self.y.subtract(self.x).multiply(Field::load(columns[1]));
        let b = self.y.add(self.x).multiply(Field::load(columns[0]));
        let (c, d) = (self.t.multiply(Field::load(columns[2])), self.z.add(self.z));
        let (f, g) = (d.subtract(c), d.add(c));
        Self::complete_addition(a, b, f.blend(negative_mask, g), g.blend(negative_mask, f))
    }

    /// Adds adjacent lanes: those of `self` into lanes 0 to 3, and those of `other` into 4 to 7.
    #[target_feature(enable = "avx512ifma")]
    fn add_adjacent_lanes(&self, other: &Self) -> Self {
        let select = |first_lane| Self {
            x: self.x.deinterleave(other.x, first_lane),
            y: self.y.deinterleave(other.y, first_lane),
            z: self.z.deinterleave(other.z, first_lane),
            t: self.t.deinterleave(other.t, first_lane),
        };
        let (even, odd) = (select(0), select(1));
        let a = even.y.subtract(even.x).multiply(odd.y.subtract(odd.x));
        let b = even.y.add(even.x).multiply(odd.y.add(odd.x));
        let (c, d) = (even.t.multiply(odd.t).multiply(broadcast(&TWO_D)), even.z.add(even.z).multiply(odd.z));
        Self::complete_addition(a, b, d.subtract(c), d.add(c))
    }

    #[target_feature(enable = "avx512ifma")]
    fn encode(&self, z_inverse: Field) -> [[u8; 32]; 8] {
        let (x, mut y) = (self.x.multiply(z_inverse).store(), self.y.multiply(z_inverse).store());
        for (x, y) in std::iter::zip(x, &mut y) {
            y[3] |= x[0] << 63;
        }
        bytemuck::cast(y)
    }
}

/// The tables of a whole consortium do not fit the processor's caches.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn prefetch(terms: &[Term<'_>]) {
    for (Entry(entry), _) in terms {
        _mm_prefetch::<_MM_HINT_T0>(entry[0].as_ptr().cast());
        _mm_prefetch::<_MM_HINT_T0>(entry[2].as_ptr().cast());
    }
}

/// Returns eight partial sums of `terms`, and meanwhile prefetches `next_terms`.
#[target_feature(enable = "avx512ifma")]
fn sum_by_lane(terms: &[Term<'_>; TERM_COUNT], next_terms: &[Term<'_>; TERM_COUNT]) -> Points {
    let mut sums =
        Points { x: broadcast(&ZERO), y: broadcast(&ONE), z: broadcast(&ONE), t: broadcast(&ZERO) };
    for (terms, next_terms) in std::iter::zip(terms.as_chunks().0, next_terms.chunks(8)) {
        prefetch(next_terms);
        sums = sums.add_terms(terms);
    }
    sums
}

#[target_feature(enable = "avx512ifma")]
fn compute_sums(sums: &[[Term<'_>; TERM_COUNT]]) -> Vec<[u8; 32]> {
    const { assert!(TERM_COUNT.is_multiple_of(8)) };
    let Some(first_terms) = sums.first() else { return Vec::new() };
    prefetch(first_terms);
    let mut points = Vec::with_capacity(sums.len());
    for (index, terms) in sums.iter().enumerate() {
        points.push(sum_by_lane(terms, sums.get(index + 1).unwrap_or(terms)));
    }
    for _ in 0..3 {
        let pair_count = points.len().div_ceil(2);
        for index in 0..pair_count {
            let left = &points[2 * index];
            points[index] = left.add_adjacent_lanes(points.get(2 * index + 1).unwrap_or(left));
        }
        points.truncate(pair_count);
    }
    let mut encodings = encode_points(&points).into_flattened();
    encodings.truncate(sums.len());
    encodings
}

/// Inverts every Z with one inversion, by Montgomery's method.
#[target_feature(enable = "avx512ifma")]
fn encode_points(points: &[Points]) -> Vec<[[u8; 32]; 8]> {
    let (mut prefixes, mut product) = (Vec::with_capacity(points.len()), broadcast(&ONE));
    for point in points {
        prefixes.push(product);
        product = product.multiply(point.z);
    }
    let mut inverse = product.invert();
    let mut encodings = vec![[[0; 32]; 8]; points.len()];
    for (index, point) in points.iter().enumerate().rev() {
        encodings[index] = point.encode(inverse.multiply(prefixes[index]));
        inverse = inverse.multiply(point.z);
    }
    encodings
}
