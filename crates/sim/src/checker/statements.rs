//! Checks the voting rules on all traffic. A broken rule shows here at once, whereas the fork that
//! it permits needs a rare schedule.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashMap;
use meridel_replica::{Message, Progress, Proposal, Timeout};
use meridel_types::{Hash, Header, Rank, Statement, StatementKind, TimeoutCertificate, TimeoutStatement};

use super::Checker;
use crate::{Check, Mark, Violation, violation::require};

/// A protocol step at which a schedule can inject a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    Proposal,
    ClosingProposal,
    CommitVote,
    ClosingCommitVote,
    Timeout,
    FirstProposalOfView,
    NewEpoch,
    RecoveryAnswer,
    SyncResponse,
}

pub(super) struct BlockRecord {
    pub header: Header,
    pub is_certified: bool,
    /// True if the first block of its view is known to have a sufficient justification.
    is_justified: bool,
}

impl BlockRecord {
    pub fn new(header: Header) -> Self {
        Self { header, is_certified: false, is_justified: header.view == 0 }
    }
}

/// What one voter has signed, over all its runs.
#[derive(Clone, Default)]
pub(super) struct VoterRecord {
    is_faulty: bool,
    statements: HashMap<(u64, Rank, StatementKind), Hash>,
    /// By epoch: the highest view of a proposal or vote in any run, the same in the earlier runs,
    /// and the highest view of a timeout. An old disk may lead a voter back to an earlier epoch.
    voted_views: BTreeMap<u64, u64>,
    earlier_views: BTreeMap<u64, u64>,
    timed_out_views: BTreeMap<u64, u64>,
    /// The epoch and the rank of the last proposal that was signed, sent or not.
    signed_proposal: Option<(u64, Rank)>,
    /// The lowest rank that a timeout reported, by epoch and view.
    timeout_ranks: HashMap<(u64, u64), Rank>,
    /// What the disk must remember: the highest commit vote, and the newest timeout.
    commit_rank: (u64, Rank),
    timeout: Option<TimeoutStatement>,
    /// True from the loss of the disk until the node has replaced what it held.
    is_disk_lost: bool,
    /// The newest claim of this run.
    progress: Progress,
}

fn raise_view(views: &mut BTreeMap<u64, u64>, epoch: u64, view: u64) {
    views.entry(epoch).and_modify(|highest| *highest = view.max(*highest)).or_insert(view);
}

fn is_justified(proposal: &Proposal) -> bool {
    proposal.justification.as_ref().is_some_and(|justification| {
        let (timeouts, header) = (&justification.timeouts, &proposal.header);
        let parent = justification.parent.as_ref().map(|certificate| certificate.header);
        (timeouts.epoch, timeouts.view.wrapping_add(1)) == (header.epoch, header.view)
            && parent.map_or(header.height == 1, |parent| parent.compute_hash() == header.parent_hash)
            && timeouts
                .groups
                .iter()
                .all(|(rank, _)| *rank <= parent.map_or(Rank::default(), |parent| parent.get_rank()))
    })
}

impl Checker {
    pub(crate) fn declare_faulty(&mut self, bank_index: usize) {
        self.voters[bank_index].is_faulty = true;
        self.model.faulty_banks.insert(crate::get_bank(bank_index));
    }

    pub(crate) fn observe_restart(&mut self, bank_index: usize) {
        let voter = &mut self.voters[bank_index];
        (voter.earlier_views, voter.progress) = (voter.voted_views.clone(), Progress::default());
    }

    pub(crate) fn set_disk_lost(&mut self, bank_index: usize, is_disk_lost: bool) {
        self.voters[bank_index].is_disk_lost = is_disk_lost;
    }

    pub(crate) fn is_disk_lost(&self, bank_index: usize) -> bool {
        self.voters[bank_index].is_disk_lost
    }

    /// Exempts a voter's next timeouts from covering its earlier commit votes, which holds for an
    /// old disk that goes unnoticed. It must still sign no conflicting statement.
    pub fn forget_commit_votes(&mut self, bank_index: usize) {
        let voter = &mut self.voters[bank_index];
        (voter.commit_rank, voter.timeout) = Default::default();
    }

    /// Returns true if the voter has sent a commit vote in a view above all of its earlier runs.
    pub(crate) fn has_commit_vote_in_this_run(&self, bank_index: usize) -> bool {
        let VoterRecord { commit_rank: (epoch, rank), earlier_views, .. } = &self.voters[bank_index];
        rank.height > 0 && Some((epoch, &rank.view)) > earlier_views.last_key_value()
    }

