//! The open connections of one listener: who holds each, and which one gives way to a new one.

use std::{
    cmp::Reverse,
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use foldhash::HashMap;
use meridel_types::BankId;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::Instant,
};

use crate::{
    Limits,
    budget::{Budgets, Meter},
    memory::{MemoryPool, Quota, Reservation},
};

/// Whose limits a connection counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ClientId {
    /// Every connection of a plain listener.
    Local,
    /// A TLS connection whose credentials the listener has not seen.
    Anonymous(IpAddr),
    /// A TLS connection with a token, or with the access key of the node's own bank.
    OwnBank(IpAddr),
    /// Another member, from whichever address.
    Member(BankId),
}

#[derive(Debug)]
struct Client {
    connection_count: usize,
    quota: Arc<Quota>,
}

#[derive(Debug)]
struct Entry {
    client_id: ClientId,
    /// `None` while a request is in flight.
    idle_since: Arc<Mutex<Option<Instant>>>,
    /// Dropping it evicts the connection.
    _eviction_sender: watch::Sender<()>,
}

#[derive(Debug, Default)]
struct State {
    entries: HashMap<u64, Entry>,
    clients: HashMap<ClientId, Client>,
    next_id: u64,
}

#[derive(Debug)]
pub(crate) struct ConnectionTable {
    limits: Limits,
    pool: Arc<MemoryPool>,
    budgets: Option<Arc<Budgets>>,
    /// Unlike its entry, an evicted connection keeps its permit until its socket is closed.
    descriptors: Arc<Semaphore>,
    state: Mutex<State>,
}

/// Counts one connection against the limits until it is dropped.
#[derive(Debug)]
pub(crate) struct ConnectionPermit {
    table: Arc<ConnectionTable>,
    id: u64,
    address: IpAddr,
    client: Mutex<(ClientId, Arc<Quota>)>,
    idle_since: Arc<Mutex<Option<Instant>>>,
    eviction: watch::Receiver<()>,
    _descriptor: OwnedSemaphorePermit,
}

/// Names a connection without keeping it open.
#[derive(Clone, Debug)]
pub(crate) struct ConnectionHandle {
    table: Weak<ConnectionTable>,
    id: u64,
    pub(crate) client_id: ClientId,
}

impl ConnectionHandle {
    pub(crate) fn get_transfer_timeout(&self) -> Option<Duration> {
        Some(self.table.upgrade()?.limits.get_transfer_timeout())
    }

