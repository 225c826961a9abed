# A steady upload timed out, and an abandoned statement went on

**Found by** a model tester. A file of 19 MB at 4 Mbit/s got 408. A statement whose client had gone wrote 1.3 GB of temporary files.

**Causes.** One timeout of 30 s covered the whole body, and also idle connections. Dropping a future does not stop its blocking work.

**Fixes.** Each received byte moves the deadline, at 16 KiB/s and to at most 30 s ahead. A timeout for each chunk alone would let one byte every 29 s hold 64 MiB for good. The statement checks at each movement that its caller still waits.

**Later fixes.** A statement of 2 million transfers was one message of 3.5 GB. It now has pages on request. They are not the default, since a program that reads one answer would miss entries.
Each page passes over all of the period's movements, which gives the page count and needs no cursor. `DELETE` held a copy of its payment outside the budget of copies, and now reserves it like `GET`.

**Tests.** `only_a_steady_body_outlasts_the_transfer_timeout`, `abandoned_statement_stops`, `pages_have_each_entry_once_and_chain_their_balances`, `statement_is_served_in_pages` and `withdrawals_that_wait_hold_a_bounded_number_of_transfers`.
