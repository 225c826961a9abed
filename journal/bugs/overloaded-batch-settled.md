# Batches that were reported as `overloaded` settled

**Found by** a model tester of progress, in one run of `meridel-lab drill saturated-links`: 364 such batches were in the history.

**Cause.** A lagging node answered `unavailable` for a batch that it had passed on. The client asked the next node, got `overloaded`,
and reported only that.

**Fix.** A call remembers whether any attempt ended in a way that lets its node order the batch: `unavailable`, `timeout`, an invalid
answer, or a connection that closed after it had opened. It then ends as unknown, in Python with the code `unavailable`. A connection
that never opened took nothing, so a dead node does not hide a true `overloaded`. `ClientError::is_overloaded` tells a caller to back off in both cases.

**First attempt.** Every `unavailable` counted as ambiguous. No refused batch settled in the drill, but all the batches of a node that was catching
up became unknown, and had to be repeated until they settled: three had no answer by the drill's deadline. Such a node does not look at a request, and says so
with a fixed message, which the clients now recognize. A new code would be refused by older clients, and another message only makes a result unknown.
The lab's caller backs off after both forms of overload, as it did when there was one.

**The drill** ran twice with the final fix, from a debug build on 32 shared cores. At a load average of over 200 it failed, with 424 operations unanswered.
At 34 to 51 it passed, with a receipt for each of 17,540 batches, and missed both of its timing targets.

**Elsewhere.** A permanent refusal of f + 1 voters is still reported with its code. `submit`, the gateway and Python already
present it as an unknown result.

**Cost.** `NodeFailure` has a new variant, `Unreachable`.

**Tests.** `batch_that_a_node_may_have_taken_is_unknown_instead_of_overloaded` and `test_overloaded_means_that_no_node_took_the_batch`
failed before the fix. `node_that_is_unreachable_or_catching_up_has_taken_no_batch` covers the other side.
