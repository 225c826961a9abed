# The console showed entries that a restore had lost

**Found by** a model tester. Old copies of every node's data were put back, and the ledger grew past its old size before the page's node started.
The open receipt, and the list on a phone, still showed two lost `fund` motions as applied.

**Cause.** The page cached entries by position, and dropped them only if the ledger's size fell. An outage cleared one cache, but not the receipt or a held list.

| Option | Result |
|---|---|
| Clear everything after each failed request | Loses the receipt at every timeout, and misses a change without a failed request, such as a moved tunnel |
| A random id of the node's run | The same, at every restart, and it misses a history that changes within a run |
| Fetch each shown receipt again | Up to 1 MB each, from the thread that votes |
| Check that each new history root extends the last one | Chosen. One consistency proof for each refresh in which the ledger has grown |

**Fix.** The page shows only entries below the size of its current root. `/v1/consistency-check` verifies the proof between two roots that the page names, so no race
between two requests can pass it, and the console needs no third Merkle verifier. Without a confirmation the page replaces its whole `History` object, which late responses then cannot reach.

**Test.** `testRestore`, with a longer history and with one of the same size.
