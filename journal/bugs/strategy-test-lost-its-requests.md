# A test of a strategy on real nodes failed now and then

**Found** by runs that delayed the system calls of random processes by up to 200 ms. In 2 of 57, `a_strategy_in_a_cluster_directory_runs_on_the_faulty_node` ended in view 2, without a handover.

**Cause.** The faulty node sends its handover requests once in each view. The test scheduled the strategy before the nodes started, so nothing ensured that the leader of the first view was connected and in that view when they
were sent. Without them no further view begins. That is inferred from the code and from the counters, which show no handover; no trace shows the lost requests.

**Fix.** The test schedules the strategy once all nodes are ready and the faulty one is connected to the others. It then waits for a view above 3 before the load, and keeps its assertions.
It passed 54 of 54 runs with the same delays.
