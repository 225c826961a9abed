//! Payment files in, status reports and statements out. See docs/payment-files.md.
//!
//! ```
//! use meridel_iso20022::{Directory, ParseOptions, parse_payment_file};
//!
//! let csv = b"creditor,currency,amount,reference\nB002ZZT0,EUR,1250.00,INV-1\n";
//! let options = ParseOptions { batch_id: Some("b-1".into()), date: Some("2027-01-08".parse()?), atomic: false };
//! let file = parse_payment_file(csv, &options, &Directory::without_ledger())?;
//! assert_eq!(file.transfers[0].amount, 125_000);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod amount;
mod camt053;
mod csv_amount;
mod csv_file;
mod csv_statement;
mod directory;
mod movement;
mod pacs_file;
mod payment_file;
mod rejection;
mod statement;
mod status_report;
mod text_decoding;
mod xml_reader;
mod xml_writer;

pub use amount::{format_amount, parse_amount};
pub use directory::{BankName, Directory};
pub use movement::*;
pub use payment_file::*;
pub use rejection::{Reason, Rejection};
pub use statement::*;
pub use status_report::*;
