//! Routes a snapshot through [`StateSync`](super::StateSync) to the log, and installs it.

use std::sync::Arc;

use meridel_consensus::{BlockRef, Signer};
use meridel_ledger::Ledger;
use meridel_types::{BankId, Certificate, LedgerCommitment, Verified};

use super::SnapshotContext;
use crate::{
    CertifiedSnapshot, Fallible, Replica, Store, SyncResponse,
    ordering::chain::{Chain, compute_block_key},
    persistence::records::{Record, SnapshotRecord},
    state::EpochState,
};

/// About the size of a batch with one transfer.
const MIN_ENTRY_BYTES: u64 = 200;
const LINKS_PER_RECORD: usize = 64;

impl<S: Store> Replica<S> {
    pub(crate) fn apply_state_sync(&mut self, sender: BankId, response: &SyncResponse) -> Fallible {
        let Some(first_epoch) = self.state_sync.prepare_links(&self.epoch.signer, &self.chain) else {
            return Ok(());
        };
        let requested_size = self.state_sync.take_requested_size(sender);
        let verified = self
            .state_sync
            .verify_links(first_epoch, &response.links, &self.epoch.membership)
            .and_then(|()| {
                let Some(snapshot) = response.snapshot.as_deref() else { return Ok(None) };
                let context = SnapshotContext {
                    own: self.get_progress(),
                    fault_bound: self.epoch.membership.get_fault_bound().into(),
                    snapshot_distance: self.config.settings.snapshot_distance,
                    // The new links decide which peers count as voters.
                    peers: &self.list_peer_views(),
                    requested_size,
                };
                Ok(self
                    .state_sync
                    .verify_snapshot(snapshot, &context)?
                    .map(|certificate| (certificate, snapshot)))
            });
        match verified {
            Ok(Some((certificate, snapshot))) => self.adopt_snapshot(sender, certificate, snapshot),
            Ok(None) => Ok(()),
            Err(error) => {
                self.count_event("invalid_snapshots");
                self.ban_peer(sender, &error.message);
                Ok(())
            }
        }
    }

    fn adopt_snapshot(
        &mut self,
        sender: BankId,
        certificate: Verified<Certificate>,
        snapshot: &CertifiedSnapshot,
    ) -> Fallible {
        if self.chain.find_block(compute_block_key(&certificate.header)).is_some() {
            return self.commit_block(certificate);
        }
        let (history, membership) = (self.storage.get_history(), &self.epoch.membership);
        let gap_end =
            Some(&snapshot.window_start.frontier).filter(|end| history.can_open_gap(end.get_size()));
        let (own_frontier, stored_size) = (self.chain.ledger.get_frontier(), history.get_size());
        if !self.state_sync.accept_prefix(
            sender,
            &snapshot.prefix,
            own_frontier,
            gap_end.is_some(),
            membership,
        )? {
            return Ok(());
        }
        let (epoch, size) = (certificate.header.epoch, certificate.header.ledger.size);
        let links = self.state_sync.take_verified_links(membership.get_epoch()..epoch);
        self.detect_data_loss_in_snapshot(&links, &certificate)?;
        let first_position = gap_end.map_or(stored_size, |end| end.get_size());
        tracing::info!(
            epoch,
            size,
            first_position,
            "adopted a snapshot; fetching its entries from first_position on"
        );
        self.count_event("snapshots");
        self.outputs.extend(self.inbound.credit_skipped_traffic(
            &self.epoch.other_voters,
            (size - stored_size).saturating_mul(MIN_ENTRY_BYTES),
            self.now.monotonic_us,
        ));
        self.add_to_counter("snapshot_links", links.len() as u64);
        let snapshot = SnapshotRecord {
            certificate: certificate.to_arc(),
            ledger: snapshot.ledger.clone(),
            gap_end: gap_end.cloned(),
        };
        let link_records = links.chunks(LINKS_PER_RECORD).map(|links| Record::Links(links.to_vec()));
        for record in link_records.chain([Record::Snapshot(Box::new(snapshot))]) {
            self.append_record(&record)?;
            self.replay_record(record)?;
        }
        Ok(())
    }

    /// Moves to the snapshot's state. The chain is detached until its entries are stored.
    pub(crate) fn install_snapshot(&mut self, snapshot: SnapshotRecord) -> Fallible {
        let certificate = Verified::assume_verified(snapshot.certificate);
        let ledger = Ledger::from_snapshot(Arc::clone(&self.config.genesis), snapshot.ledger)?;
        let is_new_epoch = certificate.header.epoch > self.epoch.membership.get_epoch();
        if is_new_epoch {
            self.enter_snapshot_epoch(&ledger)?;
        }
        if let Some(frontier) = snapshot.gap_end {
            self.storage.get_history_mut().open_gap(&frontier)?;
        }
        self.inform_signer(&certificate);
        self.chain.move_root(certificate.clone());
        (self.chain.ledger, self.chain.is_restoring) = (ledger, true);
        self.replay.invalidate_jobs();
        self.table_restore.cancel_restore();
        self.admission.request_governance_check();
        self.finish_commit(&certificate)
    }

    fn enter_snapshot_epoch(&mut self, ledger: &Ledger) -> Fallible {
        let (membership, mut closing_state) = (ledger.get_membership(), *self.chain.root.get_ledger());
        for link in
            self.state_sync.take_logged_links(self.epoch.membership.get_epoch()..membership.get_epoch())?
        {
            self.storage.get_history_mut().append_epoch_link(&link)?;
            closing_state = link.certificate.header.ledger;
        }
        // No certificate covers the first state of an epoch. The closing state can stand in for it,
        // because the root moves above the epoch's genesis at once, and no block attaches below the root.
        let genesis = BlockRef::from_epoch_start(
            membership,
            LedgerCommitment { next_membership: None, ..closing_state },
        );
        let mut signer = Signer::new(
            Arc::clone(membership),
            ledger.get_epoch_rule_set(),
            genesis,
            &self.config.voting_keys,
        );
        signer.set_data_loss(self.epoch.signer.has_lost_data());
        self.drop_batches_of_replaced_keys(ledger);
        self.epoch = EpochState::new(ledger, signer, self.config.bank);
        self.chain = Chain::new(ledger.clone(), genesis);
        self.reset_view();
        if !self.log.is_replaying() {
            self.announce_epoch();
            self.restart_recovery();
        }
        Ok(())
    }
}
