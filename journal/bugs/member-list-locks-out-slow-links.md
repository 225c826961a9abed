# On 2 Mbit/s, the command line and Python never got a full member list

**Found by** the [limit check](../../docs/limit-check.md), with 10,000 members.

| Step, from an empty state directory on 2 Mbit/s | Before | After |
|---|---|---|
| `meridel submit` to a registered member | none in 240 s | 239 s, most of it for [other banks' entries](gateway-reads-all-banks-entries.md) |
| `meridel members` | none in 240 s | with that payment |
| `meridel freeze` | needs the same list | 3.1 s |
| Python's `get_members` | none in 240 s | 101 s |
| A new Python process's balance, with its state directory | 11.5 s | 1.3 s |

These are single runs on a busy machine.

**Causes.** The list takes 50 s, and the command ended at its timeout of 30 s, which lost the download. A client without any state took the list of genesis for the current one, and downloaded the long one twice at a time.
`freeze` needed the list only to check its key. Python downloaded the list again in each epoch, made the caller of a payment wait 5 s for that, gave up then, and started again a minute later. Each new Python process also downloaded every epoch link.

**Fix.** A client learns the list's length from a short read. A command waits past its timeout while the list arrives or reads succeed. `freeze` leaves the key to the voters if there are over 128 members.
Python updates its list from the closing entries as the Rust client does, shares one download that outlasts its calls, lets no payment wait for a list of over 2,000 members, and verifies the stored links instead of fetching them.
`node-status --wait` no longer asks every node for a copy while reads work: that took 372 MB in 30 s, and now 24 MB.

Another model tester found that this update took 1 s for each epoch beside one silent node, and missed every timeout from 30 epochs on. It now leaves a node that was slow, and gives way to a download after 2 s, or 2 ms for each member.

**Cost.** A read of the members that finds a changed list takes one or two more short reads. On a large ledger, a wrong key gets the voters' refusal, and exit code 0 if the bank is already in that state.

**Tests.** Two in the client's `member_updates.rs`, Python's `test_member_updates.py`, and the end of the limit check's short run, where no connection carries the list. `node-status` has only that measurement.
