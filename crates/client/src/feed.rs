//! One bank's debits and credits, and the lookup of a transfer by its UETR.
//!
//! Both read the whole history of their range and filter it locally, up to a ledger size from a
//! fresh read. So a lying node can omit nothing.

use meridel_types::{
    BankId, BatchResult, Currency, Date, Decision, Entry, EntryBody, Hash, MotionAction, Outcome, Receipt,
    Uetr,
};
use serde::Serialize;

use crate::{Client, ClientError, HistoryReader, VerifiedRead};

/// One change of one balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Movement {
    pub position: u64,
    pub time_ms: u64,
    pub currency: Currency,
    /// In minor units: positive for a credit, negative for a debit.
    pub amount: i64,
    #[serde(flatten)]
    pub source: MovementSource,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum MovementSource {
    Transfer {
        debtor: BankId,
        creditor: BankId,
        batch_id: String,
        date: Date,
        transfer_index: usize,
        reference: Option<String>,
        uetr: Option<Uetr>,
    },
    Funding {
        motion: Hash,
        note: String,
    },
}

/// Returns what `entry` did to the balances of `bank`. A transfer to itself yields a debit and a credit.
pub fn list_movements(bank: BankId, position: u64, entry: &Entry) -> Vec<Movement> {
    let build =
        |currency, amount, source| Movement { position, time_ms: entry.time_ms, currency, amount, source };
    let mut movements = Vec::new();
    match &entry.body {
        EntryBody::Batch { batch, result: BatchResult::Executed(outcomes) } => {
            for (transfer_index, (transfer, outcome)) in
                std::iter::zip(&batch.transfers, outcomes).enumerate()
            {
                for (party, sign) in [(batch.debtor, -1), (transfer.creditor, 1)] {
                    if party == bank && *outcome == Outcome::Settled {
                        let source = MovementSource::Transfer {
                            debtor: batch.debtor,
                            creditor: transfer.creditor,
                            batch_id: batch.batch_id.clone(),
                            date: batch.date,
                            transfer_index,
                            reference: transfer.reference.clone(),
                            uetr: transfer.uetr,
                        };
                        movements.push(build(transfer.currency, sign * transfer.amount as i64, source));
                    }
                }
            }
        }
        EntryBody::Motion { motion: signed, decision: Decision::Applied { .. } } => {
            let motion = &signed.motion;
            if let MotionAction::Fund { bank: funded, currency, amount } = motion.action
                && funded == bank
            {
                let source =
                    MovementSource::Funding { motion: motion.compute_digest(), note: motion.note.clone() };
                movements.push(build(currency, amount, source));
            }
        }
        _ => {}
    }
    movements
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FeedPage {
    /// Every movement between the previous cursor and `cursor`. There may be none.
    pub movements: Vec<Movement>,
    /// The position at which to resume.
    pub cursor: u64,
}

/// The movements of one bank from a cursor to the state of a fresh read.
pub struct Feed {
    bank: BankId,
    end_state: VerifiedRead,
    reader: HistoryReader,
}

impl Feed {
    /// Returns the state at which the feed ends, with the bank's balances.
    pub fn get_end_state(&self) -> &VerifiedRead {
        &self.end_state
    }

    pub fn get_cursor(&self) -> u64 {
        self.reader.get_position()
    }

    /// Returns `None` at the end.
    pub async fn read_page(&mut self) -> Result<Option<FeedPage>, ClientError> {
        let start = self.reader.get_position();
        Ok(self.reader.read_page().await?.map(|page| FeedPage {
            movements: std::iter::zip(start.., &page.entries)
                .flat_map(|(position, entry)| list_movements(self.bank, position, entry))
                .collect(),
            cursor: self.reader.get_position(),
        }))
    }
}

impl Client {
    /// Opens a feed that ends after every entry committed before this call. The first cursor is 0.
    pub async fn open_feed(&self, bank: BankId, cursor: u64) -> Result<Feed, ClientError> {
        let end_state = self.read_state(Some(bank), false).await?;
        let ledger_size = end_state.ledger.size;
        if cursor > ledger_size {
            let message = format!("cursor {cursor} is past the ledger size {ledger_size}");
            return Err(ClientError::Invalid(meridel_types::ErrorCode::NotFound.with(message)));
        }
        Ok(Feed { bank, reader: self.read_history(cursor, end_state.ledger), end_state })
    }

    /// Returns the receipt and the transfer index of every transfer with `uetr` whose ledger time
    /// is at least `since_ms`, whatever its outcome. An empty result proves that there is none.
    pub async fn find_transfers_by_uetr(
        &self,
        uetr: Uetr,
        since_ms: u64,
    ) -> Result<Vec<(Receipt, usize)>, ClientError> {
        let ledger = self.read_state(None, false).await?.ledger;
        let mut reader = self.read_history(self.find_position_by_time(since_ms, ledger.size).await?, ledger);
        let mut matches = Vec::new();
        while let Some(page) = reader.read_page().await? {
            for (position, entry) in std::iter::zip(page.frontier.get_size().., &page.entries) {
                let EntryBody::Batch { batch, .. } = &entry.body else { continue };
                for (index, transfer) in batch.transfers.iter().enumerate() {
                    if transfer.uetr == Some(uetr) {
                        matches.push((self.get_receipt(position).await?, index));
                    }
                }
            }
        }
        Ok(matches)
    }
}
