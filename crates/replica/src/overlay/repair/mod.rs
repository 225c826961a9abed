//! The leader's repair of the trees, for one view. It affects progress only. See journal/tree-repairs.md.
//!
//! The leader pings the voters whose votes are missing, and swaps each failed parent with a leaf. If that does not
//! end a stall, it serves the missing voters directly. Each repair ends with a new block, whose certificate covers
//! its ancestors, so no vote is repeated.

mod rotation;
mod routing;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};

use meridel_types::{BankId, StatementKind};

use self::rotation::Rotation;
use super::table::OverlayTable;

/// A certificate is overdue after two prepare times, and the time for which a parent waits for a silent child.
const STALL_MARGIN_US: u64 = 20_000;
/// A vote is late after two round trips, and the time for which two levels of parents wait.
const LATE_MARGIN_US: u64 = 50_000;
const ANSWER_MARGIN_US: u64 = 15_000;
/// A probe lasts until nothing has arrived for this long, because many answers queue at the leader.
const QUIET_US: u64 = 10_000;
/// While certificates form, an audit in each interval looks for the votes that they have done without.
const AUDIT_INTERVAL_US: u64 = 100_000;
/// A voter that answers may only be slow, so its parent gets the blame after this many audits in a row.
const BLAME_AUDIT_COUNT: u32 = 3;
/// A voter that has failed, or has blamed its parent, is not promoted for this long.
const SUSPICION_US: u64 = 5_000_000;
/// A child may lie, so the time until it can blame a parent again grows fourfold from this.
const MIN_BLAME_INTERVAL_US: u64 = 250_000;
/// Copies for more voters than this wait for one more swap, because they can saturate the leader's link.
const MAX_EARLY_FALLBACK_COUNT: usize = 64;
/// Doubles with each fallback, so that parents gain little by working only while it lasts.
const MIN_FALLBACK_US: u64 = 250_000;
const MIN_UNLOADED_CREDIT_BYTES: u64 = 64 << 10;
const MAX_DOUBLING_COUNT: u32 = 8;
const SITE_REVIEW_INTERVAL_US: u64 = 1_000_000;
/// The reviews for which a regrouping waits for the voters that have reported no site.
const MAX_SITE_PING_COUNT: u32 = 3;
/// Also limits how often liars can move the voters by naming other sites.
const REGROUP_INTERVAL_US: u64 = 10_000_000;

/// The replica's state at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RepairContext {
    pub now_us: u64,
    /// The newest block of this view with a prepare certificate, and with a commit certificate, or 0.
    pub prepared_height: u64,
    pub committed_height: u64,
    /// The usual time from a block to its prepare certificate.
    pub prepare_us: u64,
    pub round_trip_us: u64,
    pub view_timeout_us: u64,
    /// Most links to the hubs have a queue.
    pub has_queues: bool,
    /// What each lane may send. It falls while certificates are late.
    pub credit_bytes: u64,
}

/// What the replica knows of each voter.
pub(crate) trait Voters {
    /// Returns true if a certificate could use the vote of `voter`.
    fn has_vote(&self, voter: usize, height: u64, kind: StatementKind) -> bool;

    /// Returns the site that `voter` has reported.
    fn get_site(&self, voter: usize) -> Option<BankId>;

