# Leads that nobody has reproduced or ruled out

- The test `saturated_links` [failed once](bug-saturated-links-test.md) on an overloaded machine, for an unknown reason.
- With lanes, BLS keys and 4 voters, receipts took 10 to over 45 s after an overload in three runs. The machine was busy, and a later pair of runs passed.
- With lanes, 31 voters and 10 Mbit/s, four large files took about 100 s and 92 views, against 41 s of link time. The machine was busy.
