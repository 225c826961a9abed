//! Recovery at voter 0 of four. Certificates are signed by voters 0 to 2.

use std::sync::Arc;

use meridel_consensus::{DurableState, Fence};
use meridel_types::{
    Certificate, ErrorCode, Hash, Nonce, Rank, RecoveryOrder, TimeoutCertificate, Verified, api::MemberState,
};

use super::{LossChange, Recovery, RecoveryAction, RecoveryContext};
use crate::{
    Message, Progress, RecoveryAnswer,
    persistence::tests::TestNode,
    state::Witnesses,
    testing::{self, get_bank},
};

const NONCE: Nonce = Nonce([1; 16]);

struct Fixture {
    recovery: Recovery,
    context: RecoveryContext,
    /// At height 2 of view 0.
    commit: Verified<Certificate>,
    witnesses: Vec<Witnesses>,
}

impl Fixture {
    /// Starts with a disk whose highest certificate is at `disk_height`.
    fn new(disk_height: u64) -> Self {
        let (node, highest_rank) = (TestNode::new(&[1, 1]), Rank { view: 0, height: disk_height });
        let context = RecoveryContext {
            now_us: 0,
            own_bank: get_bank(0),
            membership: Arc::clone(node.get_membership()),
            progress: Progress { highest_rank, ..Progress::default() },
            is_replaying: false,
            is_detached: false,
            fence: Fence::Unknown,
            signer_state: DurableState { highest_rank, ..DurableState::default() },
            signer_index: Some(0),
            is_signer_marked: false,
            required_answer_count: 2,
        };
        let mut recovery = Recovery::default();
        recovery.start_requests(NONCE, context.signer_state);
        Self {
            recovery,
            context,
            commit: node.chain.commit.unwrap(),
            witnesses: vec![Witnesses::default(); 4],
        }
    }

    fn apply_change(&mut self, change: LossChange) {
        let mut signer = testing::Fixture::new(4, 1).epoch.signer;
        self.recovery.apply_change(change, &mut signer);
        assert_eq!(signer.has_lost_data(), matches!(change, LossChange::Mark(Some(_))));
    }

    fn mark_loss(&mut self) {
        self.apply_change(LossChange::Mark(Some(NONCE)));
        (self.context.is_signer_marked, self.context.required_answer_count) = (true, 3);
    }

    /// Each answer is a bank index, a claimed view, and whether an order has cleared that bank.
    fn record_answers(&mut self, answers: &[(usize, u64, bool)]) {
        for &(index, view, is_loss_accepted) in answers {
            let answer = RecoveryAnswer { is_loss_accepted, ..build_answer(view) };
            self.recovery.record_answer(get_bank(index), &answer, &self.context).unwrap();
        }
    }

    fn is_fence_due(&mut self) -> bool {
        self.recovery.poll_action(0, &self.context) == Some(RecoveryAction::SetFence)
    }
}

fn build_answer(view: u64) -> RecoveryAnswer {
    let progress = Progress { view, ..Progress::default() };
    RecoveryAnswer {
        nonce: NONCE,
        progress,
        commit_witness: None,
        timeout_witness: None,
        is_loss_accepted: false,
    }
}

#[test]
fn a_fence_needs_a_quorum_of_reached_answers_with_f_plus_1_intact_disks() {
    let cases: [(&str, bool, &[_], bool); 10] = [
        ("the own disk and two answers", false, &[(1, 0, false), (2, 0, false)], true),
        ("one voter twice", false, &[(1, 0, false), (1, 0, false)], false),
        ("a member without a vote", false, &[(1, 0, false), (9, 0, false)], false),
        ("a claim that is not reached", false, &[(1, 0, false), (2, 5, false)], false),
        ("a claim that moves away", false, &[(1, 0, false), (2, 0, false), (2, 5, false)], true),
        ("a claim that is taken back", false, &[(1, 0, false), (2, 5, false), (2, 0, false)], true),
        ("one intact disk", false, &[(1, 0, true), (2, 0, true), (3, 0, true)], false),
        ("two intact disks", false, &[(1, 0, true), (2, 0, false)], true),
        ("a lost disk and two answers", true, &[(1, 0, false), (2, 0, false)], false),
        ("a lost disk and three answers", true, &[(1, 0, false), (2, 0, false), (3, 0, false)], true),
    ];
    for (name, has_lost_data, answers, expected) in cases {
        let mut fixture = Fixture::new(0);
        if has_lost_data {
            fixture.mark_loss();
        }
        fixture.record_answers(answers);
        assert_eq!(fixture.is_fence_due(), expected, "{name}");
    }
}

#[test]
fn answers_set_no_fence_while_detached_or_after_their_epoch() {
    let changes: [fn(&mut Fixture); 2] = [
        |fixture| fixture.context.is_detached = true,
        |fixture| fixture.recovery.enter_epoch(Some(Nonce([2; 16])), 0),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut fixture = Fixture::new(0);
        fixture.record_answers(&[(1, 0, false), (2, 0, false)]);
        change(&mut fixture);
        assert!(!fixture.is_fence_due(), "case {index}");
        assert_eq!(fixture.recovery.is_awaited(&build_answer(0), &fixture.context), index == 0);
    }
}

