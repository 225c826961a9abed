# An exclusion beside a readmission raised no alert

**Found by** a model tester of the operator's tools, who passed a real node's metrics through `promtool`.

**Cause.** A readmission that ends a halt applies the refused exclusion. `MeridelMemberExcluded` watched the number of excluded members, which stayed the same.

**Fix.** It watches the new metric `member_excluded`, at one series for each member.

**Test.** `deploy/alerts-test.yml` has that case, and fails with the earlier expression. The tester's script failed before the fix, and passes.
