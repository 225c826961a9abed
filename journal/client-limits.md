# What one client can take of a node

Figures are from a shared 32-core machine with a load average of 17 to 30, one run each, so they show magnitudes.

## The problem

The API's limits counted what a client sent, by IP address. Four things went uncounted, and each could stop a node or its votes.

| Uncounted | What happened | Now |
|---|---|---|
| The size of an answer | 3 MB of reads with the member list waited for one block, which built all answers at once: 1,054 MiB with 10 voters | A request reserves an estimate of its answer: 171 MiB |
| Descriptors | 1,010 idle streams were within `max_connections`, and left the store no descriptor under a limit of 1,024 | `max_connections` follows the limit on open files |
| Work whose client has gone | The gateway's parser permit was dropped with the request, and the parser ran on | The blocking task owns the permit |
| The voting thread and the uplink | See below | A budget for each member |

An address is also the wrong unit. A member can have many, and all members behind one proxy have the same. Limits now follow the
access key as soon as the handshake shows it. The rule that a client may hold only as much as is still free looked fair, but seven
members that fill their quotas one after another leave 1/128 of the pool, so other members also got a fixed limit.

## The budget

One member, then three, each with four streams, against a node of a 4-voter cluster. Cells are the load of the voting thread and the
Mbit/s of answers. The flood came from one Python process, which limited the "before" figures of the small requests. "After" is the dev profile.

| Request | Before, 1 member | After | Before, 3 members | After |
|---|---|---|---|---|
| History pages | 98%, 1,441 | 4%, 20 | 98%, 1,780 | 8%, 41 |
| Receipts | 55%, 374 | 12%, 5 | 22%, 138 | 20%, 11 |
| Reads with members | 67%, 1,594 | 8%, 20 | 21%, 459 | 14%, 39 |

| Option | Verdict |
|---|---|
| A request rate for each kind | A page costs a hundred times a read, and depends on the disk. Every kind needs a number, and each is wrong somewhere. |
| Serve storage queries on another thread | Frees the voting thread, but not the uplink, and needs a store that two threads can read |
| Refuse beyond the budget | An audit or a statement through another bank's node would fail instead of taking longer |
| **Charge measured time and written bytes, and wait** | Chosen |

The node measures the time of each request that it handles. Signature checks run later and in bulk, so those are estimates, with a
penalty for a forged batch, which makes its whole chunk fall back to single checks. Bytes are paced at the socket, which covers both
listeners, errors and the public files with one mechanism. Storage queries tolerate less debt than submissions, so that a bank that has
failed over can page through the history and still pay. A fixed rate for each member would multiply by f, so the busy members share one total.

The defaults are a trade-off. The busiest bank at peak needs about 6 Mbit/s of receipts from the node that it fails over to, and its
gateway 9 Mbit/s of history, so one member gets 20. All together get 40, which is a lot for a link of 100 Mbit/s and too much for one of 10.
The node does not know its link's rate, so the operator of a slow link must lower it.

## Connections that give way

Refusing the newest connection rewards whoever came first, and a connection that a proxy dropped silently would hold its slot for
good. So the largest client gives one up. Counting clients by address failed on paper: a flood from many addresses has one connection
each, and the largest client is then an honest bank. All clients without credentials therefore compete as one.

## Silent connections and stuck logs

TCP keepalive and `TCP_USER_TIMEOUT` cannot see a proxy that acknowledges bytes and discards them, so the client uses its own ping. It
counts its own wake-ups rather than the clock, so that a paused process does not close every connection when it resumes.

Logging wrote to standard error on the voting thread. Making the descriptor non-blocking would change it for every process that shares
the pipe. `tracing-appender` bounds its queue in lines rather than bytes, and covers neither a panic message nor the final error, either
of which would keep a failed node alive on a full pipe. Its guard reports no result, and prints to standard output if the queue is full. So a small writer queues 1 MiB for a thread of its own, takes over the panic
message, and points standard error at /dev/null if its last lines are not read within a second.
