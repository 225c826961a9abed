//! Builds the message that a template describes.

use std::sync::Arc;

use meridel_replica::{
    Acknowledgments, EntryRequest, Fragment, LaneRange, LinkProbe, Message, Now, Proposal, PullRequest,
    Relay, Relayed, SnapshotRequest, Status, SyncRequest, Timeout, Work,
};
use meridel_types::{
    Accusation, Batch, Hash, Header, Item, MAX_AMOUNT, MAX_TRANSFER_COUNT, Nonce, Payload, SecretKey,
    SignedBatch, SignedStatement, Statement, StatementKind, TimeoutStatement, Transfer, encode,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{Template, WorkKind, observer::Observer};
use crate::{blocks::pad_block, context::Context};

/// The only length that a replica accepts before the last fragment.
const FRAGMENT_BYTES: usize = 16 << 10;
const MARKER_BYTES: usize = size_of::<Hash>();

pub struct Synthesizer {
    pub context: Context,
    pub payment_key: SecretKey,
    /// The newest own block that has left this member.
    pub last_block: Option<Header>,
    /// The epoch and view in which synthesized blocks replace those of the replica.
    pub synthesized_view: Option<(u64, u64)>,
}

impl Synthesizer {
    pub fn generate_markers(&mut self, byte_count: u32) -> impl Iterator<Item = Hash> {
        (0..(byte_count as usize).div_ceil(MARKER_BYTES)).map(|_| self.context.generate_hash())
    }

    fn build_block(&mut self, observer: &Observer, byte_count: u32) -> Option<Message> {
        let view = (observer.progress.epoch, observer.progress.view);
        let parent = self.last_block.filter(|parent| (parent.epoch, parent.view) == view)?;
        let payload = Payload::default();
        let (parent_hash, payload_hash) = (parent.compute_hash(), payload.compute_hash());
        let header = Header { height: parent.height.checked_add(1)?, parent_hash, payload_hash, ..parent };
        let newest = observer.newest_proposal.as_deref()?;
        let mut block = Proposal { header, justification: None, payload, ..*newest };
        let markers = self.generate_markers(byte_count).collect();
        pad_block(&self.context, &mut block, markers);
        (self.last_block, self.synthesized_view) = (Some(block.header), Some(view));
        Some(Message::Proposal(Arc::new(block)))
    }

    /// All ids have one length, so that two versions of a lane have their batches at the same positions.
    fn generate_batch_id(&mut self) -> String {
        format!("{:032x}", self.context.random.random::<u128>())
    }

    /// Returns a batch of this bank with the date of `model`. Its transfers exceed every balance.
    fn build_batch(&mut self, model: &SignedBatch, transfer_count: usize) -> Batch {
        let transfer = Transfer {
            creditor: self.context.choose_peer(),
            amount: MAX_AMOUNT,
            uetr: None,
            ..model.transfers[0].clone()
        };
        Batch {
            debtor: self.context.bank,
            batch_id: self.generate_batch_id(),
            transfers: vec![transfer; transfer_count.clamp(1, MAX_TRANSFER_COUNT)],
            predecessor: None,
            ..Batch::clone(model)
        }
    }

    fn build_work(&mut self, observer: &Observer, kind: WorkKind, byte_count: u32) -> Option<Vec<Work>> {
        if kind == WorkKind::ReadMarkers {
            return Some(self.generate_markers(byte_count).map(Work::ReadMarker).collect());
        }
        let batches = self.build_batches(observer, kind, byte_count)?;
        Some(batches.into_iter().map(|batch| Work::Item(Item::Batch(batch))).collect())
    }

    /// Returns `None` for read markers, and until the member has seen a batch.
    pub fn build_batches(
        &mut self,
        observer: &Observer,
        kind: WorkKind,
        byte_count: u32,
    ) -> Option<Vec<SignedBatch>> {
        let model = observer.recent_batches.iter().find(|batch| !batch.transfers.is_empty())?;
        let (mut batches, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < byte_count as usize {
            let batch = match kind {
                WorkKind::ReadMarkers => return None,
                WorkKind::RecentBatches => {
                    observer.recent_batches[batches.len() % observer.recent_batches.len()].clone()
                }
                WorkKind::OldBatches => {
                    observer.old_batches[batches.len() % observer.old_batches.len()].clone()
                }
                WorkKind::ForgedBatches => {
                    SignedBatch::new(self.build_batch(model, 1), *model.get_signature())
                }
                WorkKind::OrphanBatches => {
                    let predecessor = Some(self.generate_batch_id());
                    Batch { predecessor, ..self.build_batch(model, 1) }.sign(&self.payment_key)
                }
                WorkKind::LargeBatch => {
                    let transfer_bytes = encode(&self.build_batch(model, 1).transfers[0]).len();
                    self.build_batch(model, (byte_count as usize).div_ceil(transfer_bytes))
                        .sign(&self.payment_key)
                }
                WorkKind::SmallBatches => self.build_batch(model, 1).sign(&self.payment_key),
            };
            total_bytes += batch.get_encoded_length();
            batches.push(batch);
        }
        Some(batches)
    }

    /// Returns `None` if the member has not yet seen what the message needs.
    pub fn build_message(&mut self, now: Now, observer: &Observer, template: Template) -> Option<Message> {
        let (progress, chain_id) = (observer.progress, self.context.chain_id);
        let (epoch, get_view) =
            (progress.epoch, |offset: i16| progress.view.saturating_add_signed(offset.into()));
        let build_statement =
            |view, height, kind, block_hash| Statement { chain_id, epoch, view, height, kind, block_hash };
        let get_voter = |index: u16| observer.voters[usize::from(index) % observer.voters.len()];
        Some(match template {
            Template::Proposal { bytes } => self.build_block(observer, bytes)?,
            Template::Vote { view_offset, height_offset, is_commit } => {
                let newest = observer.newest_proposal.as_ref()?;
                let height = newest.header.height.saturating_add_signed(height_offset.into());
                let kind = if is_commit { StatementKind::Commit } else { StatementKind::Prepare };
                self.context.build_vote(build_statement(get_view(view_offset), height, kind, chain_id))
            }
            Template::Complaint { view_offset } => {
                Message::Complaint { epoch, through_view: get_view(view_offset) }
            }
            Template::Timeout { view_offset, claim } => {
                let highest_rank = observer.build_claim(claim).highest_rank;
                let statement = TimeoutStatement { epoch, view: get_view(view_offset), highest_rank };
                let signature = self.context.voting_key.sign(&statement.compute_digest(chain_id));
                Message::Timeout(Timeout { statement, signature })
            }
            Template::HandoverRequest { view_offset } => {
                Message::HandoverRequest { epoch, fence: get_view(view_offset) }
            }
            Template::Forward { work, bytes, is_overdue } => {
                Message::Forward { work: self.build_work(observer, work, bytes)?, is_overdue }
            }
            Template::Flag => {
                let evidence = [(); 2].map(|()| {
                    let block_hash = self.context.generate_hash();
                    self.context.sign_statement(build_statement(
                        progress.view,
                        1,
                        StatementKind::Prepare,
                        block_hash,
                    ))
                });
                let accused = *observer.honest_voters.first()?;
                let accusation = Accusation { accused, evidence: Some(evidence) };
                Message::Flag(Box::new(accusation.sign(chain_id, observer.bank, &self.context.transport_key)))
            }
            Template::Ping { claim } => {
                Message::Ping { id: now.monotonic_us, progress: observer.build_claim(claim) }
            }
            Template::SyncRequest { claim, accepts_snapshot } => Message::SyncRequest(SyncRequest {
                id: self.context.random.random(),
                progress: observer.build_claim(claim),
                held_blocks: Vec::new(),
                awaited_markers: Vec::new(),
                snapshot: accepts_snapshot.then(SnapshotRequest::default),
            }),
            Template::EntryRequest { entry_count } => {
                let size = progress.ledger_size;
                Message::EntryRequest(EntryRequest {
                    start: size.saturating_sub(entry_count.into()),
                    end: size,
                    size,
                    commit_epoch: Some(progress.epoch),
                })
            }
            Template::RecoveryRequest { claim } => Message::RecoveryRequest {
                nonce: Nonce(self.context.random.random()),
                needs_witnesses: true,
                progress: observer.build_claim(claim),
            },
            Template::HandoverGrant { view_offset, requester_index } => Message::HandoverGrant {
                epoch,
                through_view: get_view(view_offset),
                requester: get_voter(requester_index),
            },
            Template::LeaderReport { view_offset } => {
                Message::LeaderReport { epoch, view: get_view(view_offset) }
            }
            Template::JobLatency { latency_ms } => Message::JobLatency { latency_ms },
            Template::LinkProbe { bytes } => {
                let request =
                    LinkProbe::Request { sent_us: now.monotonic_us, padding: vec![0; bytes as usize] };
                Message::LinkProbe(Arc::new(request))
            }
            // Each recipient's message depends on what it has been sent. See `LaneWriter`.
            Template::LaneData { .. } => return None,
            Template::Handoff { work, bytes } => {
                Message::Handoff { epoch, batches: self.build_batches(observer, work, bytes)? }
            }
            Template::Status => Message::Status(Box::new(Status {
                sent_us: now.monotonic_us,
                needs_reply: true,
                ..observer.own_status?
            })),
            Template::Acknowledgments { bytes } => {
                let cut = observer.recent_cuts.back()?;
                let extend_range = |range: &LaneRange| LaneRange {
                    length: range.length.saturating_add(bytes.into()),
                    ..*range
                };
                let salt = std::array::from_fn(|index| cut.proposal.header.parent_hash.0[index]);
                Message::Acknowledgments(Arc::new(Acknowledgments {
                    epoch,
                    salt,
                    ranges: cut.ranges.iter().map(extend_range).collect(),
                }))
            }
            Template::PullRequest { is_whole } => {
                let cut = observer.recent_cuts.iter().choose(&mut self.context.random)?;
                let (header, ranges) =
                    (cut.proposal.header, if is_whole { Vec::new() } else { cut.ranges.clone() });
                Message::PullRequest(Box::new(PullRequest {
                    height: header.height,
                    hash: header.compute_hash(),
                    ranges,
                }))
            }
            Template::Fragment => Message::Fragment(Arc::new(Fragment {
                offset: 0,
                is_last: false,
                bytes: vec![0; FRAGMENT_BYTES],
            })),
            Template::Site { voter_index } => Message::Site(Some(get_voter(voter_index))),
            Template::LeaderStatement => {
                let Header { view, height, .. } = observer.newest_proposal.as_ref()?.header;
                let statement = build_statement(view, height, StatementKind::Proposal, chain_id);
                Message::LeaderStatement(Box::new(SignedStatement {
                    statement,
                    signature: self.context.voting_key.sign(&chain_id),
                }))
            }
            Template::Relay => {
                let message = Relayed::Proposal(observer.newest_proposal.clone()?);
                Message::Relay(Box::new(Relay {
                    message,
                    recipients: observer.honest_voters.clone(),
                    peers: observer.honest_voters.clone(),
                }))
            }
            Template::Replay(kind) => {
                observer.newest_messages.values().find(|message| kind.matches_message(message))?.clone()
            }
        })
    }
}
