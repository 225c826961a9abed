# The console lost the focus, kept an error, and hid a stopped voter

**Found by** a model tester, by keyboard and on a phone.

| Fault | Cause | Fix |
|---|---|---|
| A new motion took the focus from a member's history | The list is updated by index, so the focused button was replaced | `setChildren` moves the focus to the button with the same action and value |
| "Show more" left the focus off the screen, or removed it | The button moves down by 200 rows | The first new row takes the focus |
| "The node could not check the token" stayed | Nothing cleared it | The node's next answer does |
| A stopped peer was named 1,755 px down | Only a lost margin had a banner | A line above the figures. Sorting the members would move them under a finger, and they start below the first screen |
| A late refusal showed a hashed id, the day of its entry and an empty table | It was rendered as a batch | Its kind, the dates that it stops, and the id of a withdrawal. The entry of a late refusal has no id, so the page cannot name that payment |

**Tests.** `testInteraction` and `testCancellations`.
