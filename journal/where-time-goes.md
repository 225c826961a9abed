# Where the time goes on 31 machines

## Question 1

On 31 machines of 8 cores at five sites, 0.4.0 has a p99 of 727 ms at 20,000 batches/s and ends at 34,400, while a node uses under 1.5 cores. Four voters on one machine carry twice that. Which stage waits, for what, and on which machines?

One machine of 32 cores cannot answer this. With builds beside them, its 31 nodes had a p50 of 188 to 217 ms at 2,000 batches/s, and collapsed at 10,000: they share the cores and one disk, and their packets cross no network. The question concerns the differences between machines, so it needs all 31, at the size of the target.
