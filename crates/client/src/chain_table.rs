//! Where the batches of one client are in flight, so that a batch can follow its predecessor.
//!
//! A node can only hold a batch whose predecessor it lacks, so a copy that goes ahead of the predecessor
//! is wasted load. See journal/bugs/chain-failover.md.

use std::sync::{Mutex, MutexGuard};

use foldhash::HashMap;
use meridel_types::{BankId, BatchKey, SignedBatch};
use tokio::{sync::watch, time::Instant};

/// The state of the call for one batch id.
#[derive(Clone, Default)]
pub(crate) struct Route {
    pub is_in_flight: bool,
    /// Each awaited node, with the time at which it was asked.
    pub attempts: Vec<(BankId, Instant)>,
    /// The node whose receipt ended the call.
    pub answering_node: Option<BankId>,
}

/// Has an entry for each id that is in flight, or is the predecessor of one.
#[derive(Default)]
pub(crate) struct ChainTable(Mutex<HashMap<BatchKey, watch::Sender<Route>>>);

/// One call's registration in the table.
pub(crate) struct ChainLink<'a> {
    table: &'a ChainTable,
    /// `None` if an earlier call with the same id is in flight.
    own: Option<(BatchKey, watch::Sender<Route>)>,
    predecessor: Option<(BatchKey, watch::Receiver<Route>)>,
}

impl ChainTable {
    fn lock_routes(&self) -> MutexGuard<'_, HashMap<BatchKey, watch::Sender<Route>>> {
        self.0.lock().expect("no holder panics")
    }

    /// A predecessor may be registered after its successor.
    pub fn register_batch(&self, batch: &SignedBatch) -> ChainLink<'_> {
        let (key, predecessor_key) = (batch.get_id_key(), batch.get_predecessor_key());
        let mut routes = self.lock_routes();
        let predecessor = predecessor_key
            .filter(|predecessor_key| *predecessor_key != key)
            .map(|key| (key, routes.entry(key).or_default().subscribe()));
        let route = routes.entry(key).or_default();
        let is_first = !route.borrow().is_in_flight;
        let own = is_first.then(|| (key, route.clone()));
        let link = ChainLink { table: self, own, predecessor };
        link.update_route(|route| *route = Route { is_in_flight: true, ..Route::default() });
        link
    }
}

impl ChainLink<'_> {
    pub fn has_successor(&self) -> bool {
        self.own.as_ref().is_some_and(|(_, route)| route.receiver_count() > 0)
    }

    pub fn update_route(&self, change: impl FnOnce(&mut Route)) {
        if let Some((_, route)) = &self.own {
            // A notification costs more than the change, and most batches have no successor.
            route.send_if_modified(|value| {
                change(value);
                route.receiver_count() > 0
            });
        }
    }

    pub fn read_predecessor_route(&mut self) -> Route {
        self.predecessor.as_mut().map_or_else(Route::default, |(_, route)| route.borrow_and_update().clone())
    }

    /// Returns once the predecessor's route differs from the one that was last read.
    pub async fn wait_for_route_change(&mut self) -> Option<()> {
        self.predecessor.as_mut()?.1.changed().await.ok()
    }
}

impl Drop for ChainLink<'_> {
    fn drop(&mut self) {
        let mut routes = self.table.lock_routes();
        self.update_route(|route| route.is_in_flight = false);
        let keys = [self.own.take().map(|(key, _)| key), self.predecessor.take().map(|(key, _)| key)];
        for key in keys.into_iter().flatten() {
            if routes.get(&key).is_some_and(|route| !route.borrow().is_in_flight && route.is_closed()) {
                routes.remove(&key);
            }
        }
    }
}
