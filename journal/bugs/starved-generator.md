# The lab's busiest clients starved beside saturated nodes

**Found by** a model that compared releases: 31 voters on one machine committed 32,000 to 34,000 of 45,000 single payments a second with a p99 of 5.5 to 7.4 s, and 0.4.0 40,000 to 44,000 with 0.5 to 1.2 s.

**Symptom.** Only the bank with 45% of the load was slow, and its calls started seconds late. Its node answered in 260 ms on average. The nodes of both releases had about the same capacity.

**Cause.** The lab of 0.4.0 ran all calls on 16 threads that share their work. Later each client got one thread, and a bank one client for each 13,000 batches/s, which assumes a whole core.
Among the threads of 31 saturated nodes, a client's ran for 16% of the time and waited for 70%. The late client then moved its load to another node, which handed most of it off.

With three of 18 cores reserved for the generator, 34,000 a second had a p99 of 333 and 1,393 ms, against 729 and 4,088 for 0.4.0. The labs were not crossed with the other release's nodes.

**Fix.** Beside local nodes, a bank gets a client for each 3,250 batches/s. The nodes also [spend less on each payment](../cost-of-a-payment.md).

`bench --rate 30000 --transfers-per-batch 1 --skew 1.5 --duration-s 8` on 32 Zen 3 cores, in alternating runs. The host withheld cores, as the rows show.

| | 0.4.0 | New |
|---|---|---|
| With the cheaper payments alone: thousands a second | 29.5, 29.7, 28.9 | 23.3, 22.5, 20.8 |
| The slowest second's p99 in ms; thousands refused | 395, 473, 3,096; 0, 0, 2 | 7,012, 7,077, 9,044; 46, 60, 60 |
| Withheld, in core-seconds | 2, 8, 46 | 18, 28, 60 |
| With more clients too: thousands a second | 29.5, 29.8, 29.4, 25.0 | 29.7, 29.5, 25.1, 25.8 |
| p99 in ms; thousands refused | 285, 146, 462, 3,244; 0, 0, 0, 15 | 310, 295, 2,122, 3,680; 0, 0, 12, 29 |
| Withheld | 8, 1, 20, 129 | 5, 14, 38, 84 |

**Not met:** p99 is above 0.4.0's in every pair. Two of the four pairs had more cores withheld from the new commit. The generator also takes 1.8 cores where 0.4.0's took 1.3.

**Test.** `clients_and_allowance_follow_the_rate_of_the_busiest_bank` has the counts. No test times the generator.
