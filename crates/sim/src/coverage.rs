//! Counts the rare states that schedules reach, so that a campaign cannot pass by avoiding them.

use std::collections::BTreeMap;

macro_rules! define_marks {
    ($($name:ident),* $(,)?) => {
        /// A state that the simulator itself observes.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Mark { $($name),* }

        const MARKS: &[Mark] = &[$(Mark::$name),*];
    };
}

define_marks! {
    // Ledger
    TransferSettled, TransferRejected, AtomicBatchRejected, BatchConflict, BatchExpired, BatchIdReused,
    DuplicateUetr, RepeatedUetr, UetrReused, PredecessorFollowed, AllowanceUsedUp, ProofByRetiredKey,
    KeyDeclaredStolen, BatchCancelled, CancelledCopyRefused, BankFrozen, BankUnfrozen, MemberSuspended,
    MessageDelivered,
    ExclusionByProof, ExclusionByMotion, ExclusionOfLiar, ExclusionRefused, SecondRefusalInHalt,
    MotionRejected, SeveralExclusionsInOneEpoch, HaltEndedByAdmission, HaltEndedByReadmission,
    HaltEndedByWithdrawal, VoterAdmitted, VoterReadmitted, VotingKeyReplaced, PaymentKeyReplaced,
    // Queue
    TransferQueued, QueueFull, WaitingUetr, QueuedTransferSettled, QueuedTransferCancelled, QueuedTransferFrozen,
    QueuedTransferSuspended, QueuedTransferExpired, GridlockResolved, TradeSettled, TradeUnfunded,
    QueueAcrossEpoch, QueueInHalt, QueueExpiredByReset, QueueRead, QueueInSnapshot,
    // Consensus
    ViewChange, TimeoutOnClosingBlock, DescendantOfClosingBlock, ClosingBlockAbandoned,
    SeveralEpochCertificates, BlockAbandoned, CertifiedBlockAbandoned, CompetingProposals,
    UnjustifiedProposal,
    // Disks
    CrashAtWrite, UnsyncedRecordsLost, CheckpointInterrupted, RestartFromCheckpoint, RestartInHalt, RestartWithGap,
    RestartOfAllNodes, OldDisk, EmptyDisk, DamagedDisk, VoteAfterDiskLoss, RecoveryOrderApplied,
    // Clients
    RetryAnswered, ReceiptAcrossBoundary, ReadVerified, ReadInHalt, ReadAcrossBlocks, HistoryVerified,
    EpochLinksVerified, FalseAnswerRejected, FlagProven, FlagDismissed, InvalidItemRefused,
    // Capacity
    SlowNode, BurstOfExcessLoad, ExcessLoadRefused, SustainedOverload,
    // Configurations
    HealingUnderLoad, LedgerTimeAhead, GeneratedStrategy, Twins, MoreLiarsThanFaultBound, KnownLossBeyondLimit, LostDiskBetweenTwins,
    AtLeast31Voters, AtLeast151Voters, UnequalSites, RoutesChanged, WideAreaLoad, ThousandsOfMembers,
}

/// The counters of `NodeStatus` that a campaign must see.
const REQUIRED_COUNTERS: &[&str] = &[
    "block_pulls",
    "checkpoints",
    "complaints",
    "data_losses",
    "epoch_changes",
    "execution_jobs",
    "failed_relays",
    "fences",
    "fences_on_closing_state",
    "fetched_entries",
    "filled_gaps",
    "flags_dismissed",
    "flags_proven",
    "handoffs",
    "handovers",
    "invalid_blocks",
    "invalid_entry_ranges",
    "invalid_lane_data",
    "invalid_snapshots",
    "lane_restarts",
    "late_placements",
    "mismatched_cuts",
    "overdue_broadcasts",
    "overload_refusals",
    "peers_muted",
    "previewed_blocks",
    "proposed_closing_descendants",
    "range_pulls",
    "recoveries_across_boundary",
    "relayed_blocks",
    "repaired_deliveries",
    "sent_aggregates",
    "sent_view_openers",
    "skipped_batches",
    "snapshot_links",
    "snapshots",
    "stale_execution_jobs",
    "synced_pages",
    "synced_read_markers",
    "throttled_peers",
    "views_entered_by_certificate",
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    marks: [u64; MARKS.len()],
    counters: BTreeMap<String, u64>,
}

impl Default for Coverage {
    fn default() -> Self {
        Self { marks: [0; MARKS.len()], counters: BTreeMap::new() }
    }
}

impl Coverage {
    pub(crate) fn record(&mut self, mark: Mark) {
        self.record_if(true, mark);
    }

    pub(crate) fn record_if(&mut self, condition: bool, mark: Mark) {
        self.marks[mark as usize] += u64::from(condition);
    }

    pub(crate) fn add_counters(&mut self, counters: BTreeMap<String, u64>) {
        for (name, count) in counters {
            *self.counters.entry(name).or_default() += count;
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        std::iter::zip(&mut self.marks, other.marks).for_each(|(total, count)| *total += count);
        self.add_counters(other.counters);
    }

    pub fn get_count(&self, mark: Mark) -> u64 {
        self.marks[mark as usize]
    }

    /// Returns every mark and every replica counter, with its total.
    pub fn list_counts(&self) -> Vec<(String, u64)> {
        let marks = MARKS.iter().map(|&mark| (format!("{mark:?}"), self.get_count(mark)));
        marks.chain(self.counters.clone()).collect()
    }

    /// Returns the required states that were never reached.
    pub fn list_unreached(&self) -> Vec<String> {
        let marks = MARKS.iter().filter(|&&mark| self.get_count(mark) == 0).map(|mark| format!("{mark:?}"));
        let is_unreached = |name: &&&str| self.counters.get(**name).is_none_or(|&count| count == 0);
        marks.chain(REQUIRED_COUNTERS.iter().filter(is_unreached).map(|name| name.to_string())).collect()
    }
}
