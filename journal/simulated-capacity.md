# Links and processors in the simulator

## Problem

On 100 Mbit/s for each node, peak load stopped release 5b3c9e1, and the simulator could not show it: a message of any size arrived after a fixed
delay, and handling it took no time. Flow control needed a deterministic bench that fails as the real system does, and the campaign had to stay
near ten minutes for a million schedules on 32 cores.

## Links

| Option | Verdict |
|---|---|
| One FIFO for each node, with size / rate for each message | Not built. A vote would wait behind a 1 MiB block to another peer, which TCP does not do, so it would overstate the stall and reward the wrong fixes |
| Fluid max-min sharing | Not built. Every arrival changes every rate at both ends, and a small message's fixed overhead is lost |
| TCP with windows, loss and retransmission | Not built. The measured causes were queued bytes, not loss |
| **Packets in round robin, at the uplink and again at the downlink** | Chosen. An event carries a byte count, and messages stay in their stream until the last byte is read |

A link is scheduled 100 us ahead, so a broadcast of small messages needs no timer events and a fast link moves several packets in one. An idle downlink
adds no delay, because real links overlap. Bytes count against the send queue until the recipient reads them, so a slow or paused node causes drops.

## Processors

A price for each kind of message would charge a replica that refuses cheaply as much as one that verifies first, which is the difference to be tested.
Wall-clock time is not deterministic. So `meridel-types` counts signatures and hashes in thread-local counters, with real and simulated signatures alike,
and the driver prices their growth during each call into the replica. Work without a hash, such as a quadratic scan, is free: that is the main blind spot.

## Against the measurements

`crates/sim/run load`, seed 0, the replica of 5b3c9e1, 31 voters on five sites. Measured figures are from 31 machines. Times are p50 / p99 in ms.

| Case | Measured | Simulated |
|---|---|---|
| 2,000 batches/s, no limit | 77 / 119; the leader sends 310 Mbit/s | 71 / 78; 344 Mbit/s with headers |
| 10,000 batches/s, no limit | 116 / 175 | 75 / 104 |
| 2,000, 250 Mbit/s | 433 / 1,334; 27 view changes in 20 s | 1,175 / 9,315; 31 view changes in 20 s and the drain |
| 2,000, 100 Mbit/s | 454 of 60,000 batches, then none | 420 batches/s; 59 view changes in 60 s; p50 40 s; 10,381 of 40,095 unanswered 40 s after the load |
| 1,000, 100 Mbit/s | 1,719 of 15,000, then none | p50 12 s, with 42 view changes; it drains |

The simulator collapses at the same rates and by the same mechanism: a view change each second, with repeated blocks and forwards. It is kinder at the
bottom, where it still commits a fifth of peak and the real cluster nothing, and it lacks the tail of real machines. I have not traced the first difference; loss and
retransmission are the likely cause. So a pass here is necessary, and the lab's limited links decide.

## The required rate

"A share of what the links allow" needs a denominator that no implementation can beat and that is close enough to bind. One copy for each link is the floor for any
design, but a leader with one level of relays sends 6 copies at 31 voters, so a share of the floor would have to be so low that it says little at 4 voters.
The allowed rate is therefore the slowest link divided by the copies of that tree. I set the share of 25%, the one second to adapt and the 5 s for an answer
before flow control existed. The replica of 5b3c9e1 failed 190 of 190 overloads, and the first draft of flow control about 90 of 105.

Three things changed after failures, because the first version asked for what physics denies. The overload phase has no slow processors, since with BLS at a
fourth of the speed a node used 0.88 cores while its link was a fifth full. Clusters above 31 voters draw at least 100 Mbit/s, since one Ed25519 certificate for each of 150 voters is
a megabyte. And a block's allowance includes its signature checks.
