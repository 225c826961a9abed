//! Clients that send requests, verify the responses and retry.

use foldhash::HashMap;
use meridel_replica::RequestId;
use meridel_types::{
    ErrorCode, Item, Nonce, ReadQuery,
    api::{Request, Response, Verdict},
};
use rand::RngExt;

use crate::{
    Check, Cluster, MILLISECOND_US, Mark, NodeIndex, Violation,
    cluster::Event,
    get_bank,
    node::Input,
    trace::{describe_request, describe_response, trace},
};

const FAILOVER_DELAY_US: u64 = 500 * MILLISECOND_US;
const REFUSAL_DELAY_US: u64 = 100 * MILLISECOND_US;

pub type OperationId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// One attempt. A refusal is its result, and no result is required.
    Never,
    /// Repeats the request only if its node refuses it, is faulty or restarts. A correct node must
    /// carry it across leader changes and boundaries by itself.
    SameNode,
    /// Like `SameNode`, but a refusal for overload is a result.
    UntilOverloaded,
    /// Also tries another node every 500 ms, as the real client does.
    Failover,
}

struct Operation {
    request: Request,
    retry: Retry,
    /// The ledger size and the epoch when the operation began.
    size_floor: u64,
    epoch: u64,
    attempt: u32,
    node: NodeIndex,
    /// The newest request unless it was refused, and the run of the node that got it.
    pending: Option<(RequestId, u32)>,
    start_us: u64,
    response_us: Option<u64>,
    is_finished: bool,
    response: Option<Response>,
}

#[derive(Default)]
pub(crate) struct Clients {
    operations: Vec<Operation>,
    /// The requests that a replica may still answer.
    requests: HashMap<RequestId, OperationId>,
    request_count: u64,
    load_interval_us: Option<u64>,
}

impl Clients {
    pub fn get_operation_count(&self) -> usize {
        self.operations.len()
    }
}

impl Cluster {
    /// Starts an operation at `node`.
    pub fn send_request(&mut self, node: NodeIndex, request: Request, retry: Retry) -> OperationId {
        let id = self.clients.operations.len();
        self.clients.operations.push(Operation {
            request,
            retry,
            size_floor: self.checker.get_entries().len() as u64,
            epoch: self.checker.get_membership().get_epoch(),
            attempt: 0,
            node,
            pending: None,
            start_us: self.now_us,
            response_us: None,
            is_finished: false,
            response: None,
        });
        self.start_attempt(id, node);
        id
    }

    /// Starts another operation with the request and the node of operation `id`.
    pub(crate) fn repeat_request(&mut self, id: OperationId) -> OperationId {
        let Operation { request, node, retry, .. } = &self.clients.operations[id];
        self.send_request(*node, request.clone(), *retry)
    }

    pub fn submit_item(&mut self, node: NodeIndex, item: Item) -> OperationId {
        self.send_request(node, Request::Submit(item), Retry::SameNode)
    }

    /// Starts a fresh read of the accounts of bank `bank_index`.
    pub fn read_accounts(&mut self, node: NodeIndex, bank_index: usize, retry: Retry) -> OperationId {
        let (nonce, include_members) = (Nonce(self.random.random()), self.random.random_bool(0.1));
        let query =
            ReadQuery { nonce, bank: Some(get_bank(bank_index)), include_members, include_queue: true };
        self.send_request(node, Request::Read(query), retry)
    }

    /// Starts or stops a steady stream of batches that need no response. A node that catches up or
    /// recovers then has a moving target.
    pub fn set_load(&mut self, interval_us: Option<u64>) {
        if std::mem::replace(&mut self.clients.load_interval_us, interval_us).is_none() {
            self.handle_load_timer();
        }
    }

    pub(crate) fn handle_load_timer(&mut self) {
        let Some(interval_us) = self.clients.load_interval_us else { return };
        let node = self.choose_next_node(0, Retry::Failover);
        let batch = self.build_batch(node, &format!("load{}", self.clients.operations.len()), 1);
        self.send_request(node, Request::Submit(self.sign_batch(batch)), Retry::Never);
        self.schedule_event(self.now_us + interval_us, Event::LoadTimer);
    }

