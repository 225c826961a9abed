# The client API beside the replica

## Problem

The stream carries up to 50,000 requests a second for a cluster, and runs on the thread that votes. Members' clients
may be hostile, and strangers can reach the port. No client may delay votes, exhaust memory or starve another bank.

## Choices

| Question | Chosen | Rejected, on reasoning and without a measurement |
|---|---|---|
| Request handling | One task and one response channel for each stream; deadlines in call order behind one timer | A task, a oneshot and a timer for each request |
| HTTP | Its own thread | The replica's thread: a JSON receipt for 10,000 transfers takes 6 ms to serve |
| Memory | A client may hold as much as is still free, so k greedy clients leave 1/(k + 1) | Fixed shares: 192 MiB over 1,024 connections is less than one large batch. One total: four streams could fill it. |
| History requests | Four at a time for each stream, 1 MiB reserved for each, the rest queued | Counting request bytes only: 25 bytes ask for 256 KiB. Refusing the rest: that breaks honest pipelining. |
| Fairness | 128 frames a turn, and the node's channel grants its slots in arrival order | |
| OpenAPI | A YAML file, checked against real nodes and against each enum's binary tags | Derived schemas: they would add a dependency to the crate that verifies receipts |

## Measurements

On a shared 32-core machine with a load average near 45, so only the proportions count.

`cargo test --release -p meridel-api --test servers -- --ignored --nocapture` puts the client, the stream and an instant
node on one thread. A 10-transfer submission and its receipt cost 24 us one at a time, and 4.8 us with 100 in flight.
At 50,000 requests a second over 31 nodes, that is 1 to 4% of each node's thread, so it was not tuned further.

Four voters, median of nine, in ms (`cargo test --release -p meridel-gateway --test processes -- --ignored`):

| Transfers | Stream submit | HTTP submit | HTTP receipt |
|---|---|---|---|
| 10 | 5.8 (2.5 to 13.6) | 3.1 | 0.3 |
| 10,000 | 13.6 | 20.1 | 6.2 |

## Found by rereading the first version

- Only the TLS handshake ran off the replica's thread. A refused client could then make that thread decrypt up to
  128 MiB while the server waited to close without a reset. The whole handshake and its refusal moved.
- `/healthz` needs no credentials, and each request woke the replica. Probes now share one call every 100 ms.

## Open

- Many addresses together can occupy all 1,024 connections without credentials. A firewall has to stop that.
- The memory quota is per IP address, not per member, and the rate of history requests is not limited.
