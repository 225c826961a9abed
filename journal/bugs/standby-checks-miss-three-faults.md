# `doctor --standby` passed three more nodes that could not start

**Found by** a model tester of the operator's tools, on real nodes.

| Fault | Cause | Fix |
|---|---|---|
| An `archive_directory` that cannot be entered, or the node's directory in it | Every failure of the archive was a warning, but a start lists it. | That one is an error. |
| A wildcard and a specific listener on one port | Only equal addresses were compared. | A wildcard covers its families. |
| Another bank's data directory | Only `restore` compared the bank and chain. | `--verify-data` shares that check. |

**Test.** `doctor_refuses_a_standby_whose_configuration_cannot_start` has the three cases, and failed at the first of them without the fixes. It had expected a warning for an archive beneath a file, with which no node starts.
It now expects that for an unwritable one.
