//! The replica's state that lasts for one epoch, and for one view.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use meridel_consensus::{Signer, Tally, TimeoutTally};
use meridel_ledger::Ledger;
use meridel_types::{
    BankId, Certificate, MemberRecord, Membership, SignedStatement, TimeoutCertificate, Verified, VoterIndex,
};

use crate::{
    Vote,
    data_path::{feeding::FeedReporter, leader_budgets::BlockBudget, waits::WaitMonitor},
    ordering::chain::BlockKey,
    ordering::cut_budget::CutBudget,
    overlay::{aggregation::Aggregation, publishing::Publishing, relay::Relaying},
};

/// The newest certificates that one voter signed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Witnesses {
    pub commit: Option<Arc<Certificate>>,
    pub timeouts: Option<Arc<TimeoutCertificate>>,
}

#[derive(Debug)]
pub(crate) struct EpochState {
    pub membership: Arc<Membership>,
    /// The members as of the start of the epoch.
    pub members: Arc<Vec<MemberRecord>>,
    pub pending_keys: crate::peers::pending_keys::PendingKeys,
    pub signer: Signer,
    /// The certificate on `signer.get_highest()`. Its block is held or committed.
    pub highest: Option<Verified<Certificate>>,
    /// The timeouts that opened the current view, unless `highest` did.
    pub timeout_certificate: Option<Verified<TimeoutCertificate>>,
    pub tally: Tally,
    pub timeouts: TimeoutTally,
    /// The leaders' statements on the newest blocks that this node has held, by height and view.
    pub proposals: BTreeMap<(u64, u64), SignedStatement>,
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
            witnesses: vec![Witnesses::default(); membership.get_voter_count()],
            membership,
            members: ledger.share_members(),
            pending_keys: Default::default(),
            signer,
            highest: None,
            timeout_certificate: None,
            tally: Tally::default(),
            timeouts: TimeoutTally::default(),
            proposals: BTreeMap::new(),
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
}

#[derive(Debug)]
pub(crate) struct ViewState {
    pub number: u64,
    pub leader: BankId,
    pub started_us: u64,
    pub waits: WaitMonitor,
    /// The leader's last block, and when it proposed it.
    pub last_proposal: Option<(BlockKey, u64)>,
    pub cut_budget: CutBudget,
    pub speeds: crate::execution::SpeedComparison,
    /// The last prepare vote that only the leader has seen.
    pub unpublished_vote: Option<Vote>,
    pub block_budget: BlockBudget,
    /// The previous view has closed its epoch or has been handed over, so the budgets need no reset.
    pub follows_timely_view: bool,
    /// Prepare certificates whose commit vote waits for a sync.
    pub commit_queue: VecDeque<Verified<Certificate>>,
    pub publishing: Publishing,
    pub relaying: Relaying,
    pub aggregation: Aggregation,
    /// When to repeat this node's timeout, once it has been sent.
    pub next_timeout_us: Option<u64>,
}

impl ViewState {
    pub fn new(epoch: &EpochState, now_us: u64) -> Self {
        let number = epoch.signer.get_view();
        Self {
            number,
            leader: epoch.find_leader(number),
            started_us: now_us,
            waits: WaitMonitor::default(),
            last_proposal: None,
            cut_budget: CutBudget::default(),
            speeds: Default::default(),
            unpublished_vote: None,
            block_budget: BlockBudget::default(),
            follows_timely_view: false,
            commit_queue: VecDeque::new(),
            publishing: Publishing::default(),
            relaying: Relaying::default(),
            aggregation: Aggregation::default(),
            next_timeout_us: None,
        }
    }
}
