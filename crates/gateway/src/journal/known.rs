//! Collects the input of the table from the claims and from the index of the history.

use std::{cell::LazyCell, collections::hash_map::Entry};

use anyhow::{Context, Result};
use foldhash::{HashMap, HashSet};
use meridel_types::{DAY_MS, Date, Hash, Uetr, decode, encode, normalize_batch_id};

use super::{
    claims::{Claim, StoredContent},
    index::{self, Settlement},
    keys::{Table, get_final_number},
    legs::has_other_leg,
    pending::is_pending,
    records::Records,
    signatures::find_signature,
};
use crate::{
    classification::{
        Classification, Identifier, Known, KnownBatch, KnownTransfer, MAX_SCANNED_COUNT, Status,
        classify_message,
    },
    identity::{BatchContent, Identity, SimilarPolicy, TransferKey},
    message::Payment,
};

/// The length of a batch's date window. A signature that ends later was made before a reset of ledger time.
const MAX_SIGNATURE_VALIDITY_MS: u64 = 7 * DAY_MS;

/// Reads what the journal knows about the identifiers of one message.
pub(super) struct KnownReader<'a> {
    records: Records<'a>,
    /// `None` before the first read of the ledger, when any signature may be valid.
    ledger_time_ms: Option<u64>,
    /// Payments that the gateway accepted from this sequence number on come after the message.
    pub end_sequence: u64,
    /// Claims of earlier copies of the message itself.
    pub own_sequences: Vec<u64>,
    claims: HashMap<u64, (Claim, Option<Status>)>,
}

/// An entry in the index, with the newest outcomes of its transfers.
#[derive(Clone, Copy)]
pub(crate) struct OrderedCopy {
    pub position: u64,
    pub settled_count: usize,
    pub waiting_count: usize,
}

impl OrderedCopy {
    /// Whether a transfer has settled or waits.
    pub fn is_paid(&self) -> bool {
        self.settled_count + self.waiting_count > 0
    }
}

/// A claim on the batch id of a message.
pub(super) struct IdClaim {
    pub sequence: u64,
    pub claim: Claim,
    pub content: BatchContent,
    /// `None` once it has a result, or can no longer settle.
    pub status: Option<Status>,
}

impl<'a> KnownReader<'a> {
    pub fn new(records: Records<'a>, ledger_time_ms: Option<u64>) -> Self {
        Self {
            records,
            ledger_time_ms,
            end_sequence: u64::MAX,
            own_sequences: Vec::new(),
            claims: HashMap::default(),
        }
    }

    /// Returns the last ledger time at which a signed copy without an entry in the index can settle.
    pub fn find_signature_end_ms(&self, signed_hash: Hash) -> Result<Option<u64>> {
        Ok(find_signature(self.records, signed_hash)?.map(|copies| copies.last_ms))
    }

    /// Whether a node may hold a signed copy that can still settle.
    pub fn may_settle(&self, signed_hash: Hash) -> Result<bool> {
        Ok(self.find_signature_end_ms(signed_hash)?.is_some_and(|last_ms| {
            self.ledger_time_ms
                .is_none_or(|now_ms| (now_ms..now_ms + MAX_SIGNATURE_VALIDITY_MS).contains(&last_ms))
        }))
    }

    fn load_claim(&mut self, sequence: u64) -> Result<(Claim, Option<Status>)> {
        if !self.claims.contains_key(&sequence) {
            let key = Table::Claims.build_number_key(sequence, &[]);
            let claim: Claim = self.records.find_value(&key)?.context("a claim is missing")?;
            let is_pending = is_pending(self.records, sequence)?;
            let is_held = self.ledger_time_ms.is_some_and(|time_ms| time_ms < claim.earliest_ms);
            let status = (is_pending || self.may_settle(claim.signed_hash)?)
                .then_some(Status::Open { sequence: is_pending.then_some(sequence), is_held });
            self.claims.insert(sequence, (claim, status));
        }
        Ok(self.claims[&sequence].clone())
    }

