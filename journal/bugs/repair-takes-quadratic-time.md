# The repair of many pages took quadratic time

**Found by** two model testers. With 30% of 17 MB damaged together with the offsets and the tree, the repair did not end in useful time. With intact offsets and tree, 30 MB of entries of 1.6 MB took 13 to 21 s on the ordering thread, against 3 s for small entries.

**Cause.** Each page from a peer started the verification again: it derived the same pages of offsets and of the tree, and hashed the same group of entries up to the next damaged page.

**Fix.** Derived pages are kept until a candidate is rejected, and a later answer no longer replaces a candidate on which they depend. If an attempt needs another page, the node first fetches as many further damaged pages as it holds. So the attempts double in size.
A page that was only fetched ahead, and that no peer has, ends the fetching and not the target's turn.
In the first attempt an empty answer also moved on to the next page, so the same peer was asked again for good: `nodes_that_are_all_damaged_in_the_same_entries_repair_each_other_while_they_vote` showed that.

| Entries, a third of their pages damaged, and all offsets and the tree | Bytes read before | After |
|---|---|---|
| 2,100 | 2.2 GB | 0.19 GB |
| 8,400 | 45.8 GB | 1.36 GB |

These counts include the test's own reads.

**Cost.** Up to twice as many unverified pages in memory.

**Tests.** `repair_of_many_pages_reads_in_proportion_to_the_history` failed before the fix. `page_that_no_peer_holds_keeps_no_other_from_its_repair` covers what the fetching must allow.
The liar of `stores_with_disjoint_damage_repair_each_other_despite_a_liar` now also lies until its first lie is rejected: with fewer requests, one in a hundred was none.
