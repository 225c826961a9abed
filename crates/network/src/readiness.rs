//! Tracks which connections are ready, so that a wake-up costs nothing for the idle ones.

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Wake, Waker},
};

use meridel_replica::Channel;
use meridel_types::BankId;
use parking_lot::Mutex;

#[derive(Default)]
struct State {
    /// For each channel, the peers in the order in which they became ready.
    ready_banks: [VecDeque<BankId>; 2],
    task_waker: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct ReadyQueue(Mutex<State>);

/// Queues one connection, at most once until it is served.
pub(crate) struct ConnectionWaker {
    queue: Arc<ReadyQueue>,
    bank: BankId,
    channel: Channel,
    is_queued: Mutex<bool>,
}

impl ReadyQueue {
    pub(crate) fn create_waker(self: &Arc<Self>, bank: BankId, channel: Channel) -> Arc<ConnectionWaker> {
        Arc::new(ConnectionWaker { queue: Arc::clone(self), bank, channel, is_queued: Mutex::new(false) })
    }

    pub(crate) fn get_ready_count(&self, channel: Channel) -> usize {
        self.0.lock().ready_banks[channel as usize].len()
    }

    pub(crate) fn pop_bank(&self, channel: Channel) -> Option<BankId> {
        self.0.lock().ready_banks[channel as usize].pop_front()
    }

    /// Wakes `task_waker` once a connection is ready, or at once if one is.
    pub(crate) fn register_task(&self, task_waker: &Waker) {
        let mut state = self.0.lock();
        if state.ready_banks.iter().all(VecDeque::is_empty) {
            state.task_waker = Some(task_waker.clone());
        } else {
            task_waker.wake_by_ref();
        }
    }
}

impl ConnectionWaker {
    pub(crate) fn mark_served(&self) {
        *self.is_queued.lock() = false;
    }
}

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if std::mem::replace(&mut *self.is_queued.lock(), true) {
            return;
        }
        let mut state = self.queue.0.lock();
        state.ready_banks[self.channel as usize].push_back(self.bank);
        if let Some(task_waker) = state.task_waker.take() {
            task_waker.wake();
        }
    }
}
