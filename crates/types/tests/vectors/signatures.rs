use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
};
use meridel_types::*;
use serde_json::{Value, json};
use sha2::{Digest, Sha512};

use crate::{
    common::{SCHEMES, hash_label},
    get_cases, load_vectors, parse,
};

const BLS_FIELD_PRIME: &str =
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";

/// Adds `addend` to `number`. Both are little-endian.
fn add_integers<'a>(number: impl Iterator<Item = &'a mut u8>, addend: impl Iterator<Item = u8>) {
    let mut carry = 0;
    for (byte, other) in number.zip(addend) {
        [*byte, carry] = (u16::from(*byte) + u16::from(other) + u16::from(carry)).to_le_bytes();
    }
}

/// Returns the 8 canonical and the 6 other encodings of the points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let build = |first: u8, middle: u8, last: u8| {
        std::array::from_fn(|index| [first, middle, last][usize::from(index > 0) + usize::from(index == 31)])
    };
    let non_canonical = [
        (1, 0, 0x80),
        (0xec, 0xff, 0xff),
        (0xed, 0xff, 0x7f),
        (0xed, 0xff, 0xff),
        (0xee, 0xff, 0x7f),
        (0xee, 0xff, 0xff),
    ];
    let canonical = EIGHT_TORSION.iter().map(|point| point.compress().0);
    canonical.chain(non_canonical.map(|(first, middle, last)| build(first, middle, last))).collect()
}

/// Signs with chosen encodings of the key and of the commitment R.
fn craft_signature(
    secret: Scalar,
    key: [u8; 32],
    nonce: Scalar,
    commitment: [u8; 32],
    digest: &Hash,
) -> [u8; 64] {
    let challenge =
        Scalar::from_bytes_mod_order_wide(&Sha512::digest([commitment, key, digest.0].concat()).into());
    [commitment, (nonce + challenge * secret).to_bytes()].concat().try_into().unwrap()
}

fn generate_ed25519_cases(digest: &Hash) -> Vec<Value> {
    let [secret, nonce] = ["secret", "nonce"].map(|label| Scalar::from_bytes_mod_order(hash_label(label).0));
    let [point, commitment] = [secret, nonce].map(|scalar| EdwardsPoint::mul_base(&scalar));
    let key = point.compress().0;
    let mut cases = Vec::new();
    let mut add = |name: &str, key: [u8; 32], signature: [u8; 64], is_valid: bool| {
        let (key, signature) =
            (VotingKey::Ed25519(PublicKey(key)), VoteSignature::Ed25519(Signature(signature)));
        cases.push(
            json!({"name": name, "key": key, "digest": digest, "signature": signature, "is_valid": is_valid}),
        );
    };
    let sign =
        |key, commitment: EdwardsPoint| craft_signature(secret, key, nonce, commitment.compress().0, digest);
    add("ordinary", key, sign(key, commitment), true);
    add("negated R", key, sign(key, -commitment), false);
    add("other R", key, sign(key, commitment + ED25519_BASEPOINT_POINT), false);
    add("other key", commitment.compress().0, sign(key, commitment), false);
    add(
        "other digest",
        key,
        craft_signature(secret, key, nonce, commitment.compress().0, &Hash::ZERO),
        false,
    );
    let mut off_curve = [0; 32];
    off_curve[0] = 2;
    add("R is not a curve point", key, craft_signature(secret, key, Scalar::ZERO, off_curve, digest), false);
    add("key is not a curve point", off_curve, sign(off_curve, commitment), false);
    let mut unreduced = sign(key, commitment);
    add_integers(unreduced[32..].iter_mut(), (-Scalar::ONE).to_bytes().into_iter());
    add_integers(unreduced[32..].iter_mut(), Scalar::ONE.to_bytes().into_iter());
    add("S plus the group order", key, unreduced, false);
    for (index, torsion) in EIGHT_TORSION.iter().enumerate().skip(1) {
        add(&format!("R with small-order component {index}"), key, sign(key, commitment + torsion), true);
        let mixed_key = (point + torsion).compress().0;
        add(&format!("key with small-order component {index}"), mixed_key, sign(mixed_key, commitment), true);
    }
    for (index, encoding) in list_small_order_encodings().into_iter().enumerate() {
        add(
            &format!("small-order R {index}"),
            key,
            craft_signature(secret, key, Scalar::ZERO, encoding, digest),
            true,
        );
        for (key_index, weak_key) in list_small_order_encodings().into_iter().enumerate() {
            let signature = craft_signature(Scalar::ZERO, weak_key, Scalar::ZERO, encoding, digest);
            add(&format!("small-order R {index} and small-order key {key_index}"), weak_key, signature, true);
        }
    }
    cases
}

