//! Accounting of the bytes that clients make a listener hold.
//!
//! A client may hold at most as many bytes as remain free. So k greedy clients hold 1/(k + 1) of
//! the capacity each, and as much stays free for the others. Other members also have a fixed limit
//! each, and leave a part of the capacity to the node's own bank.
//!
//! The ledger decides how large a response is, so no quota may refuse one for good. A response that is
//! large for its client's limit takes a [`ResponseSlot`] instead, whatever its size.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use meridel_types::{Error, ErrorCode, api::MAX_REQUEST_BYTES};
use tokio::time::Instant;

use crate::{
    connection_table::ConnectionHandle,
    slots::{SlotPermit, Slots},
};

#[derive(Debug)]
pub(crate) struct MemoryPool {
    capacity: usize,
    used: AtomicUsize,
    slots: Arc<Slots>,
}

impl MemoryPool {
    pub(crate) fn new(capacity: usize, fault_bound: u16) -> Arc<Self> {
        Arc::new(Self { capacity, used: AtomicUsize::new(0), slots: Slots::new(fault_bound) })
    }
}

/// One client's use of a pool.
#[derive(Debug)]
pub(crate) struct Quota {
    pool: Arc<MemoryPool>,
    used: AtomicUsize,
    limit: usize,
    /// The part of the pool that this client must leave free.
    withheld_count: usize,
    has_slot: AtomicBool,
}

impl Quota {
    pub(crate) fn new(pool: Arc<MemoryPool>) -> Arc<Self> {
        Self::with_limits(pool, usize::MAX, 0)
    }

    fn with_limits(pool: Arc<MemoryPool>, limit: usize, withheld_count: usize) -> Arc<Self> {
        Arc::new(Self { pool, used: 0.into(), limit, withheld_count, has_slot: false.into() })
    }

    /// `fault_bound` + 1 members fit into half of the pool, unless that is too little for a large request.
    pub(crate) fn for_other_member(pool: Arc<MemoryPool>, fault_bound: u16) -> Arc<Self> {
        let limit = (pool.capacity / 2 / (usize::from(fault_bound) + 1)).max(2 * MAX_REQUEST_BYTES);
        let withheld_count = pool.capacity / 4;
        Self::with_limits(pool, limit, withheld_count)
    }
}

/// Permits one response outside the quota and the pool until it is dropped. A client has one at most.
#[derive(Debug)]
pub(crate) struct ResponseSlot {
    quota: Arc<Quota>,
    _permit: SlotPermit,
}

impl ResponseSlot {
    fn try_acquire(quota: &Arc<Quota>, connection: Option<&ConnectionHandle>) -> Option<Self> {
        if quota.has_slot.swap(true, Relaxed) {
            return None;
        }
        let permit = quota.pool.slots.try_acquire(connection, Instant::now());
        quota.has_slot.store(permit.is_some(), Relaxed);
        Some(Self { quota: Arc::clone(quota), _permit: permit? })
    }
}

impl Drop for ResponseSlot {
    fn drop(&mut self) {
        self.quota.has_slot.store(false, Relaxed);
    }
}

/// Bytes that count against a quota until the value is dropped.
#[derive(Debug)]
pub(crate) struct Reservation {
    quota: Arc<Quota>,
    limit: usize,
    byte_count: usize,
    pub(crate) connection: Option<ConnectionHandle>,
}

impl Reservation {
    pub(crate) fn new(quota: Arc<Quota>, limit: usize) -> Self {
        Self { quota, limit, byte_count: 0, connection: None }
    }

    pub(crate) fn has_capacity(&self, byte_count: usize) -> bool {
        let Quota { pool, used, limit, withheld_count, .. } = &*self.quota;
        let free_count = pool.capacity.saturating_sub(pool.used.load(Relaxed) + withheld_count);
        self.byte_count + byte_count <= self.limit
            && used.load(Relaxed) + byte_count <= free_count.min(*limit)
    }

    pub(crate) fn try_grow(&mut self, byte_count: usize) -> Result<(), Error> {
        if !self.has_capacity(byte_count) {
            let message = format!("no buffer space for {byte_count} more bytes; repeat the request later");
            return Err(ErrorCode::Overloaded.with(message));
        }
        self.grow(byte_count);
        Ok(())
    }

