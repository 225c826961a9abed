# A library's copy of a withdrawn late file settled after a reset

**Found by** a model tester of late payments, by reading. Reproduced on real processes.

**Cause.** Only a refusal [recorded](late-batch-after-reset.md) that the date window had ended. A withdrawal gave the pending file another final result without that record.

**Fix.** The withdrawal of such a file first publishes the same record, with the withdrawal key if there is an HSM. It has no history check, which concurrent withdrawals would make stale.

A withdrawal [within the date window](library-copy-after-withdrawal.md) needs another rule.

**Cost.** A second entry and commit for that withdrawal.

**Tests.** `withdrawal_under_a_wrong_ledger_time_stops_a_library_copy_after_the_reset` failed before the fix. `late_file_is_refused_without_the_hsm` withdraws one without the HSM.
