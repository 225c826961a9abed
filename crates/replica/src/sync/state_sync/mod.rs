//! Decides whether a starting node that is far behind may jump to a certified snapshot. See docs/consensus.md.

mod duplicate_window;
mod routing;
pub(super) mod skipped_entries;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use meridel_consensus::{Fence, Signer};
use meridel_types::{
    BankId, Certificate, EpochChain, EpochLink, Error, Membership, Verified, merkle::Frontier,
};

use super::{
    continuity::{Anchor, is_own_prefix},
    peer_views::PeerViews,
};
use crate::{
    CertifiedSnapshot, Fallible, FatalError, HistoryPrefix, Progress, SnapshotRequest, ordering::chain::Chain,
};

/// The replica at the arrival of a snapshot.
struct SnapshotContext<'a> {
    own: Progress,
    fault_bound: usize,
    snapshot_distance: u64,
    peers: &'a PeerViews,
    /// The result of [`StateSync::take_requested_size`] for the sender.
    requested_size: Option<u64>,
}

impl SnapshotContext<'_> {
    /// There is only one gap per run, so a snapshot is refused if f + 1 voters claim much more. Their claim at the
    /// time of the request counts: under load every snapshot is outdated by the time that a slow node reads it.
    fn is_useful(&self, certificate: &Certificate) -> bool {
        let (header, own) = (&certificate.header, self.own);
        let outdated_size = header.ledger.size.saturating_add(self.snapshot_distance);
        let is_outdated = self.requested_size.is_none_or(|size| size > outdated_size)
            && self.peers.count_voters(|progress| progress.ledger_size > outdated_size) > self.fault_bound;
        (header.epoch, header.get_rank()) >= (own.epoch, own.committed_rank)
            && header.ledger.size > own.ledger_size
            && !is_outdated
    }
}

#[derive(Debug, Default)]
pub(crate) struct StateSync {
    /// The verified links from an epoch that is at most the current one.
    chain: Option<EpochChain>,
    /// The links of the snapshot that the log holds next, by epoch.
    logged_links: BTreeMap<u64, EpochLink>,
    anchor: Anchor,
    /// The size that f + 1 voters claimed when each peer was asked, if that was beyond the own.
    requested_sizes: BTreeMap<BankId, u64>,
}

impl StateSync {
    /// Returns the membership of the newest verified epoch, which is `current` unless links lead beyond it.
    pub(super) fn select_voters<'a>(&'a self, current: &'a Membership) -> &'a Membership {
        let verified = self.chain.as_ref().map(EpochChain::get_newest);
        verified.filter(|verified| verified.get_epoch() > current.get_epoch()).map_or(current, |newer| newer)
    }

    fn compute_fault_bound(&self, current: &Membership) -> usize {
        let verified = self.chain.as_ref().map_or(0, |chain| chain.get_newest().get_fault_bound());
        verified.max(current.get_fault_bound()).into()
    }

    /// Drops outdated links. Returns the first epoch whose link is not verified, if a snapshot would be accepted:
    /// only a node that has signed nothing in this run may replace its `signer`.
    pub(super) fn prepare_links(&mut self, signer: &Signer, chain: &Chain) -> Option<u64> {
        let (is_accepted, epoch) =
            (signer.get_fence() == Fence::Unknown && !chain.is_restoring, signer.get_epoch());
        self.chain.take_if(|chain| !is_accepted || chain.get_newest().get_epoch() < epoch);
        is_accepted.then(|| self.chain.as_ref().map_or(epoch, |chain| chain.get_newest().get_epoch()))
    }

