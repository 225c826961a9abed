//! One bank's debits and credits, and the lookup of a transfer by its UETR.
//!
//! Both read the whole history of their range and filter it locally, up to a ledger size from a
//! fresh read. So a lying node can omit nothing.

use meridel_iso20022::{Movement, list_movements};
use meridel_types::{BankId, HistoryPage, Receipt, Uetr};
use serde::Serialize;

use crate::{Client, ClientError, HistoryReader, VerifiedRead};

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
        let page = self.reader.read_page().await?;
        Ok(page.map(|page| FeedPage {
            movements: list_page_movements(self.bank, &page),
            cursor: self.get_cursor(),
        }))
    }
}

pub fn list_page_movements(bank: BankId, page: &HistoryPage) -> Vec<Movement> {
    let entries = std::iter::zip(page.frontier.get_size().., &page.entries);
    entries.flat_map(|(position, entry)| list_movements(bank, position, entry)).collect()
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
    /// A queued transfer is listed again with its resolution, and its index among the transfers of that.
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
                let transfers = entry.as_batch().into_iter().flat_map(|batch| &batch.transfers);
                let transfers =
                    transfers.chain(entry.get_resolved_transfers().iter().map(|queued| &queued.transfer));
                let matching = transfers.enumerate().filter(|(_, transfer)| transfer.uetr == Some(uetr));
                let indexes = Vec::from_iter(matching.map(|(index, _)| index));
                if !indexes.is_empty() {
                    let receipt = self.get_committed_receipt(position).await?;
                    matches.extend(indexes.into_iter().map(|index| (receipt.clone(), index)));
                }
            }
        }
        Ok(matches)
    }
}
