# Reading one bank's entries without the others (built, and reverted)

**This is not in force.** Commit dcdec129 has all of it, with its tests and documents, and 0a41210d reverts it because [four simulated tests fail](#why-it-is-reverted). The text describes that commit.

A gateway must know every entry of its bank before it signs, or it pays twice. It reads all banks' entries for that, so [another bank's files stop it](bugs/gateway-reads-all-banks-entries.md).

## Options

Only the last was built.

| Option | Result |
|---|---|
| A node filters the page | A liar hides a withdrawal or a payment. |
| f + 1 nodes filter it alike | The gateway would trust f + 1 of them, where it now needs n - 2f liars to be misled. |
| Pages from several nodes at once | It divides the time by a constant, and multiplies the voters' load. |
| Sign on the last scan, and require the streak | It covers no start, retry, refusal or first payment of a day. |
| A link to the bank's previous entry in each entry | Earlier clients could not verify any receipt. |
| A certified count of each bank's entries | Sound, but an omission shows only after all entries are downloaded, and the journal must apply them in order. |
| The last few ranges of each bank in the state | It needs no request, but a busy or a new journal reads nearly everything again. |
| An index by bank on each node's disk | It needs its own repair, gap, backup and upgrade. It can replace the scan below without a change of the protocol. |
| **A certified hash chain over the positions** | The list of positions is verified before any entry is fetched. The state grows by about 60 bytes for each member. |

The chain is below `journals_hash`, which clients treat as opaque. So entries, receipts and reads keep their bytes, and neither Python nor the reference ledger changes.

A node lists the positions by a scan of each entry's first 66 bytes. The chain states its last range, so an idle bank causes no scan, and one new range needs one request. A false list shows only at its end. So an attempt is one node's whole list, a hedge is another node's, and a long list can occupy several nodes within the member's budget at each.
The entries then come in pages in which subtree roots replace the gaps. A page for each range would have cost about 3 kB of proofs, which is more than the gaps of a busy bank.

The same proof lists the resets of time. That saves a new journal, and a search by time, an entry for each epoch.

## Result

After 250 files of 10,000 rows of another bank, an urgent payment at a gateway without a node took under 0.1 s instead of over 120 s, and one at a gateway with a node 0.03 s instead of 2.8. Each is one run.

Three alternating runs on a quiet 32-core machine, with four voters, before the two changes of the lanes below:

| Case | Before | After |
|---|---|---|
| `benchmarks/gateway overload`: payments a second | 14,368, 14,509, 14,806 | 13,921, 14,533, 13,979 |
| `rate`, 10,000 a second: p50; p99 of the median second, in ms | 17, 14, 15; 35, 25, 27 | 17, 15, 16; 33, 30, 45 |
| `latency`, four sites: p50; p99 | 81, 80, 80; 129, 138, 129 | 80, 80, 80; 127, 133, 129 |
| `csv`: p50; p99 | 33, 32, 32; 69, 65, 86 | 33, 33, 32; 65, 79, 70 |
| Four gateways, 12,000 a second: p50 | 18, 15, 16 | 15, 15, 16 |
| The ledger alone, 150,000 a second: p50; p99 | 19, 16, 18; 63, 28, 69 | 15, 21, 19; 25, 77, 54 |

The gateway's highest rate is 4% lower in the median, with overlapping ranges.

## Scenarios that passed by their seed

The simulator charges for the chain's hashes, which shifted every schedule by microseconds. These scenarios then failed.

| Scenario | Cause | Change | Other seeds that fail |
|---|---|---|---|
| `large_batches_commit_beside_small_ones_on_10_mbit_s` | A quorum had the batch after 0.9 s, just below the second from which an owner waits for slower voters. Two voters stopped at its block, lost their download, pulled it whole, and ended the view. | The owner waits from one view timeout on. A liar can so delay a shorter batch too, by the same factor of 3. | 2 of 10 before, 0 after |
| `bursts_do_not_raise_the_send_window_beyond_what_the_uplink_carries` | A burst without a delay sample still let its acknowledgments grow the window. | A full window that is acknowledged late allows no growth. | The largest message of six groups of four seeds had 37 to 53 kB before, and 30 to 46 after |
| `the_next_leader_of_sixty_five_voters_on_10_mbit_s_commits_soon_after_a_crash` | The test's 400 ms included a detection delay of up to 300 ms, which one crash in four has. | It counts from the detection, as it did whenever that was immediate. | 0 of 10 before |

A voter still loses a running download when the owner restarts its lane after a commit.

## Why it is reverted

On 96c81392, all 424 scenarios pass with the commit, and these tests of `campaign.rs` and `search.rs` fail.

| Test | With the commit |
|---|---|
| `a_slow_leader_is_replaced_although_its_bursts_look_like_queues` | It commits 22% of what the links allow, and needs 25%. The cause was not traced, and may be the change of the send window. |
| `known_issue_an_overloaded_ledger_on_slow_links_misses_its_limits` | Its three seeds pass, although the issue remains: seed 9100925 of a campaign of 1,500 committed 13%. |
| `a_leader_that_throttles_a_few_banks_is_replaced_without_lanes` | The leader more than triples p99 with seed 3. Not traced. |
| `known_issue_flooding_leaders_delay_one_bank_for_seconds` | One seed waits 2.6 s, past the test's bound of 2 s. Not traced. |

The gateway's tests passed on 23604905, before the search by time and the changes of the lanes. The command line's tests and the mutants have not run to their end with it.

On an earlier base, `the_excess_is_refused_and_the_rate_recovers_once_the_processors_are_fast_again` also failed, with a refusal after 2.3 s: a backlog ages by only 100 ms for each commit.
Leaving the chain's hashes out of the simulated processor time would have kept the schedules, and was rejected as a loosening of the tests.

## What the commit leaves

- A return waits for the history index, which reads all entries. Chains by creditor would cost a hash for each transfer.
- A node's scan still follows the other banks' history: 2 MiB, or 128 large entries, for each round trip. A new journal has it start at version 5.
- A gateway still downloads whole resolutions, all entries from before version 5, and those of its searches by time.
