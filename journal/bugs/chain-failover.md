# A gateway stopped paying while its own node was cut off

**Found by** a model tester of recorded histories. At 20 payments a second, 356 of 400 were pending at the end, and 353 a minute later.

**Cause.** The gateway chains up to 1,024 batches by `predecessor`, and each call failed over by itself. The node still answered
pings, so only four batches at a time could go to other nodes, and the permits went to arbitrary successors. Other nodes can only hold
those, so no answer ever grew the window. On slow links the same copies added to the collapse of a backlog.

**Fix.** The calls of one client publish where they wait (`chain_table.rs`). While its predecessor is in flight, a batch has no hedge
timer. It goes to its entry node, and otherwise only to a node that holds the predecessor: freely if no responsive node holds it, and
with a permit once that node has answered a hedge. So permits are granted in the order of the chain. The head is exempt from the window,
since its successors may hold every permit. A batch that becomes the head asks the node that answered its predecessor at once.

**Rejected, by reasoning.** Following every hedge of the head copies the whole backlog to each node during an outage. Sending new
batches straight to the other node never returns to the own node under steady load. Linking only to calls that started earlier misses
the gateway's tasks, which start slightly out of order.

**Result.** In the same run, 27 were pending at the end of the stream, and all settled.

**Cost.** A table entry for each batch in flight. A refused successor waits for its predecessor before it asks again. Batches that name
each other in a cycle can end with the timeout instead of `predecessor_missing`. Python's calls block, and it has no such table.

**Tests.** `chain_passes_a_faulty_entry_node_in_its_order` (a cut-off, dead or frozen node) and `only_the_head_of_a_stalled_chain_is_copied` failed before the fix.
