//! Sessions with a PKCS#11 token. Every call here can block for as long as the device does.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::{Instant, SystemTime},
};

use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
};
use meridel_types::{Hash, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::{
    KeystoreError, Secret,
    softhsm::{TokenCopy, recover_tokens},
    token_writes::TokenWrite,
};

/// The DER form of the object identifier 1.3.101.112.
const ED25519_PARAMETERS: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// A module is never unloaded, because its threads may outlive its use. No device is called under this lock.
static MODULES: Mutex<BTreeMap<PathBuf, Arc<ModuleState>>> = Mutex::new(BTreeMap::new());

/// A token locks itself after a few wrong PINs, so each is tried once for each version of its file.
type RefusedLogins = Mutex<Vec<(Secret, Option<SystemTime>)>>;

#[derive(Default)]
struct ModuleState {
    /// The library and its user count. It is locked while the module is initialized or finalized.
    context: Mutex<Option<(Pkcs11, usize)>>,
    /// By token label. Each is locked during a login.
    refused_logins: Mutex<BTreeMap<String, Arc<RefusedLogins>>>,
    /// The latest use of any key that has failed to open since the module was initialized.
    failed_key_use_time: Mutex<Option<Instant>>,
}

/// How to reach a token. It holds no secret when serialized.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HsmToken {
    /// The vendor's PKCS#11 library.
    pub module: PathBuf,
    pub label: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pin_file: Option<PathBuf>,
    #[serde(skip)]
    entered_pin: Option<Secret>,
}

