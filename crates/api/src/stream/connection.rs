//! The event loop of one stream. One task serves all its requests.

use std::{pin::pin, sync::Arc};

use meridel_types::{
    Error, ErrorCode,
    api::{ClientFrame, Response, ServerFrame},
};
use tokio::{
    io::{ReadHalf, WriteHalf},
    sync::mpsc::{self, error::TrySendError},
    time::{Instant, sleep_until},
};

use super::{
    calls::Calls,
    frames::{FrameReader, Input},
};
use crate::{
    Shared,
    access::{Credentials, Role, TokenDigest},
    command::build_shutdown_error,
    config::extend_transfer_deadline,
    connection_table::ConnectionPermit,
    cost,
    listener::{Transport, wait_for_client_close},
    metrics::Interface,
};

/// After this many frames, the other tasks of the thread get their turn.
const FRAMES_PER_TURN: usize = 128;
/// Fewer for another member, whose requests are charged in full only once the replica has seen them.
const METERED_FRAMES_PER_TURN: usize = 8;

/// Why a stream ends.
enum Closure {
    Disconnected,
    /// The client is told the reason.
    Refused(Error),
}

impl From<Error> for Closure {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

impl From<std::io::Error> for Closure {
    fn from(_: std::io::Error) -> Self {
        Self::Disconnected
    }
}

pub(super) struct Connection {
    shared: Arc<Shared>,
    reader: ReadHalf<Box<dyn Transport>>,
    writer: WriteHalf<Box<dyn Transport>>,
    permit: Arc<ConnectionPermit>,
    role: Role,
    /// Set while input waits for the client's budget.
    resume_time: Option<Instant>,
    input: FrameReader,
    /// Whether `input` may hold complete frames.
    has_backlog: bool,
    calls: Calls,
    responses: mpsc::UnboundedReceiver<(u64, Response)>,
    read_deadline: Option<Instant>,
    /// The time by which the given number of bytes must be written. Each write extends it.
    write_deadline: Option<(Instant, usize)>,
}

impl Connection {
    pub(super) fn new(
        shared: Arc<Shared>,
        transport: Box<dyn Transport>,
        credentials: Credentials,
        permit: Arc<ConnectionPermit>,
    ) -> Self {
        let (reader, writer) = tokio::io::split(transport);
        let (response_sender, responses) = mpsc::unbounded_channel();
        Self {
            calls: Calls::new(Arc::clone(&shared), &permit, credentials, response_sender),
            shared,
            reader,
            writer,
            permit,
            role: Role::Anonymous,
            resume_time: None,
            input: FrameReader::default(),
            has_backlog: false,
            responses,
            read_deadline: None,
            write_deadline: None,
        }
    }

    /// Serves the stream until it ends, is evicted or loses its credentials, and then cancels its calls.
    pub(super) async fn run(mut self) {
        let permit = Arc::clone(&self.permit);
        let Err(closure) =
            permit.run_until_eviction(self.serve()).await.unwrap_or(Err(Closure::Disconnected));
        self.responses.close();
        self.calls.cancel_all_calls();
        for command in self.calls.commands.drain(..) {
            let _ = self.shared.commands.send(command).await;
        }
        if let Closure::Refused(error) = closure {
            let Calls { output, memory, .. } = &mut self.calls;
            self.shared.metrics.count_error(Interface::Stream, error.code);
            output.push_frame(&ServerFrame::Close(error), memory);
            let close = async {
                while output.has_work() {
                    output.write_to(&mut self.writer).await?;
                }
                wait_for_client_close(self.reader.unsplit(self.writer)).await
            };
            permit
                .run_until_eviction(tokio::time::timeout(self.shared.limits.get_handshake_timeout(), close))
                .await;
        }
    }

    async fn serve(&mut self) -> Result<std::convert::Infallible, Closure> {
        let shared = Arc::clone(&self.shared);
        let mut access = shared.access.subscribe();
        self.update_role()?;
        let mut timer = pin!(sleep_until(Instant::now()));
        let mut is_timer_set = false;
        loop {
            let now = Instant::now();
            self.process_input(now)?;
            self.permit.set_idle_since(self.calls.is_empty().then_some(now));
            if self.has_backlog {
                tokio::task::yield_now().await;
            }
            // The timer only moves to earlier deadlines, so most iterations leave it alone.
            if let Some(deadline) = self.update_deadlines(now)
                && (!is_timer_set || deadline < timer.deadline())
            {
                timer.as_mut().reset(deadline);
                is_timer_set = true;
            }
            let accepts_input = self.accepts_input();
            tokio::select! {
                biased;
                Ok(()) = access.changed() => self.update_role()?,
                () = &mut timer, if is_timer_set => {
                    is_timer_set = false;
                    self.check_deadlines(Instant::now())?;
                }
                Some(first) = self.responses.recv() => self.finish_calls(first),
                result = self.calls.output.write_to(&mut self.writer), if self.calls.output.has_work() => {
                    self.record_write(result?);
                }
                permit = shared.commands.reserve(), if self.calls.has_commands() => {
                    let command = self.calls.take_command().expect("the branch requires a command");
                    permit.map_err(|_| build_shutdown_error())?.send(command);
                }
                () = std::future::ready(()), if accepts_input && self.has_backlog => {}
                result = self.input.read_from(&mut self.reader), if accepts_input && !self.has_backlog => {
                    if !result? {
                        return Err(Closure::Disconnected);
                    }
                    self.has_backlog = true;
                }
            }
        }
    }

