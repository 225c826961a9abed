# Telling whether the ledger can commit

## Problem

The console counted connected voters. With two of seven disks emptied at f = 1, all seven are connected, five can vote, the quorum is
six, and the page said "1 more may fail". The quorum alerts used the same count. The stall alert needed waiting work, so it was silent
on an idle ledger, and the console had no stall at all.

## Options

Only the last two were built. The others were rejected by reasoning, without measurements.

| Option | Why not, or what it covers |
|---|---|
| Count the signers of the newest commit certificate | Verified, but a certificate holds only a quorum, so the margin would read as 0, and it is arbitrarily old on an idle ledger. |
| Let the page ask every node | The browser has neither routes nor credentials for other banks' nodes. |
| Let every node commit a heartbeat block | Finds every stall, but an idle ledger would sync its disks forever, watched or not. |
| Each member reports its state, and the node overrides it with what it observes | Names the voter and the cause at once. A liar can report `voting`. |
| Time the waiting work, and start a read when a monitor asks about an idle ledger | Needs no trust, but takes 10 to 17 s and names no cause. |

The last two complement each other. The rules are in `types/src/health.rs`, and the page only renders their result, so the console, the metrics and
`doctor` cannot disagree.

## Details that took a second attempt

- Lag was first designed as a target for each peer, cleared when the peer reaches it. A peer that stays 30 s behind would then alternate
  between lagging and well. Comparing each claim with this node's own commit of 5 to 10 s earlier does not.
- "No commit for 10 s" misses leaders that commit empty blocks and order nothing. So the wait of an item ends only with an entry.
- A voter with a data loss mark can be in the phase `voting`, but signs no timeout. It does not count.
- Letting a recent signature override a report of `recovering` would stop a liar from lowering the count. But votes from before a restart can
  commit after it, which would hide the emptied disk again. A voter that lies about itself is faulty, so the lower count is right.
- A member's history has no index in the store. The ledger's state remembers unexpired motions, and a correct leader puts proofs and
  motions last in a block, so the epoch links lead to older changes of members. An expired motion that ended no epoch is not listed.
- The page sent an unchecked token with every request, so a typo failed them all. It now tries a token before it adopts it, and
  the banners, the metrics and the entries each have their own loop.

## A test that depended on its seed

The additional reports shifted the simulator's random stream, and `requests_of_excluded_members_take_a_bounded_share_and_starve_no_voter`
failed. Without them it failed too, at 1 of 12 seeds. Its crash sometimes dropped the unsynced exclusions, so the restarted voter took
12 silent members for voters, and needed 0.4 to 2.4 s depending on its draws. That is the case of the empty disk, which has its own test.
With one batch before the crash, and the same seed and limits, the 12 seeds need 0.38 to 0.43 s.

## Another ledger at the same address

The page cached entries by position. After a tunnel was moved or a devnet was created again, it showed the old entries under the new chain id.
Five modules hold state of a ledger, and each has requests in flight. Clearing each one would leave the next cache open to the same fault, and a late
answer could fill it again. So the page reloads when the chain id changes. The operator must then sign in again, as the other node requires anyway.

## Green only while blocks commit

A stall takes up to 17 s to be certain, and the member tiles stayed green even under its banner. Green is now one class on the page, which needs a commit in the
last 7.5 s and no red banner. The tests count green marks by their computed colour, not by class names.

## Banners and lists that move

| Problem | Options | Choice |
|---|---|---|
| Banners scroll away | Sticky banners: two of them fill half of a phone's screen. A sticky summary: it repeats the banner below it, and moves the page when it appears. | A fixed bar of one line, only while the banners are out of sight |
| A click opens another entry | Ignoring clicks just after a move loses input. A list that never moves is no live view. | The list holds under the pointer or the focus. A touch screen reports no approach, so there it moves only on request. |

Playwright drives Debian's unpatched Firefox through WebDriver BiDi, so one set of scenarios serves both browsers. The touch screen is simulated by replacing `matchMedia`.
The screenshots showed what no assertion had: a timeout read "signal timed out", because a `DOMException` has a `code` like the node's errors, and Firefox's scroll bar
left the members one column on a phone.

With 31 voters under 200 batches a second, taps in Chromium's touch emulation and mouse clicks opened the entry that had been seen 3 s earlier. That run also showed the heading wrap on a phone as
its count grew, which moved the list. After 8 voters were paused, the page was red in 5.4 s. `/metrics` took 3.0 ms and `/v1/overview` 2.3 ms, on a busy machine.
