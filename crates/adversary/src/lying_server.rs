//! A node that votes correctly but falsifies what it serves to clients and to lagging peers.

use std::sync::Arc;

use meridel_replica::{
    CertifiedSnapshot, EncodedEntries, EntryRange, FragmentJoiner, Interceptor, Message, Now, Progress,
    PullResponse, Routed, SyncResponse,
};
use meridel_types::{
    BatchResult, Certificate, Decision, Entry, EntryBody, EpochLink, HistoryPage, MotionRejection, Rank,
    ReadProof, StatementKind,
    api::{NodeStatus, Response},
    decode, encode,
};
use rand::RngExt;

use crate::context::{Context, NO_DEADLINE, forge_batch};

const HUGE_CLAIM: u64 = 1 << 40;

pub struct LyingServer {
    context: Context,
    previous_read: Option<Box<ReadProof>>,
    joiner: FragmentJoiner,
}

fn alter_entry(entry: &mut Entry) {
    match &mut entry.body {
        EntryBody::Batch { result: result @ BatchResult::Expired, .. } => *result = BatchResult::Conflict,
        EntryBody::Batch { result, .. } => *result = BatchResult::Expired,
        EntryBody::Resolution { transfers } => _ = transfers.pop(),
        EntryBody::Proof { decision, .. } | EntryBody::Motion { decision, .. } => {
            *decision = Decision::Rejected(MotionRejection::TooManyMembers);
        }
    }
}

impl LyingServer {
    pub fn new(context: Context) -> Self {
        Self { context, previous_read: None, joiner: FragmentJoiner::default() }
    }

    fn forge_certificate(&mut self, certificate: &mut Arc<Certificate>) {
        let Certificate { kind, header, votes } = Arc::make_mut(certificate);
        match self.context.random.random_range(0..4) {
            0 if *kind == StatementKind::Commit => *kind = StatementKind::Prepare,
            0 => *kind = StatementKind::Commit,
            1 => header.ledger.next_membership = Some(self.context.generate_hash()),
            2 => header.ledger.size = HUGE_CLAIM,
            _ => votes.signers = votes.signers.iter().skip(1).collect(),
        }
    }

    /// Skips or reorders elements of `sequence`, or alters one with `alter`.
    fn falsify_sequence<T>(&mut self, sequence: &mut Vec<T>, alter: impl FnOnce(&mut Self, &mut T)) {
        if sequence.is_empty() {
            return;
        }
        let index = self.context.random.random_range(0..sequence.len());
        match self.context.random.random_range(0..4) {
            0 if sequence.len() > 1 => drop(sequence.remove(index.min(sequence.len() - 2))),
            1 if sequence.len() > 1 => sequence.rotate_left(1),
            _ => alter(self, &mut sequence[index]),
        }
    }

    fn falsify_page(&mut self, page: &mut HistoryPage) {
        if page.entries.is_empty() || self.context.random.random_bool(0.3) {
            self.forge_certificate(&mut page.certificate);
        } else {
            self.falsify_sequence(&mut page.entries, |_, entry| alter_entry(entry));
        }
    }

    fn falsify_progress(&mut self, progress: &mut Progress) {
        let huge_rank = Rank { view: progress.view, height: HUGE_CLAIM };
        match self.context.random.random_range(0..5) {
            0 => *progress = Progress::default(),
            1 => progress.epoch = HUGE_CLAIM,
            2 => progress.view = HUGE_CLAIM,
            3 => progress.highest_rank = huge_rank,
            _ => (progress.committed_rank, progress.ledger_size) = (huge_rank, HUGE_CLAIM),
        }
    }

    fn falsify_link(&mut self, link: &mut EpochLink) {
        if link.delta.removed.pop().is_none() {
            self.forge_certificate(&mut link.certificate);
        }
    }

    fn falsify_range(&mut self, range: &mut EntryRange, alter: fn(&mut Entry)) {
        if let Some(commit) = &mut range.newer_commit
            && self.context.random.random()
        {
            return match self.context.random.random() {
                true => self.forge_certificate(&mut commit.certificate),
                false => commit.consistency_proof.push(self.context.generate_hash()),
            };
        }
        let mut entries = range.entries.decode_entries().unwrap_or_default();
        self.falsify_sequence(&mut entries, |_, entry| alter(entry));
        range.entries = EncodedEntries::from_entries(&entries);
    }

