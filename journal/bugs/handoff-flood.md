# A flood of valid handoffs fills the correct voters' links

**Open.** The search for strategies found it. Faulty members hand valid batches to every voter, whatever its grant, and each carrier copies them to all.
`known_issue_a_flood_of_valid_handoffs_fills_the_links_of_correct_carriers` shows it.

**Cause.** Exceeding an allowance costs the sender nothing, and each batch that commits raises it, up to 512 KiB at every carrier.

**Attempt.** A handoff beyond the allowance lowered it by its size, down to a floor.

| 13 simulated voters on 30 Mbit/s, 600 batches/s for 3 s, one seed | Committed | p99, ms |
|---|---|---|
| No flood | all | 95 |
| The present rule | 89% | 1,236 |
| A floor of 3 KiB | 98% | 569 |
| A floor of -24 KiB or -256 KiB | all | 497 |

With a negative floor, p99 was 100 ms again from the third second on. The first second stayed slow, probably because each flooder spends its initial allowance at every carrier at once.

**Why it was not kept.** With a floor of -6 KiB, two scenarios failed:

- `retries_through_other_nodes_do_not_keep_an_observer_out_of_the_lanes`: a correct observer waited over 3 s. By reading, an origin assumes the least grant when a status is old, so it also exceeds an allowance that its clients' copies have used up.
- `all_observers_together_get_one_share_of_a_lane`: its senders ignore their grants, and got nothing.

**Next step.** Charge only an excess beside other open handoffs of the sender, and drive the second test with senders that keep to their grants. Such a flooder also needs a limit on each carrier's total for other senders.
