# The first pings slowed the first second

**Found by** the comparison of releases in [cost-of-0.6.0-fixes.md](../cost-of-0.6.0-fixes.md): at peak on one machine, p99 was 33 to 58 ms against 19 to 34.

**Symptom.** Only the first 300 to 600 ms were slow, with a p50 of 25 to 35 ms where later ones had 10. That is 3 to 6% of a run of 10 s, so it set p99. Release 0.5.0 has a shorter such period in most runs.

**Cause.** The ping on a new connection waits behind all other handshakes and the building of key tables, which together took 12 s of processor time in the first second of 31 nodes. A log showed a leader with a distance of 31 to 44 ms
while its blocks were prepared in 5. It spaced them 10 to 15 ms apart, as between sites, and half of the voters held their commit votes. The next ping to a peer comes up to 1.5 s later.
Since 0.5.0 the quorum's distance decides what counts as wide area, and no longer the median, so 8 slow samples suffice for every such rule instead of 16.

**Fix.** A status that echoes this node's own within 4 ms shows that the peer is local. If its pings say otherwise, the node pings it at once, and once for each pong. Only pongs set the distance, as before.
A liar gets one ping for each pong, and could already answer early. Tables now take a fifth of the time.

`meridel-lab bench` on 32 Zen 3 cores, in four alternating pairs; the host withheld cores in the last:

| ms | 0.5.0 | With the fix, and the [cheaper payments](../cost-of-a-payment.md) |
|---|---|---|
| p99 | 30.9, 21.5, 29.1, 66.9 | 14.9, 13.5, 14.2, 34.8 |
| p50 of the first 100 ms | 26, 17, 24, 31 | 9, 9, 9, 16 |

**What failed.** Cheaper tables alone did not help: p99 was 32 to 46 ms against 25 to 40. A first version pinged whenever an echo took under half of the least round trip.
That also happens on slow links, where seed 7300469 then committed 23% of the allowed rate, and 25% are required.

**Test.** `slow_pings_before_a_load_do_not_slow_a_local_cluster` has a p50 of 18.7 ms without the fix, against 7.3 without slow pings.
