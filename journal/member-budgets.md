# Budgets that another member can spend

Flow control gave each member two budgets: one for handovers, and one for messages of no use. A second reading of
that code (model-labelled) asked who else can spend a correct member's budget. Each answer became a scenario that
failed first. All figures are simulated.

## Copies that a leader orders

A leader sends each voter a block, and tells it to relay the block to the others. Each recipient holds the block
already, so it charges the correct relay. With four voters and blocks of 512 KiB, correct voters stopped reading each
other's payload for 4.1 s, and the next two leaders were replaced for dropping forwards. The time grows with the block.

| Option | Result |
|---|---|
| Cancel all debts at a view change | Rejected by reasoning: each flooder gains a message of 16 MiB in every view. |
| Refund each sender's first copy of a block | Rejected by reasoning: seven faulty voters could add seven times the ledger's traffic to every link. |
| **An authentic first copy adds at most 125 ms beyond the burst** | The throttle lasts 125 to 130 ms. A faulty voter gains one real block in that time. |

The first fix missed compact blocks, which a recipient without the large batch cannot verify. A large batch now has a
block of its own, and a relay only offers one that holds more.

The first version of the test passed without the fix, because each bank's batch committed when its own node came to
lead. It now waits a second on an idle ledger, and then expects every follower's batch within 50 ms.

The same kind of charge needed no faulty node: a client that sent a batch of 1.7 MB through two nodes had the slower one
throttled, although the leader had asked both.

## Handovers that a leader claims

A request is not signed, and a requester may ask only the leader. So every node charged whichever requester the
leader named. Two liars of seven used up a correct voter's budget within twelve terms, and after a restart it stayed fenced.

Ignoring the leader's word would give a requester a budget at each leader. Instead there are two budgets. The leader's
word counts only against grants that a leader makes by itself, and 2f + 1 grants need only the other budget.

With that change alone, requests to the current and the next leader caused 20 view changes in ten terms, where the bound is 14:
the next leader granted as a follower, and kept that grant when it led. A grant now ends with its view.

## Large batches in a queue

The timer of a large batch allowed for its own size only, but the leader distributes one at a time. Two batches of
10,000 transfers ended a correct view at 31 voters on 100 Mbit/s, and any bank could have spent the others' handovers so.
The timer now allows for one batch of each other debtor. Restarting it at every large commit would have let a leader
censor with its own batches. At 31 voters on 10 Mbit/s, three such batches commit after 16, 30 and 41 s, with only
the planned view changes and a p99 of 239 ms for small ones.

## Found by reading, and not fixed

- The bytes of a frame or a fragmented message are not charged if its connection closes first. Nor are heartbeats.
- Each member can keep an incomplete fragmented message of 16 MiB in a node's memory.
- A large batch that arrives whole just after a view change is charged to its correct sender: up to 5 s of throttle.
- Each copy that is still under way costs its 125 ms, so a leader can lengthen the throttle with many small blocks.
