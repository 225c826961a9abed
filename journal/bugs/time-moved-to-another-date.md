# A time with an offset opened a payment 16 hours early

**Found by** a model tester of the gateway, from the cost that business-days.md records.

**How it showed.** Without a `business_time_zone`, `FrTm` `23:00:00-05:00` settled at 07:00 in that offset.

**Cause.** A time of day is moved into the bank's business day. That is right if the bank has named its zone. With the default it was a guess, which could also move a deadline by a day in either direction.

**Fix.** The default zone still acts as UTC, but is no longer equal to a configured UTC. With it, a time that would have to move to another date is refused with DT01, and the message names the setting. Taking the time as written was not chosen: it pays early for a bank in UTC whose system writes another offset.

**Cost.** A bank with such times must set `business_time_zone`, if only to `UTC`.

**Test.** `without_a_configured_zone_no_time_moves_to_another_date` failed without the fix. It also covers the times and the setting that must pass.
