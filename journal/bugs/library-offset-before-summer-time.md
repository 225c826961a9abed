# A library's value date was a day early after summer time began

**Found by** a model tester. A bank in Berlin signed on Friday for Monday 00:00, and summer time began between. The batch settled at 22:00 UTC, and its value date was Sunday.

**Cause.** Both libraries signed the zone's offset at the time of signing.

**Fix.** They take the offset at `not_before_ms`, or else at the start of a future `date`, but not after the expiry. Rust does so in `sign_batch`, since a caller sets the conditions after `build_batch`; it keeps an offset that the caller has chosen.
A batch that is submitted long after it is due can still cross a change, since the ledger has no time zone database.

**Tests.** `a_library_signs_the_utc_offset_of_the_time_at_which_a_batch_is_due`, and `test_a_batch_has_the_utc_offset_of_its_due_time` in Python.