    /// Learns the blocks in a message, which may be a lie.
    pub(crate) fn observe_blocks(&mut self, message: &Message) {
        match message {
            Message::Proposal(proposal) => _ = self.record_proposal(proposal),
            Message::Cut(cut) => _ = self.record_proposal(&cut.proposal),
            Message::StagedProposal(staged) => _ = self.record_proposal(&staged.proposal),
            Message::Relay(relay) => self.observe_blocks(&relay.message.to_message()),
            Message::SyncResponse(response) => {
                response.proposals.iter().for_each(|proposal| _ = self.record_proposal(proposal));
            }
            Message::Vote(_)
            | Message::Certificate(_)
            | Message::Timeout(_)
            | Message::TimeoutCertificate(_)
            | Message::Ping { .. }
            | Message::Pong { .. }
            | Message::RecoveryAnswer(_)
            | Message::EntryResponse(_)
            | Message::Aggregate(_)
            | Message::Complaint { .. }
            | Message::HandoverRequest { .. }
            | Message::HandoverGrant { .. }
            | Message::LeaderReport { .. }
            | Message::Forward { .. }
            | Message::Flag(_)
            | Message::SyncRequest(_)
            | Message::RecoveryRequest { .. }
            | Message::EntryRequest(_)
            | Message::Fragment(_)
            | Message::Site(_)
            | Message::Staging(_)
            | Message::Status(_)
            | Message::LaneData(_)
            | Message::LaneReference(_)
            | Message::ChunkRequest(_)
            | Message::Chunks(_)
            | Message::Acknowledgments(_)
            | Message::Handoff { .. }
            | Message::CutPreview(_)
            | Message::PullRequest(_)
            | Message::PullResponse(_)
            | Message::LeaderStatement(_)
            | Message::RepairRequest(_)
            | Message::RepairResponse { .. }
            | Message::LinkProbe(_)
            | Message::JobLatency { .. }
            | Message::HealthReport { .. } => {}
        }
    }

    fn record_proposal(&mut self, proposal: &Proposal) -> Hash {
        let (header, hash) = (proposal.header, proposal.header.compute_hash());
        let is_justified = is_justified(proposal);
        let block = self.blocks.entry(hash).or_insert_with(|| {
            let is_first = self.proposed_ranks.insert((header.epoch, header.view, header.height));
            self.coverage.record_if(!is_first, Mark::CompetingProposals);
            self.coverage
                .record_if(proposal.justification.is_some() && !is_justified, Mark::UnjustifiedProposal);
            BlockRecord::new(header)
        });
        block.is_justified |= is_justified;
        // A voter may combine a liar's certificate with timeouts of its own. With lanes, no other message need carry it.
        if !is_justified
            && let Some(parent) = proposal.justification.as_ref().and_then(|basis| basis.parent.as_ref())
            && self.check_quorum(parent.header.epoch, parent.votes.signers.count()).is_ok()
            && self.memberships[parent.header.epoch as usize].verify_certificate(parent).is_ok()
            && let Some(block) = self.blocks.get_mut(&parent.header.compute_hash())
        {
            block.is_certified = true;
        }
        hash
    }

