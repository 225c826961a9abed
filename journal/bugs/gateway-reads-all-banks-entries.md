# Another bank's files stop a gateway without a node (open)

**Found by** a model tester. After 250 files of 10,000 rows of one bank, the gateway of a member without a node did not pay for minutes.

**Cause.** Before it signs, a gateway must know every entry of its own bank up to a fresh read. A leaf is the hash of a whole entry, so only the entry itself proves that it is another bank's. A node gives another member 2.5 MB/s.

**Not fixed.** A certified hash chain over the positions of each member's entries was built, and passes this case in under 0.1 s. It is reverted, because four simulated tests fail with it. [entry-chains.md](../entry-chains.md) has the options, the commit and its cost.

**Test.** `known_issue_a_gateway_downloads_the_batches_of_other_banks_before_it_pays`.
