# Small damage made a node discard its whole store

**Found by** a model tester of storage, with three scripts on real nodes. Two more triggers were known from reading.

**Symptom.** The node moved everything to `damaged/` and started as a lost disk. When it held the last intact copy of a page, a saved batch was gone. On two of four nodes, the ledger stopped.

| Trigger | Now |
|---|---|
| A damaged run, and a damaged page of offsets or entries in the duplicate window | The page is repaired in place, and then the table is rebuilt |
| A manifest that was cut to its first copy | Restored: each copy is delimited by its own header, and not by half of the file |
| An upgrade from 0.1.0 with a damaged page among the last 15 entries | The start stops and changes nothing, as for the rest of the window |
| Both copies of a page of links or of the manifest, or no manifest | The start stops and changes nothing |

**Cause.** `recover_store` answered every damaged page that a start met with `initialize_store`. That arm was older than the repair in place.

**Fix.** The arm is gone; only a directory without a history is initialized, also by `meridel init`. If the rebuild of the table meets a damaged page, the store opens with an empty
table that answers nothing, and `complete_table` fills it after the repair. Deriving the offsets during the rebuild would have been shorter, but would not cover a page of entries.
The converted manifest of an upgrade now holds the tree's peaks, so no later start depends on the last entries.

**Cost.** Where the store stops, an operator must move it away; before, the node went on by itself.

**Tests.** `a_damaged_table_is_rebuilt_after_the_damaged_pages_of_its_window`, `one_intact_copy_restores_a_manifest_of_any_length`,
`damage_in_the_last_page_stops_the_upgrade_and_changes_no_file` and `damage_without_a_repair_stops_the_opening_and_changes_no_file` in `crates/storage` failed before the fix.

## A manifest file that is lost as a whole

A model reviewer noted that a truncation into the first copy now stopped the node. It destroys both copies, so the promise for one copy held, but one fault needed an operator.

The node now writes a second file after the first, and before it deletes anything that the older manifest names. So that file is always a valid state, like one before a crash.
Earlier releases ignore it and let it age, so it counts only if the log is intact from its start. It costs two more syncs for each checkpoint, off the voting thread.
`a_lost_manifest_file_is_restored_from_the_second_unless_that_is_outdated` failed with the fallback taken out.
