//! A voter that precedes some of its messages with a copy whose fields have extreme values. The
//! copy decodes and usually carries valid signatures of the sender, so it reaches the receiver's arithmetic.

use std::sync::Arc;

use meridel_replica::{
    Cut, CutPreview, Interceptor, LaneData, LaneRange, LaneReference, LinkProbe, Message, Now, Progress,
    Proposal, PullRequest, Relayed, Routed, SizeClass, SnapshotRequest, StagedProposal, StagingMessage,
    Status, SyncResponse, Work,
};
use meridel_types::{
    AggregateSignature, Certificate, Date, Header, Item, SignedBatch, StatementKind, TimeoutCertificate,
    api::NodeStatus,
};
use rand::RngExt;

use crate::context::{Context, NO_DEADLINE};

const COPY_PROBABILITY: f64 = 0.25;

pub struct ExtremeValues {
    context: Context,
    /// The replica's newest claim, from which plausible epochs and views are derived.
    progress: Progress,
}

impl ExtremeValues {
    pub fn new(context: Context) -> Self {
        Self { context, progress: Progress::default() }
    }

    /// Changes one or two of `fields`. The others stay valid, so that early checks pass.
    fn mutate_fields(&mut self, fields: &mut [&mut u64]) {
        let random = &mut self.context.random;
        for _ in 0..random.random_range(1..=2) {
            let field = &mut *fields[random.random_range(0..fields.len())];
            let near = [field.wrapping_add(1), field.wrapping_sub(1), field.wrapping_add(1000)];
            let values = [0, near[0], near[1], near[2], 1 << 32, 1 << 63, u64::MAX - 1, u64::MAX, u64::MAX];
            *field = values[random.random_range(0..values.len())];
        }
    }

    fn mutate_progress(&mut self, progress: &mut Progress) {
        let Progress { epoch, view, highest_rank: highest, committed_rank: committed, ledger_size } =
            progress;
        self.mutate_fields(&mut [
            epoch,
            view,
            &mut highest.view,
            &mut highest.height,
            &mut committed.view,
            &mut committed.height,
            ledger_size,
        ]);
    }

    fn mutate_header(&mut self, header: &mut Header) {
        let Header { epoch, view, height, ledger, read_count, .. } = header;
        let mut count = u64::from(*read_count);
        self.mutate_fields(&mut [epoch, view, height, &mut ledger.size, &mut ledger.time_ms, &mut count]);
        *read_count = count as u32;
    }

    fn mutate_certificate(&mut self, certificate: &mut Arc<Certificate>) {
        let certificate = Arc::make_mut(certificate);
        match self.context.random.random_range(0..5) {
            0 => certificate.votes.signers = (0..4096).collect(),
            1 => certificate.votes.signers = Default::default(),
            2 => certificate.kind = StatementKind::Proposal,
            _ => self.mutate_header(&mut certificate.header),
        }
    }

    fn mutate_timeouts(&mut self, timeouts: &mut Arc<TimeoutCertificate>) {
        let TimeoutCertificate { epoch, view, groups } = Arc::make_mut(timeouts);
        match self.context.random.random_range(0..3) {
            0 => groups.clear(),
            1 => groups.extend_from_within(..),
            _ => self.mutate_fields(&mut [epoch, view]),
        }
    }

    fn mutate_batch(&mut self, signed: &mut SignedBatch) {
        let mut batch = (**signed).clone();
        match (self.context.random.random_range(0..4), batch.transfers.first_mut()) {
            (0, Some(transfer)) => self.mutate_fields(&mut [&mut transfer.amount]),
            (1, _) => batch.date = Date(u16::MAX),
            (2, _) => batch.transfers.clear(),
            _ => self.mutate_fields(&mut [&mut batch.expires_at_ms]),
        }
        *signed = SignedBatch::new(batch, *signed.get_signature());
    }

    /// Repeats, removes or mutates elements.
    fn mutate_sequence<T: Clone>(&mut self, sequence: &mut Vec<T>, mutate: impl FnOnce(&mut Self, &mut T)) {
        let index = self.context.random.random_range(0..sequence.len().max(1));
        match (self.context.random.random_range(0..6), sequence.get_mut(index)) {
            (0, _) => sequence.extend_from_within(..),
            (1, _) | (_, None) => sequence.clear(),
            (_, Some(element)) => mutate(self, element),
        }
    }

    fn mutate_range(&mut self, range: &mut LaneRange) {
        match self.context.random.random_range(0..6) {
            0 => range.lane.owner = self.context.random.random(),
            1 => range.lane.class = SizeClass::ALL[1 - range.lane.class as usize],
            2 => range.checksum = !range.checksum,
            _ => self.mutate_fields(&mut [&mut range.start, &mut range.length]),
        }
    }

