//! The replica's state that lasts for one epoch, and for one view.

use std::sync::Arc;

use meridel_consensus::{Signer, Tally};
use meridel_ledger::Ledger;
use meridel_types::{
    BankId, Certificate, Halt, MemberRecord, MemberStatus, Membership, TimeoutCertificate, Verified,
    VoterIndex, VotingKeyHandle,
};

use crate::{
    Vote,
    data_path::{feeding::FeedReporter, leader_budgets::BlockBudget, waits::WaitMonitor},
    ordering::{
        chain::Chain, commit_queue::CommitQueue, held_proposals::HeldProposals, proposer::Proposer,
        vote_window::VoteWindow,
    },
    overlay::{
        collector::Collector, deliveries::Deliveries, groups::Groups, publishing::Publishing,
        return_paths::ReturnPaths,
    },
    peers::pending_keys::PendingKeys,
    view_change::timeouts::Timeouts,
};

/// The newest certificates that one voter signed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Witnesses {
    pub commit: Option<Arc<Certificate>>,
    pub timeouts: Option<Arc<TimeoutCertificate>>,
}

#[derive(Debug)]
pub(crate) struct EpochState {
    pub own_bank: BankId,
    pub membership: Arc<Membership>,
    /// The members as of the start of the epoch.
    pub members: Arc<Vec<MemberRecord>>,
    pub pending_keys: PendingKeys,
    pub signer: Signer,
    /// The certificate on `signer.get_highest()`. Its block is held or committed.
    pub highest: Option<Verified<Certificate>>,
    /// The timeouts that opened the current view, unless `highest` did.
    pub timeout_certificate: Option<Verified<TimeoutCertificate>>,
    pub tally: Tally,
    pub timeouts: Timeouts,
    pub held_proposals: HeldProposals,
    pub witnesses: Vec<Witnesses>,
    pub other_voters: Vec<BankId>,
    /// Only those with a node.
    pub other_observers: Vec<BankId>,
    pub feed_reporter: FeedReporter,
}

pub(crate) fn list_banks_with_nodes(members: &[MemberRecord]) -> impl Iterator<Item = BankId> {
    members.iter().filter(|record| record.member.has_node()).map(|record| record.member.bank)
}

impl EpochState {
    pub fn new(ledger: &Ledger, signer: Signer, own_bank: BankId) -> Self {
        let membership = Arc::clone(ledger.get_membership());
        let others = list_banks_with_nodes(ledger.get_members()).filter(|bank| *bank != own_bank);
        let (other_voters, other_observers) = others.partition(|bank| membership.find_index(*bank).is_some());
        Self {
            own_bank,
            witnesses: vec![Witnesses::default(); membership.get_voter_count()],
            membership,
            members: ledger.share_members(),
            pending_keys: PendingKeys::default(),
            signer,
            highest: None,
            timeout_certificate: None,
            tally: Tally::default(),
            timeouts: Timeouts::default(),
            held_proposals: HeldProposals::default(),
            other_voters,
            other_observers,
            feed_reporter: FeedReporter::default(),
        }
    }

    pub fn get_bank(&self, voter: VoterIndex) -> BankId {
        self.membership.get_voter(voter).expect("the index comes from this membership").bank
    }

    pub fn find_leader(&self, view: u64) -> BankId {
        self.get_bank(self.find_leader_index(view))
    }

    pub fn find_leader_index(&self, view: u64) -> VoterIndex {
        self.signer.get_leader_schedule().find_leader(view)
    }

    pub fn collect_other_members(&self) -> Vec<BankId> {
        [&self.other_voters[..], &self.other_observers].concat()
    }

    /// Includes this node. Members without a node send and receive no peer messages.
    pub fn count_nodes(&self) -> usize {
        self.other_voters.len() + self.other_observers.len() + 1
    }

    pub fn is_voter(&self, bank: BankId) -> bool {
        self.membership.find_index(bank).is_some()
    }

    pub fn get_fault_bound(&self) -> usize {
        self.membership.get_fault_bound().into()
    }

    /// Returns the interval at which a message to all voters is repeated.
    pub fn compute_resend_interval_us(&self) -> u64 {
        1000 * self.membership.get_voter_count().max(100) as u64
    }

