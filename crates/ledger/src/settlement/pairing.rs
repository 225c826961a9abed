//! Matches the legs of trades. The matching depends on no balance.

use foldhash::HashMap;
use meridel_types::{Hash, QueuedTransfer};

use super::{Queues, bank_queue::Waiting};

#[derive(Clone, Copy, Debug)]
pub(super) struct TradeKeys {
    /// Equal for a leg and its mirror image.
    trade: Hash,
    /// Tells the two apart.
    is_lesser_bank: bool,
}

impl TradeKeys {
    pub fn from_leg(leg: &QueuedTransfer) -> Option<Self> {
        let (terms, transfer) = (leg.trade.as_deref()?, &leg.transfer);
        let paid = (leg.debtor, transfer.currency, transfer.amount);
        let received = (transfer.creditor, terms.receive_currency, terms.receive_amount);
        let sides = (&terms.trade_id, paid.min(received), paid.max(received));
        Some(Self {
            trade: Hash::digest_value("meridel/trade-key/1", &sides),
            is_lesser_bank: paid < received,
        })
    }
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
    let mut legs = Vec::new();
    for (debtor, queue) in queues.list_queues() {
        let transfers = queue.get_transfers().iter().enumerate().skip(queue.find_legs_start());
        legs.extend(transfers.map(|(index, waiting)| Leg { debtor, index, waiting }));
    }
    // One side of a trade is in one debtor's list, and so in ledger order. The nth legs of the two sides are a pair.
    let mut counts = HashMap::<(&Hash, bool), u32>::with_capacity_and_hasher(legs.len(), Default::default());
    let mut unpaired = HashMap::<(&Hash, u32), Leg>::with_capacity_and_hasher(legs.len(), Default::default());
    let mut pairs = Vec::new();
    for leg in legs {
        let keys = leg.waiting.find_trade_keys().expect("the list ends with its legs");
        let count = counts.entry((&keys.trade, keys.is_lesser_bank)).or_default();
        *count += 1;
        pairs.extend(unpaired.insert((&keys.trade, *count), leg).map(|other| [other, leg]));
    }
    pairs.sort_by_cached_key(|[first, second]| {
        first.waiting.batch_position.max(second.waiting.batch_position)
    });
    pairs
}