    fn mutate_cut(&mut self, cut: &mut Cut) {
        match self.context.random.random_range(0..5) {
            0 => cut.credit_bytes = if self.context.random.random() { 0 } else { u32::MAX },
            1 | 2 => self.mutate_proposal(&mut cut.proposal),
            _ => self.mutate_sequence(&mut cut.ranges, Self::mutate_range),
        }
    }

    fn mutate_status(&mut self, status: &mut Status) {
        let Status { sent_us, echo_us, queue_us, needs_reply, epoch, lanes } = status;
        *needs_reply = true;
        lanes.take_if(|_| self.context.random.random_bool(0.1));
        let mut fields = vec![sent_us, echo_us, queue_us, epoch];
        for lane in lanes.iter_mut().flatten() {
            lane.is_saturated = self.context.random.random();
            fields.extend([
                &mut lane.floor,
                &mut lane.received_end,
                &mut lane.resolved_end,
                &mut lane.handoff_bytes,
            ]);
        }
        self.mutate_fields(&mut fields);
    }

    fn mutate_lane_data(&mut self, data: &mut LaneData) {
        // With a prefix hash, the receiver takes the data at any position.
        if self.context.random.random() {
            data.prefix_hash = Some(self.context.generate_hash());
        }
        match self.context.random.random_range(0..6) {
            0 => data.class = SizeClass::ALL[1 - data.class as usize],
            1 => data.bytes.iter_mut().take(size_of::<u32>()).for_each(|byte| *byte = u8::MAX),
            2 => self.mutate_sequence(&mut data.bytes, |_, byte| *byte = !*byte),
            _ => self.mutate_fields(&mut [&mut data.epoch, &mut data.start]),
        }
    }

    fn mutate_item(&mut self, item: &mut Item) {
        match item {
            Item::Batch(signed) => self.mutate_batch(signed),
            Item::Proof(proof) => proof.second = proof.first,
            Item::Motion(signed) => match self.context.random.random_range(0..3) {
                0 => signed.approvals.extend_from_within(..),
                1 => signed.approvals.truncate(1),
                _ => self.mutate_fields(&mut [&mut signed.motion.expires_at_ms]),
            },
        }
    }

    fn mutate_proposal(&mut self, proposal: &mut Proposal) {
        let Proposal { header, payload, justification, .. } = proposal;
        match (self.context.random.random_range(0..6), payload.items.first_mut(), justification.as_mut()) {
            (0, Some(item), _) => self.mutate_item(item),
            (1, Some(_), _) => payload.items.extend_from_within(..),
            (2, _, Some(justification)) => self.mutate_timeouts(&mut justification.timeouts),
            (3, _, Some(justification)) => justification.parent = None,
            _ => self.mutate_header(header),
        }
        header.payload_hash = payload.compute_hash();
        proposal.signature = self.context.sign_header(&proposal.header);
    }

    fn mutate_sync_response(&mut self, response: &mut SyncResponse) {
        match (self.context.random.random_range(0..6), response) {
            (0, SyncResponse { pages, .. }) => pages.extend_from_within(..),
            (1, SyncResponse { pages, .. }) => pages.iter_mut().for_each(|page| page.entries.clear()),
            (2, SyncResponse { proposals, .. }) => {
                proposals.iter_mut().for_each(|proposal| self.mutate_proposal(Arc::make_mut(proposal)));
            }
            (3, SyncResponse { commit: Some(certificate), .. }) => self.mutate_certificate(certificate),
            (4, SyncResponse { timeout_certificate: Some(timeouts), .. }) => self.mutate_timeouts(timeouts),
            (_, SyncResponse { progress, .. }) => self.mutate_progress(progress),
        }
    }

    /// Returns a request that the replica itself sends rarely, with plausible values.
    fn build_unsolicited_message(&mut self) -> Message {
        let progress @ Progress { epoch, view, .. } = self.progress;
        match self.context.random.random_range(0..5) {
            0 => Message::Complaint { epoch, through_view: view },
            1 => Message::HandoverRequest { epoch, fence: view },
            2 => Message::SyncRequest(meridel_replica::SyncRequest {
                id: 0,
                progress,
                held_blocks: Vec::new(),
                awaited_markers: Vec::new(),
                snapshot: Some(SnapshotRequest { first_link_epoch: epoch, anchor_size: Some(epoch) }),
            }),
            3 => Message::PullRequest(Box::new(PullRequest {
                height: progress.highest_rank.height,
                hash: self.context.generate_hash(),
                ranges: Vec::new(),
            })),
            _ => Message::Forward {
                work: vec![Work::ReadMarker(self.context.generate_hash())],
                is_overdue: true,
            },
        }
    }

    fn mutate_staged_proposal(&mut self, staged: &mut StagedProposal) {
        if self.context.random.random_bool(0.5) {
            staged.batches.extend_from_within(..);
            staged.batches.iter_mut().for_each(|(index, _)| *index = u32::MAX);
        } else {
            self.mutate_proposal(&mut staged.proposal);
        }
    }

