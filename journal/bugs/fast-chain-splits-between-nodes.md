# A gateway under load stalled for two seconds at a time

**Found by** a model, in the trace of [a long run](../gateway-endurance.md): six times in 4 million payments, some got `predecessor_missing`. The two stalls that were read second by second each had two seconds of 860 to 3,400 payments.

**Cause.** Under a backlog, a timed copy at another node can look much quicker than the own node (46 against 251 ms), so the client [moved its batches](../slow-entry-node.md). A substitute takes 2,500 a second, and the rest
stayed. The chain then alternated between two nodes, where each batch waits for a commit at the other. The move was undone within 0.1 s, and the whole chain was signed again after its backoff.

**Fix.** A comparison moves the batches from the own node only while the chained ones arrive at a rate that one substitute takes. A silent node is left as before.

**Cost.** A gateway stays at a slow node for as long as that settles over 2,500 payments a second.

**Test.** `a_chain_moves_only_while_one_substitute_can_take_all_of_it` fails without the fix.
