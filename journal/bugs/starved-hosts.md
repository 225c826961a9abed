# Voters on hosts without spare processor time

**Open.** Three known issues were measured only on real machines. `scenarios/starved_hosts.rs` now has an expected-to-fail test for each.

| Symptom | Cause | In the simulator |
|---|---|---|
| A starved voter stops voting | Every voter checks and executes every batch, and the ledger follows its quorum. Slowing down for a voter that the quorum can spare would let one liar set the rate. | At 11 MB/s, a follower at a 16th of the usual speed falls behind. |
| A catch-up takes longer than the pause | Only idle time shortens the lag. | A follower that is about three quarters busy keeps up, but is not current 2 s after a pause of 2 s. |
| `overloaded` takes seconds | The outbox counts waits only while batches commit, up to 100 ms for each commit, so that a view change refuses nothing. Saturated processors commit rarely, and their turns are long. | With four overloaded voters at a 15th, a 30th and a 120th of the usual speed, a refusal takes up to 1.0, 1.3 and 2.7 s. |

A real node also keeps a stream's calls in a queue until the ordering thread takes them, and only that thread refuses. By reading, this adds to the third; it was not measured.
A refusal at the stream, once its oldest call has waited 250 ms, would bound that part. It was not built.
