//! Differential tests of the tables against ed25519-zebra, and of the field against big integers.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use num_bigint::BigUint;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use sha2::{Digest, Sha512};

use super::*;
use crate::primitives::ed25519::resolve_results;
use crate::{Hash, PreparedKey, PublicKey, SecretKey, Signature};

/// Signs with a chosen key and commitment R.
fn craft_signature(
    secret: Scalar,
    key: &PreparedKey,
    nonce: Scalar,
    commitment: EdwardsPoint,
    digest: Hash,
) -> Signature {
    let commitment = commitment.compress().0;
    let hash = Sha512::digest([commitment, key.0.get_bytes(), digest.0].concat());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
    Signature([commitment, response.to_bytes()].concat().try_into().unwrap())
}

#[test]
fn tables_agree_with_the_library() {
    for large_step in [1, 2, usize::MAX] {
        Backend::detect_all().for_each(|backend| compare_with_library(backend, large_step));
    }
}

/// Every `large_step`th key has a large table.
fn compare_with_library(backend: Backend, large_step: usize) {
    let (cache, mut rng) = (TableCache::new(backend, MAX_CACHE_BYTES), StdRng::seed_from_u64(1));
    let draw_scalar = |rng: &mut StdRng| Scalar::from_bytes_mod_order(rng.random());
    // Keys 0 to 7 have prime order, 8 to 14 mixed order, and 15 small order.
    let keys: Vec<_> = (0..16usize)
        .map(|index| {
            let secret = if index == 15 { Scalar::ZERO } else { draw_scalar(&mut rng) };
            let point = EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[index.saturating_sub(7).min(7)];
            (secret, PreparedKey::new(&PublicKey(point.compress().0)).unwrap())
        })
        .collect();
    for (_, key) in keys.iter().skip(large_step - 1).step_by(large_step) {
        cache.precompute_tables(&[key.0.get_bytes()], TableSize::Large);
    }
    let mut table_valid_count = 0;
    for count in (0..150).chain([1000]) {
        let draw_case = |_| {
            let (key_index, digest, nonce) =
                (rng.random_range(0..16), Hash(rng.random()), draw_scalar(&mut rng));
            let (damage, (secret, key)) = (rng.random_range(0..12), &keys[key_index]);
            let commitment = match damage {
                0 => -EdwardsPoint::mul_base(&nonce),
                1 => EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[rng.random_range(1..8)],
                _ => EdwardsPoint::mul_base(&nonce),
            };
            let mut signature = craft_signature(*secret, key, nonce, commitment, digest);
            if damage == 2 {
                signature.0[rng.random_range(0..64)] ^= 1 << rng.random_range(0..8);
            }
            (key, digest, signature, key_index < 8 && damage > 2)
        };
        let cases: Vec<_> = (0..count).map(draw_case).collect();
        let checks: Vec<_> = cases
            .iter()
            .map(|(key, digest, signature, _)| SignatureCheck { key, digest: *digest, signature })
            .collect();
        let results = cache.check(&checks);
        let mut expected = Vec::new();
        for (index, (key, digest, signature, is_ordinary)) in cases.iter().enumerate() {
            expected.extend((!key.0.verify_without_table(digest, &signature.0)).then_some(index));
            // Otherwise the library would hide a wrong sum.
            assert!(!is_ordinary || results[index] != TableResult::Mismatch);
        }
        assert_eq!(resolve_results(&checks, &results), expected);
        table_valid_count += results.iter().filter(|result| **result == TableResult::Valid).count();
    }
    assert!(table_valid_count > 4000, "{table_valid_count}");
}

#[test]
fn tables_are_built_after_repeated_use_and_within_the_memory_limit() {
    let Some(backend) = Backend::detect_all().next() else { return };
    let table_bytes = Table::build_for_keys(&backend, &EIGHT_TORSION[..1], TableSize::Small)[0]
        .get_region()
        .get_byte_count();
    let cache = TableCache::new(backend, 3 * table_bytes);
    let secret_keys: Vec<_> = (0..5).map(|seed| SecretKey::from_seed([seed; 32])).collect();
    let keys: Vec<_> =
        secret_keys.iter().map(|key| PreparedKey::new(&key.get_public_key()).unwrap()).collect();
    // Key 0 is evicted, and then gets a table again.
    for (build_count, index) in std::iter::zip(1.., [0, 1, 2, 3, 4, 0]) {
        let signature = &secret_keys[index].sign(&Hash::ZERO);
        let checks = [SignatureCheck { key: &keys[index], digest: Hash::ZERO, signature }];
        for _ in 1..MISSES_PER_BUILD {
            assert_eq!(cache.check(&checks), [TableResult::NoTable]);
        }
        assert_eq!(cache.check(&checks), [TableResult::Valid]);
        assert_eq!(cache.key_tables.read().unwrap().by_key.len(), build_count.min(3));
    }
}

