//! Accounting of the bytes that clients make a listener hold.
//!
//! A client may hold at most as many bytes as remain free. So k greedy clients hold 1/(k + 1) of
//! the capacity each, and as much stays free for the others. Other members also have a fixed limit
//! each, and leave a part of the capacity to the node's own bank.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use meridel_types::{Error, ErrorCode, api::MAX_REQUEST_BYTES};

#[derive(Debug)]
pub(crate) struct MemoryPool {
    capacity: usize,
    used: AtomicUsize,
}

impl MemoryPool {
    pub(crate) fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, used: AtomicUsize::new(0) })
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
}

impl Quota {
    pub(crate) fn new(pool: Arc<MemoryPool>) -> Arc<Self> {
        Arc::new(Self { pool, used: AtomicUsize::new(0), limit: usize::MAX, withheld_count: 0 })
    }

    /// `fault_bound` + 1 members fit into half of the pool, unless that is too little for a large request.
    pub(crate) fn for_other_member(pool: Arc<MemoryPool>, fault_bound: u16) -> Arc<Self> {
        let limit = (pool.capacity / 2 / (usize::from(fault_bound) + 1)).max(2 * MAX_REQUEST_BYTES);
        Arc::new(Self { withheld_count: pool.capacity / 4, pool, used: AtomicUsize::new(0), limit })
    }
}

/// Bytes that count against a quota until the value is dropped.
#[derive(Debug)]
pub(crate) struct Reservation {
    quota: Arc<Quota>,
    limit: usize,
    byte_count: usize,
}

impl Reservation {
    pub(crate) fn new(quota: Arc<Quota>, limit: usize) -> Self {
        Self { quota, limit, byte_count: 0 }
    }

    pub(crate) fn has_capacity(&self, byte_count: usize) -> bool {
        let Quota { pool, used, limit, withheld_count } = &*self.quota;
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

    #[test]
    fn members_that_fill_their_quotas_in_turn_leave_room_for_the_others() {
        let pool = MemoryPool::new(192 << 20);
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
    fn greedy_clients_leave_room_for_another_client() {
        let pool = MemoryPool::new(8_000);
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
