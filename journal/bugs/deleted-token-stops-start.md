# A node did not restart after a token file was deleted

**Found by** a model tester of the operator's procedures.

**Cause.** Deleting a token's file and reloading is the documented way to revoke it. The reload did revoke it, as promised, but a start took
the same state as a bad configuration. So the next crash or reboot cost the bank its vote.

**Fix.** At a start, a missing token file is a warning, and its token is refused. An invalid or public file still stops the start, and so does a
TLS listener that is left without any credential. The gateway had the same fault, and now starts unless no token is left
(`deleted_token_file_prevents_a_start_only_if_no_token_is_left`).

**Test.** `token_file_that_was_deleted_to_revoke_it_prevents_no_start` failed before the fix. `start_is_refused_with_an_unsafe_configuration`
had asserted the old behaviour, and now uses an unreadable path.
