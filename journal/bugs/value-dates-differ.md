# Debtor and creditor had different value dates

**Found by** a model tester. A bank in Berlin paid at 23:10 UTC for the next day. Its statement had that `ValDt`, and that of a creditor in UTC the day before, which is a day of interest.

**Cause.** Each bank derived `ValDt` from ledger time in its own zone. Nothing in an entry said which day the debtor meant.

| Option | Result |
|---|---|
| `transaction_ids.value_date` | Absent without a transaction id, and for an undated payment it is the day on which the file was made, up to five days early |
| The UTC day | Wrong for every morning payment in Tokyo |
| One zone for the ledger | A stated date in another zone would still be changed |
| A signed date | Stale if the transfer waits overnight, and a debtor could backdate it by any amount |
| The debtor's signed UTC offset | Chosen: 3 bytes. It covers stated and undated payments, and bounds the date to one that the instant has somewhere. |

Old entries have no offset, so every closed statement keeps its bytes and its id.

**Knowing the rules.** Earlier rules never order a batch with an offset, and no read proves their version. The client takes the word of its own node, or else of f + 1 voters, once for each epoch
until it has seen the newest version. Without an answer it omits the offset, so a payment never waits for it longer than 2.5 s.

**A changed zone.** A second tester held a payment, and then set `business_time_zone`. It settled in its stored window with the new zone's offset, and so got the day before.
The gateway now moves the offset just far enough that the stated value date holds from the signature to the expiry. Storing the zone would not have covered payments that are already pending.
Test: `change_of_the_time_zone_moves_no_value_date`.

**Limits.** The offset is that of the signature. A transfer that waits from before the autumn clock change until the last hour of that day gets the next date, at both banks.
A library signs without the network, so on an upgraded ledger its program must ask for the rules once.

**Test.** `statements_and_lookups_follow_the_business_day` compares both banks' dates, with and without a stated one.