    /// Returns true if `voter` is disconnected, or has ignored a ping for a view timeout.
    fn is_unreachable(&self, voter: usize) -> bool;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum RepairAction {
    Ping(Vec<usize>),
    /// Also sent if it has not changed, since it tells the voters that a repair is under way.
    /// The `orphans` get it directly, because their new parents may fail too.
    Announce {
        table: OverlayTable,
        orphans: Vec<usize>,
    },
    StartFallback(Vec<usize>),
    EndFallback(Vec<usize>),
}

#[derive(Clone, Copy, Debug, Default)]
struct VoterRecord {
    /// The newest block whose prepare vote has come through the trees. A parent can feign that.
    voted_height: u64,
    /// The same, among the votes that were not late.
    timely_height: u64,
    /// The last report, unless it says that the voter cannot vote.
    answered_us: Option<u64>,
    has_unanswered_ping: bool,
    missed_audit_count: u32,
    suspected_us: Option<u64>,
    blame_count: u32,
    next_blame_us: u64,
}

#[derive(Clone, Copy, Debug)]
struct OpenBlock {
    height: u64,
    proposed_us: u64,
    prepared_us: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Probe {
    height: u64,
    /// The kind of the overdue certificate. `None` in an audit, which runs while certificates form.
    stalled_kind: Option<StatementKind>,
    started_us: u64,
}

#[derive(Debug)]
pub(crate) struct Repair {
    own_index: usize,
    quorum: usize,
    rotation: Rotation,
    /// The age of a block from which its votes are late.
    late_us: u64,
    voters: Vec<VoterRecord>,
    /// The blocks since the last repair that are uncommitted or not yet audited.
    blocks: VecDeque<OpenBlock>,
    needs_block: bool,
    has_lost_connection: bool,
    probe: Option<Probe>,
    last_arrival_us: u64,
    /// The repairs since the last commit.
    attempt_count: u32,
    /// Both by prepare and commit: the newest certified height, and when it last rose.
    certified_heights: [u64; 2],
    certified_us: [u64; 2],
    next_audit_us: u64,
    next_site_review_us: u64,
    site_ping_count: u32,
    /// A table has been announced since the last audit.
    is_table_new: bool,
    direct_voters: BTreeSet<usize>,
    fallback_count: u32,
    fallback_until_us: u64,
}

impl Repair {
    pub fn new(own_index: usize, voter_count: usize, quorum: usize, now_us: u64) -> Self {
        Self {
            own_index,
            quorum,
            rotation: Rotation::default(),
            late_us: 0,
            voters: vec![VoterRecord::default(); voter_count],
            blocks: VecDeque::new(),
            needs_block: false,
            has_lost_connection: false,
            probe: None,
            last_arrival_us: 0,
            attempt_count: 0,
            certified_heights: [0; 2],
            certified_us: [0; 2],
            next_audit_us: 0,
            next_site_review_us: now_us + SITE_REVIEW_INTERVAL_US,
            site_ping_count: 0,
            is_table_new: false,
            direct_voters: BTreeSet::new(),
            fallback_count: 0,
            fallback_until_us: 0,
        }
    }

    /// Returns true if the leader must propose, even without work or beyond its window.
    pub fn needs_block(&self) -> bool {
        self.needs_block
    }

    /// Returns true while the hubs may lack votes that the leader has: direct ones, or those under another table.
    pub fn are_hubs_short_of_votes(&self) -> bool {
        self.is_table_new || !self.direct_voters.is_empty()
    }

    pub fn get_direct_voters(&self) -> &BTreeSet<usize> {
        &self.direct_voters
    }

    pub fn record_proposal(&mut self, height: u64, now_us: u64) {
        self.blocks.push_back(OpenBlock { height, proposed_us: now_us, prepared_us: None });
        self.needs_block = false;
    }

    /// Runs for prepare votes of this view that have come through the trees.
    pub fn record_votes(&mut self, voters: impl Iterator<Item = usize>, height: u64, now_us: u64) {
        let is_awaited = self.probe.is_some_and(|probe| probe.height == height);
        let is_timely = self
            .blocks
            .iter()
            .any(|block| block.height == height && now_us <= block.proposed_us + self.late_us);
        for voter in voters {
            if let Some(record) = self.voters.get_mut(voter).filter(|record| record.voted_height < height) {
                record.voted_height = height;
                record.timely_height = if is_timely { height } else { record.timely_height };
                self.last_arrival_us = if is_awaited { now_us } else { self.last_arrival_us };
            }
        }
    }

    pub fn record_blame(&mut self, accuser: usize, parent: usize, table: &OverlayTable, now_us: u64) {
        self.rotation.record_blame(accuser, parent, table, now_us);
    }

    pub fn record_disconnection(&mut self) {
        self.has_lost_connection = true;
    }

    pub fn record_report(&mut self, voter: usize, can_vote: bool, now_us: u64) {
        let Some(record) = self.voters.get_mut(voter) else { return };
        record.answered_us = can_vote.then_some(now_us);
        if std::mem::take(&mut record.has_unanswered_ping) {
            self.last_arrival_us = now_us;
        }
    }

    /// Returns the height and the kind of the overdue votes, if the next review judges who is to blame for them.
    pub fn find_ending_stall(&self, context: &RepairContext) -> Option<(u64, StatementKind)> {
        let probe = self.probe.filter(|probe| context.now_us >= self.compute_end_us(*probe, context))?;
        Some((probe.height, probe.stalled_kind?))
    }

