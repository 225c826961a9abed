//! Finds the positions of the bank's entries. A node lists them, and the list counts only once it reproduces the
//! bank's certified entry chain. So no node can omit one. See journal/bugs/gateway-reads-all-banks-entries.md.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use meridel_types::{
    BankId, EntryChain, EntryChainProof, EntryRangePage, EpochLink, Hash, LedgerCommitment,
    api::{Request, Response},
    merkle::{self, Frontier},
};

use crate::{Client, ClientError, NodeFailure, hedging::CallKind, node::Node};

/// Bounds the memory for each node that is asked. The last range then grows over all later ones.
const MAX_RANGE_COUNT: usize = if cfg!(test) { 4 } else { 1 << 18 };
/// A search in this many epochs costs about as much as the proof that would save it.
const MAX_SEARCHED_EPOCH_COUNT: usize = 2;

/// The bank's entry chain after the first `position` entries of a history. It saves a later listing their scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainCheckpoint {
    position: u64,
    history_root: Hash,
    chain: EntryChain,
}

impl Default for ChainCheckpoint {
    fn default() -> Self {
        Self { position: 0, history_root: Frontier::default().compute_root(), chain: EntryChain::default() }
    }
}

/// One node's list so far.
struct Listing {
    proof: EntryChainProof,
    /// The positions that the caller reads.
    scope: Range<u64>,
    /// The first position that the node has not listed.
    position: u64,
    chain: EntryChain,
    /// `chain` without the positions from the end of `scope` on.
    scope_chain: EntryChain,
    ranges: Vec<Range<u64>>,
    is_refuted: bool,
}

impl Listing {
    fn new(proof: EntryChainProof, scope: Range<u64>, checkpoint: ChainCheckpoint) -> Self {
        let ChainCheckpoint { position, chain, .. } = checkpoint;
        Self { proof, scope, position, chain, scope_chain: chain, ranges: Vec::new(), is_refuted: false }
    }

    fn push_range(&mut self, Range { start, end }: Range<u64>) {
        let split = self.scope.end.clamp(start, end);
        if start < split {
            self.chain.push_range(start..split);
            self.scope_chain = self.chain;
        }
        if split < end {
            self.chain.push_range(split..end);
        }
        let selected = start.max(self.scope.start)..split;
        match self.ranges.get_mut(MAX_RANGE_COUNT - 1) {
            _ if selected.is_empty() => {}
            Some(last) => last.end = selected.end,
            None => self.ranges.push(selected),
        }
    }

    /// Returns true if the list is now complete.
    fn append_page(&mut self, ranges: &[(u64, u64)], next_position: u64) -> Result<bool, NodeFailure> {
        // The node's own chain may have grown since `proof`.
        let (EntryChain { last_start, last_end, .. }, first_position) = (self.proof.chain, self.position);
        for &(start, end) in ranges.iter().take_while(|(start, _)| *start < last_start) {
            self.is_refuted |= ![self.position, start, end, last_start].is_sorted() || start == end;
            self.check_is_unrefuted()?;
            self.push_range(start..end);
            self.position = end;
        }
        self.position = self.position.max(next_position.min(last_start));
        let (last_range, mut chain) = (last_start.max(self.position)..last_end, self.chain);
        if !last_range.is_empty() {
            chain.push_range(last_range.clone());
        }
        if chain != self.proof.chain {
            self.is_refuted |= self.position >= last_start || self.position == first_position;
            return self.check_is_unrefuted().map(|()| false);
        }
        if !last_range.is_empty() {
            self.push_range(last_range);
        }
        Ok(true)
    }

    /// Returns the `position` and the `ledger_size` for the next page.
    fn get_next_request(&self) -> Result<(u64, u64), NodeFailure> {
        self.check_is_unrefuted().map(|()| (self.position, self.proof.certificate.header.ledger.size))
    }

    fn check_is_unrefuted(&self) -> Result<(), NodeFailure> {
        match self.is_refuted {
            true => Err(NodeFailure::from_invalid_answer("the ranges contradict the certified entry chain")),
            false => Ok(()),
        }
    }

