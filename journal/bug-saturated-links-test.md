# Not explained: one failure of the test `saturated_links`

It failed once, on 32 shared cores at a load average of 160, and its output is lost. I ran its command on a few cores beside busy loops:

| Cores | Busy loops for each | Passed | The generator's longest lag |
|---|---|---|---|
| 4 | 4 | 10 of 10 | 24 ms in the run that I read |
| 2 | 12 | 16 of 16 | 0.9 s |
| 1 | 20 | 7 of 12 | 3.3 to 9.1 s in the failed runs |

In the failed runs the lab's own process got 0.07 of the 0.3 cores that it uses otherwise, and left operations unanswered that the nodes had committed. The three that I read had no view change.
That is four times the contention of the original failure, so it may have had another cause. The test is unchanged.
