# A Python call hung for good in an outage

**Found by** a model tester of the clients: 5 of 12 programs hung within 170 s on a busy host, and every one whose signal handler outlasted a wait.

**Cause.** In CPython 3.11 and 3.12, `SimpleQueue.get` computes its timeout again after an interruption, and takes a negative one for "forever". Between two attempts, no thread puts an item.

**Fix.** `queue.Queue`, which tests the remaining time. A least timeout would not help, since a handler outlasts any.

**Cost.** None measured.

**Test.** `test_a_call_times_out_although_a_signal_handler_outlasts_its_wait` fails without the fix.
