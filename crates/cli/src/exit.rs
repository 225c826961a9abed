//! Ends the process without interrupting an HSM login, which can destroy the token.

use std::{
    ffi::c_int,
    io::Write,
    process::{ChildStdin, ExitCode},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use meridel_keystore::{TokenWrite, finish_token_writes, has_used_hsm};
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
    iterator::Signals,
    low_level::emulate_default_handler,
};

use crate::output::print_note;

/// A device that hangs must not prevent an orderly stop within the 30 s of the systemd units.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(25);
const NOTE_DELAY: Duration = Duration::from_secs(1);
/// `timeout` and `sudo` can deliver one request as two signals.
const DUPLICATE_SIGNAL_INTERVAL: Duration = Duration::from_millis(100);

static HAS_FATAL_SIGNAL: AtomicBool = AtomicBool::new(false);
/// Closing it stops the child that runs `stop_at_end_of_input`.
static CHILD_INPUT: Mutex<Option<ChildStdin>> = Mutex::new(None);

/// From now on, a signal that would end the process first waits for a login, and a second one ends that wait.
/// A server has installed its own handlers by then, and keeps them.
pub fn defer_stop_signals() {
    let fatal_signals = Vec::from_iter(
        [SIGTERM, SIGINT, SIGHUP].into_iter().filter(|signal| get_handler(*signal) == libc::SIG_DFL),
    );
    // A server's SIGHUP is a reload.
    let stop_signals = [SIGTERM, SIGINT].into_iter().filter(|signal| get_handler(*signal) != libc::SIG_IGN);
    let result = Signals::new(stop_signals.chain(fatal_signals.clone())).and_then(|signals| {
        thread::Builder::new().name("signals".into()).spawn(move || serve_signals(signals, &fatal_signals))
    });
    if let Err(error) = result {
        print_note(&format!("cannot defer signals during an HSM login: {error}"));
    }
}

/// A write past the file size limit then fails with `EFBIG`, and is handled like one to a full disk.
#[allow(unsafe_code)]
pub fn ignore_file_size_signal() {
    // SAFETY: `SIG_IGN` runs no code.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
}

#[allow(unsafe_code)]
fn get_handler(signal: c_int) -> libc::sighandler_t {
    // SAFETY: zero bytes are a valid `sigaction`, and a call without a new action only fills it in.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action);
        action.sa_sigaction
    }
}

fn serve_signals(mut signals: Signals, fatal_signals: &[c_int]) {
    let mut first_time = None::<Instant>;
    for signal in signals.forever() {
        match first_time {
            None => {
                let is_fatal = fatal_signals.contains(&signal);
                first_time = Some(Instant::now());
                HAS_FATAL_SIGNAL.store(is_fatal, Ordering::Relaxed);
                if is_fatal {
                    thread::spawn(move || {
                        wait_for_logins();
                        emulate_default_handler(signal)
                    });
                }
            }
            Some(time)
                if time.elapsed() > DUPLICATE_SIGNAL_INTERVAL && !finish_token_writes(Duration::ZERO) =>
            {
                let _ = emulate_default_handler(signal);
            }
            Some(_) => {}
        }
    }
}

/// Sends `request` to a child that may then log in. Keep the result until that child has ended: a stop closes `input`
/// and waits for the child, because the end of a container's main process kills all others.
pub fn send_child_request(input: ChildStdin, request: &str) -> Result<TokenWrite> {
    let mut child_input = CHILD_INPUT.lock().expect("no holder of the lock panics");
    let token_write = TokenWrite::try_start().context("the process is stopping")?;
    // If the child has failed, its status is the better error.
    let _ = writeln!(child_input.insert(input), "{request}");
    Ok(token_write)
}

/// Runs in a child. The end of the input is not counted as a signal, since a supervisor may signal the child too.
pub fn stop_at_end_of_input() {
    let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
    // The parent prints the note.
    finish_token_writes(LOGIN_TIMEOUT);
    let _ = emulate_default_handler(SIGTERM);
}

fn wait_for_logins() {
    // After this call, `send_child_request` stores no input.
    finish_token_writes(Duration::ZERO);
    CHILD_INPUT.lock().expect("no holder of the lock panics").take();
    if finish_token_writes(NOTE_DELAY) {
        return;
    }
    // Standard error may be a full pipe.
    thread::spawn(|| {
        print_note("waiting for an HSM login; a second signal ends the wait, and can damage the token")
    });
    finish_token_writes(LOGIN_TIMEOUT - NOTE_DELAY);
}

/// Does not return if an HSM key was used, because its module's exit handlers must not run.
pub fn finish_process(exit_code: u8) -> ExitCode {
    // That signal's thread ends the process, with the status that its sender expects.
    while HAS_FATAL_SIGNAL.load(Ordering::Relaxed) {
        thread::park();
    }
    wait_for_logins();
    if has_used_hsm() {
        let _ = std::io::stdout().flush();
        signal_hook::low_level::exit(exit_code.into());
    }
    exit_code.into()
}
