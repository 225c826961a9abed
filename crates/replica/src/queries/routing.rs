//! Routes client requests to the components that answer them, and the answers to the driver.

use meridel_types::{
    CATCHING_UP_MESSAGE, Certificate, Error, ErrorCode, Verified,
    api::{Request, Response},
};

use super::{
    availability::Availability,
    history::{HistoryQueries, build_response},
    reads::select_authentic_blocks,
};
use crate::{
    Fallible, MarkedBlock, Replica, RequestId, Store, Work,
    data_path::inline_work::Duty,
    message::compute_marker_key,
    ordering::monitor::RaisedFlag,
    persistence::{certified_history::CertifiedHistory, history::PAGE_BYTES},
};

impl<S: Store> Replica<S> {
    pub(crate) fn respond(&mut self, id: RequestId, response: Response) {
        self.outputs.extend(self.requests.finish_request(id, response));
    }

    pub(crate) fn dispatch_request(&mut self, id: RequestId, request: Request) -> Fallible {
        self.requests.open_request(id);
        if let Some(answer) = self.answer_request(id, request).transpose() {
            self.respond(id, build_response(answer)?);
        }
        Ok(())
    }

    /// Returns `None` if another component answers the request.
    fn answer_request(
        &mut self,
        id: RequestId,
        request: Request,
    ) -> Fallible<Option<Result<Response, Error>>> {
        let availability = Availability {
            chain: &self.chain,
            rejoin: &self.rejoin,
            is_recovering: self.is_recovering(),
            unix_ms: self.now.unix_ms,
        };
        let Some(request) = availability.admit_request(request) else {
            return Ok(Some(Err(ErrorCode::Unavailable.with(CATCHING_UP_MESSAGE))));
        };
        Ok(Some(match request {
            Request::GetNodeStatus => Ok(Response::NodeStatus(Box::new(self.get_status(self.now)))),
            Request::GetRetiredNodeStatus => Err(ErrorCode::UnsupportedVersion
                .with("the encoding of a node's status has changed since 0.1.0; upgrade the client")),
            Request::GetMemberProof => {
                self.recovery.find_member_proof(&self.chain).map(Box::new).map(Response::MemberProof)
            }
            Request::GetVotingKeys => {
                let keys = self.config.voting_keys.iter().filter(|key| key.is_available());
                Ok(Response::VotingKeys(keys.map(|key| key.get_public_key()).collect()))
            }
            Request::ListFlags => Ok(Response::Flags(self.monitor.build_list())),
            Request::GetEpochLinks { first_epoch } => Ok(Response::EpochLinks(
                CertifiedHistory::new(&self.storage, &self.chain)
                    .read_epoch_links(first_epoch, PAGE_BYTES)?,
            )),
            Request::ApplyRecoveryOrder(order) => match self.apply_recovery_order(&order)? {
                Ok(()) => {
                    self.log.await_sync(id);
                    return Ok(None);
                }
                Err(error) => Err(error),
            },
            Request::Submit(item) => {
                self.submit_item(id, item);
                return Ok(None);
            }
            Request::Read(query) => match self.reads.add_read(id, query, &self.chain.ledger) {
                Ok(()) => return Ok(None),
                Err(error) => {
                    if error.code == ErrorCode::Overloaded {
                        self.count_event("overload_refusals");
                    }
                    Err(error)
                }
            },
            Request::RaiseFlag(accusation) => {
                self.raise_flag(RaisedFlag::from_operator(id, *accusation));
                return Ok(None);
            }
            Request::GetReceipt { .. }
            | Request::FindReceipt { .. }
            | Request::GetHistory { .. }
            | Request::GetConsistencyProof { .. } => {
                let queries = HistoryQueries {
                    history: CertifiedHistory::new(&self.storage, &self.chain),
                    table: self.storage.get_table(),
                };
                queries.answer_request(request)?
            }
        }))
    }

    /// Returns the time of the next step. A receipt needs the whole tree that its certificate covers, so a
    /// detached node waits.
    pub(crate) fn send_ready_receipts(&mut self) -> Fallible<Option<u64>> {
        if self.chain.is_detached() {
            self.requests.drop_closed_receipts();
            return Ok(None);
        }
        let queries = HistoryQueries {
            history: CertifiedHistory::new(&self.storage, &self.chain),
            table: self.storage.get_table(),
        };
        self.requests.answer_ready_receipts(
            |position, source| build_response(queries.answer_submission(position, source)),
            &mut self.outputs,
        )?;
        Ok(self.requests.has_ready_receipts().then_some(self.now.monotonic_us))
    }

    pub(crate) fn submit_read_marker(&mut self) {
        let (bank, now_us) = (self.config.bank, self.now.monotonic_us);
        if self.reads.has_unmarked_reads() && self.inline_work.can_take_marker(bank, Duty::Own, now_us) {
            let marker = self.reads.mark_reads(self.nonces.generate_nonce(), now_us);
            self.inline_work.insert_work(Work::ReadMarker(marker), bank, Duty::Own, now_us);
        }
    }

    /// Answers the reads whose markers were in blocks that catch-up has skipped.
    pub(crate) fn handle_marked_blocks(&mut self, blocks: &[MarkedBlock]) {
        let Some(certificate) = self.chain.commit.clone().filter(|_| !self.chain.is_detached()) else {
            return;
        };
        let blocks = select_authentic_blocks(blocks, self.chain.root.get_hash());
        for marker in blocks.iter().flat_map(|block| &block.read_markers) {
            self.inline_work.remove_key(&compute_marker_key(marker));
            self.count_event("synced_read_markers");
        }
        self.answer_reads(blocks, &certificate);
    }

    /// `blocks` are committed. The last is the certified one, and `chain.ledger` its state.
    pub(crate) fn answer_reads(&mut self, blocks: &[MarkedBlock], certificate: &Verified<Certificate>) {
        let is_open = |id| self.requests.is_open(id);
        for (id, proof) in self.reads.prove_reads(blocks, certificate, &self.chain.ledger, is_open) {
            self.respond(id, Response::Read(proof));
        }
    }
}
