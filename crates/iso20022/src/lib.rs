//! Payment files in, status reports and statements out. See docs/payment-files.md.
//!
//! ```
//! use meridel_iso20022::{Directory, ParseOptions, parse_payment_file};
//!
//! let csv = b"creditor,currency,amount,reference\nB002ZZT0,EUR,1250.00,INV-1\n";
//! let (batch_id, date) = (Some("b-1".into()), Some("2027-01-08".parse()?));
//! let options = ParseOptions { batch_id, date, ..ParseOptions::default() };
//! let file = parse_payment_file(csv, &options, &Directory::without_ledger())?;
//! assert_eq!(file.transfers[0].amount, 125_000);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod amount;
mod camt053;
mod camt054;
mod csv_amount;
mod csv_columns;
mod csv_file;
mod csv_merging;
mod csv_rows;
mod csv_statement;
mod directory;
mod element_rules;
mod envelope;
mod movement;
mod pacs_elements;
mod pacs_file;
mod pacs_times;
mod payment_file;
mod rejection;
mod settlement_window;
mod statement;
mod status_report;
mod text_decoding;
mod time_zone;
mod xml_reader;
mod xml_writer;
mod zone_readings;

pub use amount::{format_amount, parse_amount, parse_typed_amount};
pub use camt054::format_notification;
pub use directory::{BankName, Directory};
pub use movement::*;
pub use payment_file::*;
pub use rejection::{Reason, Rejection};
pub use settlement_window::SettlementWindow;
pub use statement::*;
pub use status_report::*;
pub use text_decoding::{TextEncoding, decode_text, needs_encoding_option};
pub use time_zone::BusinessTimeZone;
pub use zone_readings::ZoneReadings;
