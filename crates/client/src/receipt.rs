//! Submissions and receipt lookups.

use std::time::Duration;

use meridel_types::{
    BankId, Batch, BatchResult, EntryBody, EquivocationProof, ErrorCode, Item, Receipt, SignedBatch,
    SignedMotion, Transfer,
    api::{Request, Response},
};

use crate::{Client, ClientError, NodeFailure, hedging::CallKind};

const LAGGING_RETRY_COUNT: usize = 25;
const LAGGING_RETRY_DELAY: Duration = Duration::from_millis(200);

fn is_copy_with_derived_uetrs(receipt: &Receipt, batch: &Batch) -> bool {
    let EntryBody::Batch { batch: first, .. } = &receipt.entry.body else { return false };
    let is_copy = |(first, transfer): (&Transfer, &Transfer)| {
        let uetr = transfer.uetr.or(first.uetr.filter(|uetr| uetr.is_derived()));
        *first == Transfer { uetr, ..transfer.clone() }
    };
    (first.date, first.atomic, first.transfers.len()) == (batch.date, batch.atomic, batch.transfers.len())
        && std::iter::zip(&first.transfers, &batch.transfers).all(is_copy)
}

impl Client {
    /// Returns the receipt for this content. Its result may be a conflict or an expiry.
    /// A batch that the gateway or `meridel submit` paid with derived UETRs counts as the same content.
    /// Any error leaves the result unknown, and submitting the same content again is always safe.
    pub async fn submit_batch(&self, batch: &SignedBatch) -> Result<Receipt, ClientError> {
        batch.validate().map_err(ClientError::Invalid)?;
        self.check_chain_id(batch.chain_id)?;
        let receipt = self
            .fetch_receipt(Request::Submit(Item::Batch(batch.clone())), |receipt| {
                matches!(&receipt.entry.body, EntryBody::Batch { batch: ordered, .. }
                if ordered.get_content_hash() == batch.get_content_hash())
            })
            .await?;
        let is_conflict =
            matches!(receipt.entry.body, EntryBody::Batch { result: BatchResult::Conflict, .. });
        if !is_conflict || batch.transfers.iter().all(|transfer| transfer.uetr.is_some()) {
            return Ok(receipt);
        }
        match self.find_receipt(batch.debtor, &batch.batch_id).await {
            Ok(first) if is_copy_with_derived_uetrs(&first, batch) => Ok(first),
            Err(error) if error.get_code() != Some(ErrorCode::NotFound) => Err(error),
            _ => Ok(receipt),
        }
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
    /// recovery, so they are asked again for a few seconds.
    pub async fn get_committed_receipt(&self, position: u64) -> Result<Receipt, ClientError> {
        for _ in 0..LAGGING_RETRY_COUNT {
            match self.get_receipt(position).await {
                Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                    tokio::time::sleep(LAGGING_RETRY_DELAY).await
                }
                result => return result,
            }
        }
        self.get_receipt(position).await
    }

    /// Returns the receipt of a batch that took this id. An id can be used again after its date
    /// window, so check the date. A `NotFound` refusal does not prove that no such batch exists.
    pub async fn find_receipt(&self, debtor: BankId, batch_id: &str) -> Result<Receipt, ClientError> {
        self.fetch_receipt(Request::FindReceipt { debtor, batch_id: batch_id.into() }, |receipt| {
            matches!(&receipt.entry.body, EntryBody::Batch { batch, result }
                if batch.debtor == debtor && batch.batch_id == batch_id && *result != BatchResult::Conflict)
        })
        .await
    }

    async fn fetch_receipt(
        &self,
        request: Request,
        is_requested: impl Fn(&Receipt) -> bool,
    ) -> Result<Receipt, ClientError> {
        let kind = match request {
            Request::Submit(Item::Batch(_)) => CallKind::Batch,
            Request::Submit(_) => CallKind::Control,
            _ => CallKind::Lookup,
        };
        let (request, is_requested) = (&request, &is_requested);
        self.call_with_failover(kind, |node| async move {
            let Response::Receipt(mut receipt) = node.call(request).await? else {
                return Err(NodeFailure::from_unexpected_response());
            };
            receipt.certificate = self.verify_certificate(&node, &receipt.certificate).await?;
            receipt.verify_inclusion().map_err(NodeFailure::InvalidAnswer)?;
            if !is_requested(&receipt) {
                return Err(NodeFailure::from_invalid_answer("the receipt is for another entry"));
            }
            Ok(receipt)
        })
        .await
    }
}
