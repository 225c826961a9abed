# A deadline of midnight depended on its spelling

**Found by** a model tester of suspected wrong answers.

**How it showed.** At noon in UTC, `RjctTm` `01:00:00+01:00` settled, and `00:00:00Z` was rejected as late.

**Cause.** The rule that midnight ends the day was part of the search for a time in another offset, which a local time skips.

**Fix.** A deadline that falls on the start of the business day is the day's end, before that search. Sending local times through the search was not chosen: it moves `FrTm` `24:00:00` to the start of the day, and misses the end of a day of 23 hours.

**A failed attempt.** The first fix also applied without a `business_time_zone`. A model tester of the fix showed that `RjctTm` `09:00:00+09:00` then settled 12 hours after its deadline. Without the zone, only a time without an offset is known to be the bank's midnight, and the others are refused with DT01 in every spelling.

**Cost.** A bank that writes midnight with an offset must set `business_time_zone`.

**Test.** `a_deadline_of_midnight_ends_the_day_in_every_spelling` failed without the fix.
