# Model checking the production signer

## Problem

The checker has to run the real `Signer` under a caller that may be wrong. Such a caller has dozens of enabled calls
in every state, a signer is a large value, and each successful call signs. The product of the voters' states with a
set of messages in flight would not terminate at four voters and two views.

## Options

| Option | Result |
|---|---|
| A separate specification (TLA+, Quint) | Not built: a mutation of the Rust source could not fail it. |
| Stateright over signers and messages | Not built: the reduction below needs a search inside each voter, shared between global states, which does not fit its `&self` transitions. The remaining search is 50 lines. |
| An own search over interned voter states | Chosen. |

The set of certificates only grows, so a step that nobody observes can be delayed. Each voter's steps are computed
once with the real signer; the global search moves a voter only to the earliest states in which it has signed
something that enters a certificate. Real signatures are then affordable in the tests.

## Figures

Times are from a loaded machine. Three further reductions went in together, so their separate gains are known only
where one alone applies: twin symmetry, forming a certificate in one step when only one may be open, and recording
a restarted voter's evidence at the restart instead of at each vote.

| Model | Before | After | Reductions that apply |
|---|---|---|---|
| `voting` | 8,924 states | 2,988 | twin symmetry |
| `empty-disk` | 386,625 | 36,599 | one step, evidence |
| `old-disk`, `current-disk` | over 15 s | 85,705 and 109,809, about 2 s | all three |

Bounds that did not finish within 80 s and 3.5 GB: 3 views of height 2 with two open certificates; 3 views of height 3;
4 views of height 2; 3 views of height 2 with 7 voters, or with twins; an old disk with 4 views and twins.

## What went wrong

- The first boot fences views 0 and 1, which would use up the view bound. The models start just after a boundary.
- Two milestones were never reached, and failed their models. "Two epoch certificates" needs a descendant of the
  closing block. "Fence on a closing state" is a state that the delay of unobserved steps skips, so it is now
  noted in the voter's own search.
- Three variants have a second guard, which their mutations remove too: `Membership` refuses fewer than 3f + 1 voters (02),
  the ledger defers a batch on a closing state (04), and timeouts name the synced rank, which never decreases (07).
  Variant 12 also needs a client that accepts an answer without its nonce.

## Findings

No model found a violation in the unmutated rules. At four voters, one liar together with one old or empty disk gives
a proof against an honest voter, as the bound n - 2f - 1 predicts; a test keeps that case.

A model-made review of `consensus`, `ledger` and `replica`, by reading, found no safety bug, and these progress bugs:

- A proposal's justification and routing were not signed, so any peer could deliver an altered copy first. In the
  simulator a stripped justification cost the view (138 ms against 9), and a changed routing took a batch from 5 ms to 123.
- A deferred relay's recipient list was unbounded, and was filtered again after every block.
- A fence on a closing block that was later abandoned kept the data loss mark until the next boundary.
- A proof against a member whose exclusion by motion was refused counted as a duplicate, so a withdrawal spared it.
