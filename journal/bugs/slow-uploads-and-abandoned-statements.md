# A steady upload timed out, and an abandoned statement went on

**Found by** a model tester. A file of 19 MB at 4 Mbit/s got 408. A statement whose client had gone wrote 1.3 GB of temporary files.

**Causes.** One timeout of 30 s covered the whole body, and also idle connections. Dropping a future does not stop its blocking work.

**Fixes.** Each received byte moves the deadline, at 16 KiB/s and to at most 30 s ahead. A timeout for each chunk alone would let one byte every 29 s hold 64 MiB for good. The statement checks at each movement that its caller still waits.

**Tests.** `only_a_steady_body_outlasts_the_transfer_timeout` and `abandoned_statement_stops`.
