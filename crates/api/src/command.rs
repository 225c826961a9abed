//! The channel from the API to the node's loop.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

use meridel_types::{
    Error, ErrorCode,
    api::{Request, Response},
};
use tokio::sync::{mpsc, oneshot};

use crate::{
    access::Credentials, budget::Meter, connection_table::ConnectionPermit, cost, memory::Reservation,
    metrics::RequestKind,
};

/// The capacity that the node should give its command channel.
pub const COMMAND_CAPACITY: usize = 1024;
/// The length of the node's queue bounds the memory of requests up to this size.
const MAX_UNCOUNTED_REQUEST_BYTES: usize = 8 << 10;

#[derive(Debug)]
pub enum Command {
    /// `id` is never reused within a process.
    Call { id: u64, request: Request, reply: Reply },
    /// Nobody waits for the response any more. The call may have been answered already.
    Cancel { id: u64 },
}

/// Delivers the response to one call.
#[derive(Debug)]
pub struct Reply {
    destination: Destination,
    meter: Option<Meter>,
    ticket: Option<Box<QueueTicket>>,
}

/// What a call holds while it waits for the node, even if its client has cancelled it or left.
pub(crate) struct QueueTicket {
    /// Set for another member's client.
    pub(crate) credentials: Option<Credentials>,
    _memory: Reservation,
}

impl QueueTicket {
    /// Returns `None` for a small request of the node's own bank.
    pub(crate) fn create(
        permit: &ConnectionPermit,
        credentials: Option<&Credentials>,
        request_length: usize,
    ) -> Option<Box<Self>> {
        let byte_count = if request_length > MAX_UNCOUNTED_REQUEST_BYTES { request_length } else { 0 };
        (credentials.is_some() || byte_count > 0).then(|| {
            let mut memory = permit.create_reservation();
            memory.grow(byte_count);
            Box::new(Self { credentials: credentials.copied(), _memory: memory })
        })
    }
}

impl std::fmt::Debug for QueueTicket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("QueueTicket").finish_non_exhaustive()
    }
}

#[derive(Debug)]
enum Destination {
    Single(oneshot::Sender<Response>),
    /// All calls of a stream share one channel, which its calls in flight bound.
    Stream {
        call_id: u64,
        sender: mpsc::UnboundedSender<(u64, Response)>,
    },
}

impl Reply {
    /// Returns a reply, and the receiver of its response.
    pub fn create_channel() -> (Self, oneshot::Receiver<Response>) {
        let (sender, receiver) = oneshot::channel();
        (Self { destination: Destination::Single(sender), meter: None, ticket: None }, receiver)
    }

    pub(crate) fn for_stream(call_id: u64, sender: mpsc::UnboundedSender<(u64, Response)>) -> Self {
        Self { destination: Destination::Stream { call_id, sender }, meter: None, ticket: None }
    }

    /// Charges `request` to the budget of `meter`, if there is one.
    pub(crate) fn with_meter(self, meter: Option<&Meter>, request: &Request) -> Self {
        meter.inspect(|meter| meter.charge_thread_time(cost::estimate_shared_time(request)));
        Self { meter: meter.cloned(), ..self }
    }

    pub(crate) fn with_ticket(self, ticket: Option<Box<QueueTicket>>) -> Self {
        Self { ticket, ..self }
    }

    pub(crate) fn take_ticket(&mut self) -> Option<Box<QueueTicket>> {
        self.ticket.take()
    }

    /// Runs the node's work on the request, and charges its time to the caller's budget.
    pub fn measure_work(&self, work: impl FnOnce()) {
        let Some(meter) = &self.meter else { return work() };
        let start_time = Instant::now();
        work();
        meter.charge_thread_time(start_time.elapsed());
    }

    /// Never blocks. A response that nobody waits for is dropped.
    pub fn send(self, response: Response) {
        if let (Some(meter), Response::Error(Error { code: ErrorCode::InvalidSignature, .. })) =
            (&self.meter, &response)
        {
            meter.charge_thread_time(cost::SIGNATURE_CHECK_TIME);
        }
        match self.destination {
            Destination::Single(sender) => drop(sender.send(response)),
            Destination::Stream { call_id, sender } => drop(sender.send((call_id, response))),
        }
    }
}

pub(crate) fn allocate_call_id() -> u64 {
    static NEXT_CALL_ID: AtomicU64 = AtomicU64::new(0);
    NEXT_CALL_ID.fetch_add(1, Ordering::Relaxed)
}

pub(crate) fn build_timeout_error(timeout: Duration) -> Error {
    let timeout_ms = timeout.as_millis();
    ErrorCode::Timeout
        .with(format!("no result within {timeout_ms} ms; a submitted item may still be ordered"))
}

pub(crate) fn build_shutdown_error() -> Error {
    ErrorCode::Unavailable.with("the node is stopping")
}

/// Makes one call. A timeout, or dropping the future, cancels it.
pub(crate) async fn call_node(
    commands: &mpsc::Sender<Command>,
    request: Request,
    meter: Option<&Meter>,
    timeout: Duration,
) -> Result<Response, Error> {
    call_node_with_ticket(commands, request, meter, None, timeout).await
}

pub(crate) async fn call_node_with_ticket(
    commands: &mpsc::Sender<Command>,
    request: Request,
    meter: Option<&Meter>,
    ticket: Option<Box<QueueTicket>>,
    timeout: Duration,
) -> Result<Response, Error> {
    let exchange = async {
        if let Some(meter) = meter {
            meter.wait_until_start(RequestKind::from(&request).is_storage_query()).await;
            meter.charge_thread_time(cost::FRAME_TIME);
        }
        let (id, (reply, receiver)) = (allocate_call_id(), Reply::create_channel());
        let reply = reply.with_meter(meter, &request).with_ticket(ticket);
        commands.send(Command::Call { id, request, reply }).await.ok()?;
        let mut guard = CancelOnDrop { id, commands: Some(commands) };
        let response = receiver.await.ok();
        guard.commands = None;
        response
    };
    match tokio::time::timeout(timeout, exchange).await {
        Ok(Some(Response::Error(error))) => Err(error),
        Ok(Some(response)) => Ok(response),
        Ok(None) => Err(build_shutdown_error()),
        Err(_) => Err(build_timeout_error(timeout)),
    }
}

struct CancelOnDrop<'a> {
    id: u64,
    commands: Option<&'a mpsc::Sender<Command>>,
}

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        if let Some(commands) = self.commands.cloned()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let id = self.id;
            runtime.spawn(async move { commands.send(Command::Cancel { id }).await.is_ok() });
        }
    }
}
