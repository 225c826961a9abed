//! Both servers over real sockets. Each test plays the node's loop itself.

mod access;
mod certificates;
mod derived_uetrs;
mod fixture;
mod http;
mod limits;
mod stream;
