# Pruning delayed payments by 20 s

One operation deleted 16 batches, whatever their size: 320,000 random rows for large files.

An operation now ends with the batch that reaches 512 keys or 1 MiB of results, and a deletion is a tombstone that reads no block. While 100 files of 10,000 transfers were pruned, the slowest of 148 urgent payments took 0.2 s.

Test: `operation_ends_with_the_batch_that_reaches_its_number_of_keys`.