/// Draws a value whose limbs are often 0 or maximal, where carries go wrong.
fn draw_words(rng: &mut StdRng) -> [u64; 4] {
    let (max, fill) = (u64::MAX, [0, u64::MAX][rng.random_range(0..2)]);
    let mut words = std::array::from_fn(|_| {
        let small = rng.random_range(0..40);
        [fill, fill, fill, fill ^ small, max << small, rng.random()][rng.random_range(0..6)]
    });
    words[3] &= max >> 1;
    words
}

/// Draws a value whose limbs of 42.5 bits are near half their range, with one sign, or near their whole range.
fn draw_signed_limbs(rng: &mut StdRng) -> [u64; 4] {
    let (kind, mut value) = (rng.random_range(0..3), BigUint::ZERO);
    for index in (0..6u32).rev() {
        let (width, small) = (43 - index % 2, rng.random_range(1..1000u64));
        let limb = [(1 << (width - 1)) - small, (1 << (width - 1)) + small, (1 << width) - small][kind];
        value = (value << width) + limb;
    }
    value.to_u64_digits().try_into().unwrap()
}

/// Chains products of sums and differences, which have the largest limbs that `multiply` accepts.
macro_rules! define_field_test {
    ($name:ident, $backend:ident, $draw_words:ident, $($features:tt),+) => {
        #[test]
        #[allow(unsafe_code)]
        fn $name() {
            #[target_feature($(enable = $features),+)]
            fn compare_with_big_integers() {
                use $backend::{Field, LANE_COUNT};
                let prime = (BigUint::from(1u8) << 255u32) - 19u8;
                let convert = |words: [u64; 4]| BigUint::from_bytes_le(bytemuck::bytes_of(&words));
                let mut rng = StdRng::seed_from_u64(2);
                let mut draw = || {
                    let lanes: [_; LANE_COUNT] = std::array::from_fn(|_| $draw_words(&mut rng));
                    (Field::load(lanes.each_ref()), lanes.map(|words| convert(words) % &prime))
                };
                type Pair = (Field, [BigUint; LANE_COUNT]);
                let combine = |operation, left: &Pair, right: &Pair| -> Pair {
                    let (left, right) = if operation == 2 { (right, left) } else { (left, right) };
                    let add = |lane: usize| &left.1[lane] + &right.1[lane];
                    let subtract = |lane: usize| &left.1[lane] + &prime - &right.1[lane];
                    match operation {
                        0 => (left.0.add(&right.0), std::array::from_fn(add)),
                        1 | 2 => (left.0.subtract(&right.0), std::array::from_fn(subtract)),
                        _ => left.clone(),
                    }
                };
                for round in 0..8192 {
                    let mut value = draw();
                    for step in 0..3 {
                        assert_eq!(value.0.store().map(convert), value.1);
                        let left = combine((round >> (4 * step)) % 4, &value, &draw());
                        let right = combine((round >> (4 * step + 2)) % 4, &value, &draw());
                        let expected = std::array::from_fn(|lane| &left.1[lane] * &right.1[lane] % &prime);
                        value = (left.0.multiply(&right.0), expected);
                    }
                    assert_eq!(value.0.store().map(convert), value.1);
                    if round % 41 == 0 {
                        let inverses = value.1.map(|number| number.modinv(&prime).unwrap_or_default());
                        assert_eq!(value.0.invert().store().map(convert), inverses);
                    }
                }
                for _ in 0..8192 {
                    let mut draw_lanes = || std::array::from_fn::<_, LANE_COUNT, _>(|_| $draw_words(&mut rng));
                    let (first, second, factor) = (draw_lanes(), draw_lanes(), draw_lanes());
                    let sum = Field::load(first.each_ref()).add(&Field::load(second.each_ref()));
                    let sums: [_; LANE_COUNT] =
                        std::array::from_fn(|lane| (convert(first[lane]) + convert(second[lane])) % &prime);
                    assert_eq!(sum.reduce().store().map(convert), sums);
                    let product = sum.multiply(&Field::load_factor(factor.each_ref()));
                    let expected = std::array::from_fn(|lane| &sums[lane] * convert(factor[lane]) % &prime);
                    assert_eq!(product.store().map(convert), expected);
                }
            }
            if $(is_x86_feature_detected!($features))&&+ {
                // SAFETY: the processor has the function's target features.
                unsafe { compare_with_big_integers() }
            } else {
                eprintln!("skipped: the processor has no {:?}", [$($features),+]);
            }
        }
    };
}

