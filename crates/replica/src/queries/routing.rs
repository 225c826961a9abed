//! Routes client requests to the components that answer them, and the answers to the driver.

use meridel_types::{
    Certificate, Error, ErrorCode, Item, ReadQuery, Verified,
    api::{Request, Response},
};

use super::{
    history::{HistoryQueries, build_response, has_certified_answer},
    reads::select_authentic_blocks,
};
use crate::{
    Fallible, MarkedBlock, Output, Replica, RequestId, Store, Work,
    data_path::{inline_work::Duty, outbox::build_overload_error},
    message::compute_marker_key,
    ordering::monitor::RaisedFlag,
    persistence::history::PAGE_BYTES,
};

/// A detached node admits batches while its ledger is at most this old.
const MAX_DETACHED_AGE_MS: u64 = 2_000;

impl<S: Store> Replica<S> {
    pub(crate) fn respond(&mut self, id: RequestId, response: Response) {
        if self.requests.close_request(id) {
            self.outputs.push(Output::Respond { id, response });
        }
    }

    pub(crate) fn dispatch_request(&mut self, id: RequestId, request: Request) -> Fallible {
        self.requests.open_request(id);
        if let Some(answer) = self.answer_request(id, request).transpose() {
            self.respond(id, build_response(answer)?);
        }
        Ok(())
    }

    /// A briefly detached node is as current as one behind a queue, so batches wait in the outbox.
    fn is_briefly_detached(&self) -> bool {
        let missing_count = self.chain.root.get_ledger().size.saturating_sub(self.chain.ledger.get_size());
        self.chain.is_detached()
            && !self.chain.is_restoring
            && !self.is_recovering()
            && self.rejoin.is_replay_ending(missing_count)
            && self.now.unix_ms.abs_diff(self.chain.ledger.get_time_ms()) <= MAX_DETACHED_AGE_MS
    }

    /// Returns `None` if another component answers the request.
    fn answer_request(
        &mut self,
        id: RequestId,
        request: Request,
    ) -> Fallible<Option<Result<Response, Error>>> {
        // The quorum may return only once a bank has learned that its transport key is replaced.
        let request = match &request {
            Request::Submit(Item::Motion(signed)) if self.is_recovering() => {
                let position = self.chain.ledger.find_motion_position(&signed.motion.compute_digest());
                position.map_or(request, |position| Request::GetReceipt { position })
            }
            _ => request,
        };
        let is_certified = has_certified_answer(&request, self.chain.ledger.get_size());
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
                self.get_certified_history().read_epoch_links(first_epoch, PAGE_BYTES)?,
            )),
            Request::ApplyRecoveryOrder(order) => match self.apply_recovery_order(&order)? {
                Ok(()) => {
                    self.log.await_sync(id);
                    return Ok(None);
                }
                Err(error) => Err(error),
            },
            Request::Submit(item @ Item::Batch(_)) if self.is_briefly_detached() => {
                self.submit_item(id, item);
                return Ok(None);
            }
            _ if (self.is_recovering() && !is_certified) || self.chain.is_detached() => {
                Err(ErrorCode::Unavailable.with(meridel_types::CATCHING_UP_MESSAGE))
            }
            Request::Submit(item) => {
                self.submit_item(id, item);
                return Ok(None);
            }
            Request::Read(query) => {
                self.start_read(id, query);
                return Ok(None);
            }
            Request::RaiseFlag(accusation) => {
                self.raise_flag(RaisedFlag::from_operator(id, *accusation));
                return Ok(None);
            }
            Request::GetReceipt { .. }
            | Request::FindReceipt { .. }
            | Request::GetHistory { .. }
            | Request::GetConsistencyProof { .. } => {
                let queries =
                    HistoryQueries { history: self.get_certified_history(), table: self.storage.get_table() };
                queries.answer_request(request)?
            }
        }))
    }

    /// A receipt needs the whole tree that its certificate covers, so a detached node waits.
    pub(crate) fn send_ready_receipts(&mut self) -> Fallible {
        if self.chain.is_detached() {
            self.requests.drop_closed_receipts();
            return Ok(());
        }
        for (id, position, source) in self.requests.take_ready_receipts() {
            if self.requests.is_open(id) {
                let queries =
                    HistoryQueries { history: self.get_certified_history(), table: self.storage.get_table() };
                self.respond(id, build_response(queries.answer_submission(position, source))?);
            }
        }
        Ok(())
    }

    /// Answers the requests whose receipts wait until this node is attached.
    pub(crate) fn refuse_waiting_receipts(&mut self, error: &Error) {
        if self.chain.is_detached() {
            for (id, ..) in self.requests.take_ready_receipts() {
                self.respond(id, Response::Error(error.clone()));
            }
        }
    }

    fn start_read(&mut self, id: RequestId, query: ReadQuery) {
        if let Some(bank) = query.bank.filter(|bank| self.chain.ledger.find_member(*bank).is_none()) {
            self.respond(id, Response::Error(ErrorCode::NotFound.with(format!("{bank} is not a member"))));
        } else if !self.reads.add_read(id, query) {
            self.count_event("overload_refusals");
            self.respond(id, Response::Error(build_overload_error()));
        }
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
