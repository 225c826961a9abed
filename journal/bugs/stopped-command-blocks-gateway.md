# A stopped command delayed the gateway by 30 s at an epoch change

**Found by** a model tester, who paused `meridel status` while it held the lock of the state directory.

**Cause.** Storing a new epoch waited for that lock without a limit, inside the call that had found the epoch.

**Fix.** The wait ends after a second, and the files are then written without the lock. Each write is a rename, so the stopped process can
at worst put back the epoch that it was about to store. Skipping the write would always leave that older epoch.

**Cost.** One second for each of the three files, at each epoch change while the process stays stopped.

**Test.** `stopped_process_with_the_directory_lock_blocks_no_call` failed before the fix.
