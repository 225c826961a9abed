# A cost for each packet in the simulator

**Problem.** The simulator charged a packet only its two system calls. Real machines spent 0.6 cores outside the node on 11,000 segments a second in each direction, mostly in their tunnels.
So it made a node that talks to many peers look cheap: it gave 147 / 180 ms for 151 voters with relays, where a packet-level model that was fitted to real machines gave 213 / 259. Designs for many voters differ mainly in their packets.

**Decision.** With `ClusterConfig::packet_cost`, each machine has one further core, which serves the packets of both directions in their order. One write of up to 60 kB is one packet.
It is off by default, so every existing schedule keeps its events. TCP's own acknowledgments are not simulated, so the cost of a packet includes theirs.

p50 / p99 in ms, at 2,000 batches/s without link limits, with 8 ns for each byte; one seed, 4 s (`load --mbit 0 --packet-us N`):

| Voters, sites | No cost | 27 us | 100 us | The model | Separate machines |
|---|---|---|---|---|---|
| 31, five | 74 / 82 | 76 / 85 | 84 / 98 | 87 / 105 | 78 / 95 and 83 / 131 |
| 151 with relays, five | 147 / 180 | 168 / 209 | 267 / 350 | 213 / 259 | |
| 151 with relays, one | | | 59 / 77 | 88 / 108 | 90 / 131 |

27 us is the measured 0.6 cores for 22,000 segments. It is too low here, because the simulated nodes exchange only 5,800 packets a second: those 0.6 cores are about 100 us for each of them, and that matches the real median at 31 voters.
At 151 voters the same value is slower than the model on five sites, whose tunnel can use both cores, and faster on one, where the model also has stalls and machines that differ twofold. **Compare designs at 100 us and without a cost;** trust a ranking that holds in both.

**Not modelled:** a tunnel that shares the node's only core, stalls of virtual processors, and the idle cost of each connection.
