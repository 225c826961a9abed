//! Bounds the blocking work in progress, including that of requests whose clients have gone.

use std::sync::Arc;

use tokio::{sync::Semaphore, task::JoinError};

pub(crate) struct BlockingPool(Arc<Semaphore>);

impl BlockingPool {
    pub fn new(max_thread_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(max_thread_count)))
    }

    /// Dropping the future cancels `work` only if it has not started, so `work` holds the permit.
    pub async fn run_work<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let permit = Arc::clone(&self.0).acquire_owned().await;
        let run_with_permit = move || {
            let _permit = permit;
            work()
        };
        tokio::task::spawn_blocking(run_with_permit).await
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use tokio::{sync::oneshot, time::timeout};

    use super::*;

    #[tokio::test]
    async fn abandoned_work_counts_until_it_ends() {
        let pool = BlockingPool::new(1);
        let ((start_sender, started), (end_sender, end)) = (oneshot::channel(), mpsc::channel::<()>());
        tokio::select! {
            _ = pool.run_work(move || (start_sender.send(()), end.recv())) => unreachable!(),
            _ = started => {}
        }
        timeout(Duration::from_millis(200), pool.run_work(|| ())).await.unwrap_err();
        drop(end_sender);
        pool.run_work(|| ()).await.unwrap();
    }
}
