//! Submits a batch through the node that the [`EntrySelector`] names, and reports the latencies back to it.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use meridel_types::{BankId, ErrorCode, Item, Receipt, SignedBatch, api::Request};
use tokio::time::Instant;

use crate::{
    Client, ClientError, NodeFailure,
    connection::Liveness,
    entry_selector::{BatchShape, EntrySelector, Round, Sample, Selection},
    failover::TICKS_PER_DELAY,
    hedging::CallKind,
    node::Node,
};

/// A rival has this many hedge delays to answer a copy.
const RIVAL_TIMEOUT_FACTOR: u32 = 2;

fn is_receipt_of(receipt: &Receipt, batch: &SignedBatch) -> bool {
    receipt.entry.as_batch().is_some_and(|ordered| ordered.get_content_hash() == batch.get_content_hash())
        || receipt.entry.is_copy_with_derived_uetrs(batch)
}

fn lock_selector(selector: &Mutex<EntrySelector>) -> MutexGuard<'_, EntrySelector> {
    selector.lock().expect("no holder panics")
}

/// Ends a selection, also if the caller drops the call.
struct SelectionGuard<'a> {
    selector: &'a Mutex<EntrySelector>,
    selection: Selection,
    start_time: Instant,
}

impl Drop for SelectionGuard<'_> {
    fn drop(&mut self) {
        if self.selection != Selection::default() {
            lock_selector(self.selector).end_call(self.selection, self.start_time);
        }
    }
}

/// Lets a batch that waits at the own node follow the later ones to a substitute, once.
pub(crate) struct Detour<'a> {
    client: &'a Client,
    shape: BatchShape,
    taken: Option<SelectionGuard<'a>>,
}

impl Detour<'_> {
    /// `responsive_node` is set if the own node is silent.
    pub fn select_node(&mut self, responsive_node: Option<BankId>, now: Instant) -> Option<BankId> {
        let selector = &self.client.inner.entry_selector;
        if let Some(bank) = responsive_node {
            let list_rivals = || self.client.list_rivals(&self.client.inner.nodes.get_nodes());
            lock_selector(selector).record_silence(bank, list_rivals, now);
        }
        let bank = lock_selector(selector).select_detour(self.shape, now)?;
        let selection = Selection { substitute: Some(bank), sample: None };
        self.taken = Some(SelectionGuard { selector, selection, start_time: now });
        Some(bank)
    }

    /// An answer of the own node says nothing about the substitute.
    fn record_answer(&self, answering_node: BankId, own_node: BankId) {
        if let Some(SelectionGuard { selector, selection, start_time }) = &self.taken
            && let Some(bank) = selection.substitute.filter(|_| answering_node != own_node)
        {
            let latency = (bank == answering_node).then(|| start_time.elapsed());
            lock_selector(selector).record_moved_result(bank, latency, Instant::now());
        }
    }
}

impl Client {
    fn list_rivals(&self, nodes: &[Arc<Node>]) -> Vec<BankId> {
        let membership = self.inner.verifier.get_newest_membership();
        let banks = nodes[1..].iter().map(|node| node.get_bank());
        banks.filter(|bank| membership.find_index(*bank).is_some()).collect()
    }