    /// Returns the verified response, or the refusal that ended the operation.
    pub fn find_response(&self, id: OperationId) -> Option<&Response> {
        self.clients.operations[id].response.as_ref()
    }

    /// Returns how long the operation waited for its response, or has waited so far.
    pub fn get_wait_us(&self, id: OperationId) -> u64 {
        let operation = &self.clients.operations[id];
        operation.response_us.unwrap_or(self.now_us) - operation.start_us
    }

    /// Describes an operation that must still get a response. Batches need none during a halt.
    pub fn find_unfinished_operation(&self) -> Option<String> {
        let is_halted = self.checker.model.is_halted();
        let is_required = |operation: &Operation| match operation.request {
            Request::Submit(Item::Batch(_)) if is_halted => false,
            Request::RaiseFlag(_) => self.is_exclusion_due(operation),
            _ => !operation.is_finished && operation.retry != Retry::Never,
        };
        let id = self.clients.operations.iter().position(is_required)?;
        let Operation { request, retry, node, attempt, .. } = &self.clients.operations[id];
        let request = describe_request(request);
        Some(format!(
            "operation {id} ({request}, {retry:?}) is unanswered in attempt {attempt} at node {node}"
        ))
    }

    /// A correct node that has proven a flag must get it decided, for as long as it runs.
    fn is_exclusion_due(&self, operation: &Operation) -> bool {
        let Some(Response::Flag(record)) = &operation.response else { return false };
        record.verdict == Verdict::Proven
            && !self.is_faulty(operation.node)
            && operation.pending.is_some_and(|(_, run)| run == self.nodes[operation.node].run)
            && !self.checker.model.state.refused.contains(&record.accusation.accused)
            // By the ledger's rules: a retired key still convicts, and a stolen one does not.
            && record.accusation.to_proof().is_ok_and(|proof| self.checker.model.is_valid(&Item::Proof(Box::new(proof)), self.get_unix_ms()))
    }

    fn start_attempt(&mut self, id: OperationId, node: NodeIndex) {
        self.clients.request_count += 1;
        let (request_id, is_running) = (self.clients.request_count, self.is_running(node));
        let operation = &mut self.clients.operations[id];
        operation.node = node;
        operation.attempt += 1;
        operation.pending = is_running.then_some((request_id, self.nodes[node].run));
        let request = operation.request.clone();
        trace!(self, "{node} <- operation {id} {}", describe_request(&request));
        if is_running {
            self.clients.requests.insert(request_id, id);
            self.schedule_input(self.now_us, node, Input::Request { id: request_id, request });
        }
        if self.clients.operations[id].retry != Retry::Never {
            self.set_client_timer(id, if is_running { FAILOVER_DELAY_US } else { REFUSAL_DELAY_US });
        }
    }

    fn set_client_timer(&mut self, id: OperationId, delay_us: u64) {
        let attempt = self.clients.operations[id].attempt;
        self.schedule_event(self.now_us + delay_us, Event::ClientTimer { operation: id, attempt });
    }

    /// Returns false for a submission that no correct node needs to answer with a receipt.
    fn is_answerable(&self, request: &Request) -> bool {
        let Request::Submit(item) = request else { return true };
        self.checker.model.is_answerable(item, self.get_next_ledger_time_ms())
    }

    pub(crate) fn handle_client_timer(&mut self, id: OperationId, attempt: u32) {
        let operation = &self.clients.operations[id];
        if operation.is_finished || operation.attempt != attempt {
            return;
        }
        let (node, retry) = (operation.node, operation.retry);
        let pending = operation.pending.filter(|&(_, run)| run == self.nodes[node].run);
        let is_answerable = self.is_answerable(&operation.request);
        if is_answerable && retry != Retry::Failover && pending.is_some() && !self.is_faulty(node) {
            return self.set_client_timer(id, FAILOVER_DELAY_US);
        }
        if let Some((request_id, _)) = pending.filter(|_| !is_answerable || self.random.random()) {
            self.schedule_input(self.now_us, node, Input::Cancel { id: request_id });
        }
        if is_answerable {
            let next_node = self.choose_next_node(node, retry);
            self.start_attempt(id, next_node);
        } else {
            self.clients.operations[id].is_finished = true;
        }
    }

