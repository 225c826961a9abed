# A file that an older release had paid was a conflict

**Found by** a model tester of the gateway. It has a column that is now refused, and `submit` exited 3.

**Cause.** A refused file was never a retry.

**Fix.** It gets its receipt if the same batch has moved money. The first fix compared it without its value date, so a second tester got ACSC for tomorrow's
instalment. A refused file now keeps its times, and one with unreadable times or wrong totals stays DU01.

**Cost.** Such a refusal always reads the history.

**Tests.** `version_1_journal_keeps_every_result_and_pays_every_pending_payment`, `refused_file_is_a_retry_only_with_the_same_value_date`. The first expected
DU01 before, and the second failed on the first fix.
