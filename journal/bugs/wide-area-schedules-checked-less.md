# Wide-area schedules were checked less than others

**Found by** a model reviewer of the tests. A campaign's runs on unequal sites kept the limit of progress of their longest route so far, even after it had shortened: 12.7 s at 80 ms, against 5 s. They had no overload check. And they replaced the ordinary schedule of 17% of the seeds.

**Fix.** The limit follows the longest current delay between started nodes. The overload check is the same as on equal sites. A seed runs its ordinary schedule after its wide-area one.

**Cost.** A campaign has 17% more runs.

**What it showed.** Of 5,006 runs on unequal sites, none missed the stricter limit of progress. Two of their 95 overload checks fail, and are a known issue. So is one of 60 wide-area loads, whose check is unchanged. Any change to the replica alters these seeds, so no test names them.

| Seed | Cluster | Result |
|---|---|---|
| 32019569 | 11 voters, one-way delays up to 80 ms, 10 Mbit/s | 13% of the allowed rate, expected 25%. No view changes, and the mean uplink carries 2.0 Mbit/s. |
| 32023160 | 4 voters, the same | 16%, falling from 117 to 38 batches a second, with 1.4 Mbit/s |
| 31005600 | 31 voters on two sites 156 ms apart, 1,000 batches/s | 838 batches/s after 27 view changes |

In the first, the routes became much longer 0.8 s before the overload, which ends before the leader has [recognized that](longer-route-throttles-lanes.md). Restoring the credit and the windows at that moment therefore changed nothing.
The second had [a slow leader](least-credit-on-idle-links.md), and is fixed.

**Tests.** `progress_timeout_follows_routes_that_become_shorter` and `a_wide_area_run_adds_to_the_ordinary_run_of_its_seed`.
