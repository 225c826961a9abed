# The cost of the fixes in 0.6.0

Release 0.5.0 (b45ff0d8) and the new commit ran alternately on an otherwise idle machine with 32 cores. The gateway's figures are those of `benchmarks/gateway`.
The peak is that of 31 voters on that one machine.

## Commit 33f1a37d, three runs

The host was noisy during two of the new commit's runs.

| Figure | 0.5.0 | New |
|---|---|---|
| `rate`, payments/s | 10,035; 10,010; 10,131 | 9,979; 9,932; 9,922 |
| `overload`, payments/s | 12,905; 14,776; 11,465 | 12,976; 10,659; 13,862 |
| `csv-overload`, files/s | 89; 111; 87 | 60; 68; 56 |
| Peak, p50 in ms | 14.8; 18.3; 11.3 | 14.4; 32.4; 33.9 |
| Peak, p99 in ms | 34.6; 40.5; 54.7 | 37.6; 74.6; 67.5 |

## Commit 8de5dafb, four runs

| Figure | 0.5.0 | New |
|---|---|---|
| `csv`, files/s | 96 to 97 | 96 to 99 |
| `csv-overload`, files/s | 116; 91; 100; 96 | 108; 74; 100; 94 |
| `csv-overload`, longest wait in ms | 6,193 to 6,742 | 7,012 to 7,918 |
| Peak, p50 in ms | 9.4 to 10.9 | 9.6 to 10.3 |
| Peak, p99 in ms | 33.8; 19.3; 22.8; 19.1 | 58.2; 35.4; 32.8; 36.7 |

**The p99 at peak is worse in every pair, and so is the longest wait under a CSV overload.** The former was [the first pings](bugs/first-pings-slow-the-first-second.md), and the latter [is now half of 0.5.0's](gateway-endurance.md#large-files). A profile showed the same processor time in the journal's thread for both versions.

Both are fixed since: the [first pings](bugs/first-pings-slow-the-first-second.md), and the [scan's syncs](gateway-endurance.md).

## Commit 090d33a5 against 2109b320, three runs

It has the rules against floods of handoffs and padding leaders, the block budgets on slow links, and the stricter allowance after an outage. All runs are `meridel-lab bench` on emulated sites.

| Figure | 2109b320 | New |
|---|---|---|
| Peak on five sites, p99 in ms | 93; 107; 110 | 107; 99; 100 |
| The same on 10 Mbit/s, batches/s | 1,059; 1,052; 1,045 | 1,060; 1,085; 1,099 |
| 90,000 single payments a second on 7 voters with `--skew 1.5`, p99 in ms | 166; 163; 168 | 172; 166; 159 |
| Two of four voters paused for 4 s at 75,000 a second: the longest wait in ms | 6,414; 5,362; 5,620 | 5,591; 5,497; 5,267 |
| The refusals there | 76,656; 27,842; 22,582 | 27,703; 29,208; 27,335 |

Both have far more refusals than the 10 to 2,478 that [the allowance](recovery-after-outages.md) first gave. That is not traced; the [refusals on streams](bugs/backlog-in-sockets.md) came in between.

## Commit 246aa4ee, three runs of 8 s

The host withheld processors in the first and third run of 0.5.0, and in the third of the new commit.

| Figure | 0.5.0 | New |
|---|---|---|
| `rate`, payments/s; p99 in ms | 10,024, 10,019, 10,100; 323, 214, 327 | 9,979, 9,987, 10,074; 162, 284, 419 |
| `overload`, payments/s | 10,890; 13,978; 11,203 | 16,243; 13,645; 12,225 |
| `csv-overload`, files/s | 59; 64; 57 | 142; 128; 81 |
| Peak on five sites, p99 in ms | 115; 89; 105 | 97; 98; 95 |
