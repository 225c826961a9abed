# Python never tried a refused PIN again

**Found by** a model tester of the gateway and clients. The PIN file changed just before the token's PIN, and one signature fell between. Rewriting the file did not help.

**Cause.** Python compared only the PIN, and not the file's modification time.

**Fix.** It compares both.

**Test.** `test_refused_pin_is_tried_again_once_its_file_is_rewritten` failed before the fix. The tester's script passes.
