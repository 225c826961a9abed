# The verifying client

All timings here were taken on a shared 32-core machine with a load average of 60 to 100. They show where time goes,
and are not results.

## One attempt is a request and its verification

The obvious loop sends, waits, verifies, and moves to the next node on failure. But verification can itself wait on the
node: a liar claims a later epoch and never sends the links. So each attempt is one future that includes the link
fetch, and the attempts of a call run side by side. Links are fetched from the node that made the claim, under a lock
for each node, not for the chain. A test has a node withhold its links.

## The certificate cache

A certificate costs about as much as 24 signature checks, and every receipt of a block carries one.

| Key | Problem |
|---|---|
| The whole certificate | Nodes may hold different signer sets for one block, so 31 banks' clients could verify it 31 times |
| The header, returning the node's certificate | A liar attaches garbage signatures to a header that is already cached, and the bank stores a receipt that fails offline |
| **The header, returning the cached certificate** | Chosen |

Each header has a `OnceCell`. Concurrent calls wait for the first; if its certificate is forged, the next checks its
own. In a profile of the load generator at 15,000 batches/s, no client function took more than 1.5%; SHA-256 took 7%
and context switches 20%.

## Hedging under an outage

The first version added one node every 500 ms for each waiting call, without end. The lab's halt drill (31 voters,
2,000 batches/s, a halt of about 14 s) showed the cost: 28,000 waiting calls sent 56,000 copies a second, and three of
four runs never drained.

| Option | Result |
|---|---|
| A cap on the hedges in flight | Rejected on paper: calls that wait on frozen nodes hold every permit, and nothing moves |
| At most 2,500 hedges/s for each client, only while the awaited node answers other calls | Built and dropped. 7 voters at 60,000 batches/s offered, three alternating pairs: 29,031, 18,084 and 13,489 batches/s without it; 24,559, 13,661 and 17,829 with it. It also does nothing during an outage. |
| **16 probing calls keep the 500 ms pace; the others back off to 4 s and follow the probes** | Chosen. A call that waits 14 s is sent 6 times instead of 29. |

Two alternating pairs of the drill could not separate the last option from the original by latency (p99 18.1 and 15.7 s
against 22.2 and 13.8 s, mostly the halt itself), and by then changes to the replica had made both drain. The
generator's memory fell from 622 and 527 MiB to 423 and 394 MiB. A single call, as in the command line, is always a probe.

Not solved: a client that is offered more than the cluster can take queues without limit
until the calls time out. The caller must bound its concurrency, as the gateway does.

## An adaptive delay

The fixed 500 ms was wrong in both directions. A frozen leader cost its own bank 528 ms, and at 300 to 1,000 voters, where ordinary latency is
that high, every batch was sent several times. This replaces the chosen option above.

| Option | Result |
|---|---|
| A delay of a few latencies, without a floor | Rejected on paper: every view change would duplicate every backlog |
| **A ping after an eighth of the delay without any bytes. If it times out and another node answers its own, hedge there** | Chosen. `freeze-leader` on a 32-core machine: 549 ms before; 283, 215, 227 and 212 after |
| **Twice the mean latency and its deviation, from 500 ms to 4 s, for each kind of call** | Chosen. A new client assumes 1 ms of latency a voter. A winning hedge counts only its own time, so a censor does not raise the delay |
| **Two probing calls. The others hedge when a later call is answered, when a probe's hedge wins while the entry node answers nothing, or after 8 delays** | Chosen. In the test of a stall, 100 waiting calls send at most 6 copies in 2.5 delays |

Offered 30,000 batches/s, three alternating pairs on a busy host gave 113,000, 86,000 and 166,000 transfers/s before, and 143,000, 152,000 and
147,000 after. I did not measure a large cluster. The first version took the stream's preamble for an answer to the ping, which a test caught.

The cost: an entry node that answers ever more slowly can hold each batch for up to 4 s, instead of 500 ms.

A second cost showed in the `storm-silent` drill, which left 3 operations unanswered. Three adjacent liars answered pings and ordered nothing, so
a call that spent seconds on each had asked no correct node when its 10 s ended. Now a call asks f + 1 nodes in the middle half of its timeout,
whatever the delay.

## Refusals

One node's refusal means nothing, and f + 1 equal ones mean only that one honest node refused, which may lag. So they
end the call early with a cause, but `meridel submit` still reports "unknown". Only current voters count towards
f + 1, since observers are outside the fault bound. A refusal of a link request is not counted as a refusal of the
caller's request.

## The stored epoch

The first version verified every stored link at each start, so each command would pay for the whole chain. Now the
state directory holds the newest membership, and the links before it are verified only when a receipt file or an audit
needs them. This also gave trusted checkpoints for free. A damaged membership file is an error, because falling back
to genesis would trust old keys again. A damaged link file is fetched again.

## The feed

A node could filter by bank, but then it could omit an entry, and the state has no per-bank accumulator to check
against. So the client reads every entry up to the size of a fresh read. That costs all banks' traffic: 0.6 s for a
statement over 100,000 entries and 3.0 s over 694,000, both in about 22 MB. An audit of the same histories took 0.8 s
and 3.1 s, in 36 MB and 97 MB. A node that serves valid pages of one entry slows these commands, and is not detected.

## What carrying out the runbooks found

The runbooks were run as one script on six banks with TLS, while three banks paid in a loop. All 898 confirmed payments
settled once. The end-to-end tests had passed before, and had missed all three of these:

- **A recovery order for two voters undid itself.** The second cleared voter's answer held the first one's old commit
  vote, which the first took as new evidence of data loss. The order works once, so the cluster stayed stopped. The
  test had cleared only one voter. The replica now ignores such evidence until its repair ends.
- **`node-status` on a new bank showed another bank's node**, because the own bank was missing from the stored member
  list and the client took the first entry.
- **`node-status` failed after a transport key rotation**, because a request to one node never learned of the new
  epoch. It now asks the other nodes for the member list when its node is unreachable.
