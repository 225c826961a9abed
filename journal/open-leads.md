# Leads that nobody has reproduced or ruled out

Model testers saw each on real processes, on a machine with a load average of 40 to 200. None broke a safety rule.

- With BLS signatures, receipts once took 36.8 s after an overload had ended. With 65 voters and liars, they took 12 to 27 s in one run.
- With 13 voters on 10 Mbit/s without lanes, and large batches from all banks, one run had about 10 s with almost no small receipts. Two more runs paused for at most 2.5 s.
- Nine voters on 5 Mbit/s, with one on 2 Mbit/s and one killed, had over 40 view changes in 60 s with files of 1.6 MB. All files settled.

A model tester of the history had three leads on the gateway, which were judged by reading and are now in its documents. None breaks a promise:

- A new journal pays a message that 0.3.0 has withdrawn, if the converted journal is lost before it has recorded that on the ledger. Nothing else held that withdrawal, and the procedure says not to send it again.
- Any paying token can end a suspension, whatever its limits. The payment was accepted within those of its own token, and a retry is free.
- After a restore, a correction gets DU01 from a suspended payment that was refused after the backup. That answer names the payment, and the correction has paid nothing.

Model testers of the fixes for 0.5.0 saw each of these once:

- Four payments stayed held after one of six load runs with withdrawals, kills and halts. [Three possible causes](bugs/payments-stay-held.md) are fixed. The run's logs were lost.
- With ledger time 10 days ahead, an offline `motion propose freeze` was refused as expired. `meridel freeze` worked.
- On an overloaded machine, two nodes refused connections after a start. A third stayed in `recovering`, for which [one cause](bugs/late-snapshot-refused.md) is now fixed. Their logs were lost.

Later work left these, without a test:

- A held return once had no report (404) on its tenth day. 126 repeats were correct. By reading, a report is deleted only `retention_days` after its result, and a return that got 503 from its search of the history was never accepted.

## Leads from the tests of 0.5.0

These could have lost data or given a wrong answer.

| Lead | Result |
|---|---|
| After a restore, a waiting message with its second generated id becomes a copy of itself | It keeps its id: `waiting_message_keeps_its_second_generated_id_after_a_restore`. |
| An unchecked copy of a leg is paid outright | [Fixed](bugs/copy-paid-after-withdrawal.md) |
| A fenced site gives a final 422 | [Fixed](bugs/fenced-gateway-refuses-file.md) |
| `submit --deliver` delivers its own bytes | [Fixed](bugs/submit-delivers-its-own-file.md) |
| A message without an id is not paid after `key_replaced` | [Fixed](bugs/key-replacement-ends-message-without-id.md) |
| `failover propose --no-node` | [Fixed](bugs/failover-to-no-node.md) |
| An interim statement's id has two contents after a reset | By reading, its id now covers whether it is a replacement. |
| A node lies in a read of the queue | Rust refuses five kinds of lie (`false_queues_are_refused`), and Python five (`test_a_read_proves_the_whole_queue_in_its_order`). |
| The new `index` writes a `members.bin` that old programs cannot read | It is a step of [the upgrade](../docs/upgrading.md). |
| The reproduction of an altered amount in a journal of 0.1.0 failed to set itself up in 3 of 23 runs | 18 of 18 runs passed at 07ee3189, and none paid the damaged payment. The cause of those three is unknown. |
| A gateway dies of SIGABRT while its log is blocked | [A cause is fixed](bugs/unwritable-log-kills-a-process.md). |
| A gateway records a thief's withdrawals again after a new key | Not run. By reading it does, for each entry with a well-formed message and an incomplete cancellation. That can refill the filter, whose refusals are not final, and pays nothing. |
| A gateway whose clock is just under 130 s behind signs again every 100 ms | Not run. By reading, each copy is stale and the payment stays pending. |