#[test]
fn an_own_commit_vote_above_the_disk_reveals_a_loss_until_the_first_vote_of_this_run() {
    const FENCE: Fence = Fence::Set { view: 1, is_needed_again: false };
    type Change = fn(&mut Fixture);
    let cases: [(&str, u64, Change, bool); 9] = [
        ("an old disk", 1, |_| {}, true),
        ("a current disk", 2, |_| {}, false),
        ("no own signature", 1, |fixture| fixture.context.signer_index = Some(3), false),
        ("a replay", 1, |fixture| fixture.context.is_replaying = true, false),
        ("a mark", 1, Fixture::mark_loss, false),
        ("an order", 1, |fixture| fixture.apply_change(LossChange::Acceptance(true)), false),
        ("a fence", 1, |fixture| fixture.context.fence = FENCE, true),
        (
            "a view above the fence",
            1,
            |fixture| (fixture.context.fence, fixture.context.progress.highest_rank.view) = (FENCE, 2),
            false,
        ),
        ("a later epoch", 1, |fixture| fixture.context.fence = Fence::Absent, false),
    ];
    for (name, disk_height, change, expected) in cases {
        let mut fixture = Fixture::new(disk_height);
        change(&mut fixture);
        let Fixture { mut recovery, context, commit, witnesses } = fixture;
        assert_eq!(recovery.take_new_loss(Some(&commit), &witnesses, &context), expected, "{name}");
        let answer = RecoveryAnswer { commit_witness: Some(commit.to_arc()), ..build_answer(0) };
        recovery.record_answer(get_bank(1), &answer, &context).unwrap();
        assert_eq!(recovery.take_new_loss(None, &witnesses, &context), expected, "{name} in an answer");
    }
}

#[test]
fn a_snapshot_reveals_an_old_disk() {
    for (disk_height, expected) in [(1, true), (2, false)] {
        let Fixture { mut recovery, context, commit, witnesses } = Fixture::new(disk_height);
        assert!(recovery.record_snapshot(&[], &commit, &context).unwrap());
        assert_eq!(recovery.take_new_loss(None, &witnesses, &context), expected);
    }
}

#[test]
fn an_own_timeout_reveals_a_loss_unless_the_disk_or_this_run_has_it() {
    let fence = Fence::Set { view: 4, is_needed_again: false };
    // The disk's last timeout and highest view; the fence and the last timeout now. The certificate is of view 3.
    for ((timed_out_view, view), (fence, own_view), expected) in [
        ((Some(2), 0), (Fence::Unknown, Some(3)), true),
        ((Some(3), 0), (Fence::Unknown, Some(3)), false),
        ((None, 4), (Fence::Unknown, None), false),
        ((None, 0), (fence, None), true),
        ((None, 0), (fence, Some(3)), false),
    ] {
        let Fixture { mut recovery, mut context, commit, mut witnesses } = Fixture::new(0);
        recovery.start_requests(
            NONCE,
            DurableState { epoch: 0, highest_rank: Rank { view, height: 0 }, timed_out_view },
        );
        (context.fence, context.signer_state.timed_out_view) = (fence, own_view);
        let groups = vec![(Rank::default(), commit.votes.clone())];
        witnesses[0].timeouts = Some(Arc::new(TimeoutCertificate { epoch: 0, view: 3, groups }));
        assert_eq!(
            recovery.take_new_loss(None, &witnesses, &context),
            expected,
            "{timed_out_view:?} {view} {fence:?}"
        );
    }
}

#[test]
fn a_forged_witness_sets_no_mark_and_its_answer_does_not_count() {
    let mut fixture = Fixture::new(0);
    let mut forged = Certificate::clone(&fixture.commit);
    forged.header.height += 1;
    let answer = RecoveryAnswer { commit_witness: Some(Arc::new(forged)), ..build_answer(0) };
    assert!(fixture.recovery.record_answer(get_bank(1), &answer, &fixture.context).is_err());
    fixture.record_answers(&[(2, 0, false)]);
    assert!(!fixture.recovery.take_new_loss(None, &fixture.witnesses, &fixture.context));
    assert!(!fixture.is_fence_due());
}

#[test]
fn only_a_first_request_asks_for_witnesses_and_only_a_reached_intact_answer_ends_the_requests() {
    let mut fixture = Fixture::new(0);
    let list_recipients = |fixture: &Fixture| {
        let requests = fixture.recovery.build_requests(&[1, 2, 3, 9].map(get_bank), &fixture.context);
        let (first_time, others): (Vec<_>, Vec<_>) = requests.into_iter().partition(|(_, request)| {
            matches!(request, Message::RecoveryRequest { needs_witnesses: true, .. })
        });
        [first_time, others].map(|requests| Vec::from_iter(requests.into_iter().flat_map(|(banks, _)| banks)))
    };
    assert_eq!(list_recipients(&fixture), [[1, 2, 3].map(get_bank).to_vec(), vec![]]);
    fixture.record_answers(&[(1, 0, false), (2, 5, false), (3, 0, true)]);
    assert_eq!(list_recipients(&fixture), [vec![], [2, 3].map(get_bank).to_vec()]);
}

