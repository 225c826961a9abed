# Not reproduced: batches of 48 kB waited up to 43 s with lanes

**Seen** once by a model tester's history check at dcb8d30, and not in 27 more tries. Two of seven voters were cut off, and the machine had over three runnable threads for each core. Small batches committed throughout.
Three banks' batches of 48 kB took 19, 25 and 43 s, the last at a member without a vote. One node had throttled a peer at some time.

The nodes' view timeouts were 0.75 to 0.9 s, against 0.15 s on an idle machine. I simulated those members and faults, with pauses that give a timeout of 0.75 s, on three seeds and two link rates.
Such batches then took up to 9 s and small ones 2.2 s, and no peer was throttled. Without the pauses they took at most 0.3 s.

A large lane takes scheduling delays for a queue and keeps its [least window](bug-large-window-collapse.md), which may explain a part of the wait. The cause of the rest is unknown, and no test shows it.
