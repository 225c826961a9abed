# Large downloads

A member without a node reads over its own link, from nodes that give all such members 5 MB/s. Two bugs showed that the client treated a
download like a lost request: [hedged pages](bugs/hedged-downloads-never-finish.md) and [the member list](bugs/epoch-change-downloads-member-list.md).
Only the chosen designs were built and measured, on a loaded machine. The others were rejected by reasoning.

## Hedging a response that is arriving

A client cannot tell a slow link from a node that sends slowly, except by asking another node.

| Option | Result |
|---|---|
| Hedge as for any call | 6 times the page's bytes with 7 nodes. With 31 on 2 Mbit/s, no end within 30 s. |
| No hedge above a least rate | A liar at that rate holds the call until its timeout. |
| No hedge if the download will end before the timeout | A liar ends just before it, with garbage. |
| Always two copies | Twice the time, and two liars hold both. |
| Keep the copy with the least remaining time | One retransmission timeout makes the leading copy look slow, and its bytes are lost. |
| **Ask another node every 8 delays, and end a copy once another has less left and at least half its rate** | 9 s on that link, against 8 s with one node listed |

The copy closest to its end is never ended. If it is slow, it costs no bandwidth, and ends no other. The schedule that asks f + 1 nodes
within the timeout is unchanged. A liar that keeps up half the rate of a correct node can still delay a call by a few transfer times.

A node may end other copies in only one attempt of a call, or [a liar ends every correct one](bugs/short-responses-end-every-download.md).

The stream has no way to stop a frame, so the client closes a connection whose large frame no call awaits.
Extending the timeout of a call that makes progress was rejected: during a halt, one liar could hold any call for 17 minutes. Instead a page of the
history stays on its connection for the next call. Python [does the same](bugs/python-download-restarts.md), and both clients treat [large requests](bugs/hedges-share-slow-link.md) alike.

## The member list

| Option | Result |
|---|---|
| Each client downloads it in each epoch | 19 to over 30 s for 16 gateways and 5 MB |
| One download for each process | Still 80 MB in each epoch, or 4 s from four nodes |
| A Merkle tree of the members, with proofs of single records | Needs new rules, and a gateway resolves aliases over the whole list. |
| **Apply the closing entries, and compare with the certified hash** | 0.2 to 0.3 s |

A change of a member closes the epoch, and no batch follows it. So the client reads backwards from the end of the epoch, in doubling steps, until the hash matches, or it
finds a batch or an earlier block. It gives up once it has read as many bytes as the list has.
