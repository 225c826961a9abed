//! The options that let a payment wait in the ledger, and the cancellation of one that does. See docs/queue.md.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use meridel_iso20022::{FileTransfer, PaymentFile, Reason, Rejection};
use meridel_types::{
    BankId, Batch, BatchStatus, Cancellation, Genesis, Hash, TradeTerms, Transfer, normalize_batch_id,
};
use tokio::time::{Instant, sleep};

use crate::{
    cancellation::RecordSender,
    driver::{Driver, HaltError},
    message::{Message, Priority},
};

/// A cancellation in the block that closes an epoch takes effect in the next block.
const RESOLUTION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What the sender states beside its message.
#[derive(Clone, Default)]
pub struct QueueOptions {
    /// Whether a transfer without funds waits.
    pub can_wait: bool,
    /// Overrides `SttlmPrty`.
    pub priority: Option<Priority>,
    pub trade: Option<TradeTerms>,
}

impl QueueOptions {
    /// The terms of a trade are content, so every reading of a message needs them.
    pub fn apply_to_message(&self, message: &mut Message) {
        let priority = self.priority.unwrap_or(message.payment.priority);
        for payment in message.earlier_forms.iter_mut().chain([&mut message.payment]) {
            payment.priority = priority;
            self.apply_to_batch(&mut payment.batch, priority);
        }
    }

    /// Checks the options against a file that was read without a ledger, so that its banks are unknown.
    pub fn check_file(&self, file: &PaymentFile) -> Result<(), Rejection> {
        let [debtor, creditor] = [0, 1].map(BankId::from_devnet_index);
        let convert = |&FileTransfer { currency, amount, .. }| Transfer {
            creditor,
            currency,
            amount,
            reference: None,
            uetr: None,
        };
        let batch = Batch::new(
            Hash::ZERO,
            debtor,
            &file.batch_id,
            file.date,
            file.transfers.iter().map(convert).collect(),
            0,
        );
        let mut batch = Batch { atomic: file.atomic, ..batch };
        self.apply_to_batch(&mut batch, Priority::Normal);
        batch.validate().map_err(|error| Reason::Malformed.with(error.message))
    }

    fn apply_to_batch(&self, batch: &mut Batch, priority: Priority) {
        batch.queue = self.can_wait.then_some(match priority {
            Priority::Urgent => meridel_types::Priority::Urgent,
            Priority::Normal => meridel_types::Priority::Normal,
        });
        batch.trade = self.trade.clone().map(Box::new);
    }
}

fn check_batch(batch: &Batch, genesis: &Genesis) -> Result<(), Rejection> {
    batch.validate().map_err(|error| Reason::Malformed.with(error.message))?;
    match batch.trade.as_ref().map(|trade| trade.receive_currency) {
        Some(currency) if genesis.find_exponent(currency).is_none() => Err(Reason::UnsupportedCurrency
            .with(format!("receive_currency is {currency}, which the ledger does not settle"))),
        _ => Ok(()),
    }
}

impl Driver {
    /// Returns why the ledger would never order `batch`, which can wait.
    pub(crate) async fn check_queueing(&self, batch: &Batch) -> Result<Result<(), Rejection>> {
        let check = check_batch(batch, self.client.get_genesis());
        if check.is_err() || self.client.get_rule_set().has_queue {
            return Ok(check);
        }
        // Only a read shows the epoch, for which the nodes then state the rules.
        self.read_ledger().await?;
        match self.client.fetch_rule_set().await {
            Some(rule_set) if rule_set.has_queue => Ok(Ok(())),
            Some(_) => Ok(Err(Reason::Other
                .with("queue and trade_id need version 4 of the ledger's rules, which the motion upgrade-rules starts"))),
            None => bail!("no node has stated the version of the ledger's rules"),
        }
    }

    /// Cancels the waiting transfers of the bank's batches with `batch_id`, whichever client has sent them. Returns
    /// once none waits, with the status of the batch if a transfer of it has ended as `Cancelled`, now or before.
    /// After an error, or if the future is dropped, the transfers may settle or be cancelled.
    pub async fn cancel_queued_transfers(
        &self,
        batch_id: &str,
        sender: &impl RecordSender,
        timeout: Duration,
    ) -> Result<Option<BatchStatus>> {
        let (mut marked_positions, mut deadline) = (Vec::new(), None);
        loop {
            let read = self.read_ledger().await?;
            self.journal.index_history(read.ledger).await?;
            let positions = self.journal.list_waiting_positions(batch_id.into()).await?;
            // No transfer expires in a halt, so one can wait for longer than the index keeps its batch.
            if let Some(halt) = read.halt
                && (!positions.is_empty() || self.has_waiting_transfer(batch_id).await?)
            {
                bail!(HaltError(halt));
            }
            if positions.is_empty() {
                break;
            }
            // The first scan may be long, so `timeout` counts from its end.
            if Instant::now() > *deadline.get_or_insert_with(|| Instant::now() + timeout) {
                bail!("the ledger has not ended the transfers within {timeout:?}");
            }
            let Some(&position) = positions.iter().find(|position| !marked_positions.contains(*position))
            else {
                sleep(RESOLUTION_POLL_INTERVAL).await;
                continue;
            };
            let batch = self.prepare_cancellation(position, read.ledger.time_ms).await?;
            // One that has expired marks nothing.
            marked_positions.extend(sender.send_record(batch).await?.entry.find_outcomes().map(|_| position));
        }
        let mut positions = self.journal.list_positions_since_cancellation(batch_id.into()).await?;
        let Some(cancelled_position) = positions.pop() else { return Ok(None) };
        for position in positions {
            if self.fetch_status(position).await?.count_outcomes().count_unrejected() > 0 {
                return Ok(None);
            }
        }
        self.fetch_status(cancelled_position).await.map(Some)
    }

    async fn has_waiting_transfer(&self, batch_id: &str) -> Result<bool> {
        let queue = self.client.read_queue(self.client.get_bank()).await?.queue;
        Ok(queue.iter().any(|queued| normalize_batch_id(&queued.batch_id) == normalize_batch_id(batch_id)))
    }

    /// Returns the batch that cancels the transfers of `position`, and also their copies that a library may sign.
    async fn prepare_cancellation(&self, position: u64, time_ms: u64) -> Result<Batch> {
        let entry = self.client.get_committed_receipt(position).await?.entry;
        let copies =
            Cancellation::from_waiting_batch(entry.as_batch().context("a waiting transfer has no batch")?);
        self.journal.record_cancellation_request(position, copies.batches.clone(), time_ms).await?;
        Ok(self.client.build_cancellation_with_copies(position, copies, time_ms))
    }

    async fn fetch_status(&self, position: u64) -> Result<BatchStatus> {
        let mut status = self.client.get_committed_receipt(position).await?.into();
        self.journal.update_status(&mut status).await?;
        Ok(status)
    }
}
