//! Finds the longest prefixes of one currency's queues that can settle together (Bech and Soramäki, 2001).
//!
//! The union of two feasible sets of prefixes is feasible, so one set contains all others. The last transfer of an
//! overdrawn account is in none of them, since the account's credits can only shrink. So any order of dropping such
//! transfers ends at that set, and each is dropped once.

use super::bank_queue::Waiting;

pub(super) struct AccountQueue<'a> {
    pub debtor: usize,
    /// The balance plus the credit limit.
    pub funds: i128,
    /// The whole queue at first, and then the prefix that settles.
    pub transfers: &'a [Waiting],
    /// The least that the account lacked when a transfer was dropped. With less than that in addition, the same
    /// transfers are dropped in the same order.
    pub min_deficit: i128,
}

impl<'a> AccountQueue<'a> {
    pub fn new(debtor: usize, funds: i128, transfers: &'a [Waiting]) -> Self {
        Self { debtor, funds, transfers, min_deficit: i128::MAX }
    }
}

/// By member index. All currencies of a resolution share them, so that none costs time for every member.
pub(super) struct Buffers {
    changes: Vec<i64>,
    /// Holds a queue's index while that queue is not in `unchecked`.
    checked_queues: Vec<Option<usize>>,
}

impl Buffers {
    pub fn new(member_count: usize) -> Self {
        Self { changes: vec![0; member_count], checked_queues: vec![None; member_count] }
    }
}

/// Shortens `queues` to the prefixes that settle, and returns the index of each member whose balance changes, with
/// that change. It leaves `buffers` as it has found them.
pub(super) fn offset_queues(queues: &mut [AccountQueue], buffers: &mut Buffers) -> Vec<(usize, i64)> {
    let Buffers { changes, checked_queues } = buffers;
    for queue in &*queues {
        for waiting in queue.transfers {
            changes[waiting.get_creditor()] += waiting.amount;
        }
        changes[queue.debtor] -= queue.transfers.iter().map(|waiting| waiting.amount).sum::<i64>();
    }
    let mut unchecked = std::collections::VecDeque::from_iter(0..queues.len());
    while let Some(queue_index) = unchecked.pop_front() {
        let queue = &mut queues[queue_index];
        let mut change = changes[queue.debtor];
        while let (deficit @ 1.., Some((last, rest))) =
            (-(queue.funds + i128::from(change)), queue.transfers.split_last())
        {
            (queue.transfers, queue.min_deficit) = (rest, queue.min_deficit.min(deficit));
            change += last.amount;
            changes[last.get_creditor()] -= last.amount;
            unchecked.extend(checked_queues[last.get_creditor()].take());
        }
        changes[queue.debtor] = change;
        checked_queues[queue.debtor] = Some(queue_index);
    }
    queues.iter().for_each(|queue| checked_queues[queue.debtor] = None);
    let members = queues
        .iter()
        .flat_map(|queue| queue.transfers.iter().map(Waiting::get_creditor).chain([queue.debtor]));
    members
        .map(|member| (member, std::mem::take(&mut changes[member])))
        .filter(|(_, change)| *change != 0)
        .collect()
}
