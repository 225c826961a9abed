# A node of 0.5.0 followed the upgrade to rules that it lacks

**Found by** reading, before the release, in a search for other ways in which duplicate tables can differ.

**Cause.** Version 5 of the rules changed no message, so the peer protocol was still 5. A node of 0.5.0 that was left running connected, and executed the certified upgrade entry without its rules.
It then exited with "inconsistent state". If the ledger had no entry before, its state hash matched, and it went on voting with the rules and the table records of version 4.

**Fix.** The peer protocol is 6, so such a node waits until it is upgraded.

**Cost.** All nodes stop and start together, as for every earlier release.

**Test.** `node_with_older_rules_gets_no_verdict` fails with version 5. Both forms were seen with three upgraded nodes beside one of 0.5.0.
