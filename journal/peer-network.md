# The peer network and the node's loop

All figures here come from a 32-core virtual machine that other builds kept at a load average of 40 to 80.
Shares of CPU and counts of system calls repeated between runs. Latencies did not, so none decided anything.

## Problem

31 nodes share 32 cores, and a leader writes each message to 30 peers. Every thread wake-up and system call per
message shows in the commit latency. The same code must hold 2,000 connections, survive members that lie or stop
reading, and reconnect within 100 ms of a restart and 1 s of a healed partition.

## Threads

| Option | Cost per message | Outcome |
|---|---|---|
| A task per connection, with channels to the replica | Two channel hops and a task switch | Not built |
| A private epoll set nested in Tokio's | A second `epoll_wait` per wake-up | Not built |
| One future owns all sockets; each socket's waker puts it on a ready queue | One `send`, one `recv` | Chosen |

`link_probe 30 5` under `strace -c` made 5,454 `sendto` and 6,074 `recvfrom` calls, handshakes included; 60 of the
reads found nothing. Tokio clears a socket's readiness after a short read, so no read is spent on `EAGAIN`.

Handshakes run on a second thread, because anyone who can reach the port can start one.

rustls 0.23 behaviour that the code relies on, read in its source:

- `read_tls` takes at most 4 KiB per call. Reading the socket through it would cost a system call per 4 KiB, so the
  node reads into one shared buffer and feeds rustls from that.
- The writer accepts 64 KiB of unsent records and then returns 0. That bounds the memory of a connection.
- Traffic keys are refreshed automatically at the cipher's limit. Replies to key updates do not queue up.
- A custom verifier has to check the handshake signature itself. A test presents the right certificate with the
  wrong secret key, on each side.
- A finished handshake can already hold decrypted frames, so the first read drains them before it touches the socket.

The `ring` provider is deprecated for its lack of a post-quantum key exchange. It stays for now; aws-lc-rs has one
and was not tried.

Tokio's timers round up to a millisecond. The loop uses a timerfd, and rearms it only for an earlier deadline:
78 `timerfd_settime` calls against 389 `epoll_wait` in one follower's trace, 0.2% of CPU.

## Who dials

If only the lower BIC dials, a restarted peer is found only by polling: 10 dials a second to every dead peer for a
100 ms target. A node with an outdated address for its peer is also stuck. So both sides dial.

Two dials can then race. Letting each side prefer one connection afterwards loses whatever was sent on the other,
and races are the normal case when a cluster starts. Instead the side with the lower BIC sends a verdict before any
message. It costs no round trip when the other side dials, and half of one otherwise. A refused dial makes the
arbiter write a heartbeat on the existing connection, which the peer's host resets if it has lost it.

With 31 processes of a debug build, the other 30 saw a SIGKILL within 9 ms. The restarted node had all 30 peers
77, 103 and 117 ms after it began to listen (three restarts). `link_probe 1000 4` connected a hub to 1,000 peers in
3 s, with both ends of every link in one process and 152 MB in all.

## Dead connections

TCP doubles its retransmission timeout, so after an outage of 10 s a connection can stay silent for nearly as long
again. Heartbeats fast enough for 1 s would cost a 1,000-voter node thousands of messages a second.
`TCP_USER_TIMEOUT` of 1.5 s does the job in the kernel for nothing, and also ends a connection whose peer stops
reading. Slow heartbeats remain for what TCP cannot see: a frozen process, or a proxy that acknowledges and forwards nothing.

The stalled reader and the frozen proxy are tested. The recovery time after real packet loss is not measured: this
machine's kernel has no `netem`. It follows from the retransmission schedule, on paper.

## Profile

`meridel-lab bench` at 2,000 batches/s, `perf record -g` over all 31 nodes, share of their CPU:

| Part | Share |
|---|---|
| Certificate verification | 20% |
| Batch signatures | 9% |
| Log writes (`pwrite`) | 9% |
| Allocator | 7% |
| `sendto`, `epoll_wait`, `recvfrom` | 6%, 5%, 2% |
| Borsh decoding of peer messages | 4% |
| rustls and AES-GCM | 2% |

**Transparent huge pages.** mimalloc asks for them by default. The first profile had 4.5% of all CPU in
`do_huge_pmd_anonymous_page`, where each fault zeroes 2 MiB. Alternating runs:

| Huge pages | Resident memory per node | Page faults, share of CPU |
|---|---|---|
| On | 76, 82 MB | 6.9%, 0.5% |
| Off | 32, 28 MB | 1.3%, 0.5% |

They are off. The effect on p99 was not measurable on this machine.

**Allocator.** Share of CPU in the allocator's own symbols, two alternating runs each: mimalloc 6.8 and 6.7%, glibc
9.9 and 9.6%, jemalloc 4.5 and 5.1% with 0.5 to 1% more in `madvise`. Symbols were matched by name, which may miss
some of jemalloc's, so the last difference is within the error. mimalloc stays.

## Bugs

- Reading the code: a faulty member could reconnect in a loop and fill the log, and one host with idle sockets could
  evict the handshakes of real peers. Connections are now rate limited per peer, and eviction is by source address.
- A test loop on two cores: 9 of 100 runs of the restart test lost a message. A trace showed the survivor finishing a
  handshake that the old process had left in flight, and reporting the peer as connected for one turn. Best-effort
  delivery allows that, and the link recovered, so the test now waits for a message from the new process. The trace
  also led to stopping the connector before closing the connections. After both changes, 0 of 200 runs failed.
- The same loop: the fairness test sent before the node's thread had adopted the second connection.
- Seven deliberate faults each failed a test: no read quantum, no key recheck after a handshake, no
  `TCP_USER_TIMEOUT`, no receive budget, no idle timeout, no heartbeat, no key pinning.
