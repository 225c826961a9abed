# Four files within all limits blocked the gateway's parsers

**Found by** a model tester of payments. After four messages with 100,000 `FrTm` and a group header of 300,000 elements, an ordinary file had no answer within 60 s.

**Cause.** Without a value date, each time of day searched the group header for `CreDtTm` again.

**Fix.** The day is computed once.

**Elsewhere.** A reading of both parsers and of the XML library found four more products of two sizes:

| Repeated work | Now |
|---|---|
| A namespace of any length was compared for each element and attribute | A declaration has at most 512 bytes |
| A CSV header cell of any length was trimmed for each row | It is trimmed once |
| A `batch_id` or `debtor` cell of any length was copied into each later row's error | It has at most 512 bytes |
| Each candidate for a header cell was compared with each ignored name | The names are a hash set |

**Measured.** Fourteen contrived files of up to 64 MiB took 0.1 to 13.6 s of CPU time and at most 816 MB, in the development profile on a busy machine.

**Cost.** The limit on namespace declarations is new. Those of ISO 20022 have about 50 bytes.

**Tests.** All four in `large_inputs.rs` failed before the fix, two of them by their timeout of 120 s.
