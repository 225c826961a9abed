# An `init` that filled the disk could not be repeated

**Found by** a model tester, as a lead.

**Cause.** A failure in or after the store's creation left a store or a `node.toml`, which each later attempt refused. The time zone and the bank's own record could be missing.

**Fix.** `client.toml` is written in one piece and first, and the store last. A failure removes the new files, and a partial store from a directory that was empty.
Only the founding record follows, since it uses up the chain id. A repetition writes it and now says so; it still exits 1, as for any initialised node.

**Cost.** None.

**Test.** `init_that_fills_the_disk_can_be_repeated` fails each file in turn. It fails without the fix.
