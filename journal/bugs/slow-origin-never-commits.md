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

**Open.** Such an upload still costs a view for each 20 to 30 s, and the uploads to successive leaders share the link. So in the simulator 1.7 MB take 131 s at 0.36 Mbit/s, and 143 s or over 200 s at 0.24.
On real nodes, a voter on 1 Mbit/s that sent files of 800 kB in turn needed up to 40 s for one, and up to 68 s before these fixes, in one run each. An upload takes 9 s.
An origin could finish one upload before it starts the next, but a faulty leader could then hold up its batch beyond its own term.
`known_issue_uploads_to_successive_leaders_share_a_slow_link` is expected to fail.
