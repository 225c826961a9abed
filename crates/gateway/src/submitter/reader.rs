//! What the gateway knows from its fresh reads: ledger time, the members, a halt, and whether its payment key is current.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meridel_client::{Client, ClientConfig};
use meridel_types::{Date, Error, ErrorCode, KeyHandle, LedgerCommitment, MemberRecord, PublicKey};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    driver::Driver,
    journal::LedgerView,
    ledger_time::{LedgerClock, LedgerTime},
};

pub(crate) const FENCE_CAUSE: &str = "this gateway does not have the bank's current payment key; \
    install that key, or use the gateway that has it";
/// The wait of a request for the ledger and its history.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A fresh read of the ledger.
pub(super) struct LedgerRead {
    pub ledger: LedgerCommitment,
    pub clock: LedgerClock,
    members: Arc<[MemberRecord]>,
    pub view: LedgerView,
    /// `None` if the gateway is fenced.
    pub payment_key: Option<Arc<KeyHandle>>,
}

fn read_payment_key(client: &Client, path: &Path) -> Result<Arc<KeyHandle>> {
    let config = ClientConfig { operator_token: None, ..ClientConfig::read(path)? };
    let key = config.load_options(Arc::clone(client.get_verifier()))?.payment_key;
    key.map(Arc::new).with_context(|| format!("{} names no payment_key", path.display()))
}

/// Bounds a request's wait for `read`.
pub(super) async fn limit_read_time<T>(read: impl Future<Output = Result<T>>) -> Result<T, Error> {
    let cause = || format!("the ledger and its history could not be read within {READ_TIMEOUT:?}");
    let result = timeout(READ_TIMEOUT, read).await.ok().with_context(cause).flatten();
    result.map_err(|error| ErrorCode::Unavailable.with(format!("{error:#}")))
}

pub(crate) struct LedgerReader {
    client: Client,
    client_config_path: PathBuf,
    driver: Driver,
    payment_key: watch::Sender<Arc<KeyHandle>>,
    /// The flag is unknown until `time` has a read.
    is_fenced: AtomicBool,
    is_halted: AtomicBool,
    has_failed_member_read: AtomicBool,
    time: LedgerTime,
}

impl LedgerReader {
    pub(super) fn new(driver: Driver, client_config_path: PathBuf) -> Result<Self> {
        Ok(Self {
            payment_key: watch::Sender::new(read_payment_key(&driver.client, &client_config_path)?),
            client: driver.client.clone(),
            client_config_path,
            driver,
            is_fenced: AtomicBool::new(false),
            is_halted: AtomicBool::new(false),
            has_failed_member_read: AtomicBool::new(false),
            time: LedgerTime::default(),
        })
    }

    pub fn get_time(&self) -> &LedgerTime {
        &self.time
    }

    /// Returns the configured key, also while the gateway is fenced.
    pub(super) fn get_payment_key(&self) -> Arc<KeyHandle> {
        Arc::clone(&self.payment_key.borrow())
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted.load(Ordering::Relaxed)
    }

    /// Whether the ledger has another payment key for the bank, as after a failover to another site.
    pub fn is_fenced(&self) -> bool {
        self.is_fenced.load(Ordering::Relaxed)
    }

    /// Returns the members of a fresh read.
    pub async fn read_members(&self) -> Result<Arc<[MemberRecord]>, Error> {
        let read = limit_read_time(self.read_ledger()).await;
        Ok(read.inspect_err(|_| self.has_failed_member_read.store(true, Ordering::Relaxed))?.members)
    }

    /// Whether no read has succeeded since [`Self::read_members`] last failed.
    pub fn has_failed_member_read(&self) -> bool {
        self.has_failed_member_read.load(Ordering::Relaxed)
    }

    /// Indexes the history up to a fresh read, and fails if the gateway is fenced. Every answer that says
    /// that a message has not paid and will not pay needs this first.
    pub async fn scan_history(&self) -> Result<LedgerCommitment, Error> {
        limit_read_time(async {
            let read = self.read_ledger().await?;
            ensure!(read.payment_key.is_some(), FENCE_CAUSE);
            self.driver.journal.index_history(read.ledger).await.map(|()| read.ledger)
        })
        .await
    }

    /// Updates the fence and the clock from a fresh read.
    pub(super) async fn read_ledger(&self) -> Result<LedgerRead> {
        let read = self.driver.read_ledger().await?;
        let (ledger, time_ms) = (read.ledger, read.ledger.time_ms);
        let arrival = Instant::now();
        self.is_halted.store(read.halt.is_some(), Ordering::Relaxed);
        let members = self.driver.fetch_members(read.membership.get_epoch()).await?;
        let own = members.iter().find(|record| record.member.bank == self.client.get_bank());
        let ledger_key = own.context("the bank is no member")?.member.payment_key.key;
        let view = LedgerView { date: Date::from_unix_ms(time_ms), payment_key: Some(ledger_key) };
        let payment_key = self.update_fence(ledger_key);
        let clock = self.time.record_read(time_ms, read.membership.get_epoch(), arrival);
        self.has_failed_member_read.store(false, Ordering::Relaxed);
        Ok(LedgerRead { ledger, clock, members, view, payment_key })
    }

    /// Returns the payment key, if it is `ledger_key`.
    fn update_fence(&self, ledger_key: PublicKey) -> Option<Arc<KeyHandle>> {
        if ledger_key != self.payment_key.borrow().get_public_key() {
            // The operator may have installed the new key.
            match read_payment_key(&self.client, &self.client_config_path) {
                Ok(key) if key.get_public_key() == ledger_key => _ = self.payment_key.send_replace(key),
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(reason = ?format!("{error:#}"), "cannot read the payment key again")
                }
            }
        }
        let payment_key =
            Some(Arc::clone(&self.payment_key.borrow())).filter(|key| key.get_public_key() == ledger_key);
        self.is_fenced.store(payment_key.is_none(), Ordering::Relaxed);
        payment_key
    }
}
