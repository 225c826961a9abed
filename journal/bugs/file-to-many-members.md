# A file to 5,000 members took 13 s to parse

**Found by** a model tester. The time was quadratic in the members.

**Cause.** For each creditor outside genesis, the parser normalized every alias of every earlier member.

**Fix.** One pass over the members keeps their aliases in a set.

**Cost.** None. The directory is still rebuilt for each such file.

**Test.** `aliases.rs` covers the result. The time has no test in the project; the tester's script failed before the fix.
