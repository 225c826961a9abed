//! Checks the responses to clients, first as a client would and then against the true history.

use std::sync::Arc;

use meridel_types::{
    Certificate, Entry, EntryBody, EpochLink, Error, ErrorCode, HistoryPage, Item, ReadProof, ReadQuery,
    Receipt, StatementKind,
    api::{NodeStatus, Request, Response, Verdict},
    merkle,
};

use super::Checker;
use crate::{Mark, Violation, violation::require};

fn expect(condition: bool, message: &str) -> Result<(), Error> {
    if condition { Ok(()) } else { Err(ErrorCode::InvalidProof.with(message)) }
}

/// Returns true if the entry of `receipt` is the final answer to the submission of `item`.
fn is_receipt_for(receipt: &Receipt, item: &Item) -> bool {
    receipt.entry.to_item().is_some_and(|ordered| ordered.compute_key() == item.compute_key())
}

impl Checker {
    fn verify_commit(&self, certificate: &Arc<Certificate>) -> Result<(), Error> {
        // The receipts of one block share a certificate.
        if self.accepted_commit.as_ref().is_some_and(|accepted| accepted == certificate) {
            return Ok(());
        }
        let membership = self.memberships.get(certificate.header.epoch as usize);
        let membership = membership.ok_or_else(|| ErrorCode::UnknownEpoch.with("the epoch has not begun"))?;
        membership.verify_commit(certificate).map(drop)
    }

    /// Verifies a response as a client does, with nothing but the chain of epoch certificates.
    pub(crate) fn verify_response(&self, request: &Request, response: &Response) -> Result<(), Error> {
        match (request, response) {
            (_, Response::Receipt(receipt)) => {
                self.verify_commit(&receipt.certificate)?;
                receipt.verify_inclusion()?;
                let is_requested = match (request, &receipt.entry.body) {
                    (Request::Submit(item), _) => is_receipt_for(receipt, item),
                    (Request::GetReceipt { position }, _) => receipt.position == *position,
                    (Request::FindReceipt { debtor, batch_id }, EntryBody::Batch { batch, .. }) => {
                        batch.debtor == *debtor && batch.batch_id == *batch_id
                    }
                    _ => false,
                };
                expect(is_requested, "the receipt is for another request")
            }
            (Request::Read(query), Response::Read(proof)) => {
                self.verify_commit(&proof.certificate)?;
                proof.verify_answer(query)
            }
            (&Request::GetHistory { position, limit }, Response::History(page)) => {
                self.verify_commit(&page.certificate)?;
                page.verify_inclusion()?;
                let is_requested =
                    page.frontier.get_size() == position && page.entries.len() <= limit as usize;
                expect(is_requested, "the page is not the requested one")
            }
            (Request::GetMemberProof, Response::MemberProof(proof)) => {
                self.verify_commit(&proof.certificate)?;
                proof.verify_members()
            }
            (&Request::GetEpochLinks { first_epoch }, Response::EpochLinks(links)) => {
                expect(
                    links.is_empty() || first_epoch as usize + links.len() < self.memberships.len(),
                    "too many links",
                )?;
                let memberships = self.memberships.iter().skip(first_epoch as usize);
                std::iter::zip(memberships, links)
                    .try_for_each(|(membership, link)| membership.verify_link(link).map(drop))
            }
            (&Request::GetConsistencyProof { old_size, new_size }, Response::ConsistencyProof(proof)) => {
                let find_tree = |size| (size, self.compute_root(size).unwrap_or(self.chain_id));
                merkle::verify_consistency(find_tree(old_size), find_tree(new_size), proof)
            }
            (Request::RaiseFlag(_), Response::Flag(_))
            | (Request::ListFlags, Response::Flags(_))
            | (Request::GetNodeStatus | Request::ApplyRecoveryOrder(_), Response::NodeStatus(_)) => Ok(()),
            _ => expect(false, "the response is of another kind than the request"),
        }
    }

