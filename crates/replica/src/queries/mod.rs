//! The responses to client requests: receipts, reads and the status.

mod availability;
mod history;
pub(crate) mod latency;
pub(crate) mod reads;
pub(crate) mod requests;
mod routing;
pub(crate) mod status;
#[cfg(test)]
mod tests;