    /// Checks a message as the replica of `bank_index` produced it, before any interceptor.
    pub(crate) fn observe_message(
        &mut self,
        bank_index: usize,
        message: &Message,
    ) -> Result<Option<Trigger>, Violation> {
        match message {
            Message::Proposal(proposal) => return self.observe_proposal(bank_index, proposal).map(Some),
            Message::Cut(cut) => {
                return self.observe_proposal(bank_index, &cut.proposal).map(Some);
            }
            Message::StagedProposal(staged) => {
                return self.observe_proposal(bank_index, &staged.proposal).map(Some);
            }
            Message::Relay(relay) => return self.observe_message(bank_index, &relay.message.to_message()),
            Message::Vote(vote) => {
                return self
                    .observe_vote(bank_index, &vote.to_statement(self.get_membership().get_chain_id()));
            }
            Message::Timeout(timeout) => {
                return self.observe_timeout(bank_index, timeout).map(|()| Some(Trigger::Timeout));
            }
            Message::Certificate(certificate) => {
                self.observe_certificate(certificate)?;
                return Ok(self.find_commit_trigger(certificate.header.compute_hash()));
            }
            Message::Ping { progress, .. } | Message::Pong { progress, .. } => {
                self.observe_progress(bank_index, progress)?
            }
            Message::RecoveryAnswer(answer) => {
                // A node that knows of a lost disk must not answer until it holds all this again.
                self.check_memory(bank_index, &answer.progress)?;
                self.observe_progress(bank_index, &answer.progress)?;
                return Ok(Some(Trigger::RecoveryAnswer));
            }
            Message::SyncResponse(response) => {
                self.observe_blocks(message);
                let page_certificates = response.pages.iter().map(|page| &page.certificate);
                let snapshot_certificate = response.snapshot.iter().map(|snapshot| &snapshot.certificate);
                let has_queue = snapshot_certificate.clone().any(|certificate| {
                    self.states
                        .get(certificate.header.ledger.size as usize)
                        .is_some_and(|state| state.queue.count_transfers() > 0)
                });
                self.coverage.record_if(has_queue, Mark::QueueInSnapshot);
                for certificate in page_certificates
                    .chain(snapshot_certificate)
                    .chain(&response.commit)
                    .chain(&response.highest)
                {
                    self.observe_certificate(certificate)?;
                }
                response
                    .timeout_certificate
                    .iter()
                    .try_for_each(|timeouts| self.observe_timeout_certificate(timeouts))?;
                return Ok(Some(Trigger::SyncResponse));
            }
            Message::TimeoutCertificate(timeouts) => self.observe_timeout_certificate(timeouts)?,
            Message::EntryResponse(range) => {
                range
                    .newer_commit
                    .iter()
                    .try_for_each(|commit| self.observe_certificate(&commit.certificate))?;
                return Ok(Some(Trigger::SyncResponse));
            }
            Message::Aggregate(_)
            | Message::Complaint { .. }
            | Message::HandoverRequest { .. }
            | Message::HandoverGrant { .. }
            | Message::LeaderReport { .. }
            | Message::Forward { .. }
            | Message::Flag(_)
            | Message::SyncRequest(_)
            | Message::RecoveryRequest { .. }
            | Message::EntryRequest(_)
            | Message::Fragment(_)
            | Message::Site(_)
            | Message::Staging(_)
            | Message::Status(_)
            | Message::LaneData(_)
            | Message::LaneReference(_)
            | Message::ChunkRequest(_)
            | Message::Chunks(_)
            | Message::Acknowledgments(_)
            | Message::Handoff { .. }
            | Message::CutPreview(_)
            | Message::PullRequest(_)
            | Message::PullResponse(_)
            | Message::LeaderStatement(_)
            | Message::RepairRequest(_)
            | Message::RepairResponse { .. }
            | Message::LinkProbe(_)
            | Message::JobLatency { .. }
            | Message::HealthReport { .. } => {}
        }
        Ok(None)
    }

    fn find_commit_trigger(&self, block_hash: Hash) -> Option<Trigger> {
        let is_closing = self.blocks.get(&block_hash)?.header.ledger.is_closing();
        Some(if is_closing { Trigger::ClosingCommitVote } else { Trigger::CommitVote })
    }

    fn observe_timeout_certificate(&self, timeouts: &Arc<TimeoutCertificate>) -> Result<(), Violation> {
        self.check_quorum(
            timeouts.epoch,
            timeouts.groups.iter().map(|(_, votes)| votes.signers.count()).sum(),
        )
    }

    fn observe_proposal(&mut self, bank_index: usize, proposal: &Proposal) -> Result<Trigger, Violation> {
        let (header, hash) = (&proposal.header, self.record_proposal(proposal));
        let membership = self.find_membership(header.epoch)?;
        if membership.find_index(crate::get_bank(bank_index))
            != Some(self.leader_schedules[header.epoch as usize].find_leader(header.view))
        {
            // A relay passes on the leader's statement.
            return Ok(Trigger::Proposal);
        }
        self.observe_own_statement(
            bank_index,
            header.epoch,
            header.get_rank(),
            StatementKind::Proposal,
            hash,
        )?;
        if let Some(justification) = &proposal.justification {
            self.coverage.record(Mark::ViewChange);
            self.observe_timeout_certificate(&justification.timeouts)?;
            justification.parent.iter().try_for_each(|certificate| self.observe_certificate(certificate))?;
        }
        Ok(match (header.ledger.is_closing(), &proposal.justification) {
            (true, _) => Trigger::ClosingProposal,
            (false, Some(_)) => Trigger::FirstProposalOfView,
            (false, None) => Trigger::Proposal,
        })
    }

