//! Fresh verified reads.

use std::sync::Arc;

use meridel_types::{
    Account, BankId, Certificate, Controls, Currency, ErrorCode, Halt, Hash, LedgerCommitment, MemberRecord,
    Membership, Nonce, QueuedTransfer, ReadProof, ReadQuery,
    api::{Request, Response},
    health::MAX_LEDGER_LEAD_MS,
};
use serde::Serialize;

use crate::{Client, ClientError, NodeFailure, get_unix_ms, hedging::CallKind, node::Node};

/// Certified state that reflects every batch committed before the read began.
#[derive(Clone, Debug)]
pub struct VerifiedRead {
    /// The voters in force after this state. If it closes an epoch, they are the next epoch's.
    pub membership: Arc<Membership>,
    pub ledger: LedgerCommitment,
    /// The commit certificate on `ledger`.
    pub certificate: Arc<Certificate>,
    pub halt: Option<Halt>,
    /// Empty unless the read named a bank.
    pub accounts: Vec<Account>,
    /// The controls of the bank that the read named.
    pub controls: Controls,
    /// Empty unless the read asked for them.
    pub members: Vec<MemberRecord>,
    /// The bank's waiting transfers: by currency, in the order of each queue, and then the legs of trades. Empty
    /// unless the read asked for them.
    pub queue: Vec<QueuedTransfer>,
    /// With `proof`, it lets others verify the accounts. The proof omits the members and the queue.
    pub query: ReadQuery,
    pub proof: Arc<ReadProof>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Balance {
    pub bank: BankId,
    pub currency: Currency,
    /// In minor units.
    pub balance: i64,
    pub credit_limit: u64,
    pub is_frozen: bool,
    /// The position of the freeze in force.
    pub freeze_position: Option<u64>,
    pub is_suspended: bool,
    pub ledger_size: u64,
    pub epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LedgerStatus {
    pub chain_id: Hash,
    pub epoch: u64,
    pub voter_count: usize,
    pub fault_bound: u16,
    pub quorum: usize,
    pub exclusions_left: usize,
    pub halted: bool,
    pub halt_reason: Option<String>,
    pub halt: Option<Halt>,
    pub ledger_size: u64,
    pub ledger_time_ms: u64,
    pub history_root: Hash,
}

impl VerifiedRead {
    pub fn find_account(&self, bank: BankId, currency: Currency) -> Result<Account, ClientError> {
        self.accounts.iter().find(|account| account.currency == currency).copied().ok_or_else(|| {
            ClientError::Invalid(ErrorCode::NotFound.with(format!("{bank} has no {currency} account")))
        })
    }

    pub fn to_status(&self) -> LedgerStatus {
        let Self { membership, ledger, halt, .. } = self;
        LedgerStatus {
            chain_id: membership.get_chain_id(),
            epoch: membership.get_epoch(),
            voter_count: membership.get_voter_count(),
            fault_bound: membership.get_fault_bound(),
            quorum: membership.get_quorum(),
            exclusions_left: membership.get_exclusions_left(),
            halted: halt.is_some(),
            halt_reason: halt.as_ref().map(Halt::to_string),
            halt: halt.clone(),
            ledger_size: ledger.size,
            ledger_time_ms: ledger.time_ms,
            history_root: ledger.history_root,
        }
    }
}

/// Returns the time of a fresh read, or the local time if the ledger is ahead of that. A reset of ledger time
/// can turn back any later time, so a final answer must not rest on one.
pub fn compute_confirmed_time_ms(ledger_time_ms: u64) -> u64 {
    let now_ms = get_unix_ms();
    if ledger_time_ms > now_ms + MAX_LEDGER_LEAD_MS { now_ms } else { ledger_time_ms }
}

impl Client {
    /// Reads the ledger state, with the accounts of `bank` and the member list if asked for.
    pub async fn read_state(
        &self,
        bank: Option<BankId>,
        include_members: bool,
    ) -> Result<VerifiedRead, ClientError> {
        let query = ReadQuery { include_members, ..ReadQuery::new(Nonce::generate(), bank) };
        if include_members {
            Box::pin(self.read_with_members(query)).await
        } else {
            self.run_read(query).await
        }
    }

    /// Reads the ledger state, with the accounts and the waiting transfers of `bank`.
    pub async fn read_queue(&self, bank: BankId) -> Result<VerifiedRead, ClientError> {
        self.run_read(ReadQuery { include_queue: true, ..ReadQuery::new(Nonce::generate(), Some(bank)) })
            .await
    }

    pub(crate) async fn run_read(&self, query: ReadQuery) -> Result<VerifiedRead, ClientError> {
        let (request, verifier) = (&Request::Read(query), &self.inner.verifier);
        // The voters of a closed epoch could certify any nonce with their old keys.
        let oldest_epoch = verifier.read_newest_epoch().await;
        let attempt = |node: Arc<Node>| async move {
            let Response::Read(mut proof) = node.call(request).await? else {
                return Err(NodeFailure::from_unexpected_response());
            };
            let header = proof.certificate.header;
            if header.epoch < oldest_epoch {
                return Err(NodeFailure::from_invalid_answer(format!(
                    "the read is certified by epoch {}, but epoch {oldest_epoch} has begun",
                    header.epoch
                )));
            }
            proof.verify_answer(&query).map_err(NodeFailure::InvalidAnswer)?;
            let certificate = self.verify_certificate(&node, &proof.certificate).await?;
            let epoch = header.epoch + u64::from(header.ledger.is_closing());
            self.fetch_epoch_links(&node, epoch).await?;
            let leaf = proof.accounts.as_ref().map(|(leaf, _)| leaf);
            proof.certificate = Arc::clone(&certificate);
            Ok(VerifiedRead {
                membership: verifier.get_membership(epoch).map_err(NodeFailure::InvalidAnswer)?,
                ledger: header.ledger,
                certificate,
                halt: proof.state.halt.clone(),
                controls: leaf.map_or_else(Controls::default, |leaf| leaf.controls),
                accounts: leaf.map_or_else(Vec::new, |leaf| leaf.accounts.clone()),
                members: proof.members.take().unwrap_or_default(),
                queue: proof.queue.take().unwrap_or_default(),
                query: ReadQuery::new(query.nonce, query.bank),
                proof: proof.into(),
            })
        };
        let read = self.call_with_failover(CallKind::Control, attempt).await?;
        if query.include_members {
            self.update_members(read.membership.get_epoch(), read.members.clone()).await;
        }
        self.refresh_value_date_rule().await;
        Ok(read)
    }

    pub async fn get_status(&self) -> Result<LedgerStatus, ClientError> {
        Ok(self.read_state(None, false).await?.to_status())
    }

    /// Returns the members. The client uses their current addresses and transport keys from then on.
    pub async fn get_members(&self) -> Result<Vec<MemberRecord>, ClientError> {
        Ok(self.read_state(None, true).await?.members)
    }

    /// Reads the members if an epoch has begun since they were last read. A long-lived client does
    /// so in the background; a short-lived one calls this, so that the next run finds the nodes.
    pub async fn refresh_members(&self) -> Result<(), ClientError> {
        // Other clients of the state directory may depend on the list even if this one does not.
        let is_needed =
            self.inner.nodes.depends_on_members() || self.inner.verifier.get_directory().is_some();
        if is_needed && self.are_members_stale() {
            self.get_members().await?;
        }
        Ok(())
    }

    /// Returns `ClientError::Invalid` with `NotFound` if the verified state has no such account.
    pub async fn get_balance(&self, bank: BankId, currency: Currency) -> Result<Balance, ClientError> {
        if self.get_genesis().find_exponent(currency).is_none() {
            let message = format!("{bank} has no {currency} account: the ledger does not settle {currency}");
            return Err(ClientError::Invalid(ErrorCode::NotFound.with(message)));
        }
        let read = self.read_state(Some(bank), false).await?;
        let account = read.find_account(bank, currency)?;
        Ok(Balance {
            bank,
            currency,
            balance: account.balance,
            credit_limit: account.credit_limit,
            is_frozen: read.controls.is_frozen(),
            freeze_position: read.controls.freeze_position,
            is_suspended: read.controls.is_suspended,
            ledger_size: read.ledger.size,
            epoch: read.membership.get_epoch(),
        })
    }
}
