# A rotated key locked the node out

**Found by** a model tester, on a host with the systemd layout: the key directory is root's, and its files are the node's. Root's `keys rotate` wrote a file that the node could not read, and the node no longer started.

**Cause.** Root becomes the owner of the output directory, which is root here.

**Fix.** `inherit_key_owner` gives the file the one other owner of that role's keys in the directory. Only root may be able to write there, or a user could plant a key file and receive the new secret.

**Cost.** None.

**Test.** `root_gives_a_rotated_key_the_owner_of_the_key_that_it_replaces`, which fails without the fix.
