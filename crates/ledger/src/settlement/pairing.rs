//! Matches the legs of trades. The matching depends on no balance.
//!
//! One side of a trade is in one debtor's list, so the nth legs of its two sides are a pair. Each list keeps its legs
//! sorted by creditor and trade, and a merge of two such runs finds the pairs of two banks.

use std::cmp::Ordering;

use meridel_types::{Hash, QueuedTransfer};

use super::{Queues, bank_queue::Waiting};

/// Returns a key that is equal for a leg and its mirror image, or `None` for any other transfer.
pub(super) fn compute_trade_key(leg: &QueuedTransfer) -> Option<Hash> {
    let (terms, transfer) = (leg.trade.as_deref()?, &leg.transfer);
    let paid = (leg.debtor, transfer.currency, transfer.amount);
    let received = (transfer.creditor, terms.receive_currency, terms.receive_amount);
    Some(Hash::digest_value(
        "meridel/trade-key/1",
        &(&terms.trade_id, paid.min(received), paid.max(received)),
    ))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SortedLeg {
    creditor: usize,
    /// Two integers compare faster than 32 bytes.
    trade_key: [u128; 2],
    /// In the debtor's list.
    index: usize,
}

/// Sorts the legs among `transfers`, which are one debtor's list.
pub(super) fn sort_legs(transfers: &[Waiting]) -> Vec<SortedLeg> {
    let build_leg = |(index, waiting): (usize, &Waiting)| {
        let Hash(bytes) = waiting.find_trade_key()?;
        let trade_key =
            [0, 16].map(|start| u128::from_le_bytes(std::array::from_fn(|offset| bytes[start + offset])));
        Some(SortedLeg { creditor: waiting.get_creditor(), trade_key, index })
    };
    let mut legs = Vec::from_iter(transfers.iter().enumerate().rev().map_while(build_leg));
    legs.sort_unstable();
    legs
}

#[derive(Clone, Copy)]
pub(super) struct Leg<'a> {
    pub debtor: usize,
    /// In the debtor's list.
    pub index: usize,
    pub waiting: &'a Waiting,
}

/// Returns the pairs in the ledger order of their later legs. Each leg has the oldest unpaired mirror image before it.
pub(super) fn list_pairs(queues: &Queues) -> Vec<[Leg<'_>; 2]> {
    let mut pairs = Vec::new();
    for (debtor, queue) in queues.list_queues() {
        for mut own in queue.get_sorted_legs().chunk_by(|left, right| left.creditor == right.creditor) {
            let creditor = own[0].creditor;
            let Some(other_queue) = queues.find_queue(creditor).filter(|_| debtor < creditor) else {
                continue;
            };
            let other = other_queue.get_sorted_legs();
            let mut other = &other[other.partition_point(|leg| leg.creditor < debtor)..];
            while let ([first, ..], [second, ..]) = (own, other)
                && second.creditor == debtor
            {
                let order = first.trade_key.cmp(&second.trade_key);
                if order == Ordering::Equal {
                    pairs.push([(debtor, queue, first.index), (creditor, other_queue, second.index)].map(
                        |(debtor, queue, index)| Leg {
                            debtor,
                            index,
                            waiting: &queue.get_transfers()[index],
                        },
                    ));
                }
                (own, other) = (&own[usize::from(order.is_le())..], &other[usize::from(order.is_ge())..]);
            }
        }
    }
    pairs.sort_by_cached_key(|[first, second]| {
        first.waiting.batch_position.max(second.waiting.batch_position)
    });
    pairs
}
