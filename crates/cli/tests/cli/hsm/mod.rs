//! Keys in SoftHSM, and governance keys under a passphrase.

mod consortium;
mod failover;
mod faults;
mod founding;
mod options;
mod payments;
mod rehearsal;
mod stops;
mod token_damage;
