//! The chain of epoch certificates, which leads from genesis to the voters of any epoch.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use crate::{
    Certificate, Error, ErrorCode, Genesis, Hash, Membership, MembershipDelta, Voter, verify_commits,
};

/// The chain keeps the membership of every epoch that is a multiple of this number, and of this
/// many of the newest epochs. It rebuilds the others from the deltas.
const MEMBERSHIP_INTERVAL: u64 = 32;
/// The links that one thread verifies in one batch.
const LINKS_PER_BATCH: usize = 64;
/// Bounds the memberships that are held at once.
const LINKS_PER_ROUND: usize = 1024;
const MAX_THREAD_COUNT: usize = 8;

define_formats! {
    /// The end of one epoch: a commit certificate on its closing state, and the change of voters.
    pub struct EpochLink {
        pub certificate: Arc<Certificate>,
        pub delta: MembershipDelta,
    }

    /// The voters of one epoch, from which verification can start instead of from genesis.
    pub struct EpochCheckpoint {
        pub chain_id: Hash,
        pub epoch: u64,
        pub fault_bound: u16,
        pub voters: Vec<Voter>,
    }
}

fn build_link_error(epoch: u64, error: &Error) -> Error {
    ErrorCode::InvalidEpochLink.with(format!("the link of epoch {epoch} is invalid: {error}"))
}

impl Membership {
    /// Verifies the link that closes this epoch, and returns the next epoch's membership.
    pub fn verify_link(&self, link: &EpochLink) -> Result<Self, Error> {
        self.verify_commit(&link.certificate).map_err(|error| build_link_error(self.get_epoch(), &error))?;
        self.apply_link(link)
    }

    /// Checks everything except the certificate itself.
    fn apply_link(&self, link: &EpochLink) -> Result<Self, Error> {
        let next = self.apply_delta(&link.delta)?;
        ensure!(
            link.certificate.header.ledger.next_membership == Some(next.get_hash()),
            InvalidEpochLink,
            "the link of epoch {} does not certify the voters that its delta yields",
            self.get_epoch()
        );
        Ok(next)
    }

    pub fn build_checkpoint(&self) -> EpochCheckpoint {
        EpochCheckpoint {
            chain_id: self.get_chain_id(),
            epoch: self.get_epoch(),
            fault_bound: self.get_fault_bound(),
            voters: self.get_voters().copied().collect(),
        }
    }
}

/// What the threads that verify consecutive links share.
struct LinkProgress {
    /// The one at index `i` signs the link at index `i`.
    memberships: Vec<Arc<Membership>>,
    /// The lowest index that is known to be invalid.
    failure: Option<(usize, Error)>,
}

impl LinkProgress {
    /// Applies the deltas of the next `batch_size` links, which is sequential. Returns the first
    /// link's index, and the memberships against which their certificates remain to be verified.
    fn take_batch(
        &mut self,
        links: &[EpochLink],
        batch_size: usize,
    ) -> Option<(usize, Vec<Arc<Membership>>)> {
        let start = self.memberships.len() - 1;
        if self.failure.is_some() || start == links.len() {
            return None;
        }
        let mut end = start;
        while self.failure.is_none() && end < links.len().min(start + batch_size) {
            match self.memberships[end].apply_link(&links[end]) {
                Ok(next) => self.memberships.push(Arc::new(next)),
                Err(error) => self.failure = Some((end, error)),
            }
            end += 1;
        }
        Some((start, self.memberships[start..end].to_vec()))
    }

    fn record_invalid_certificate(&mut self, index: usize, error: &Error) {
        if self.failure.as_ref().is_none_or(|(known_index, _)| index <= *known_index) {
            self.failure = Some((index, build_link_error(self.memberships[index].get_epoch(), error)));
        }
    }
}

/// Verifies batches until none is left. Other threads verify while one applies deltas.
fn verify_batches(progress: &Mutex<LinkProgress>, links: &[EpochLink], batch_size: usize) {
    let lock_progress = || progress.lock().expect("no thread panics");
    loop {
        let Some((start, memberships)) = lock_progress().take_batch(links, batch_size) else { return };
        let commits: Vec<_> = std::iter::zip(&memberships, &links[start..])
            .map(|(membership, link)| (&**membership, &link.certificate))
            .collect();
        let mut results = std::iter::zip(start.., verify_commits(&commits));
        if let Some((index, error)) = results.find_map(|(index, result)| Some((index, result.err()?))) {
            lock_progress().record_invalid_certificate(index, &error);
        }
    }
}

/// The verified memberships from genesis, or from a checkpoint, to the newest known epoch.
#[derive(Clone, Debug)]
pub struct EpochChain {
    first_epoch: u64,
    newest: Arc<Membership>,
    /// Holds the first epoch, and those that `MEMBERSHIP_INTERVAL` selects.
    memberships: BTreeMap<u64, Arc<Membership>>,
    links: Vec<EpochLink>,
}

