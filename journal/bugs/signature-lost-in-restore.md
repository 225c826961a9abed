# A restored gateway withdrew a payment that was already signed

**Found by** a model tester of the gateway. The nodes held the batch without a quorum, and it settled after the withdrawal was confirmed.

**Cause.** A backup lacks later signatures, and the history cannot show a batch that is not ordered yet.

**Fix.** A restored journal notes its first read. A payment that was due by then may be signed until that UTC day ends or the key changes, and its withdrawal
stays a request until then. Comparing with the key at the time of the backup would be wrong: the first site may have rotated it and signed again.

The first fix missed three cases, which a second tester showed. A new journal now counts as restored if the history has a batch of an earlier journal. An idle
backup of 0.3.0 is recognized because it is not in WAL mode; only that tester's script covers this. A suspended payment no longer gives a final 409 to a
correction that may have been signed.

A third tester showed that a bank's first payment leaves no such batch. A withdrawal now [revokes lost signatures on the ledger](copy-of-bank-directory.md), and the
rule above applies only to corrections. `meridel submit` still gave the final conflict to a correction, and now exits 5:
`submit_refuses_no_correction_that_a_restored_journal_may_have_signed`.

That rule has since given way to a [revocation before any refusal](similar-refusal-after-restore.md).

**Tests.** `lost_signature_is_excluded_only_if_none_can_settle` covers each condition of the rule.
`restored_gateway_confirms_a_withdrawal_once_a_lost_signature_has_expired`,
`new_journal_confirms_no_withdrawal_that_its_predecessor_may_have_signed`, `suspended_payment_refuses_no_correction_that_may_have_been_signed`. Each failed on
the code before the fix.
