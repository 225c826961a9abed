# Failover drills of f + 1 banks at once stopped the ledger

**Found by** a model tester of the operator's tools.

**How it showed.** Two of four banks ran `failover submit` together. Both checks passed, both voting keys were replaced, and no quorum was left for the other motions.

**Cause.** The check that a quorum of the other voters can vote was not atomic with the first motion.

**Fix.** The command submits the approved motion as `replace_voting_key_in_epoch`, with the epoch of its check. The ledger orders that only while the epoch is open, and it closes the epoch, so of two simultaneous failovers one is refused. Its command checks again, and now sees the missing vote. A report from a node in an earlier epoch does not count, because that node may not know of its own replacement yet. The epoch is outside the digest, so motion files and approvals that were collected in advance stay valid.

| Not chosen | Why |
|---|---|
| One motion for both keys and the addresses | Two of them still take two votes, and two standbys with empty disks then need a recovery order. |
| At most f replacements in ten minutes | It delays drills that follow each other and ordinary rotations, and ignores voters that are down. |
| The old node does not vote for its own replacement | Without a quorum, leaders would propose that block for ever. |

**Still true.** The reports are unverified, and a faulty leader can drop the epoch from a motion that it holds. Either takes a liar beside f banks without a vote, which is more than f faults. `--force` and `motion submit` make no check.

**Cost.** One more motion action, in rules version 3.

**Tests.** `only_one_of_two_simultaneous_failovers_passes_if_the_quorum_allows_one` failed without the fix: both commands ended with an unknown result. `only_one_replacement_that_is_limited_to_an_epoch_executes_in_it` covers the rule.
