//! A key in an HSM that callers can use without depending on the device's health.
//!
//! One thread owns the session, and verifies every signature. After an error or a timeout, calls fail
//! at once until a probe gets a valid signature in time. See journal/hsm.md.

use std::{
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use meridel_types::{Error, ErrorCode, ExternalKey, Hash, PreparedKey, PublicKey, Signature};

use crate::{
    HsmKeyLocation,
    pkcs11::{KeySession, TokenError, lock},
};

/// For callers that can wait, which are all except the node.
pub const CLIENT_HSM_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay from the last call to a probe. It also bounds how often a bad device can stall a caller.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// SoftHSM rewrites a token at each login, during which other processes do not find it.
const FIRST_OPEN_RETRY_COUNT: usize = 8;
const MAX_RETRY_DELAY_MS: u64 = 100;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

static HAS_STARTED_WORKER: AtomicBool = AtomicBool::new(false);

/// If true, the process must end without its exit handlers. A module's own can crash a key's thread, which may be
/// in a slow call or in the module's thread-local destructors even after the key is dropped.
pub fn has_used_hsm() -> bool {
    HAS_STARTED_WORKER.load(Ordering::Relaxed)
}

#[derive(Clone, Copy, Debug, Default)]
pub struct HsmCounters {
    pub signature_count: u64,
    /// Changes to the unavailable state.
    pub outage_count: u64,
    /// The time for which callers have waited.
    pub wait_us: u64,
}

#[derive(Debug, Default, PartialEq)]
enum Availability {
    #[default]
    Connecting,
    Available,
    Unavailable(String),
}

#[derive(Debug, Default)]
struct State {
    availability: Availability,
    /// Set while the device works on a login or a signature.
    deadline: Option<Instant>,
    /// When a caller last needed the key. A retired or future key is only probed.
    use_time: Option<Instant>,
    counters: HsmCounters,
}

#[derive(Debug)]
struct Shared {
    location: HsmKeyLocation,
    public_key: PublicKey,
    timeout: Duration,
    state: Mutex<State>,
}

struct Request {
    digest: Hash,
    /// Dropped on failure, whose reason is then in the state.
    reply: SyncSender<Signature>,
}

#[derive(Debug)]
struct WorkerHandle {
    /// Holds one request for each waiting caller, and those that timed out in one outage.
    requests: Sender<Request>,
    /// Disconnects when the session is closed.
    exit: Mutex<Receiver<()>>,
}

/// The key accesses the device only from the first call of `is_available` or `try_sign`.
#[derive(Debug)]
pub struct HsmKey {
    shared: Arc<Shared>,
    worker: OnceLock<WorkerHandle>,
}

impl HsmKey {
    pub fn new(location: HsmKeyLocation, public_key: PublicKey, timeout: Duration) -> Self {
        let shared = Arc::new(Shared { location, public_key, timeout, state: Mutex::default() });
        Self { shared, worker: OnceLock::new() }
    }

    pub fn get_counters(&self) -> HsmCounters {
        lock(&self.shared.state).counters
    }

    /// Fails, with the reason, unless the token makes a valid signature in time.
    pub fn check_signing(&self) -> Result<(), Error> {
        self.try_sign(&compute_probe_digest()).map(drop)
    }

    /// Starts to connect in the background, unless that has happened.
    pub fn connect(&self) {
        self.get_worker();
    }

    fn get_worker(&self) -> &WorkerHandle {
        self.worker.get_or_init(|| {
            let ((requests, request_receiver), (exit_sender, exit)) = (mpsc::channel(), mpsc::channel());
            HAS_STARTED_WORKER.store(true, Ordering::Relaxed);
            let shared = Arc::clone(&self.shared);
            let run_worker = move || {
                Worker { shared, session: None }.serve_requests(&request_receiver);
                drop(exit_sender);
            };
            if let Err(error) = thread::Builder::new().name("hsm".into()).spawn(run_worker) {
                self.shared.record_failure(&mut lock(&self.shared.state), format!("no thread: {error}"));
            }
            WorkerHandle { requests, exit: Mutex::new(exit) }
        })
    }
}

impl ExternalKey for HsmKey {
    fn get_public_key(&self) -> PublicKey {
        self.shared.public_key
    }

    fn is_available(&self) -> bool {
        self.connect();
        let mut state = lock(&self.shared.state);
        state.use_time = Some(Instant::now());
        self.shared.check_deadline(&mut state);
        state.availability == Availability::Available
    }

    fn try_sign(&self, digest: &Hash) -> Result<Signature, Error> {
        let (shared, worker, start) = (&self.shared, self.get_worker(), Instant::now());
        lock(&shared.state).use_time = Some(start);
        shared.check_availability(&lock(&shared.state))?;
        let (reply, receiver) = mpsc::sync_channel(1);
        let _ = worker.requests.send(Request { digest: *digest, reply });
        let result = receiver.recv_timeout(shared.timeout);
        let mut state = lock(&shared.state);
        state.counters.wait_us += start.elapsed().as_micros() as u64;
        state.counters.signature_count += u64::from(result.is_ok());
        if result == Err(RecvTimeoutError::Timeout) {
            shared.record_failure(&mut state, shared.describe_timeout());
        }
        result.or_else(|_| {
            shared.check_availability(&state)?;
            Err(shared.build_error("the request was dropped during an outage"))
        })
    }
}

impl Drop for HsmKey {
    /// Waits for the session to close, so that a process that ends leaves none open on the device.
    fn drop(&mut self) {
        if let Some(WorkerHandle { requests, exit }) = self.worker.take() {
            drop(requests);
            let _ = lock(&exit).recv_timeout(CLOSE_TIMEOUT);
        }
    }
}

impl Shared {
    /// Only the first opening is retried here, because a command waits for it. Probes repeat the later ones.
    fn open_session(&self) -> Result<KeySession, TokenError> {
        let is_first = lock(&self.state).availability == Availability::Connecting;
        let use_time = lock(&self.state).use_time;
        for _ in 0..if is_first { FIRST_OPEN_RETRY_COUNT } else { 0 } {
            if let Ok(session) = KeySession::open(&self.location, use_time) {
                return Ok(session);
            }
            thread::sleep(Duration::from_millis(rand::random_range(0..MAX_RETRY_DELAY_MS)));
        }
        KeySession::open(&self.location, use_time)
    }

    fn build_error(&self, reason: &str) -> Error {
        ErrorCode::Unavailable
            .with(format!("the HSM token {:?} cannot sign: {reason}", self.location.token.label))
    }

    fn describe_timeout(&self) -> String {
        format!("no signature within {} ms", self.timeout.as_millis())
    }

    fn check_availability(&self, state: &State) -> Result<(), Error> {
        match &state.availability {
            Availability::Unavailable(reason) => Err(self.build_error(reason)),
            Availability::Connecting | Availability::Available => Ok(()),
        }
    }

    /// Notices a probe that hangs, for which no caller waits.
    fn check_deadline(&self, state: &mut State) {
        if state.deadline.take_if(|deadline| *deadline < Instant::now()).is_some() {
            self.record_failure(state, self.describe_timeout());
        }
    }

    fn record_failure(&self, state: &mut State, reason: String) {
        state.counters.outage_count += u64::from(!matches!(state.availability, Availability::Unavailable(_)));
        if !matches!(&state.availability, Availability::Unavailable(previous) if *previous == reason) {
            tracing::warn!(token = ?self.location.token.label, key = %self.public_key, ?reason, "the HSM is unavailable");
        }
        state.availability = Availability::Unavailable(reason);
    }

    fn record_recovery(&self) {
        if std::mem::replace(&mut lock(&self.state).availability, Availability::Available)
            != Availability::Available
        {
            tracing::info!(token = ?self.location.token.label, key = %self.public_key, "the HSM is available");
        }
    }
}

/// No other message has this domain, so the signature authorizes nothing.
fn compute_probe_digest() -> Hash {
    Hash::digest_value("meridel/hsm-probe/1", &())
}

struct Worker {
    shared: Arc<Shared>,
    session: Option<(KeySession, PreparedKey)>,
}

impl Worker {
    fn serve_requests(mut self, requests: &Receiver<Request>) {
        self.probe_token();
        loop {
            match requests.recv_timeout(PROBE_INTERVAL) {
                Ok(Request { digest, reply }) => {
                    let is_available = lock(&self.shared.state).availability == Availability::Available;
                    if is_available && let Some(signature) = self.sign_in_time(&digest) {
                        let _ = reply.send(signature);
                    }
                }
                Err(RecvTimeoutError::Timeout) => self.probe_token(),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn probe_token(&mut self) {
        if self.sign_in_time(&compute_probe_digest()).is_some() {
            self.shared.record_recovery();
        }
        let use_time = lock(&self.shared.state).use_time;
        self.session.take_if(|(session, _)| session.is_blocking_other_key(use_time));
    }

    /// Records the reason if it returns `None`.
    fn sign_in_time(&mut self, digest: &Hash) -> Option<Signature> {
        let result = self.sign_and_verify(digest);
        let mut state = lock(&self.shared.state);
        let is_in_time = state.deadline.take().is_some_and(|deadline| Instant::now() <= deadline);
        match result {
            Ok(signature) if is_in_time => return Some(signature),
            Ok(_) => self.shared.record_failure(&mut state, self.shared.describe_timeout()),
            Err(error) => {
                self.shared.record_failure(&mut state, error.to_string());
                // Closing can block, so it happens without the lock.
                drop(state);
                self.session = None;
            }
        }
        None
    }

    fn sign_and_verify(&mut self, digest: &Hash) -> Result<Signature, TokenError> {
        let Shared { public_key, timeout, state, .. } = &*self.shared;
        let (session, verifier) = match &mut self.session {
            Some(session) => session,
            empty => {
                // A login that hangs is reported too.
                lock(state).deadline = Some(Instant::now() + CLIENT_HSM_TIMEOUT);
                let verifier =
                    PreparedKey::new(public_key).map_err(|error| TokenError::Other(error.message))?;
                empty.insert((self.shared.open_session()?, verifier))
            }
        };
        lock(state).deadline = Some(Instant::now() + *timeout);
        let signature = session.sign_digest(digest)?;
        // A faulty Ed25519 signature can reveal the key, so it does not leave this thread.
        if !verifier.verify(digest, &signature) {
            return Err(TokenError::Other(format!("the signature is not valid under the key {public_key}")));
        }
        Ok(signature)
    }
}
