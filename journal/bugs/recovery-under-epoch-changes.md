# A restarted voter stayed in recovery while epochs changed quickly

**Found** by a model tester of operations: at about ten epoch changes a second, 2 of 240 restarts stayed `recovering`, for 18 s and over 45 s.

**Cause.** Answers count only in the epoch of their request, and each peer sent witnesses to one voter twice a second. Once the peers' limits ended at different times, no epoch had a quorum of answers.

**Fix.** The limit starts again in each epoch. Only a proof or a quorum's motion closes one, and a boundary drops the witnesses.

**Test.** In `a_voter_recovers_although_epochs_change_twenty_times_a_second`, the voter gets one or two answers in an epoch without the fix, and does not recover.
