//! Submissions and receipt lookups.

use meridel_types::{
    BankId, BatchResult, EntryBody, EquivocationProof, Error, ErrorCode, Item, Receipt, SignedBatch,
    SignedMotion,
    api::{Request, Response},
};

use crate::{Client, ClientError, NodeFailure, hedging::CallKind, node::Node};

pub(crate) fn has_taken_id(receipt: &Receipt, debtor: BankId, batch_id: &str) -> bool {
    matches!(&receipt.entry.body, EntryBody::Batch { batch, result }
        if batch.debtor == debtor && batch.batch_id == batch_id && *result != BatchResult::Conflict)
}

impl Client {
    /// Returns the receipt for this content. Its result may be a conflict or an expiry.
    /// A batch that the gateway or `meridel submit` paid with derived UETRs counts as the same content.
    /// Unless [`ClientError::is_cancelled`], an error leaves the result unknown. Submitting the same content
    /// again is always safe.
    pub async fn submit_batch(&self, batch: &SignedBatch) -> Result<Receipt, ClientError> {
        batch.validate().map_err(ClientError::Invalid)?;
        self.check_chain_id(batch.chain_id)?;
        let receipt = loop {
            let epoch = self.inner.verifier.get_newest_epoch();
            match self.route_batch(batch).await {
                Err(ClientError::Refused { error, banks }) if error.code == ErrorCode::Cancelled => {
                    Box::pin(self.confirm_cancellation(error, banks, epoch)).await?
                }
                result => break result?,
            }
        };
        self.refresh_value_date_rule().await;
        if !receipt.entry.is_ambiguous_conflict() {
            return Ok(receipt);
        }
        // Boxed, to keep the future of the usual call small.
        Ok(Box::pin(self.find_derived_copy(batch)).await?.unwrap_or(receipt))
    }

    /// Fails with the final refusal if a fresh read shows that `banks`, which refused in `epoch`, are enough of
    /// the current voters. It succeeds if another epoch has begun, whose voters must be asked.
    async fn confirm_cancellation(
        &self,
        error: Error,
        banks: Vec<BankId>,
        epoch: u64,
    ) -> Result<(), ClientError> {
        if self.has_failover
            && let Ok(read) = self.read_state(None, false).await
        {
            return match read.membership.get_epoch() == epoch {
                true => Err(ClientError::Refused { error, banks }),
                false => Ok(()),
            };
        }
        let failures = banks.into_iter().map(|bank| (bank, NodeFailure::Refusal(error.clone())));
        Err(ClientError::Unknown { failures: failures.collect() })
    }

    /// Returns the receipt of this proof, or of another proof that excluded the offender since.
    pub async fn submit_proof(&self, proof: &EquivocationProof) -> Result<Receipt, ClientError> {
        self.fetch_receipt(Request::Submit(Item::Proof(Box::new(proof.clone()))), |receipt| {
            let EntryBody::Proof { proof: ordered, .. } = &receipt.entry.body else { return false };
            // A readmitted bank may have an old exclusion, from before it had the key of this proof.
            let epochs = [receipt.entry.epoch, receipt.entry.epoch.min(proof.first.statement.epoch)];
            let mut memberships =
                epochs.into_iter().flat_map(|epoch| self.inner.verifier.get_membership(epoch));
            **ordered == *proof
                || (ordered.offender == proof.offender
                    && memberships.any(|membership| proof.verify(&membership).is_ok()))
        })
        .await
    }

    /// Returns the receipt of this motion, whichever approvals it was ordered with.
    pub async fn submit_motion(&self, signed: &SignedMotion) -> Result<Receipt, ClientError> {
        self.check_chain_id(signed.motion.chain_id)?;
        self.fetch_receipt(Request::Submit(Item::Motion(Box::new(signed.clone()))), |receipt| {
            matches!(&receipt.entry.body, EntryBody::Motion { motion, .. } if motion.motion.compute_digest() == signed.motion.compute_digest())
        })
        .await
    }

    pub async fn get_receipt(&self, position: u64) -> Result<Receipt, ClientError> {
        self.fetch_receipt(Request::GetReceipt { position }, |receipt| receipt.position == position).await
    }

    /// For a position that the caller has seen commit. Nodes that lack it are behind, as just after a
    /// recovery, so they are asked again until the timeout.
    pub async fn get_committed_receipt(&self, position: u64) -> Result<Receipt, ClientError> {
        let request = &Request::GetReceipt { position };
        self.call_with_failover(CallKind::Lookup, |node| async move {
            let result = self.request_receipt(&node, request, |receipt| receipt.position == position).await;
            result.map_err(NodeFailure::convert_not_found)
        })
        .await
    }

    /// Returns the receipt of a batch that took this id. An id can be used again after its date
    /// window, so check the date. A `NotFound` refusal does not prove that no such batch exists.
    pub async fn find_receipt(&self, debtor: BankId, batch_id: &str) -> Result<Receipt, ClientError> {
        self.fetch_receipt(Request::FindReceipt { debtor, batch_id: batch_id.into() }, |receipt| {
            has_taken_id(receipt, debtor, batch_id)
        })
        .await
    }

    async fn fetch_receipt(
        &self,
        request: Request,
        is_requested: impl Fn(&Receipt) -> bool,
    ) -> Result<Receipt, ClientError> {
        let kind = if matches!(request, Request::Submit(_)) { CallKind::Control } else { CallKind::Lookup };
        let (request, is_requested) = (&request, &is_requested);
        self.call_with_failover(kind, |node| async move {
            self.request_receipt(&node, request, is_requested).await
        })
        .await
    }

    pub(crate) async fn request_receipt(
        &self,
        node: &Node,
        request: &Request,
        is_requested: impl Fn(&Receipt) -> bool,
    ) -> Result<Receipt, NodeFailure> {
        let Response::Receipt(mut receipt) = node.call(request).await? else {
            return Err(NodeFailure::from_unexpected_response());
        };
        receipt.certificate = self.verify_certificate(node, &receipt.certificate).await?;
        receipt.verify_inclusion().map_err(NodeFailure::InvalidAnswer)?;
        if !is_requested(&receipt) {
            return Err(NodeFailure::from_invalid_answer("the receipt is for another entry"));
        }
        if receipt.entry.as_batch().is_none() {
            Box::pin(self.apply_key_replacements(std::slice::from_ref(&receipt.entry))).await;
        }
        Ok(receipt)
    }
}