    /// Checks the last proposal of a replica after each poll, before the messages of that poll.
    pub(crate) fn observe_signed_proposal(
        &mut self,
        bank_index: usize,
        epoch: u64,
        rank: Rank,
    ) -> Result<(), Violation> {
        let voter = &mut self.voters[bank_index];
        let is_new = voter.signed_proposal.replace((epoch, rank)) != Some((epoch, rank));
        let timed_out = voter.timed_out_views.get(&epoch);
        require!(
            !is_new || voter.is_faulty || Some(&rank.view) > timed_out,
            VoteAfterTimeout,
            "node {bank_index} signs a Proposal in epoch {epoch} at {rank:?} after a timeout in view {timed_out:?}"
        );
        Ok(())
    }

    fn observe_vote(
        &mut self,
        bank_index: usize,
        statement: &Statement,
    ) -> Result<Option<Trigger>, Violation> {
        let Statement { epoch, kind, block_hash, .. } = *statement;
        self.observe_own_statement(bank_index, epoch, statement.get_rank(), kind, block_hash)?;
        Ok(if kind == StatementKind::Commit { self.find_commit_trigger(block_hash) } else { None })
    }

    /// Checks a statement that its signer sends. If it is new, the signer has just signed it.
    fn observe_own_statement(
        &mut self,
        bank_index: usize,
        epoch: u64,
        rank: Rank,
        kind: StatementKind,
        block_hash: Hash,
    ) -> Result<(), Violation> {
        let is_voter = self.find_membership(epoch)?.find_index(crate::get_bank(bank_index)).is_some();
        let describe = || format!("node {bank_index} signs a {kind:?} in epoch {epoch} at {rank:?}");
        require!(is_voter, Boundary, "{}, but is no voter there", describe());
        if self.record_statement(bank_index, epoch, rank, kind, block_hash)? {
            let (voter, view) = (&self.voters[bank_index], Some(&rank.view));
            let (earlier, timed_out) = (voter.earlier_views.get(&epoch), voter.timed_out_views.get(&epoch));
            require!(view > earlier, Fence, "{}; an earlier run voted in view {earlier:?}", describe());
            // A proposal can wait in the send budget past the timeout, so `observe_signed_proposal` checks it.
            require!(
                view > timed_out || kind == StatementKind::Proposal,
                VoteAfterTimeout,
                "{} after a timeout in view {timed_out:?}",
                describe()
            );
        }
        Ok(())
    }

    /// Records a statement of a correct voter, from a message or a certificate. Returns true if it is new.
    pub(super) fn record_statement(
        &mut self,
        bank_index: usize,
        epoch: u64,
        rank: Rank,
        kind: StatementKind,
        block_hash: Hash,
    ) -> Result<bool, Violation> {
        let voter = &mut self.voters[bank_index];
        if voter.is_faulty {
            return Ok(false);
        }
        if let Some(first) = voter.statements.insert((epoch, rank, kind), block_hash) {
            require!(
                first == block_hash,
                Equivocation,
                "correct node {bank_index} signs a {kind:?} for {first} and for {block_hash} in epoch {epoch} at {rank:?}"
            );
            return Ok(false);
        }
        raise_view(&mut voter.voted_views, epoch, rank.view);
        if kind == StatementKind::Commit {
            voter.commit_rank = voter.commit_rank.max((epoch, rank));
            check_timeout_rank(bank_index, voter)?;
        }
        self.check_block(bank_index, block_hash)?;
        Ok(true)
    }

    /// Checks that a correct voter may support the block.
    fn check_block(&mut self, bank_index: usize, block_hash: Hash) -> Result<(), Violation> {
        let Some(mut block) = self.blocks.get(&block_hash) else { return Ok(()) };
        let header = block.header;
        if let Some(parent) =
            self.blocks.get(&header.parent_hash).filter(|parent| parent.header.ledger.is_closing())
        {
            self.coverage.record(Mark::DescendantOfClosingBlock);
            require!(
                header.ledger == parent.header.ledger && header.read_count == 0,
                Boundary,
                "node {bank_index} supports {header:?}, which changes the state of a closing block"
            );
        }
        while !block.is_justified {
            match self.blocks.get(&block.header.parent_hash) {
                Some(parent) if parent.header.view == header.view => block = parent,
                // A leader without connections builds blocks that appear in no message.
                None if block.header.height > 1 => return Ok(()),
                parent if self.has_timeouts_for(bank_index, &block.header, parent) => break,
                _ => {
                    let first = block.header;
                    let message = format!(
                        "node {bank_index} supports {header:?}; its view starts with unjustified {first:?}"
                    );
                    return Err(Check::Justification.with(message));
                }
            }
        }
        self.blocks.entry(block_hash).and_modify(|block| block.is_justified = true);
        Ok(())
    }

