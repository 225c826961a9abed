//! Verifies the commit certificate of each block once.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use meridel_types::{Certificate, Error, Header, Membership};
use tokio::sync::OnceCell;

/// The cache holds at most twice this many headers.
const GENERATION_SIZE: usize = 1024;

type Slot = Arc<OnceCell<Arc<Certificate>>>;

#[derive(Default)]
struct Generations {
    current: HashMap<Header, Slot>,
    previous: HashMap<Header, Slot>,
}

/// Belongs to one chain, in which a header's epoch determines the membership.
#[derive(Default)]
pub(crate) struct CertificateCache(Mutex<Generations>);

impl CertificateCache {
    /// Returns a verified commit certificate on the header of `certificate`. It may be another
    /// one than the argument, which is then unchecked: the caller must keep only the result.
    ///
    /// Concurrent calls for one header wait for the first. If that fails, the next checks its own
    /// certificate, so a forged one never causes the refusal of a valid one.
    pub async fn verify(
        &self,
        certificate: &Arc<Certificate>,
        get_membership: impl FnOnce() -> Result<Arc<Membership>, Error>,
    ) -> Result<Arc<Certificate>, Error> {
        let slot = self.get_slot(&certificate.header);
        let verify =
            || async { get_membership()?.verify_commit(certificate).map(|verified| verified.to_arc()) };
        slot.get_or_try_init(verify).await.cloned()
    }

    fn get_slot(&self, header: &Header) -> Slot {
        let mut generations = self.0.lock().expect("no holder panics");
        if let Some(slot) = generations.current.get(header).or_else(|| generations.previous.get(header)) {
            return Arc::clone(slot);
        }
        if generations.current.len() >= GENERATION_SIZE {
            generations.previous = std::mem::take(&mut generations.current);
        }
        Arc::clone(generations.current.entry(*header).or_default())
    }
}
