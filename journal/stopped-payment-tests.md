# Testing that a withdrawn or cancelled payment stays unpaid

## The problem

Every round found new wrong payments where the queue, trades and cancellations meet the checks for repetition. The
[first randomized test](payment-tests.md) has none of those operations, and it passed on 0.5.0. It is unchanged.
`crates/cli/tests/cli/payment_safety/identity` adds them. A model wrote its checks from the documents and the
[rules](payment-identity.md), not from the gateway's code.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Each ordered batch needs a source: a request with its content that nothing has ended | Predict the state of each payment | A prediction needs the timing, and repeats the gateway's logic. An unknown answer just leaves a source in force. |
| A stopped message is a violation once it is ordered, also as `queued` or `insufficient_funds` | Only if it settles | No script needs funds or a counter-leg at the right moment |
| Sixteen seeds share a cluster, each as a member without a node | A cluster for each | About 2.5 s of processor time and 2 to 4 s of elapsed time for a seed. Clock changes are common to the cluster, so the seed's quotient selects them. |
| An episode has a focus: copies, a race, returns or none | Uniform draws | On 0.5.0, uniform draws broke rule 2 in 3 of 160 seeds, rule 3 in 2, and returned no credit twice. With a focus it was about 20, 15 and 4 of 128. |
| A relay delays single frames with transfers | Delay the connection | Reads and withdrawals pass the signed batch, which also outlives its sender |
| Shrinking runs its candidates as banks of one cluster | One at a time | One failing seed shrank to 5 steps in 88 s |

## On 0.5.0

Of seeds 0 to 127, 110 fail.

| Violation | Seeds |
|---|---|
| Rule 1: a withdrawn message is ordered; a cancelled one | 79; 15 |
| Rule 2: a copy from before a cancellation is ordered; from before a withdrawal | 15; 1 |
| Rule 2: such a copy is paid when it is sent again | 10; 12 |
| Rule 3: two spellings of an id are ordered | 19 |
| Rule 4: a token exceeds `daily_amount`; `transfer_amount`; a credit is returned twice | 35; 9; 1 |
| AG09 for a valid return | 1 |

Wrong variants 70 to 74 revert rules 1 to 4 one at a time. The 32 seeds of CI caught each, in one run of `mutants/run 7`.

## What it found in the fixes

| Find | State |
|---|---|
| A library paid a cancelled transfer under another spelling of its id | [Fixed](bugs/copy-paid-after-withdrawal.md), also [after a library's cancellation](bugs/library-cancellation-misses-spelling.md) |
| A delayed batch of the replaced journal took a token over its `daily_amount` | Fixed: the journal revokes it before the first charge |
| A return that was held for 95 days [returned a credit again](bugs/held-return-outlasts-other-return.md) | Fixed |
| Another journal ordered a copy that `submit` had answered as withdrawn (seed 3,143) | Fixed independently, by 33f1a37d |
| A restore under 0.5.0 and an upgrade on the same day renew `daily_amount` | [Fixed](bugs/restore-before-upgrade-renews-limit.md) |

Seeds 0 to 1,999 pass on commit d85f20ee, at load averages of 90 to 230. They had 5,099
withdrawals, 3,446 cancelled and 24,288 settled transfers, 19,285 answers of `withdrawn`, and 20,117 unknown results. The next 800 or so seeds had the two rare finds above,
so such a run leaves rare faults undetected.

## Later runs

The model lost its exception for a library's cancellation, and a withdrawal covers every earlier date in it. The load average was 60 to 140.

| Program | Seeds | Result |
|---|---|---|
| 89b031a7 | 2,000 to 2,639 | All pass. |
| 177e76d3, before one condition of `DELETE` in a halt | 0 to 1,999 | All pass, with 5,098 withdrawals, 3,475 cancelled and 24,379 settled transfers, and 20,107 unknown results. |
| Wrong variants 70 to 74 of 17d55986, in one program that selects them by a variable | 0 to 31 | 18, 5, 11, 2 and 2 seeds fail, with each variant's violation. |
| From 0.5.0 to 89b031a7 | 0 to 95 | 8 fail: 3 for a token's `transfer_amount`, and 5 for a stopped message. |
| From 0.5.0 to 177e76d3, with a corrected model | 0 to 191 | Seed 126 fails. |
| From 0.5.0 to 07ee3189 | 0 to 191 | All pass. |
| a9687a6e | 3,008 to 3,263 | All pass. |
| From 0.5.0 to a9687a6e | 192 to 303 | Seed 252 fails. Before the upgrade, 0.5.0 [refused the retry of a pending leg](bugs/refused-retry-of-leg-is-conflict.md), which was rightly ordered afterwards. The model still counts that answer. |

Of those 8, four were read. In one, 0.5.0 had let a limited token resume a payment, which settled after the upgrade. In three, a library's copy followed a cancellation by 0.5.0, which recorded nothing for another spelling. The model now blames neither on the new release.
In seed 126, the two copies directly preceded a cancellation by 0.5.0, and the conversion's margin of 1 s pays such copies. The log has no times, so that cause is inferred. The old release's phase now waits 1.2 s before each withdrawal or cancellation, and an expected-to-fail test keeps the case.

## Wrong guesses of the model

- A retry may state or omit a value date that equals the batch's date.
- A pacs message with UETRs is the same under a new `CreDtTm`, but a CSV file under a new `date` is a correction.
- A message without an id gets another generated id with the other `atomic`. Withdrawing that copy leaves the original payable.
- A repetition without the UETR or the terms is refused as DU03, not withdrawn, so its id stays free.

## What it leaves out

- The parts of rule 4 that need thousands of records: the cancellation filter under a new key or many members, and a freeze after a reset. The ledger's tests have them.
- In a run from 0.5.0, three limits of [the upgrade](../docs/upgrading.md): a copy that was accepted within 1 s of an old withdrawal, an old leg in a new journal, and another spelling after an old cancellation.
- Python, halts, and two requests of one bank at the same instant. Only delayed and pending payments overlap with later operations.
- A copy in another journal after a withdrawal.