    pub(crate) fn evict_connection(&self) {
        if let Some(table) = self.table.upgrade() {
            lock(&table.state).remove_entry(self.id);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl State {
    fn count_connections(&self, client_id: ClientId) -> usize {
        self.clients.get(&client_id).map_or(0, |client| client.connection_count)
    }

    fn remove_entry(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        let client = self.clients.get_mut(&entry.client_id).expect("each entry has a client");
        client.connection_count -= 1;
        if client.connection_count == 0 {
            self.clients.remove(&entry.client_id);
        }
        Some(entry)
    }

    /// Returns the connection of `client_id` that has been idle longest, or else its newest one.
    fn find_idlest(&self, client_id: ClientId) -> Option<(u64, Option<Instant>)> {
        let entries = self.entries.iter().filter(|(_, entry)| entry.client_id == client_id);
        let idle_times = entries.map(|(id, entry)| (*id, *lock(&entry.idle_since)));
        idle_times.min_by_key(|&(id, idle_since)| (idle_since.is_none(), idle_since, Reverse(id)))
    }

    /// Returns the client with the most connections. Addresses are cheap, so all anonymous clients
    /// together compete as one with the others.
    fn find_largest_client(&self) -> Option<ClientId> {
        let counts = || self.clients.iter().map(|(id, client)| (*id, client.connection_count));
        let is_anonymous = |id| matches!(id, ClientId::Anonymous(_));
        let anonymous_count: usize =
            counts().filter(|(id, _)| is_anonymous(*id)).map(|(_, count)| count).sum();
        let largest = counts()
            .max_by_key(|&(id, count)| (if is_anonymous(id) { anonymous_count } else { count }, count));
        largest.map(|(id, _)| id)
    }
}

impl ConnectionTable {
    /// Without `budgets`, no client is metered.
    pub(crate) fn new(limits: Limits, budgets: Option<Arc<Budgets>>) -> Arc<Self> {
        Arc::new(Self {
            limits,
            pool: MemoryPool::new(
                limits.max_total_bytes,
                budgets.as_ref().map_or(0, |budgets| budgets.fault_bound),
            ),
            budgets,
            descriptors: Arc::new(Semaphore::new(limits.max_connections)),
            state: Mutex::default(),
        })
    }

    /// Returns `None` if the limits are reached and no connection gives way.
    pub(crate) async fn add_connection(
        self: &Arc<Self>,
        address: IpAddr,
        is_tls: bool,
    ) -> Option<ConnectionPermit> {
        let client_id = if is_tls { ClientId::Anonymous(address) } else { ClientId::Local };
        let (idle_since, (eviction_sender, eviction)) =
            (Arc::new(Mutex::new(Some(Instant::now()))), watch::channel(()));
        self.make_room(&mut lock(&self.state), client_id).then_some(())?;
        let descriptor = Arc::clone(&self.descriptors).acquire_owned().await.ok()?;
        let mut state = lock(&self.state);
        let id = state.next_id;
        state.next_id += 1;
        let entry =
            Entry { client_id, idle_since: Arc::clone(&idle_since), _eviction_sender: eviction_sender };
        let client = Mutex::new((client_id, self.insert_entry(&mut state, id, entry)));
        Some(ConnectionPermit {
            table: Arc::clone(self),
            id,
            address,
            client,
            idle_since,
            eviction,
            _descriptor: descriptor,
        })
    }

    /// Evicts a connection if `client_id` needs that to add one. A client with more connections gives
    /// way at once. Otherwise only an idle one does, such as one that a proxy has dropped silently.
    fn make_room(&self, state: &mut State, client_id: ClientId) -> bool {
        let own_count = state.count_connections(client_id);
        let donor = if client_id != ClientId::Local && own_count >= self.limits.max_connections_per_address {
            Some(client_id)
        } else if state.entries.len() >= self.limits.max_connections {
            state.find_largest_client()
        } else {
            return true;
        };
        let is_expendable = |donor, idle_since: Option<Instant>| {
            state.count_connections(donor) > own_count + 1
                || (own_count == 0 && matches!(donor, ClientId::Anonymous(_)))
                || idle_since.is_some_and(|time| time.elapsed() >= self.limits.get_handshake_timeout())
        };
        let victim =
            donor.and_then(|donor| state.find_idlest(donor).filter(|(_, time)| is_expendable(donor, *time)));
        victim.and_then(|(id, _)| state.remove_entry(id)).is_some()
    }

    fn insert_entry(&self, state: &mut State, id: u64, entry: Entry) -> Arc<Quota> {
        let client_id = entry.client_id;
        let create_quota = || match (client_id, &self.budgets) {
            (ClientId::Member(_) | ClientId::Anonymous(_), Some(budgets)) => {
                Quota::for_other_member(Arc::clone(&self.pool), budgets.fault_bound)
            }
            _ => Quota::new(Arc::clone(&self.pool)),
        };
        state.entries.insert(id, entry);
        let client = state
            .clients
            .entry(client_id)
            .or_insert_with(|| Client { connection_count: 0, quota: create_quota() });
        client.connection_count += 1;
        // Nothing tells the clients of a plain listener apart, so each connection has a quota of its own.
        if client_id == ClientId::Local { create_quota() } else { Arc::clone(&client.quota) }
    }
}

impl ConnectionPermit {
    /// Moves an anonymous connection to the member `bank`, or with `None` to the node's own bank.
    /// Returns false if that client has no room for it.
    pub(crate) fn assign_client(&self, bank: Option<BankId>) -> bool {
        let (client_id, mut client) =
            (bank.map_or(ClientId::OwnBank(self.address), ClientId::Member), lock(&self.client));
        if !matches!(client.0, ClientId::Anonymous(_)) {
            return true;
        }
        let mut state = lock(&self.table.state);
        let Some(entry) = state.remove_entry(self.id) else { return false };
        let has_room = self.table.make_room(&mut state, client_id);
        let client_id = if has_room { client_id } else { client.0 };
        *client = (client_id, self.table.insert_entry(&mut state, self.id, Entry { client_id, ..entry }));
        has_room
    }

    pub(crate) fn create_reservation(&self) -> Reservation {
        let quota = Arc::clone(&lock(&self.client).1);
        let mut reservation = Reservation::new(quota, self.table.limits.max_connection_bytes);
        reservation.connection = Some(self.create_handle());
        reservation
    }

    pub(crate) fn create_handle(&self) -> ConnectionHandle {
        ConnectionHandle { table: Arc::downgrade(&self.table), id: self.id, client_id: lock(&self.client).0 }
    }

    /// Returns `None` for the clients of the node's own bank.
    pub(crate) fn get_meter(&self) -> Option<Meter> {
        let bank = match lock(&self.client).0 {
            ClientId::Local | ClientId::OwnBank(_) => return None,
            ClientId::Anonymous(_) => None,
            ClientId::Member(bank) => Some(bank),
        };
        Some(Meter::new(Arc::clone(self.table.budgets.as_ref()?), bank))
    }

    /// Takes `None` when a request is in flight.
    pub(crate) fn set_idle_since(&self, time: Option<Instant>) {
        *lock(&self.idle_since) = time;
    }

    /// Runs `work`, unless the connection is evicted first.
    pub(crate) async fn run_until_eviction<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut eviction = self.eviction.clone();
        tokio::select! {
            biased;
            _ = eviction.changed() => None,
            value = work => Some(value),
        }
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        lock(&self.table.state).remove_entry(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_table(max_connections: usize) -> Arc<ConnectionTable> {
        let limits = Limits { max_connections, handshake_timeout_ms: 3_600_000, ..Limits::default() };
        ConnectionTable::new(limits, None)
    }

    /// Returns a task that holds the connection until it is evicted.
    async fn connect(
        table: &Arc<ConnectionTable>,
        host: u8,
        bank: Option<usize>,
    ) -> tokio::task::JoinHandle<()> {
        let permit = table.add_connection([192, 0, 2, host].into(), true).await.unwrap();
        assert!(bank.is_none_or(|index| permit.assign_client(Some(BankId::from_devnet_index(index)))));
        tokio::spawn(async move { _ = permit.run_until_eviction(std::future::pending::<()>()).await })
    }

    #[tokio::test]
    async fn anonymous_flood_from_many_addresses_evicts_no_member_below_its_share() {
        let table = create_table(10);
        let mut members = Vec::new();
        for _ in 0..4 {
            members.push(connect(&table, 0, Some(1)).await);
        }
        for host in 1..100 {
            connect(&table, host, None).await;
        }
        members.push(connect(&table, 0, Some(2)).await);
        assert!(members.iter().all(|task| !task.is_finished()));
    }
}
