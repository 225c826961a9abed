# A pause of 3 to 5 s delayed a staged batch by 13 s or more

**Found** by a model tester of the core, on real nodes without lanes. A correct leader lost its view too.

**Cause.** The source dropped a response after 3 s without credit, and told nobody. The requester waits in proportion to the bytes that have arrived, up to 40 s.

**Fix.** The source sends a refusal. The requester discards the part as an interrupted transfer, and asks again. **Cost:** that part is sent twice.

**Test.** `a_download_restarts_after_a_pause_has_outlasted_its_credit` fails without the refusal. Its first version paused only after the download had ended, and passed either way.
In one run of the tester's case, the receipts took 4.2 to 5.7 s.
