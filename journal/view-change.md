# Complaints before timeouts, and pulling what is claimed

These choices were made on paper before the first run; the simulator's findings are in `simulation-bugs.md`.

## A timeout is binding, so a lone one is expensive

With a stable leader, a voter that signs a timeout alone stays out of the view for the rest of a 30 s term. A timeout
quick enough to replace a frozen leader in 300 ms expires now and then on a merely busy machine, so voters would drop
out one by one until the view lost its quorum. Options:

1. Longer timeouts: misses the 300 ms target.
2. Let a voter resume after its timeout: unsafe (it is one of the mutants).
3. A first, unsigned round that binds nobody and expires. Chosen. It adds one one-way delay to a view change. A leader's
   own complaint needs no f + 1, so a planned handover does not wait for anyone's timer.

A complaint names the last view that its sender wants to skip. A run of dead leaders then costs one sync and one message
delay each, and no timer. A "recently failed" mark was dropped: a closed connection or an unanswered ping says the same
and heals by itself. The price is one timeout per rotation for a leader that answers pings and does not lead.

## Timeouts carry no certificates

Sending the highest certificate with each timeout costs n^2 certificates per view change, and is not enough: without a
sync before the prepare vote, the certified block itself may be missing. So a timeout only claims a rank. It counts once
the receiver holds a certificate and block of that rank, which it pulls with the one catch-up request. A liar's invented
rank is simply never counted. The same rule applies to a whole timeout certificate; otherwise one liar could put an invented
rank into a certificate, move everyone to the next view, and leave its leader nothing to extend.

Recovery answers work the same way, so one protocol serves gaps, lagging views, restarts and empty disks.

## Which work is overdue

Timing every waiting batch changes leaders whenever the cluster is overloaded. Timing only the first of each fair queue
lets a slow leader serve one batch per timeout. So a batch is timed from its arrival, and a queue's timer restarts
only when a block of at least 64 kB served it. A leader could pad its blocks to that size, so [flow control](flow-control.md#telling-a-backlog-from-censorship)
has replaced this rule.

## Blocks are logged when certified

Logging each proposal on arrival would let a lying leader fill the log, and replay would have to repeat every eviction.
A block is logged together with the first certificate on it or on a descendant. The one sync before the commit vote covers both.
