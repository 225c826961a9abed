# A stall of an idle ledger showed after 11 to 16 s

**Found by** a model tester, with three of seven voters that stayed connected and withheld their votes.

**Cause.** A read started after 5 s without a commit, and had to wait for 10 s. Each step also waited for a refresh of 1 s.

**Fix.** The read starts after 1.5 s, and a wait of 5 s is a stall, which gives 6.5 to 8.5 s. During a stall the page says that the voters "claim to vote".
Either change alone stays over 10 s: 11.5 s at best with the earlier read, and 10 s with the shorter wait.

**Cost.** An open console makes an idle ledger commit an empty block every 2 s instead of every 5 to 6 s. The alert still needs a stall of 30 s.

**Not done.** Naming the voters that withhold. With relays only the leader sees votes, so a missing vote proves nothing at another node.

**Test.** `testWithheldVotes`, which reads the time from the node's status, so that a slow browser does not count.
