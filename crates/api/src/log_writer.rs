//! Standard error for a server: a reader that stops reading loses lines, and blocks nothing.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::AsFd,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::Duration,
};

const MAX_QUEUED_BYTES: usize = 1 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    queued: Vec<u8>,
    is_writing: bool,
    dropped_count: u64,
}

/// Queues each write, which must be a whole line, for a thread of its own.
#[derive(Clone, Default)]
pub struct LogWriter(Arc<(Mutex<State>, Condvar)>);

impl LogWriter {
    /// Also takes over the message of a panic, which would block on the same pipe.
    pub fn start() -> io::Result<Self> {
        // A descriptor of its own, so that a blocked write does not hold the lock of `io::stderr`.
        let writer = Self::with_output(File::from(io::stderr().as_fd().try_clone_to_owned()?))?;
        let panic_writer = writer.clone();
        std::panic::set_hook(Box::new(move |panic| {
            _ = panic_writer.clone().write(format!("{panic}\n").as_bytes());
            panic_writer.wait_until_written();
        }));
        Ok(writer)
    }

    fn with_output(output: impl Write + Send + 'static) -> io::Result<Self> {
        let writer = Self::default();
        let thread_writer = writer.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || thread_writer.write_lines(output))?;
        Ok(writer)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().expect("no holder panics")
    }

    fn write_lines(&self, mut output: impl Write) {
        let has_changed = &self.0.1;
        loop {
            let waiting = has_changed.wait_while(self.lock_state(), |state| state.queued.is_empty());
            let mut state = waiting.expect("no holder panics");
            let State { queued, dropped_count, .. } =
                std::mem::replace(&mut *state, State { is_writing: true, ..State::default() });
            drop(state);
            if dropped_count > 0 {
                tracing::warn!(dropped_count, "dropped log lines, because standard error was not read");
            }
            // A pipe keeps a short write whole, so lines of several processes do not mix.
            queued.split_inclusive(|byte| *byte == b'\n').for_each(|line| _ = output.write_all(line));
            self.lock_state().is_writing = false;
            has_changed.notify_all();
        }
    }

    fn wait_until_written(&self) -> bool {
        let is_busy = |state: &mut State| state.is_writing || !state.queued.is_empty();
        let result = self.0.1.wait_timeout_while(self.lock_state(), FLUSH_TIMEOUT, is_busy);
        result.is_ok_and(|(_, result)| !result.timed_out())
    }

    /// Waits for the last lines before the process exits. If nobody reads them, it redirects standard
    /// error to /dev/null, so that a final error message cannot keep the process alive.
    pub fn finish(&self) {
        if !self.wait_until_written()
            && let Ok(null) = File::options().write(true).open("/dev/null")
        {
            _ = rustix::stdio::dup2_stderr(null);
        }
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.lock_state();
        if state.queued.len() < MAX_QUEUED_BYTES {
            state.queued.extend_from_slice(line);
            self.0.1.notify_all();
        } else {
            state.dropped_count += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn unread_pipe_costs_bounded_memory_and_whole_lines() {
        let (reader, output) = io::pipe().unwrap();
        let mut writer = LogWriter::with_output(output).unwrap();
        (0..50_000).for_each(|index| writer.write_all(format!("{index:099}\n").as_bytes()).unwrap());
        assert!(writer.lock_state().queued.len() < MAX_QUEUED_BYTES + 100);
        assert!(writer.lock_state().dropped_count > 0);
        let lines = BufReader::new(reader).lines().take(10_000);
        assert!(lines.map(|line| line.unwrap().parse::<u32>().unwrap()).eq(0..10_000));
    }
}
