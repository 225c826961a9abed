# A gateway that was stopped while it read the history panicked

**Found by** a model tester: 5 of 212 such stops ended in SIGABRT, which also skips the wait for an HSM login.

**Cause.** A runtime that shuts down cancels its tasks while another worker can still poll the one that waits for them. `HistoryReader::read_page` expected its fetch never to be cancelled.

**Fix.** It returns an unknown result. Waiting forever would hang a program that moves a reader to another runtime.
A search of all crates found two more: the gateway's reload of credentials, and `JoinSet::join_all` over withdrawals. `HistoryService::run_query` joins a task of a runtime that never shuts down.

**Cost.** None.

**Test.** `cancelled_history_fetch_is_an_error`, which fails without the fix. The other two races have no test.
