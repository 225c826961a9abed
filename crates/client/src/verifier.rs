//! What a process has verified about one chain. All its clients should share one [`Verifier`].

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex, RwLock, RwLockReadGuard},
};

use meridel_types::{
    Certificate, EpochChain, EpochLink, Error, Genesis, Hash, Membership, RECEIPT_VERSION, Receipt,
    ReceiptFile,
};

use crate::{ClientError, certificate_cache::CertificateCache, link_log};

/// Genesis, the verified chain of epochs, and the recently verified certificates.
pub struct Verifier {
    genesis: Arc<Genesis>,
    chain_id: Hash,
    chain: RwLock<EpochChain>,
    certificates: CertificateCache,
    /// The subdirectory of `state_directory` for this chain.
    directory: Option<PathBuf>,
    stored_link_count: Mutex<u64>,
}

impl Verifier {
    /// Loads the epoch links that earlier runs kept in `state_directory`.
    /// `genesis` must have passed `Genesis::verify`.
    pub fn new(genesis: Arc<Genesis>, state_directory: Option<&Path>) -> Result<Arc<Self>, ClientError> {
        let chain_id = genesis.compute_chain_id();
        let mut chain = EpochChain::new(&genesis).map_err(ClientError::Invalid)?;
        let directory = state_directory.map(|directory| directory.join(chain_id.to_string()));
        if let Some(directory) = &directory {
            link_log::load_links(directory, &mut chain)?;
        }
        Ok(Arc::new(Self {
            genesis,
            chain_id,
            stored_link_count: Mutex::new(chain.get_newest().get_epoch()),
            chain: RwLock::new(chain),
            certificates: CertificateCache::default(),
            directory,
        }))
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn get_chain_id(&self) -> Hash {
        self.chain_id
    }

    pub(crate) fn get_directory(&self) -> Option<&Path> {
        self.directory.as_deref()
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

    pub fn get_membership(&self, epoch: u64) -> Result<Arc<Membership>, Error> {
        self.read_chain().get_membership(epoch)
    }

    /// Returns the verified links that close the epochs before `epoch`.
    pub fn get_links_before(&self, epoch: u64) -> Vec<EpochLink> {
        self.read_chain().get_links().iter().take(epoch as usize).cloned().collect()
    }

    /// Adds the epoch links that make a verified receipt verifiable with genesis alone.
    pub fn build_receipt_file(&self, receipt: Receipt) -> ReceiptFile {
        let epoch_links = self.get_links_before(receipt.entry.epoch);
        ReceiptFile { version: RECEIPT_VERSION, receipt, epoch_links }
    }

    /// Verifies and keeps `links`, of which the first closes `first_epoch`. Known links are skipped.
    /// It blocks on the signature checks and on the disk.
    pub fn add_links(&self, first_epoch: u64, links: &[EpochLink]) -> Result<(), Error> {
        let result = {
            let mut chain = self.chain.write().expect("no writer panics");
            let known_count = chain.get_newest().get_epoch().saturating_sub(first_epoch);
            chain.extend(links.get(known_count as usize..).unwrap_or_default())
        };
        self.store_links();
        result
    }

    /// A full disk must not hide a receipt, so a failure is logged, and retried with the next link.
    fn store_links(&self) {
        let Some(directory) = &self.directory else { return };
        let mut stored_count = self.stored_link_count.lock().expect("no holder panics");
        if *stored_count >= self.get_newest_epoch() {
            return;
        }
        match link_log::store_links(directory, *stored_count, &self.get_links_before(u64::MAX)) {
            Ok(count) => *stored_count = count,
            Err(cause) => tracing::warn!("cannot store the verified epoch links: {cause}"),
        }
    }

    /// Returns a verified commit certificate on the same header, to be used instead of the argument.
    pub(crate) async fn verify_commit(
        &self,
        certificate: &Arc<Certificate>,
    ) -> Result<Arc<Certificate>, Error> {
        let membership = self.get_membership(certificate.header.epoch)?;
        self.certificates.verify(&membership, certificate).await
    }
}
