# A withheld unfreeze ended a freeze that a later command had confirmed

**Found by** a model tester. A node withheld the motion of `meridel unfreeze`, which exited 5. `meridel freeze` then found the bank frozen and exited 0, and the node submitted the unfreeze. A withheld freeze could likewise follow a later unfreeze.

**Cause.** The motions were valid for an hour, and a command that finds its state makes no entry that could void them.

| Option | Result |
|---|---|
| A repeated freeze makes an entry with a new position | It voids every earlier unfreeze, but a stolen payment key could then keep the bank frozen and fill the history. |
| The state directory remembers open motions | The governance key is on another machine. |
| The motion expires with the command's timeout (chosen) | The command ends only once a fresh read shows that it has expired. |

A node whose clock is ahead of the read refuses such a motion, so the command then signs one that is valid for 130 s more.

**What stays.** If no read shows the expiry, as while ledger time stands still, the command can only print it. An approval from `motion approve` is valid for the motion's `--valid-days`.

**Test.** `a_withheld_freeze_or_unfreeze_does_not_outlast_its_command` failed before the fix.
