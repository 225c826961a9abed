# Version 5 of the ledger's rules

Model testers found wrong payments and refusals in 0.5.0 that no client could prevent. Each fix changes which blocks are valid, so they share one version.

## Spellings of an id

| Option | Result |
|---|---|
| Normalize ids in the ledger | Rejected: a library's `42` and `042` are two payments today, and old id records would need a second key |
| `requires_streak` for numeric ids | Rejected: a busy second client would starve them |
| A stale history check, unless the signer's streak covers it (the prototype) | Rejected: the gateway must forget an overtaken signature, and would have to know who signed the other spelling to know that it is overtaken |
| A stale history check, whoever signed the other spelling | Chosen. It costs one more lookup, and a record for a day. Saving the record of a canonical id [made validity differ between nodes](bugs/synced-node-disagrees-on-spelling.md) |

A table of 0.5.0 has no spellings, while one that was rebuilt or synced has them all. So a check from before the upgrade's position is stale for any numeric id, and no answer depends on an earlier record.

## Freezes after a reset of time

| Option | Result |
|---|---|
| Exempt them from the minimum expiry (the prototype) | Rejected: anyone can replay a deleted freeze, which ends the bank's waiting transfers, and `audit` would report it |
| A freeze that names a position, as an unfreeze does | Rejected: a new action in every client and format |
| Records and a minimum expiry for each bank | Chosen. It also keeps members without a quorum from raising the minimum of other motions, now that their list is bounded |

## Capacity for cancellations

The prototype summed all banks' use for each cancellation, and never freed any. The sum is now kept beside the state, and a daily sweep frees ended date windows. A snapshot above 15 MiB is not served, and the node then catches up by entries.
That limit was already within reach of a full member list with full queues.
