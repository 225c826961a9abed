# Keys in an HSM

## Problem

Every key was a plaintext file. A bank keeps keys that move money or cast its vote in an HSM, but a device can be slow,
absent or wrong, and the node signs on the one thread that orders blocks and answers clients.

## Options

| Option | Verdict |
|---|---|
| Call PKCS#11 on the ordering thread | Not built. A call has no timeout, so a hung device would hang the node. |
| A signature as an effect, answered by a later event | Not built. Waits would overlap with other work, but proposals, votes and timeouts each need a pending state in the replica and the simulator. It is the next step if the numbers below matter. |
| A call with a deadline to a thread that owns the session | Chosen. The replica sees a refusal, which it already handles. A key file costs two more branches for each signature. |
| A limit on the share of time that the node waits | Rejected. If all banks have a device of the same speed, all would reach the limit together, and the ledger would stop. |

- The signer records a statement before it asks for the signature. A device can sign after the caller has given up, so
  a timeout counts as a vote that the network lost.
- While the key is known to be unavailable, the signer refuses before it records anything. The node then gives up the lead at once, as a fenced one does.
- The session's thread verifies each signature. Peers would ignore the sender of a wrong one, and a faulty Ed25519 signature can reveal the key.
- Only a probe ends an outage, one second after the last call. A device that keeps timing out thus takes at most about a tenth of the ordering thread's time.

## Latency at peak

`benchmarks/hsm`: 31 voters, 2,000 batches/s of 10 transfers, 10 s, three alternating rounds. The 32 cores were shared with other work
(load average 31 to 39), and also ran the 31 instances of SoftHSM, so these are upper bounds. No run had a violation or an unanswered batch.

| Voting keys | p50, ms | p99, ms | Mean wait for a signature, ms |
|---|---|---|---|
| Files | 10.6, 8.9, 10.5 | 24, 15, 47 | |
| SoftHSM | 17.2, 16.9, 30.6 | 28, 26, 131 | 1.02, 0.97, 1.93 |
| SoftHSM, and 1 ms more for each signature | 24.0, 23.2, 25.6 | 37, 36, 40 | 2.17, 2.09, 2.25 |

SoftHSM adds about 7 ms to the median. A batch's path has three voting signatures in series: the proposal, a prepare vote and a commit vote.
Each millisecond of a signature costs about 6 ms and not 3, probably because a batch also waits for the block before its own,
and a voter's two votes share one thread. A node made about 310 signatures a second, and 180 with the slower device, because blocks grow.
The wait includes two thread switches and the verification. With 7 voters and a load average of 18 to 29 it was 0.67 to 0.90 ms. A payment key in an HSM
adds one signature to each batch, which the benchmark does not include. One session signs them in series, so that wait caps a gateway's batches a second.

## One bad device

7 voters at the same load for 12 s, one run each. The device of the second bank changes after 3 s. Every batch was answered,
and that node ended with the same ledger size as the others.

| Its device | p50, ms | p99, ms | Longest, ms |
|---|---|---|---|
| Healthy | 10.0 | 19 | 51 |
| 10 ms for a signature | 9.5 | 360 | 540 |
| 60 ms | 10.5 | 255 | 521 |
| 300 ms, which is past the timeout | 9.6 | 27 | 131 |
| Hangs | 9.1 | 23 | 128 |
| Corrupts all but the probes | 8.3 | 15 | 46 |

A device just inside the timeout is the worst case: the node stays a voter, and is slow for its clients and as a leader. A lower `timeout_ms` makes it an absent one.

## What failed

- The benchmark showed outages on healthy devices, all without a slow batch. In 25 starts of 7 nodes on one token, the logs had 20 failed openings: SoftHSM
  rewrites a token at each login, and other processes do not find it meanwhile. A node recovers at its next probe, but a command failed. The first opening is now retried.
- The gateway reads its key file again after each failure. With an HSM, that would log in each time, and a wrong PIN would lock the token within seconds.
  It now keeps an unchanged key, and a process tries each refused PIN once.
