# A dry run accepted a file whose time zone the submission refuses

**Found by** a model tester.

**Cause.** Only the screening of a new payment applied the check.

**Fix.** A dry run with a configuration applies it, with the configured bank's country. **Cost.** It has no journal, so it also refuses the retry of such a file.

**Test.** `host_time_zone_is_written_by_init_and_guards_a_value_date_without_one`. Seen to fail without the fix.
