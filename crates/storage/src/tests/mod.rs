//! Tests on a simulated file system. `tests/` has those that need a real one.

mod archive;
mod backup;
mod concurrent_lookups;
mod crashes;
mod damage;
mod gaps;
mod harness;
mod model;
mod repair;
mod scrubber;
mod simulated_disk;
mod time_reset;
mod upgrade;
