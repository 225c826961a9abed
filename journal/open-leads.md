# Leads that nobody has reproduced or ruled out

Model testers and a model reviewer noted these, by reading unless stated. None has a test.

## Staged batches, without lanes

- The test of silent relays passed at 07a760c and fails since. It has not been bisected, or compared with 0.3.0 over several seeds.

## Nodes and governance

- The console counts a voter with a wrong clock.