fn generate_bls_cases(digest: &Hash) -> Vec<Value> {
    let secret_key = VotingSecretKey::from_seed(SignatureScheme::Bls12381, [1; 32]);
    let sign = |key: &VotingSecretKey, digest| {
        let VoteSignature::Bls12381(signature) = key.sign(digest) else { unreachable!() };
        signature.0
    };
    let valid = sign(&secret_key, digest);
    let point = blst::min_sig::Signature::deserialize(&valid).unwrap();
    let damage = |change: &dyn Fn(&mut [u8; 96])| {
        let mut bytes = valid;
        change(&mut bytes);
        bytes
    };
    // (0, 2) has order 3. The pairing ignores that component, so only the subgroup check refuses it.
    let mut order_three = [0; 96];
    order_three[95] = 2;
    let mut mixed = blst::min_sig::AggregateSignature::from_signature(&point);
    mixed.add_signature(&build_order_three_point(), false).unwrap();
    let prime = hex::decode(BLS_FIELD_PRIME).unwrap();
    let signatures = [
        ("ordinary", valid),
        ("other digest", sign(&secret_key, &Hash::ZERO)),
        ("other key", sign(&VotingSecretKey::from_seed(SignatureScheme::Bls12381, [2; 32]), digest)),
        ("not a curve point", damage(&|bytes| bytes[95] ^= 1)),
        ("compressed", damage(&|bytes| bytes[..48].copy_from_slice(&point.compress()))),
        ("sign flag", damage(&|bytes| bytes[0] |= 0x20)),
        (
            "y plus the field prime",
            damage(&|bytes| add_integers(bytes[48..].iter_mut().rev(), prime.iter().rev().copied())),
        ),
        ("identity", std::array::from_fn(|index| if index == 0 { 0x40 } else { 0 })),
        ("zero bytes", [0; 96]),
        ("point of order 3", order_three),
        ("component of order 3", mixed.to_signature().serialize()),
    ];
    let build_case = |(name, bytes)| {
        let (key, signature) = (secret_key.get_public_key(), VoteSignature::Bls12381(BlsSignature(bytes)));
        json!({"name": name, "key": key, "digest": digest, "signature": signature, "is_valid": name == "ordinary"})
    };
    signatures.map(build_case).into()
}

/// Builds (0, 2) from its coordinates, because blst refuses to decode it.
fn build_order_three_point() -> blst::min_sig::Signature {
    // 2 in Montgomery form: 2^385 modulo the field prime.
    let y = blst::blst_fp {
        l: [
            0x321300000006554f,
            0xb93c0018d6c40005,
            0x57605e0db0ddbb51,
            0x8b256521ed1f9bcb,
            0x6cf28d7901622c03,
            0x11ebab9dbb81e28c,
        ],
    };
    let point = blst::min_sig::Signature::from(blst::blst_p1_affine { x: blst::blst_fp::default(), y });
    assert_eq!(point.serialize(), std::array::from_fn(|index| if index == 95 { 2 } else { 0 }));
    point
}

fn generate_key_cases() -> Vec<Value> {
    let build_case =
        |name: &str, key: VotingKey| json!({"name": name, "key": key, "is_strong": name == "ordinary"});
    let build_ed25519 = |bytes| VotingKey::Ed25519(PublicKey(bytes));
    let build_bls = |first: u8, last: u8| {
        let mut bytes = [0; 96];
        (bytes[0], bytes[95]) = (first, last);
        VotingKey::Bls12381(BlsPublicKey(bytes))
    };
    let find_bls = |is_on_curve| {
        (1..).map(|x| build_bls(0x80, x)).find(|key| key.prepare().is_ok() == is_on_curve).unwrap()
    };
    let mut cases =
        Vec::from(SCHEMES.map(|scheme| {
            build_case("ordinary", VotingSecretKey::from_seed(scheme, [1; 32]).get_public_key())
        }));
    cases.extend(
        list_small_order_encodings().into_iter().map(|bytes| build_case("small order", build_ed25519(bytes))),
    );
    cases.extend([
        build_case(
            "small-order component",
            build_ed25519((ED25519_BASEPOINT_POINT + EIGHT_TORSION[1]).compress().0),
        ),
        build_case("identity", build_bls(0xc0, 0)),
        build_case("outside the subgroup", find_bls(true)),
        build_case("not a curve point", find_bls(false)),
        build_case("no compression flag", build_bls(0, 2)),
    ]);
    cases
}

fn generate_vectors() -> Value {
    let (seed, digest) = (hash_label("seed"), hash_label("digest"));
    let signing = SCHEMES.map(|scheme| {
        let key = VotingSecretKey::from_seed(scheme, seed.0);
        json!({"scheme": scheme, "seed": seed, "key": key.get_public_key(), "digest": digest, "signature": key.sign(&digest)})
    });
    let verification = [generate_bls_cases(&digest), generate_ed25519_cases(&digest)].concat();
    json!({"signing": signing, "verification": verification, "keys": generate_key_cases()})
}

#[test]
fn signature_vectors_give_one_verdict_on_every_path() {
    let vectors = load_vectors("signatures", &generate_vectors());
    for case in get_cases(&vectors, "keys") {
        assert_eq!(parse::<VotingKey>(&case["key"]).check_strength().is_ok(), case["is_strong"], "{case}");
    }
    let mut ed25519_cases = Vec::new();
    for case in get_cases(&vectors, "verification").iter().chain(get_cases(&vectors, "signing")) {
        let (key, digest, signature) =
            (parse::<VotingKey>(&case["key"]), parse(&case["digest"]), parse(&case["signature"]));
        let is_valid = case["is_valid"] != false;
        assert_eq!(key.prepare().is_ok_and(|key| key.verify(&digest, &signature)), is_valid, "{case}");
        if let (VotingKey::Ed25519(key), VoteSignature::Ed25519(signature)) = (key, signature) {
            assert_eq!(key.verify(&digest, &signature), is_valid, "{case}");
            ed25519_cases.extend(PreparedKey::new(&key).map(|key| (key, digest, signature, is_valid)));
        }
    }
    let checks: Vec<_> = ed25519_cases
        .iter()
        .map(|(key, digest, signature, _)| SignatureCheck { key, digest: *digest, signature })
        .collect();
    let expected: Vec<_> = (0..checks.len()).filter(|&index| !ed25519_cases[index].3).collect();
    // The later rounds use the tables that a key gets after repeated use.
    for _ in 0..20 {
        assert_eq!(find_invalid_signatures(&checks), expected);
    }
}
