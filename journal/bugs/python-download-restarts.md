# Python started a download again after its timeout

**Found by** a model's reading. The limit check then showed it: the receipt of a full resolution has 7.4 MB of JSON, which take over 30 s on 2 Mbit/s.

**Cause.** Each request has a connection of its own, which the call closed at its timeout.

**Fix.** The attempt with a large frame that is closest to its end goes on, and the next call for the same receipt, page or signed batch continues it. A client keeps four. Reads are excluded, since an older one is not fresh.

**Test.** `test_a_frame_that_outlasts_the_timeout_continues_in_the_next_call`, whose calls all time out without the retention.
