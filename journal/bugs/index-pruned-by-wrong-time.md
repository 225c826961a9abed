# A payment settled twice after a reset of ledger time

**Found by** a model tester of 0.4.0, on real processes, in two ways:

- Ledger time was 100 days ahead, and `reset-time` passed while the gateway was still pruning 320 files of 1,000 UETRs. All 24 repeated UETRs, which were 8 days old, settled again.
- Ledger time was 20 hours ahead. After the reset, a UETR that was 89.25 days old settled again.

**Cause.** The journal's cursor should tell by which time the index was pruned, but scans and pruning both wrote that time, and neither respected the other. A pruning loop
kept its time from before the reset, and deleted what the new scan had inserted. The scan's next page then overwrote the evidence. And only a reset by over a day caused a new scan, although a smaller one also leaves a gap.

**Options.**

| Option | Result |
|---|---|
| Prune by the earlier of ledger time and the local clock | It fails if that clock is ahead too. |
| Exclude scans and pruning by the scan lock | `meridel submit` shares the journal from another process. |
| Scan again after every reset | Payments would wait for 90 days of history after a reset by minutes. |
| **Only the cursor's time prunes, with a margin of a day** | Chosen. |

**Fix.** Only scans write the cursor's time, and it never falls except in a rebuild, which first stops pruning. Each pruning transaction reads it, and keeps one more day. So the index is complete for every ledger time that is less than a day behind the cursor's, and any other causes a rebuild.

**Cost.** The index holds 91 days instead of 90. On an idle ledger, a scan syncs the cursor every 10 minutes at most.

**Tests.** The three in `crates/gateway/tests/processes/retention.rs`. Each paid twice before the fix. The first version of one passed without it: after a single payment on an empty ledger, the journal had no cursor, and so scanned again anyway.
