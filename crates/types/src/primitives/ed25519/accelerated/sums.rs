//! Sums of table entries on vector lanes.
//!
//! Each lane adds a share of a sum's terms, and rounds of pairwise additions then leave one whole
//! sum in each lane. The formulas are those of Hisil, Wong, Carter and Dawson for extended
//! coordinates, which are complete on this curve, so Z is never 0.

/// A number below 2^255, least significant word first.
pub type Words = [u64; 4];

pub const ZERO: Words = [0; 4];
pub const ONE: Words = [1, 0, 0, 0];
/// (p + 1) / 2.
pub const HALF: Words = [u64::MAX - 8, u64::MAX, u64::MAX, u64::MAX >> 2];
/// The even square root of -1.
pub const SQRT_MINUS_ONE: Words =
    [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];
/// Twice the curve parameter d.
pub const TWO_D: Words = [0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7];

/// An affine point as (y + x) / 2, (y - x) / 2 and dxy, with which an addition need not double Z.
/// At a multiple of 32 bytes, it lies within two cache lines.
pub type Entry = [Words; 3];

/// Defines the point arithmetic on the calling module's `Field` and `LANE_COUNT`. It is a macro
/// because a generic function cannot take its target features as a parameter.
macro_rules! define_sums {
    ($features:literal) => {
        use curve25519_dalek::{EdwardsPoint, edwards::CompressedEdwardsY};

        use super::{
            sums::{Entry, HALF, ONE, SQRT_MINUS_ONE, TWO_D, ZERO},
            table::{Term, count_terms},
        };

        impl Field {
            /// Returns self^(2^`square_count`) * `factor`.
            #[inline(never)]
            #[target_feature(enable = $features)]
            fn square_and_multiply(&self, square_count: u32, factor: &Self) -> Self {
                let mut power = *self;
                for _ in 0..square_count {
                    power = power.multiply(&power);
                }
                power.multiply(factor)
            }

            /// Returns self^(p - 2). `ones_n` is self^(2^n - 1).
            #[target_feature(enable = $features)]
            pub fn invert(&self) -> Self {
                let power_9 = self.square_and_multiply(3, self);
                let power_11 = self.square_and_multiply(1, &power_9);
                let ones_5 = power_11.square_and_multiply(1, &power_9);
                let ones_10 = ones_5.square_and_multiply(5, &ones_5);
                let ones_20 = ones_10.square_and_multiply(10, &ones_10);
                let ones_40 = ones_20.square_and_multiply(20, &ones_20);
                let ones_50 = ones_40.square_and_multiply(10, &ones_10);
                let ones_100 = ones_50.square_and_multiply(50, &ones_50);
                let ones_200 = ones_100.square_and_multiply(100, &ones_100);
                let ones_250 = ones_200.square_and_multiply(50, &ones_50);
                ones_250.square_and_multiply(5, &power_11)
            }
        }

        #[inline]
        #[target_feature(enable = $features)]
        fn broadcast(words: &Words) -> Field {
            Field::load([words; LANE_COUNT])
        }

        /// Loads the y coordinates of 1 to `LANE_COUNT` encoded points.
        #[target_feature(enable = $features)]
        fn load_y(encodings: &[CompressedEdwardsY]) -> Field {
            let lanes: [Words; LANE_COUNT] =
                std::array::from_fn(|lane| bytemuck::cast(encodings[lane % encodings.len()].0));
            Field::load(lanes.each_ref())
        }

        /// The library reveals only y, but adding the point (i, 0) to (x, y) gives (iy, ix).
        #[target_feature(enable = $features)]
        fn convert_points(points: &[EdwardsPoint]) -> Vec<Entry> {
            let order_four = CompressedEdwardsY([0; 32]).decompress().expect("(i, 0) is a curve point");
            let rotated: Vec<_> = points.iter().map(|point| point - order_four).collect();
            let (plain, rotated) =
                (EdwardsPoint::compress_batch_alloc(points), EdwardsPoint::compress_batch_alloc(&rotated));
            let mut entries = Vec::with_capacity(points.len());
            for (plain, rotated) in std::iter::zip(plain.chunks(LANE_COUNT), rotated.chunks(LANE_COUNT)) {
                // The subtraction gave -ix, and i * -ix = x.
                let (x, y) = (load_y(rotated).multiply(&broadcast(&SQRT_MINUS_ONE)), load_y(plain));
                entries.extend_from_slice(&build_entries(&x, &y)[..plain.len()]);
            }
            entries
        }

        #[target_feature(enable = $features)]
        fn build_entries(x: &Field, y: &Field) -> [Entry; LANE_COUNT] {
            let product = x.multiply(y).multiply(&broadcast(&TWO_D));
            let columns =
                [y.add(x), y.subtract(x), product].map(|column| column.multiply(&broadcast(&HALF)).store());
            std::array::from_fn(|lane| columns.map(|column| column[lane]))
        }

        /// Splits `entries` into one row for each of `points`, and fills it with that point's multiples from 0 on.
        #[target_feature(enable = $features)]
        pub fn write_multiples(points: &[EdwardsPoint], entries: &mut [Entry]) {
            let (bases, row_length) = (convert_points(points), entries.len() / points.len());
            for (bases, rows) in
                std::iter::zip(bases.chunks(LANE_COUNT), entries.chunks_mut(LANE_COUNT * row_length))
            {
                let terms = std::array::from_fn(|lane| (&bases[lane % bases.len()], false));
                let (zero, one) = (broadcast(&ZERO), broadcast(&ONE));
                let mut multiples = vec![Points { x: zero, y: one, z: one, t: zero }; row_length];
                for index in 1..row_length {
                    multiples[index] = multiples[index - 1];
                    multiples[index].add_terms(&terms);
                }
                visit_affine_points(&multiples, |index, x, y| {
                    for (row, entry) in std::iter::zip(rows.chunks_mut(row_length), build_entries(x, y)) {
                        row[index] = entry;
                    }
                });
            }
        }

        /// Returns the coordinates of `terms` by lane, and the mask of the negative ones. Negation swaps y + x with y - x.
        #[inline]
        fn list_columns<'a>(terms: &[Term<'a>; LANE_COUNT]) -> ([[&'a Words; LANE_COUNT]; 3], u8) {
            let (mut columns, mut negative_mask) = ([[&ZERO; LANE_COUNT]; 3], 0);
            for (lane, &(entry, is_negative)) in terms.iter().enumerate() {
                columns[0][lane] = &entry[usize::from(is_negative)];
                columns[1][lane] = &entry[usize::from(!is_negative)];
                columns[2][lane] = &entry[2];
                negative_mask |= u8::from(is_negative) << lane;
            }
            (columns, negative_mask)
        }

        /// One point for each lane, in extended coordinates.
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
            #[target_feature(enable = $features)]
            fn complete_addition(&mut self, a: &Field, b: &Field, f: &Field, g: &Field) {
                let (e, h) = (b.subtract(a), b.add(a));
                self.x = e.multiply(f);
                self.y = g.multiply(&h);
                self.z = f.multiply(g);
                self.t = e.multiply(&h);
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn from_terms(terms: &[Term<'_>; LANE_COUNT]) -> Self {
                let (columns, _) = list_columns(terms);
                let (a, b) = (Field::load(columns[1]), Field::load(columns[0]));
                let (x, y) = (b.subtract(&a).reduce(), b.add(&a).reduce());
                Self { x, y, z: broadcast(&ONE), t: x.multiply(&y) }
            }

            /// Adds one term to each lane. Negation swaps F with G.
            #[inline]
            #[target_feature(enable = $features)]
            fn add_terms(&mut self, terms: &[Term<'_>; LANE_COUNT]) {
                let (columns, negative_mask) = list_columns(terms);
                let a = self.y.subtract(&self.x).multiply(&Field::load_factor(columns[1]));
                let b = self.y.add(&self.x).multiply(&Field::load_factor(columns[0]));
                let c = self.t.multiply(&Field::load_factor(columns[2]));
                let (f, g) = (self.z.subtract(&c), self.z.add(&c));
                self.complete_addition(&a, &b, &f.blend(negative_mask, &g), &g.blend(negative_mask, &f));
            }

            /// Adds adjacent lanes: those of `self` into the lower lanes, and those of `other` into the upper.
            #[target_feature(enable = $features)]
            fn add_adjacent_lanes(&self, other: &Self) -> Self {
                let select = |first_lane| Self {
                    x: self.x.deinterleave(&other.x, first_lane),
                    y: self.y.deinterleave(&other.y, first_lane),
                    z: self.z.deinterleave(&other.z, first_lane),
                    t: self.t.deinterleave(&other.t, first_lane),
                };
                let (mut even, odd) = (select(0), select(1));
                let a = even.y.subtract(&even.x).multiply(&odd.y.subtract(&odd.x));
                let b = even.y.add(&even.x).multiply(&odd.y.add(&odd.x));
                let c = even.t.multiply(&odd.t).multiply(&broadcast(&TWO_D));
                let d = even.z.add(&even.z).multiply(&odd.z);
                even.complete_addition(&a, &b, &d.subtract(&c), &d.add(&c));
                even
            }
        }

        /// The tables of a whole consortium do not fit the processor's caches.
        #[inline]
        #[target_feature(enable = $features)]
        fn prefetch(terms: &[Term<'_>]) {
            for (entry, _) in terms {
                _mm_prefetch::<_MM_HINT_T0>(entry[0].as_ptr().cast());
                _mm_prefetch::<_MM_HINT_T0>(entry[2].as_ptr().cast());
            }
        }

        /// Returns a partial sum of `terms` in each lane, and meanwhile prefetches `next_terms`.
        #[target_feature(enable = $features)]
        fn sum_by_lane(terms: &[Term<'_>], next_terms: &[Term<'_>]) -> Points {
            let (first_terms, other_terms) = terms.as_chunks().0.split_first().expect("a sum has terms");
            let mut next_chunks = next_terms.chunks(LANE_COUNT);
            prefetch(next_chunks.next().unwrap_or_default());
            let mut sums = Points::from_terms(first_terms);
            for terms in other_terms {
                prefetch(next_chunks.next().unwrap_or_default());
                sums.add_terms(terms);
            }
            sums
        }

        #[target_feature(enable = $features)]
        pub fn compute_sums(sums: &[&[Term<'_>]]) -> Vec<[u8; 32]> {
            const { assert!(count_terms($crate::TableSize::Small).is_multiple_of(LANE_COUNT)) };
            const { assert!(count_terms($crate::TableSize::Large).is_multiple_of(LANE_COUNT)) };
            let Some(first_terms) = sums.first() else { return Vec::new() };
            prefetch(first_terms);
            let mut points = Vec::with_capacity(sums.len());
            for (index, terms) in sums.iter().enumerate() {
                points.push(sum_by_lane(terms, sums.get(index + 1).unwrap_or(terms)));
            }
            for _ in 0..LANE_COUNT.ilog2() {
                let pair_count = points.len().div_ceil(2);
                for index in 0..pair_count {
                    let left = &points[2 * index];
                    points[index] = left.add_adjacent_lanes(points.get(2 * index + 1).unwrap_or(left));
                }
                points.truncate(pair_count);
            }
            let mut encodings = vec![[0; 32]; sums.len()];
            visit_affine_points(&points, |index, x, y| {
                let coordinates = std::iter::zip(x.store(), y.store());
                for (encoding, (x, mut y)) in
                    std::iter::zip(&mut encodings[index * LANE_COUNT..], coordinates)
                {
                    y[3] |= x[0] << 63;
                    *encoding = bytemuck::cast(y);
                }
            });
            encodings
        }

        /// Passes the index, x and y of each of `points` to `visit`. One inversion serves all, by Montgomery's method.
        #[target_feature(enable = $features)]
        fn visit_affine_points(points: &[Points], mut visit: impl FnMut(usize, &Field, &Field)) {
            let (mut prefixes, mut product) = (Vec::with_capacity(points.len()), broadcast(&ONE));
            for point in points {
                prefixes.push(product);
                product = product.multiply(&point.z);
            }
            let mut inverse = product.invert();
            for (index, point) in points.iter().enumerate().rev() {
                let z_inverse = inverse.multiply(&prefixes[index]);
                visit(index, &point.x.multiply(&z_inverse), &point.y.multiply(&z_inverse));
                inverse = inverse.multiply(&point.z);
            }
        }
    };
}

pub(super) use define_sums;
