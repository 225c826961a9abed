# A lost disk is no answer

## Problem

A starting voter waited for quorum - 1 answers, and counted its own disk as the last. That holds for a current disk. An empty one knows
nothing, so the answers overlapped the quorum that opened the newest view in only n - 2f - 1 voters, who can all lie. With 4 voters, one liar and one
replaced disk, the node set its fence two views too low, entered an old view again through its replayed opener, and voted for a second block
at a committed height. The promise was that a *known* loss counts among the f faults, and not among the liars.

The model had found this. A test even asserted that "a liar and a lost disk" give a violation, for old and empty disks alike, and took it for
the edge of the assumptions. The campaign never drew excess liars together with more lost disks.

## Options

| Option | Result |
|---|---|
| Count a known loss among the liars, and say so | Not built. At n = 3f + 1, replacing one disk would lower the safety bound. |
| A full quorum of others, in the replica | Fixes the example. The model restated the count, so it would not have caught a regression. |
| The count in the signer, and a mark voids the fence | Chosen. The model asks the signer, and catches both wrong variants. |

Progress is unchanged: the node is one of the f, so n - f others answer. Ten voters with f = 3 recover from every mix of three lost and crashed.

## When a node learns of its loss

| Way | Before | Now |
|---|---|---|
| Empty, damaged or restored directory; restart with the mark | Marked, with too few answers | A full quorum |
| A witness in an answer, after the fence was set | Ignored, so a liar that answered first hid the loss | Marked, and the fence is void |
| Its own signature in a view opener or commit certificate that it adopts | Ignored | The same. This alone prevents the fork above for an *unnoticed* old disk, since the replayed opener holds its timeout. |
| It signed an epoch certificate, and nothing that is certified in the next epoch | Ignored: witnesses are of the current epoch | Marked before the certificate, or a snapshot that skips it, is logged |
| A recovery order | Counts as an unnoticed old disk | Unchanged |

Evidence counts only until the node holds a certificate above its fence. The first plan had no such limit. But then a liar could keep a witness for
hours, and take a voter out at the moment when f others are down.

An observer kept its mark for good on an idle ledger, because it cannot request the commit that clears it. It needs none: a full quorum has
shown that no later epoch exists, and it has no key in this one. The model `empty-observer-and-liar` checks that.

## A side effect that the simulator's links exposed

Every repeated nonce got two certificates from every voter: 8 Mbit/s at 31 voters, and more than a 10 Mbit/s link at 151, where the node never
caught up. Witnesses are now requested once for each voter and epoch, never by a marked node, and are served twice a second at most.

## Two more ways past the evidence

Both were found by reading, and each has a scenario in `lost_disks.rs` that failed before its fix.

- **A request of an earlier epoch.** A peer attaches witnesses only for a requester in its own epoch. If the requester entered that epoch before
  the answer arrived, the answer counted, and witnesses were never requested again: the old disk voted. Attaching them to every answer would bring back the
  traffic described above, for as long as the node catches up. The node now draws a new nonce in each epoch.
- **A snapshot.** Replay checked each commit certificate for the node's own vote, but state sync checked neither the snapshot's certificate nor the
  links before it. A vote on a link leaves no witness, since witnesses end with their epoch. Both are now checked, each with the voter index of its own epoch.