    /// A random choice could name faulty nodes for longer than the progress limit, so it names none.
    fn choose_next_node(&mut self, node: NodeIndex, retry: Retry) -> NodeIndex {
        if retry != Retry::Failover && self.is_running(node) && !self.is_faulty(node) {
            return node;
        }
        let voter_count = self.config.voter_count;
        let offset = self.random.random_range(0..voter_count);
        let mut candidates = (0..voter_count).map(|index| (index + offset) % voter_count);
        candidates.find(|&candidate| !self.is_faulty(candidate) && self.is_running(candidate)).unwrap_or(node)
    }

    pub(crate) fn handle_response(
        &mut self,
        node: NodeIndex,
        request_id: RequestId,
        response: Response,
    ) -> Result<(), Violation> {
        let Some(id) = self.clients.requests.remove(&request_id) else {
            return Err(Check::Interface.with(format!("node {node} answers request {request_id} twice")));
        };
        trace!(self, "{node} -> operation {id} {}", describe_response(&response));
        let Operation { request, size_floor, epoch, .. } = &self.clients.operations[id];
        if let Response::Error(error) = &response {
            if !self.is_faulty(node) {
                self.checker.observe_refusal(request, error)?;
            }
            self.handle_refusal(id, request_id, response);
            return Ok(());
        }
        if let Err(error) = self.checker.verify_response(request, &response) {
            if self.nodes[node].interceptor.is_none() {
                let check =
                    if matches!(request, Request::Read(_)) { Check::FreshRead } else { Check::Receipt };
                return Err(
                    check.with(format!("the response of node {node} to operation {id} is invalid: {error}"))
                );
            }
            self.checker.coverage.record(Mark::FalseAnswerRejected);
            self.handle_refusal(id, request_id, Response::Error(error));
            return Ok(());
        }
        self.checker.observe_response(request, &response, *size_floor)?;
        if let (Request::Submit(Item::Batch(_)), Response::Receipt(receipt)) = (request, &response) {
            self.checker.coverage.record_if(receipt.position < *size_floor, Mark::RetryAnswered);
            self.checker.coverage.record_if(receipt.entry.epoch > *epoch, Mark::ReceiptAcrossBoundary);
        }
        self.finish_operation(id, response);
        Ok(())
    }

    fn handle_refusal(&mut self, id: OperationId, request_id: RequestId, response: Response) {
        let operation = &self.clients.operations[id];
        if operation.is_finished || operation.pending.is_none_or(|(pending_id, _)| pending_id != request_id) {
            return;
        }
        let is_answerable = self.is_answerable(&operation.request);
        self.checker.coverage.record_if(!is_answerable, Mark::InvalidItemRefused);
        // A faulty bank can keep its own queue full.
        let is_of_faulty_bank = matches!(&operation.request, Request::Submit(Item::Batch(batch)) if self.checker.model.faulty_banks.contains(&batch.debtor));
        let is_excess = (operation.retry == Retry::UntilOverloaded || is_of_faulty_bank)
            && matches!(&response, Response::Error(error) if error.code == ErrorCode::Overloaded);
        self.checker.coverage.record_if(is_excess, Mark::ExcessLoadRefused);
        if operation.retry == Retry::Never || is_excess || !is_answerable {
            return self.finish_operation(id, response);
        }
        self.clients.operations[id].pending = None;
        self.set_client_timer(id, REFUSAL_DELAY_US);
    }

    fn finish_operation(&mut self, id: OperationId, response: Response) {
        let response_us = self.get_turn_time_us(self.clients.operations[id].node);
        let operation = &mut self.clients.operations[id];
        operation.response_us = Some(response_us);
        operation.is_finished = true;
        operation.response = Some(response);
    }
}
