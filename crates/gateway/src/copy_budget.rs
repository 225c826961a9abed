//! Bounds the transfers in the copies of payments that requests hold, which no limit of the backlog counts.

use meridel_types::{Error, ErrorCode, MAX_TRANSFER_COUNT};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The capacity of each of the three pools. A transfer takes about 500 bytes, with its receipt and its report.
const MAX_POOL_TRANSFER_COUNT: usize = 200_000;

pub(crate) struct CopyBudget {
    /// Separate from `large`, so that a single payment never waits behind files.
    small: Semaphore,
    large: Semaphore,
    /// A request that waits for a result leaves the other pools, so that a halt blocks none of them.
    waiting: Semaphore,
}

/// One request's part of a pool, until it is dropped.
pub(crate) struct Reservation<'a> {
    budget: &'a CopyBudget,
    permit: SemaphorePermit<'a>,
    pool: &'a Semaphore,
}

async fn acquire_transfers(pool: &Semaphore, transfer_count: usize) -> SemaphorePermit<'_> {
    pool.acquire_many(transfer_count as u32).await.expect("no pool is closed")
}

impl CopyBudget {
    pub fn new() -> Self {
        let [small, large, waiting] = [MAX_POOL_TRANSFER_COUNT; 3].map(Semaphore::new);
        Self { small, large, waiting }
    }

    /// Waits for room for the largest payment. The caller holds no copy yet.
    pub async fn reserve_unknown(&self) -> Reservation<'_> {
        let permit = acquire_transfers(&self.large, MAX_TRANSFER_COUNT).await;
        Reservation { budget: self, permit, pool: &self.large }
    }

    /// Does not wait, since the caller already holds the copy.
    pub fn reserve_small(&self, transfer_count: usize) -> Result<Reservation<'_>, Error> {
        let permit = self.small.try_acquire_many(transfer_count as u32).map_err(|_| {
            ErrorCode::Overloaded
                .with(format!("requests with {MAX_POOL_TRANSFER_COUNT} transfers are in progress"))
        })?;
        Ok(Reservation { budget: self, permit, pool: &self.small })
    }
}

impl Reservation<'_> {
    pub fn shrink_to(&mut self, transfer_count: usize) {
        drop(self.permit.split(self.permit.num_permits().saturating_sub(transfer_count)));
    }

    /// Gives the reservation up during `wait`, while the request holds `own_count` transfers that it shares with
    /// no other. Returns without waiting if those have no room.
    pub async fn wait_outside(&mut self, own_count: usize, wait: impl Future) {
        let Ok(_permit) = self.budget.waiting.try_acquire_many(own_count as u32) else { return };
        let transfer_count = self.permit.num_permits();
        self.shrink_to(0);
        wait.await;
        self.permit = acquire_transfers(self.pool, transfer_count).await;
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::pending,
        pin::pin,
        task::{Context, Poll, Waker},
    };

    use super::*;

    fn poll_once<F: Future>(future: F) -> Option<F::Output> {
        match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(output) => Some(output),
            Poll::Pending => None,
        }
    }

    fn reserve_all(budget: &CopyBudget) -> Vec<Reservation<'_>> {
        std::iter::from_fn(|| poll_once(budget.reserve_unknown())).take(1000).collect()
    }

    #[test]
    fn files_wait_for_each_other_and_delay_no_single_payment() {
        let budget = CopyBudget::new();
        let mut files = reserve_all(&budget);
        assert_eq!(files.len(), 20);
        let _singles = budget.reserve_small(MAX_POOL_TRANSFER_COUNT).unwrap();
        assert_eq!(budget.reserve_small(1).err().unwrap().code, ErrorCode::Overloaded);
        files.iter_mut().for_each(|file| file.shrink_to(MAX_TRANSFER_COUNT / 2));
        assert_eq!(reserve_all(&budget).len(), 10);
    }

    #[test]
    fn waiting_requests_have_their_own_limit() {
        let budget = CopyBudget::new();
        let mut files = reserve_all(&budget);
        let waits = files.iter_mut().map(|file| file.wait_outside(MAX_TRANSFER_COUNT, pending::<()>()));
        let mut waits = Vec::from_iter(waits.map(Box::pin));
        assert!(waits.iter_mut().all(|wait| poll_once(wait).is_none()));
        let mut others = reserve_all(&budget);
        assert_eq!(others.len(), 20);
        assert!(poll_once(others[0].wait_outside(1, pending::<()>())).is_some());
        assert!(poll_once(others[1].wait_outside(0, async {})).is_some());
        assert!(reserve_all(&budget).is_empty());
    }
}
