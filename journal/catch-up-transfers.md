# Catch-up on slow links and among hostile members

## Problem

- A snapshot was refused if f + 1 *peers* claimed much more. Excluded members are peers, and their number has no limit.
- Requests went to all members in turn, so each hostile observer cost a timeout. A server treated all requesters alike, and paced itself by bytes alone.
- A response counted as short if it was under half of the *requester's* limit, while the server used its own. With smaller `target_block_bytes` at the
  peers, each honest response earned a backoff of a second.
- A request expired after one view timeout, however much of its response had arrived.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who counts | Voters of the newest verified epoch, checked after the response's links are verified | The own epoch: an empty disk is in epoch 0, where the excluded still vote. |
| Members without a vote | Still asked, one at a time, and never waited for | Never asking them. An observer may hold the only copy. |
| Order of peers | Random | In turn. With a doubling delay, f adjacent liars would cost 2^f timeouts. |
| A slow response | A delay that doubles on expiry and halves on a quick response | A delay from measured durations: a liar that answers just in time doubles it with each response. A size announced by the server: a liar announces 8 MiB. |
| The server's share | At most a fifth of the time in the store's reads, and fair queueing with all non-voters as one flow | Bytes alone: one old entry costs some 40 page reads for its proof. The time until the next poll: see below. |

A slow link cannot be told from a peer that sends slowly on purpose without asking a second peer. So a few copies at the start of a download are the price of
assuming no link speed.

## Measurements

Simulated: 7 voters, up to 15 ms one way, one empty disk. Each cell is the bytes received, in percent of the history; the link was busy throughout. Headers are 7%, and a
snapshot repeats two entries. `cargo test -p meridel-sim a_slow_link -- --nocapture` prints the last column.

| Link; entries; path | First version | No pages while detached | Final |
|---|---|---|---|
| 10 Mbit/s; 60 of 80 kB; snapshot | 112 | 112 | 112 |
| the same; replay | 145 | 109 | 109 |
| 1 Mbit/s; 30 of 80 kB; snapshot | 1,409 | 1,409 | 146 |
| the same; replay | not run | 1,256 | 178 |
| 10 Mbit/s; 8 of 1.6 MB; snapshot | not run | 230 | 163 |
| the same; replay | not run | 202 | 122 |

The first version extended a request only while *its* peer was sending, and kept the old rule that late peers are all asked again without exclusivity. On a full downlink
a fragment took longer than the timeout, every peer became late, and six of them sent each range. Three changes went in together, so their separate gains are unknown: any
arriving response extends all requests, only one late peer is asked at a time, and the first delay is eight timeouts instead of four.

A server at first skipped stalled observers when it chose whom to serve next. Under a flood most of them look stalled, so up to twelve responses shared the link with one voter's, whose
catch-up took 1,270 ms instead of 375. Now the next observer is served only after the last one has taken no bytes for a second.

## Fast links

Real processes, 7 voters under load on a shared machine (load average 33 to 49 on 32 cores), run alternately. The time is from the adopted snapshot to the end of recovery.

    meridel-lab bench --voters 7 --rate 8000 --duration-s 18 --fault 15:restart_empty_disk:3 --keep DIRECTORY

| Version; about 120,000 entries | Seconds |
|---|---|
| 0.1.0 | 0.82, 0.56, 0.57, 0.59, 0.78, 0.72 |
| A pause of four times the time until the next poll | 2.16, 2.90, 2.01 |
| A pause by the store's read time (chosen) | 1.59, 1.48, 1.71 |

The time until the next poll included all other work of a busy server. What remains is over twice the time of 0.1.0, and only partly explained. With about 100,000 entries at 10,000 batches/s, the chosen
version took 2.04 and 1.59 s; without the pause for reads, 1.88 and 1.74; and with responses that bypass the send budget, 1.42 and 1.20. The rest was not traced. One untested guess is the UETR table, which the
receiver now fills too. The rejoin behind ten million batches was not measured again.