    /// Returns what to do now, and when to review again.
    pub fn review(
        &mut self,
        context: &RepairContext,
        table: &OverlayTable,
        voters: &impl Voters,
    ) -> (Vec<RepairAction>, Option<u64>) {
        let (now_us, mut actions) = (context.now_us, Vec::new());
        self.record_certificates(context);
        self.late_us = 2 * context.round_trip_us + LATE_MARGIN_US;
        if self.has_lost_connection {
            let swapped = self.replace_unreachable(table, voters, now_us);
            if swapped != *table {
                return (vec![self.announce_table(swapped, Vec::new())], None);
            }
        }
        let stall = self.find_stall(context);
        let is_stall_probe = self.probe.is_some_and(|probe| probe.stalled_kind.is_some());
        let probe = match stall {
            Some(probe) if !is_stall_probe && now_us >= probe.started_us => Some(probe),
            _ if self.probe.is_none() => self.take_audit(context),
            _ => None,
        };
        if let Some(probe) = probe {
            let probe = Probe { started_us: now_us, ..self.select_newest_block(probe, context) };
            let missing = self.list_missing(probe, voters);
            actions.extend(self.review_fallback(probe, &missing, now_us));
            actions.extend(self.start_probe(probe, &missing, table));
            if probe.stalled_kind.is_none() {
                actions.extend(self.review_delays(probe.height, &missing, context, table, voters));
            }
        }
        if let Some(probe) = self.probe.filter(|probe| now_us >= self.compute_end_us(*probe, context)) {
            self.probe = None;
            let missing = self.list_missing(probe, voters);
            actions.extend(self.finish_probe(probe, &missing, table, voters, context));
        }
        if now_us >= self.next_site_review_us {
            self.next_site_review_us = now_us + SITE_REVIEW_INTERVAL_US;
            if actions.is_empty()
                && self.attempt_count == 0
                && self.probe.is_none_or(|probe| probe.stalled_kind.is_none())
            {
                actions.extend(self.review_sites(table, voters, now_us));
            }
        }
        (actions, self.find_deadline_us(context).into_iter().chain([self.next_site_review_us]).min())
    }

    fn record_certificates(&mut self, context: &RepairContext) {
        for block in self.blocks.iter_mut().take_while(|block| block.height <= context.prepared_height) {
            block.prepared_us.get_or_insert(context.now_us);
        }
        let heights = [context.prepared_height, context.committed_height];
        for index in (0..2).filter(|index| self.certified_heights[*index] < heights[*index]) {
            self.certified_us[index] = context.now_us;
            // The stall was a queue, since this probe has changed nothing yet.
            self.probe.take_if(|probe| {
                probe.stalled_kind == Some([StatementKind::Prepare, StatementKind::Commit][index])
            });
        }
        if std::mem::replace(&mut self.certified_heights, heights)[1] < context.committed_height {
            self.attempt_count = 0;
        }
    }

    fn compute_stall_limit_us(&self, context: &RepairContext) -> u64 {
        let limit_us = 2 * context.prepare_us.max(context.round_trip_us * 3 / 2) + STALL_MARGIN_US;
        // The first large block after a pause takes many prepare times.
        limit_us.max(context.view_timeout_us / 3)
            << self.attempt_count.saturating_sub(2).min(MAX_DOUBLING_COUNT)
    }

    /// Returns the probe for the certificate that will be overdue first, with the time of that as its start.
    fn find_stall(&self, context: &RepairContext) -> Option<Probe> {
        let limit_us = self.compute_stall_limit_us(context);
        // While certificates keep coming, old blocks show a queue and no failure.
        let build_probe = |height, kind, since_us: u64| Probe {
            height,
            stalled_kind: Some(kind),
            started_us: (since_us + limit_us)
                .max(self.certified_us[usize::from(kind == StatementKind::Commit)] + limit_us / 2),
        };
        let oldest = self.blocks.iter().find(|block| block.height > context.committed_height)?;
        // A voter may skip a commit vote, but not the newest.
        let commit =
            oldest.prepared_us.map(|us| build_probe(context.prepared_height, StatementKind::Commit, us));
        let unprepared = self.blocks.iter().find(|block| block.prepared_us.is_none());
        let prepare =
            unprepared.map(|block| build_probe(block.height, StatementKind::Prepare, block.proposed_us));
        prepare.into_iter().chain(commit).min_by_key(|probe| probe.started_us)
    }

