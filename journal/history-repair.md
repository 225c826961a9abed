# Repairing the history from peers that are damaged too

## Problem

A node with a damaged page stopped, came back with the entries around it as a gap, and served nothing before the gap's end. With different
pages damaged on all four nodes, each page had three good copies and none was ever fetched. A damaged page of offsets or links was worse: it
emptied the store, whose download then read every page of the peers, and could empty them in turn.

A second way to lose history needed no damage. A node votes before it has fetched old entries, and `node-status --wait`, `doctor` and `/readyz` passed at
that point, so replacing each disk in turn erased everything older than seven days.

## Options for the repair

| Option | Result |
|---|---|
| Serve proven ranges around the gap | Not enough. A proof needs the leaf hashes of 16 neighbouring entries, so a peer that is damaged nearby cannot prove an entry that it holds. |
| Fetch pages by number, and accept f + 1 equal copies | Rejected. One good copy is not enough for it, more than f liars could plant bytes, and a node with a gap has other page numbers. |
| Fetch bytes by (entry, offset), and check them against the own tree | Chosen. The peer needs only those bytes. It also restores an entry of which no node has a whole copy. |

Several damaged pages under one tree node can be checked only together, so a failure does not name the liar. Sources are therefore drawn at random
and kept while they supply everything. A fixed order could repeat one bad combination for ever.

Offsets and tree pages are derived from the entries, one page at a time. If both kinds are damaged at one place, the derived page depends on the
unverified bytes, so the check climbs to a node in memory. For that the manifest now holds the tree's peaks, and no damaged page can prevent a start.

Links hold each node's own certificates, so no peer has their pages. Fetching and rewriting them would have needed a replay of the epoch chain and an
atomic swap of two streams. They are a few kilobytes for each epoch, so they are simply stored twice.

A read that meets damage or the gap now returns `Missing` instead of stopping the node. That replaced the rule "nothing before the end of the gap", and with it
the deadlock between nodes whose gaps differ.

## Whom a rejection excludes

A rejection excluded the current source. A liar could send the first page of an entry and withhold the second. The member that supplied the
second was then excluded, and the liar was not. Voters are asked first, so an entry that only an observer held was never repaired. The simulator's
store had one page for each entry and could not show this; it now has two.

| Option | Result |
|---|---|
| Exclude every supplier of the attempt | The holder is still excluded. |
| Exclude nobody after a mixed attempt | Two liars can take turns for ever. |
| Take each attempt from one peer | An entry of which no node has a whole copy is lost. |
| Exclude the first supplier | Chosen. A correct holder completes what it begins, and each rejection removes one peer. |

## Readiness

One function, `NodeStatus::check_readiness`, now decides for the probe and both commands. The count of missing entries stays at 1 until the
checkpoint after the fill is durable. Without that, `doctor --verify-data` could read the old manifest right after `--wait` had returned.

Voters report whether they hold everything in a message of their own, sent on each change. Putting the flag into pings would have left it stale
for n times 50 ms, and `doctor` would have failed on a cluster that had just started.

## Left open

- Nothing scrubs the disk, so a node counts as a full copy until a read meets its damage.
- A damaged duplicate table together with a damaged entry of its window still empties that node's store.