    /// If this bank awaits its admission, returns the one of `keys`, if any, with which it will vote.
    pub fn find_observer_key<'a>(&self, keys: &'a [VotingKeyHandle]) -> Option<Option<&'a VotingKeyHandle>> {
        if self.signer.get_index().is_some() {
            return None;
        }
        let record = self.members.iter().find(|record| record.member.bank == self.own_bank)?;
        let is_registered = |key: &&VotingKeyHandle| key.get_public_key() == record.member.voting_key.key;
        (record.status == MemberStatus::Observer).then(|| keys.iter().find(is_registered))
    }

    /// Returns true if `certificate` opens a view after `view`, and this node holds the block of its highest rank.
    pub fn is_usable_timeout_certificate(&self, certificate: &TimeoutCertificate, view: u64) -> bool {
        certificate.epoch == self.membership.get_epoch()
            && certificate.view >= view
            && certificate.get_highest_rank() <= self.signer.get_highest().get_rank()
    }

    /// The caller has logged `certificate`.
    pub fn adopt_certificate(&mut self, certificate: &Verified<Certificate>) {
        if certificate.header.get_rank() > self.signer.get_highest().get_rank() {
            self.highest = Some(certificate.clone());
        }
        self.signer.adopt_certificate(certificate);
    }

    /// The caller has logged `certificate`.
    pub fn adopt_timeouts(&mut self, certificate: &Verified<TimeoutCertificate>) {
        for voter in certificate.groups.iter().flat_map(|(_, votes)| votes.signers.iter()) {
            self.witnesses[usize::from(voter)].timeouts = Some(certificate.to_arc());
        }
        self.signer.adopt_timeouts(certificate);
    }

    /// Runs once the block of `certificate` is the root, with the window that this gives.
    pub fn record_commit(&mut self, certificate: &Verified<Certificate>, window: VoteWindow) {
        for voter in certificate.votes.signers.iter() {
            self.witnesses[usize::from(voter)].commit = Some(certificate.to_arc());
        }
        self.tally.prune_below(window.compute_floor());
    }

    /// Tells the operator of this epoch, whose state is `ledger`. A starting node reports only the epoch in which
    /// its recovery ends.
    pub fn report_entry(&self, ledger: &Ledger) {
        let (membership, is_voter) = (&self.membership, self.signer.get_index().is_some());
        let (epoch, voter_count) = (membership.get_epoch(), membership.get_voter_count());
        tracing::info!(epoch, voter_count, quorum = membership.get_quorum(), is_voter, "entered an epoch");
        if !is_voter && self.is_voter(self.own_bank) {
            tracing::error!(
                epoch,
                "this node lacks the voting key that the membership names, and only observes"
            );
        }
        if let Some(reason) = ledger.get_halt() {
            tracing::error!(%reason, next_step = Halt::NEXT_STEP, "the ledger is halted");
        }
    }
}

#[derive(Debug)]
pub(crate) struct ViewState {
    pub number: u64,
    pub leader: BankId,
    pub started_us: u64,
    pub waits: WaitMonitor,
    pub proposer: Proposer,
    /// The last prepare vote that only the leader has seen.
    pub unpublished_vote: Option<Vote>,
    pub block_budget: BlockBudget,
    /// The previous view has closed its epoch or has been handed over, so the budgets need no reset.
    pub follows_timely_view: bool,
    pub commit_queue: CommitQueue,
    pub publishing: Publishing,
    pub deliveries: Deliveries,
    pub groups: Groups,
    pub collector: Collector,
    pub return_paths: ReturnPaths,
    /// When the highest certificate last rose.
    pub certified_us: u64,
    /// The view's last committed block came without a cut. Such a block commits as soon as it has been pulled.
    pub is_root_pulled: bool,
}

impl ViewState {
    pub fn new(epoch: &EpochState, now_us: u64) -> Self {
        let number = epoch.signer.get_view();
        Self {
            number,
            leader: epoch.find_leader(number),
            started_us: now_us,
            waits: WaitMonitor::default(),
            proposer: Proposer::default(),
            unpublished_vote: None,
            block_budget: BlockBudget::default(),
            follows_timely_view: false,
            commit_queue: CommitQueue::default(),
            publishing: Publishing::default(),
            deliveries: Deliveries::default(),
            groups: Groups::default(),
            collector: Collector::default(),
            return_paths: ReturnPaths::default(),
            certified_us: 0,
            is_root_pulled: false,
        }
    }

    /// Returns true if this node could propose in this view, were it the leader.
    pub fn can_lead(&self, epoch: &EpochState, chain: &Chain) -> bool {
        epoch.signer.check_can_vote().is_ok()
            && !chain.is_detached()
            && (self.number == 0 || epoch.timeout_certificate.is_some())
    }

    pub fn build_vote_window(&self, chain: &Chain) -> VoteWindow {
        VoteWindow::new(chain.root.get_rank(), self.number)
    }
}