    /// A parent may have failed just after its vote on the overdue block, so a later block shows more.
    fn select_newest_block(&self, probe: Probe, context: &RepairContext) -> Probe {
        let age_us = self.compute_stall_limit_us(context) / 2;
        let is_late =
            |block: &&OpenBlock| block.prepared_us.is_none() && context.now_us >= block.proposed_us + age_us;
        match self.blocks.iter().rfind(is_late).filter(|_| probe.stalled_kind.is_some()) {
            Some(block) => {
                Probe { height: block.height, stalled_kind: Some(StatementKind::Prepare), ..probe }
            }
            None => probe,
        }
    }

    fn find_audit_us(&self, block: &OpenBlock, context: &RepairContext) -> Option<u64> {
        let absence_us = self.compute_stall_limit_us(context);
        (block.height <= context.committed_height)
            .then(|| self.next_audit_us.max(block.proposed_us + absence_us))
    }

    /// Returns a probe for the newest committed block whose votes have all had the time to arrive.
    fn take_audit(&mut self, context: &RepairContext) -> Option<Probe> {
        let is_due =
            |block: &&OpenBlock| self.find_audit_us(block, context).is_some_and(|us| context.now_us >= us);
        let due_count = self.blocks.iter().take_while(is_due).count();
        let height = self.blocks.drain(..due_count).next_back()?.height;
        (self.next_audit_us, self.is_table_new) = (context.now_us + AUDIT_INTERVAL_US, false);
        for record in &mut self.voters {
            record.missed_audit_count =
                if record.voted_height < height { record.missed_audit_count.saturating_add(1) } else { 0 };
        }
        Some(Probe { height, stalled_kind: None, started_us: context.now_us })
    }

    /// Returns, by voter index, whether the vote that `probe` awaits is missing.
    fn list_missing(&self, probe: Probe, voters: &impl Voters) -> Vec<bool> {
        let is_missing = |(voter, record): (usize, &VoterRecord)| match probe.stalled_kind {
            _ if voter == self.own_index => false,
            Some(kind) => !voters.has_vote(voter, probe.height, kind),
            None => record.voted_height < probe.height,
        };
        self.voters.iter().enumerate().map(is_missing).collect()
    }

    /// Ends the fallback once an audit shows a quorum in the trees.
    fn review_fallback(&mut self, probe: Probe, missing: &[bool], now_us: u64) -> Option<RepairAction> {
        let has_quorum = missing.iter().filter(|is_missing| !**is_missing).count() >= self.quorum;
        (probe.stalled_kind.is_none()
            && has_quorum
            && now_us >= self.fallback_until_us
            && !self.direct_voters.is_empty())
        .then(|| RepairAction::EndFallback(std::mem::take(&mut self.direct_voters).into_iter().collect()))
    }

    fn start_probe(&mut self, probe: Probe, missing: &[bool], table: &OverlayTable) -> Option<RepairAction> {
        let is_stalled = probe.stalled_kind.is_some();
        // The routine pings show when a silent leaf returns.
        let needs_ping = |voter: &usize| {
            missing[*voter]
                && (is_stalled || !self.voters[*voter].has_unanswered_ping || !table.is_leaf(*voter))
        };
        let voters = Vec::from_iter((0..missing.len()).filter(needs_ping));
        voters.iter().for_each(|voter| self.voters[*voter].has_unanswered_ping = true);
        self.probe = (is_stalled || !voters.is_empty()).then_some(probe);
        (!voters.is_empty()).then_some(RepairAction::Ping(voters))
    }

    fn compute_end_us(&self, probe: Probe, context: &RepairContext) -> u64 {
        let answer_us = (context.round_trip_us * 3 / 2 + ANSWER_MARGIN_US).max(context.view_timeout_us / 8);
        let quiet_us = (self.last_arrival_us + QUIET_US).min(probe.started_us + context.view_timeout_us / 2);
        quiet_us.max(probe.started_us + answer_us)
    }

