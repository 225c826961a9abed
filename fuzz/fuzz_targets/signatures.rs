#![no_main]

use meridel_types::*;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((key, digest, signature)) = decode::<(PublicKey, Hash, Signature)>(bytes) else { return };
    let is_valid = key.verify(&digest, &signature);
    let Ok(key) = PreparedKey::new(&key) else { return assert!(!is_valid) };
    // A new key gets its table in the middle of the batch.
    let checks = [SignatureCheck { key: &key, digest, signature: &signature }; 13];
    assert_eq!(find_invalid_signatures(&checks).len(), if is_valid { 0 } else { 13 });
});
