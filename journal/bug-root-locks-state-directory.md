# A command of root locked the paying user out of its state directory

**Found by** a model tester of the operator's tools. After an epoch change, `doctor` as root with umask 077 made that user's `balance` and `submit` fail.

**Cause.** Every client stores the newest verified epoch and members. The replacing files had root as their owner, and its umask.

**Fix.** Both clients set their mode to 644. They are public, and their directory is private. A state directory still belongs to the user whose command creates it.

**Test.** `doctor_leaves_the_stored_members_readable_under_any_umask` failed without the fix.
