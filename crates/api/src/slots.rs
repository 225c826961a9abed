//! The slots of one listener for responses that no quota covers.
//!
//! A slow reader holds its slot for minutes, so a client that finds none free can take that of another member which
//! has used over twice as much slot time. Each eviction lets the next attempt of its victim last longer, and
//! counts against the client that has caused it. So neither slow readers nor evictions keep a client out for good.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use foldhash::HashMap;
use tokio::time::Instant;

use crate::connection_table::{ClientId, ConnectionHandle};

/// Bounds the memory of a listener's slots: a node's largest response has under 64 MiB of JSON.
pub(crate) const MAX_SLOT_COUNT: usize = 12;
const MIN_SLOT_COUNT: usize = 2;
/// A client's slot time is forgotten once it has held no slot for this long.
const USAGE_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Debug)]
struct Holder {
    slot_id: u64,
    start_time: Instant,
    connection: Option<ConnectionHandle>,
}

#[derive(Debug, Default)]
struct State {
    holders: Vec<Holder>,
    next_slot_id: u64,
    /// The slot time of each other member, and when it last grew.
    usages: HashMap<ClientId, (Duration, Instant)>,
}

impl State {
    fn get_usage(&self, client_id: ClientId) -> Duration {
        self.usages.get(&client_id).map_or(Duration::ZERO, |(usage, _)| *usage)
    }

    fn add_usage(&mut self, client_id: ClientId, duration: Duration, now: Instant) {
        if matches!(client_id, ClientId::Member(_)) {
            self.usages.insert(client_id, (self.get_usage(client_id) + duration, now));
        }
    }

    fn remove_holder(&mut self, index: usize, now: Instant) -> Holder {
        let holder = self.holders.swap_remove(index);
        if let Some(connection) = &holder.connection {
            self.add_usage(connection.client_id, now - holder.start_time, now);
        }
        holder
    }

    /// Returns the index of the member with the most slot time, if that exceeds `min_usage`.
    fn find_victim(&self, min_usage: Duration, now: Instant) -> Option<usize> {
        let usages = self.holders.iter().enumerate().filter_map(|(index, holder)| {
            let client_id = holder.connection.as_ref()?.client_id;
            matches!(client_id, ClientId::Member(_))
                .then(|| (self.get_usage(client_id) + (now - holder.start_time), index))
        });
        usages.max().filter(|(usage, _)| *usage > min_usage).map(|(_, index)| index)
    }
}

#[derive(Debug)]
pub(crate) struct Slots {
    count: usize,
    state: Mutex<State>,
}

/// Holds a slot until it is dropped or evicted.
#[derive(Debug)]
pub(crate) struct SlotPermit {
    slots: Arc<Slots>,
    id: u64,
}

impl Slots {
    /// `fault_bound` clients leave a slot to another, up to `MAX_SLOT_COUNT`.
    pub(crate) fn new(fault_bound: u16) -> Arc<Self> {
        let count = (usize::from(fault_bound) + 1).clamp(MIN_SLOT_COUNT, MAX_SLOT_COUNT);
        Arc::new(Self { count, state: Mutex::default() })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Without a `connection`, the request neither evicts nor can be evicted.
    pub(crate) fn try_acquire(
        self: &Arc<Self>,
        connection: Option<&ConnectionHandle>,
        now: Instant,
    ) -> Option<SlotPermit> {
        let mut state = self.lock_state();
        let mut victim = None;
        if state.holders.len() >= self.count {
            let requester = connection?;
            state.usages.retain(|_, (_, time)| now < *time + USAGE_LIFETIME);
            let min_usage = 2 * (state.get_usage(requester.client_id) + requester.get_transfer_timeout()?);
            let index = state.find_victim(min_usage, now)?;
            let holder = state.remove_holder(index, now);
            state.add_usage(requester.client_id, now - holder.start_time, now);
            victim = holder.connection;
        }
        let id = state.next_slot_id;
        state.next_slot_id += 1;
        state.holders.push(Holder { slot_id: id, start_time: now, connection: connection.cloned() });
        drop(state);
        victim.iter().for_each(ConnectionHandle::evict_connection);
        Some(SlotPermit { slots: Arc::clone(self), id })
    }
}

impl SlotPermit {
    fn release_slot(&self, now: Instant) {
        let mut state = self.slots.lock_state();
        if let Some(index) = state.holders.iter().position(|holder| holder.slot_id == self.id) {
            state.remove_holder(index, now);
        }
    }
}

impl Drop for SlotPermit {
    fn drop(&mut self) {
        self.release_slot(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::BankId;

    use super::*;
    use crate::{Limits, connection_table::ConnectionTable};

    /// Each of the `members` asks in every second, and needs its slot for the given seconds. Those that repeat
    /// ask again at once, and first. Returns the second in which each of the others has finished.
    async fn simulate_members(members: &[(u64, bool)], duration_s: u64) -> Vec<Option<u64>> {
        let (table, slots) = (ConnectionTable::new(Limits::default(), None), Slots::new(1));
        let mut handles = Vec::new();
        for index in 0..members.len() {
            let permit = table.add_connection([192, 0, 2, index as u8].into(), true).await.unwrap();
            assert!(permit.assign_client(Some(BankId::from_devnet_index(index))));
            handles.push(permit.create_handle());
        }
        let mut states = Vec::from_iter(members.iter().map(|_| (None::<(SlotPermit, u64)>, None)));
        let start_time = Instant::now();
        for second in 0..duration_s {
            let now = start_time + Duration::from_secs(second);
            for (((need_s, repeats), handle), (held, end)) in members.iter().zip(&handles).zip(&mut states) {
                held.take_if(|(permit, _)| {
                    slots.lock_state().holders.iter().all(|holder| holder.slot_id != permit.id)
                });
                if let Some((permit, _)) = held.take_if(|(_, start)| second - *start >= *need_s) {
                    permit.release_slot(now);
                    *end = Some(second).filter(|_| !repeats);
                }
                if held.is_none() && end.is_none() {
                    *held = slots.try_acquire(Some(handle), now).map(|permit| (permit, second));
                }
            }
        }
        members.iter().zip(states).filter(|((_, repeats), _)| !repeats).map(|(_, (_, end))| end).collect()
    }

    #[tokio::test]
    async fn members_that_keep_every_slot_delay_another_by_a_bounded_time() {
        // The others hold a slot for good, renew it, or use it only to evict.
        for needs_s in [&[u64::MAX; 2][..], &[u64::MAX; 8], &[10; 2], &[100; 8], &[0, u64::MAX, u64::MAX]] {
            for own_need_s in [5, 200] {
                let members =
                    Vec::from_iter(needs_s.iter().map(|need_s| (*need_s, true)).chain([(own_need_s, false)]));
                let ends = simulate_members(&members, 3000).await;
                assert!(ends[0].is_some(), "{needs_s:?} keep out a download of {own_need_s} s");
            }
        }
    }

    #[tokio::test]
    async fn more_slow_members_than_slots_all_finish() {
        for (need_s, max_factor) in [(55, 1), (200, 3), (800, 3)] {
            let ends = simulate_members(&[(need_s, false); 10], 5 * need_s * max_factor + 10).await;
            assert!(ends.iter().all(Option::is_some), "{need_s} s each: {ends:?}");
        }
    }
}
