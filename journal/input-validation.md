# Input validation in the formats

A model-made review of crates/types, with the library behaviour that it relies on.

## Faults found by reading

| Fault | Fix |
|---|---|
| A `SignerSet` in JSON could name an index of 4,096 or more, which has no valid binary form. | Refused. |
| `aggregate_votes` with a repeated voter returned more signatures than signers, which no node would accept. | Each voter counts once. |
| With a second scheme, a membership or a delta could mix schemes. | Refused. |
| With checkpoints, `epoch + 1` could overflow and abort the process. | Refused. |
| The first BLS version verified a timeout certificate's groups in one batch and bisected on failure, so n forged groups cost n log n Miller loops. | Groups are verified one at a time, up to the first failure. A failed batch of commits falls back to single checks. |

## Tests

A change to any node of a receipt's or a history page's JSON is refused, in both schemes. Four planted faults each
failed a test: constant batch coefficients, no subgroup check on a BLS signature, an ignored last byte of R, and a
timeout group without signers. Six fuzz targets ran for 90 s each, 0.2 to 6.4 million inputs, with no finding. That is a
short run, and the corpus of `message` starts from only two kinds of message.

## Library behaviour, read in the source

| Library | Behaviour | Consequence |
|---|---|---|
| ed25519-zebra 5.0.1 | Single and batch checks both require a canonical S, hash R and A as received, and multiply by the cofactor. | They agree, and define the verdict. |
| curve25519-dalek 5.1.1 | `decompress` accepts a non-canonical y. | `check_strength` encodes the key again and compares. |
| curve25519-dalek 5.1.1 | The default build selects AVX2 at run time, and has no AVX-512 code unless the target has the feature. | The binary runs on any x86-64 processor. |
| blst 0.3.17 | G1 decoding refuses a coordinate of p or more and a point off the curve, accepts the identity, and does not check the subgroup. | The flag bits must be 0, and each verification checks the subgroup. |
| blst 0.3.17 | The C decoder reads only 48 bytes if the compression flag is set; the Rust wrapper refuses that flag at length 96. | The flag check does not depend on the wrapper. |
| blst 0.3.17 | The pairing skips an identity signature, refuses an identity key, and checks a key's subgroup only on request. | Keys are checked once, at registration. Colluders whose keys sum to the identity only invalidate their own votes. |
| borsh 1.9.0 | A `Vec` reserves at most 4 kB, or 1 MiB for bytes, before its elements arrive. | A false length allocates little. |

## Accepted

- JSON has several spellings of one value: whitespace, `null` for an absent option, and serde's array form of a struct.
  Nothing is hashed or compared as JSON.
- JSON integers stay numbers above 2^53. Strings would be a second form, and a rounded value fails verification.
- A read's `nonce_count` is not bound exactly: several counts give the same path shape. The nonce is bound.
- A decoded value takes several times its encoded length in memory. The frame limits bound that.
- `Genesis::verify` checks one proof of possession at a time, about 1 ms for each BLS member.
