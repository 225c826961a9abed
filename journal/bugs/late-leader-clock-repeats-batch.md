# A leader's late clock made an origin repeat a batch with each block

**Found** by a model tester of the core, on real processes with lanes. A bank had used its allowance for one minute, and submitted a file of 1.4 MB in the next, while the leader's clock was 20 s behind. Five voters on 100 Mbit/s sent 215 MB instead of 22, throttled each other, and delayed another bank's file from 1.5 to 4 s.

**Cause.** The origin and the carriers check a batch at their own time, and a block at the leader's. The block skipped the batch, the origin found it orderable, and placed it again at once.

**Fix.** After a skip for the debtor's allowance, the origin also checks the batch at the committed ledger time, and answers `allowance_exceeded` if that still applies.

**Cost.** Such a batch used to settle once the leader's clock had reached the next minute. Its client must now send it again, as the error says.

**Test.** `a_batch_is_not_repeated_while_ledger_time_is_in_a_minute_without_allowance`. Without the fix, blocks skipped 225 copies in 1 s. The tester's case now sends 22 MB without a throttle or a view change, and `meridel submit` exits 5.

## A batch that has just become due

One whose `not_before_ms` lies between the two clocks was repeated likewise, and by reading so was one whose date window had just opened. A refusal would turn a short wait of a timely payment into an error, and a client takes `outside_date_window` as final although a copy in a lane could still settle.
So the origin postpones the batch until the leader's clock should have reached its time, for at most 2 s at once, or until the next view.

**Test.** `a_due_batch_waits_at_its_origin_while_the_leaders_clock_is_behind` allows 5 skipped copies. Without the fix there were 225 in 1 s.
