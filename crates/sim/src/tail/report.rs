//! The measurements of a tail run, and their text form.

use std::{collections::BTreeMap, fmt};

use meridel_types::api::Response;

use super::{FaultInjector, Submission, Timeline, timeline::ProposedBlock};
use crate::{Cluster, Latencies, SECOND_US};

const STAGE_NAMES: [&str; 5] = ["to proposal", "prepare votes", "commit votes", "to receipt", "total"];
/// A name, and the range of the batches in permille, from the quickest.
const STAGE_ROWS: [(&str, usize, usize); 3] =
    [("p45-p55", 450, 550), ("p98.5-p99.5", 985, 995), ("above p99.9", 999, 1000)];
const MAX_TIMELINE_LINE_COUNT: usize = 150;
const BACKLOG_INTERVAL_US: u64 = 250_000;
const LISTED_BLOCK_COUNT: usize = 12;

/// The waits are those of the batches that were open at the fault or submitted after it.
#[derive(Clone, Debug)]
pub struct TailReport {
    /// The banks that are not accused.
    pub others: Latencies,
    pub accused: Latencies,
    /// The batches that were answered in the second before the fault.
    pub before: Latencies,
    /// The views that a quorum has timed out in, from the fault on.
    pub view_change_count: usize,
    pub epoch_change_count: u64,
    pub refused_count: usize,
    pub unanswered_count: usize,
    /// The timeline of views, the stages of the batches, and the counters.
    pub details: Vec<String>,
}

struct Analysis<'a> {
    cluster: &'a Cluster,
    timeline: &'a Timeline,
    fault_us: u64,
    quorum: usize,
}

impl TailReport {
    pub(super) fn new(
        cluster: &Cluster,
        injector: &FaultInjector<'_>,
        submissions: &[Submission],
        fault_us: u64,
    ) -> Self {
        let timeline = cluster.timeline.as_ref().expect("a tail run records a timeline");
        let membership = cluster.checker.get_membership();
        let analysis = Analysis { cluster, timeline, fault_us, quorum: membership.get_quorum() };
        let (earlier, measured): (Vec<_>, Vec<_>) = submissions
            .iter()
            .partition(|submission| submission.end_us.is_some_and(|end_us| end_us < fault_us));
        let (accused, others): (Vec<_>, Vec<_>) =
            measured.iter().partition(|submission| injector.is_accused(submission.node));
        let before = earlier.into_iter().filter(|submission| submission.end_us >= Some(fault_us - SECOND_US));
        let mut details = analysis.describe_views(injector.get_notes());
        details.extend(analysis.describe_backlog(&measured));
        details.extend(analysis.describe_stages(&measured));
        details.extend(analysis.describe_slowest("slowest batch", &others));
        details.extend(analysis.describe_slowest("slowest batch of an accused bank", &accused));
        let mut counters = BTreeMap::<String, u64>::new();
        for (name, count) in cluster.list_correct_statuses().into_iter().flat_map(|status| status.counters) {
            *counters.entry(name).or_default() += count;
        }
        details.push(format!("{counters:?}"));
        let ended_views = timeline.view_steps.iter().filter(|((.., name), step)| {
            *name == "timeouts" && step.times_us.get(analysis.quorum - 1) >= Some(&fault_us)
        });
        Self {
            others: analysis.compute_latencies(others),
            accused: analysis.compute_latencies(accused),
            before: analysis.compute_latencies(before),
            view_change_count: ended_views.count(),
            epoch_change_count: membership.get_epoch(),
            refused_count: measured.iter().filter(|submission| submission.refusal_count > 0).count(),
            unanswered_count: measured.iter().filter(|submission| submission.end_us.is_none()).count(),
            details,
        }
    }
}

impl fmt::Display for TailReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, latencies) in [("others", self.others), ("accused", self.accused), ("before", self.before)]
        {
            let [p50, p99, max] =
                [latencies.p50_us, latencies.p99_us, latencies.max_us].map(|us| us as f64 / 1e3);
            write!(formatter, "{name} p50={p50:.1} p99={p99:.1} max={max:.0} | ")?;
        }
        let Self { view_change_count, epoch_change_count, refused_count, unanswered_count, .. } = self;
        write!(
            formatter,
            "views={view_change_count} epochs={epoch_change_count} refused={refused_count} unanswered={unanswered_count}"
        )
    }
}

impl<'a> Analysis<'a> {
    fn measure_wait_us(&self, submission: &Submission) -> u64 {
        submission.end_us.unwrap_or(self.cluster.now_us) - submission.start_us
    }

    fn compute_latencies(&self, submissions: impl IntoIterator<Item = &'a Submission>) -> Latencies {
        Latencies::from_waits(
            submissions.into_iter().map(|submission| self.measure_wait_us(submission)).collect(),
        )
    }

    /// Returns the milliseconds since the fault.
    fn format_time(&self, time_us: u64) -> String {
        format!("{:.0}", (time_us as f64 - self.fault_us as f64) / 1e3)
    }

    /// Returns the time of the first of `times_us`, of the one after f, and of the one that completes a quorum.
    fn format_step(&self, times_us: &[u64]) -> String {
        let indexes = [0, usize::from(self.cluster.config.fault_bound), self.quorum - 1];
        let times = indexes.map(|index| times_us.get(index).map_or("-".into(), |us| self.format_time(*us)));
        format!("{} nodes at {}", times_us.len(), times.join(" / "))
    }

