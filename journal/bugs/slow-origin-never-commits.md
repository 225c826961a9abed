# Without lanes, the large batch of an origin at 0.5 Mbit/s ended view after view

**Found** by a model tester of the core, as a lead. I repeated it on seven real nodes with kernel rate limits, with a client that lists only its own node. A file of 10,000 rows cost 5 or 6 views,
and had no receipt in 120 s in two of three runs. Other banks' payments waited at most 1.5 s. A client that asks further nodes over a faster link is not affected.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| The upload takes about as long as a term, and longer than the origin's timer allows. Each new leader started it again, although the previous one soon had the batch. | A node whose download, below 0.8 Mbit/s, ends after its view offers the batch too. The leader then downloads that copy. | `a_batch_whose_upload_outlasts_a_view_commits_in_the_next_one` |
| After a second without a fragment the leader asked again. The origin refused, since it was still sending, and the refusal ended the credit for the rest. At 0.24 Mbit/s not even 170 kB arrived. | A repeated request counts as credit. | `a_download_goes_on_although_its_fragments_are_over_a_second_apart` |

**Measured.** With both, the real case had its receipt after 56 and 72 s, and 1 and 3 views. Three runs without the limit of 0.8 Mbit/s took 53 to 71 s.

**Cost.** The origin still finishes its upload to the new leader, which delays its next file. Six files of 800 kB on 1 Mbit/s took 76 s instead of 72, in two runs each.

**Tried.** Offers of every late download, at any rate, slowed four files on seven simulated links of 2 Mbit/s from a mean of 110 to 118 s over ten seeds. With the limit, 30 seeds take 110 s against 106.

## One upload at a time

The uploads to successive leaders still shared the link. Now a leader asks any voter that holds the batch, once the origin is busy or has failed, which replaces the offer of a late download. A source gets no credit for a batch that has arrived.
And the origin compares its upload to an earlier leader with a second one every 3 s. If the first would finish sooner, it refuses the second until then. A slow liar thus defers nobody, and one that keeps pace at most doubles the wait.

| One simulated file of 1.7 MB: seconds; view changes | 0.5 Mbit/s | 0.36 | 0.24 |
|---|---|---|---|
| Before | 37; 1 | 88; 2 | 143 or over 200, in earlier runs |
| Any holder, and one upload while the median queue to the voters shows a full link. Its probes took much of that link. | 47; 1 | 63; 1 | 118; 1 |
| The same with the pings' median, which often missed the queue | 36; 1 | 141; 3 | 185; 3 |
| Any holder, and the comparison (kept) | 36; 1 | 53; 1 | 175; 3 |

`uploads_to_successive_leaders_do_not_share_a_slow_link` was the expected failure, with the same limit of 60 s. Real nodes were not measured again.

**Open.** Such an upload still costs a view for each 20 to 30 s, because the origin cannot cheaply tell its own slow link from a leader that withholds credit. `known_issue_a_file_takes_three_minutes_on_240_kbit_s` is expected to fail.
