# A longer route throttled every lane for minutes

**Found by** a model tester, in 0.5.0. When the one-way delay rose from 10 to 60 ms on open connections, 400 of 1,500 batches/s committed for 100 s.
31 voters fell from 2,000 to 181 when their round trip rose from 30 to 150 ms.

**Cause.** A path's least delay rises by only 0.5 ms a second, and the rest counted as a queue. Every window stayed at its minimum, although that did not lower the delay.

**Fix.** `data_path/drain.rs` takes the median delay for a route once it has stayed within 2 ms for two seconds, in which no full window has held it near its target.
A queue cannot do that: a window that yields shrinks by half or more in that time, and the queue follows. The node then subtracts the delay on every path, and drops its older pings.
Lanes, uploads, the bulk pace and staged downloads all report when they hold a queue, so the rule also works without lanes, and for a rise below the lanes' own target. An upload has the same rule for its one path.
A median needs most voters, so liars cannot cause a reset.

| Option | Result |
|---|---|
| A faster drift, or a minimum over a sliding window | Not built: a standing queue becomes the baseline, and then grows. |
| Reset after 40 steps of the small lane's window above its target | A model's prototype. It passed the tester's case, but not for bulk or a smaller rise, and by reading it also resets while a real queue drains slowly. |
| Reset the queue that a node reports to its peers | Not built: an idle node would hide the queue that a busy one holds. The subtracted part stays local. |
| Omit staged downloads from the holders | `concurrent_downloads_do_not_overflow_a_link_of_2_mbit_s` failed. |

**Cost.** The rate still dips after the rise: for 5 s with 31 simulated voters at peak. Another application's constant queue on the link counts as a route, so the lanes no longer yield to it for minutes.
A rise below the target of a lane that is full still waits for the drift.

A real queue can be mistaken for a route. In four simulated overloads of 60 s on 2 to 5 Mbit/s, with one seed each, that happened 0 to 24 times, most often with slow downlinks alone.
No queue grew more than in 0.5.0: p50 ended at 0.8 to 1.2 s, against 0.7 to 1.2. The receipts were 87%, 98%, 100% and 104% of those of 0.5.0.

**Tests.** `lanes_carry_their_load_after_the_routes_have_become_longer` failed without the fix, with 365 of 1,500 batches/s. `only_a_constant_delay_that_no_window_holds_is_a_longer_route` has the
delays that must not count. The drill `longer-route` runs on real nodes; it was not run without the fix.
