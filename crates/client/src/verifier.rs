//! What a process has verified about one chain. All its clients should share one [`Verifier`].

use std::{
    path::Path,
    sync::{Arc, Mutex, RwLock, RwLockReadGuard},
};

use meridel_types::{
    Certificate, EpochChain, EpochCheckpoint, EpochLink, Error, ErrorCode, Genesis, Hash, LedgerCommitment,
    Membership, RECEIPT_VERSION, Receipt, ReceiptFile,
};

use crate::{
    ClientError, MemberList, certificate_cache::CertificateCache, epoch_store::EpochStore,
    member_list::SharedMemberList,
};

/// Genesis, the verified chain of epochs, the member list, and the recently verified certificates.
///
/// With a state directory, the chain starts at the newest epoch of the previous run. The links
/// before it are verified again, from disk or from the nodes, only when something needs them.
pub struct Verifier {
    genesis: Arc<Genesis>,
    chain_id: Hash,
    chain: RwLock<EpochChain>,
    /// Grows from genesis towards the start of `chain`, and then replaces it. Locked before `chain`.
    backfill: Mutex<Option<EpochChain>>,
    certificates: CertificateCache,
    store: Option<EpochStore>,
    pub(crate) members: SharedMemberList,
    /// Held while a client advances or downloads the member list.
    pub(crate) member_update: Arc<tokio::sync::Mutex<()>>,
}

/// Appends those of `links` that `chain` lacks, and returns their first epoch and the valid ones.
fn extend_chain<'a>(
    chain: &mut EpochChain,
    first_epoch: u64,
    links: &'a [EpochLink],
) -> (u64, &'a [EpochLink], Result<(), Error>) {
    let start = chain.get_newest().get_epoch();
    let new_links = links.get(start.saturating_sub(first_epoch) as usize..).unwrap_or_default();
    let result = chain.extend(new_links);
    (start, &new_links[..(chain.get_newest().get_epoch() - start) as usize], result)
}

impl Verifier {
    /// `genesis` must have passed `Genesis::verify`. A damaged checkpoint in `state_directory` is an
    /// error, because ignoring it would make the client trust the voters of an older epoch again.
    pub fn new(genesis: Arc<Genesis>, state_directory: Option<&Path>) -> Result<Arc<Self>, ClientError> {
        let chain_id = genesis.compute_chain_id();
        let store =
            state_directory.map(|directory| EpochStore { directory: directory.join(chain_id.to_string()) });
        store.iter().try_for_each(|store| meridel_keystore::refuse_other_owner(&store.directory))?;
        let stored = store.as_ref().map_or(Ok(None), EpochStore::load_checkpoint);
        let chain = match stored.map_err(|cause| ClientError::Config(format!("cannot load {cause}")))? {
            Some(chain) if chain.get_newest().get_chain_id() == chain_id => chain,
            Some(_) => {
                return Err(ClientError::Config("state_directory holds another chain's checkpoint".into()));
            }
            None => EpochChain::new(&genesis).map_err(ClientError::Invalid)?,
        };
        let (chain, backfill, certificates) =
            (RwLock::new(chain), Mutex::default(), CertificateCache::default());
        let members = SharedMemberList::new(&genesis, chain_id, store.clone());
        Ok(Arc::new(Self {
            genesis,
            chain_id,
            chain,
            backfill,
            certificates,
            store,
            members,
            member_update: Arc::default(),
        }))
    }

    /// Returns the newest verified member list, which may be out of date.
    pub fn get_member_list(&self) -> Arc<MemberList> {
        self.members.get_list()
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn get_chain_id(&self) -> Hash {
        self.chain_id
    }

    /// Returns the subdirectory of `state_directory` for this chain.
    pub fn get_directory(&self) -> Option<&Path> {
        self.store.as_ref().map(|store| store.directory.as_path())
    }

    fn read_chain(&self) -> RwLockReadGuard<'_, EpochChain> {
        self.chain.read().expect("no writer panics")
    }

    pub fn get_newest_membership(&self) -> Arc<Membership> {
        Arc::clone(self.read_chain().get_newest())
    }

    pub fn get_newest_epoch(&self) -> u64 {
        self.read_chain().get_newest().get_epoch()
    }

    /// Also counts an epoch that another process has stored since this verifier was created.
    pub(crate) async fn read_newest_epoch(&self) -> u64 {
        let epoch = self.get_newest_epoch();
        let Some(store) = self.store.clone() else { return epoch };
        tokio::task::spawn_blocking(move || store.find_later_epoch(epoch))
            .await
            .ok()
            .flatten()
            .unwrap_or(epoch)
    }

    pub(crate) fn has_epoch(&self, epoch: u64) -> bool {
        let chain = self.read_chain();
        (chain.get_first_epoch()..=chain.get_newest().get_epoch()).contains(&epoch)
    }

    /// May block while it verifies the stored links.
    pub fn get_membership(&self, epoch: u64) -> Result<Arc<Membership>, Error> {
        self.find_missing_link(epoch)?;
        self.read_chain().get_membership(epoch)
    }

    /// Returns the links that close the epochs before `epoch`. They are complete after
    /// `Client::fetch_membership(0)`. Until then, a client that started from an imported
    /// checkpoint lacks some, and none is returned. It may block while it verifies the stored links.
    pub fn get_links_before(&self, epoch: u64) -> Vec<EpochLink> {
        if epoch == 0 || self.find_missing_link(0) != Ok(None) {
            return Vec::new();
        }
        self.read_chain().get_links().iter().take(epoch as usize).cloned().collect()
    }

