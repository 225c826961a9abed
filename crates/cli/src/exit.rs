//! Ends the process without interrupting an HSM login, which can destroy the token.

use std::{
    ffi::c_int,
    io::Write,
    process::ExitCode,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use meridel_keystore::{finish_token_writes, has_used_hsm};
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

fn wait_for_logins() {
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
