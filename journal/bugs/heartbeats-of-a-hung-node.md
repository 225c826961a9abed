# A hung node kept sending heartbeats

With the sockets on their own thread, a node whose ordering thread hung stayed connected to its peers. The network thread stopped only at 4 MiB of queued messages,
which a few peers never reach. No release had this.

It now also stops once a round of messages has waited for 1 s.

Test: `peers_disconnect_a_node_that_takes_no_messages_until_it_resumes` in `crates/network/src/tests/stage.rs`.
