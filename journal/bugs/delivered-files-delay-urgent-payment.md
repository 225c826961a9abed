# A backlog of delivered files delayed an urgent payment

**Found by** a model tester: behind 600 normal payments with files of 45 kB, on links of 20 Mbit/s, an urgent one took 4.4 to 4.8 s, against 0.5 s behind plain batches of that size.

**Cause.** The limit of 2 MiB of batches in flight counted 2 KiB for any delivered file. So 38 MB were in flight, and the bank's node refused the urgent batch with the rest.

**Fix.** A file counts with its length. After a restart that is the length of its request's record, so the journal's format is unchanged.

**Cost.** The length is that before compression, so only 32 files of 64 KiB are in flight however well they compress.

**Test.** `delivered_files_count_with_their_length_toward_the_batches_in_flight`, which fails without the fix.