    fn update_role(&mut self) -> Result<(), Error> {
        self.role = self.shared.check_credentials(&self.calls.credentials, Role::Client)?.role;
        Ok(())
    }

    /// Returns false if the client has used up its share of the thread.
    fn check_budget(&mut self) -> bool {
        self.resume_time = self.calls.meter.as_ref().and_then(|meter| meter.find_start_time(false));
        self.resume_time.is_none()
    }

    /// Input waits while the node's channel has no room for a command outside the backlog, while a client over its
    /// limit does not read, and for the client's budget.
    fn accepts_input(&self) -> bool {
        let Calls { commands, output, memory, .. } = &self.calls;
        self.resume_time.is_none()
            && commands.is_empty()
            && (output.get_unsent_count() == 0 || memory.has_capacity(0))
    }

    fn process_input(&mut self, now: Instant) -> Result<(), Error> {
        if self.check_budget() && self.has_backlog && self.accepts_input() {
            let frame_count =
                if self.calls.meter.is_some() { METERED_FRAMES_PER_TURN } else { FRAMES_PER_TURN };
            for _ in 0..frame_count {
                let Some(input) = self.input.take_frame(&mut self.calls.memory)? else {
                    self.has_backlog = false;
                    break;
                };
                self.read_deadline = None;
                self.handle_input(now, input)?;
            }
        }
        self.calls.start_deferred_calls();
        while self.calls.has_commands() {
            match self.shared.commands.try_reserve() {
                Ok(permit) => permit.send(self.calls.take_command().expect("the loop requires a command")),
                Err(TrySendError::Full(())) => break,
                Err(TrySendError::Closed(())) => return Err(build_shutdown_error()),
            }
        }
        Ok(())
    }

    fn handle_input(&mut self, now: Instant, input: Input) -> Result<(), Error> {
        if let Some(meter) = &self.calls.meter {
            let (Input::Frame { length, .. } | Input::Refused { length, .. }) = input;
            meter.charge_thread_time(cost::FRAME_TIME + cost::estimate_transfer_time(length));
        }
        match input {
            Input::Refused { id, error, .. } => self.calls.refuse_request(id, error),
            Input::Frame { frame: ClientFrame::Request { id, request }, length } => {
                match self.role.require(Role::get_required(&request)) {
                    Ok(()) => self.calls.start_call(now, id, request, length)?,
                    Err(error) => self.calls.refuse_request(id, error),
                }
            }
            Input::Frame { frame: ClientFrame::Cancel { id }, .. } => self.calls.cancel_request(id),
            Input::Frame { frame: ClientFrame::Authenticate { operator_token }, .. } => {
                self.calls.credentials.token = Some(TokenDigest::new(&operator_token));
                self.update_role()?;
            }
        }
        Ok(())
    }

    fn finish_calls(&mut self, first: (u64, Response)) {
        let now = Instant::now();
        let others = std::iter::from_fn(|| self.responses.try_recv().ok());
        for (call_id, response) in std::iter::once(first).chain(others) {
            self.calls.finish_call(now, call_id, response);
        }
    }

    fn record_write(&mut self, written_count: usize) {
        self.calls.output.release_memory(written_count, &mut self.calls.memory);
        let timeout = self.shared.limits.get_transfer_timeout();
        self.write_deadline = self.write_deadline.and_then(|(deadline, due_count)| {
            (due_count > written_count).then(|| {
                (extend_transfer_deadline(deadline, written_count, timeout), due_count - written_count)
            })
        });
    }

    /// Starts and stops the transfer deadlines, and returns the earliest of all deadlines.
    fn update_deadlines(&mut self, now: Instant) -> Option<Instant> {
        let deadline = now + self.shared.limits.get_transfer_timeout();
        let awaits_frame = self.input.has_partial_frame() && self.accepts_input();
        self.read_deadline = awaits_frame.then(|| self.read_deadline.unwrap_or(deadline));
        if self.calls.output.has_work() {
            self.write_deadline.get_or_insert((deadline, self.calls.output.get_unsent_count()));
        }
        let write_deadline = self.write_deadline.map(|(deadline, _)| deadline);
        [
            self.read_deadline,
            write_deadline,
            self.calls.get_next_deadline(),
            self.resume_time,
            self.calls.query_start_time,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    fn check_deadlines(&mut self, now: Instant) -> Result<(), Closure> {
        self.calls.expire_calls(now);
        if self.write_deadline.is_some_and(|(deadline, _)| deadline <= now) {
            return Err(Closure::Disconnected);
        }
        if self.read_deadline.is_some_and(|deadline| deadline <= now) {
            let timeout_ms = self.shared.limits.transfer_timeout_ms;
            return Err(ErrorCode::Timeout
                .with(format!("a frame was incomplete after {timeout_ms} ms"))
                .into());
        }
        Ok(())
    }
}
