//! Waiting transfers: their list, their final outcomes, and their cancellation. See docs/queue.md.

use std::time::Duration;

use meridel_types::{
    BankId, Batch, BatchStatus, Cancellation, Date, ErrorCode, Outcome, QueuedTransfer, Receipt, Withdrawal,
};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use crate::{Client, ClientError, VerifiedRead};

const MIN_POLL_DELAY: Duration = Duration::from_millis(20);
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);
/// Bounds the time for which a node can withhold a cancellation and then still have it ordered.
const CANCELLATION_VALIDITY_MS: u64 = 300_000;

/// The form in which `meridel queue list` and the gateway show a bank's waiting transfers.
#[derive(Serialize)]
pub struct QueueListing<'a> {
    bank: BankId,
    ledger_size: u64,
    transfers: Vec<ListedTransfer<'a>>,
}

#[derive(Serialize)]
struct ListedTransfer<'a> {
    position: u64,
    transfer_index: u16,
    batch_id: &'a str,
    creditor: BankId,
    currency: meridel_types::Currency,
    amount: u64,
    reference: Option<&'a str>,
    uetr: Option<meridel_types::Uetr>,
    priority: meridel_types::Priority,
    expires_at_ms: u64,
    #[serde(flatten)]
    trade: Option<&'a meridel_types::TradeTerms>,
    /// The outcome with which the next resolution ends it, as after a freeze in a halt.
    #[serde(skip_serializing_if = "Option::is_none")]
    ends_as: Option<Outcome>,
}

impl<'a> QueueListing<'a> {
    /// `read` is from [`Client::read_queue`] for `bank`.
    pub fn new(bank: BankId, read: &'a VerifiedRead) -> Self {
        let convert = |queued: &'a QueuedTransfer| ListedTransfer {
            position: queued.batch_position,
            transfer_index: queued.transfer_index,
            batch_id: &queued.batch_id,
            creditor: queued.transfer.creditor,
            currency: queued.transfer.currency,
            amount: queued.transfer.amount,
            reference: queued.transfer.reference.as_deref(),
            uetr: queued.transfer.uetr,
            priority: queued.priority,
            expires_at_ms: queued.expires_at_ms,
            trade: queued.trade.as_deref(),
            ends_as: queued.outcome.is_final().then_some(queued.outcome),
        };
        Self { bank, ledger_size: read.ledger.size, transfers: read.queue.iter().map(convert).collect() }
    }
}

impl Client {
    /// Returns the newest outcomes of the batch of `receipt`, once none is `Queued` or after `timeout`. They are
    /// as of a fresh read, also if `timeout` is zero.
    pub async fn wait_for_outcomes(
        &self,
        receipt: Receipt,
        timeout: Duration,
    ) -> Result<BatchStatus, ClientError> {
        let (mut cursor, mut status) = (receipt.position + 1, BatchStatus::from(receipt));
        self.poll_status(&mut status, &mut cursor, timeout).await.map(|()| status)
    }

    /// Cancels the waiting transfers of the own batch of `receipt`, and returns its newest outcomes. A transfer may
    /// have settled first. It is safe to repeat. If the status is not final, as in a halt, the transfers may
    /// still settle.
    pub async fn cancel_queued_transfers(&self, receipt: Receipt) -> Result<BatchStatus, ClientError> {
        let (position, bank) = (receipt.position, self.get_bank());
        let Some(batch) = receipt.entry.as_batch().filter(|batch| batch.debtor == bank) else {
            let message = format!("the entry at position {position} is no batch of {bank}");
            return Err(ClientError::Invalid(ErrorCode::NotFound.with(message)));
        };
        let copies = Cancellation::from_waiting_batch(batch);
        let (mut cursor, mut status) = (position + 1, BatchStatus::from(receipt));
        if let Some(read) = self.update_status(&mut status, &mut cursor).await?
            && !status.is_final()
            && read.halt.is_none()
        {
            let batch = self.build_cancellation_with_copies(position, copies, read.ledger.time_ms);
            self.submit_batch(&self.sign_batch(batch)?).await?;
            self.poll_status(&mut status, &mut cursor, self.timeout).await?;
        }
        Ok(status)
    }

    /// Returns the batch that cancels the waiting transfers of the own batch at `position`. That frees their
    /// UETRs, so it also revokes any copy that a journal has signed before it saw that batch.
    pub fn build_queue_cancellation(&self, position: u64, ledger_time_ms: u64) -> Batch {
        let (chain_id, date) = (self.get_verifier().get_chain_id(), Date::from_unix_ms(ledger_time_ms));
        let expires_at_ms = ledger_time_ms + CANCELLATION_VALIDITY_MS;
        let batch = Batch::build_queue_cancellation(chain_id, self.get_bank(), date, expires_at_ms, position);
        let withdrawal =
            Withdrawal { min_ledger_size: position.saturating_add(1), message: Vec::new(), delegation: None };
        Batch { withdrawal: Some(withdrawal), ..batch }.with_cancelled_position(position)
    }

    /// Like [`Self::build_queue_cancellation`], and also stops the `copies` that a library may sign, as under
    /// another spelling of the id. They are from [`Cancellation::from_waiting_batch`].
    pub fn build_cancellation_with_copies(
        &self,
        position: u64,
        copies: Cancellation,
        ledger_time_ms: u64,
    ) -> Batch {
        Batch { cancellation: Some(copies), ..self.build_queue_cancellation(position, ledger_time_ms) }
            .with_cancelled_position(position)
    }

    async fn poll_status(
        &self,
        status: &mut BatchStatus,
        cursor: &mut u64,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        let (start, mut delay) = (Instant::now(), MIN_POLL_DELAY);
        loop {
            self.update_status(status, cursor).await?;
            let remaining = timeout.saturating_sub(start.elapsed());
            if status.is_final() || remaining.is_zero() {
                return Ok(());
            }
            sleep_until(Instant::now() + delay.min(remaining)).await;
            delay = MAX_POLL_DELAY.min(2 * delay);
        }
    }

    /// Brings `status`, which covers the entries before `cursor`, up to a fresh read. A final one needs none.
    async fn update_status(
        &self,
        status: &mut BatchStatus,
        cursor: &mut u64,
    ) -> Result<Option<VerifiedRead>, ClientError> {
        let Some(batch) = status.receipt.entry.as_batch().filter(|_| !status.is_final()) else {
            return Ok(None);
        };
        let (read, position) = (self.read_queue(batch.debtor).await?, status.receipt.position);
        let waiting_count = read.queue.iter().filter(|queued| queued.batch_position == position).count();
        // The read proves how many still wait, so the history is needed only up to the resolution of the others.
        let mut reader = None;
        while status.count_outcomes().waiting_count > waiting_count {
            let reader = reader.get_or_insert_with(|| self.read_history(*cursor, read.ledger));
            let page = reader.read_page().await?.ok_or_else(|| {
                ClientError::Inconsistent(format!(
                    "a transfer of position {position} neither waits nor has ended"
                ))
            })?;
            std::iter::zip(page.frontier.get_size().., &page.entries)
                .for_each(|(position, entry)| status.apply_entry(position, entry));
        }
        *cursor = read.ledger.size;
        Ok(Some(read))
    }
}