    /// Leaves some snapshots intact, so that this node also becomes the source of their entries.
    fn falsify_snapshot(&mut self, snapshot: &mut CertifiedSnapshot) {
        match self.context.random.random_range(0..6) {
            0 => self.forge_certificate(&mut snapshot.certificate),
            1 => snapshot.window_start = snapshot.window_end.clone(),
            2 => self.falsify_range(&mut snapshot.window_start, |entry| entry.time_ms = 0),
            3 => {
                let mut bytes = encode(&snapshot.ledger);
                let index = self.context.random.random_range(0..bytes.len());
                bytes[index] ^= 1;
                if let Ok(ledger) = decode(&bytes) {
                    snapshot.ledger = ledger;
                }
            }
            4 => snapshot.prefix.root = self.context.generate_hash(),
            _ => {}
        }
    }

    fn falsify_sync_response(&mut self, response: &mut SyncResponse) {
        self.falsify_sequence(&mut response.links, Self::falsify_link);
        response.snapshot.iter_mut().for_each(|snapshot| self.falsify_snapshot(snapshot));
        self.falsify_sequence(&mut response.pages, Self::falsify_page);
        self.falsify_sequence(&mut response.marked_blocks, |server, block| {
            block.read_markers.insert(0, server.context.generate_hash())
        });
        self.falsify_sequence(&mut response.proposals, |server, proposal| {
            let proposal = Arc::make_mut(proposal);
            if proposal.payload.items.pop().is_none() {
                proposal.payload.read_markers.push(server.context.generate_hash());
            }
        });
        for certificate in [&mut response.commit, &mut response.highest].into_iter().flatten() {
            if self.context.random.random_bool(0.3) {
                self.forge_certificate(certificate);
            }
        }
        if let Some(timeout_certificate) =
            response.timeout_certificate.as_mut().filter(|_| self.context.random.random_bool(0.3))
        {
            Arc::make_mut(timeout_certificate).view = HUGE_CLAIM;
        }
        self.falsify_progress(&mut response.progress);
    }

    fn falsify_pull_response(&mut self, response: &mut PullResponse) {
        for (_, batches) in &mut response.ranges {
            if self.context.random.random() {
                batches.pop();
            } else {
                self.falsify_sequence(batches, |_, batch| forge_batch(batch));
            }
        }
    }

    /// Answers with the previous read's proof, with its state under the new nonce, or with a
    /// state that no certificate covers.
    fn falsify_read(&mut self, proof: &mut Box<ReadProof>) {
        match (self.previous_read.replace(proof.clone()), self.context.random.random_range(0..3)) {
            (Some(stale), 0) => *proof = stale,
            (Some(stale), 1) => {
                (proof.certificate, proof.state, proof.accounts) =
                    (stale.certificate, stale.state, stale.accounts);
            }
            _ => match proof.accounts.as_mut().and_then(|(leaf, _)| leaf.accounts.first_mut()) {
                Some(account) => account.balance ^= 1,
                None => proof.state.member_count ^= 1,
            },
        }
    }
}

impl Interceptor for LyingServer {
    fn handle_message(&mut self, _now: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        if let Routed::Outgoing { recipient, message } = &mut message {
            if !self.joiner.join_fragment(*recipient, message) {
                return;
            }
            match message {
                Message::Ping { progress, .. } | Message::Pong { progress, .. } => {
                    self.falsify_progress(progress)
                }
                Message::RecoveryAnswer(answer) => self.falsify_progress(&mut answer.progress),
                // A response that never arrives stalls the requester.
                Message::SyncResponse(_) | Message::EntryResponse(_) | Message::PullResponse(_)
                    if self.context.random.random_bool(0.2) =>
                {
                    return;
                }
                Message::SyncResponse(response) => self.falsify_sync_response(Arc::make_mut(response)),
                Message::EntryResponse(range) => self.falsify_range(Arc::make_mut(range), alter_entry),
                Message::PullResponse(response) => self.falsify_pull_response(Arc::make_mut(response)),
                _ => {}
            }
        }
        routed.push(message);
    }

    fn handle_response(&mut self, _now: Now, response: &mut Response) {
        match response {
            Response::Receipt(receipt) => match self.context.random.random_range(0..3) {
                0 => alter_entry(&mut receipt.entry),
                1 => receipt.position ^= 1,
                _ => self.forge_certificate(&mut receipt.certificate),
            },
            Response::Read(proof) => self.falsify_read(proof),
            Response::History(page) => self.falsify_page(page),
            Response::EpochLinks(links) => self.falsify_sequence(links, Self::falsify_link),
            Response::ConsistencyProof(proof) => proof.push(self.context.generate_hash()),
            _ => {}
        }
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
