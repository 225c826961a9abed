# The lab: load generator, history checker and drills

All timings here come from one 32-core machine that other work kept at a load average of 35 to 150. They show
bottlenecks and failures, and are not results.

## A checker for 30 minutes of load on many hosts

Thirty minutes at peak are 3.6 million batches, about 2 GB of entries, and only a few megabytes per host can be fetched.

| Option | Cost | Verdict |
|---|---|---|
| A general linearizability search | Exponential in concurrent operations; an outage leaves 28,000 | Not built. Receipts and reads name their order, so it only needs verifying. |
| All observations in memory, checked centrally | About 70 bytes each: 250 MB to fetch, 2.5 GB for an hour at 10,000/s | Not built |
| Sort on disk by position, replay once, check on the host that sent the load | Runs of 262,144 values; a record holds no operations | Chosen. 1.2 million entries took under 15 s. |

In position order, real-time order needs one number: the latest start among lower positions. A retry gets the position
of its first attempt, so a position counts with its earliest start. Between hosts only a per-second envelope is compared,
which is weaker: it misses an inversion of less than about two seconds between two processes. Exactly-once uses a second
external sort, by batch id.

Two wrong guesses were corrected by reading the ledger: that an atomic batch stops at its first failure (every failed
transfer keeps its own reason), and that nodes refuse batches during a halt (they keep them and stay silent, so the example
scenario reported `unanswered` until the lab learned to read the status itself).

## The generator

One thread sleeps until each scheduled time and spawns a task; batches are signed ahead. At 18,000 batches/s it used
0.96 cores, half of that in the kernel waking threads, and about 25 us a batch in user space, of which Merkle hashing is the
largest part. The pacer now wakes at most every 200 us instead of 100. Its median lag was 0.11 ms at 15,000/s.
With `--overload-rate 60000` it sent 60,000 batches/s on 1.9 cores with a median lag of 0.23 ms, and verified 25,600
receipts a second; the others were refused. No cluster on that machine answered more than 26,000/s.

Control calls first shared the load's runtime. Behind a backlog, a motion and its read took 60 s, so they got their own.

## Link faults inside the node

A TCP proxy cannot replay a message: TLS would close the connection and the monitor would see nothing. The proxy is an
interceptor on decoded messages, controlled by a file. A file survives restarts and works on other hosts, and it lets a drill
turn the present leader into a liar under load; a liar that is active from its first message is excluded before time zero.
The price is that a proxied node encodes a broadcast once per recipient, and that a partition leaves connections open.

## The storm

A new epoch changes the leader by itself, and no batch follows a closing block, so eight evenly spaced flags would mostly
meet an empty pipeline. Each wave therefore waits for a new leader with 300 batches in flight. Killing that leader would
make an eighth fault beside seven silent liars, so its proposals are dropped instead. Adding the link delay at run time
failed: the replica picks its vote routing by the lowest round trip, which rises by an eighth per ping, so commits took
460 ms at 60 ms one way. The delay now holds from the start.

The condition "one leader change by timeouts" was inferred from the views that the waves met. With two waves, as on seven
voters, it failed in 3 of 300 runs of `storm-silent`: the view after the first wave only closed the epoch, had too few batches in flight for
a wave, and so the second wave met view 0 of the next epoch. The nodes had timed out, and the drill had not seen it. It now
also reads the view of the certified closing block, which no sampling can miss. None failed in 900 silent, 300 mixed and
300 proof storms; 9, 15 and 10 took that path, each with a later closing view. Limits, timing and workload are unchanged. Rejected: the nodes'
`view_changes` counters, which are unverified and count a lagging node's entry into the first wave's own view.

A separate model-made review accepted the change. With no proposals dropped and a follower accused, the condition failed in all
16 silent and mixed storms. It also found an older gap: the handover after a leader's 30 s term counts as a timeout. The
default window of 2 s excludes that, and the 120 s window of the small tests does not.

## The final inspection

`extreme-values` on five voters once reported every honest node as behind. They were ahead: the liar's exclusion committed after
the load had ended, between the final read and the nodes' statuses. The report kept the earlier read while the history check used
a later one, so such an exclusion also escaped "exactly the guilty are excluded". The inspection of a local cluster now starts again
from the later read, at most ten times, and never after a node has missed its catch-up timeout or a balance read has failed. No condition changed.

| 2,000 runs each, side by side | Failed | Report older than the checked history |
|---|---|---|
| One inspection | 1 | 40 |
| Repeated while the ledger advances (37 runs) | 0 | 0 |

Rejected: accepting nodes that are ahead of the read, which leaves the report outdated.

A separate model-made review injected faults into the inspection, three runs each. A node that lags still fails. A wrong exclusion
after the statuses, and a node that falls behind then, passed before and now fail. All 32 drills then passed at full size.
It also found that my first version gave a failed balance read a second attempt if the ledger had advanced. That retry is removed: with
a failed read injected, the drill now fails, and 1,000 runs without one passed, 21 with a repeat. The conditions judge the last
inspection, so a halt that a motion ends during the first one would pass.

The race showed once in 260 runs of the small drill tests, two at a time beside the Python and console tests, after 36 runs of the whole
suite had passed. With the repeat, 351 such runs passed, three at a time.

## What the drills found

