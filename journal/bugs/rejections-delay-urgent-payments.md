# Rejected payments delayed urgent ones

**Found by** a model tester who attacked the first fixes. With 300 rejections a second and a round trip of 50 ms, an urgent payment waited over 30 s.

**Cause.** Each such receipt scans the history under one lock. The [check for an earlier ledger](journal-of-earlier-ledger.md) had added a read there for
every receipt behind the cursor.

**Fix.** A scan goes to the largest ledger that anyone waits for, and serves the others without the journal. Removing only the read left 23.8 s on a very busy
machine; the tester's script now shows 1.0 s.

**Cost.** None.

**Test.** `ledger_behind_the_cursor_needs_no_node`. It failed on the code before the fix.
