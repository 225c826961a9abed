# A client's hedges of a large batch shared its slow link

**Found by** a model tester of the core. With 31 voters on 10 Mbit/s, `meridel submit` on its node's host took 132 s for a file of 1.9 MB, and 58 s if it could reach only that node.

**Cause.** A call could not see that its request was still on the way. Its pings waited behind the upload, so each node looked silent, and the next one got another copy.

**Options.** A delay that grows with the size lets a withholding node hold up a large batch on fast links too. One upload at a time lets a node that reads slowly hold up the hedges.

**Fix.** Both clients treat a request of 64 KiB or more like a [large response](../large-downloads.md): they measure it, ask another node only every 8 delays while it progresses, and end the copy that is behind.
`TCP_NOTSENT_LOWAT` keeps the socket from hiding the progress. An upload counts as long again after its last byte, up to 4 s, since the link still carries it. A connection is not dead while it takes an upload, and an upload goes on after a timeout.

On 2 Mbit/s, a file of 10,000 rows settles in 18 s from the command line and in 29 s from Python, with its receipt. Each sends about two copies: the second starts while the receipt arrives.

**Cost.** If a node stops while it has more of a large batch to read than the sockets hold, the call asks the next one after up to 2 s instead of 0.2 s. A busy connection cannot be closed, so its copy goes on: a gateway took 64 and 77 s for that file, and sent 7 and 11 MB. That the busy connections cause this is by reading.

**Tests.** `large_batch_crosses_a_slow_link_about_once` and Python's `test_a_large_request_crosses_a_slow_link_about_once` do not pass without the fix: Python sent six copies, and the Rust call had not ended after 130 s. `frame-progress.json` has the cases of both clients.
They replace an expected-to-fail test that allowed only two stalled uploads, which f nodes that stop reading must be able to exceed.
