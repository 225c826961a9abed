//! The checked models and their bounds. docs/model-checking.md lists their state counts.

use crate::{
    governance::{Governance, GovernanceBounds},
    protocol::{
        Protocol,
        bounds::{Behavior, Bounds, Content, Disk, EpochBounds, Group, Tenure},
    },
    search::{Failure, Report, explore_states},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// Runs as a test.
    Quick,
    Large,
}

enum ModelBounds {
    Protocol(Bounds),
    Governance(GovernanceBounds),
}

pub struct Check {
    pub name: &'static str,
    pub size: Size,
    bounds: ModelBounds,
    milestones: &'static [&'static str],
}

impl Check {
    pub fn run(&self) -> Result<Report, Failure> {
        match &self.bounds {
            ModelBounds::Protocol(bounds) => explore_states(Protocol::new(bounds.clone()), self.milestones),
            ModelBounds::Governance(bounds) => explore_states(Governance::new(*bounds), self.milestones),
        }
    }
}

const SINGLE: &[Content] = &[Content::Batch];
const TWINS: &[Content] = &[Content::Batch, Content::Batch];
const CLOSING: &[Content] = &[Content::MembershipChange];
const BATCH_OR_CLOSING: &[Content] = &[Content::Batch, Content::MembershipChange];

const COMMIT: &[&str] = &["commit"];
const LATER_COMMIT: &[&str] = &["commit after a view change"];
const VIEW_CHANGE: &[&str] = &["commit after a view change", "commit of an earlier view's block"];
const BOUNDARY: &[&str] = &["commit after a view change", "commit in the next epoch"];
const EPOCH_CERTIFICATES: &[&str] =
    &["commit after a view change", "two epoch certificates", "commit in the next epoch"];
const RESTART: &[&str] = &["commit after a view change", "vote after a restart"];
const REPAIR: &[&str] = &["commit after a view change", "vote after a restart", "repair"];
const SECOND_FENCE: &[&str] =
    &["commit in the next epoch", "fence on a closing state", "fence in the next epoch"];
const REPAIR_OR_CLOSING: &[&str] = &["fence on a closing state", "repair"];
const HALT: &[&str] = &["batch after an exclusion", "halt", "end of a halt"];

fn build_group(bank_count: usize, behavior: Behavior) -> Group {
    Group { bank_count, behavior, tenure: Tenure::Staying }
}

