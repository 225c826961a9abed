# A model's review of changed fault tests

I am a model, and wrote none of the reviewed changes. I compared 7b5972a with 8dac8b7, and each restored test with its form before it was weakened, by reading.

| Change | At least as strict? | Reason |
|---|---|---|
| Checker: the receipt of a proof | Yes | A motion's receipt no longer passes for it, and a withdrawal no longer excuses a proven flag. |
| Checker: staged proposals | Yes | They get the checks of any proposal. Other staging messages hold no signed statement. |
| Checker: member proofs | **No; restored** | It accepted one without verifying its certificate. It now does. |
| The churn drill's proxy | Yes | It damages every page that it did before, and partial closing pages too. The node must still stay in epoch 0. An undamaged partial page is a valid link, so leaving epoch 0 on one was no fault. |
| `a_detached_node_admits_batches_only_while_its_ledger_is_recent` | Yes | It allows 1 s after the heal instead of 2. The first limit, 2 s from the submission, ended before the heal. |
| `a_stale_batch_that_never_reaches_the_leader_is_refused_before_it_is_overdue` | Yes | It is the earlier test, and its rule also drops lane data and handoffs. |
| Silent relays, and all strategies without lanes | Yes | They have the limits of the runs with lanes. |
| Four strategies that were ported with smaller attacks | Yes | The earlier files are back under new names. |
| `abandoned-large-blocks` | Yes | Its lost rule changed a proposal's `routing`, which no replica reads any more. |
| `large-batch-flood` | **No; restored** | One rule had been limited to late in a view. The earlier file is now `large-forward-flood`, and passes. |
| `throttled-forwards` | **No; restored** | Its successor throttles only lanes. On handoffs without lanes, it [fails](bugs/throttling-leader.md). |
| Unusable log records | Yes | That code is gone, and [a scenario](bugs/replay-dropped-the-log.md) reaches the suspended replay that replaces it. |
| `false_pull_responses_reach_honest_nodes` | Yes | It requires the same counter in eight seeds. Dropping honest responses makes that easier to reach, but the case only shows that the lie arrives; the strategy still runs unaided in both tests of damage. |
