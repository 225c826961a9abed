//! The requests of one stream, from their frame to their response. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use meridel_types::{
    Error, ErrorCode, Item,
    api::{Request, Response},
};
use tokio::{
    sync::{Semaphore, mpsc},
    task::AbortHandle,
    time::Instant,
};

use super::frames::FrameWriter;
use crate::{
    Command, Reply, Shared,
    access::Credentials,
    budget::Meter,
    command::{QueueTicket, allocate_call_id, build_timeout_error, call_node},
    connection_table::ConnectionPermit,
    cost::{CALL_OVERHEAD_BYTES, STORAGE_RESPONSE_BYTES, admit_receipt},
    memory::{Reservation, ResponseSlot},
    metrics::{Interface, RequestKind},
    retry::{MotionKey, convert_search_error, is_ambiguous, resolve_retry},
};

/// Storage queries run on the replica's thread, so a stream's further ones wait their turn.
const MAX_ACTIVE_STORAGE_QUERIES: usize = 4;
/// Storage queries also wait while this much is unsent.
const MAX_UNSENT_BYTES: usize = 1 << 20;
/// A stream's new batches are refused while an earlier one has waited this long for the node's channel.
const MAX_BACKLOG_AGE: Duration = Duration::from_millis(500);

struct Call {
    client_id: u64,
    kind: RequestKind,
    started_at: Instant,
    reserved_count: usize,
    /// Set if `reserved_count` omits the response.
    slot: Option<ResponseSlot>,
    /// Set while a storage query waits for its turn, or a batch for the node's channel.
    deferred_request: Option<Box<Request>>,
    motion: Option<Box<MotionKey>>,
    /// Set once the history is searched for an earlier copy of the submitted item.
    search: Option<AbortHandle>,
}

pub(super) struct Calls {
    shared: Arc<Shared>,
    permit: Arc<ConnectionPermit>,
    /// Searches take turns among themselves, so that no history request delays a submission.
    search_slots: Arc<Semaphore>,
    /// By call id, which is also the order of their deadlines.
    calls: BTreeMap<u64, Call>,
    call_ids: foldhash::HashMap<u64, u64>,
    deferred_ids: BTreeSet<u64>,
    /// The own bank's batches that wait for the node's channel, with their encoded lengths. In the socket they would
    /// have no age, and nothing could refuse them.
    backlog: BTreeMap<u64, usize>,
    active_query_count: usize,
    response_sender: mpsc::UnboundedSender<(u64, Response)>,
    /// Commands that the node's channel has not taken yet.
    pub(super) commands: VecDeque<Command>,
    pub(super) output: FrameWriter,
    pub(super) memory: Reservation,
    pub(super) meter: Option<Meter>,
    pub(super) credentials: Credentials,
    /// Set while a storage query waits for the client's budget.
    pub(super) query_start_time: Option<Instant>,
}

