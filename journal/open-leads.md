# Leads that nobody has reproduced or ruled out

Model testers and a model reviewer noted these, by reading unless stated. None has a test.

## Staged batches, without lanes

- The test of silent relays passed at 07a760c and fails since. It has not been bisected, or compared with 0.3.0 over several seeds.

## Nodes and governance

- The console counts a voter with a wrong clock.

## Gateway and clients

- A held payment that 0.3.0 misread keeps that reading, because the journal has no original bytes.
- The long randomized payment test once reported a DU03 without a cause, on seed 3. A probable cause was fixed, and seeds 3 to 5 then passed once.
