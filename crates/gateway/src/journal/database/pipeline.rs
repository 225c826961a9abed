//! Operations that depend on their order, and share their syncs.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use anyhow::Result;
use meridel_types::Error;

use super::Database;
use crate::journal::records::Records;

/// The value is `None` if the operation was skipped.
type QueuedOperation<T> = Pin<Box<dyn Future<Output = Result<Option<T>, Error>> + Send>>;

/// Queues each operation without waiting for the earlier ones. It runs only if all of them have run: after a
/// lock timeout, the worker drops its queue and accepts later operations.
pub struct OperationPipeline<'a, T> {
    database: &'a Database,
    max_queued_count: usize,
    queued: VecDeque<QueuedOperation<T>>,
    next_index: u64,
    /// The number of operations that have run.
    run_count: Arc<AtomicU64>,
}

impl<'a, T: Send + 'static> OperationPipeline<'a, T> {
    pub(in crate::journal) fn new(database: &'a Database, max_queued_count: usize) -> Self {
        Self { database, max_queued_count, queued: VecDeque::new(), next_index: 0, run_count: Arc::default() }
    }

    /// Waits only while `max_queued_count` operations are not durable. Drop the pipeline after an error.
    pub(in crate::journal) async fn queue_operation(
        &mut self,
        operation: impl FnOnce(Records) -> Result<T> + Send + 'static,
    ) -> Result<(), Error> {
        if self.queued.len() >= self.max_queued_count
            && let Some(oldest) = self.queued.pop_front()
        {
            oldest.await?;
        }
        let (index, run_count) = (self.next_index, Arc::clone(&self.run_count));
        self.next_index += 1;
        self.queued.push_back(Box::pin(self.database.run_operation(move |records| {
            let update = run_count.compare_exchange(index, index + 1, Ordering::Relaxed, Ordering::Relaxed);
            update.is_ok().then(|| operation(records)).transpose()
        })));
        Ok(())
    }

    /// Returns the value of the last operation, if there was one.
    pub async fn wait_until_durable(self) -> Result<Option<T>, Error> {
        let mut value = None;
        for operation in self.queued {
            value = operation.await?;
        }
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        sync::{Mutex, mpsc},
        task::{Context, Poll, Waker},
    };

    use super::{
        super::{Handle, Message, Operation},
        *,
    };
    use crate::journal::records::run_with_records;

    /// Returns a database without a worker, and a function that takes the queued operations.
    fn create_database() -> (Database, impl Fn() -> Vec<Operation>) {
        let (sender, messages) = mpsc::channel();
        let convert =
            |message| if let Message::Operation(operation) = message { Some(operation) } else { None };
        (Database(Arc::new(Handle(sender))), move || messages.try_iter().filter_map(convert).collect())
    }

    fn complete_operation(operation: Operation) {
        run_with_records(operation).unwrap()();
    }

    fn poll_once<T>(future: Pin<&mut impl Future<Output = T>>) -> Poll<T> {
        future.poll(&mut Context::from_waker(Waker::noop()))
    }

    #[test]
    fn operations_are_queued_before_the_first_sync_up_to_the_limit() {
        let (database, take_operations) = create_database();
        let mut pipeline = OperationPipeline::new(&database, 3);
        for index in 0..3 {
            assert!(poll_once(pin!(pipeline.queue_operation(move |_| Ok(index)))).is_ready(), "{index}");
        }
        {
            let mut fourth = pin!(pipeline.queue_operation(|_| Ok(3)));
            assert!(poll_once(fourth.as_mut()).is_pending());
            let operations = take_operations();
            assert_eq!(operations.len(), 3);
            operations.into_iter().for_each(complete_operation);
            assert!(poll_once(fourth).is_ready());
        }
        let mut result = pin!(pipeline.wait_until_durable());
        assert!(poll_once(result.as_mut()).is_pending());
        take_operations().into_iter().for_each(complete_operation);
        assert!(matches!(poll_once(result), Poll::Ready(Ok(Some(3)))));
    }

    /// A later page of a scan would move the cursor past the entries of the dropped one.
    #[test]
    fn no_operation_runs_after_one_that_the_worker_has_dropped() {
        let ((database, take_operations), indexes) = (create_database(), Arc::new(Mutex::new(Vec::new())));
        let mut pipeline = OperationPipeline::new(&database, 4);
        for index in 0..4 {
            let indexes = Arc::clone(&indexes);
            let record_index = move |_: Records| {
                indexes.lock().unwrap().push(index);
                Ok(())
            };
            assert!(poll_once(pin!(pipeline.queue_operation(record_index))).is_ready());
        }
        let mut operations = take_operations();
        drop(operations.remove(1));
        operations.into_iter().for_each(complete_operation);
        assert_eq!(*indexes.lock().unwrap(), [0]);
        assert!(matches!(poll_once(pin!(pipeline.wait_until_durable())), Poll::Ready(Err(_))));
    }
}