| Finding | Found by | Cause |
|---|---|---|
| After a 14 s halt the backlog did not drain in three runs of four: 13,000 to 18,000 operations unanswered, no violation | `floor-admit`, `floor-readmit` | Each waiting call asked one more node every 500 ms for ever, so 28,000 calls made 56,000 submissions a second. The client now backs off. Two runs have been made since; one still failed, at a load average of 100, when restarted nodes needed over 30 s to vote behind the backlog. |
| With flag forgers, p99 is about 550 ms | `flaky-links`, `flag-forger` | Probably the forgers' own banks: a node that forwards a forged proof has its forwards ignored, so its clients wait for the 500 ms failover. Not confirmed per bank. |
| A liar was never excluded | The `equivocating-leader` test | The view changed between choosing the leader and making it lie, so it never proposed. The proxy now counts a liar's proposals, and the drill takes the next leader only if there was none. |
| `bench` on one voter never started | A capacity experiment | The search for a creditor other than the debtor never ended. It is now refused. |

## The check of `vote-withholder`

The drill read one certificate and required that no liar but the leader had signed it. It failed once. The check was then
changed to read from an honest follower and to take the leader from the certificate's view. A model that had not written
that change reviewed it.

- **The first check was wrong.** When votes go to all, a liar counts its own vote and can build a valid certificate. That
  certificate leaves it when it leads, and the leader was looked up after the read, so a view change in between failed the
  check. It also leaves in a failover or in a catch-up response. The log of the failure was not available to tell which.
  The read already went to an honest node first, so that part of the change mattered only after a failover.
- **The replacement was as strict, but both were weak.** A certificate holds only the first n - f votes. With the liar
  changed to send every vote, the replacement still passed 23 of 60 runs on four voters. It also left the catch-up case open.

Now the liar's proxy counts the votes that its replica casts and those that it sends. The drill requires some of the first and
none of the second, and a certificate without any liar, the leader included. With the same change to the liar it fails 60 of
60 runs. Unchanged it passes 60 of 60, and 12 of 12 with `vote_routing=collector`.

## The p99 of `extreme-values`

The drill passed, but its p99 went from 29 to 1,253 ms when the liars began. The question was whether a liar can slow
the batches of honest banks. In this drill it does not: **the slow batches are those of the liars' own banks**, which the
drill's percentiles include. Nothing in the system was changed.

A liar precedes a quarter of its forwards with a copy whose first batch is altered, so that its signature is invalid.
The leader then drops that node's forwarded batches for 500 ms (`FORWARD_MUTE_US`), which bounds the signature checks
that it can waste. The liar goes on doing so after its exclusion, since an excluded bank still pays. Its bank's client waits
for the node's next forward or for the hedge delay. That delay is at least 500 ms, and grows with the latency of the
answers that the node does give.

Alternating runs at 57dea32 on a loaded machine (load average 27 to 30 on 32 cores), in ms. A bank's p99 is
`bank_p99_ms` of `drill extreme-values --json`, over the whole run. The second variant is a temporary change to the liar.

| Liars | p99 before the fault | p99 with it | p99 of the 24 honest banks | p99 of the 7 liars' banks |
|---|---|---|---|---|
| As in the drill | 27 | 524 | 23 to 29 | 385 to 971 |
| | 14 | 614 | 12 to 17 | 590 to 963 |
| | 15 | 1,221 | 13 to 21 | 475 to 1,417 |
| Forwarded batches left intact | 19 | 174 | 15 to 23 | six under 21, one at 516 |
| | 14 | 13 | 12 to 15 | six under 17, one at 313 |
| | 12 | 127 | 11 to 16 | five under 13, two at 214 and 324 |

The one or two liars that stay slow in the second variant were not traced. They fit the 2 s for which a node ignores a peer
after an invalid vote.

`longest_gap_ms` of 90 to 240 suggested a pause of the whole ledger, which was a wrong guess. Three more runs logged each
gap above 40 ms and each batch above 60 ms. Every gap after the fault began came after the load had stopped, and ended with
a receipt of a liar's bank. In the quietest of those runs, all 808 batches above 60 ms belonged to the liars' banks.

Rejected: a shorter mute or a lower limit on the hedge delay. Either would help only a bank whose own node lies, and would
cost the leader more signature checks, or an overloaded cluster more copies.

## The generator's cost

At 40,000 batches/s of ten transfers the generator used more processor time than two nodes. One run each with four voters on a busy machine, in us for each batch:

| Change | us | Start lag, p99 in ms |
|---|---|---|
| None: one runtime of 8 threads for all clients | 57 | not recorded |
| One thread for each client | 52 | 93 |
| Also a wake-up every 1 ms instead of 0.2 ms, from 10,000 operations/s on | 43 | 42 |

I expected the first change to halve the cost, but contention was a small part of it. A third is the kernel's wake-ups and sockets, a tenth the first read of each batch that was signed
long before, and the rest is spread over tasks, timers and hashes. The prototype's `stream_load` takes 4 us, but verifies no receipt and has no failover, so it measures no client that a bank could use.
On 31 machines the largest bank's generator took 1.0 cores at 25,000 batches/s and 1.2 at 37,000, with four clients, and the start lag of all had a p99 of 6 to 12 ms ([where-time-goes.md](where-time-goes.md)).

The history check takes about 17 us a batch, and every load process replays the whole history.

## Load through gateways

A gateway's report has no certificate, so the checker compares the debtor, the transfers and the set of settled ones with the entry at the reported position, and verifies that entry's signature itself.
Fetching each receipt would have doubled the gateway's requests.