    /// Whether the message must give way to the open claim `sequence`.
    fn has_precedence(&self, sequence: u64, signed_hash: Hash) -> Result<bool> {
        Ok(!self.own_sequences.contains(&sequence)
            && (sequence < self.end_sequence || self.may_settle(signed_hash)?))
    }

    pub fn list_id_claims(&mut self, message: &Identity) -> Result<Vec<IdClaim>> {
        let mut claims = Vec::new();
        for batch_id in [&message.batch_id].into_iter().chain(&message.placeholder_id) {
            for (key, content) in
                self.records.list_prefix(&Table::ClaimedBatches.build_id_key(batch_id, &[]))?
            {
                let sequence = get_final_number(&key);
                let (claim, status) = self.load_claim(sequence)?;
                let content = StoredContent::into_content(content).with_policy(claim.similar_policy);
                claims.push(IdClaim { sequence, claim, content, status });
            }
        }
        Ok(claims)
    }

    /// Returns the open claims of which `message` is a retry, oldest first.
    pub fn list_open_copies(&mut self, message: &Identity) -> Result<Vec<IdClaim>> {
        let mut claims = self.list_id_claims(message)?;
        claims.retain(|IdClaim { claim, content, status, .. }| {
            let build_batch =
                |status| KnownBatch { batch_id: claim.batch_id.clone(), content: content.clone(), status };
            is_retry(message, Vec::from_iter(status.map(build_batch)))
        });
        Ok(claims)
    }

    /// Whether a copy of the gateway's payment is ordered, or was signed and has no entry in the index yet.
    pub fn was_sent(&mut self, payment: &Payment) -> Result<bool> {
        // A signature that had ended by its acceptance belongs to a message with other times.
        let accepted_at_ms = payment.origin.as_ref().map(|origin| origin.accepted_at_ms);
        let (message, start_ms) = (payment.compute_identity(), accepted_at_ms.min(self.ledger_time_ms));
        for IdClaim { claim, .. } in self.list_open_copies(&message)? {
            if self
                .find_signature_end_ms(claim.signed_hash)?
                .is_some_and(|end_ms| Some(end_ms) >= start_ms.min(Some(payment.get_last_ms())))
            {
                return Ok(true);
            }
        }
        Ok(self.find_ordered_copy(&message)?.is_some())
    }

    /// Returns the entry of which `message` is a retry.
    pub fn find_ordered_copy(&mut self, message: &Identity) -> Result<Option<OrderedCopy>> {
        let known = Known { batches: self.read_batches(message)?, ..Known::default() };
        Ok(match classify_message(message, &known) {
            Classification::Retry(&KnownBatch {
                status: Status::Ordered { position, rejected_count, waiting_count },
                ..
            }) => {
                let settled_count = message.transfers.len().saturating_sub(rejected_count + waiting_count);
                Some(OrderedCopy { position, settled_count, waiting_count })
            }
            _ => None,
        })
    }

    pub fn read_batches(&mut self, message: &Identity) -> Result<Vec<KnownBatch>> {
        let (claims, mut batches) = (self.list_id_claims(message)?, Vec::new());
        for batch_id in [&message.batch_id].into_iter().chain(&message.placeholder_id) {
            for (signed_hash, batch) in index::list_ordered_batches(self.records, batch_id)? {
                // A claim has the value date and the latest time, which the entry lacks. Attempts with several
                // latest times share one entry, which belongs to each that had not passed.
                let entry_time_ms = index::find_entry_time_ms(self.records, batch.status)?;
                let is_origin = |other: &&IdClaim| {
                    (other.claim.signed_hash, other.claim.earliest_ms)
                        == (signed_hash, batch.content.earliest_ms)
                        && entry_time_ms
                            .zip(other.content.latest_ms)
                            .is_none_or(|(time_ms, latest_ms)| time_ms <= latest_ms)
                };
                let mut contents =
                    Vec::from_iter(claims.iter().filter(is_origin).map(|origin| &origin.content));
                if contents.is_empty() {
                    contents.push(&batch.content);
                }
                batches.extend(
                    contents
                        .into_iter()
                        .map(|content| KnownBatch { content: content.clone(), ..batch.clone() }),
                );
            }
        }
        for IdClaim { sequence, claim, content, status } in claims {
            if let Some(status) = status
                && self.has_precedence(sequence, claim.signed_hash)?
            {
                batches.push(KnownBatch { batch_id: claim.batch_id, content, status });
            }
        }
        Ok(batches)
    }