/// A key pair in a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HsmKeyLocation {
    pub token: HsmToken,
    /// The value of `CKA_ID`.
    #[serde(with = "hex")]
    pub key_id: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum TokenError {
    #[error("{}", describe_error(.0))]
    Pkcs11(#[from] Error),
    #[error(transparent)]
    PinFile(#[from] KeystoreError),
    #[error("{0}")]
    Other(String),
}

/// The library's own text for a return value is a paragraph of the specification.
fn describe_error(error: &Error) -> String {
    match error {
        Error::Pkcs11(value, function) => format!("C_{function:?} returned {value:?}"),
        Error::LibraryLoading(cause) => format!("cannot load the module: {cause}"),
        error => error.to_string(),
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

/// An initialized module. The last user finalizes it, so that the next one finds a token that has returned.
struct Module {
    state: Arc<ModuleState>,
    context: Pkcs11,
}

fn get_module_state(path: &Path) -> Result<Arc<ModuleState>, TokenError> {
    // Two links to one library share its state.
    let path = path.canonicalize().map_err(|cause| KeystoreError::from_io(path, cause))?;
    Ok(Arc::clone(lock(&MODULES).entry(path).or_default()))
}

impl Module {
    fn open(path: &Path) -> Result<Self, TokenError> {
        let state = get_module_state(path)?;
        let mut loaded = lock(&state.context);
        let (context, user_count) = match &mut *loaded {
            Some(loaded) => loaded,
            // A path without a directory would be looked up in the system's library path.
            empty => empty.insert((Pkcs11::new(Path::new(".").join(path))?, 0)),
        };
        if *user_count == 0 {
            match context.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
                Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        *user_count += 1;
        Ok(Self { state: Arc::clone(&state), context: context.clone() })
    }
}

impl Drop for Module {
    fn drop(&mut self) {
        if let Some((context, user_count)) = &mut *lock(&self.state.context) {
            *user_count -= 1;
            if *user_count == 0 {
                let _ = context.clone().finalize();
                *lock(&self.state.failed_key_use_time) = None;
            }
        }
    }
}

/// A session that is logged in. It closes before its module is finalized.
struct TokenSession {
    session: Session,
    module: Module,
}

impl HsmToken {
    pub fn new(module: PathBuf, label: String, pin_file: Option<PathBuf>) -> Self {
        Self { module, label, pin_file, entered_pin: None }
    }

    /// Asks for the PIN on the terminal, unless it has a file or has been entered.
    pub fn prompt_for_pin(&mut self) -> Result<(), KeystoreError> {
        if self.pin_file.is_none() && self.entered_pin.is_none() {
            self.entered_pin = Some(Secret::prompt(&format!("the PIN of token {:?}", self.label))?);
        }
        Ok(())
    }

    /// Fails unless the token is present and accepts the PIN.
    pub fn check_login(&self) -> Result<(), KeystoreError> {
        self.open_session(Pkcs11::open_rw_session).map(drop).map_err(|error| self.convert_error(error))
    }

    /// Generates an Ed25519 key pair that cannot leave the token.
    pub(crate) fn generate_key(&self, key_label: &str) -> Result<(HsmKeyLocation, PublicKey), KeystoreError> {
        let key_id = rand::random::<[u8; 16]>().to_vec();
        let public_key = self
            .open_session(Pkcs11::open_rw_session)
            .and_then(|token| generate_key_pair(&token.session, key_label, &key_id))
            .map_err(|error| self.convert_error(error))?;
        Ok((HsmKeyLocation { token: self.clone(), key_id }, public_key))
    }

    /// Returns true if [`Self::add_marker`] has stored `label` and `id`.
    pub(crate) fn has_marker(&self, label: &str, id: &[u8]) -> Result<bool, KeystoreError> {
        self.open_session(Pkcs11::open_ro_session)
            .and_then(|token| has_object(&token.session, label, id))
            .map_err(|error| self.convert_error(error))
    }

    /// The marker is an unused key pair, which every supported token can store, unlike a data object.
    pub(crate) fn add_marker(&self, label: &str, id: &[u8]) -> Result<(), KeystoreError> {
        let add_key_pair = |TokenSession { session, .. }: &TokenSession| {
            if has_object(session, label, id)? {
                Ok(())
            } else {
                generate_key_pair(session, label, id).map(drop)
            }
        };
        self.open_session(Pkcs11::open_rw_session)
            .and_then(|token| add_key_pair(&token))
            .map_err(|error| self.convert_error(error))
    }

    fn convert_error(&self, error: TokenError) -> KeystoreError {
        KeystoreError::Hsm { label: self.label.clone(), reason: error.to_string() }
    }

    fn open_session(
        &self,
        open: fn(&Pkcs11, cryptoki::slot::Slot) -> Result<Session, Error>,
    ) -> Result<TokenSession, TokenError> {
        recover_tokens();
        let module = Module::open(&self.module)?;
        let mut slots = module.context.get_slots_with_token()?;
        slots.retain(|slot| {
            module.context.get_token_info(*slot).is_ok_and(|token| token.label() == self.label)
        });
        let [slot] = slots[..] else {
            return Err(TokenError::Other(format!("{} tokens have this label, expected 1", slots.len())));
        };
        let token_info = module.context.get_token_info(slot)?;
        let token = TokenSession { session: open(&module.context, slot)?, module };
        self.log_in(&token, token_info.serial_number())?;
        Ok(token)
    }

    fn log_in(
        &self,
        TokenSession { session, module }: &TokenSession,
        serial_number: &str,
    ) -> Result<(), TokenError> {
        let (pin, modification_time) = match (&self.pin_file, &self.entered_pin) {
            (Some(path), _) => (Secret::read(path)?, path.metadata().and_then(|file| file.modified()).ok()),
            (None, Some(pin)) => (pin.clone(), None),
            (None, None) => return Err(TokenError::Other("the key file names no pin_file".into())),
        };
        let refused_logins =
            Arc::clone(lock(&module.state.refused_logins).entry(self.label.clone()).or_default());
        let (login, mut refused_logins) = ((pin, modification_time), lock(&refused_logins));
        if !refused_logins.contains(&login) {
            let _write = TokenWrite::start()?;
            let _copy = TokenCopy::create(serial_number).map_err(|error| {
                TokenError::Other(format!(
                    "a login could destroy the token, whose file cannot be copied: {error}"
                ))
            })?;
            match session.login(UserType::User, Some(&login.0.as_str().into())) {
                Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => return Ok(()),
                Err(Error::Pkcs11(RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange, _)) => {
                    refused_logins.push(login);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Err(TokenError::Other(
            "the PIN is incorrect; correct the PIN before any retry, or the token may lock itself".into(),
        ))
    }
}

fn has_object(session: &Session, label: &str, id: &[u8]) -> Result<bool, TokenError> {
    Ok(!session.find_objects(&[Attribute::Label(label.into()), Attribute::Id(id.into())])?.is_empty())
}

fn generate_key_pair(session: &Session, label: &str, id: &[u8]) -> Result<PublicKey, TokenError> {
    let common = [Attribute::Token(true), Attribute::Label(label.into()), Attribute::Id(id.into())];
    let public = [Attribute::Verify(true), Attribute::EcParams(ED25519_PARAMETERS.into())];
    let private = [
        Attribute::Private(true),
        Attribute::Sign(true),
        Attribute::Sensitive(true),
        Attribute::Extractable(false),
    ];
    let _write = TokenWrite::start()?;
    let (public_handle, private_handle) = session.generate_key_pair(
        &Mechanism::EccEdwardsKeyPairGen,
        &[&common[..], &public].concat(),
        &[&common[..], &private].concat(),
    )?;
    let protection = session
        .get_attributes(private_handle, &[AttributeType::AlwaysSensitive, AttributeType::NeverExtractable])?;
    if !matches!(protection[..], [Attribute::AlwaysSensitive(true), Attribute::NeverExtractable(true)]) {
        return Err(TokenError::Other(format!("the new key can be exported: {protection:?}")));
    }
    let attributes = session.get_attributes(public_handle, &[AttributeType::EcPoint])?;
    let point = if let [Attribute::EcPoint(point)] = &attributes[..] { &point[..] } else { &[] };
    // Some tokens wrap the point in a DER octet string.
    let key = point.try_into().or_else(|_| point.strip_prefix(&[0x04, 32]).unwrap_or(point).try_into());
    key.map(PublicKey)
        .map_err(|_| TokenError::Other(format!("CKA_EC_POINT has {} bytes, expected 32 or 34", point.len())))
}

/// A private key in an open session.
pub(crate) struct KeySession {
    token: TokenSession,
    handle: ObjectHandle,
}

impl KeySession {
    /// `use_time` is when a caller last needed the key.
    pub(crate) fn open(location: &HsmKeyLocation, use_time: Option<Instant>) -> Result<Self, TokenError> {
        let state = get_module_state(&location.token.module)?;
        let (result, mut failed_time) = (Self::find_key(location), lock(&state.failed_key_use_time));
        if use_time >= *failed_time {
            *failed_time = use_time.filter(|_| result.is_err());
        }
        result
    }

    /// Returns true if a key that was needed after `use_time` cannot open until the module is initialized
    /// again, which this session prevents.
    pub(crate) fn is_blocking_other_key(&self, use_time: Option<Instant>) -> bool {
        *lock(&self.token.module.state.failed_key_use_time) > use_time
    }

    fn find_key(location: &HsmKeyLocation) -> Result<Self, TokenError> {
        let token = location.token.open_session(Pkcs11::open_ro_session)?;
        let template = [Attribute::Class(ObjectClass::PRIVATE_KEY), Attribute::Id(location.key_id.clone())];
        match token.session.find_objects(&template)?[..] {
            [handle] => Ok(Self { token, handle }),
            ref handles => Err(TokenError::Other(format!(
                "{} private keys have the id {}, expected 1",
                handles.len(),
                hex::encode(&location.key_id)
            ))),
        }
    }

    /// The signature is unverified.
    pub(crate) fn sign_digest(&self, digest: &Hash) -> Result<Signature, TokenError> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes = self.token.session.sign(&mechanism, self.handle, &digest.0)?;
        let signature = bytes[..].try_into().map(Signature);
        signature
            .map_err(|_| TokenError::Other(format!("the signature has {} bytes, expected 64", bytes.len())))
    }
}