    pub(crate) async fn route_batch(&self, batch: &SignedBatch) -> Result<Receipt, ClientError> {
        let (nodes, start_time) = (self.inner.nodes.get_nodes(), Instant::now());
        // Only a call that fails over, and starts at the first node, is moved or timed.
        if !self.has_failover || !matches!(self.find_entry_index(&nodes), Ok(0)) {
            return self.submit_to_entry_node(batch, &OnceLock::new(), None).await;
        }
        let is_chained = batch.get_predecessor_key().is_some();
        let (own_node, shape) =
            (nodes[0].get_bank(), BatchShape { byte_count: batch.get_encoded_length(), is_chained });
        let list_rivals = || self.list_rivals(&nodes);
        let selection @ Selection { substitute, sample } =
            lock_selector(&self.inner.entry_selector).select_node(own_node, shape, list_rivals, start_time);
        let (selector, answering_node) = (&self.inner.entry_selector, OnceLock::new());
        let _guard = SelectionGuard { selector, selection, start_time };
        let find_node = |bank| nodes.iter().find(|node| node.get_bank() == bank);
        if let Some(Sample::Rival(round, bank)) = sample {
            self.time_copy(find_node(bank).cloned(), batch, round);
        }
        let result = match substitute.filter(|bank| find_node(*bank).is_some()) {
            // Boxed, to keep the future of the usual call small.
            Some(bank) => Box::pin(self.submit_to_substitute(bank, batch)).await,
            None => {
                let mut detour = Detour { client: self, shape, taken: None };
                let result = self.submit_to_entry_node(batch, &answering_node, Some(&mut detour)).await;
                answering_node.get().inspect(|bank| detour.record_answer(**bank, own_node));
                if let Some(&bank) = answering_node.get().filter(|bank| is_chained && **bank != own_node) {
                    lock_selector(selector).record_overtaken_link(
                        start_time,
                        bank,
                        list_rivals,
                        Instant::now(),
                    );
                }
                result
            }
        };
        match (sample, result) {
            (Some(Sample::Entry(round)), Ok(receipt)) => {
                let now = Instant::now();
                lock_selector(selector).record_entry_latency(round, now - start_time);
                let ping_interval = self.inner.failover_window.interval / TICKS_PER_DELAY;
                if let Some(&bank) = answering_node.get().filter(|bank| **bank != own_node)
                    && nodes[0].check_liveness(now, ping_interval) == Liveness::Silent
                {
                    lock_selector(selector).record_silence(bank, list_rivals, now);
                }
                Ok(receipt)
            }
            // `overloaded` says that no node has taken the batch, but the rival may have.
            (Some(Sample::Rival(_, rival)), Err(ClientError::Refused { error, banks }))
                if error.code == ErrorCode::Overloaded =>
            {
                let refusals = banks.into_iter().map(|bank| (bank, NodeFailure::Refusal(error.clone())));
                Err(ClientError::Unknown {
                    failures: refusals.chain([(rival, NodeFailure::Timeout)]).collect(),
                })
            }
            (_, result) => result,
        }
    }

    /// Sets `answering_node` to the node whose receipt it returns.
    async fn submit_to_entry_node(
        &self,
        batch: &SignedBatch,
        answering_node: &OnceLock<BankId>,
        detour: Option<&mut Detour<'_>>,
    ) -> Result<Receipt, ClientError> {
        let (request, link) =
            (&Request::Submit(Item::Batch(batch.clone())), self.inner.chains.register_batch(batch));
        self.call_in_chain(CallKind::Batch, Some(link), detour, |node| async move {
            let receipt =
                self.request_receipt(&node, request, |receipt| is_receipt_of(receipt, batch)).await?;
            _ = answering_node.set(node.get_bank());
            Ok(receipt)
        })
        .await
    }

    /// A substitute has less room for this bank than the own node, so the own node gets what is refused for overload.
    async fn submit_to_substitute(&self, bank: BankId, batch: &SignedBatch) -> Result<Receipt, ClientError> {
        let (answering_node, start_time) = (OnceLock::new(), Instant::now());
        let result = self.with_entry_node(bank).submit_to_entry_node(batch, &answering_node, None).await;
        let is_overloaded =
            matches!(&result, Err(ClientError::Refused { error, .. }) if error.code == ErrorCode::Overloaded);
        let has_failed = match &result {
            Ok(_) => answering_node.get() != Some(&bank),
            Err(error) => is_overloaded || matches!(error, ClientError::Unknown { .. }),
        };
        if has_failed || result.is_ok() {
            let latency = (!has_failed).then(|| start_time.elapsed());
            lock_selector(&self.inner.entry_selector).record_moved_result(bank, latency, Instant::now());
        }
        if !is_overloaded {
            return result;
        }
        let client = self.with_timeout(self.timeout.saturating_sub(start_time.elapsed()));
        client.submit_to_entry_node(batch, &OnceLock::new(), None).await
    }

    /// Sends a copy of `batch` to `rival` in the background. The call does not wait for it.
    fn time_copy(&self, rival: Option<Arc<Node>>, batch: &SignedBatch, round: Round) {
        let (client, batch, start_time) = (self.clone(), batch.clone(), Instant::now());
        let timeout = RIVAL_TIMEOUT_FACTOR * self.inner.hedging[CallKind::Batch as usize].compute_delay();
        tokio::spawn(async move {
            let request = Request::Submit(Item::Batch(batch.clone()));
            let fetch_receipt = async {
                client
                    .request_receipt(&*rival?, &request, |receipt| is_receipt_of(receipt, &batch))
                    .await
                    .ok()
            };
            let receipt = tokio::time::timeout(timeout, fetch_receipt).await.ok().flatten();
            let latency = receipt.map(|_| start_time.elapsed());
            lock_selector(&client.inner.entry_selector).record_rival_latency(round, latency, Instant::now());
        });
    }
}
