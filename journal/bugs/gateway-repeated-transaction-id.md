# Rows with one transaction id cost quadratic time

The seventh file of 10,000 rows with one transaction id took 9.3 s of the journal's thread. Each row was compared with every known transfer of that id, and each of those cost two more searches.

A long list is now grouped by the fields that the table compares, and a row meets only the first of each group that can match. Claims outside those groups are dropped before their searches. The seventh file takes 0.7 s of processor time, the first 0.3 s. The keys of the id are still read, so the cost still grows by about 0.05 s with each such file in the last 90 days. Ending that needs an index by reference and date, and a conversion.

Test: `long_list_gives_the_match_of_a_comparison_with_each_transfer`.
