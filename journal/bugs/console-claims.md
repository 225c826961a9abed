# The console said more than the node knew

**Found by** a model tester of the console, in Chromium. No amount was wrong.

| How it showed | Cause | Fix | Step of `testTruthfulness` |
|---|---|---|---|
| Entries "waiting" on an idle ledger without a quorum | `mempool_count` includes read markers | The overview has `waiting_entry_count`. The status keeps its count, which the simulator requires to reach zero. | `testOutage` |
| Green for 7 s after a restart in a stall | `commit_age_ms` counts from the start | Green needs the counter `live_blocks` | `testStartWithoutCommit` |
| Motions stayed listed after the cluster was restored to an earlier copy | Entries were cached by position for good | The cache is dropped when the size falls, and after each outage of the node | `testShorterLedger` |
| "The ledger is empty", then 9,431 entries/s, at a node with an empty disk | Both came from the node's ledger size | The note depends on readiness, and the rate on `live_entries` | `testDownload` |
| Green while the bank's batches got `allowance_exceeded` | Only the daily limit had a banner | The limit for the minute has it too | `testMinuteAllowance` |
| A batch id drew the verdict inside itself, and accents covered another amount | A bank's text can end its own isolation, and had no box | It is a clipped block | `testUserText` |
| Flags stayed after a token was revoked on a listener with TLS | They were replaced only after a successful request | The refusal clears them | `testRevokedToken` |
| A batch id with outer spaces was not found | The input was trimmed | The exact text is tried first | `testIdWithSpaces` |
| "It would leave 3 of 4 voters" beside "Voters 5" | A refusal records the numbers of its own time | The text says so, also in `meridel status` | `testExclusions` of `testEntries` |

Each step of `testTruthfulness` failed alone against release 0.3.0. Three of them edit real answers of the node, and one replaces them with refusals. The two new values are in no encoding of the status, because a new field would break released clients. There is no other cost.
