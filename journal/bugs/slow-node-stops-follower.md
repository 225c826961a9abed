# One slow node stopped the index follower for good

**Found by** a model tester of the index, who raised one node's delay for history from 0.3 to 3 s. The index stayed at 1,434 of 205,000 entries, without a log line.

**Cause.** The hedge delay follows the latency up to 4 s, and the follower's calls timed out after 2 s. They never asked a second node, and a
timeout adds no sample, so the delay never fell.

**Fix.** A call's hedge delay is at most a quarter of its timeout, unless the configured minimum is more. That also covers the other calls with short
timeouts, such as the commands' read of the member list. The follower's catch-up has the normal timeout, and logs a failure. Python already had such a bound.

**Test.** `follower_passes_a_node_that_has_raised_the_hedge_delay` failed without the two changes.

## Two more loops without a node switch

A later model tester of the clients found these. Each test fails without its fix.

| How it showed | Fix | Test |
|---|---|---|
| One entry for each page, after 0.25 s, held `lookup --allow-stale` for over 40 s | After the first page, a stale query catches up to that page's certificate like a fresh one, which leaves a slow node | `stale_query_leaves_a_node_with_short_and_slow_pages` |
| A node that answered just before the hedge delayed Python's notifications by 9 s | After a step of over 1 s, `wait_for_movements` starts at the next node from then on | `test_notifications_leave_a_node_that_answers_just_before_the_hedge` |
