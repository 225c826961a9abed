# The work of one block at the ledger's limits

After the [expired motions](bugs/expired-motions-stop-ledger.md) and the [transaction ids](bugs/transaction-ids-block-ordering.md), a model looked for more work that grows with the state rather than with a request.
`cargo run -p meridel-ledger --example measure_limits` builds a ledger with 10,000 members, an allowance for each, 256 currencies, 6,120 accounts with queues and 65,000 motions.
The figures are medians of 11 in milliseconds, from one run each of the optimized test profile, on a loaded machine.

| Block | Before | After | Change |
|---|---|---|---|
| One payment | 2.3 | 0.36 | Each wake condition scanned its bank's 256 accounts. It now searches them. |
| One bank queues in each currency | 10.9 | 1.7 | The same, and each currency allocated and scanned two vectors over all members. They are now shared. |
| 100 fundings | 102 | 14 | Each motion copied and hashed every allowance. Now only one that changes the policy does. |
| 100 freezes, which need no quorum | 105 | 12 | The same |
| One funding | 17.6 | 13.8 | |
| 640 cancellations of 64 batches, 1 MB | 22 | 19 | None |

No result changes. `a_motion_hashes_no_allowance_that_it_does_not_change` fails without the third change; the first two have only this measurement.

## What is left

- A block with any motion copies and hashes the records of motions and all used keys: 12 ms at their limits. A member can cause that 17 times a day. Hashing them as trees would remove it.
- A status scans the records of motions: 1 ms at their limit, which is charged to another member's client.
- Each `change_allowance` still hashes all allowances, about 1 ms with 10,000.
- That ledger's snapshot has 11 MB. Aliases, full queues or full cancellation lists take it past 15 MiB, and a node that lags then replays entries instead.
