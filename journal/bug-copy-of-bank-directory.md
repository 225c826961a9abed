# The prescribed copy of the bank directory paid a withdrawn payment

**Found by** a model tester of the operator's tools. The copy held the journal, and was put back after a withdrawal.

**Cause.** Only `gateway backup` suspends pending payments.

**Fix.** The manual gives a command that leaves out `client-state/`. The program still cannot detect a copy that is put back. Comparing the file's inode would
miss snapshots, and would suspend accepted payments past their value date after a move of the volume.
`known_issue_a_file_copy_of_the_journal_pays_a_withdrawn_payment` shows what is still open.

**Cost.** None.

**Test.** `documented_copy_of_the_bank_directory_holds_the_keys_and_no_journal`. It runs the manual's command, and failed with the old manual, which had none.
