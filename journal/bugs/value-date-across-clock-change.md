# A waiting transfer got a wrong value date across a clock change

**Found by** a model tester. Queued at 01:30 on the day of the autumn change and settled at 23:10, it had the next day as `ValDt`.

**Cause.** A batch signs one UTC offset, which was that of the time of signing.

**Fix.** A transfer that can wait takes the offset of its first midnight, raised if that would backdate its start. It expires before that offset would give a wrong date. The offset at the expiry was rejected: it misdates the first hour after midnight of a transfer from the evening before.

**Cost.** A transfer that waits across a change expires early, after at least 23 hours. The libraries sign the same offset, but keep the expiry that their caller has chosen, so one that waits for two midnights across a change is a known issue. One offset cannot date both midnights. Shortening that expiry would end the transfer unpaid, a day or more before its caller expects, to avoid a wrong date within one hour; that would hit every leg that waits from Friday to Monday across a change. A second offset would fix it, and is not built: the batch, the waiting transfer in the state, the resolution and the read of a queue would each change their encoding, for every reader.

**Test.** `waiting_transfer_has_its_business_day_until_it_expires`, for both changes in two zones. Seen to fail with the fix disabled. The tester's script passes with it. Each library has `a_waiting_batch_has_its_business_day_across_a_clock_change`, which fails without its fix.
