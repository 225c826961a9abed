# A legal response above a member's quota was refused for good

**Found by** three model testers. Every idle voter answered `overloaded` to a member without a running node: for a history page of
9 MB in JSON, and for the member list from 5,400 members on. That bank could not pay, freeze or read on. A gateway did the same for a
camt.054 page above its 64 MiB.

**Cause.** Quotas were sized for requests, but the ledger decides the size of a response. Three more limits had the same fault: a stream
had 30 s for its unsent bytes, whatever its progress; Python took 28 MiB and 400,000 values, less than a full page or member list
can have; and a page of BLS epoch links had up to 2 million values in JSON.

**Fix.** A response that does not fit, and is over half of the client's limit, takes a slot outside the quotas, whatever its size. A client has one
at most, and a listener f + 1, from 2 to 12. So up to 11 greedy members leave one, and take no more of the pool than before.
A stream's responses only need 16 KiB/s. Python takes 500,000 values, and 64 MiB for the member list. A JSON page of links has 100,000 signers at most.

Rejected, by calculation: a floor of the largest response for each quota, with which two members fill the pool; and an exception only
for a member that holds nothing else, which a busy gateway never is.

**Cost.** Beyond `max_total_bytes`, a listener can hold 12 large responses. That is 340 MiB of pages, or 770 MiB if a quorum has registered
a full list of aliases that consist of control characters. [Slow readers](slow-readers-hold-slots.md) give way after a while.

**Tests.** `large_responses.rs` of the API, two tests in its `memory.rs`, and `test_large_answers.py`.
The five tests of `large_responses.rs` failed without the fix, and so did Python's tests of a full page and of a long answer to a read of the members.
