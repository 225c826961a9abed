# One unexplained conflict, and one stall of 136 s

**Found by** model testers of the core and of storage, once each, on release 0.3.0. Neither run's logs were kept, and each tester suspected its own harness: the checker did not model the expiry of batch ids across a clock jump of two days, and a second node had probably not been restarted.

**What was tried.** Other model testers repeated both kinds of run on real processes.

| Suspicion | Runs | Result |
|---|---|---|
| The conflict | 13 runs of 0.3.0 with a checker that models the expiry: 539,000 operations and 62 resets of ledger time | No wrong conflict |
| The stall | Two runs of 240 s at a6babb9 with disk faults: 170 faults and 185,000 operations | The longest time to progress was 5.1 s |

Neither was reproduced, so there is no cause, fix or test. These runs do not show that they cannot happen.