    /// Without `includes_settled`, it returns only the transfers that are held or pending.
    pub fn read_known(&mut self, message: &Identity, includes_settled: bool) -> Result<Known> {
        let mut known = Known { batches: self.read_batches(message)?, ..Known::default() };
        let list_classes = |(key, _): &(TransferKey, _)| {
            let transaction = key.transaction;
            key.select_classes(message.similar_policy).map(move |class| (transaction, class))
        };
        let classes = LazyCell::new(|| HashSet::from_iter(message.transfers.iter().flat_map(list_classes)));
        let may_be_related = |key: &TransferKey| {
            key.list_classes().into_iter().any(|class| classes.contains(&(key.transaction, class)))
        };
        known.transfers.reserve(message.transfers.len());
        for identifier in message.transfers.iter().flat_map(|(key, _)| key.list_related_identifiers()) {
            if let Entry::Vacant(entry) = known.transfers.entry(identifier) {
                entry.insert(self.read_claimed_transfers(identifier, includes_settled, &may_be_related)?);
            }
        }
        if includes_settled {
            self.add_settled_transfers(message, &mut known)?;
        }
        let unsettled = known
            .transfers
            .values()
            .flatten()
            .filter(|other| !matches!(other.status, Status::Ordered { .. }));
        for batch_id in HashSet::from_iter(unsettled.map(|other| &other.batch_id)) {
            if has_other_leg(self.records, batch_id, message.trade.as_deref())? {
                known.other_leg_ids.push(batch_id.clone());
            }
        }
        Ok(known)
    }

    fn read_claimed_transfers(
        &mut self,
        identifier: Identifier,
        includes_settled: bool,
        may_be_related: &impl Fn(&TransferKey) -> bool,
    ) -> Result<Vec<KnownTransfer>> {
        let (prefix, mut transfers) =
            (Table::ClaimedTransfers.build_key(&[&encode(&identifier)]), Vec::new());
        // The history itself answers a search for a UETR.
        let includes_settled = includes_settled && matches!(identifier, Identifier::Transaction { .. });
        // A claim knows more about its transfer than the entry does.
        let (mut claimed, mut allowed) = (HashSet::default(), HashSet::default());
        // Each claim costs further searches, and many files may have repeated a transaction id.
        let is_skipped = |count: usize, key: &TransferKey| {
            count > MAX_SCANNED_COUNT
                && matches!(identifier, Identifier::Transaction { .. })
                && !may_be_related(key)
        };
        let mut claims = self.records.list_prefix::<TransferKey>(&prefix)?;
        let claim_count = claims.len();
        claims.retain(|(_, key)| !is_skipped(claim_count, key));
        for (record_key, key) in claims {
            let sequence = get_final_number(&record_key);
            if self.own_sequences.contains(&sequence) {
                continue;
            }
            let (claim, status) = self.load_claim(sequence)?;
            // Its sender has declared that it is another payment than those that were accepted before it.
            if sequence > self.end_sequence && claim.similar_policy == SimilarPolicy::Allow {
                // Until it is signed as a new payment, it may itself be a copy of one that has settled.
                let next_sequence =
                    self.records.find_value(&Table::Declarations.build_key(&[&claim.signed_hash.0]))?;
                if next_sequence > Some(self.end_sequence) {
                    allowed.insert((key.uetr, claim.batch_id));
                }
                continue;
            }
            // Version 0.2.0 derived one UETR for different payments, so a derived one counts only in its batch.
            let is_own = |settlement: &Settlement| match key.has_own_uetr {
                true => settlement.key.terms == key.terms,
                false => normalize_batch_id(&settlement.batch_id) == normalize_batch_id(&claim.batch_id),
            };
            let settlements = index::list_settlements(self.records, key.uetr.filter(|_| includes_settled))?;
            if let Some(settlement) = settlements.into_iter().find(is_own) {
                claimed.insert(key.uetr);
                transfers.push(settlement.into_known(key));
            } else if let Some(status) = status
                && self.has_precedence(sequence, claim.signed_hash)?
            {
                transfers.push(KnownTransfer { batch_id: claim.batch_id, key, status });
            }
        }
        if includes_settled {
            let signed = index::list_transactions(self.records, identifier)?;
            let count = claim_count.max(signed.len());
            let is_added =
                |known: &KnownTransfer| !claimed.contains(&known.key.uetr) && !is_skipped(count, &known.key);
            transfers.extend(signed.into_iter().filter(is_added));
            // The history, and the claim of a retry, show such a transfer without its sender's declaration.
            transfers.retain(|known| !allowed.contains(&(known.key.uetr, known.batch_id.clone())));
        }
        Ok(transfers)
    }

