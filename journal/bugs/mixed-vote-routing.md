# Nodes that differed in `vote_routing` stopped the ledger

**Found** by a model tester of progress, with two of four real nodes set to `relays`. Batches stayed unanswered. A first change only logged the cause.

**Cause.** Each node took the data path of its own setting, and the two paths send votes to different recipients, so neither group formed certificates.

**Fix.** A health report states the sender's preference, and `data_path/selection.rs` derives one path for each view from those. I rejected two simpler rules.
If every node followed its leader, one liar could turn off the lanes of a default cluster. With a plain count, a liar could split the correct nodes for good.

**Cost.** One byte in each health report. While more than f voters prefer each path, a view change can change the path, and every origin then repeats its open batches.
With a liar, the views of the smaller group's leaders can fail. A lost report is repeated after 10 s. The counter `data_path_changes` replaces `vote_routing_mismatches`.

**Tests.** `crates/sim/tests/scenarios/mixed_routing.rs`. The first three fail without the fix, and the first includes the case that was expected to fail. A patched campaign that drew the setting
for each node passed 5,000 seeds of up to 13 voters, without the overload check, with 111,147 changes of the path.
