# A flood of valid handoffs filled the correct voters' links

**Found by** the search for strategies. Faulty members hand valid batches to every voter, whatever its grant, and each carrier copies them to all.

**Cause.** Exceeding an allowance cost the sender nothing, and each batch that commits raised it, up to 512 KiB at every carrier.

**Fix.** A handoff beyond a positive allowance *suspends* its sender at that carrier, in that size class. It loses what it has earned, and has no capacity until it has sent nothing for 200 ms.
A correct sender keeps to the grant of 0 for as long, so a carrier's restart costs it one such pause. A sender whose allowance is used up by copies is not suspended, because all assume the least grant without a recent status.

| Simulated, one seed each; p99 in ms, and the share that commits in time | Before | After |
|---|---|---|
| `handoff-flood`, 31 voters on 100 Mbit/s at peak, 4 s (fault-free: 99) | 1,234; 96% | 285; 99% |
| The same, the worst bank | 2,903 | 317 |
| `small-handoff-flood`, the same: the whole run, and the median second | 489 and 129 | 434 and 89 |
| `handoff-flood`, 13 voters on 30 Mbit/s, 600 batches/s, no flooder leads (fault-free: 96) | 386, 983 and 662 on three seeds | 168 on the first; all within three times 96 |
| The same, with the kept placement, in which a flooder leads | 1,236; 89% | 438; all, and 99 in the third second |

The rows with 31 voters ran before the exception for a used-up allowance had its final form.

**Cost.** Real processes on five emulated sites ran three times in turn, before and after. With 13 voters on 100 Mbit/s and 6,000 batches/s, 92% from one bank, p99 was 321, 280 and 298 ms before, and 345, 302 and 321 after: 8% more in each pair, which was not traced.
With 31 voters that saturate 32 cores, 92, 145 and 147 thousand batches got receipts before, and 131, 145 and 133 after. With 13 simulated voters, no small handoff of a correct bank exceeded its allowance: on 10 to 1,000 Mbit/s, under overload, and with 92% of the load from one bank. [Large ones did](large-handoffs-dropped.md), which was a bug of its own.

| Other option | Result |
|---|---|
| An excess lowers the allowance by its size, down to a floor of 3 KiB, or of -24 or -256 KiB | 569, 497 and 497 ms in the last row. A negative allowance needs up to two minutes to recover, and kept a correct observer out for over 3 s. |
| A suspension of 1 s | The same run as with 200 ms |
| Charging a copy once another lane's has committed, before a block skips it | No gain: 1,314 ms in the last row without the suspension, and the same runs with it |

**A wrong guess.** The slow first second of the last row was put down to the initial allowances. Its cause is the first leader, whose own flood fills its uplink until a handover replaces it.
`known_issue_a_leader_that_floods_handoffs_is_slow_until_it_is_replaced` keeps the old test's condition for that run, with a bound of 1 s.

**Remaining.** A flooder that keeps to its grants is not suspended. It looks like a correct bank with too much load, and gets a voter's turn at each carrier: at most what the "Before" column shows.
The guarantees promise only an equal share of a full link.

**Tests.** `a_flood_of_valid_handoffs_does_not_fill_the_links_of_correct_carriers` fails on all three seeds without the fix. `a_sender_beyond_its_allowance_has_no_capacity_until_it_pauses` and `a_sender_without_an_allowance_is_not_suspended_for_assuming_the_least_grant` have the rule.
The senders of `all_observers_together_get_one_share_of_a_lane` ignored their allowances, and would now get nothing. They keep to them, with the same limits on the shares. In `observers_that_ignore_their_grants_get_no_larger_share_of_a_lane` the observers send the old load.
