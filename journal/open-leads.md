# Leads that nobody has reproduced or ruled out

- In a model tester's history check, two gateway payments that were held until a reset of time settled out of their accepted order. Their priorities were not compared.
- By reading, the withdrawal of a late pending file records no late refusal, so a library's copy may settle after a reset.
- With the HSM down, the retry of a late file that has already got 422 gets 202.