    /// Returns the last state of `epoch`, if the chain in memory has its link.
    pub(crate) fn find_closing_state(&self, epoch: u64) -> Option<LedgerCommitment> {
        let chain = self.read_chain();
        let link = chain.get_links().get(epoch.checked_sub(chain.get_first_epoch())? as usize)?;
        Some(link.certificate.header.ledger)
    }

    /// Adds the epoch links, as [`Self::get_links_before`] returns them, to a verified receipt.
    pub fn build_receipt_file(&self, receipt: Receipt) -> ReceiptFile {
        let epoch_links = self.get_links_before(receipt.entry.epoch);
        ReceiptFile { version: RECEIPT_VERSION, receipt, epoch_links }
    }

    /// Makes later verifiers with this state directory start from `checkpoint`. `trusted_hash` must
    /// come from a party that has verified that membership.
    pub fn import_checkpoint(
        &self,
        checkpoint: &EpochCheckpoint,
        trusted_hash: Hash,
    ) -> Result<(), ClientError> {
        let store = self
            .store
            .as_ref()
            .ok_or_else(|| ClientError::Config("state_directory is not configured".into()))?;
        if (checkpoint.chain_id, checkpoint.fault_bound) != (self.chain_id, self.genesis.fault_bound) {
            return Err(ClientError::Invalid(
                ErrorCode::WrongChain.with("the checkpoint is of another chain"),
            ));
        }
        let chain = EpochChain::from_checkpoint(checkpoint, trusted_hash).map_err(ClientError::Invalid)?;
        store
            .store_checkpoint(chain.get_newest())
            .map_err(|cause| ClientError::Config(format!("cannot store {cause}")))
    }

    /// Returns the epoch of the next link to fetch before the membership of `epoch` is known.
    pub(crate) fn find_missing_link(&self, epoch: u64) -> Result<Option<u64>, Error> {
        if epoch < self.read_chain().get_first_epoch() {
            return self.update_backfill(0, &[]);
        }
        Ok(Some(self.get_newest_epoch()).filter(|&newest_epoch| newest_epoch < epoch))
    }

    /// Verifies and keeps `links`, of which the first closes `first_epoch`. Known links are skipped.
    /// It blocks on the signature checks and on the disk.
    pub(crate) fn add_links(&self, first_epoch: u64, links: &[EpochLink]) -> Result<(), Error> {
        if first_epoch < self.read_chain().get_first_epoch() {
            return self.update_backfill(first_epoch, links).map(drop);
        }
        let mut chain = self.chain.write().expect("no writer panics");
        let (start, added, result) = extend_chain(&mut chain, first_epoch, links);
        let newest = Arc::clone(chain.get_newest());
        drop(chain);
        self.store_links(start, added, &newest);
        result
    }

    /// Extends the backfill from the disk and with `links`. Returns its newest epoch if it is incomplete.
    fn update_backfill(&self, first_epoch: u64, links: &[EpochLink]) -> Result<Option<u64>, Error> {
        let mut guard = self.backfill.lock().expect("no holder panics");
        let end_epoch = self.read_chain().get_first_epoch();
        if end_epoch == 0 {
            return Ok(None);
        }
        let backfill = match &mut *guard {
            Some(backfill) => backfill,
            None => guard.insert(EpochChain::new(&self.genesis)?),
        };
        let needed_count = links.len().min(end_epoch.saturating_sub(first_epoch) as usize);
        let (start, added, result) = extend_chain(backfill, first_epoch, &links[..needed_count]);
        self.store_links(start, added, backfill.get_newest());
        result?;
        if let Some(Err(cause)) = self.store.as_ref().map(|store| store.load_links(backfill, end_epoch)) {
            tracing::warn!("ignoring the stored epoch links in {cause}");
        }
        if backfill.get_newest().get_epoch() < end_epoch {
            return Ok(Some(backfill.get_newest().get_epoch()));
        }
        let mut chain = self.chain.write().expect("no writer panics");
        if backfill.get_newest().get_hash() != chain.get_membership(end_epoch)?.get_hash() {
            let message = format!("the links from genesis contradict the checkpoint of epoch {end_epoch}");
            return Err(ErrorCode::InvalidEpochLink.with(message));
        }
        backfill.extend(chain.get_links())?;
        *chain = guard.take().expect("it was just used");
        Ok(None)
    }

    /// A full disk must not hide a receipt, so a failure is only logged.
    fn store_links(&self, first_epoch: u64, links: &[EpochLink], newest: &Membership) {
        let Some(store) = self.store.as_ref().filter(|_| !links.is_empty()) else { return };
        if let Err(cause) =
            store.store_links(first_epoch, links).and_then(|()| store.store_checkpoint(newest))
        {
            tracing::warn!("cannot store the verified epochs: {cause}");
        }
    }

    /// Returns a verified commit certificate on the same header, to be used instead of the argument.
    pub(crate) async fn verify_commit(
        &self,
        certificate: &Arc<Certificate>,
    ) -> Result<Arc<Certificate>, Error> {
        self.certificates.verify(certificate, || self.get_membership(certificate.header.epoch)).await
    }
}
