//! The work for a block: it does not grow with the members that it does not touch, and it can run in chunks.

mod support;

use meridel_ledger::{Execution, Task, Workers};
use meridel_types::{Batch, ChainLink, ErrorCode, Item, MotionAction, WorkUnit, testing::get_euro};
use support::{Fixture, get_bank, get_error_code};

/// Returns the bytes that a block of one batch hashes, once every member has had a batch with a chain link.
fn count_hashed_bytes(member_count: usize) -> u64 {
    let fixture = Fixture::new(member_count, 1);
    let build_item = |debtor: usize, number: u64| {
        let chain_link = Some(ChainLink { is_urgent: false, number, min_previous: None });
        let batch = Batch { chain_link, ..fixture.build_batch(debtor, &number.to_string(), &[(1, 1, 0)]) };
        Item::Batch(batch.sign(&fixture.consortium.secrets[debtor].payment_key))
    };
    let execute_block = |parent, items: &[Item]| {
        let mut execution = Execution::new(parent);
        execution.advance_time(fixture.time_ms);
        items.iter().for_each(|item| assert_eq!(execution.apply_item(item, &fixture.records), Ok(Ok(()))));
        let ledger = execution.finish().ledger;
        ledger.compute_commitment();
        ledger
    };
    let parent = execute_block(
        &fixture.ledger,
        &Vec::from_iter((0..member_count).map(|debtor| build_item(debtor, 0))),
    );
    let (item, earlier_bytes) = (build_item(2, 1), WorkUnit::HashedByte.get_count());
    execute_block(&parent, &[item]);
    WorkUnit::HashedByte.get_count() - earlier_bytes
}

#[test]
fn a_block_hashes_only_the_paths_of_the_members_that_it_touches() {
    let [small_bytes, large_bytes] = [8, 512].map(count_hashed_bytes);
    // Six more levels in the trees of the accounts, allowances, senders and streaks, of 65 bytes for each node.
    assert!(large_bytes <= small_bytes + 6 * 4 * 65 + 10, "{small_bytes} and {large_bytes} bytes");
}

/// A node checks each waiting motion again after each decision.
#[test]
fn the_approvals_of_a_motion_are_verified_once_and_vouch_for_no_others() {
    let mut fixture = Fixture::new(7, 2);
    let motion =
        fixture.build_motion(MotionAction::Fund { bank: get_bank(3), currency: get_euro(), amount: 1 });
    let count_checks = |_| {
        let earlier_count = WorkUnit::Ed25519Check.get_count();
        assert_eq!(fixture.ledger.check_item(&motion, fixture.time_ms, &fixture.records), Ok(Ok(())));
        WorkUnit::Ed25519Check.get_count() - earlier_count
    };
    assert_eq!([0, 1].map(count_checks), [7, 0]);
    let Item::Motion(mut forged) = motion else { unreachable!() };
    (1..4).for_each(|index| forged.approvals[index].signature = forged.approvals[0].signature);
    assert_eq!(get_error_code(fixture.decide_item(Item::Motion(forged))), ErrorCode::InsufficientApprovals);
}

/// Runs each task on a thread of its own, the last one first.
struct ReversedWorkers;

impl Workers for ReversedWorkers {
    fn run_tasks(&self, tasks: Vec<Task<'_>>) {
        assert!(tasks.len() > 1);
        std::thread::scope(|scope| tasks.into_iter().rev().for_each(|task| _ = scope.spawn(task)));
    }
}

#[test]
fn a_block_that_is_hashed_in_chunks_equals_its_entries_one_by_one() {
    let mut fixture = Fixture::new(4, 1);
    let build_item =
        |index: usize| Item::Batch(fixture.consortium.sign_batch(index % 4, &index.to_string(), &[(1, 1)]));
    let (items, mut execution) = (Vec::from_iter((0..300).map(build_item)), Execution::new(&fixture.ledger));
    execution.advance_time(fixture.time_ms);
    items.iter().for_each(|item| assert_eq!(execution.apply_item(item, &fixture.records), Ok(Ok(()))));
    let block = execution.finish_with_workers(&ReversedWorkers);
    items.into_iter().for_each(|item| _ = fixture.apply_item(item).unwrap());
    assert_eq!(block.ledger.compute_commitment(), fixture.ledger.compute_commitment());
    assert_eq!(block.tree_nodes.len(), 300 - 300_u32.count_ones() as usize);
}
