//! The node's own, unverified account of itself.

use meridel_consensus::{Fence, Signer};
use meridel_types::{
    Item, MemberStatus, Rank,
    api::{LocalStatus, NodePhase, NodeStatus, PeerStatus, STARTED_SYNC_COUNTER, SYNC_COUNTER},
};

use crate::{DuplicateTable, Now, Replica, Store, ordering::chain::Chain, peers::health::count_full_copies};

const MAX_LISTED_MOTION_COUNT: usize = 100;

pub(crate) fn compute_phase(chain: &Chain, signer: &Signer) -> NodePhase {
    if chain.is_detached() {
        NodePhase::CatchingUp
    } else if signer.get_fence() == Fence::Unknown {
        NodePhase::Recovering
    } else if signer.get_index().is_none() {
        NodePhase::Observing
    } else if signer.is_fenced() {
        NodePhase::Fenced
    } else {
        NodePhase::Voting
    }
}

impl<S: Store> Replica<S> {
    /// Returns the epoch and the rank of this node's last proposal in the current view, sent or not.
    pub fn find_last_proposal(&self) -> Option<(u64, Rank)> {
        let (height, _) = self.view.proposer.get_last_key()?;
        Some((self.epoch.membership.get_epoch(), Rank { view: self.view.number, height }))
    }

    pub fn get_status(&self, now: Now) -> NodeStatus {
        let (membership, ledger) = (&self.epoch.membership, &self.chain.ledger);
        let peers = self.peers.iterate_peers().map(|(bank, peer)| PeerStatus {
            bank,
            is_voter: membership.find_index(bank).is_some(),
            is_connected: peer.is_connected(),
            state: peer.get_state(now.monotonic_us),
            round_trip_us: peer.get_round_trip_us(),
            epoch: peer.get_progress().epoch,
            ledger_size: peer.get_progress().ledger_size,
        });
        let excluded = ledger
            .get_members()
            .iter()
            .filter(|record| matches!(record.status, MemberStatus::Excluded { .. }));
        let uncommitted_items = self.chain.get_blocks().flat_map(|block| &block.proposal.payload.items);
        let started_sync_count =
            self.counters.get(SYNC_COUNTER).unwrap_or(&0) + u64::from(self.log.has_pending_sync());
        let counters = self.counters.iter().chain([(&STARTED_SYNC_COUNTER, &started_sync_count)]);
        let own = self.build_own_condition();
        let [marker_us, item_us] = self.inline_work.find_oldest_us(ledger.is_halted());
        let batch_us = self.outbox.find_unserved_since_us().filter(|_| !ledger.is_halted());
        let commit_wait_us =
            self.health.compute_commit_wait_us(marker_us, [item_us, batch_us], now.monotonic_us);
        NodeStatus {
            chain_id: membership.get_chain_id(),
            bank: self.config.bank,
            is_voter: membership.find_index(self.config.bank).is_some(),
            phase: own.phase,
            state: self.health.get_own_state(&own),
            data_loss_id: self.recovery.get_data_loss_id(),
            epoch: membership.get_epoch(),
            view: self.view.number,
            leader: self.view.leader,
            voter_count: membership.get_voter_count() as u16,
            fault_bound: membership.get_fault_bound(),
            quorum: membership.get_quorum() as u16,
            exclusions_left: membership.get_exclusions_left() as u16,
            halt: ledger.get_halt(),
            excluded: excluded.map(|record| record.member.bank).collect(),
            decision_positions: ledger.list_decision_positions(MAX_LISTED_MOTION_COUNT),
            ledger_size: ledger.get_size(),
            missing_entry_count: self.storage.get_history().count_defects(self.chain.root.get_ledger().size),
            full_copy_count: count_full_copies(&own, &self.epoch, &self.peers),
            ledger_time_ms: ledger.get_time_ms(),
            rules_version: ledger.get_rules_version(),
            allowances: ledger.list_allowances(now.unix_ms.max(ledger.get_time_ms())),
            history_root: ledger.get_frontier().compute_root(),
            committed_rank: self.chain.root.get_rank(),
            commit_age_ms: self.health.compute_commit_age_us(now.monotonic_us) / 1000,
            commit_wait_ms: commit_wait_us.map(|wait_us| wait_us / 1000),
            uncommitted_batch_count: uncommitted_items.filter(|item| matches!(item, Item::Batch(_))).count()
                as u64,
            mempool_count: (self.outbox.get_batch_count()
                + self.carrier.get_batch_count()
                + self.inline_work.get_count()) as u64,
            mempool_bytes: (self.outbox.get_byte_count()
                + self.carrier.get_byte_count()
                + self.inline_work.get_byte_count()) as u64,
            local: LocalStatus {
                clock_offsets_ms: self.health.get_clocks().list_offsets_ms(
                    &self.epoch,
                    &self.peers,
                    self.now,
                ),
                latencies: self.latency.get_histograms().clone(),
                filter_bytes: self.storage.get_table().get_filter_bytes(),
                read_marker_count: self.inline_work.count_markers() as u64,
                waiting_counts: ledger.list_waiting_counts(),
                restricted_members: ledger.list_restricted_members(),
                is_minute_allowance_used: ledger
                    .is_minute_allowance_used(self.config.bank, now.unix_ms.max(ledger.get_time_ms())),
            },
            view_timeout_us: self.compute_view_timeout_us(),
            clock_ms: now.unix_ms,
            peers: peers.collect(),
            counters: counters.map(|(name, count)| (name.to_string(), *count)).collect(),
        }
    }
}
