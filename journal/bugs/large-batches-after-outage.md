# Large batches waited long after a short outage

**Found by** a model tester of consensus and lanes, on real processes.

**Symptom.** After an outage of 3.5 s, the second large batch took 9 to 22 s on an idle cluster, instead of 0.2 s.

**Cause.** The leader pauses a large lane for its last range divided by the credit, times the smoothed prepare time. The outage had taken the credit to its
minimum and entered the prepare time, and the pause was a fixed deadline.

**Fix.** The pause is computed from the current values, which further blocks correct. It ends once no lane has had a range for a view timeout, since an idle
cluster yields no new values and has nothing to protect.

**Not chosen.** A cap on each sample would leave the collapsed credit, which alone is a factor of about 100.

**Cost.** On an otherwise idle cluster, a large lane is limited by its send window alone.

**Test.** `an_outage_does_not_delay_later_large_batches` in `large_batches.rs`, idle and under light load. Without the fix a batch waited over 2 s.
