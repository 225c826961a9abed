# A freeze of rules 4 could execute again under rules 5

**Found by** a model tester of the unreleased rules 5. Anyone could submit an old freeze again once a wrong time had deleted its record, and a reset had made it current. The reference ledger had an exception for that, which let `audit` accept any freeze of rules 4 a second time.

**Cause.** Rules 5 free freezes from the minimum expiry of the shared list of motions. That minimum was all that remained of an earlier freeze whose record was deleted.

**Fix.** No motion executes twice, under any version. The upgrade copies the shared list and its minimum expiry, and the copy never changes. A freeze is checked against it and against its bank's own list. The reference ledger's exception is deleted.

| Option | Why not |
|---|---|
| Move only the freezes to their banks' lists | A record has no action, and rules 4 cannot gain one. |
| Keep only a minimum expiry for deleted records from before the upgrade | A wrong time in the week after the upgrade would block every freeze again. |
| Apply the copy only to banks with a counted unfreeze | A new governance key deletes that count. |
| A new version of the motion for freezes of rules 5 | A change of format in every client, for a case that ends by itself. |

**Cost.** 48 bytes of state for each record at the upgrade, for good. They are hashed once. If rules 4 have already deleted records under a wrong time, a short freeze is refused until those expire, as it was under rules 4, and `meridel freeze` then [takes a later expiry](freeze-refused-after-time-reset.md).

**Tests.** `a_freeze_of_version_4_stays_executed_when_a_wrong_time_follows_the_upgrade`, which was the expected-to-fail test; `a_freeze_that_version_4_has_deleted_does_not_execute_again_after_the_upgrade`; and for the reference, `a_freeze_of_version_4_does_not_execute_again_under_version_5`. Each was seen to fail without the fix.
The first form of the fix left the copy out of the hash of a ledger that was founded with rules 5, which `a_change_of_any_byte_is_refused` showed.
