# A restore under a running node lost its data loss mark

**Found by** a model tester, who moved `data/` away without stopping the node. `restore` exited 0. The node's next checkpoint replaced the restored manifest, while its log stayed in the moved directory.
The next start thus had an old disk and no mark.

**Cause.** The lock belongs to the directory's inode, but the store opened its files by path.

| Option | Result |
|---|---|
| `restore` refuses while the node's listener answers | It refuses a standby's restore on the host of a live node, misses a node in another network namespace, and covers no other way to replace the directory. |
| Open files through `/proc/self/fd` | Short, but the store would depend on `/proc`. |
| Open files relative to the locked descriptor (chosen) | The node goes on in the moved directory, with all its votes. The restored one keeps its mark. |

`Directory::lock` returns the directory that is bound to the lock, so a backup and a restore have the same protection. Both the node and `restore` can still write to one archive.
Sealed segments are equal, so separate names for their temporary files suffice.

**Test.** `a_store_whose_directory_is_moved_writes_nothing_to_a_restored_one`.