    /// Adds what the history shows, whichever journal signed it.
    fn add_settled_transfers(&self, message: &Identity, known: &mut Known) -> Result<()> {
        let (start, end) = (Table::LegacyTransactions.build_key(&[]), [Table::LegacyTransactions as u8 + 1]);
        let has_legacy_records = !self.records.list_range::<String>(&start, &end, 1)?.is_empty();
        let mut transfers = Vec::new();
        for (key, derived) in &message.transfers {
            for settlement in index::list_settlements(self.records, key.uetr.filter(|_| key.has_own_uetr))? {
                transfers.push(settlement.clone().into_known(settlement.key));
            }
            let Some(derived) = derived else { continue };
            // A derived UETR proves the fields that it covers.
            for uetr in derived.to_array() {
                let value_date = key.value_date.filter(|_| uetr != derived.legacy_undated);
                let complete_key = |settlement: &Settlement, has_own_uetr| TransferKey {
                    has_own_uetr,
                    transaction: key.transaction,
                    value_date: value_date.or(Some(settlement.date)),
                    ..settlement.key
                };
                for settlement in index::list_settlements(self.records, Some(uetr))? {
                    transfers.push(settlement.clone().into_known(complete_key(&settlement, false)));
                }
                if has_legacy_records && uetr != derived.current {
                    transfers.extend(self.read_legacy_transfers(message, key, uetr, value_date)?);
                }
            }
        }
        for transfer in transfers {
            for identifier in transfer.key.list_identifiers() {
                known.transfers.entry(identifier).or_default().push(transfer.clone());
            }
        }
        Ok(())
    }

    /// Returns the transfers that version 0.2.0 signed with the transaction id that derives `legacy_uetr`.
    fn read_legacy_transfers(
        &self,
        message: &Identity,
        new_key: &TransferKey,
        legacy_uetr: Uetr,
        value_date: Option<Date>,
    ) -> Result<Vec<KnownTransfer>> {
        let (prefix, mut transfers) = (Table::LegacyTransactions.build_key(&[&legacy_uetr.0]), Vec::new());
        for (record_key, batch_id) in self.records.list_prefix::<String>(&prefix)? {
            let (_, _, uetr, signed_hash): (u8, Uetr, Uetr, Hash) = decode(&record_key)?;
            let has_own_uetr = uetr != legacy_uetr;
            let key = TransferKey { uetr: Some(uetr), has_own_uetr, reference: None, value_date, ..*new_key };
            let settlements = index::list_settlements(self.records, Some(uetr))?;
            if let Some(settlement) = settlements.into_iter().find(|other| other.key.terms == key.terms) {
                let (reference, value_date) =
                    (settlement.key.reference, value_date.or(Some(settlement.date)));
                transfers.push(settlement.into_known(TransferKey { reference, value_date, ..key }));
            } else if batch_id != message.batch_id && self.may_settle(signed_hash)? {
                transfers.push(KnownTransfer {
                    batch_id,
                    key,
                    status: Status::Open { sequence: None, is_held: false },
                });
            }
        }
        Ok(transfers)
    }
}

pub(super) fn is_retry(message: &Identity, batches: Vec<KnownBatch>) -> bool {
    matches!(classify_message(message, &Known { batches, ..Known::default() }), Classification::Retry(_))
}
