//! The stage between the API and the ordering thread. It groups the commands of all connections into chunks,
//! has their signatures checked, and distributes the responses. The order of the commands is kept.

use std::{io, sync::Arc};

use meridel_api::{Command, Reply};
use meridel_replica::Preverifier;
use meridel_types::{
    Item, SignedBatch,
    api::{Request, Response},
};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
};

use crate::{clock::Clock, pool::Pool};

/// The key tables reach their full speed from about 24 signatures on.
const MAX_CHUNK_LENGTH: usize = 64;
/// For each of the two queues of chunks: those being verified, and those that wait for the ordering thread.
const MAX_CHUNK_COUNT: usize = 8;
/// Waking a thread of the pool costs more than checking fewer signatures.
const MIN_POOLED_BATCH_COUNT: usize = 8;
/// Chunks of batches that are not full are at least this far apart, because each wakes two threads.
const MIN_CHUNK_INTERVAL_US: u64 = 250;

type Chunk = Vec<Command>;

/// The ordering thread's end of the stage, which ends when this is dropped.
pub(crate) struct ClientStage {
    pub chunks: mpsc::Receiver<Chunk>,
    /// The API has reserved memory for the response to each open call.
    responses: mpsc::UnboundedSender<Vec<(Reply, Response)>>,
    preverifier: watch::Sender<Option<Arc<Preverifier>>>,
    _tasks: JoinSet<()>,
}

impl ClientStage {
    /// No signature is checked before [`Self::set_preverifier`].
    pub fn start(runtime: &Handle, commands: mpsc::Receiver<Command>, pool: Pool) -> io::Result<Self> {
        let _runtime = runtime.enter();
        let (open_sender, open_chunks) = mpsc::channel(MAX_CHUNK_COUNT);
        let (chunk_sender, chunks) = mpsc::channel(MAX_CHUNK_COUNT);
        let (responses, response_receiver) = mpsc::unbounded_channel();
        let (preverifier, mut tasks) = (watch::Sender::new(None), JoinSet::new());
        tasks.spawn(verify_commands(commands, preverifier.subscribe(), pool, Clock::new()?, open_sender));
        tasks.spawn(forward_chunks(open_chunks, chunk_sender));
        tasks.spawn(distribute_responses(response_receiver));
        Ok(Self { chunks, responses, preverifier, _tasks: tasks })
    }

    pub fn set_preverifier(&self, preverifier: Arc<Preverifier>) {
        self.preverifier.send_replace(Some(preverifier));
    }

    /// Wakes one thread once, however many connections wait.
    pub fn send_responses(&self, responses: Vec<(Reply, Response)>) {
        if !responses.is_empty() {
            _ = self.responses.send(responses);
        }
    }
}

fn list_batches(chunk: &Chunk) -> impl Iterator<Item = &SignedBatch> {
    chunk.iter().filter_map(|command| match command {
        Command::Call { request: Request::Submit(Item::Batch(batch)), .. } => Some(batch),
        _ => None,
    })
}

async fn verify_commands(
    mut commands: mpsc::Receiver<Command>,
    preverifier: watch::Receiver<Option<Arc<Preverifier>>>,
    pool: Pool,
    mut clock: Clock,
    open_chunks: mpsc::Sender<oneshot::Receiver<Chunk>>,
) {
    let mut next_chunk_us = 0;
    while let Ok(permit) = open_chunks.reserve().await {
        let mut chunk = Vec::new();
        if commands.recv_many(&mut chunk, MAX_CHUNK_LENGTH).await == 0 {
            return;
        }
        if chunk.len() < MAX_CHUNK_LENGTH && list_batches(&chunk).next().is_some() {
            let Ok(()) = clock.sleep_until(next_chunk_us).await else { return };
            let free_count = MAX_CHUNK_LENGTH - chunk.len();
            chunk.extend(std::iter::from_fn(|| commands.try_recv().ok()).take(free_count));
            next_chunk_us = clock.get_monotonic_us() + MIN_CHUNK_INTERVAL_US;
        }
        let (preverifier, (sender, receiver)) = (preverifier.borrow().clone(), oneshot::channel());
        permit.send(receiver);
        let is_pooled = preverifier.is_some() && list_batches(&chunk).count() >= MIN_POOLED_BATCH_COUNT;
        let verify_chunk = move || {
            preverifier.inspect(|preverifier| _ = preverifier.verify_batches(list_batches(&chunk)));
            _ = sender.send(chunk);
        };
        if is_pooled { pool.submit_job(verify_chunk) } else { verify_chunk() }
    }
}

