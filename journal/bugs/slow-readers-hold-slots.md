# Slow readers held every slot for large responses

**Found by** a model's reading of [that fix](large-response-refused-for-good.md). There are f + 1 slots, but any number of members without a vote can be slow or hostile, and each could renew its slot at once.

**Options**, by reasoning:

| Option | Why not |
|---|---|
| A higher least rate | It excludes slow links, and a reader just above it renews its slot. |
| A queue of refused clients | A client asks each of 31 nodes only every two minutes, so slots would stay idle that long. |
| Evict the longest holder | More slow members than slots evict each other for good. |
| One shared encoding of the member list | It leaves the pages of the history. |

**Fix.** A listener counts each member's slot time. A client that finds no free slot closes the connection of the holder with the most, if that exceeds twice its own plus two transfer timeouts.
It is charged with the time that the victim loses, so it cannot evict for free. The victim's next attempt may last longer.

**Cost.** While all slots are taken, a download of over a minute can be ended and repeated. In the simulation with two slots, ten members that need 200 s each finish in 1,674 s instead of 1,000 s. Beside eight hostile ones, a download of 5 s ends after 127 s.

**Tests.** `slow_readers_give_way_to_a_member_that_finds_no_free_slot` on real sockets, and two simulations in `slots.rs`: of members that hold, renew or only evict, and of more slow members than slots.