    fn find_deadline_us(&self, context: &RepairContext) -> Option<u64> {
        let stall_us = self.find_stall(context).map(|probe| probe.started_us);
        match self.probe {
            Some(probe) if probe.stalled_kind.is_some() => Some(self.compute_end_us(probe, context)),
            Some(probe) => stall_us.into_iter().chain([self.compute_end_us(probe, context)]).min(),
            None => {
                let audit_us = self.blocks.front().and_then(|block| self.find_audit_us(block, context));
                stall_us.into_iter().chain(audit_us).min()
            }
        }
    }

    fn finish_probe(
        &mut self,
        probe: Probe,
        missing: &[bool],
        table: &OverlayTable,
        voters: &impl Voters,
        context: &RepairContext,
    ) -> Vec<RepairAction> {
        let now_us = context.now_us;
        let has_answered = |record: &VoterRecord| record.answered_us.is_some_and(|us| us >= probe.started_us);
        let is_silent = Vec::from_iter(
            std::iter::zip(missing, &self.voters)
                .map(|(is_missing, record)| *is_missing && !has_answered(record)),
        );
        let orphans =
            Vec::from_iter((0..missing.len()).filter(|voter| missing[*voter] && !is_silent[*voter]));
        let mut failed = BTreeSet::from_iter(
            (0..missing.len()).filter(|voter| is_silent[*voter] && !table.is_leaf(*voter)),
        );
        let is_stalled = probe.stalled_kind.is_some();
        // At first the votes of those that answer may only be late, and a swap would delay them further.
        let is_unexplained = is_stalled && self.attempt_count > 0;
        for &voter in &orphans {
            if is_unexplained
                || (self.voters[voter].missed_audit_count >= BLAME_AUDIT_COUNT && !context.has_queues)
            {
                failed.extend(self.blame_parent(voter, is_stalled, missing, table, now_us));
            }
        }
        let swapped = self.replace_parents(failed, |voter| is_silent[voter], table, voters, now_us);
        if !is_stalled && swapped == *table {
            return Vec::new();
        }
        let mut actions = vec![self.announce_table(swapped, orphans.clone())];
        if is_stalled {
            let is_due = self.attempt_count > u32::from(orphans.len() > MAX_EARLY_FALLBACK_COUNT);
            actions.extend(is_due.then(|| self.start_fallback(orphans, now_us)).flatten());
            self.attempt_count += 1;
            self.rotation.forget_blames();
        }
        actions
    }

    fn replace_parents(
        &mut self,
        mut failed: BTreeSet<usize>,
        is_silent: impl Fn(usize) -> bool,
        table: &OverlayTable,
        voters: &impl Voters,
        now_us: u64,
    ) -> OverlayTable {
        failed.remove(&self.own_index);
        failed.iter().for_each(|voter| self.voters[*voter].suspected_us = Some(now_us));
        let is_eligible = |voter: usize| {
            voter != self.own_index
                && !is_silent(voter)
                && !voters.is_unreachable(voter)
                && !self.is_suspected(voter, now_us)
        };
        table.replace_parents(&failed, is_eligible, |voter| voters.get_site(voter))
    }

    /// Returns `table` without its unreachable parents, which need no probe. Runs for a view's first table.
    pub fn replace_unreachable(
        &mut self,
        table: &OverlayTable,
        voters: &impl Voters,
        now_us: u64,
    ) -> OverlayTable {
        self.has_lost_connection = false;
        let failed =
            (0..self.voters.len()).filter(|voter| !table.is_leaf(*voter) && voters.is_unreachable(*voter));
        self.replace_parents(failed.collect(), |_| false, table, voters, now_us)
    }

    fn is_suspected(&self, voter: usize, now_us: u64) -> bool {
        self.voters[voter].suspected_us.is_some_and(|us| now_us < us + SUSPICION_US)
    }

    fn announce_table(&mut self, table: OverlayTable, orphans: Vec<usize>) -> RepairAction {
        // The votes on earlier blocks are split between two tables.
        (self.blocks, self.probe, self.needs_block) = (VecDeque::new(), None, true);
        self.is_table_new = true;
        self.voters
            .iter_mut()
            .for_each(|record| record.missed_audit_count = record.missed_audit_count.min(1));
        RepairAction::Announce { table, orphans }
    }

