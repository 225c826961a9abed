# `submit` paid a held payment two hours early

**Found by** a model tester of the gateway. Only `gateway.toml` had a `business_time_zone`. A new journal in another zone also answered a settled file with DU01.

**Cause.** Times that are written alike make a retry in any zone, but `submit` signed it with its own limits. An entry has only the instant at which its value date began.

**Fix.** `submit` leaves a payment to the gateway if their limits differ. An entry with the same id, date and transfers is a copy if a derived UETR shows the same value date, or if that date is the batch's
and the entry starts at one of its midnights. Accepting any midnight of the value date took 11:00 today for tomorrow in New Zealand, which a second model tester showed:
`new_journal_takes_no_earliest_time_as_the_next_value_date`.

**Cost.** Such an entry with an earliest time on a quarter hour counts as a copy too, as it does for the ledger. Another journal in another zone still gives DU01, which names the settled batch, in the other cases.

**Tests.** `submit_in_another_time_zone_keeps_the_times_of_the_gateway`, `message_is_unchanged_in_another_time_zone`. Each failed on the code before the fix.