impl EpochChain {
    /// Starts from `genesis`, which must have passed [`Genesis::verify`].
    pub fn new(genesis: &Genesis) -> Result<Self, Error> {
        Ok(Self::from_membership(Arc::new(genesis.build_membership()?)))
    }

    /// Starts from a membership that the caller trusts.
    pub fn from_membership(membership: Arc<Membership>) -> Self {
        let first_epoch = membership.get_epoch();
        let memberships = BTreeMap::from([(first_epoch, Arc::clone(&membership))]);
        Self { first_epoch, newest: membership, memberships, links: Vec::new() }
    }

    /// Starts from `checkpoint`, which can come from anywhere. `trusted_hash` must be the
    /// [`Membership::get_hash`] of a membership that the caller, or a party it trusts, has verified.
    pub fn from_checkpoint(checkpoint: &EpochCheckpoint, trusted_hash: Hash) -> Result<Self, Error> {
        let EpochCheckpoint { chain_id, epoch, fault_bound, ref voters } = *checkpoint;
        let membership = Membership::new(chain_id, epoch, fault_bound, voters.clone())
            .map_err(|error| ErrorCode::InvalidEpochLink.with(error.message))?;
        let hash = membership.get_hash();
        ensure!(
            hash == trusted_hash,
            InvalidEpochLink,
            "the checkpoint has hash {hash}, expected {trusted_hash}"
        );
        Ok(Self::from_membership(Arc::new(membership)))
    }

    /// Returns 0, or the epoch of the checkpoint.
    pub fn get_first_epoch(&self) -> u64 {
        self.first_epoch
    }

    pub fn get_newest(&self) -> &Arc<Membership> {
        &self.newest
    }

    /// Returns the membership of `epoch`. An old one may have to be rebuilt from up to 31 deltas.
    pub fn get_membership(&self, epoch: u64) -> Result<Arc<Membership>, Error> {
        let (first_epoch, newest_epoch) = (self.first_epoch, self.newest.get_epoch());
        ensure!(
            epoch <= newest_epoch,
            UnknownEpoch,
            "epoch {epoch} is past the newest verified epoch {newest_epoch}"
        );
        let (&kept_epoch, kept) = self.memberships.range(..=epoch).next_back().ok_or_else(|| {
            ErrorCode::UnknownEpoch
                .with(format!("epoch {epoch} is before the checkpoint of epoch {first_epoch}"))
        })?;
        let links = &self.links[(kept_epoch - first_epoch) as usize..(epoch - first_epoch) as usize];
        links
            .iter()
            .try_fold(Arc::clone(kept), |membership, link| membership.apply_delta(&link.delta).map(Arc::new))
    }

    /// Returns the links in order. The one at index `i` closes epoch `get_first_epoch() + i`.
    pub fn get_links(&self) -> &[EpochLink] {
        &self.links
    }

    /// Verifies and appends consecutive links, of which the first closes the newest epoch.
    /// The valid links before an invalid one are kept. More than 64 links use several threads.
    pub fn extend(&mut self, links: &[EpochLink]) -> Result<(), Error> {
        links.chunks(LINKS_PER_ROUND).try_for_each(|links| self.extend_in_parallel(links))
    }

    fn extend_in_parallel(&mut self, links: &[EpochLink]) -> Result<(), Error> {
        let batch_count = links.len().div_ceil(LINKS_PER_BATCH);
        let thread_count = if batch_count > 1 {
            std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT).min(batch_count)
        } else {
            1
        };
        // Equal shares, so that the threads finish together.
        let batch_size = links.len().div_ceil(batch_count.next_multiple_of(thread_count));
        let progress =
            Mutex::new(LinkProgress { memberships: vec![Arc::clone(&self.newest)], failure: None });
        std::thread::scope(|scope| {
            let verify = || verify_batches(&progress, links, batch_size);
            for _ in 1..thread_count {
                // If the system refuses a thread, the others do its work.
                _ = std::thread::Builder::new().spawn_scoped(scope, verify);
            }
            verify();
        });
        let LinkProgress { memberships, failure } = progress.into_inner().expect("no thread panics");
        let valid_count = failure.as_ref().map_or(links.len(), |(index, _)| *index);
        for (link, next) in std::iter::zip(&links[..valid_count], memberships.into_iter().skip(1)) {
            self.push(link.clone(), next);
        }
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }

    fn push(&mut self, link: EpochLink, next: Arc<Membership>) {
        let old_epoch = next.get_epoch().saturating_sub(MEMBERSHIP_INTERVAL);
        if old_epoch > self.first_epoch && !old_epoch.is_multiple_of(MEMBERSHIP_INTERVAL) {
            self.memberships.remove(&old_epoch);
        }
        self.memberships.insert(next.get_epoch(), Arc::clone(&next));
        self.newest = next;
        self.links.push(link);
    }
}
