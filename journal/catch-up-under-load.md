# A replay that outruns the load

## Problem

With round trips of 30 ms, a voter that was stopped for 2 s stayed behind while the load lasted, from 20,000 batches/s on. At 40,000 it replayed
13,000 to 18,000 entries a second, with its ordering thread a quarter busy. There were three causes:

1. Each peer had one request of 256 KiB, and served 40 MB/s.
2. A round (certificate, download, next certificate) ended at least two round trips behind. A node only rejoined if that fitted into one page, so never above 4 MB/s.
3. A detached node took no lane data, so it could not rebuild the blocks that followed.

A prototype with larger constants alone reached 29,000 entries a second.

**The limit** is the executor's thread, at 3.7 us for each batch of ten here: 270,000 a second. A replay needs no signature check and no payload hash.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Open requests | A window in bytes that doubles in each round trip while responses are quick; each peer earns its part | A target from the view timeout, which grows with the queue that the window causes |
| The next certificate | In the response to the last range, with a consistency proof from the present root | A page for each round. Its proof starts at the own size, which a running replay has left. It also empties the pipeline. |
| When to take lane data | When the rest takes 60 ms and three round trips, at the measured rate | A number of bytes: 32 MiB are 0.15 s here and 27 s on 10 Mbit/s. Ledger time: a leader chooses it. |
| Blocks kept for pulls | 32 MiB. At 100 MB/s that is one view timeout, after which a node catches up instead. By calculation. | 16 MiB, which end before that timeout. 64 MiB, which hold about 80 MB more of decoded batches. |
| Bytes of a download | 32 MiB: 0.2 s of replay, which covers the detection of a slow server and one more round trip | |
| Execution | Up to four chained jobs on the executor's thread | Inline: 7 us for each entry on the ordering thread |
| Duplicate lookups | Kept | Skipping them for batches that settled whole would save about 30%, but the replay would no longer notice a certified double payment. |
| Serving | On the ordering thread, one range at a time | A thread of its own needs a shared reader of the history. Each range is bounded, and the servers' threads rose by about a tenth of a core. A cold read still waits there. |
| The servers' pace | Above 16 MB/s of traffic, a share of three times that, and twice the target delay | Yielding to every queue of 6 ms, which busy threads cause without a full link. This was changed by reasoning, and not measured alone. |

## Measurements

Four voters on one shared machine, 30 ms apart, with batches of ten, single runs. Builds ran beside them.

| Version | Load, pause | Replay, entries/s | Current after |
|---|---|---|---|
| 0.4.0's design | 40,000, 2 s | 13,000-18,000 | never |
| Window, pool, moving root and lanes | 40,000, 2 s | 109,000 | 1.6 s |
| The same | 60,000, 3 s | 129,000, with the ordering thread at 0.9 | 6.8 s, across a stall of the whole machine |
| Also jobs | 60,000, 3 s | 185,000, with that thread at 0.45 and the executor at 0.7 | 3.1 s |
| Final, `drill paused-voter` | 60,000, 3 s; 70,000, 4 s; 60,000, 18 s | | 1.9 s; 3.4 s; 9.7 s |

On a quiet machine of 32 cores with the stores on a RAM disk, at 100,000 batches/s:

    meridel-lab drill paused-voter --voters 4 --sites 4 --rate 100000 --read-rate 0 --skew 0 --duration-s 2

| Pause | Voting again after |
|---|---|
| 2 s | 4.4 s and 3.8 s, without a violation |
| 60 s | 84 s and 74 s. **Both runs then lost their load.** |

In the first of those the drill killed another voter, saw no new receipt for 130 s, and was stopped. The second sampled the nodes' metrics:

| Seconds | The ledger | The nodes |
|---|---|---|
| 0 to 60, the pause | 100,000 a second | |
| 60 to 130, the replay at about 155,000 a second | 91,000, falling to 77,000 | The paused node refuses its bank. No peer is throttled. |
| 130 to 140, **before** the kill at 138 | 2,000 | Two nodes return 200,000 errors each. The view stays. |
| 140 to 164 | 700 to 43,000 | The three intact ones have the same size and view, and get few requests. A certificate has the paused voter's vote. |

So consensus worked in that run, and the kill was not the trigger. [The generator had collapsed](bugs/generator-collapse.md). Neither history check finished.
Since that fix the load lasts, in two runs with 100,000 single transfers a second on a RAM disk and a busy machine. The voter voted after 37 s in one, **and had not caught up after 60 s in the other**.
Both were stopped during the history check, of 10.7 and 12.2 million entries. A pause of 60 s at 30,000 a second passed, and the node voted after 26 s.

## What failed

- **A fixed limit for the short rest.** On 10 Mbit/s the node followed 200 ms behind forever, just above the limit. The limit now rises with each root that gains nothing.
- **The budget for waste throttled correct voters,** for up to 7 s in the simulator. A node that returns from a pause drops their lane data, and each restart of a lane was
  charged. Skipped traffic now pays for that. Throttles still begin before the first page arrives.
- **The leader was asked only while no request was open,** its own included. With the others throttled, the download ran at one range in each round trip.
- **A guess: that such a throttle could stop the ledger** once the quorum needs both nodes. A test with a debt of 16 MB committed without any fix, so none was made.

## What is left

- A replay costs the executor as much as a live block. On 31 machines, a node whose host withheld 4.7 of 8 cores replayed 28,000 entries a second, with that thread at 0.35 cores.
- The servers' pace needs about a second to rise from 8 MB/s.
- A restarted voter asks for its handover as soon as its snapshot is restored, although a replay follows.
- No run has paused one of 31 voters for 60 s at the highest rate.
