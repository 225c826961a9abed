# Four repairs that never ended

**Found by** a model tester of storage: the first two on real nodes, the others by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A file of offsets that was deleted under a running node stayed damaged until a restart. | The repair wrote a new file, and checked it through the cached descriptor of the old one. | A descriptor is dropped when a read fails, and before a scan. | `a_file_of_offsets_that_is_deleted_while_it_is_open_is_derived_again` |
| On wide-area links, voters never fetched entries that only a member without a vote held. | Some voter was always due to be asked again for the first missing range, so the other member got only later ones. | A request to a voter that has failed no longer reserves its range against such a member. | `a_gap_is_filled_from_an_observer_while_the_voters_supply_nothing` |
| An `EIO` during the check of a peer's bytes was blamed on that peer, without end. | A failed system call and a mismatch were one kind of error. | `Error::Io` stops the store, like any other `EIO`. | `a_read_error_during_a_repair_stops_the_store_and_blames_no_peer` |
| On an idle ledger, a peer that had just filled its gap could not supply the page in which that gap ended. | Its answer stopped at the end of the prefix. | It continues in the suffix. | `a_store_with_a_closed_gap_serves_the_bytes_that_span_its_two_parts` |

The cache of descriptors serves all streams, so the first fix covers the tree and the entries too. The repair of pages already asked each peer once per round.
Each test failed without its fix. **Cost:** at most one more request every 500 ms.

The first fix missed the writer's descriptor, as a model tester of it found: after the repair of a deleted newest segment, new pages still went to the deleted file, until the next checkpoint.
The writer now opens a deleted file again. `new_entries_reach_the_repaired_file_of_a_deleted_segment` failed before that.
