# Busy processors reduced a large lane to 1 KiB in each round trip

**Found by** a model tester of the replica: with lanes, BLS keys and 4 voters, receipts took 10 to over 45 s after an overload. Campaign seeds 155218 and 201203 at 7b5972a show the same, on links of 10 Gbit/s.

**Cause.** The send window shrinks while packets take 10 ms longer than the quickest one. Busy processors cause that without any queue, and so does a longer route.
The small lanes of a small cluster had a larger least window, but the large ones fell to 1 KiB, which was 20 kB/s in seed 155218.

**Fix.** Both classes have 30 KiB, divided by the number of voters, and at least 1 KiB. Nothing changes from 30 voters on.

I ran the tester's overload once on each build, with all its processes and six busy loops on two cores. Before, three banks' batches of 400 transfers had no receipt in 45 s. After, all had one within 13 to 24 s
in four rounds, which still exceeds that tester's limit of 10 s. On three cores without the loops, the earlier build took 1 to 6 s.

**Cost.** In a small cluster, large batches yield less of a very slow link to small ones.

**Test.** `a_lasting_delay_leaves_each_lane_of_four_voters_a_window_of_several_packets`, which failed without the fix.

## Saturated processors

A model tester of histories saw batches of 48 kB take 19 to 43 s while small ones committed, once, on a machine with a load average of 115 and two of seven voters cut off.
The simulator shows such waits with BLS and a sixteenth of the processor speed, with or without cut-off voters: each large lane stays at its least window and sends about 12 kB/s.
With a quarter of the speed or more, the longest wait in about 110 runs with two voters cut off was 2.9 s.

**Failed.** Sending the whole least window in one packet left waits of 19 s. A status cannot tell a busy recipient from a queue on the link.

**Fix.** A node measures how late its own ticks are, and takes its peers to be as busy. The send windows subtract eight times that from the delay; four times left waits of over 7 s, against 4.9. With idle processors it is 0, so slow links are unchanged.
In `saturated_processors_do_not_slow_large_batches_on_idle_links`, 31 of 40 batches lacked a receipt before, and none does now. By reading, an idle owner among saturated peers would still take their delay for a queue.
That does not occur: 240 kB/s of its batches waited 0.3 to 4.5 s, against 1.0 to 2.8 s for a saturated owner (`an_idle_owner_among_saturated_peers_gets_its_large_batches_ordered`).

Another model tester saw a stall of 49 s with two voters cut off, after a third had sent extreme values. That was [another fault](former-liar.md).
A third repeated both on real processes, the first with pauses of 120 ms and a backlog.
