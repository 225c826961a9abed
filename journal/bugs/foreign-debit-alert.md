# The alert on foreign debits fired at a restart, and its log lacked positions

**Found by** a model tester. The counter went from 1 to 0 to 1 without a new entry. A debit that `meridel submit` found first was only in that command's output.

**Cause.** The metric was 0 until the first scan, and the process that scanned wrote the log.

**Fix.** The gateway reads the count before it serves. In a gateway's journal, a scan stores each position, and the gateway logs and deletes it.

**Cost.** One more record for each foreign debit. `meridel submit` warns only if no gateway has used its journal.

**Test.** `gateway_logs_and_keeps_a_foreign_debit_that_another_process_has_found`. Seen to fail with the fix of the counter disabled; its check of the log was not. The tester's script passes with it.
