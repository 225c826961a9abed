# A segment of another ledger passed as a full copy

**Found by** a model tester of the operator's tools, who replaced `entries-0` with the file of another chain.

**How it showed.** The node was ready, and `backup` exited 0 with a copy that `restore` refused. `audit --node` printed "valid", even for a dead node.
If the entries had other lengths, a read of them stopped the node with "cannot decode an entry". Clients verify each entry, so none accepted a wrong one.

**Causes.** A page's checksum does not cover the chain. `--node` only chose the first node to ask, although docs/storage.md said that the audit reads every entry of that node.

**Fix.** `Part::check_segment_origin` compares the first group of 16 entries that starts in a segment, local or archived, with the Merkle tree. A backup applies it to its copy, and a verification names the file.
The scrubber applies it when it enters a segment, and the node is no full copy until the file is replaced. The decoding error names `doctor --verify-data`.
The same tester replaced `links-0`, which also passed a verification. It and a backup now compare the root in the first link with the tree.
The first version of that called a link beyond the history foreign, and so failed during a state sync, as a model tester of the fix showed. `a_link_beyond_the_history_is_no_damage` failed with it.
`audit --node` takes pages from that node alone, and repeats a refused request until its timeout.

The chain was not added to the checksums, since that changes the format. The node does not repair such a file, because a repair rewrites only pages whose checksums fail.

**Cost.** 16 more entries are read and hashed for each segment of 256 MiB.

**Tests.** `the_scrubber_and_a_backup_report_a_segment_of_another_ledger`, `a_backup_and_a_verification_refuse_the_links_of_another_ledger` and `an_audit_of_one_node_takes_no_page_from_another` failed without the fix.