    fn describe_views(&self, notes: &[(u64, String)]) -> Vec<String> {
        let mut lines = notes.to_vec();
        for ((epoch, view, name), step) in &self.timeline.view_steps {
            lines.push((
                step.times_us[0],
                format!("e{epoch} v{view} {name}: {}", self.format_step(&step.times_us)),
            ));
        }
        let mut views = BTreeMap::<_, Vec<&ProposedBlock>>::new();
        for block in self.timeline.blocks.iter().filter(|block| block.time_us >= self.fault_us) {
            views.entry((block.header.epoch, block.header.view)).or_default().push(block);
        }
        for ((epoch, view), blocks) in views {
            let count_entries = |block: &&ProposedBlock| {
                block
                    .first_position
                    .map_or("?".into(), |position| (block.header.ledger.size - position).to_string())
            };
            let sizes = Vec::from_iter(blocks.iter().take(LISTED_BLOCK_COUNT).map(count_entries)).join(" ");
            let text =
                format!("node {} proposes {} blocks, with entries {sizes}", blocks[0].leader, blocks.len());
            lines.push((blocks[0].time_us, format!("e{epoch} v{view} {text}")));
            let closing = blocks.iter().find(|block| block.header.ledger.is_closing());
            for (name, block) in [("first", blocks.first()), ("closing", closing), ("last", blocks.last())] {
                lines.extend(block.map(|block| {
                    let [prepares, commits] = [&block.prepare_votes, &block.commit_votes]
                        .map(|step| self.format_step(&step.times_us));
                    let text =
                        format!("{name} block: prepare votes of {prepares}, commit votes of {commits}");
                    (block.time_us, format!("e{epoch} v{view} h{} {text}", block.header.height))
                }));
            }
        }
        lines.retain(|(time_us, _)| *time_us >= self.fault_us);
        lines.sort_by_key(|(time_us, _)| *time_us);
        let title =
            "ms after the fault; a step's times are those of its first node / node f + 1 / a quorum".into();
        let lines = lines.into_iter().take(MAX_TIMELINE_LINE_COUNT);
        [title]
            .into_iter()
            .chain(lines.map(|(us, text)| format!("{:>7} {text}", self.format_time(us))))
            .collect()
    }

    /// Returns a line for each interval, with its receipts and with the batches that are open at its end.
    fn describe_backlog(&self, submissions: &[&Submission]) -> Vec<String> {
        let describe_interval = |start_us: u64| {
            let interval = start_us..start_us + BACKLOG_INTERVAL_US;
            let is_answered =
                |submission: &&&Submission| submission.end_us.is_some_and(|us| interval.contains(&us));
            let open = submissions.iter().filter(|submission| {
                submission.start_us < interval.end && submission.end_us.is_none_or(|us| us >= interval.end)
            });
            let oldest =
                open.clone().next().map_or(String::new(), |Submission { node, start_us, .. }| {
                    format!(", the oldest for {} ms at node {node}", (interval.end - start_us) / 1000)
                });
            let (time, receipt_count) =
                (self.format_time(interval.end), submissions.iter().filter(is_answered).count());
            format!("{time:>7} {receipt_count} receipts, {} open{oldest}", open.count())
        };
        (self.fault_us..self.cluster.now_us)
            .step_by(BACKLOG_INTERVAL_US as usize)
            .map(describe_interval)
            .collect()
    }

    fn find_block(&self, submission: &Submission) -> Option<&ProposedBlock> {
        let Response::Receipt(receipt) = self.cluster.find_response(submission.operation)? else {
            return None;
        };
        self.timeline.find_block(receipt)
    }

    /// A stage of votes ends when a quorum has sent them. Returns `None` if the batch's own block had no such quorum.
    fn measure_stages_us(&self, submission: &Submission) -> Option<[f64; 5]> {
        let (block, end_us) = (self.find_block(submission)?, submission.end_us?);
        let [prepared_us, committed_us] =
            [&block.prepare_votes, &block.commit_votes].map(|step| step.times_us.get(self.quorum - 1));
        let times_us =
            [submission.start_us, block.time_us, *prepared_us?, *committed_us?, end_us].map(|us| us as f64);
        Some([(0, 1), (1, 2), (2, 3), (3, 4), (0, 4)].map(|(from, to)| times_us[to] - times_us[from]))
    }

    fn describe_stages(&self, submissions: &[&Submission]) -> Vec<String> {
        let mut rows =
            Vec::from_iter(submissions.iter().filter_map(|submission| self.measure_stages_us(submission)));
        rows.sort_by(|first, second| first[4].total_cmp(&second[4]));
        let titles = String::from_iter(STAGE_NAMES.map(|name| format!("{name:>15}")));
        let lines = STAGE_ROWS.map(|(name, from, to)| {
            let rows = &rows[rows.len() * from / 1000..rows.len() * to / 1000];
            let format_mean = |index: usize| {
                format!("{:>15.1}", rows.iter().map(|row| row[index]).sum::<f64>() / rows.len() as f64 / 1e3)
            };
            format!("{name:>12}{}", String::from_iter((0..STAGE_NAMES.len()).map(format_mean)))
        });
        [format!("{:>12}{titles}", "mean ms")].into_iter().chain(lines).collect()
    }

    fn describe_slowest(&self, title: &str, submissions: &[&Submission]) -> Option<String> {
        let slowest = submissions.iter().max_by_key(|submission| self.measure_wait_us(submission))?;
        let block =
            self.find_block(slowest).map_or("never".into(), |ProposedBlock { time_us, header, .. }| {
                format!(
                    "at {} in e{} v{} h{}",
                    self.format_time(*time_us),
                    header.epoch,
                    header.view,
                    header.height
                )
            });
        Some(format!(
            "{title}: node {}, submitted at {}, refused {} times, proposed {block}, answered at {}",
            slowest.node,
            self.format_time(slowest.start_us),
            slowest.refusal_count,
            slowest.end_us.map_or("-".into(), |end_us| self.format_time(end_us)),
        ))
    }
}
