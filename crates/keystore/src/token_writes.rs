//! The calls in progress that write to a token, which the end of the process must not interrupt.
//!
//! SoftHSM truncates and rewrites a token's file at each login. See journal/bugs/stop-empties-softhsm-token.md.

use std::{
    sync::{Condvar, Mutex},
    time::Duration,
};

use crate::pkcs11::{TokenError, lock};

struct State {
    write_count: usize,
    is_stopping: bool,
    first_write_hook: Option<fn()>,
}

static STATE: Mutex<State> = Mutex::new(State { write_count: 0, is_stopping: false, first_write_hook: None });
static WRITE_ENDED: Condvar = Condvar::new();

/// Has `hook` run once before the first login, so that a program without an HSM needs no signal handlers.
pub fn set_first_token_write_hook(hook: fn()) {
    lock(&STATE).first_write_hook = Some(hook);
}

/// Refuses all further logins and key generations, and waits up to `timeout` for those in progress.
/// Returns true if none is left. Call it before the process ends.
pub fn finish_token_writes(timeout: Duration) -> bool {
    let mut state = lock(&STATE);
    state.is_stopping = true;
    let result = WRITE_ENDED.wait_timeout_while(state, timeout, |state| state.write_count > 0);
    result.expect("no holder of the lock panics").0.write_count == 0
}

/// A write is in progress while this value lives. A parent holds one for a child process that may log in.
pub struct TokenWrite(());

impl TokenWrite {
    pub(crate) fn start() -> Result<Self, TokenError> {
        Self::try_start().ok_or_else(|| TokenError::Other("the process is stopping".into()))
    }

    /// Returns `None` once `finish_token_writes` has been called.
    pub fn try_start() -> Option<Self> {
        let mut state = lock(&STATE);
        if state.is_stopping {
            return None;
        }
        if let Some(hook) = state.first_write_hook.take() {
            hook();
        }
        state.write_count += 1;
        Some(Self(()))
    }
}

impl Drop for TokenWrite {
    fn drop(&mut self) {
        lock(&STATE).write_count -= 1;
        WRITE_ENDED.notify_all();
    }
}
