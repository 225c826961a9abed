//! The queue and payment versus payment. Every block of every test is also checked by [`world::World`].

mod admission;
mod brute_force;
mod endings;
mod limits;
mod random_histories;
#[path = "../support/mod.rs"]
mod support;
mod trades;
mod world;
