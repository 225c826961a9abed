//! Both servers over real sockets. Each test plays the node's loop itself.

mod access;
mod certificates;
mod fixture;
mod http;
mod large_receipts;
mod large_responses;
mod limits;
mod queue;
mod retries;
mod stream;