impl Calls {
    pub(super) fn new(
        shared: Arc<Shared>,
        permit: &Arc<ConnectionPermit>,
        credentials: Credentials,
        response_sender: mpsc::UnboundedSender<(u64, Response)>,
    ) -> Self {
        let max_search_count = if permit.get_meter().is_some() { 1 } else { MAX_ACTIVE_STORAGE_QUERIES };
        Self {
            shared,
            permit: Arc::clone(permit),
            search_slots: Arc::new(Semaphore::new(max_search_count)),
            calls: BTreeMap::new(),
            call_ids: Default::default(),
            deferred_ids: Default::default(),
            backlog: BTreeMap::new(),
            active_query_count: 0,
            response_sender,
            commands: VecDeque::new(),
            output: FrameWriter::default(),
            memory: permit.create_reservation(),
            meter: permit.get_meter(),
            credentials,
            query_start_time: None,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Starts or refuses a request of `length` encoded bytes. An error ends the stream.
    pub(super) fn start_call(
        &mut self,
        now: Instant,
        client_id: u64,
        request: Request,
        length: usize,
    ) -> Result<(), Error> {
        if self.call_ids.contains_key(&client_id) {
            return Err(ErrorCode::Malformed.with(format!("request id {client_id} is already in flight")));
        }
        let (limit, kind) = (self.shared.limits.max_requests_in_flight, RequestKind::from(&request));
        // A storage query reserves its response when it starts.
        let response_bytes =
            if kind.is_storage_query() { 0 } else { self.shared.response_sizes.estimate_bytes(&request) };
        let request_bytes = length + CALL_OVERHEAD_BYTES;
        let batch = if let Request::Submit(Item::Batch(batch)) = &request { Some(batch) } else { None };
        // The refusal of one link would end the rest of its chain.
        let is_unchained = batch.is_some_and(|batch| batch.predecessor.is_none());
        let admission = if self.calls.len() >= limit {
            Err(ErrorCode::Overloaded.with(format!("{limit} requests of this stream are already in flight")))
        } else if is_unchained && self.is_backlog_overdue(now) {
            let message =
                "the node has not taken this stream's earlier batches in time; repeat this one later";
            Err(ErrorCode::Overloaded.with(message))
        } else {
            self.reserve_call(request_bytes, response_bytes)
        };
        let slot = match admission {
            Ok(slot) => slot,
            Err(error) => {
                self.refuse_request(client_id, error);
                return Ok(());
            }
        };
        let call_id = allocate_call_id();
        let motion = MotionKey::from_request(&request).map(Box::new);
        let mut call = Call {
            client_id,
            kind,
            started_at: now,
            reserved_count: request_bytes + if slot.is_some() { 0 } else { response_bytes },
            slot,
            deferred_request: None,
            motion,
            search: None,
        };
        if kind.is_storage_query() {
            call.deferred_request = Some(Box::new(request));
            self.deferred_ids.insert(call_id);
        } else if batch.is_some()
            && self.meter.is_none()
            && (self.has_backlog() || !self.has_channel_capacity())
        {
            call.deferred_request = Some(Box::new(request));
            self.backlog.insert(call_id, length);
        } else {
            self.push_call_command(call_id, request, length);
        }
        self.calls.insert(call_id, call);
        self.call_ids.insert(client_id, call_id);
        Ok(())
    }

    fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    fn has_channel_capacity(&self) -> bool {
        self.commands.len() < self.shared.commands.capacity()
    }

    fn is_backlog_overdue(&self, now: Instant) -> bool {
        self.backlog.keys().next().is_some_and(|id| now >= self.calls[id].started_at + MAX_BACKLOG_AGE)
    }

    /// Returns the next command for the node's channel. The backlog comes last.
    pub(super) fn take_command(&mut self) -> Option<Command> {
        if self.commands.is_empty() {
            let (call_id, length) = self.backlog.pop_first()?;
            let call = self.calls.get_mut(&call_id).expect("a deferred call is in flight");
            let request = call.deferred_request.take().expect("a deferred call has its request");
            self.push_call_command(call_id, *request, length);
        }
        self.commands.pop_front()
    }

    pub(super) fn has_commands(&self) -> bool {
        !self.commands.is_empty() || self.has_backlog()
    }

    fn reserve_call(
        &mut self,
        request_bytes: usize,
        response_bytes: usize,
    ) -> Result<Option<ResponseSlot>, Error> {
        self.memory.try_grow(request_bytes)?;
        if response_bytes == 0 {
            return Ok(None);
        }
        self.memory.reserve_response(response_bytes).inspect_err(|_| self.memory.shrink(request_bytes))
    }

    pub(super) fn refuse_request(&mut self, client_id: u64, error: Error) {
        self.shared.metrics.count_error(Interface::Stream, error.code);
        self.output.push_error(client_id, error, &mut self.memory);
    }

    /// Starts the storage queries whose turn has come. They wait while earlier responses are
    /// unsent, so that a client that reads slowly gets its answers later instead of refusals.
    pub(super) fn start_deferred_calls(&mut self) {
        // Another member's responses are paced, so that more would only delay its receipts.
        let (max_query_count, max_unsent_bytes) =
            if self.meter.is_some() { (1, 1) } else { (MAX_ACTIVE_STORAGE_QUERIES, MAX_UNSENT_BYTES) };
        self.query_start_time = None;
        while self.active_query_count < max_query_count
            && self.output.get_unsent_count() < max_unsent_bytes
            && let Some(call_id) = self.deferred_ids.first().copied()
        {
            self.query_start_time = self.meter.as_ref().and_then(|meter| meter.find_start_time(true));
            if self.query_start_time.is_some() {
                return;
            }
            if let Err(error) = self.memory.try_grow(STORAGE_RESPONSE_BYTES) {
                if self.active_query_count > 0 {
                    return;
                }
                let call = self.remove_call(call_id).expect("a deferred call is in flight");
                self.refuse_request(call.client_id, error);
                continue;
            }
            self.deferred_ids.remove(&call_id);
            self.active_query_count += 1;
            let call = self.calls.get_mut(&call_id).expect("a deferred call is in flight");
            call.reserved_count += STORAGE_RESPONSE_BYTES;
            let request = call.deferred_request.take().expect("a deferred call has its request");
            self.push_call_command(call_id, *request, 0);
        }
    }

    pub(super) fn finish_call(&mut self, now: Instant, call_id: u64, response: Response) {
        if is_ambiguous(&response)
            && let Some(Call { kind: RequestKind::Submit, search: None, .. }) = self.calls.get(&call_id)
        {
            return self.start_search(call_id, response);
        }
        let Some(call) = self.remove_call(call_id) else { return };
        if let Response::Error(error) = response {
            return self.refuse_request(call.client_id, error);
        }
        if let (RequestKind::Submit, Response::Receipt(receipt)) = (call.kind, &response)
            && let request_length = call.reserved_count - CALL_OVERHEAD_BYTES
            && let Err(error) = admit_receipt(receipt, request_length, &self.memory, self.meter.as_ref())
        {
            return self.refuse_request(call.client_id, error);
        }
        self.shared.metrics.observe_latency(Interface::Stream, call.kind, now - call.started_at);
        let may_refuse = call.kind != RequestKind::Submit;
        self.output.push_response(call.client_id, response, may_refuse, call.slot, &mut self.memory);
    }

    /// The call stays in flight, with its deadline and its reservation, until the search sends its response.
    fn start_search(&mut self, call_id: u64, response: Response) {
        let call = self.calls.get_mut(&call_id).expect("the caller has found the call");
        let (shared, slots) = (Arc::clone(&self.shared), Arc::clone(&self.search_slots));
        let (sender, meter) = (self.response_sender.clone(), self.meter.clone());
        let (motion, mut memory) = (call.motion.as_deref().copied(), self.permit.create_reservation());
        let task = tokio::spawn(async move {
            let (_slot, timeout) = (slots.acquire().await, shared.limits.get_request_timeout());
            let call = |request| call_node(&shared.commands, request, meter.as_ref(), timeout);
            let response = match memory.try_grow(STORAGE_RESPONSE_BYTES) {
                // Boxed, to keep a task small while it waits for its slot.
                Ok(()) => Box::pin(resolve_retry(response, motion, call)).await,
                Err(error) => convert_search_error(error),
            };
            drop((memory, sender.send((call_id, response))));
        });
        call.search = Some(task.abort_handle());
    }

    pub(super) fn cancel_request(&mut self, client_id: u64) {
        if let Some(&call_id) = self.call_ids.get(&client_id) {
            self.cancel_call(call_id);
        }
    }

    pub(super) fn cancel_all_calls(&mut self) {
        while let Some(&call_id) = self.calls.keys().next() {
            self.cancel_call(call_id);
        }
    }

    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        self.calls.values().next().map(|call| call.started_at + self.shared.limits.get_request_timeout())
    }

    pub(super) fn expire_calls(&mut self, now: Instant) {
        while self.get_next_deadline().is_some_and(|deadline| deadline <= now)
            && let Some((&call_id, &Call { client_id, .. })) = self.calls.first_key_value()
        {
            self.cancel_call(call_id);
            self.refuse_request(client_id, build_timeout_error(self.shared.limits.get_request_timeout()));
        }
    }

    fn push_call_command(&mut self, id: u64, request: Request, length: usize) {
        let ticket =
            QueueTicket::create(&self.permit, self.meter.is_some().then_some(&self.credentials), length);
        let reply = Reply::for_stream(id, self.response_sender.clone())
            .with_meter(self.meter.as_ref(), &request)
            .with_ticket(ticket);
        self.commands.push_back(Command::Call { id, request, reply });
    }

    fn cancel_call(&mut self, id: u64) {
        if self.remove_call(id).is_some_and(|call| call.deferred_request.is_none()) {
            self.commands.push_back(Command::Cancel { id });
        }
    }

    fn remove_call(&mut self, call_id: u64) -> Option<Call> {
        let call = self.calls.remove(&call_id)?;
        self.call_ids.remove(&call.client_id);
        call.search.iter().for_each(AbortHandle::abort);
        self.memory.shrink(call.reserved_count);
        if call.kind.is_storage_query() && !self.deferred_ids.remove(&call_id) {
            self.active_query_count -= 1;
        }
        self.backlog.remove(&call_id);
        Some(call)
    }
}