    /// Adds the entries that precede the chains, and the resets of ledger time.
    fn take_selection(&mut self) -> Vec<Range<u64>> {
        let (summary, scope, mut ranges) =
            (&self.proof.summary, &self.scope, std::mem::take(&mut self.ranges));
        let resets = summary.reset_positions.iter().filter(|position| scope.contains(position));
        ranges.extend(resets.map(|&position| position..position + 1));
        ranges.extend(
            Some(scope.start..summary.start_position.min(scope.end)).filter(|range| !range.is_empty()),
        );
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_joined = next.start <= previous.end;
            if is_joined {
                previous.end = previous.end.max(next.end);
            }
            is_joined
        });
        ranges
    }
}

/// What the attempts of one listing share.
struct ListingCall<'a> {
    client: &'a Client,
    start: u64,
    ledger: LedgerCommitment,
    checkpoint: ChainCheckpoint,
    oldest_epoch: u64,
    /// By node. An attempt continues the list of the one before it.
    listings: Mutex<HashMap<BankId, Listing>>,
}

impl ListingCall<'_> {
    fn with_listings<T>(&self, update: impl FnOnce(&mut HashMap<BankId, Listing>) -> T) -> T {
        update(&mut self.listings.lock().expect("no holder panics"))
    }

    fn sum_positions(&self) -> u128 {
        self.with_listings(|listings| listings.values().map(|listing| u128::from(listing.position)).sum())
    }

    /// Verifies that `page` has the chain of a certified state whose history extends `ledger`.
    async fn verify_first_page(&self, node: &Node, page: &EntryRangePage) -> Result<(), NodeFailure> {
        let header = page.proof.certificate.header;
        let oldest_epoch = if header.ledger == self.ledger { 0 } else { self.oldest_epoch };
        self.client.verify_entry_chain(node, &page.proof, oldest_epoch).await?;
        let prefixes =
            [(self.checkpoint.position, page.start_root), (self.ledger.size, self.ledger.history_root)];
        std::iter::zip(prefixes, &page.consistency_proofs)
            .try_for_each(|(prefix, proof)| {
                merkle::verify_consistency(prefix, (header.ledger.size, header.ledger.history_root), proof)
            })
            .map_err(NodeFailure::InvalidAnswer)
    }

    async fn list_at_node(&self, node: Arc<Node>) -> Result<(Vec<Range<u64>>, EntryChain), NodeFailure> {
        let bank = node.get_bank();
        loop {
            let next = self
                .with_listings(|listings| listings.get(&bank).map(Listing::get_next_request))
                .transpose()?;
            let page = self
                .client
                .request_entry_ranges(&node, next.unwrap_or((self.checkpoint.position, self.ledger.size)))
                .await?;
            if next.is_none() {
                self.verify_first_page(&node, &page).await?;
                // A checkpoint of another history is useless, and the caller's own root shows the divergence.
                let is_same_history = page.start_root == self.checkpoint.history_root;
                let checkpoint = if is_same_history { self.checkpoint } else { ChainCheckpoint::default() };
                let listing = Listing::new(page.proof, self.start..self.ledger.size, checkpoint);
                self.with_listings(|listings| listings.insert(bank, listing));
                if !is_same_history {
                    continue;
                }
            }
            let result = self.with_listings(|listings| {
                let listing = listings.get_mut(&bank).expect("the first page has inserted it");
                let is_complete = listing.append_page(&page.ranges, page.next_position)?;
                Ok(is_complete.then(|| (listing.take_selection(), listing.scope_chain)))
            });
            if let Some(result) = result.transpose() {
                return result;
            }
        }
    }
}

impl Client {
    async fn request_entry_ranges(
        &self,
        node: &Node,
        (position, ledger_size): (u64, u64),
    ) -> Result<EntryRangePage, NodeFailure> {
        let request = Request::GetEntryRanges { bank: self.get_bank(), position, ledger_size };
        match node.call(&request).await.map_err(NodeFailure::convert_not_found)? {
            Response::EntryRanges(page) => Ok(*page),
            _ => Err(NodeFailure::from_unexpected_response()),
        }
    }

    /// The voters of an epoch before `oldest_epoch` could certify any chain with their old keys.
    async fn verify_entry_chain(
        &self,
        node: &Node,
        proof: &EntryChainProof,
        oldest_epoch: u64,
    ) -> Result<(), NodeFailure> {
        let epoch = proof.certificate.header.epoch;
        if epoch < oldest_epoch {
            return Err(NodeFailure::from_invalid_answer(format!(
                "the entry chain is certified by epoch {epoch}, but epoch {oldest_epoch} has begun"
            )));
        }
        self.verify_certificate(node, &proof.certificate).await?;
        proof.verify_chain(self.get_bank()).map_err(NodeFailure::InvalidAnswer)
    }

