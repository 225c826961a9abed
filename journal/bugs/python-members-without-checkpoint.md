# Python stored a member list without its epochs

**Found by** a model reviewer, by reading.

**Cause.** The Rust client trusts the epoch of `members.bin` only up to the stored checkpoint, and Python wrote none. So a Rust client took Python's list for one of its own, older
epoch, and any list from that epoch on could replace it. Python also wrote without the directory's lock.

**Fix.** Python stores the epoch links and the checkpoint before the list, under the lock, and leaves a directory alone whose checkpoint is newer or damaged.

**Test.** `test_the_rust_client_starts_from_the_epochs_that_python_has_stored` compares its files with those of the Rust client. It fails without the fix.
At first it compared the links too, and failed now and then, since two nodes can hold different quorums of signatures. It now verifies them.
