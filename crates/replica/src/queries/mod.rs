//! The responses to client requests: receipts, reads and the status.

mod history;
pub(crate) mod latency;
pub(crate) mod reads;
pub(crate) mod requests;
mod routing;
mod status;
#[cfg(test)]
mod tests;
