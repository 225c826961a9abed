//! The timers, complaints, timeouts and handovers that end a view.

pub(crate) mod backoff;
pub(crate) mod commit_timer;
pub(crate) mod handover;
pub(crate) mod lateness;
pub(crate) mod overdue;
pub(crate) mod pacemaker;
pub(crate) mod timeouts;
