# Leads that nobody has reproduced or ruled out

- In a model tester's history check, two gateway payments that were held until a reset of time settled out of their accepted order. Their priorities were not compared.
- By reading, the withdrawal of a late pending file records no late refusal, so a library's copy may settle after a reset.
- With the HSM down, the retry of a late file that has already got 422 gets 202.
- Stale offers of staged batches made one node send about 25 useless requests a second for a term.
- Without lanes, an origin at 0.5 Mbit/s caused 7 to 10 view changes. The tester's proxy may have contributed.
