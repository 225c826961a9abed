# A pending payment kept an earlier release's wrong reading

**Found by** a model tester, by reading. Reproduced with 0.3.0: it held a CSV file whose rows two ditto marks had merged, and after the upgrade 9,000.00 was paid instead of 2.00.

**Cause.** The journal held the parsed batch, and not the file.

## The attempt of 0.4.0: guess from traces

The first round after a conversion looked for three traces: a reference with a line break, a currency and a bank; a creditor whose alias a later member overrides; and a time of day
that now has another reading. It suspended such a payment, and [those that would pass it](later-payments-pass-suspended-one.md).

That failed. If the marks were in an ignored column, or the unread part was a row above the header, a foreign element or a second body, the record is byte for byte that of a correct
file. We called that impossible to fix, but the only obstacle was a test that demanded unattended payment.

## The fix: keep the request, and read it again

The journal stores the target, the `Content-Type` and the body of each request until its result, and the release of the last gateway. A gateway of another release marks every pending
payment as unverified, in the transaction that opens the journal. It then runs each stored request through the code that reads a new one, due payments first. The same transfers and the same
limits of time remove the mark. So does a request that the sender repeats. A payment that is signed and unverified can be withdrawn, since it has no other way to a result.

Release 0.1.0 stored no times, so at first each of its payments with a value date got 409, and a copy under a new id waited for ever. Such a payment is now verified once the earliest time
of its copy has passed, and expires at that copy's latest time.

| Option | Why not |
|---|---|
| Suspend only payments from before 0.4.0 | A journal that 0.4.0 has converted does not show which they are. And 0.4.0 accepted test messages and the copies in transmission reports, which are now refused. |
| Exempt JSON | A JSON payment has no value date, so it is pending only in an outage. The exception would gain nothing in a planned upgrade. |
| A version number for the parsers | Someone must remember to raise it. The release changes by itself. |
| Read again at every start | It would delay due payments after each restart, and a changed configuration would suspend payments that were read correctly. |
| Replace the stored reading with the new one | A signature of the old one may still settle, and the sender has seen the old one in its report. |
| Refuse payments once the stored requests reach their bound | The default backlog of a million held transfers can be over 1 GiB of XML. A payment past the bound is accepted, and must be sent again after an upgrade. |

**Cost.** Every payment that is pending at the upgrade to 0.5.0 must be sent again, once.
The journal holds up to 1 GiB more, including the customer data of pending files. Deleted: the three traces, and the
[search of SQLite's log](unchecked-amount-in-old-journal.md).

**Tests.** `pending_payment_is_not_paid_as_an_earlier_release_has_read_it` was the known issue's test. `readings.rs` of the process tests covers stored requests, and
`payments_continue_after_an_upgrade` the journals of each release.