async fn forward_chunks(
    mut open_chunks: mpsc::Receiver<oneshot::Receiver<Chunk>>,
    chunks: mpsc::Sender<Chunk>,
) {
    while let Some(open_chunk) = open_chunks.recv().await
        && let Ok(chunk) = open_chunk.await
        && chunks.send(chunk).await.is_ok()
    {}
}

async fn distribute_responses(mut responses: mpsc::UnboundedReceiver<Vec<(Reply, Response)>>) {
    while let Some(responses) = responses.recv().await {
        responses.into_iter().for_each(|(reply, response)| reply.send(response));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meridel_ledger::Ledger;
    use meridel_types::{Signature, testing::TestConsortium};

    use super::*;

    const COMMAND_CAPACITY: usize = 100;

    #[tokio::test]
    async fn commands_arrive_verified_and_in_order_when_the_pool_finishes_out_of_order() {
        let consortium = TestConsortium::new(4, 1);
        let ledger = Ledger::new(Arc::clone(&consortium.genesis)).unwrap();
        let (sender, commands) = mpsc::channel(3 * MAX_CHUNK_LENGTH);
        let pool = Pool::start(2).unwrap();
        // The pool's only thread waits, so the inline chunk of cancellations is finished first.
        let (resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
        pool.submit_job(move || _ = resume_receiver.recv());
        let mut stage = ClientStage::start(&Handle::current(), commands, pool).unwrap();
        stage.set_preverifier(Arc::new(Preverifier::new(ledger.clone(), None)));
        let is_authentic = |id: u64| !id.is_multiple_of(7);
        let length = MAX_CHUNK_LENGTH as u64;
        for id in 0..length {
            let batch = consortium.sign_batch(0, &id.to_string(), &[(1, 1)]);
            let batch =
                if is_authentic(id) { batch } else { SignedBatch::new((*batch).clone(), Signature([1; 64])) };
            let (request, reply) = (Request::Submit(Item::Batch(batch)), Reply::create_channel().0);
            sender.try_send(Command::Call { id, request, reply }).unwrap();
        }
        sender.try_send(Command::Cancel { id: 0 }).unwrap();
        assert!(tokio::time::timeout(Duration::from_millis(50), stage.chunks.recv()).await.is_err());
        drop(resume_sender);
        let chunk = stage.chunks.recv().await.unwrap();
        let key = ledger.find_payment_key(consortium.secrets[0].bank).unwrap();
        let results = Vec::from_iter(list_batches(&chunk).map(|batch| batch.find_signature_result(key)));
        assert_eq!(results, Vec::from_iter((0..length).map(|id| Some(is_authentic(id)))));
        assert!(matches!(stage.chunks.recv().await.unwrap()[..], [Command::Cancel { id: 0 }]));
    }

    #[tokio::test]
    async fn the_stage_stops_taking_commands_while_the_ordering_thread_takes_none() {
        let (sender, commands) = mpsc::channel(COMMAND_CAPACITY);
        let _stage = ClientStage::start(&Handle::current(), commands, Pool::start(2).unwrap()).unwrap();
        let max_count = COMMAND_CAPACITY + (2 * MAX_CHUNK_COUNT + 1) * MAX_CHUNK_LENGTH;
        let mut sent_count = 0;
        while tokio::time::timeout(Duration::from_millis(50), sender.send(Command::Cancel { id: 0 }))
            .await
            .is_ok()
        {
            sent_count += 1;
            assert!(sent_count <= max_count);
        }
    }
}
