//! Answers the requests for receipts, pages and proofs from the stored history.

use meridel_types::{
    BankId, BatchKey, BatchResult, Decision, Entry, EntryBody, Error, ErrorCode, MotionAction, Receipt,
    api::{Request, Response},
};

use super::requests::EntrySource;
use crate::{
    Fallible, History, TableReader,
    persistence::{certified_history::CertifiedHistory, history::PAGE_BYTES, store::ignore_missing_data},
};

/// A response or a refusal, unless a read has failed.
pub(super) type Answer = Fallible<Result<Response, Error>>;

/// Returns what the client gets for `answer`, and fails only if the node must stop.
pub(super) fn build_response(answer: Answer) -> Fallible<Response> {
    let message = "the node is still fetching that part of the history; another node can answer";
    let result = ignore_missing_data(answer)?.unwrap_or_else(|| Err(ErrorCode::Unavailable.with(message)));
    Ok(result.unwrap_or_else(Response::Error))
}

/// The history of an attached replica, read-only.
pub(super) struct HistoryQueries<'a, H, T> {
    pub history: CertifiedHistory<'a, H>,
    pub table: &'a T,
}

impl<H: History, T: TableReader> HistoryQueries<'_, H, T> {
    /// `request` must ask for a receipt, a page or a consistency proof.
    pub fn answer_request(&self, request: Request) -> Answer {
        let size = self.history.stored.get_size();
        match request {
            Request::GetReceipt { position } if position < size => self.build_receipt(position, None),
            Request::FindReceipt { debtor, batch_id } => self.find_receipt(debtor, &batch_id),
            Request::GetHistory { position, limit } if position <= size => self.read_history(position, limit),
            Request::GetConsistencyProof { old_size, new_size }
                if old_size <= new_size && new_size <= size =>
            {
                Ok(Ok(Response::ConsistencyProof(
                    self.history.stored.build_consistency_proof(old_size, new_size)?,
                )))
            }
            _ => Ok(Err(ErrorCode::NotFound
                .with(format!("the request is outside this node's history of {size} entries")))),
        }
    }

    /// Answers a submission whose entry is at `position`.
    pub fn answer_submission(&self, position: u64, source: EntrySource) -> Answer {
        match source {
            EntrySource::Memory(entry) => self.build_receipt(position, Some(entry)),
            EntrySource::Store => self.build_receipt(position, None),
            EntrySource::ProofAgainst(offender) => self.find_proof_receipt(offender, position),
        }
    }

    fn build_receipt(&self, position: u64, entry: Option<Entry>) -> Answer {
        Ok(Ok(Response::Receipt(self.history.build_receipt(position, entry)?)))
    }

    /// A later motion applies a refused exclusion. No batch lies between the two, so the search is short.
    fn find_proof_receipt(&self, offender: BankId, last_position: u64) -> Answer {
        for position in (0..=last_position).rev() {
            let entry = self.history.stored.read_entry(position)?;
            match &entry.body {
                EntryBody::Proof { proof, .. } if proof.offender == offender => {
                    return self.build_receipt(position, Some(entry));
                }
                EntryBody::Motion { motion, decision: Decision::Applied { .. } | Decision::Refused(_) }
                    if motion.motion.action == (MotionAction::Exclude { bank: offender }) =>
                {
                    break;
                }
                EntryBody::Batch { .. } => break,
                _ => {}
            }
        }
        Ok(Err(ErrorCode::InvalidEvidence.with(format!(
            "{offender} is no voter: a motion has excluded it at position {last_position}, so the proof is not ordered"
        ))))
    }

    fn find_receipt(&self, debtor: BankId, batch_id: &str) -> Answer {
        let build_error = |cause| {
            Err(ErrorCode::NotFound.with(format!("this node's duplicate table has {cause} of {debtor}")))
        };
        let Some(record) = self.table.find_batch_record(&BatchKey::from_batch_id(debtor, batch_id))? else {
            return Ok(build_error("no such batch_id"));
        };
        Ok(match self.build_receipt(record.position, None)? {
            // A table that was derived from the duplicate window alone may lack the id's first entry.
            Ok(Response::Receipt(Receipt {
                entry: Entry { body: EntryBody::Batch { result: BatchResult::Conflict, .. }, .. },
                ..
            })) => build_error("only a later conflict, and not the first entry, with this batch_id"),
            response => response,
        })
    }

    fn read_history(&self, position: u64, limit: u32) -> Answer {
        let epoch = match self.history.commit {
            _ if position < self.history.stored.get_size() => {
                Some(self.history.stored.read_entry(position)?.epoch)
            }
            Some(_) => Some(self.history.epoch),
            None => self.history.epoch.checked_sub(1),
        };
        Ok(match epoch.map(|epoch| self.history.find_commit_certificate(epoch)).transpose()?.flatten() {
            Some(certificate) => Ok(Response::History(self.history.stored.build_page(
                position,
                limit.into(),
                PAGE_BYTES,
                certificate,
            )?)),
            None => Err(ErrorCode::Unavailable.with("no block has been committed yet")),
        })
    }
}
