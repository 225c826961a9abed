# Release 0.1.0 could not use the backup taken before its upgrade

**Found by** a model tester of the operator's tools.

**Symptom.** The upgrade begins with a backup by the new program. If the disk was then lost, or the upgrade was called off, 0.1.0 refused that backup for its format version.

**Cause.** The manifest was always written in version 2, and the duplicate table of version 1 was left out.

**Fix.** A copy of such a directory keeps its version and its runs, whose checksums it verifies. Telling operators to use the old program would have left the trap in place.

**Test.** `backup_of_a_stored_directory_keeps_its_format_version_and_its_duplicate_table`, which failed with the fix taken out.

**Since 0.5.0**, that copy is deleted, since it only served the old program. `backup` refuses such a directory and names the program to use, which also closes the trap:
`backup_refuses_a_directory_of_the_first_release_and_changes_nothing`.