#[test]
fn a_request_for_witnesses_gets_them_or_no_answer() {
    let mut fixture = Fixture::new(2);
    fixture.witnesses[1].commit = Some(fixture.commit.to_arc());
    // The time and the epoch of the witnesses; whether the answer has one.
    for (now_us, witness_epoch, expected) in [
        (0, Some(0), Some(true)),
        (0, Some(0), Some(true)),
        (499_999, Some(0), None),
        (499_999, None, Some(false)),
        (499_999, Some(1), Some(false)),
        (500_000, Some(0), Some(true)),
    ] {
        fixture.context.now_us = now_us;
        let answer = fixture.recovery.answer_request(
            (get_bank(1), NONCE, witness_epoch),
            &fixture.witnesses,
            &fixture.context,
        );
        assert_eq!(
            answer.map(|answer| answer.commit_witness.is_some()),
            expected,
            "{now_us} {witness_epoch:?}"
        );
    }
    fixture.mark_loss();
    assert_eq!(
        fixture.recovery.answer_request((get_bank(1), NONCE, None), &fixture.witnesses, &fixture.context),
        None
    );
}

#[test]
fn an_order_must_name_the_mark_and_leave_f_plus_1_intact_disks() {
    type Change = fn(&mut RecoveryOrder);
    let intact: &[_] = &[(1, 0, false), (2, 0, false)];
    let cases: [(Change, &[_], _); 7] = [
        (|_| {}, intact, None),
        (|order| order.chain_id = Hash::ZERO, intact, Some(ErrorCode::WrongChain)),
        (|order| order.epoch = 1, intact, Some(ErrorCode::InvalidMotion)),
        (|order| order.marks[0].1 = Nonce([2; 16]), intact, Some(ErrorCode::InvalidMotion)),
        (|order| order.marks.push((get_bank(3), NONCE)), intact, Some(ErrorCode::InvalidMotion)),
        (|_| {}, &[(1, 0, false), (2, 0, false), (3, 0, true)], Some(ErrorCode::InvalidMotion)),
        (|_| {}, &[(1, 0, false)], Some(ErrorCode::Unavailable)),
    ];
    for (index, (change, answers, expected)) in cases.into_iter().enumerate() {
        let mut fixture = Fixture::new(0);
        fixture.mark_loss();
        fixture.record_answers(answers);
        let chain_id = fixture.context.membership.get_chain_id();
        let mut order = RecoveryOrder { chain_id, epoch: 0, marks: vec![(get_bank(0), NONCE)] };
        change(&mut order);
        let result = fixture.recovery.check_order(&order, false, &fixture.context);
        let expected = expected.map_or(Ok([LossChange::Acceptance(true), LossChange::Mark(None)]), Err);
        assert_eq!(result.map_err(|error| error.code), expected, "case {index}");
    }
}

#[test]
fn a_repair_ends_only_above_the_last_fence() {
    let build_fence = |is_needed_again| Fence::Set { view: 3, is_needed_again };
    // The fence and the committed view; whether an observer's mark is cleared, and whether an order ends.
    for (fence, view, expected) in [
        (Fence::Unknown, 4, (false, false)),
        (build_fence(false), 3, (true, false)),
        (build_fence(false), 4, (true, true)),
        (build_fence(true), 4, (false, false)),
    ] {
        let mut fixture = Fixture::new(0);
        fixture.mark_loss();
        fixture.apply_change(LossChange::Acceptance(true));
        let Fixture { recovery, mut context, .. } = fixture;
        (context.fence, context.progress.committed_rank.view) = (fence, view);
        assert!(!recovery.can_clear_mark(&context), "a voter waits for its signer");
        context.own_bank = get_bank(9);
        assert_eq!(
            (recovery.can_clear_mark(&context), recovery.can_end_order(&context)),
            expected,
            "{fence:?} {view}"
        );
    }
}

#[test]
fn f_plus_1_voters_decide_whether_the_members_are_current() {
    let (intact, lost, later) = ((0, Some(MemberState::Voting)), (0, Some(MemberState::DataLoss)), (1, None));
    for (has_lost_data, voters, expected) in [
        (false, [later, intact], false),
        (false, [later, later], true),
        (true, [intact, intact], false),
        (true, [intact, lost], true),
        (true, [intact, (0, None)], true),
    ] {
        let recovery = Recovery { data_loss_id: has_lost_data.then_some(NONCE), ..Recovery::default() };
        assert_eq!(
            recovery.has_unconfirmed_members(voters.into_iter(), (0, 1), false),
            expected,
            "{voters:?}"
        );
    }
}
