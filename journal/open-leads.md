# Leads that nobody has reproduced or ruled out

Model testers and a model reviewer noted these, by reading unless stated. None has a test.

## Nodes and governance

- The console counts a voter with a wrong clock.
