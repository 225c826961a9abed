# A copy waited an hour behind a killed `meridel submit`

**Found by** reading. The command had recorded its signature, and was killed before it sent the batch. A copy at the gateway waited until that signature expired, and `GET` and `DELETE` did not know the first batch.

**Cause.** Nobody can tell whether a node holds a signed batch, and nobody was left to send it.

| Option | Verdict |
|---|---|
| The gateway sends the command's batch | The journal has only its identifiers. Storing it would pay a file whose sender has seen a failure. |
| `DELETE` for the command's batches | The bank would have to notice the wait. |
| **After 30 s of ledger time, the gateway revokes every earlier signature** | Chosen. One entry, which withdrawals use already. A command that still runs gets `stale_history_check`, and then finds the gateway's copy. |

A signature below an indexed revocation now counts as absent wherever it is read. Before, only the withdrawn payment's own was removed, so a payment behind any other revoked one waited for its expiry too.

The first version also revoked, every 32 s, for a copy behind a transfer in the ledger's queue. A model tester found that; the check now says whether a revocation can end the wait.

**Cost.** The payments in flight are signed once more. A second `meridel submit` under another id still exits 5 until the expiry; repeating the first command ends that.

**Tests.** `copy_behind_a_killed_command_revokes_its_signature_and_settles` and `copy_behind_a_queued_transfer_revokes_nothing`.