    /// Runs for each audit, of the block at `height`.
    fn review_delays(
        &mut self,
        height: u64,
        missing: &[bool],
        context: &RepairContext,
        table: &OverlayTable,
        voters: &impl Voters,
    ) -> Option<RepairAction> {
        // Late votes matter only if the certificates wait for them.
        let (now_us, is_slow) = (context.now_us, context.prepare_us > self.late_us);
        // Under overload every parent gets blamed, and a swap only adds to the queues.
        if context.has_queues || context.credit_bytes < MIN_UNLOADED_CREDIT_BYTES {
            self.rotation.record_overload(now_us);
        }
        let is_slow = is_slow && !context.has_queues;
        let find_lateness = |(voter, record): (usize, &VoterRecord)| {
            (voter != self.own_index && !missing[voter]).then_some(is_slow && record.timely_height < height)
        };
        self.rotation.record_audit(&Vec::from_iter(self.voters.iter().enumerate().map(find_lateness)), table);
        // A table would end the probe, which may be about to find a silent parent.
        if self.probe.is_some() && (0..missing.len()).any(|voter| missing[voter] && !table.is_leaf(voter)) {
            return None;
        }
        let is_replaceable = |voter| voter != self.own_index && !table.is_leaf(voter);
        let parents = self.rotation.take_due_parents(is_replaceable, missing.len() - self.quorum, now_us);
        if parents.is_empty() {
            return None;
        }
        let swapped = self.replace_parents(parents, |voter| missing[voter], table, voters, now_us);
        (swapped != *table).then(|| self.announce_table(swapped, Vec::new()))
    }

    /// Runs also while the ledger is idle, where it costs nothing.
    fn review_sites(
        &mut self,
        table: &OverlayTable,
        voters: &impl Voters,
        now_us: u64,
    ) -> Option<RepairAction> {
        voters.get_site(self.own_index)?;
        let is_unknown = |voter: &usize| voters.get_site(*voter).is_none() && !voters.is_unreachable(*voter);
        let unknown = Vec::from_iter((0..self.voters.len()).filter(is_unknown));
        if !unknown.is_empty() && self.site_ping_count < MAX_SITE_PING_COUNT {
            self.site_ping_count += 1;
            return Some(RepairAction::Ping(unknown));
        }
        let is_eligible = |voter: usize| {
            self.voters[voter].missed_audit_count == 0
                && !voters.is_unreachable(voter)
                && !self.is_suspected(voter, now_us)
        };
        let grouped = table.group_by_site(is_eligible, |voter| voters.get_site(voter))?;
        self.next_site_review_us = now_us + REGROUP_INTERVAL_US;
        Some(self.announce_table(grouped, Vec::new()))
    }

    /// `voter` has answered without a vote. Returns the parents that can be the cause, of which it may be one.
    fn blame_parent(
        &mut self,
        voter: usize,
        is_stalled: bool,
        missing: &[bool],
        table: &OverlayTable,
        now_us: u64,
    ) -> Vec<usize> {
        let mut blamed = Vec::from_iter((!table.is_leaf(voter)).then_some(voter));
        let Some(parent) = table.get_parent(voter) else { return blamed };
        if missing[parent] {
            return Vec::new();
        }
        // A parent that serves another child makes this one the more likely cause.
        let serves_sibling =
            (0..missing.len()).any(|other| !missing[other] && table.get_parent(other) == Some(parent));
        let record = &mut self.voters[voter];
        record.suspected_us = serves_sibling.then_some(now_us).or(record.suspected_us);
        if now_us >= record.next_blame_us {
            record.next_blame_us = now_us + (MIN_BLAME_INTERVAL_US << (2 * record.blame_count));
            record.blame_count = MAX_DOUBLING_COUNT.min(record.blame_count + 1);
            match serves_sibling && !is_stalled {
                true => self.rotation.record_blame(voter, parent, table, now_us),
                false => blamed.push(parent),
            }
        }
        blamed
    }

    fn start_fallback(&mut self, voters: Vec<usize>, now_us: u64) -> Option<RepairAction> {
        if self.direct_voters.is_empty() && !voters.is_empty() {
            self.fallback_until_us = now_us + (MIN_FALLBACK_US << self.fallback_count);
            self.fallback_count = MAX_DOUBLING_COUNT.min(self.fallback_count + 1);
        }
        self.direct_voters.extend(&voters);
        (!voters.is_empty()).then_some(RepairAction::StartFallback(voters))
    }
}
