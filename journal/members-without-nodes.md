# Ten thousand members, most without a node

**Problem.** The limit was 4,096 members, and each had addresses. Every node dialled each one, kept a peer's state for it, and scanned those for each ping. Every motion copied and hashed the whole list.

| Option | Result |
|---|---|
| Keep placeholder addresses, and dial less often | Rejected on paper: it keeps the scans, and `doctor` cannot tell a missing node from a failed one. |
| A new status or motion for such members | Rejected on paper: it changes the formats of every reader, and a member could not start a node later without another. |
| **Three empty addresses, under rules 4** | Chosen. No encoding changes, and `change-addresses` adds a node. |
| A motion that registers many members | Not built. Motions that arrive together share a closing block: 8,000 motions for 5,000 members took 518 epochs and under a minute with four voters. |

Accounts, allowances and senders' state already were Merkle trees with shared pages. A profile with 1,000 paying members found one more map that each block copied and hashed, the streaks; it is such a tree now.

## The cost of a registration

With 31 voters on one machine, 5,000 members were not registered after 400 s. Each row adds to those above it; single runs on a busy machine.

| Cause | Fix | Effect |
|---|---|---|
| Each motion copied the list, its indexes, the used keys and the executed motions, and scanned the list for its bank, aliases and length: nearly half of all processor time. Each waiting motion's approvals were verified again after each decision. | A block copies that state once, and the indexes change in place. Approvals are verified together, and remembered. | 4 voters: 82 s of user time and 86 s in all, then 55 and 32 |
| Each motion searched all executed ones for an expired one: about 5% | A lower bound of their expiries | Not measured alone |
| After any failed view, [each later epoch took one motion](bugs/backoff-outlasts-epochs.md) | A quickly closed epoch ends that limit | 31 voters: 2,536 epochs for the first 4,728 motions in 276 s, then 884 for all 8,000 in 265 s |

## What still grows with the members

- A block that changes a member copies and hashes the list once. A block with any other motion or proof hashes 160 bytes for each member. Clients verify the list against one flat hash, so a tree would change their format.
- A checkpoint and a snapshot hold about 850 bytes for each member. A snapshot's limit now applies to the whole response, so that 10,000 fit.
- A client that reads the member list gets about 500 bytes for each.

Its first test registered 10,000 members one by one, and took eight minutes. The limits are now tested on a filled list.