    /// Checks a response that a client has accepted. `size_floor` is the ledger size at the request.
    pub(crate) fn observe_response(
        &mut self,
        request: &Request,
        response: &Response,
        size_floor: u64,
    ) -> Result<(), Violation> {
        match (request, response) {
            (_, Response::Receipt(receipt)) => self.observe_receipt(receipt),
            (Request::Read(query), Response::Read(proof)) => self.observe_read(query, proof, size_floor),
            (_, Response::History(page)) => self.observe_page(page),
            (_, Response::EpochLinks(links)) => self.observe_served_links(links),
            (Request::RaiseFlag(accusation), Response::Flag(record)) => {
                let (is_proven, accused) = (record.verdict == Verdict::Proven, accusation.accused);
                self.coverage.record(if is_proven { Mark::FlagProven } else { Mark::FlagDismissed });
                let is_proof = |proof: meridel_types::EquivocationProof| {
                    proof.first.statement != proof.second.statement
                        && self.memberships.iter().any(|membership| proof.verify(membership).is_ok())
                };
                require!(
                    !is_proven || accusation.to_proof().is_ok_and(is_proof),
                    Exclusion,
                    "a false flag against {accused} is proven"
                );
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Checks a correct node's refusal. Only `cancelled` is final: the reference allows no later entry for that copy.
    pub(crate) fn observe_refusal(&mut self, request: &Request, error: &Error) -> Result<(), Violation> {
        if let (Request::Submit(Item::Batch(batch)), ErrorCode::Cancelled) = (request, error.code) {
            let is_executed_copy =
                |entry: &Entry| entry.as_batch() == Some(batch) && entry.find_outcomes().is_some();
            require!(
                self.model.is_cancelled(batch) && !self.entries.iter().any(is_executed_copy),
                Receipt,
                "batch {:?} of {} is refused as cancelled, but is not, or has executed",
                batch.batch_id,
                batch.debtor
            );
            self.coverage.record(Mark::CancelledCopyRefused);
        }
        Ok(())
    }

    fn observe_commit_certificate(&mut self, certificate: &Arc<Certificate>) -> Result<(), Violation> {
        let kind = certificate.kind;
        require!(kind == StatementKind::Commit, Receipt, "a client accepts a {kind:?} certificate");
        self.accepted_commit = Some(Arc::clone(certificate));
        self.observe_certificate(certificate)
    }

    fn observe_receipt(&mut self, receipt: &Receipt) -> Result<(), Violation> {
        let Receipt { position, entry, certificate, .. } = receipt;
        self.observe_commit_certificate(certificate)?;
        let committed = self.entries.get(*position as usize);
        require!(
            committed == Some(entry),
            Receipt,
            "a receipt shows {entry:?} at {position}, which holds {committed:?}"
        );
        require!(
            entry.epoch == certificate.header.epoch,
            Receipt,
            "the receipt for {position} is of another epoch"
        );
        Ok(())
    }

    fn observe_read(
        &mut self,
        query: &ReadQuery,
        proof: &ReadProof,
        size_floor: u64,
    ) -> Result<(), Violation> {
        self.observe_commit_certificate(&proof.certificate)?;
        let size = proof.certificate.header.ledger.size;
        require!(
            size >= size_floor,
            FreshRead,
            "a read that began at ledger size {size_floor} returns size {size}"
        );
        require!(
            size < self.states.len() as u64,
            FreshRead,
            "a read returns size {size}, which no node has committed"
        );
        let state = &self.states[size as usize];
        if let (Some(bank), Some((leaf, _))) = (query.bank, &proof.accounts) {
            let expected = state.accounts.list_accounts(bank);
            require!(
                leaf.accounts == expected,
                Conservation,
                "a read at size {size} gives {leaf:?}, expected {expected:?}"
            );
            let expected = state.restrictions.get_controls(bank);
            require!(
                leaf.controls == expected,
                FreshRead,
                "a read at size {size} gives {leaf:?}, expected {expected:?}"
            );
        }
        if let (Some(bank), Some(queue)) = (query.bank, &proof.queue) {
            let expected = state.queue.list_transfers(bank);
            require!(
                *queue == expected,
                FreshRead,
                "a read at size {size} gives {queue:?}, expected {expected:?}"
            );
            self.coverage.record_if(!queue.is_empty(), Mark::QueueRead);
        }
        let refusals = proof.state.halt.iter().flat_map(|halt| &halt.refusals);
        let refused: Vec<_> = refusals.map(|refusal| refusal.bank).collect();
        require!(
            refused == state.refused,
            Halt,
            "a read at size {size} shows refusals of {refused:?}, expected {:?}",
            state.refused
        );
        self.coverage.record(Mark::ReadVerified);
        self.coverage.record_if(!refused.is_empty(), Mark::ReadInHalt);
        self.coverage.record_if(!proof.headers.is_empty(), Mark::ReadAcrossBlocks);
        Ok(())
    }

    fn observe_page(&mut self, page: &HistoryPage) -> Result<(), Violation> {
        self.observe_commit_certificate(&page.certificate)?;
        let start = page.frontier.get_size() as usize;
        let committed = self.entries.get(start..start + page.entries.len());
        require!(
            committed == Some(&page.entries),
            Fork,
            "the history page at {start} differs from the history"
        );
        self.coverage.record_if(!page.entries.is_empty(), Mark::HistoryVerified);
        Ok(())
    }

    fn observe_served_links(&mut self, links: &[EpochLink]) -> Result<(), Violation> {
        self.coverage.record_if(!links.is_empty(), Mark::EpochLinksVerified);
        links.iter().try_for_each(|link| self.observe_link(link))
    }

    /// Checks what a replica says about itself.
    pub(crate) fn observe_status(&self, status: &NodeStatus) -> Result<(), Violation> {
        let NodeStatus { bank, epoch, fault_bound, voter_count, quorum, ledger_size, .. } = *status;
        let expected_count = self.find_membership(epoch)?.get_voter_count() as u16;
        require!(
            (fault_bound, voter_count, quorum)
                == (self.fault_bound, expected_count, expected_count - self.fault_bound),
            FaultBound,
            "{bank} has f = {fault_bound}, {voter_count} voters and quorum {quorum} in epoch {epoch}"
        );
        let has_muted_peer = status.counters.contains_key("peers_muted");
        require!(
            !has_muted_peer || !self.model.faulty_banks.is_empty(),
            Interface,
            "{bank} ignores a correct peer"
        );
        let is_intact =
            !self.is_disk_lost(self.bank_indexes[&bank]) && !self.model.faulty_banks.contains(&bank);
        require!(
            status.data_loss_id.is_none() || !is_intact,
            Progress,
            "{bank} reports the loss of an intact disk"
        );
        let root = self.compute_root(ledger_size);
        require!(root == Some(status.history_root), Fork, "{bank} has another root at size {ledger_size}");
        let is_halted = !self.states[ledger_size as usize].refused.is_empty();
        require!(
            status.halt.is_some() == is_halted,
            Halt,
            "{bank} shows halt {:?} at size {ledger_size}",
            status.halt
        );
        Ok(())
    }
}
