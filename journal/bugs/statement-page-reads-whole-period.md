# Each page of a statement read its whole period

**Found by** a model tester: 20 pages of 100 entries took 5.5 s of processor time on a day with 500,000 entries, and 0.2 s on one with 10,000.

**Cause.** A page needs the number of the period's movements, and its own first one. The index could only count them one by one, and did so twice.

| Option | Result |
|---|---|
| A running count in each movement's record | Rejected: a new format. Every bank would build its index again, and the Python of 0.5.0 would find none. |
| Offsets in the gateway's memory | Rejected: each `meridel statement --page` would still read everything. |
| A sample of every 1,024th movement at the end of each segment | Chosen. Earlier releases ignore these records. Each names its segment, since their merges would copy it into another. |

**Fix.** A page reads the period's samples, at most 2,048 movements in each segment twice, and its own movements. Its bytes are unchanged.

**What is left.** A segment of an earlier release has no samples until it is merged, so its pages are as slow as before. Deleting the index cures that. A statement that is read from the nodes still reads its whole period.

**Tests.** `page_reads_no_distant_movement` fails without the fix. `pages_equal_those_of_a_scan_in_segments_and_in_memory` compares the bytes.
