//! The responses to client requests: receipts, reads and the status.

pub(crate) mod latency;
pub(crate) mod reads;
pub(crate) mod requests;
pub(crate) mod status;
