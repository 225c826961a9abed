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

use crate::{budget::Meter, cost, metrics::RequestKind};

/// The capacity that the node should give its command channel.
pub const COMMAND_CAPACITY: usize = 1024;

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
        (Self { destination: Destination::Single(sender), meter: None }, receiver)
    }

    pub(crate) fn for_stream(call_id: u64, sender: mpsc::UnboundedSender<(u64, Response)>) -> Self {
        Self { destination: Destination::Stream { call_id, sender }, meter: None }
    }

    /// Charges `request` to the budget of `meter`, if there is one.
    pub(crate) fn with_meter(self, meter: Option<&Meter>, request: &Request) -> Self {
        meter.inspect(|meter| meter.charge_thread_time(cost::estimate_shared_time(request)));
        Self { meter: meter.cloned(), ..self }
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
    let exchange = async {
        if let Some(meter) = meter {
            meter.wait_until_start(RequestKind::from(&request).is_storage_query()).await;
            meter.charge_thread_time(cost::FRAME_TIME);
        }
        let (id, (reply, receiver)) = (allocate_call_id(), Reply::create_channel());
        let reply = reply.with_meter(meter, &request);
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
