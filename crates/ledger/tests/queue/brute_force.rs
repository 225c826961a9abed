//! Compares the offsetting set with every combination of prefixes.

use meridel_types::{Outcome, testing::get_euro};
use proptest::{collection::vec, prelude::*};

use crate::world::World;

const BANK_COUNT: usize = 4;

/// For each debtor, pairs of creditor and amount.
type Queues = Vec<Vec<(usize, u64)>>;

fn compute_balances(opening: &[i64], queues: &Queues, lengths: &[usize]) -> Vec<i64> {
    let mut balances = opening.to_vec();
    for (debtor, queue) in queues.iter().enumerate() {
        for &(creditor, amount) in &queue[..lengths[debtor]] {
            balances[debtor] -= amount as i64;
            balances[creditor] += amount as i64;
        }
    }
    balances
}

/// Returns the length of each debtor's prefix, for each combination in which no account that pays is overdrawn.
fn list_feasible_sets(opening: &[i64], queues: &Queues) -> Vec<Vec<usize>> {
    let mut sets = vec![Vec::new()];
    for queue in queues {
        sets = sets
            .iter()
            .flat_map(|set| (0..=queue.len()).map(move |length| [&set[..], &[length]].concat()))
            .collect();
    }
    sets.retain(|lengths| {
        std::iter::zip(lengths, compute_balances(opening, queues, lengths))
            .all(|(&length, balance)| length == 0 || balance >= 0)
    });
    sets
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn the_settled_set_is_feasible_and_contains_every_feasible_set(
        opening in vec(-3..8i64, BANK_COUNT),
        offsets in vec(vec((1..BANK_COUNT, 1..12u64), 0..5), BANK_COUNT),
    ) {
        let build_queue = |(debtor, offsets): (usize, &Vec<(usize, u64)>)| {
            offsets.iter().map(|&(offset, amount)| ((debtor + offset) % BANK_COUNT, amount)).collect()
        };
        let queues: Queues = offsets.iter().enumerate().map(build_queue).collect();
        // Each queue forms behind a transfer that cannot settle. One block then cancels all of those.
        let mut world = World::new(&opening);
        let build_blocker = |debtor| world.build_queueing(debtor, "blocker", &[((debtor + 1) % BANK_COUNT, 1000 << debtor, 0)]);
        let mut batches = Vec::from_iter((0..BANK_COUNT).map(build_blocker));
        for (debtor, queue) in queues.iter().enumerate().filter(|(_, queue)| !queue.is_empty()) {
            let payments = Vec::from_iter(queue.iter().map(|&(creditor, amount)| (creditor, amount, 0)));
            batches.push(world.build_queueing(debtor, &debtor.to_string(), &payments));
        }
        batches.extend((0..BANK_COUNT).map(|debtor| world.build_cancellation(debtor, debtor as u64)));
        let ended = world.commit_batches(batches);

        let count_settled = |debtor: usize| ended.iter().filter(|ending| **ending == (debtor.to_string(), Outcome::Settled)).count();
        let (lengths, feasible_sets) = (Vec::from_iter((0..BANK_COUNT).map(count_settled)), list_feasible_sets(&opening, &queues));
        prop_assert!(feasible_sets.contains(&lengths));
        prop_assert!(feasible_sets.iter().all(|set| std::iter::zip(set, &lengths).all(|(other, length)| other <= length)));
        prop_assert_eq!(world.get_balances(get_euro()), compute_balances(&opening, &queues, &lengths));
    }
}
