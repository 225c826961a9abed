# A crash after a rotation of a transport key stopped the ledger

**Found by** model testers of the core and of the operator's tools, independently.

**How it showed.** With one of four voters down, a bank rotated its transport key and overwrote the old one, as the manual says. The other two voters were killed, and came back in the old epoch. They refused the new key, and needed its owner for a quorum.

**Cause.** A commit is not synced, because the old epoch's quorum can always derive it again. That fails if the commit has told one of that quorum to discard the key by which the others know it.

**Fix.** Each voter that cast a commit vote has the prepared closing block on disk. While that block is its highest and stays uncommitted, it tries the block's key and the old one in turn for a disconnected peer. The key has a quorum's approvals and a prepare certificate, it never displaces a connection under the old key, and it is dropped if another branch overtakes the block.

| Not chosen | Why |
|---|---|
| A sync at the boundary | It only narrows the window. The key's owner can also be the only node that ever got the commit certificate. |
| Accept any key that a quorum has approved | Approvals last a month, and a standby could answer in the live voter's name. |
| Two pinned keys for each link | The two channels of a link could then belong to different nodes. |

**Cost.** Such a restart takes 2 s longer.

**Test.** `voters_that_lost_the_commit_of_a_transport_key_reach_its_owner` failed without the fix: the nodes were still recovering in epoch 0 after 120 s.
