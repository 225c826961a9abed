//! The interface of the store, and the owner of each kind of access to it.

pub(crate) mod certified_history;
pub(crate) mod encoded_entries;
pub(crate) mod history;
pub(crate) mod log;
mod log_replay;
pub(crate) mod records;
mod routing;
pub(crate) mod storage;
pub(crate) mod store;
pub(crate) mod table;
pub(crate) mod table_restore;
#[cfg(test)]
pub(crate) mod tests;