    /// Returns true if the voter may hold timeouts of its own that allow `first` to open its view.
    fn has_timeouts_for(&self, bank_index: usize, first: &Header, parent: Option<&BlockRecord>) -> bool {
        let parent_rank = parent.map_or(Rank::default(), |parent| parent.header.get_rank());
        let allows_parent = |&(index, voter): &(usize, &VoterRecord)| {
            let rank = voter.timeout_ranks.get(&(first.epoch, first.view - 1));
            voter.is_faulty || rank.map_or(index == bank_index, |rank| *rank <= parent_rank)
        };
        parent.map_or(first.height == 1, |parent| parent.is_certified)
            && self
                .check_quorum(first.epoch, self.voters.iter().enumerate().filter(allows_parent).count())
                .is_ok()
    }

    fn observe_timeout(&mut self, bank_index: usize, timeout: &Timeout) -> Result<(), Violation> {
        let TimeoutStatement { epoch, view, highest_rank } = timeout.statement;
        self.find_membership(epoch)?;
        let voter = &mut self.voters[bank_index];
        if voter.is_faulty || voter.timeout == Some(timeout.statement) {
            return Ok(());
        }
        raise_view(&mut voter.timed_out_views, epoch, view);
        voter.timeout = Some(timeout.statement);
        voter
            .timeout_ranks
            .entry((epoch, view))
            .and_modify(|rank| *rank = highest_rank.min(*rank))
            .or_insert(highest_rank);
        let closing_hash = voter.statements.get(&(epoch, highest_rank, StatementKind::Prepare));
        let is_closing = |block: &BlockRecord| block.header.ledger.is_closing();
        let has_closing_block = closing_hash.and_then(|hash| self.blocks.get(hash)).is_some_and(is_closing);
        self.coverage.record_if(has_closing_block, Mark::TimeoutOnClosingBlock);
        check_timeout_rank(bank_index, voter)
    }

    fn observe_progress(&mut self, bank_index: usize, progress: &Progress) -> Result<(), Violation> {
        let voter = &mut self.voters[bank_index];
        if voter.is_faulty {
            return Ok(());
        }
        let previous = std::mem::replace(&mut voter.progress, *progress);
        let rank = (progress.epoch, progress.highest_rank);
        require!(
            rank >= (previous.epoch, previous.highest_rank),
            HighestCertificate,
            "the highest certificate of node {bank_index} falls from {previous:?} to {progress:?}"
        );
        if voter.is_disk_lost { Ok(()) } else { self.check_memory(bank_index, progress) }
    }

    /// A claim must cover everything that the voter has vouched for, also after a restart.
    fn check_memory(&self, bank_index: usize, progress: &Progress) -> Result<(), Violation> {
        let (voter, rank) = (&self.voters[bank_index], (progress.epoch, progress.highest_rank));
        require!(
            rank >= voter.commit_rank,
            HighestCertificate,
            "node {bank_index} holds {progress:?} after a commit vote at {:?}",
            voter.commit_rank
        );
        require!(
            voter
                .timeout
                .is_none_or(|timeout| (progress.epoch, progress.view) >= (timeout.epoch, timeout.view)),
            TimeoutView,
            "node {bank_index} holds {progress:?} after it sent {:?}",
            voter.timeout
        );
        Ok(())
    }
}

/// A timeout must report at least the rank of every commit vote in its view or an earlier one.
fn check_timeout_rank(bank_index: usize, voter: &VoterRecord) -> Result<(), Violation> {
    let (epoch, rank) = voter.commit_rank;
    let hides_commit_vote = |timeout: &TimeoutStatement| {
        timeout.epoch == epoch && timeout.view >= rank.view && timeout.highest_rank < rank
    };
    require!(
        !voter.timeout.as_ref().is_some_and(hides_commit_vote),
        HighestCertificate,
        "node {bank_index} signs both a commit vote at {rank:?} and {:?}",
        voter.timeout
    );
    Ok(())
}
