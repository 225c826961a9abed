# Another bank's files stop a gateway without a node (open)

**Found by** a model tester. After 250 files of 10,000 rows of one bank, the gateway of a member without a node did not pay for minutes.

**Cause.** Before it signs, a gateway must know every entry of its own bank up to a fresh read. A leaf is the hash of a whole entry, so only the entry itself proves that it is another bank's. A node gives another member 2.5 MB/s.

**Not fixed.** These options were reasoned, and none was built.

| Option | Why not |
|---|---|
| The node filters the page | A liar hides a withdrawal or a payment, and the gateway pays twice. |
| f + 1 nodes filter it alike | The gateway would trust f + 1 of them, where it now needs n - 2f liars to be misled. |
| Pages from several nodes at once | It divides the time by a constant, and multiplies the load on the voters. |
| Sign on the last scan, and require the bank's streak | The ledger then refuses the batch if another client has paid. That covers a running gateway's ordinary payments, but no start, retry, refusal or first payment of a day, so each of these still waits, and the payments behind it. |
| **A certified count of each bank's entries** | Sound: with inclusion paths, the count proves that a filtered page is complete. It needs that count in the rules, an index by bank on each node's disk, and a new request in both clients. It does not cover the history from before its rules. That is a new feature, and the fix to build. |

**Test.** `known_issue_a_gateway_downloads_the_batches_of_other_banks_before_it_pays`.
