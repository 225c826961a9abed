# Root's commands failed if the name service was unavailable

**Found by** a model tester. It took a directory of a user without an account, and `passwd: files sss` without sssd.

**Cause.** `getpwuid_r` may report an absent user as an error, and every error was fatal.

**Fix.** The errors that its manual lists for an absent user select the branch for a user without an account.

**Cost.** Such a user has no supplementary groups.

**Test.** `root_becomes_a_user_without_an_account_while_the_name_service_is_unavailable`. Seen to fail with the fix disabled. The tester's script passes with it.
