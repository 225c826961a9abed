# A failed output reported a payment as refused

**Found by** a model tester, with stdout on a full disk. `submit` paid, `queue cancel` cancelled and `motion submit` executed, and each exited 1, the code of a refusal.
A failed `--receipt` or `--pacs002` did the same, and replaced 3 and 4. `failover submit` printed each motion's result before it sent the next, so it stopped with the vote at neither site.

**Cause.** Each command passed an output's error on like any other.

**Fix.** `Command::changes_ledger` lists these commands, and `Output` defers their failed outputs to the end. Stderr then has the result. An error keeps its code, and a success becomes 5.
Exit 0 would hide a missing receipt, and a new code would be unknown to existing jobs, which already repeat the command on 5.
A `failover submit` whose last read fails after its motions now exits 5 too.

**Cost.** With `--json`, these commands also format their text. A repeated `recovery apply` is still refused.

**Tests.** `full_stdout_reports_no_change_as_refused_and_stops_none` and `failed_output_file_keeps_the_outcome_of_a_payment`, which both fail without the fix.
`proof submit` and `recovery apply` have only `proofs_and_recovery_orders_change_the_ledger`. The failed fetch of epoch links and the failover's last read have no test.
