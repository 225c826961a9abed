# A backlog stopped the lab's load

**Symptom.** `drill paused-voter` with a pause of 60 s at 100,000 batches/s got almost no receipts from about 130 s on, while the nodes were idle and agreed.

**Reproduction.** With `--transfers-per-batch 1 --repeated-uetr-share 0.01` it needs 8 GB on a RAM disk. The load ended at 77 s. The generator started operations 16 s late,
a million were waiting, and 3.3 million stayed unanswered. No node had refused a batch for its allowance.

**Cause.** Each bank had one client thread, which ends near 28,000 batches/s, and the drill gave it 25,000. Every waiting operation cost that thread time: a liveness check
every 62 ms, a timer for a halt every 300 ms, and a repetition every 100 to 800 ms. So a backlog slowed the thread, which then read its sockets late, and the backlog grew.

A second limit lay just beyond. The load repeats 1 UETR in 1,000, and each counts 4 kB against a minute's 64 MiB. That stops a bank at 26,900 batches/s of ten,
so a backlog could not drain, and four equal banks ended at 107,000.

**Fix.** A client runs at most 16,384 operations, and the rest wait without a timer. A bank gets a client for each 13,000 batches/s. The calls of a busy connection check
its liveness a quarter as often. The lab raises the allowance if its load needs that.

**Tests.** `calls_beyond_the_limit_start_in_their_order_as_others_end`, `clients_and_allowance_follow_the_rate_of_the_busiest_bank`,
`bench_raises_the_allowance_that_its_duplicate_uetrs_would_use_up`, `only_the_calls_of_a_busy_connection_that_receives_check_it_less_often`.
