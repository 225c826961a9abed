//! Chooses the vector code at run time.

use curve25519_dalek::EdwardsPoint;

use super::{avx2, ifma, sums::Entry, table::Term};

#[derive(Clone, Copy, Debug)]
enum Features {
    Ifma,
    Avx2,
}

/// Exists only on a processor with its features.
#[derive(Clone, Copy, Debug)]
pub struct Backend(Features);

impl Backend {
    /// Returns the backends that this processor has, the fastest first.
    pub fn detect_all() -> impl Iterator<Item = Self> {
        let has_ifma = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
        let has_avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
        [has_ifma.then_some(Features::Ifma), has_avx2.then_some(Features::Avx2)]
            .into_iter()
            .flatten()
            .map(Self)
    }

    /// Splits `entries` into one row for each of `points`, and fills it with that point's multiples from 0 on.
    #[allow(unsafe_code)]
    pub fn write_multiples(&self, points: &[EdwardsPoint], entries: &mut [Entry]) {
        // SAFETY: `self` proves that the processor has the function's target features.
        unsafe {
            match self.0 {
                Features::Ifma => ifma::write_multiples(points, entries),
                Features::Avx2 => avx2::write_multiples(points, entries),
            }
        }
    }

    /// Returns the canonical encoding of each sum.
    #[allow(unsafe_code)]
    pub fn compute_sums(&self, sums: &[&[Term<'_>]]) -> Vec<[u8; 32]> {
        // SAFETY: `self` proves that the processor has the function's target features.
        unsafe {
            match self.0 {
                Features::Ifma => ifma::compute_sums(sums),
                Features::Avx2 => avx2::compute_sums(sums),
            }
        }
    }
}
