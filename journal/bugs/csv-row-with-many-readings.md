# A malformed CSV row cost 60 times the work of a valid file

**Found by** a model tester. A file of 60 MiB got no answer in 100 s, and held one of the gateway's four parsers.

**Cause.** The check for merged rows examines every line of a row in each of its readings, and only the length of a line was limited.

**Fix.** It examines at most 2,000,000 lines below the header. A limit on one row was rejected: many rows cost the same.

**Cost.** A file with more is refused as too large. The header is not counted.

**Test.** `bounds_the_lines_in_all_readings_of_quoted_cells`. Seen to fail with the fix disabled. The tester's script passes with it.
