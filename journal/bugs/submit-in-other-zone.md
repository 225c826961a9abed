# `submit` paid a held payment two hours early

**Found by** a model tester of the gateway. Only `gateway.toml` had a `business_time_zone`. A new journal in another zone also answered a settled file with DU01.

**Cause.** Times that are written alike make a retry in any zone, but `submit` signed it with its own limits. An entry has only the instant at which its value date began.

**Fix.** `submit` leaves a payment to the gateway if their limits differ. An entry with the same id, date and transfers is a copy if a derived UETR shows the same value date, or if that date is the batch's
and the entry starts at one of its midnights. Accepting any midnight of the value date took 11:00 today for tomorrow in New Zealand, which a second model tester showed:
`new_journal_takes_no_earliest_time_as_the_next_value_date`.

That left DU01 for a time of day, and for a value date other than the batch's date. A batch now carries the digest of its times as written, which claims already had, so the rule above
applies only to entries from before 0.4.0. Those hold one instant and no zone, and `FrTm` 10:00 in one zone is 11:00 in the next, so nothing can tell their retry from a correction.

**Cost.** Up to 39 bytes, and one for each transfer, in a batch with a value date or time. An old entry with an earliest time on a quarter hour counts as a copy too, as it does for the ledger.

**Tests.** `new_journal_in_another_time_zone_recognizes_every_retry`, `submit_in_another_time_zone_keeps_the_times_of_the_gateway`, `message_is_unchanged_in_another_time_zone`. Each failed on the code before the fix.

`known_issue_an_old_entry_with_an_earliest_time_is_a_conflict_in_another_zone` shows that remainder. A converted journal has it too if the zone changes, since 0.3.0 kept only the limiting times:
from Berlin to New York, 44 of 160 settled test messages got DU01 this way.
