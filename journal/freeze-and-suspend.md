# Freezes and suspensions

**Problem.** A stolen payment key could spend until a quorum had replaced it, and nothing stopped payments to a member in default. A model tester who played a member bank tried `exclude` and `change-limit` for that, and both printed `applied`.

| Question | Chosen | Rejected |
|---|---|---|
| The item | A motion that only the named bank approves. Motions already pass a halt, cost no allowance, and execute once. | A batch without transfers waits in a halt, and the thief can use up its allowance first. |
| The key | The payment key can freeze, since it is online. Only the governance key unfreezes. | |
| Where the state lives | In the member's leaf of the account tree. The existing read proves it, and a transfer finds it beside the accounts that it loads anyway. | The member record changes only at an epoch boundary. A new field of the state summary would change every read. |
| The leaf's encoding | Unchanged for an unrestricted member, so old snapshots, state roots and readers stay valid. Otherwise it starts with a byte that no bank id starts with. | A trailing optional field cannot be decoded inside a list or a proof. |
| A batch during a freeze | Gets an entry that rejects its transfers | Held or refused, the thief's batches would settle when the freeze ends. |
| A motion that changes nothing | Refused, and 8 unfreezes a day | An entry for each would let one bank grow the history and the record of executed motions without a bound. Now it adds at most 17 a day. |
| The count after a theft | Restarts when the governance key is replaced, which needs a quorum | A model tester used up the 8 with a stolen key and froze the bank again. With the count kept, the new key could not unfreeze it until 00:00 UTC. |

`meridel freeze` takes the motion's expiry from its read, because wrong clocks can leave ledger time far ahead of the local one.

**Tests.** `crates/ledger/tests/controls.rs`, two planted histories of the reference, the simulator's schedules, and `cargo test -p meridel-cli controls`.
