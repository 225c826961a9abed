# Every epoch change made gateways download the whole member list

**Found by** a model tester. With a list of 5 MB, any key rotation stopped the payments of 16 gateways without nodes for 19 to over 30 s.

**Cause.** A gateway needs the list of the current epoch before it signs. Each of its clients downloaded it in each epoch, with hedges, from the
5 MB/s that a node gives all other members. A caller that timed out started again.

**Fix.** A client applies the last entries of each epoch to its list, and accepts the result only if it has the `members_hash` of a fresh read.
So a mistake in those rules costs a download, never a wrong list. A download is shared by the clients of a verifier, and outlasts their
timeouts. The tester's 16 payments now wait 0.2 to 0.3 s. [Large downloads](../large-downloads.md) has the alternatives.

**Cost.** A read with a list that cannot be advanced takes one more read before the download.

**Tests.** `member_updates.rs` of the client. Its tests of each kind of change and of the shared download failed without the fix. The third guards the fallback.
