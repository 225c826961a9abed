//! Carries out one operation through the public client.

use std::{
    collections::BTreeMap,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use meridel_client::{Client, ClientError, VerifiedRead};
use meridel_types::{BankId, BatchKey, Certificate, Currency, EntryBody, ErrorCode, SignedBatch};
use tokio::runtime::Handle;

use super::{Answer, Call, CallQueue, Class, Completion, GatewayClient, HaltFinding, HaltWatch, Operation};
use crate::{
    check::{CertificateSummary, Claim, Interval, Observation, OrderKey, compute_payment_fingerprint},
    timeline::Clock,
};

/// How long an operation may take after the last one was scheduled. It also limits one call, so a
/// deadline that is set later never falls within a running call.
pub const GRACE_US: u64 = 10_000_000;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The delay after a refusal doubles up to this, so that repetitions add little to an overload.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(800);

/// A client, and the runtime of its connections and calls.
pub struct LoadClient {
    pub client: Client,
    /// If it is set, batches go through it instead of `client`.
    pub gateway: Option<GatewayClient>,
    pub runtime: Handle,
    pub queue: Mutex<CallQueue<Operation>>,
}

pub struct Caller {
    pub clock: Clock,
    /// The clients, each with its own connections, of each bank that this process drives.
    pub clients: BTreeMap<usize, Vec<LoadClient>>,
    pub bank_ids: Vec<BankId>,
    pub halt_watch: HaltWatch,
    /// Whether a refusal as overloaded ends a batch. It always ends one of `Class::Overload`.
    pub drops_refused: bool,
    /// The time at which all operations are given up.
    pub deadline_us: AtomicU64,
}

/// An attempt without a final answer.
struct Failure {
    message: String,
    /// The attempt was refused for overload, and no node holds the batch.
    is_refused: bool,
    /// An early repetition would only add load.
    needs_backoff: bool,
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        let is_refused = error.get_code() == Some(ErrorCode::Overloaded);
        let needs_backoff = error.is_overloaded() || error.get_code() == Some(ErrorCode::AllowanceExceeded);
        Self { message: error.to_string(), is_refused, needs_backoff }
    }
}

type Result<T = (Answer, Option<Observation>)> = std::result::Result<T, Failure>;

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
    /// A bank's clients take turns of a millisecond, so that each wake-up of one starts many calls.
    pub fn select_client(&self, operation: &Operation) -> &LoadClient {
        let clients = &self.clients[&operation.bank];
        &clients[(operation.scheduled_us / 1000) as usize % clients.len()]
    }

    fn get_timeout(&self) -> Duration {
        let remaining_us = self.deadline_us.load(Ordering::Relaxed).saturating_sub(self.clock.get_us());
        Duration::from_micros(remaining_us.min(GRACE_US))
    }

    /// Repeats the call until it has a final answer or the deadline has passed.
    pub async fn run_operation(&self, operation: Operation) -> Completion {
        let start_us = self.clock.get_us();
        let LoadClient { client, gateway, .. } = self.select_client(&operation);
        let client = client.with_entry_node(self.bank_ids[operation.node]);
        let mut is_refusal_final =
            operation.class == Class::Overload || (self.drops_refused && operation.class != Class::Read);
        let (mut refusal_us, mut retry_delay) = (None, RETRY_DELAY);
        let (answer, observation) = loop {
            let client = client.with_timeout(self.get_timeout());
            let result = match (&operation.call, gateway) {
                (Call::Submit(batch), None) => self.submit_batch(client, batch, &operation, start_us).await,
                // Boxed, to keep the future of the usual call small.
                (Call::Submit(batch), Some(gateway)) => {
                    Box::pin(self.send_payment(client, gateway, batch, start_us)).await
                }
                (Call::Read(currency), _) => Box::pin(self.read_balance(client, *currency, start_us)).await,
            };
            let error = match result {
                Ok(result) => break result,
                Err(error) => error,
            };
            let is_refused = error.is_refused;
            if is_refused {
                refusal_us.get_or_insert(self.clock.get_us());
            }
            if is_refused && is_refusal_final {
                break (Answer::Refused, None);
            }
            // After any other error, a node may hold the batch.
            is_refusal_final = false;
            if self.get_timeout() <= retry_delay {
                break (Answer::Unanswered(error.message), None);
            }
            tokio::time::sleep(retry_delay).await;
            retry_delay =
                if error.needs_backoff { MAX_RETRY_DELAY.min(2 * retry_delay) } else { RETRY_DELAY };
        };
        // The checker and the history file must see the same end time.
        let observed = observation.as_ref().and_then(Observation::get_interval);
        let end_us = observed.map_or_else(|| self.clock.get_us(), |interval| interval.end_us);
        Completion { refusal_us, ..operation.complete(Interval { start_us, end_us }, answer, observation) }
    }

    async fn read_balance(&self, client: Client, currency: Currency, start_us: u64) -> Result {
        let read = client.read_state(Some(client.get_bank()), false).await?;
        let interval = Interval { start_us, end_us: self.clock.get_us() };
        let (balance, observation) = observe_balance(&client, &read, (client.get_bank(), currency), interval);
        Ok((Answer::Value { balance, ledger_size: read.ledger.size }, Some(observation)))
    }

    async fn send_payment(
        &self,
        client: Client,
        gateway: &GatewayClient,
        batch: &SignedBatch,
        start_us: u64,
    ) -> Result {
        let build_failure = |message, is_refused| Failure { message, is_refused, needs_backoff: is_refused };
        let call = gateway.send_payment(batch, &client.get_genesis().currencies);
        let result =
            tokio::time::timeout(self.get_timeout(), call).await.unwrap_or_else(|error| Err(error.into()));
        let report = result.map_err(|error| build_failure(format!("{error:#}"), false))?;
        let report = report.ok_or_else(|| build_failure("the gateway's backlog is full".into(), true))?;
        let interval = Interval { start_us, end_us: self.clock.get_us() };
        let claim = Claim::Report {
            interval,
            payment: compute_payment_fingerprint(batch, report.list_settled_flags()),
        };
        let answer = Answer::Report {
            position: report.position,
            transfer_count: batch.transfers.len() as u64,
            settled_count: report.list_settled_flags().map(u64::from).sum(),
        };
        Ok((answer, Some(Observation { key: OrderKey::from_position(report.position), claim })))
    }

    async fn submit_batch(
        &self,
        client: Client,
        batch: &SignedBatch,
        operation: &Operation,
        start_us: u64,
    ) -> Result {
        let client = if operation.class == Class::Overload { client.without_failover() } else { client };
        let result = tokio::select! {
            biased;
            result = client.submit_batch(batch) => result,
            finding = self.halt_watch.wait_for_halt(&client, batch, operation.node) => match finding {
                HaltFinding::Ordered(receipt) => Ok(*receipt),
                HaltFinding::Absent { ledger_size } => {
                    let claim = Claim::Halted { content: BatchKey::from_content(batch) };
                    return Ok((Answer::Halted, Some(Observation::from_state(ledger_size, claim))));
                }
            },
        };
        let receipt = result?;
        let interval = Interval {
            start_us: operation.first_attempt_us.unwrap_or(start_us),
            end_us: self.clock.get_us(),
        };
        let certificate = summarize_certificate(&client, &receipt.certificate);
        let observation = Observation::from_receipt(batch, &receipt, certificate, interval);
        let EntryBody::Batch { result, .. } = receipt.entry.body else {
            return Err(ClientError::Inconsistent("the receipt of a batch holds no batch".into()).into());
        };
        Ok((Answer::Receipt { position: receipt.position, certificate, result }, Some(observation)))
    }
}
