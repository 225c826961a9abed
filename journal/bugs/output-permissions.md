# An output lost the permissions of the file that it replaced

**Found by** a model tester of the clients: a statement of mode 664 became 644, and lost its group.

**Cause.** The mode was passed to `open`, which applies the umask. Nothing copied the group.

**Fix.** The temporary file starts private, and then gets the owner and group, as far as the user may set them, and the mode. A group that
replaces the old one gets no more access than everybody had.

A second tester found that this lost an access control list, whose mask then became the group's permissions. The list is now copied too
(`output_keeps_the_access_control_list_of_the_file_that_it_replaces`).

**Test.** `output_keeps_the_mode_and_group_of_the_file_that_it_replaces` failed before the fix.
