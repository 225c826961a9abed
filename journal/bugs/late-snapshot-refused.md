# A starting node on a busy host refused every snapshot

**Found by** reading, from a lead: on an overloaded machine a node had once stayed in `recovering`. Its log was lost, so this may not be that cause.

**Cause.** A node refused a snapshot if f + 1 voters claimed 20,000 entries more when it *read* the response. At 100,000 batches/s that is any response
that takes 0.2 s. Its peers answer a node that far behind only with snapshots, so it stayed in `recovering` while the load lasted.

**Fix.** A snapshot is outdated only if the claims at the time of the *request* were that far ahead too. A liar still cannot offer an old one.

**Wrong guess.** The first test held back all responses, and passed without the fix: each refused response replaces its sender's claim with an older one, so the third was accepted.

**Test.** `a_restarted_voter_accepts_a_snapshot_that_arrives_late` fails without the fix.
