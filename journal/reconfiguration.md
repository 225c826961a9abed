# How voters change while decisions are in flight

Problem: blocks are pipelined, so when an exclusion is ordered, later blocks have already been proposed
and partly voted on. Two quorums counted in different voter sets need not overlap.

## What was read

| System | Source opened | How it changes membership |
|---|---|---|
| Diem | `types/src/epoch_change.rs`, `verify_well_formed` in `block.rs` | A block whose execution reconfigures ends the epoch. Its descendants carry no payload and repeat its time. Each epoch's last signed ledger state names the next validators; a client checks them in order from a waypoint, skipping what it already trusts. |
| Sui | "Epochs and Reconfiguration", `EndOfEpochData` | Epochs last about a day. Validators stop taking transactions, finish the rest, and the last checkpoint names the next committee. Transactions can name an expiry epoch. |
| CometBFT | the state and ABCI specifications, advisory ASA-2024-004 | An update returned at height H takes effect at H + 2; the state holds the last, current and next sets. Evidence has a maximum age, whose default proved too short. |
| BFT-SMaRt | `ServerViewController.java` | A request signed by one trusted party is ordered like any other and installs a new view. f is explicit and stays unless the request changes it. The quorum comes from (n + f) / 2. Nothing there refuses n < 3f + 1. |

Diem's reconfiguration paper was not among the sources that could be opened; the code stands in for it.

## Taken

- Diem's closing block with empty descendants. It needs no joint quorum and no fixed pipeline depth: whatever
  view commits the closing state, the next epoch starts from the same state.
- Diem's chain of epoch proofs with paging and a trusted starting point. Ours carries a delta and not the whole set,
  because 151 voters may change every few seconds.
- BFT-SMaRt's explicit f that outlives a change of n. The other three derive thresholds from the current set.

## Rejected

- CometBFT's H + 2. It works because one height is decided at a time. With a window, the delay would have to exceed
  every pipeline depth, and a proven liar would keep voting for that long.
- CometBFT's evidence age. A proof here holds for as long as the key is in use.
- Sui's timed epochs and drain phase. A liar must go within a few commit latencies, and clients should not notice.
  For the same reason a batch names no epoch.
- BFT-SMaRt's single administrator, and its ability to lower f. A delta cannot express a change of f at all.
- The smallest safe quorum (20 of 31). It tolerates 8 liars where n - f tolerates 16.

## Our own additions

Every change of a member closes the epoch, even a payment key or an address. It costs one extra block, and in exchange
everything that verifies a signature or pins a connection is constant within an epoch. The mempool can then vouch
for signatures, and only has to drop a bank's batches at a boundary where its payment key changed.
