//! The work for a block does not grow with the members that it does not touch.

mod support;

use meridel_ledger::Execution;
use meridel_types::{Batch, ChainLink, Item, WorkUnit};
use support::Fixture;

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
    // Six more levels in the trees of the accounts, the allowances and the senders, of 65 bytes for each node.
    assert!(large_bytes <= small_bytes + 6 * 3 * 65 + 10, "{small_bytes} and {large_bytes} bytes");
}