    /// Returns the link of each closed epoch, and false if that epoch is known to end without a reset of
    /// ledger time. That saves the caller a download for each epoch.
    pub async fn list_possible_resets(&self) -> Result<Vec<(EpochLink, bool)>, ClientError> {
        let epoch = self.inner.verifier.get_newest_epoch();
        let (links, mut summary) = (self.fetch_links_before(epoch).await?, None);
        if links.len() > MAX_SEARCHED_EPOCH_COUNT && self.refresh_rule_set().await.has_entry_chains {
            let size = links[links.len() - 1].certificate.header.ledger.size;
            let attempt = |node: Arc<Node>| async move {
                let proof = self.request_entry_ranges(&node, (size, size)).await?.proof;
                self.verify_entry_chain(&node, &proof, epoch).await.map(|()| proof.summary)
            };
            summary = Some(self.call_with_failover(CallKind::Lookup, attempt).await?);
        }
        let mut start = 0;
        let mark_link = |link: EpochLink| {
            let end = link.certificate.header.ledger.size;
            let positions = std::mem::replace(&mut start, end)..end;
            let may_be_reset = summary.as_ref().is_none_or(|summary| {
                positions.start < summary.start_position
                    || summary.reset_positions.iter().any(|position| positions.contains(position))
            });
            (link, may_be_reset)
        };
        Ok(links.into_iter().map(mark_link).collect())
    }

    /// Returns ascending ranges from `start` to the end of `ledger` that include each entry of the bank and each reset
    /// of time, and the checkpoint at that end. The rules must have entry chains.
    pub(crate) async fn list_entry_ranges(
        &self,
        start: u64,
        ledger: LedgerCommitment,
        checkpoint: Option<ChainCheckpoint>,
    ) -> Result<(Vec<Range<u64>>, ChainCheckpoint), ClientError> {
        let call = ListingCall {
            client: self,
            start,
            ledger,
            checkpoint: checkpoint.filter(|checkpoint| checkpoint.position <= start).unwrap_or_default(),
            oldest_epoch: self.inner.verifier.read_newest_epoch().await,
            listings: Mutex::default(),
        };
        loop {
            // A false list shows only at its end, so each attempt is a whole list, and a hedge is another node's.
            let earlier_sum = call.sum_positions();
            match self.call_with_failover(CallKind::Lookup, |node| call.list_at_node(node)).await {
                Ok((ranges, chain)) => {
                    let checkpoint =
                        ChainCheckpoint { position: ledger.size, history_root: ledger.history_root, chain };
                    return Ok((ranges, checkpoint));
                }
                Err(_) if call.sum_positions() > earlier_sum => {}
                Err(error) => return Err(error),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::{BankId, Header, StatementKind, testing::TestConsortium};

    use super::*;

    #[test]
    fn selection_is_bounded_and_has_the_resets_and_the_entries_before_the_chains() {
        let consortium = TestConsortium::new(4, 1);
        let ledger = meridel_ledger::Ledger::new(Arc::clone(&consortium.genesis)).unwrap();
        let header = Header {
            epoch: 0,
            view: 0,
            height: 1,
            parent_hash: Hash::ZERO,
            payload_hash: Hash::ZERO,
            read_root: Hash::ZERO,
            read_count: 0,
            ledger: ledger.compute_commitment(),
        };
        let certificate = consortium.certify(ledger.get_membership(), StatementKind::Commit, header);
        let mut proof = ledger.prove_entry_chain(BankId::from_devnet_index(0), certificate).unwrap();
        let ranges = Vec::from_iter((1..9).map(|index| (10 * index, 10 * index + 2)));
        ranges.iter().for_each(|&(start, end)| proof.chain.push_range(start..end));
        (proof.summary.start_position, proof.summary.reset_positions) = (5, vec![12, 15, 55, 75]);
        let mut listing = Listing::new(proof, 1..71, ChainCheckpoint::default());
        assert!(listing.append_page(&ranges, 90).unwrap());
        assert_eq!(listing.take_selection(), [1..5, 10..13, 15..16, 20..22, 30..32, 40..71]);
    }
}
