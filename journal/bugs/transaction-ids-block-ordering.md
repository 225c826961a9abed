# Transaction ids blocked the ordering thread

**Found by** a model tester. One valid batch with 10,000 transaction ids delayed another bank by 2.5 to 18 s, and a member could repeat a refused one at no cost.

**Cause.** A history check without a covering streak needs two lookups for each id. They ran one by one, and each read every run that had the key, which a bank can arrange for all runs. The member's budget was charged for none of that.

**Fix.** The distinct keys are looked up together, after all other checks. A lookup stops at the newest run that has its key, so it reads one page. Another member's client is charged 5 µs for each id. No block's validity changes.
Skipping the runs before the check's `ledger_size` was rejected: the sender chooses that size, and can put it inside the run with its keys.

**Cost.** At a node of another member, a client gets about 20,000 checked ids a second. A stale batch that also lacks its predecessor now waits for that first.
A valid batch can still cost 20,000 reads of 1.4 kB, which only its bytes in the allowance bound.

**Test.** `transaction_ids_take_one_lookup_of_distinct_keys_after_all_other_checks` fails with single lookups. The tests of the table require one visit for each key, and `transaction_ids_are_charged_if_the_node_may_look_them_up` the charge; those two were not run without the fix.
With the tester's script, another bank's median latency is 78 ms, and 66 ms in the control, on a loaded machine.
With 10,000 distinct ids that were rewritten before each of 8 checkpoints, it is 24 ms, and 2,891 ms with 0.5.0.
