# Failing over a node

## Problem

A bank needs a second site, and cannot know that the first is dead. Two nodes with one voting key sign conflicting votes, and that is real proof for an exclusion.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Copy the keys, and fence the old host | Safe only if the fencing works, which a partition prevents. |
| One key in a shared HSM | The HSM signs whatever either node sends. |
| A lease between the sites | It needs a third site and trusted clocks, and a paused node signs after its lease. |
| Register the standby as a second member | It changes n, and accounts belong to the member. |
| One new motion that replaces keys and addresses at once | Atomic, but a new version of the ledger's rules, for a rare operation. |
| A standby with its own keys, and three existing motions | Chosen. Safety rests on no key being at both sites, and not on any timing. |

The price is a quorum of approvals, which can be collected 30 days ahead. The bank pays through other nodes meanwhile, so only its vote waits.
The standby cannot follow the ledger beforehand, since peers know one transport key for each bank. Backups keep it warm.

## What three motions can get wrong

After the first one, neither site can vote until the last has passed and the standby has caught up. `failover submit` therefore checks three things that `motion submit` does not:

- All three have their approvals, and none has expired.
- A quorum of the other voters can vote. Otherwise the first motion commits with the old node's vote, and nothing commits after it. The reports are unverified, hence `--force`.
- The member's record is the standby's in the end. Spent motions return their old receipts, so after a failback they would have reported success.

The voting key goes first, because its motion is the one that an exclusion or a reused key gets rejected.

## Measurements

Release build, one busy 32-core machine, TLS on every listener, an empty ledger and an empty standby disk, one run each. The old node kept running.

| Voters | `doctor --standby` | `failover propose` | `failover submit` | Until the standby votes | First payment of a client that knew only the old node |
|---|---|---|---|---|---|
| 4 | 27 ms | 14 ms | 1.06 s | 1.28 s | 1.06 s |
| 31 | 82 ms | 28 ms | 0.67 s | 0.92 s | 1.10 s |

In `deploy/rehearse-runbooks`, with 8 voters, 500 batches a second and 60,000 entries, the whole procedure took 5 s with its backups. The load had no violation and no unanswered batch, and its longest
pause was 16 ms. A catch-up over a real link was not measured.
