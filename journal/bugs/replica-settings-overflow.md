# A large `[replica]` value aborted the node

**Found by** a model tester, in 0.5.0. With `leader_term_ms` or `min_view_timeout_ms` at the largest TOML integer, the node panicked with an overflow and named no key.
A `block_interval_us` above the view timeout was accepted too, and 28 of 200 batches/s then committed.

**Cause.** Nothing checked the values. Saturating the multiplication would only have moved the overflow to the sums with the clock.

**Fix.** Reading `node.toml` refuses a timeout above one day, a term above 100 years and an interval above the timeout, so `doctor` reports them too.

**Cost.** A node with such a value no longer starts.

**Tests.** `replica_values_past_their_limits_are_refused_by_name` failed without the check. `extreme_settings.rs` runs a cluster with the least and the greatest accepted value of every numeric key.
