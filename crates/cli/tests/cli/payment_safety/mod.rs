//! No payment settles twice, and no answer contradicts the ledger: under random faults, and across an
//! upgrade. These tests use only the public interfaces, so they also run against another `meridel`.

mod bank;
mod checker;
mod conversion_faults;
mod identity;
mod journal_damage;
mod known_issues;
mod message;
mod payment_files;
mod randomized;
mod shared_journal;
mod similar;
mod upgrade;
