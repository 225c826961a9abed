# Concurrent payments passed the limits of the backlog

With both limits at 3,000 transfers, concurrent files left 16,000 held and 32,000 due. A request read the backlog, and its payment counted only after the commit, so those in the journal's queue counted nowhere.

A payment now reserves its part under the queue's lock, and gives the reservation up once it is queued or refused. A retry holds one briefly too, so a full backlog can give a new payment 429 a little early.

Test: `concurrent_payments_stay_within_the_limits_of_the_backlog`.
