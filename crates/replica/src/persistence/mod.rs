//! The write-ahead log, and the interface of the store.

pub(crate) mod encoded_entries;
pub(crate) mod log;
pub(crate) mod store;
