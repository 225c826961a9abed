# A failed `init` could not be repeated

**Found by** a model tester. It left `operator.token` and `client.toml`, which the next attempt refused to overwrite.

**Fix.** A failure deletes the two files, if that attempt has created them.

**Test.** `failed_init_can_be_repeated` failed before the fix.
