//! The waiting transfers of one debtor, in the order of a read.

use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use meridel_types::{Currency, Hash, Outcome, Priority, QueuedTransfer, Uetr, compute_queue_hash};

use super::pairing::{SortedLeg, compute_trade_key, sort_legs};

/// The sort key of a debtor's list. Transfers with one key are in ledger order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Section {
    Account { currency: Currency, is_normal: bool },
    Legs,
}

impl Section {
    fn from_account(currency: Currency, priority: Priority) -> Self {
        Self::Account { currency, is_normal: priority == Priority::Normal }
    }

    fn find_currency(self) -> Option<Currency> {
        if let Self::Account { currency, .. } = self { Some(currency) } else { None }
    }
}

/// What blocks share of a waiting transfer.
#[derive(Clone, Debug)]
struct Record {
    queued: QueuedTransfer,
    hash: Hash,
    trade_key: Option<Hash>,
}

/// A waiting transfer. It repeats the fields that each resolution reads, so that a scan follows no pointer.
#[derive(Clone, Debug)]
pub(super) struct Waiting {
    pub amount: i64,
    pub expires_at_ms: u64,
    pub batch_position: u64,
    pub currency: Currency,
    pub mark: Option<Outcome>,
    creditor: u32,
    section: Section,
    record: Arc<Record>,
}

impl Waiting {
    /// `creditor` is a member index, and the amount is at most `MAX_WAITING_AMOUNT`.
    pub fn new(queued: QueuedTransfer, creditor: usize) -> Self {
        let (currency, trade_key) = (queued.transfer.currency, compute_trade_key(&queued));
        Self {
            amount: queued.transfer.amount as i64,
            expires_at_ms: queued.expires_at_ms,
            batch_position: queued.batch_position,
            currency,
            mark: Some(queued.outcome).filter(|outcome| outcome.is_final()),
            creditor: creditor as u32,
            section: trade_key.map_or(Section::from_account(currency, queued.priority), |_| Section::Legs),
            record: Arc::new(Record { hash: queued.compute_hash(), queued, trade_key }),
        }
    }

    pub fn get_creditor(&self) -> usize {
        self.creditor as usize
    }

    pub fn get_transfer(&self) -> &QueuedTransfer {
        &self.record.queued
    }

    pub fn find_trade_key(&self) -> Option<Hash> {
        self.record.trade_key
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct BankQueue {
    transfers: Vec<Waiting>,
    uetrs: HashSet<Uetr>,
    sorted_legs: OnceLock<Arc<[SortedLeg]>>,
}

impl BankQueue {
    pub fn get_transfers(&self) -> &[Waiting] {
        &self.transfers
    }

    pub fn has_uetr(&self, uetr: Uetr) -> bool {
        self.uetrs.contains(&uetr)
    }

    pub fn get_sorted_legs(&self) -> &[SortedLeg] {
        self.sorted_legs.get_or_init(|| sort_legs(&self.transfers).into())
    }

    /// Returns the queue of each account that has one, with its start index in the list.
    pub fn list_account_queues(&self) -> impl Iterator<Item = (usize, &[Waiting])> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let (start, rest) = (end, &self.transfers[end..]);
            let currency = rest.first()?.section.find_currency()?;
            end += rest.partition_point(|waiting| waiting.section.find_currency() == Some(currency));
            Some((start, &self.transfers[start..end]))
        })
    }

    fn find_section_end(&self, section: Section) -> usize {
        self.transfers.partition_point(|waiting| waiting.section <= section)
    }

    /// Returns true if a new transfer would stand behind a waiting one.
    pub fn has_transfer_ahead(&self, currency: Currency, priority: Priority) -> bool {
        let ahead = &self.transfers[..self.find_section_end(Section::from_account(currency, priority))];
        ahead.last().is_some_and(|last| last.currency == currency)
    }

    /// `waiting` must be later in the ledger than each transfer of its section.
    pub fn insert_transfer(&mut self, waiting: Waiting) {
        self.sorted_legs.take();
        self.uetrs.extend(waiting.get_transfer().transfer.uetr);
        self.transfers.insert(self.find_section_end(waiting.section), waiting);
    }

    pub fn mark_transfer(&mut self, index: usize, outcome: Outcome) {
        let waiting = &mut self.transfers[index];
        let record = Arc::make_mut(&mut waiting.record);
        (waiting.mark, record.queued.outcome) = (Some(outcome), outcome);
        record.hash = record.queued.compute_hash();
    }

    /// Moves transfers to `ended`. `endings` has their ascending indexes and their outcomes.
    pub fn end_transfers(&mut self, endings: &[(usize, Outcome)], ended: &mut Vec<QueuedTransfer>) {
        self.sorted_legs.take();
        let (mut endings, mut indexes) = (endings.iter().peekable(), 0..);
        self.transfers.retain(|waiting| {
            let index = indexes.next();
            let Some(&(_, outcome)) = endings.next_if(|(ended_index, _)| Some(*ended_index) == index) else {
                return true;
            };
            let queued = waiting.get_transfer();
            queued.transfer.uetr.inspect(|uetr| _ = self.uetrs.remove(uetr));
            ended.push(QueuedTransfer { outcome, ..queued.clone() });
            false
        });
    }

    pub fn compute_hash(&self) -> Option<Hash> {
        compute_queue_hash(self.transfers.iter().map(|waiting| waiting.record.hash))
    }
}
