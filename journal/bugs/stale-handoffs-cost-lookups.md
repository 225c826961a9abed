# A peer's stale handoffs cost lookups that nobody was charged for

**Found by** reading. It was not measured on a cluster.

**Cause.** A carrier checks a handoff against the duplicate table before its signature, and a stale history check bans nobody, since a correct peer can lose a race.
Only the batch's bytes counted as waste. That budget grows with the ledger's traffic and exempts the leader, while 0.4 MB can cost 20,000 page reads on the voting thread.

**Fix.** Each peer has a rate of checked transaction ids for batches that are then dropped. Beyond it, its batches with such ids are dropped before any lookup.
Checking the signature first would not help: a member can sign stale batches.

**Cost.** After two stale batches of 10,000 ids, a correct peer's next one waits 2.5 s at that carrier. Its batches without such ids, or with a required streak, never wait.

**Test.** `stale_handoffs_use_up_only_their_senders_lookups_of_transaction_ids` fails without the rate.
