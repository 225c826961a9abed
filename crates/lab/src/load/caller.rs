//! Carries out one operation through the public client.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use meridel_client::{Client, ClientError, VerifiedRead};
use meridel_types::{BankId, BatchKey, Certificate, Currency, EntryBody, ErrorCode, SignedBatch};

use super::{Answer, Call, Class, Completion, Operation};
use crate::{
    check::{CertificateSummary, Claim, Interval, Observation},
    timeline::Clock,
};

/// How long an operation may take after the last one was scheduled. It also limits one call, so a
/// deadline that is set later never falls within a running call.
pub const GRACE_US: u64 = 10_000_000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HaltPolicy {
    /// A halt ends the operation.
    Report,
    /// The batch is submitted again when the halt has ended.
    Wait,
}

pub struct Caller {
    pub clock: Clock,
    /// One client, with its own connections, for each bank that this process drives.
    pub clients: BTreeMap<usize, Client>,
    pub bank_ids: Vec<BankId>,
    pub halt_policy: HaltPolicy,
    /// The time at which all operations are given up.
    pub deadline_us: AtomicU64,
    /// The start of the newest read that showed no halt. Its holder polls for all waiting batches.
    pub running_us: tokio::sync::Mutex<u64>,
}

type Result<T = (Answer, Option<Observation>)> = std::result::Result<T, ClientError>;

fn summarize_certificate(client: &Client, certificate: &Certificate) -> CertificateSummary {
    let membership = client.get_verifier().get_membership(certificate.header.epoch);
    CertificateSummary::new(certificate, membership.map_or(0, |membership| membership.get_voter_count()))
}

/// Returns the balance in `read`, and its observation.
pub fn observe_balance(
    client: &Client,
    read: &VerifiedRead,
    (bank, currency): (BankId, Currency),
    interval: Interval,
) -> (Option<i64>, Observation) {
    let balance =
        read.accounts.iter().find(|account| account.currency == currency).map(|account| account.balance);
    let certificate = summarize_certificate(client, &read.certificate);
    let claim = Claim::Balance { interval, certificate, bank, currency, balance };
    (balance, Observation::from_state(read.ledger.size, claim))
}

impl Caller {
    fn get_timeout(&self) -> Duration {
        let remaining_us = self.deadline_us.load(Ordering::Relaxed).saturating_sub(self.clock.get_us());
        Duration::from_micros(remaining_us.min(GRACE_US))
    }

    /// Repeats the call until it has a final answer or the deadline has passed.
    pub async fn run_operation(&self, operation: Operation) -> Completion {
        let start_us = self.clock.get_us();
        let client = self.clients[&operation.bank].with_entry_node(self.bank_ids[operation.node]);
        let (answer, observation) = loop {
            let client = client.with_timeout(self.get_timeout());
            let result = match &operation.call {
                Call::Submit(batch) => self.submit_batch(client, batch, &operation, start_us).await,
                Call::Read(currency) => self.read_balance(client, *currency, start_us).await,
            };
            match result {
                Ok(result) => break result,
                Err(error) if self.get_timeout() <= RETRY_DELAY => {
                    break (Answer::Unanswered(error.to_string()), None);
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        };
        // The checker and the history file must see the same end time.
        let observed = observation.as_ref().and_then(Observation::get_interval);
        let end_us = observed.map_or_else(|| self.clock.get_us(), |interval| interval.end_us);
        operation.complete(Interval { start_us, end_us }, answer, observation)
    }

    async fn read_balance(&self, client: Client, currency: Currency, start_us: u64) -> Result {
        let read = client.read_state(Some(client.get_bank()), false).await?;
        let interval = Interval { start_us, end_us: self.clock.get_us() };
        let (balance, observation) = observe_balance(&client, &read, (client.get_bank(), currency), interval);
        Ok((Answer::Value { balance, ledger_size: read.ledger.size }, Some(observation)))
    }

    async fn submit_batch(
        &self,
        client: Client,
        batch: &SignedBatch,
        operation: &Operation,
        start_us: u64,
    ) -> Result {
        let is_overload = operation.class == Class::Overload;
        let client = if is_overload { client.without_failover() } else { client };
        let receipt = match client.submit_batch(batch).await {
            Ok(receipt) => receipt,
            Err(error) if is_overload && error.get_code() == Some(ErrorCode::Overloaded) => {
                return Ok((Answer::Refused, None));
            }
            Err(error) if error.get_code() == Some(ErrorCode::Halted) => {
                // Boxed, to keep the future of the usual call small.
                return Box::pin(self.handle_halt(&client, batch)).await?.ok_or(error);
            }
            Err(error) => return Err(error),
        };
        let interval = Interval {
            start_us: operation.first_attempt_us.unwrap_or(start_us),
            end_us: self.clock.get_us(),
        };
        let certificate = summarize_certificate(&client, &receipt.certificate);
        let observation = Observation::from_receipt(batch, &receipt, certificate, interval);
        let EntryBody::Batch { result, .. } = receipt.entry.body else {
            return Err(ClientError::Inconsistent("the receipt of a batch holds no batch".into()));
        };
        Ok((Answer::Receipt { position: receipt.position, certificate, result }, Some(observation)))
    }

    /// More than f voters have refused `batch` because of a halt, so an honest one has no entry for
    /// it. Returns `None` if it is to be submitted again.
    async fn handle_halt(
        &self,
        client: &Client,
        batch: &SignedBatch,
    ) -> Result<Option<(Answer, Option<Observation>)>> {
        if self.halt_policy == HaltPolicy::Wait {
            self.wait_for_halt_end(client).await;
            return Ok(None);
        }
        let read = client.with_timeout(self.get_timeout()).read_state(None, false).await?;
        let claim = Claim::Halted { id_key: batch.get_id_key(), content: BatchKey::from_content(batch) };
        Ok(read.halt.map(|_| (Answer::Halted, Some(Observation::from_state(read.ledger.size, claim)))))
    }

    async fn wait_for_halt_end(&self, client: &Client) {
        let refusal_us = self.clock.get_us();
        let mut running_us = self.running_us.lock().await;
        while *running_us < refusal_us && !self.get_timeout().is_zero() {
            let read_start_us = self.clock.get_us();
            match client.with_timeout(self.get_timeout()).read_state(None, false).await {
                Ok(VerifiedRead { halt: None, .. }) => *running_us = read_start_us,
                _ => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }
}
