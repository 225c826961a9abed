# A liar's large answer made every Python call time out

**Found by** a model tester of the clients. Two of seven nodes padded a receipt to 60 MiB; the call ended after 30 s with 930 MiB of memory.

**Cause.** Python asks no other node while it parses and verifies an answer, and it decoded up to 64 MiB before any check.

**Fix.** An answer may have 16 MiB and 320,000 JSON values, which are counted before any is decoded. The largest honest answer is a page of
256 KiB plus one entry of 10,000 transfers. Only 64 KiB of a refusal are parsed.

**First attempt.** The values were counted whenever an object closed, which missed nested lists: a second tester's 15 MiB of them took 40 s and 1.5 GiB.
They are now counted in the text (`test_the_value_limit_counts_nested_lists_and_no_text`).

**Rejected.** A limit on each list does not bound nested lists. Hedging during verification brings back the slowdown of concurrent BLS checks.

**Test.** `test_a_padded_answer_is_refused_before_it_is_decoded` failed before the fix. It also checks that 20,000 transfers pass the limit.

## Two more triggers

A later model tester of the clients found these. Each test fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A read took 21 to 29 s when one node served one padded epoch link at a time | The call was nearly always verifying, so it asked no other node | Verification extends a hedge delay to 4 s at most. Answers are still verified one at a time. | `test_fails_over_from_a_node_that_keeps_the_call_verifying` |
| A chunk of size -1 took over 2 GiB | `http.client` then reads to the end of the stream | The body is read into a fixed buffer | `test_a_negative_chunk_size_does_not_bypass_the_size_limit` |
