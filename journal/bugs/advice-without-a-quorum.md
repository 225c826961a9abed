# Without a quorum, the tools misled a bank about its keys

**Found by** a model tester of the operator's tools, on real nodes. Each test failed with its fix taken out.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a new state directory, `doctor` called the keys in force unregistered, and retired ones correct. | Without a read, it compared them with genesis. | It uses the newest certified member list, and compares nothing if a node states a later epoch. | `doctor_compares_keys_with_the_newest_certified_record_without_a_quorum` |
| After a restart, the retry of an executed `replace-key` stayed unknown. The quorum needed the new transport key, which the bank installs only after that receipt. | A recovering node refused every submission. | It returns the receipt of a motion that it has executed. | `a_recovering_node_returns_the_receipt_of_an_executed_motion` |

The same tester found that the runbook for a lost site ended in an error of `doctor`, because it never put the standby's payment key in force. The rehearsal had copied that key, and now follows the text.
`doctor --standby --verify-data` now only warns of a standby without a backup, which the manual allows.
