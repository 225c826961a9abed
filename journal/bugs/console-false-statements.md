# The console made false statements about members and the queue

**Found by** a model tester in Chromium.

| It showed | Cause | Fix |
|---|---|---|
| "No member has the BIC" for a member without a node | The lookup searched `peers`, which omits those | It also searches the allowances, which list every member |
| No tile for such a member's waiting transfers | Only restrictions gave one | Waiting transfers do too, and the card counts the members that it omits |
| "it still pays, receives" and "it keeps its vote" for a bank that is excluded, frozen and suspended | Each banner had a fixed text | The remaining rights are computed once, from all three states |
| "0 waiting" while transfers waited | The figure counted the node's unordered work | It is named "unordered", beside the number of queued transfers |
| "No recent proof or motion" for a suspended member | The status names only 100 motions, and the state has no position of a suspension | The history states each restriction in force |
| One text for a cancelled, an expired and a frozen transfer in the list | Only settled ones were counted | A resolution's summary counts each cause |
| A cut-off outcome at 1,024 px | The table stacked by the window's width | It stacks by its card's width |
| No **Sign out** after a revocation, no "Signed in" after a wrong token, and a history of 5,386 px | | Both stay, and the history scrolls and closes |

**Not done.** The receipt of a queued batch does not link to its resolution, since a node has no index for that. It names `meridel lookup`.

**Cost.** None.

**Tests.** `testMembersWithoutNodes`, `testRestrictions`, `testQueue`, `testEntries` and `testTruthfulness` each fail with the earlier console. Only each one's first new assertion was seen to fail.
