# Two jumps of ledger time deleted the claims

**Found by** a model tester of the gateway. After two jumps of a year and a reset, the same journal paid a transaction id again.

**Cause.** One run marked a record, and any run 30 days of ledger time later deleted it.

**Fix.** The deletion needs runs on 30 different days after the mark, so a jump counts as one. The local clock cannot decide, since it jumps too, nor can
running time, of which `meridel submit` has almost none.

**Cost.** A journal that is seldom used keeps old records longer.

**Test.** `withdrawal_and_transaction_id_outlast_two_jumps_of_ledger_time`. It failed on the code before the fix.
