//! Keys in SoftHSM, and governance keys under a passphrase.

mod consortium;
mod failover;
mod faults;
mod options;
mod payments;
mod rehearsal;
