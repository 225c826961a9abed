# Under overload on slow links, handoffs converged on a few carriers

**Found by** a model developer, in the simulator. When fourfold overload started on 31 links of 10 Mbit/s, a batch of 8 kB waited up to 7 s for its answer.

**Causes.** One lane then carries two or three such batches a second.

1. Among equal lanes every origin chose the first voters, so their queues got about 20 batches in the first 300 ms.
2. A batch may exceed its grant, which is at least 1.1 kB. Later all origins did that at the few carriers without a backlog of their own.

**Fix.** Each origin lists the carriers of small batches from its own index on. While most lanes are full and the own one works, a handoff exceeds its grant by at most 1.1 kB.

| Variant | Longest wait, over five or six seeds |
|---|---|
| Before | 5.3 to 7.0 s |
| Only the order | 4.7 to 6.3 s |
| Only the grants | 4.5 to 5.0 s |
| **Both** | 3.4 to 3.5 s |
| Dropped: a carrier skips queued batches that have committed | 5.0 to 7.6 s alone, and no gain beside both |
| Dropped: that, the order, and no handoff to a full lane | 3.6 to 4.8 s |
| Dropped earlier: a carrier with a queue grants voters nothing | 5.0 to 5.7 s |

**Cost.** Under that overload, 7 and 19 voters on five sites settled 3 to 4% fewer batches of 4 and 8 kB. Batches of up to 1.1 kB are handed off as before.

**Test.** `batches_of_8_kb_are_answered_in_time_under_overload_on_slow_links` was the expected failure, and now has two more seeds.
