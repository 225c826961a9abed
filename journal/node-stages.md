# The node's stages

## Problem

In 0.4.0 one thread ran the replica, the peers' sockets, the client streams, the clients' signatures and execution. Four voters ended at
55,000 to 69,000 batches/s. A profile gave that thread 13 us for each committed batch, and 23 us more for each batch of its own clients: signature 8.1,
outbox and waiters 6.3, decoding 2.8, stream 2.5, receipt 2.2, id lookup 0.9. The largest bank sends 25 to 45% of the load through one node.
On 31 machines its thread was 86% busy at 5,000 own batches/s ([where-time-goes.md](where-time-goes.md)). The HTTP API ended at 15,000 to 20,000 batches/s, with its one thread full.

A prototype had shown the gain of each thread (us for each batch, at 50,000 batches/s): none 16.2 to 17.1; client streams 11.9 to 12.5; peers' sockets 15.2 to 15.8;
all, with an executor, 4.7 to 5.2. Its queues had no bound, it verified before any budget was charged, and with 31 voters on 10 shared cores its p99 was 239 to 345 ms against 165 to 169.

## Design

[docs/architecture.md](../docs/architecture.md#threads) has the stages and their budgets. The reasons:

- **A signature result lives in the batch, with its key.** The replica calls the same `find_forged_batches` as before, which skips a batch that has a result under the ledger's
  current key. So no message or request has a "verified" variant, a stale result is simply not found, and the simulator, which records none, still counts every check.
- **One client stage serves both listeners.** 512 HTTP connections with one batch each then share chunks, as one stream's batches do. Chunks leave in the order of their arrival.
- **The sockets move between threads at run time.** A socket is duplicated and registered with the other runtime, so the same `Network` runs in both places.
  An epoch boundary recalls it, which is how the queued messages of a replaced key are dropped without a generation number on each message.
- **Handoffs are checked on the network thread, not on the pool.** A job in the replica would need provisional refunds of the waste budget, and grants that count the bytes in verification.
  Holding a round for the pool would let a forger delay all votes. With at most 256 checks in a round, and a ban after the first forgery, the network thread costs 1.5 us for each batch in all.
- **A lane's job splits into parts of 64 batches.** A lane has one job at a time, so one thread would limit it to 1 / (9 to 15 us), or 67,000 to 110,000 batches/s. 45% of 150,000 is 67,500.

## Measurements

An otherwise idle machine with 32 virtual AMD EPYC cores. Four voters of 8 cores, 30 ms apart, with TLS between peers and plain client streams. Node 0 has its data on the disk and the others
on a RAM disk, because four nodes on one disk stall together. Batches have ten transfers. A generator on the same cores writes every 500 us, and counts receipts without verifying them. Three alternating runs of
5 s, of which the first two seconds do not count. "Before" is 4a7d16d, which has the speed of 0.4.0. "After" is 611e414 with split jobs, so it includes the execution jobs, the outbox's hash tables and the larger windows.

| Case | Before | After |
|---|---|---|
| Equal banks, overloaded: batches/s (offered 100,000; 220,000) | 55,100, 66,100, 69,100 | 146,100, 154,100, 172,400 |
| 60,000/s, 48% from bank 0: p50 / p99 ms | 156-171 / 349-755, with refusals in two runs | 95-97 / 138-141 |
| The same: us for each batch on node 0's ordering thread; in all its threads | 15.9-17.9; 27-30 | 6.4-6.9; 36-39 |
| HTTP, one transfer, 512 connections, no delay between nodes: batches/s | 15,000, 17,200, 19,500 | 47,400, 48,500, 51,300 |
| The same at 95d7196, without layers on the batch route; with ten transfers | | 52,800, 56,500, 57,600; 44,600-48,100 |

The stages cost a third more CPU time in all at 60,000/s, in wake-ups, shorter chunks, and memory that changes cores. At 120,000/s the total is 32 to 35 us.

### Each change by itself

At 120,000 batches/s with 48% from bank 0, with one change switched off. The switches were not kept.

| Switched off | Ordering thread, us | Batches/s, in thousands | p50 / p99 ms |
|---|---|---|---|
| Nothing | 5.0, 5.8, 5.0 | all | 114-141 / 165-200 |
| The stream thread, and signatures before the replica | 12.8, 9.7, 9.1 (full) | 77, 102, 108 | 108-194 / 1,300-1,642 |
| Only signatures before the replica | 8.5, 10.7, 8.4 (full) | 117, 93, 119 | 162-201 / 287-2,309 |
| The network thread | 6.0, 6.6, 6.1 | all | 116-135 / 198-217 |
| Checks of handoffs on it (4 to 7% were handed off) | 4.8, 5.4, 4.9 | all | 114-124 / 175-195 |
| Split jobs | 4.9, 5.4, 5.4 | all | 114-124 / 167-183 |
| The interval between chunks | 5.0, 5.6, 5.0 | all | 113-121 / 170-184 |
| HTTP: three threads, leaving one | | 25, 20, 25 | |

**The three rows before the last show no gain here.** Handoffs cost the ordering thread 1.2 us in a profile in which 14% were handed off. Split jobs remove a calculated limit that this case
does not reach. This generator already groups its writes. With HTTP, which does not, the stream thread fell from 26 to 5 us for each batch in the commit that added the interval
(one run each on a busy machine, at 11,000 and 30,000 batches/s). The rule against inline lane jobs under load was not measured by itself.

### Light load

2,000 batches/s with verified receipts; p50 / p99 ms at 95d7196. The host was busy during the first two runs before and the first one after.

| | Before | After |
|---|---|---|
| 4 local voters, 2 cores each | 1.8 / 2.9, 2.6 / 7.7, 1.5 / 2.6 | 2.6 / 9.0, 1.7 / 2.8, 1.7 / 2.9 |
| 4 local voters, 7 cores each | 2.0 / 5.0, 2.3 / 6.5, 1.5 / 2.7 | 2.2 / 10.6, 1.8 / 2.9, 1.7 / 2.9 |
| 31 voters at five sites, on 28 cores | 85.6 / 162, 78.9 / 131, 76.5 / 94 | 77.2 / 94, 78.5 / 97, 78.6 / 101 |
| The same, 30 of them with `stages = "inline"` | | 78.4 / 99, 78.0 / 92, 78.1 / 109 |

The ranges overlap, but the quiet runs are 0.2 ms slower locally, and 2 ms with 31 voters. The last row shows that the threads are not the cause of the 2 ms.
Each batch then armed the timer of the chunk interval; a lone batch no longer does. At e0a20a1, on a shared machine and a RAM disk, the case of 2 cores gave 1.3 / 9, 1.5 / 11 and 1.4 / 9, against 1.3 / 4, 1.4 / 26 and 1.6 / 29 before.

**Two cores gain nothing under overload.** On that machine, at 70,000 batches/s offered, four voters carried 45,500 and 45,300, against 45,000 and 43,300 before. A node's memory was 390 MiB against 245.

### Twice the capacity

Four real voters at four sites, on one core each, so that the generator outruns them. Three banks send the load for 8 s and drop what is refused, and a fourth sends 1,000 batches/s throughout.
One run each, without LTO, on a machine with a load average of 130 to 200. The last row's generator ran up to 0.8 s late.

| Offered by the three | Their receipts a second: mean; least | Their p50 / p99 | Refusals, p50 / p99 | The fourth: p99; p50 / p99 in the second and the third second afterwards |
|---|---|---|---|---|
| 20,000 | 19,800; 18,300 | 90 / 144 | None | 122; 75 / 84, 75 / 81 |
| 35,000 | 26,500; 23,300 | 462 / 3,361 | 397 / 3,178 | 554; 78 / 131, 76 / 89 |
| 55,000 | 26,000; 21,000 | 579 / 1,501 | 340 / 2,040 | 699; 80 / 94, 78 / 90 |
| 70,000 | 24,800; 19,200 | 757 / 3,068 | 508 / 3,228 | 757; 99 / 135, 83 / 106 |

The mean rate holds, no view ends, and the usual latency returns within 2 to 3 s. **Refusals are not quick**, and at 55,000 the fourth bank had 155 of its own. A batch may wait 0.75 s for a lane before its refusal; I have not traced the rest.

## What failed

- **Load by CPU time alone.** I expected an ordering thread above 45% to mean load. Four local voters at 2,000 batches/s are at 65 to 70%, because tiny blocks follow each other
  as fast as the thread allows. Their sockets moved, and the latency rose from 2 / 3 to 4 / 5 ms. Load now also needs 12 MB/s of peer traffic.
- **A turn of the ordering thread every 250 us at most,** as in the prototype (8837a22; removed in e635ebc). With four voters the thread took 5.0 to 5.8 us with it, and 4.7 to 5.1 without.
  With 31 voters at 16,000/s it took 18.1 to 19.2 against 19.1 to 19.3 in the undisturbed runs, and p50 was 2 ms worse. Busy threads group their input by themselves.
- **Byte budgets alone hid a hung node.** I expected the full queue to stop the heartbeats of a node whose ordering thread hangs. With few peers the budgets of the connections fill first, and the total never does.
  The network thread now also stands still once a round has waited for 1 s.
- **Scheduler hints.** On 31 machines the ordering and network threads waited for a core for 20 to 50% of their busy time. With 4 voters of 6 cores at 110,000/s, in the two undisturbed runs, a slice of 400 us
  for those threads gave 111-112 / 163-169 ms, nice 5 for the pool 112 / 166-185, and neither 111-115 / 166-169. The ordering thread waited for only 2 to 3% of the time there, so this does not exclude a gain on those machines. Not committed.
- **The new threads first made HTTP slower,** 11,100 against 14,500 batches/s on a busy machine. Each request woke the stream thread, and a wake-up of an idle virtual core costs about 10 us.

## Roofline, and what stands in the way

With 48% own batches at 120,000/s, in us for each committed batch:

| Stage | Cost | Limit in batches/s |
|---|---|---|
| Ordering thread | 5.0; 3.7-4.9 with 25% own batches | 200,000; 200,000-270,000 |
| Executor, before its chunks ran in parallel | 4.2-4.9 | 200,000-240,000 |
| Stream thread | 3.1, or 6.5 for each own batch | 150,000 own batches |
| Network thread | 1.5 | 650,000 |
| Pool of 4: signatures, decoding, UETRs, freeing | 14.5-15.6 | 260,000 |
| All 8 cores | 32-35 | 230,000-250,000 |

The measured 146,000 to 172,000 is 73 to 86% of the lowest limit, and about two thirds of what the cores allow. In those runs the executor was 77 to 84% busy and the ordering thread 62 to 71%.
No single stage stands out any more, and nearly half of all time is in the pool. Further gains need cheaper signatures, or fewer allocations: a batch has five, which one thread makes and another frees.

HTTP costs 42 to 50 us for each request on three threads, of which about 30% is in the kernel. A connection has one request in flight, so at a latency of 100 ms the default of 1,024 connections
allows 10,000 batches/s. A higher rate between sites needs the stream, more connections, or HTTP/2, which was not tried.

### HTTP with ten transfers

The target is 50,000 batches/s, and a quiet machine carried 44,000 to 47,500. A profile of the called node by processor time gave the HTTP threads 64% of it. Of theirs, 34% was in the kernel
(on loopback that includes the client's side of TCP), 15% in parsing JSON and 13% in writing it. The rest is spread over hyper, Tokio and the allocator, with no function above 3% apart from allocation and copying.
The largest cost in our own code was the parser's allocations: a `String` for each bank id, currency and UETR, and another to check the UETR's form.

`benchmarks/gateway http`, in three alternating runs on 20 cores of a machine with a load average of 100 to 185, so the rates are below those of a quiet one:

| Attempt | Batches/s | User time of the HTTP threads, us for each |
|---|---|---|
| Before | 37,900, 36,700, 38,600 | 45.2, 47.5, 44.2 |
| Parse identifiers without a copy, and check UTF-8 once for the body (**kept**) | 36,000, 41,700, 42,100 | 45.0, 38.4, 39.4 |
| The same with four HTTP threads of eight cores, instead of three | 37,200, 44,800, 40,100 | 45.2, 42.4, 43.8 |

The fourth thread showed no clear gain, and would give clients without credentials half of the cores, so it was not kept.

## Checks

Each of these tests failed with its mechanism removed: a result under another payment key; a removed member's queued calls, and its queued peer messages; the memory of cancelled requests;
the budgets of one connection, of all, and of outgoing messages; the ban of a forger; the heartbeats of a hung node; batches after an invalid one in a later part.
The 30 drills passed with the network pinned to its thread. Seven voters at 40,000 batches/s, with a killed leader and four epoch changes, had no violation and no unanswered batch in 559,777.
