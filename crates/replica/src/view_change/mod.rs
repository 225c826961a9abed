//! The timers, complaints, timeouts and handovers that end a view.
//!
//! [`pacemaker::Pacemaker`] decides, and `routing` connects it to the replica.

mod backoff;
mod context;
mod delays;
mod handover;
mod lateness;
pub(crate) mod pacemaker;
mod padding;
mod routing;
mod silence;
pub(crate) mod timeouts;
mod timers;