    /// Runs when `bank` is asked for a snapshot by a node that has `own_size` entries in the epoch of `current`.
    pub(super) fn build_request(
        &mut self,
        bank: BankId,
        first_link_epoch: u64,
        peers: &PeerViews,
        (current, own_size): (&Membership, u64),
        now_us: u64,
    ) -> SnapshotRequest {
        let claimed_size = peers.compute_claimed_size(self.compute_fault_bound(current) + 1);
        // An unanswered request keeps its size, since its response may be the next to arrive.
        if claimed_size > own_size {
            self.requested_sizes.entry(bank).or_insert(claimed_size);
        }
        SnapshotRequest { first_link_epoch, anchor_size: self.anchor.select_size(claimed_size, now_us) }
    }

    /// Returns the size that f + 1 voters claimed when `bank` was asked.
    fn take_requested_size(&mut self, bank: BankId) -> Option<u64> {
        self.requested_sizes.remove(&bank)
    }

    /// Keeps the valid `links` from `first_epoch` on, which is the result of [`Self::prepare_links`].
    fn verify_links(
        &mut self,
        first_epoch: u64,
        links: &[EpochLink],
        current: &Arc<Membership>,
    ) -> Result<(), Error> {
        let chain = self.chain.get_or_insert_with(|| EpochChain::from_membership(Arc::clone(current)));
        // A late response can repeat links, or follow links that were dropped.
        let known_count = links.iter().take_while(|link| link.certificate.header.epoch < first_epoch).count();
        let links = &links[known_count..];
        if links.first().is_some_and(|link| link.certificate.header.epoch == first_epoch) {
            chain.extend(links)?;
        }
        Ok(())
    }

    /// Returns the certificate of `snapshot`, unless that is of no use or the verified links do not reach its epoch.
    fn verify_snapshot(
        &self,
        snapshot: &CertifiedSnapshot,
        context: &SnapshotContext,
    ) -> Result<Option<Verified<Certificate>>, Error> {
        let epoch = snapshot.certificate.header.epoch;
        let membership = self.chain.as_ref().and_then(|chain| chain.get_membership(epoch).ok());
        let Some(membership) = membership.filter(|_| context.is_useful(&snapshot.certificate)) else {
            return Ok(None);
        };
        let certificate = membership.verify_commit(&snapshot.certificate)?;
        snapshot.ledger.verify(&membership, &certificate.header.ledger)?;
        snapshot.prefix.verify(&certificate.header.ledger)?;
        snapshot.verify_window()?;
        Ok(Some(certificate))
    }

    /// Returns true if the verified `prefix` is the `own` history or, for a snapshot that opens a gap, that of f + 1
    /// voters. Behind a gap the own entries stay as they are, and `check_gap_start` compares them once a peer can.
    fn accept_prefix(
        &mut self,
        sender: BankId,
        prefix: &HistoryPrefix,
        own: &Frontier,
        opens_gap: bool,
        current: &Membership,
    ) -> Fallible<bool> {
        Ok(is_own_prefix(own, sender, prefix)?
            || (opens_gap
                && self.select_voters(current).find_index(sender).is_some()
                && self.anchor.record_prefix(sender, prefix) > self.compute_fault_bound(current)))
    }

    /// Returns the verified links that close `epochs`, and drops all others.
    fn take_verified_links(&mut self, epochs: Range<u64>) -> Vec<EpochLink> {
        let chain = self.chain.take();
        let links = chain.iter().flat_map(EpochChain::get_links);
        links.filter(|link| epochs.contains(&link.certificate.header.epoch)).cloned().collect()
    }

    pub fn keep_logged_links(&mut self, links: Vec<EpochLink>) {
        self.logged_links.extend(links.into_iter().map(|link| (link.certificate.header.epoch, link)));
    }

    /// Returns the logged links that close `epochs`, and drops all others. Fails if one is missing.
    fn take_logged_links(&mut self, epochs: Range<u64>) -> Fallible<Vec<EpochLink>> {
        let mut links = std::mem::take(&mut self.logged_links);
        let build_error =
            |epoch| FatalError::Inconsistent(format!("a snapshot lacks the link of epoch {epoch}"));
        epochs.map(|epoch| links.remove(&epoch).ok_or_else(|| build_error(epoch))).collect()
    }
}
