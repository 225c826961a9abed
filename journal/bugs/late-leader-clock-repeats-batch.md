# A leader's late clock made an origin repeat a batch with each block

**Found** by a model tester of the core, on real processes with lanes. A bank had used its allowance for one minute, and submitted a file of 1.4 MB in the next, while the leader's clock was 20 s behind. Five voters on 100 Mbit/s sent 215 MB instead of 22, throttled each other, and delayed another bank's file from 1.5 to 4 s.

**Cause.** The origin and the carriers check a batch at their own time, and a block at the leader's. The block skipped the batch, the origin found it orderable, and placed it again at once.

**Fix.** After a skip for the debtor's allowance, the origin also checks the batch at the committed ledger time, and answers `allowance_exceeded` if that still applies.

**Cost.** Such a batch used to settle once the leader's clock had reached the next minute. Its client must now send it again, as the error says.

**Test.** `a_batch_is_not_repeated_while_ledger_time_is_in_a_minute_without_allowance`. Without the fix, blocks skipped 225 copies in 1 s. The tester's case now sends 22 MB without a throttle or a view change, and `meridel submit` exits 5.

## Open

A batch whose `not_before_ms` lies between the two clocks is repeated likewise, and by reading so is one whose date window has just opened. The repetitions end when the leader's clock reaches that time, or with its view.
I did not extend the refusal to these: it would turn a short wait of a timely payment into an error, and a client takes `outside_date_window` as final although a copy in a lane could still settle. A backoff needs another state in the outbox, and was not tried.

`known_issue_a_due_batch_is_repeated_while_the_leaders_clock_is_behind` is expected to fail, with 225 copies in 1 s.
