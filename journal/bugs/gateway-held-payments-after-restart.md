# After a restart, held payments delayed due ones

Beside 400,000 held transfers, a due payment took 11.5 s. Every pending payment was queued for a check in the order of acceptance, 20,000 transfers in each round, and a new one came last.

A payment that is over 5 s from its earliest time cannot be signed, so it has no place in the order. Such payments are checked after the others, 256 KiB in each round. The due payment now takes 0.1 s.

Test: `payments_that_are_not_due_delay_no_later_one`.
