# A deadline of midnight depended on its spelling

**Found by** a model tester of suspected wrong answers.

**How it showed.** At noon in UTC, `RjctTm` `01:00:00+01:00` settled, and `00:00:00Z` was rejected as late.

**Cause.** The rule that midnight ends the day was part of the search for a time in another offset, which a local time skips.

**Fix.** A deadline that falls on the start of the business day is the day's end, before that search. Sending local times through the search was not chosen: it moves `FrTm` `24:00:00` to the start of the day, and misses the end of a day of 23 hours. There is no cost.

**Test.** `a_deadline_of_midnight_ends_the_day_in_every_spelling` failed without the fix.