    pub fn mutate_message(&mut self, message: &mut Message) {
        match message {
            Message::Relay(relay) => match (self.context.random.random_bool(0.3), &mut relay.message) {
                (true, _) => {
                    relay.recipients =
                        [&self.context.peers[..], &self.context.peers, &[self.context.bank]].concat()
                }
                (false, Relayed::Proposal(proposal)) => self.mutate_proposal(Arc::make_mut(proposal)),
                (false, Relayed::StagedProposal(staged)) => {
                    self.mutate_staged_proposal(Arc::make_mut(staged))
                }
                (false, Relayed::Certificate(certificate)) => self.mutate_certificate(certificate),
            },
            Message::Proposal(proposal) => self.mutate_proposal(Arc::make_mut(proposal)),
            Message::Vote(vote) if self.context.random.random_bool(0.1) => {
                vote.signature = self.context.voting_key.sign(&self.context.chain_id)
            }
            Message::Timeout(timeout) if self.context.random.random_bool(0.1) => {
                timeout.signature = self.context.voting_key.sign(&self.context.chain_id)
            }
            Message::Vote(vote) => {
                let statement = &mut vote.statement;
                if self.context.random.random_bool(0.1) {
                    statement.kind = StatementKind::Proposal;
                } else {
                    self.mutate_fields(&mut [
                        &mut statement.epoch,
                        &mut statement.view,
                        &mut statement.height,
                    ]);
                }
                vote.signature =
                    self.context.sign_statement(vote.to_statement(self.context.chain_id)).signature;
            }
            Message::Aggregate(aggregate) if self.context.random.random_bool(0.5) => {
                let signer_count = self.context.random.random_range(0..self.context.peers.len() + 3);
                aggregate.votes.signers = (0..signer_count as u16).collect();
                if let AggregateSignature::Ed25519(signatures) = &mut aggregate.votes.signature {
                    *signatures = signatures.iter().copied().cycle().take(signer_count).collect();
                }
            }
            Message::Aggregate(aggregate) => {
                let statement = &mut aggregate.statement;
                self.mutate_fields(&mut [&mut statement.epoch, &mut statement.view, &mut statement.height]);
            }
            Message::TimeoutCertificate(timeouts) => self.mutate_timeouts(timeouts),
            Message::Certificate(certificate) => self.mutate_certificate(certificate),
            Message::Complaint { epoch, through_view: view }
            | Message::HandoverGrant { epoch, through_view: view, .. }
            | Message::LeaderReport { epoch, view }
            | Message::HandoverRequest { epoch, fence: view } => {
                self.mutate_fields(&mut [epoch, view]);
            }
            Message::Timeout(timeout) => {
                let statement = &mut timeout.statement;
                let rank = &mut statement.highest_rank;
                self.mutate_fields(&mut [
                    &mut statement.epoch,
                    &mut statement.view,
                    &mut rank.view,
                    &mut rank.height,
                ]);
                timeout.signature =
                    self.context.voting_key.sign(&statement.compute_digest(self.context.chain_id));
            }
            Message::Forward { work, is_overdue } => {
                *is_overdue = true;
                if let Some(Work::Item(item)) = work.first_mut() {
                    self.mutate_item(item);
                }
            }
            Message::Fragment(fragment) => Arc::make_mut(fragment).offset = self.context.random.random(),
            Message::Site(site) => *site = self.context.peers.first().copied(),
            Message::Cut(cut) => self.mutate_cut(Arc::make_mut(cut)),
            Message::CutPreview(preview) => {
                let CutPreview { parent_height, time_ms, ranges, .. } = Arc::make_mut(preview);
                match self.context.random.random() {
                    true => self.mutate_fields(&mut [parent_height, time_ms]),
                    false => self.mutate_sequence(ranges, Self::mutate_range),
                }
            }
            Message::Status(status) => self.mutate_status(status),
            Message::LaneData(data) => self.mutate_lane_data(Arc::make_mut(data)),
            Message::LaneReference(reference) if self.context.random.random_bool(0.25) => {
                reference.id.length =
                    self.context.random.random::<u32>() >> self.context.random.random_range(0..20)
            }
            Message::LaneReference(LaneReference { epoch, start, min_bytes_per_s, .. }) => {
                self.mutate_fields(&mut [epoch, start, min_bytes_per_s])
            }
            Message::ChunkRequest(request) => {
                request.offset =
                    [0, 1, request.offset << 1, u32::MAX][self.context.random.random_range(0..4)];
                request.is_restart = self.context.random.random();
            }
            Message::Chunks(chunks) => match self.context.random.random_range(0..2) {
                0 => Arc::make_mut(chunks).offset = u32::MAX << self.context.random.random_range(0..32),
                _ => self.mutate_sequence(&mut Arc::make_mut(chunks).bytes, |_, byte| *byte = !*byte),
            },
            Message::Acknowledgments(acknowledgments) => {
                let acknowledgments = Arc::make_mut(acknowledgments);
                match self.context.random.random_range(0..6) {
                    0 => self.mutate_fields(&mut [&mut acknowledgments.epoch]),
                    1 => acknowledgments.salt = acknowledgments.salt.map(|byte| !byte),
                    _ => self.mutate_sequence(&mut acknowledgments.ranges, Self::mutate_range),
                }
            }
            Message::Handoff { epoch, .. } if self.context.random.random_bool(0.2) => {
                self.mutate_fields(&mut [epoch])
            }
            Message::Handoff { batches, .. } => self.mutate_sequence(batches, Self::mutate_batch),
            Message::PullRequest(request) if request.ranges.is_empty() => {
                self.mutate_fields(&mut [&mut request.height])
            }
            Message::PullRequest(request) => self.mutate_sequence(&mut request.ranges, Self::mutate_range),
            Message::PullResponse(response) => {
                let response = Arc::make_mut(response);
                match self.context.random.random_range(0..3) {
                    0 => self.mutate_fields(&mut [&mut response.height]),
                    1 => self
                        .mutate_sequence(&mut response.ranges, |this, (range, _)| this.mutate_range(range)),
                    _ => self.mutate_sequence(&mut response.ranges, |this, (_, batches)| {
                        this.mutate_sequence(batches, Self::mutate_batch)
                    }),
                }
            }
            Message::LeaderStatement(signed) => signed.statement.block_hash = self.context.generate_hash(),
            Message::Flag(flag) => flag.accuser = flag.accusation.accused,
            Message::Ping { id, progress } | Message::Pong { id, progress } => {
                self.mutate_fields(&mut [id]);
                self.mutate_progress(progress);
            }
            Message::SyncRequest(request) => {
                self.mutate_progress(&mut request.progress);
                request
                    .snapshot
                    .iter_mut()
                    .for_each(|snapshot| self.mutate_fields(&mut [&mut snapshot.first_link_epoch]));
            }
            Message::EntryRequest(request) => {
                let fields = [&mut request.start, &mut request.end, &mut request.size];
                self.mutate_fields(&mut Vec::from_iter(fields.into_iter().chain(&mut request.commit_epoch)))
            }
            Message::EntryResponse(range) => self.mutate_fields(&mut [&mut Arc::make_mut(range).size]),
            Message::RepairRequest(range) | Message::RepairResponse { range, .. } => {
                self.mutate_fields(&mut [&mut range.position, &mut range.offset])
            }
            Message::StagedProposal(staged) => self.mutate_staged_proposal(Arc::make_mut(staged)),
            Message::Staging(message) => {
                if let StagingMessage::Inventory(inventory) = &mut **message {
                    inventory.held.iter_mut().for_each(|(_, byte_count)| *byte_count = u32::MAX);
                    inventory.offered.push(self.context.chain_id);
                }
            }
            Message::JobLatency { latency_ms } => *latency_ms = u8::MAX,
            Message::LinkProbe(probe) => match Arc::make_mut(probe) {
                LinkProbe::Request { sent_us, .. } => self.mutate_fields(&mut [sent_us]),
                LinkProbe::Reply { sent_us, received_us } => self.mutate_fields(&mut [sent_us, received_us]),
            },
            Message::HealthReport { is_full, prefers_lanes, .. } => {
                (*is_full, *prefers_lanes) = (!*is_full, !*prefers_lanes)
            }
            Message::SyncResponse(response) => self.mutate_sync_response(Arc::make_mut(response)),
            Message::RecoveryRequest { progress, .. } => self.mutate_progress(progress),
            Message::RecoveryAnswer(answer) => {
                self.mutate_progress(&mut answer.progress);
                answer.commit_witness.iter_mut().for_each(|witness| self.mutate_certificate(witness));
                answer.timeout_witness.iter_mut().for_each(|witness| self.mutate_timeouts(witness));
            }
        }
    }
}

impl Interceptor for ExtremeValues {
    fn handle_message(&mut self, _now: Now, message: Routed, routed: &mut Vec<Routed>) {
        if let Routed::Outgoing { recipient, message } = &message {
            let mut originals = vec![message.clone()];
            if let Message::Ping { progress, .. } | Message::Pong { progress, .. } = message {
                self.progress = *progress;
                originals.push(self.build_unsolicited_message());
            }
            for mut message in originals {
                if self.context.random.random_bool(COPY_PROBABILITY) {
                    self.mutate_message(&mut message);
                    routed.push(Routed::Outgoing { recipient: *recipient, message });
                }
            }
        }
        routed.push(message);
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
