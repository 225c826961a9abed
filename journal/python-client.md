# The Python client

It is a second verifier, written from docs/formats.md, so that the vectors test the specification as well as the code.
All vector cases passed on the first run, with the same error codes as in Rust.

- **ZIP-215.** OpenSSL alone would refuse some valid certificates, and one lying voter could make a receipt unverifiable
  in Python. Pure Python alone would be slow for 24 signatures a certificate. OpenSSL runs first, and only what it
  refuses goes through the cofactored equation in Python.
- **Encodings.** One table of dataclasses drives both the binary and the JSON form, so they cannot drift apart.
  Generic Borsh packages would have needed a second schema for strict JSON.
- **Pinning.** The `ssl` module has no verification callback. The client completes the handshake, compares the
  certificate's key, and only then writes a request. It cannot load a key from memory either, so the access key passes
  through a temporary file, encrypted with a one-time password.
- **Failover.** Each node's attempt has its own thread and fetches its own epoch links, so a node that names an
  epoch and then stalls delays nothing else. There is no connection pool: volume takes the stream.

## Hedging on its own CPU time

An independent check ran four readers of history on a healthy cluster of 31 voters, and they got `NoAnswerError`. Verifying
a page took longer than the 500 ms hedge delay, so the call asked another node. Its page was then verified in a second
thread, which slowed the first under the interpreter lock, and so on for each node. Now a call verifies one response at a
time, and asks no further node meanwhile.

## Many batches in flight

`submit_batch` opens a connection and verifies a certificate for each batch. Threads cannot help, since both are CPU time under the
interpreter lock. `submit_batches` uses the node's binary stream, on which the batches of one block share a certificate.

- **The stream yields only verified receipts.** Any other answer, or none, sends that batch through `submit_batch`, so failover, halts,
  conflicts and cancellations have one implementation. If that call gets a receipt, the stream was at fault, and the next node takes over.
- **Bursts.** A certificate of 24 signatures costs as much as ten batches. Writes of 256 batches, or after 50 ms, put 15,000 batches into about 160 blocks; writes of 128 put them into 277.

`python/benchmark.py` against 31 voters on loopback, in the debug profile, on a shared machine with a load of 70 to 115. Each batch has 10 transfers with references and UETRs.
The time includes generating and signing the batches, and verifying every receipt.

| Call | Batches/s | CPU time for a batch |
|---|---|---|
| `submit_batch` in a loop | 39 to 42 | 8 to 9 ms |
| `submit_batches`, first version | 2,545 to 2,775 | 328 to 355 µs |
| With cached encodings of banks and currencies, and error messages built only on failure | 3,062 to 3,594 | |
| With bursts of 256 (three runs) | 3,448 to 3,913 | 234 to 268 µs |

Batches of 10,000 transfers reach 10 a second: encoding the transfers is then the limit.
