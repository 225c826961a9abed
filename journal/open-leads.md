# Leads that nobody has reproduced or ruled out

- The test `saturated_links` [failed once](bug-saturated-links-test.md) on an overloaded machine, for an unknown reason.
- A model tester saw a commit that closes an epoch stay unsynced while the new epoch lacked a quorum. No loss was shown.
