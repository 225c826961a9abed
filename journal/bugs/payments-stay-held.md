# Payments stayed held after withdrawals, kills and halts

**Found by** a model tester, in one of six load runs, whose logs were lost. Reading found three ways to a hold without a cause. Whether one of them was that run's is unknown.

| Cause | Wait | Fix |
|---|---|---|
| A check found a withdrawal request, which ended as too late before the round applied that verdict | A day | The hold is dropped unless the queue still has the request. |
| A payment waited behind a later one with a signed copy. That signature ended, and the later one then waited behind the first. | A day | The second hold releases the first. |
| A [revoked signature](copy-behind-killed-submit.md) still counted | Until its expiry | It counts as absent. |

After the fixes, six runs of 35 s with 47,000 messages in all, copies, holds, 2,500 withdrawals, halts, and kills of the gateway and the nodes left nothing pending. I did not run them before the fixes.

**Tests.** `check_that_an_ended_withdrawal_request_has_outdated_holds_no_payment` and `two_copies_do_not_wait_for_each_other`.
