# A payment to a new member was credited to another bank

**Found by** two model testers. A bank whose BIC was another's alias in genesis joined. Files that named it were ACSC, and paid the alias's owner.

**Cause.** A file was parsed with the members of genesis, and the current list was read only for a name that genesis could not resolve.

**Fix.** The first parse knows no alias, so a file that uses one is parsed with the members of a fresh read. That alone would pay a repeated transaction id
again, because the creditor is part of a transfer's identity. So the file is also parsed with the earlier member lists, and a retry, a withdrawal or a duplicate
under such a form decides.

A cached list would keep such files flowing in an outage, but pays the wrong bank if the member joins while the gateway is cut off. The same mistake affected
`USABA:123` beside `123`, the debtor's alias, and refused files.

**Cost.** A file with an alias is parsed at least twice, costs a read, and gets 503 in an outage.

**Tests.** `new_member_is_credited_although_genesis_has_its_bic_as_an_alias`,
`payment_under_an_overridden_alias_is_recognized_and_new_ones_reach_the_new_member`. Each failed on the code before the fix.
