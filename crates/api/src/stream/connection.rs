//! The event loop of one stream. One task serves all its requests.

use std::{pin::pin, sync::Arc};

use meridel_types::{
    Error, ErrorCode, PublicKey,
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
    access::Role,
    command::build_shutdown_error,
    listener::{Transport, wait_for_client_close},
    memory::Reservation,
    metrics::Interface,
};

/// After this many frames, the other streams and the replica get their turn.
const FRAMES_PER_TURN: usize = 128;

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
    role: Role,
    input: FrameReader,
    /// Whether `input` may hold complete frames.
    has_backlog: bool,
    calls: Calls,
    responses: mpsc::UnboundedReceiver<(u64, Response)>,
    read_deadline: Option<Instant>,
    /// The time by which the given number of bytes must be written.
    write_deadline: Option<(Instant, usize)>,
}

impl Connection {
    pub(super) fn new(
        shared: Arc<Shared>,
        transport: Box<dyn Transport>,
        role: Role,
        memory: Reservation,
    ) -> Self {
        let (reader, writer) = tokio::io::split(transport);
        let (response_sender, responses) = mpsc::unbounded_channel();
        Self {
            calls: Calls::new(Arc::clone(&shared), memory, response_sender),
            shared,
            reader,
            writer,
            role,
            input: FrameReader::default(),
            has_backlog: false,
            responses,
            read_deadline: None,
            write_deadline: None,
        }
    }

    /// Serves the stream until it ends or `access_key` is revoked, and then cancels its calls.
    pub(super) async fn run(mut self, access_key: Option<PublicKey>) {
        let Err(closure) = self.serve(access_key).await;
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
            let _ = tokio::time::timeout(self.shared.limits.get_handshake_timeout(), close).await;
        }
    }

    async fn serve(&mut self, access_key: Option<PublicKey>) -> Result<std::convert::Infallible, Closure> {
        let shared = Arc::clone(&self.shared);
        let mut revocation = pin!(shared.access.wait_for_revocation(access_key));
        let mut timer = pin!(sleep_until(Instant::now()));
        let mut is_timer_set = false;
        loop {
            let now = Instant::now();
            self.process_input(now)?;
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
                () = &mut revocation => Err(ErrorCode::Unauthorized.with("the access key was replaced"))?,
                () = &mut timer, if is_timer_set => {
                    is_timer_set = false;
                    self.check_deadlines(Instant::now())?;
                }
                Some(first) = self.responses.recv() => self.finish_calls(first),
                result = self.calls.output.write_to(&mut self.writer), if self.calls.output.has_work() => {
                    self.record_write(result?);
                }
                permit = shared.commands.reserve(), if !self.calls.commands.is_empty() => {
                    let command = self.calls.commands.pop_front().expect("the branch requires a command");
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

    /// Input waits while the node's channel is full, or while a client over its limit does not read.
    fn accepts_input(&self) -> bool {
        let Calls { commands, output, memory, .. } = &self.calls;
        commands.is_empty() && (output.get_unsent_count() == 0 || memory.has_capacity(0))
    }

    fn process_input(&mut self, now: Instant) -> Result<(), Error> {
        if self.has_backlog && self.accepts_input() {
            for _ in 0..FRAMES_PER_TURN {
                let Some(input) = self.input.take_frame(&mut self.calls.memory)? else {
                    self.has_backlog = false;
                    break;
                };
                self.read_deadline = None;
                self.handle_input(now, input)?;
            }
        }
        self.calls.start_deferred_calls();
        while let Some(command) = self.calls.commands.pop_front() {
            match self.shared.commands.try_send(command) {
                Ok(()) => {}
                Err(TrySendError::Full(command)) => {
                    self.calls.commands.push_front(command);
                    break;
                }
                Err(TrySendError::Closed(_)) => return Err(build_shutdown_error()),
            }
        }
        Ok(())
    }

    fn handle_input(&mut self, now: Instant, input: Input) -> Result<(), Error> {
        match input {
            Input::Refused { id, error } => self.calls.refuse_request(id, error),
            Input::Frame { frame: ClientFrame::Request { id, request }, length } => {
                match self.role.require(Role::get_required(&request)) {
                    Ok(()) => self.calls.start_call(now, id, request, length)?,
                    Err(error) => self.calls.refuse_request(id, error),
                }
            }
            Input::Frame { frame: ClientFrame::Cancel { id }, .. } => self.calls.cancel_request(id),
            Input::Frame { frame: ClientFrame::Authenticate { operator_token }, .. } => {
                self.role = self.shared.access.check_token(&operator_token)?;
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
        self.calls.memory.shrink(written_count);
        self.write_deadline = self.write_deadline.and_then(|(deadline, due_count)| {
            (due_count > written_count).then(|| (deadline, due_count - written_count))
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
        [self.read_deadline, write_deadline, self.calls.get_next_deadline()].into_iter().flatten().min()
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