define_field_test!(ifma_arithmetic_agrees_with_big_integers, ifma, draw_words, "avx512ifma");
define_field_test!(avx2_arithmetic_agrees_with_big_integers, avx2, draw_words, "avx2", "fma");
define_field_test!(
    avx2_arithmetic_is_exact_at_the_largest_signed_limbs,
    avx2,
    draw_signed_limbs,
    "avx2",
    "fma"
);

#[test]
fn every_entry_of_a_row_is_its_multiple() {
    const ROW_LENGTH: usize = 33;
    let points =
        Vec::from_iter((0..11u8).map(|index| {
            EdwardsPoint::mul_base(&Scalar::from(index)) + EIGHT_TORSION[usize::from(index) % 8]
        }));
    let prime = (BigUint::from(1u8) << 255u32) - 19u8;
    for backend in Backend::detect_all() {
        let mut entries = vec![[[0; 4]; 3]; points.len() * ROW_LENGTH];
        backend.write_multiples(&points, &mut entries);
        for (index, entry) in entries.iter().enumerate() {
            let [sum, difference, _] = entry.map(|words| BigUint::from_bytes_le(bytemuck::bytes_of(&words)));
            let (x, y) = ((&sum + &prime - &difference) % &prime, (sum + difference) % &prime);
            let expected =
                (points[index / ROW_LENGTH] * Scalar::from((index % ROW_LENGTH) as u64)).compress();
            assert_eq!(y | (x % 2u8) << 255u32, BigUint::from_bytes_le(&expected.0), "entry {index}");
        }
    }
}

#[test]
fn the_canonical_scalars_are_those_of_the_library() {
    let order = BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8;
    for bit in 0..253u32 {
        let step = BigUint::from(1u8) << bit;
        for value in [&order - &step, order.clone(), &order + &step, &step << 3u8] {
            let mut bytes = value.to_bytes_le();
            bytes.resize(32, 0);
            let bytes = bytes.try_into().unwrap();
            let expected = bool::from(Scalar::from_canonical_bytes(bytes).is_some());
            assert_eq!(table::is_canonical(&bytes), expected, "{value}");
        }
    }
}

#[test]
fn a_shared_region_is_evicted_whole_and_spares_the_tables_that_replaced_its_own() {
    let Some(backend) = Backend::detect_all().next() else { return };
    let keys = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]).get_public_key().0);
    let mut cache = TableCache::new(backend, MAX_CACHE_BYTES);
    cache.precompute_tables(&keys[..2], TableSize::Small);
    cache.precompute_tables(&keys[..1], TableSize::Large);
    cache.max_bytes = cache.key_tables.get_mut().unwrap().byte_count;
    cache.precompute_tables(&keys[2..], TableSize::Small);
    let sizes = keys.map(|key| cache.find_table(&key).map(|table| table.get_size()));
    assert_eq!(sizes, [Some(TableSize::Large), None, Some(TableSize::Small)]);
}

#[test]
fn one_call_builds_at_most_one_table_for_each_chunk() {
    let Some(backend) = Backend::detect_all().next() else { return };
    let cache = TableCache::new(backend, MAX_CACHE_BYTES);
    let secret_keys = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
    let keys = secret_keys.each_ref().map(|key| PreparedKey::new(&key.get_public_key()).unwrap());
    let signatures = secret_keys.each_ref().map(|key| key.sign(&Hash::ZERO));
    let checks = [0, 1, 2].map(|index| SignatureCheck {
        key: &keys[index],
        digest: Hash::ZERO,
        signature: &signatures[index],
    });
    cache.precompute_tables(&[secret_keys[0].get_public_key().0], TableSize::Small);
    let count_valid = |_| cache.check(&checks).iter().filter(|result| **result == TableResult::Valid).count();
    let valid_counts: Vec<_> = (0..=MISSES_PER_BUILD).map(count_valid).collect();
    assert_eq!((valid_counts[0], &valid_counts[MISSES_PER_BUILD as usize - 2..]), (1, &[1, 2, 3][..]));
}
