# Leads that nobody has reproduced or ruled out

Model testers saw each on real processes, on a machine with a load average of 40 to 200. None broke a safety rule.

- With BLS signatures, receipts once took 36.8 s after an overload had ended. With 65 voters and liars, they took 12 to 27 s in one run.
- With 13 voters on 10 Mbit/s without lanes, and large batches from all banks, one run had about 10 s with almost no small receipts. Two more runs paused for at most 2.5 s.
- Nine voters on 5 Mbit/s, with one on 2 Mbit/s and one killed, had over 40 view changes in 60 s with files of 1.6 MB. All files settled.

A model tester of the operator's tools saw each of these once:

- `restore` exits 0 if the data directory was moved away under a running node, against the runbook. At the next start, only a peer's witness revealed that node's loss.
