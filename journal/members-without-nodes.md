# Ten thousand members, most without a node

**Problem.** The limit was 4,096 members, and each had addresses. Every node dialled each one, kept a peer's state for it, and scanned those for each ping. Every motion copied and hashed the whole list.

| Option | Result |
|---|---|
| Keep placeholder addresses, and dial less often | Rejected on paper: it keeps the scans, and `doctor` cannot tell a missing node from a failed one. |
| A new status or motion for such members | Rejected on paper: it changes the formats of every reader, and a member could not start a node later without another. |
| **Three empty addresses, under rules 4** | Chosen. No encoding changes, and `change-addresses` adds a node. |
| A motion that registers many members | Not built. Motions that arrive together share a closing block: 8,000 motions for 5,000 members took 518 epochs and under a minute with four voters. |

Accounts, allowances and senders' state already were Merkle trees with shared pages. A profile with 1,000 paying members found one more map that each block copied and hashed, the streaks; it is such a tree now.

## What still grows with the members

- A motion that changes a member copies the list, and its block hashes it. Any other motion or proof hashes 160 bytes for each member. Clients verify the list against one flat hash, so a tree would change their format.
- A checkpoint and a snapshot hold about 850 bytes for each member. A snapshot's limit now applies to the whole response, so that 10,000 fit.
- A client that reads the member list gets about 500 bytes for each.

Its first test registered 10,000 members one by one, and took eight minutes. The limits are now tested on a filled list.