    /// Grows by a response of `byte_count` bytes, or returns a slot for it without growing. Above half of
    /// the client's limit, a response might never fit beside the client's other requests.
    pub(crate) fn reserve_response(&mut self, byte_count: usize) -> Result<Option<ResponseSlot>, Error> {
        let Err(error) = self.try_grow(byte_count) else { return Ok(None) };
        let Quota { pool, limit, withheld_count, .. } = &*self.quota;
        let is_large = byte_count > self.limit.min(*limit).min(pool.capacity - withheld_count) / 2;
        is_large
            .then(|| ResponseSlot::try_acquire(&self.quota, self.connection.as_ref()))
            .flatten()
            .map(Some)
            .ok_or(error)
    }

    /// Counts bytes that cannot be refused.
    pub(crate) fn grow(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        self.quota.used.fetch_add(byte_count, Relaxed);
        self.quota.pool.used.fetch_add(byte_count, Relaxed);
    }

    pub(crate) fn shrink(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
        self.quota.used.fetch_sub(byte_count, Relaxed);
        self.quota.pool.used.fetch_sub(byte_count, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::slots::MAX_SLOT_COUNT;

    #[test]
    fn members_that_fill_their_quotas_in_turn_leave_room_for_the_others() {
        let pool = MemoryPool::new(192 << 20, 7);
        let fill_quota = |quota| {
            let mut reservation = Reservation::new(quota, usize::MAX);
            while reservation.try_grow(1 << 20).is_ok() {}
            reservation
        };
        let members: Vec<_> =
            (0..30).map(|_| fill_quota(Quota::for_other_member(Arc::clone(&pool), 7))).collect();
        assert_eq!(members[7].byte_count, 12 << 20);
        assert!(fill_quota(Quota::new(pool)).byte_count >= 24 << 20);
    }

    #[test]
    fn largest_response_fits_beside_greedy_members_under_every_fault_bound() {
        let (limits, largest_bytes) = (crate::Limits::default(), 6 * meridel_types::MAX_MEMBER_LIST_BYTES);
        for fault_bound in [0, 1, 7, 10, 11, 50, 1365] {
            let pool = MemoryPool::new(limits.max_total_bytes, fault_bound);
            let create_reservation = || {
                let quota = Quota::for_other_member(Arc::clone(&pool), fault_bound);
                Reservation::new(quota, limits.max_connection_bytes)
            };
            let take_all = |_| {
                let mut reservation = create_reservation();
                while reservation.try_grow(1 << 20).is_ok() {}
                let slot = reservation.reserve_response(largest_bytes).unwrap();
                assert!(slot.is_some() && reservation.reserve_response(largest_bytes).is_err());
                (reservation, slot)
            };
            let _greedy: Vec<_> = (0..fault_bound.min(11)).map(take_all).collect();
            let mut reservation = create_reservation();
            reservation.try_grow(MAX_REQUEST_BYTES).unwrap();
            for _ in 0..2 {
                reservation.reserve_response(largest_bytes).unwrap();
            }
        }
    }

    #[test]
    fn slots_are_bounded_and_only_for_large_responses() {
        let pool = MemoryPool::new(192 << 20, 50);
        let create_reservation =
            || Reservation::new(Quota::for_other_member(Arc::clone(&pool), 50), usize::MAX);
        let mut full = create_reservation();
        full.grow(8 << 20);
        assert!(full.reserve_response(4 << 20).is_err());
        let slots: Vec<_> =
            (0..100).filter_map(|_| create_reservation().reserve_response(9 << 20).ok()).collect();
        assert_eq!(slots.len(), MAX_SLOT_COUNT);
        assert!(create_reservation().reserve_response(8 << 20).unwrap().is_none());
    }

    #[test]
    fn greedy_clients_leave_room_for_another_client() {
        let pool = MemoryPool::new(8_000, 0);
        let create_reservation = || Reservation::new(Quota::new(Arc::clone(&pool)), usize::MAX);
        let mut greedy: Vec<_> = (0..7).map(|_| create_reservation()).collect();
        for index in 0..7_000 {
            let _ = greedy[index % 7].try_grow(10);
        }
        assert!(greedy.iter().all(|reservation| !reservation.has_capacity(10)));
        assert!(create_reservation().has_capacity(900));
        drop(greedy);
        assert_eq!(pool.used.load(Relaxed), 0);
    }
}
