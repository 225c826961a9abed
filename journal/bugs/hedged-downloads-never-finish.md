# Hedged downloads of one page never finished on a slow link

**Found by** a model tester. On 2 Mbit/s to 31 voters, `submit` of a member without a node always timed out once any bank had paid a batch
of 1.8 MB. With one node listed it paid in 8 s. The gateway and the Python client had the same fault.

**Cause.** A hedge depended only on the lack of a complete answer, so up to 31 copies shared the link. In Rust, an abandoned copy also kept arriving.

**Fix.** Both clients [measure their downloads](../large-downloads.md), hedge rarely while one makes progress, and end the copies that are behind.
The Rust client also continues a page that has outlasted a timeout. The tester's `submit` now pays in 9 s.

**Cost.** A node that sends a large response at just over 16 KiB/s delays a call by 8 hedge delays, usually 4 s, instead of one.

**Tests.** `downloads.rs` of the client and `test_downloads.py`. Without the fix, each moved 6 times the page's bytes over the link, and a page that outlasts the
timeout never arrived. The tests of a trickling node pass without it too: they guard what the fix must keep.
