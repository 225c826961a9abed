# Without a zone, a bank in New York paid a day early

**Found by** a model tester. At 20:30 there, tomorrow's payment settled and today's got DT05.

**Cause.** An unset `business_time_zone` was read as UTC, and `init` wrote none.

**Fix.** `init` writes the host's zone. It writes none on a host in UTC, which says nothing about the bank, and which would switch the next check off.
Without a zone, the parser also reads a file's times by the offset of `CreDtTm`, by the host's zone, and by the country of the bank's BIC: at UTC-11 for a western one, and in its easternmost zone for one that is over three hours ahead of UTC. A new file gets DT01 if one of these forbids the time at which it would settle, or allows a later one while UTC calls it late.
The check is in the screening of new payments. In the parser it would have suspended each such payment that is held across the upgrade.
Refusing every value date without a zone was rejected: it stops banks whose answers are right.

**Cost.** Such a bank must set the zone before it sends a file for a later day. An eastern bank that really uses UTC must say so before it sends a file in the last hours of its value date.
The first fix had no eastern countries, so a bank in Tokyo with a host in UTC settled up to nine hours late. Their groups are from the time zone database's offsets for 2027 and 2028. With the countries of Europe and Africa too (at d517f667), an earlier reproduction failed at 23:58 UTC: its German bank has no zone, and uses UTC days as the manual allows. Every such bank would be refused for one to three hours each night, so they are left out (`known_issue_a_european_bank_without_a_zone_settles_after_its_value_date`).
The check covers only the time at which a file is first due, so a transfer that waits can still settle until the UTC day ends; an earlier end would change the signed times of a bank that uses UTC.
A bank outside its BIC's country, with a host in UTC and no offset in its files, still gives no evidence; only a mandatory zone would stop it.

**Test.** `value_date_without_a_zone_is_refused_only_while_it_is_new_and_ambiguous`, `host_time_zone_is_written_by_init_and_guards_a_value_date_without_one`, and in the parser `value_date_needs_a_zone_if_the_host_or_the_bic_gives_it_another_answer`. Seen to fail with the fix disabled. The tester's script passes with it.