/// Each epoch is a view count, a maximum height and the contents of blocks.
fn build_protocol(
    fault_bound: u16,
    groups: &[Group],
    epochs: &[(u64, u64, &'static [Content])],
    max_open_count: usize,
) -> ModelBounds {
    let epochs = epochs.iter().map(|&(view_count, max_height, contents)| EpochBounds {
        view_count,
        max_height,
        contents,
    });
    ModelBounds::Protocol(Bounds {
        fault_bound,
        groups: groups.to_vec(),
        epochs: epochs.collect(),
        max_open_count,
    })
}

fn build_governance(
    voter_count: usize,
    fault_bound: u16,
    target_count: usize,
    candidate_count: usize,
) -> ModelBounds {
    ModelBounds::Governance(GovernanceBounds { voter_count, fault_bound, target_count, candidate_count })
}

pub fn list_checks() -> Vec<Check> {
    use Size::{Large, Quick};
    let honest = |count| build_group(count, Behavior::Honest);
    let liars = |count| build_group(count, Behavior::Liar);
    let restarting =
        |count, disk, restart_count| build_group(count, Behavior::Restarting { disk, restart_count });
    let monitored = build_group(1, Behavior::Monitored);
    let leaving = |group| Group { tenure: Tenure::Leaving, ..group };
    let joining = |group| Group { tenure: Tenure::Joining, ..group };
    let four = [honest(3), liars(1)];
    let exclusion = [honest(3), liars(1), leaving(honest(1))];
    let replacement = |disk| [restarting(1, disk, 1), honest(1), leaving(honest(2)), joining(honest(2))];
    let current_disk = |restart_count| [restarting(1, Disk::Current, restart_count), honest(2), liars(1)];
    let old_disk = [restarting(1, Disk::Old, 1), honest(3)];
    let empty_disks = |count| [restarting(count, Disk::Empty, 1), honest(4 - count)];
    // Each has n - 2f - 1 liars.
    let lost_disk = |disk, restart_count| [restarting(1, disk, restart_count), honest(2), liars(1)];
    let lost_replacement = [restarting(1, Disk::Empty, 1), liars(1), leaving(honest(2)), joining(honest(2))];
    let lost_observer = [honest(3), liars(1), joining(restarting(1, Disk::Empty, 1))];
    #[rustfmt::skip]
    let checks = [
        ("voting", Quick, COMMIT, build_protocol(1, &[monitored, honest(3), liars(1)], &[(1, 2, TWINS)], 2)),
        ("view-change", Quick, VIEW_CHANGE, build_protocol(1, &four, &[(2, 2, SINGLE)], 2)),
        ("boundary", Quick, BOUNDARY, build_protocol(1, &exclusion, &[(2, 1, BATCH_OR_CLOSING), (1, 1, SINGLE)], 1)),
        ("closing-descendants", Quick, EPOCH_CERTIFICATES, build_protocol(1, &exclusion, &[(2, 2, CLOSING), (1, 1, SINGLE)], 1)),
        ("current-disk", Quick, RESTART, build_protocol(1, &current_disk(1), &[(3, 1, TWINS)], 1)),
        ("old-disk", Quick, RESTART, build_protocol(1, &old_disk, &[(3, 1, TWINS)], 1)),
        ("empty-disk", Quick, REPAIR, build_protocol(1, &empty_disks(1), &[(3, 1, SINGLE)], 1)),
        ("empty-disk-and-liar", Quick, REPAIR, build_protocol(1, &lost_disk(Disk::Empty, 1), &[(3, 1, TWINS)], 1)),
        ("revealed-disk-and-liar", Quick, RESTART, build_protocol(1, &lost_disk(Disk::Revealed, 1), &[(3, 1, TWINS)], 1)),
        ("second-fence", Quick, SECOND_FENCE, build_protocol(1, &replacement(Disk::Old), &[(1, 1, CLOSING), (2, 1, TWINS)], 1)),
        ("halt", Quick, HALT, build_governance(5, 1, 2, 1)),
        ("view-change-twins", Large, VIEW_CHANGE, build_protocol(1, &four, &[(2, 2, TWINS)], 2)),
        ("view-change-3-views", Large, VIEW_CHANGE, build_protocol(1, &four, &[(3, 2, SINGLE)], 1)),
        ("view-change-3-blocks", Large, VIEW_CHANGE, build_protocol(1, &four, &[(2, 3, TWINS)], 1)),
        ("view-change-4-views", Large, LATER_COMMIT, build_protocol(1, &four, &[(4, 1, SINGLE)], 1)),
        ("view-change-7-voters", Large, VIEW_CHANGE, build_protocol(2, &[honest(5), liars(2)], &[(2, 2, TWINS)], 1)),
        ("view-change-extra-liar", Large, VIEW_CHANGE, build_protocol(1, &[honest(3), liars(2)], &[(2, 2, TWINS)], 1)),
        ("boundary-2-blocks", Large, EPOCH_CERTIFICATES, build_protocol(1, &exclusion, &[(2, 2, BATCH_OR_CLOSING), (1, 1, TWINS)], 1)),
        ("current-disk-twice", Large, RESTART, build_protocol(1, &current_disk(2), &[(3, 1, TWINS)], 1)),
        ("old-disk-4-views", Large, RESTART, build_protocol(1, &old_disk, &[(4, 1, SINGLE)], 1)),
        ("old-disk-and-liar", Large, RESTART, build_protocol(1, &[old_disk[0], honest(3), liars(1)], &[(3, 1, TWINS)], 1)),
        ("two-empty-disks", Large, REPAIR, build_protocol(1, &empty_disks(2), &[(3, 1, SINGLE)], 1)),
        ("empty-disk-and-liar-4-views", Large, REPAIR, build_protocol(1, &lost_disk(Disk::Empty, 1), &[(4, 1, SINGLE)], 1)),
        ("empty-disk-twice-and-liar", Large, REPAIR, build_protocol(1, &lost_disk(Disk::Empty, 2), &[(3, 1, TWINS)], 1)),
        ("empty-disk-and-2-liars", Large, REPAIR, build_protocol(1, &[empty_disks(1)[0], honest(2), liars(2)], &[(3, 1, TWINS)], 1)),
        ("two-empty-disks-and-2-liars", Large, REPAIR, build_protocol(2, &[empty_disks(2)[0], honest(3), liars(2)], &[(3, 1, SINGLE)], 1)),
        ("empty-observer-and-liar", Large, SECOND_FENCE, build_protocol(1, &lost_observer, &[(1, 1, CLOSING), (3, 1, TWINS)], 1)),
        ("second-fence-empty-disk-and-liar", Large, SECOND_FENCE, build_protocol(1, &lost_replacement, &[(1, 1, CLOSING), (3, 1, TWINS)], 1)),
        ("second-fence-empty-disk", Large, SECOND_FENCE, build_protocol(1, &replacement(Disk::Empty), &[(1, 1, CLOSING), (3, 1, TWINS)], 1)),
        ("second-fence-2-views", Large, SECOND_FENCE, build_protocol(1, &replacement(Disk::Old), &[(2, 1, CLOSING), (2, 1, SINGLE)], 1)),
        ("second-fence-current-disk", Large, SECOND_FENCE, build_protocol(1, &replacement(Disk::Current), &[(1, 1, CLOSING), (3, 1, TWINS)], 1)),
        ("abandoned-closing-block", Large, REPAIR_OR_CLOSING, build_protocol(1, &[empty_disks(1)[0], honest(3), leaving(honest(1))], &[(3, 1, BATCH_OR_CLOSING), (1, 1, SINGLE)], 1)),
        ("halt-9-voters", Large, HALT, build_governance(9, 2, 4, 2)),
    ];
    checks
        .into_iter()
        .map(|(name, size, milestones, bounds)| Check { name, size, bounds, milestones })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_violation(groups: &[Group], view_count: u64) -> String {
        let bounds = build_protocol(1, groups, &[(view_count, 1, TWINS)], 1);
        match (Check { name: "", size: Size::Quick, bounds, milestones: &[] }).run() {
            Err(Failure::Violation { violation, .. }) => violation,
            other => panic!("expected a violation, found {other:?}"),
        }
    }

    #[test]
    fn two_liars_among_four_voters_cause_a_fork() {
        let violation =
            find_violation(&[build_group(2, Behavior::Honest), build_group(2, Behavior::Liar)], 1);
        assert!(violation.starts_with("fork"), "{violation}");
    }

    #[test]
    fn a_liar_and_an_unnoticed_old_disk_among_four_voters_cause_a_proof_against_an_honest_voter() {
        let restarting = build_group(1, Behavior::Restarting { disk: Disk::Old, restart_count: 1 });
        let violation = find_violation(
            &[restarting, build_group(2, Behavior::Honest), build_group(1, Behavior::Liar)],
            3,
        );
        assert!(violation.starts_with("proof against an honest voter"), "{violation}");
    }

    #[test]
    fn a_model_fails_if_it_misses_a_milestone() {
        let bounds = build_protocol(1, &[build_group(4, Behavior::Honest)], &[(1, 1, SINGLE)], 1);
        let result = Check { name: "", size: Size::Quick, bounds, milestones: LATER_COMMIT }.run();
        assert!(matches!(result, Err(Failure::Unreached(names)) if names == LATER_COMMIT));
    }
}
