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
  epoch and then stalls delays nothing else. There is no connection pool: this client is not the volume path.

## Hedging on its own CPU time

An independent check ran four readers of history on a healthy cluster of 31 voters, and they got `NoAnswerError`. Verifying
a page took longer than the 500 ms hedge delay, so the call asked another node. Its page was then verified in a second
thread, which slowed the first under the interpreter lock, and so on for each node. Now a call verifies one response at a
time, and asks no further node meanwhile.
