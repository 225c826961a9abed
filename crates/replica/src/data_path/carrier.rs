//! The verified batches that wait for this node's lane or, without lanes, for its next block.
//!
//! Senders take turns. Each is granted only its share of the send window, so a backlog stays at its origin.
//! A lane sends each byte to every voter, so a sender must also earn what it may have uncommitted here.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use meridel_ledger::{Unorderable, Wait};
use meridel_types::{BankId, ErrorCode, Hash, Item, SignedBatch};

use crate::{
    SizeClass,
    data_path::{fair_queue::FairQueue, lanes::Lanes, leader_budgets::MAX_WINDOW_BYTES},
};

/// Two ordinary batches. An idle sender gets no more, because all of them may start at once.
pub(crate) const MIN_SHARE_BYTES: u64 = 1_100;
/// Large batches take the other connection, so a status does not show that they have arrived. With any grant, a
/// sender may therefore have this much of them open at a carrier, and one batch more.
pub(crate) const MAX_OPEN_LARGE_BYTES: u64 = 64 << 10;
/// A sender shares the window for this long after its last handoff.
const ACTIVE_US: u64 = 200_000;
/// The own bank gets this many turns for each of another voter's.
const OWN_WEIGHT: u64 = 3;
/// Without lanes, what the senders of one role may have waiting at the leader, in equal shares.
const MAX_LEADER_BYTES: usize = 64 << 20;
/// Each byte that commits raises its sender's allowance by one, and each byte of junk lowers it by `JUNK_COST`.
const INITIAL_ALLOWANCE_BYTES: i64 = 6 << 10;
const MAX_ALLOWANCE_BYTES: i64 = 512 << 10;
const JUNK_COST: i64 = 4;
/// A lower allowance returns to the initial one at this rate, within about two minutes.
const RECOVERY_BYTES_PER_MS: i64 = 2;
const MIN_ALLOWANCE_BYTES: i64 = -(256 << 10);
/// A skipped copy of a committed batch also takes back the gain of that commit.
const COPY_COST: i64 = JUNK_COST + 1;
/// By class, the copies that all carriers together forgive a sender. A client's retry through another node makes them.
const COPY_BYTES_PER_MS: [i64; 2] = [128, 512];
/// The pause that ends a suspension. A correct sender keeps to a grant of 0 for as long.
const SUSPENSION_US: u64 = 200_000;
/// A handoff is remembered this long after it has arrived or been parked. If it is parked then, it is junk.
const MAX_CARRIED_US: u64 = 3_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Open,
    /// A block has skipped it for lack of its predecessor.
    Parked,
    /// Perhaps from another lane, in which case a block will skip the copy here.
    Committed,
}

#[derive(Clone, Copy, Debug)]
struct Carried {
    sender: BankId,
    class: SizeClass,
    byte_count: u64,
    state: State,
    expiry_us: u64,
}

#[derive(Clone, Copy, Debug)]
struct Account {
    allowance_bytes: i64,
    updated_us: u64,
    /// Both by class. The debt is deducted from the allowance.
    open_bytes: [u64; 2],
    copy_debt_bytes: [i64; 2],
    /// By class. Until then the sender has no capacity.
    suspended_until_us: [u64; 2],
}

impl Default for Account {
    fn default() -> Self {
        Self {
            allowance_bytes: INITIAL_ALLOWANCE_BYTES,
            updated_us: 0,
            open_bytes: [0; 2],
            copy_debt_bytes: [0; 2],
            suspended_until_us: [0; 2],
        }
    }
}

impl Account {
    fn advance_time(&mut self, carrier_count: usize, now_us: u64) {
        let elapsed_ms = (now_us / 1000 - std::mem::replace(&mut self.updated_us, now_us) / 1000) as i64;
        let recovered_bytes = self.allowance_bytes + elapsed_ms * RECOVERY_BYTES_PER_MS;
        self.allowance_bytes = self.allowance_bytes.max(INITIAL_ALLOWANCE_BYTES.min(recovered_bytes));
        for (debt_bytes, bytes_per_ms) in std::iter::zip(&mut self.copy_debt_bytes, COPY_BYTES_PER_MS) {
            let forgiven_bytes = elapsed_ms * bytes_per_ms * JUNK_COST / carrier_count.max(1) as i64;
            *debt_bytes = (*debt_bytes - forgiven_bytes).max(0);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SenderRole {
    Own,
    Voter,
    /// Any number of them may be hostile, so together they have one voter's share.
    Observer,
}

/// Why a block has skipped a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SkipCause {
    MissingPredecessor,
    /// Batches that were in flight with it have used up the debtor's daily or per-minute bytes. Carriers then take
    /// none of that debtor's until their own clocks reach the next minute or day.
    DebtorAllowance,
    Other,
}

impl From<&Unorderable> for SkipCause {
    fn from(reason: &Unorderable) -> Self {
        match reason {
            Unorderable::Waiting(Wait::Predecessor(_)) => Self::MissingPredecessor,
            Unorderable::Invalid(error) if error.code == ErrorCode::AllowanceExceeded => {
                Self::DebtorAllowance
            }
            _ => Self::Other,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Carrier {
    queues: [FairQueue<BankId, SignedBatch>; 2],
    /// When each active sender last handed off a batch.
    senders: BTreeMap<BankId, (SenderRole, u64)>,
    /// The recent handoffs by content hash, and their expiry times.
    carried: HashMap<Hash, Carried>,
    expiries: VecDeque<(u64, Hash)>,
    accounts: BTreeMap<BankId, Account>,
    voter_count: usize,
    /// For a sender that has at least the initial allowance.
    min_allowance_bytes: i64,
}

impl Carrier {
    pub fn set_voter_count(&mut self, voter_count: usize) {
        self.voter_count = voter_count;
    }

    pub fn set_min_allowance_bytes(&mut self, byte_count: u64) {
        self.min_allowance_bytes = byte_count as i64;
    }

    pub fn get_batch_count(&self) -> usize {
        self.queues.iter().map(FairQueue::get_element_count).sum()
    }

    pub fn get_byte_count(&self) -> usize {
        self.queues.iter().map(FairQueue::get_byte_count).sum()
    }

    pub fn has_batches(&self, class: SizeClass) -> bool {
        !self.queues[class as usize].is_empty()
    }

    pub fn drop_expired_records(&mut self, now_us: u64) {
        self.senders.retain(|_, (_, time_us)| now_us < *time_us + ACTIVE_US);
        while let Some((expiry_us, hash)) = self.expiries.pop_front_if(|(expiry_us, _)| now_us >= *expiry_us)
        {
            if let Some(carried) = self.carried.get(&hash).filter(|carried| carried.expiry_us == expiry_us) {
                self.set_state(
                    hash,
                    None,
                    if carried.state == State::Parked { -JUNK_COST } else { 0 },
                    now_us,
                );
            }
        }
    }

    /// Changes the sender's allowance by `gain_per_byte`. `None` forgets the handoff.
    fn set_state(&mut self, content_hash: Hash, state: Option<State>, gain_per_byte: i64, now_us: u64) {
        let Some(carried) = self.carried.remove(&content_hash) else { return };
        let account = self.accounts.entry(carried.sender).or_default();
        account.advance_time(self.voter_count, now_us);
        let gain_bytes = gain_per_byte * carried.byte_count as i64;
        let repaid_bytes = gain_bytes.clamp(0, account.copy_debt_bytes[carried.class as usize]);
        account.copy_debt_bytes[carried.class as usize] -= repaid_bytes;
        account.allowance_bytes = (account.allowance_bytes + gain_bytes - repaid_bytes)
            .clamp(MIN_ALLOWANCE_BYTES, MAX_ALLOWANCE_BYTES);
        if carried.state != State::Committed {
            account.open_bytes[carried.class as usize] -= carried.byte_count;
        }
        if let Some(state) = state {
            self.insert_carried(content_hash, Carried { state, ..carried }, now_us);
        }
    }

    fn insert_carried(&mut self, content_hash: Hash, mut carried: Carried, now_us: u64) {
        if carried.state != State::Committed {
            self.accounts.entry(carried.sender).or_default().open_bytes[carried.class as usize] +=
                carried.byte_count;
            carried.expiry_us = now_us + MAX_CARRIED_US;
            self.expiries.push_back((carried.expiry_us, content_hash));
        }
        self.carried.insert(content_hash, carried);
    }

    fn find_state(&self, content_hash: Hash) -> Option<State> {
        self.carried.get(&content_hash).map(|carried| carried.state)
    }

    /// Runs for a batch of the own lane that a committed block has skipped.
    pub fn record_skip(&mut self, content_hash: Hash, cause: SkipCause, now_us: u64) {
        match self.carried.get(&content_hash) {
            Some(&Carried { state: State::Committed, sender, class, byte_count, .. }) => {
                self.set_state(content_hash, None, 0, now_us);
                self.accounts.entry(sender).or_default().copy_debt_bytes[class as usize] +=
                    COPY_COST * byte_count as i64;
            }
            _ => match cause {
                SkipCause::MissingPredecessor => self.set_state(content_hash, Some(State::Parked), 0, now_us),
                SkipCause::DebtorAllowance => self.set_state(content_hash, None, 0, now_us),
                SkipCause::Other => self.set_state(content_hash, None, -JUNK_COST, now_us),
            },
        }
    }

    pub fn record_commit(&mut self, content_hash: Hash, now_us: u64) {
        if self.find_state(content_hash).is_some() {
            self.set_state(content_hash, Some(State::Committed), 1, now_us);
        }
    }

    /// Runs for a handoff without capacity. A sender that ignores its grants gets none until it pauses, and loses what
    /// it has earned. One without an allowance may have assumed the least grant, as all do without a recent status.
    pub fn record_excess(&mut self, sender: BankId, class: SizeClass, now_us: u64) {
        let (limit_bytes, _) = self.measure_account(sender, class, now_us);
        let Some(account) = self.accounts.get_mut(&sender) else { return };
        if limit_bytes > 0 || now_us < account.suspended_until_us[class as usize] {
            account.suspended_until_us[class as usize] = now_us + SUSPENSION_US;
            account.allowance_bytes = account.allowance_bytes.min(INITIAL_ALLOWANCE_BYTES);
        }
    }

    /// Returns what `sender` may have open, and what it has.
    fn measure_account(&self, sender: BankId, class: SizeClass, now_us: u64) -> (u64, u64) {
        let mut account = self.accounts.get(&sender).copied().unwrap_or_default();
        account.advance_time(self.voter_count, now_us);
        if now_us < account.suspended_until_us[class as usize] {
            account.allowance_bytes = 0;
        } else if account.allowance_bytes >= INITIAL_ALLOWANCE_BYTES {
            account.allowance_bytes = account.allowance_bytes.max(self.min_allowance_bytes);
        }
        let limit_bytes = (account.allowance_bytes - account.copy_debt_bytes[class as usize]).max(0);
        (limit_bytes as u64, account.open_bytes[class as usize])
    }

    /// Returns what `sender` may hand off now, if the lane takes `window_bytes` in a round trip.
    pub fn compute_grant_bytes(
        &self,
        sender: BankId,
        class: SizeClass,
        window_bytes: u64,
        now_us: u64,
    ) -> u64 {
        let (role, share_bytes) = match self.senders.get(&sender) {
            Some(&(role, _)) => (Some(role), (window_bytes / self.senders.len() as u64).max(1)),
            None => (None, MIN_SHARE_BYTES),
        };
        let grant_bytes =
            share_bytes.saturating_sub(self.queues[class as usize].get_flow_bytes(sender) as u64);
        let (limit_bytes, open_bytes) = self.measure_account(sender, class, now_us);
        match role {
            Some(SenderRole::Own) => grant_bytes,
            _ => grant_bytes.min(limit_bytes.saturating_sub(open_bytes)),
        }
    }

    /// A sender that keeps to its grants always has capacity. The allowance may be exceeded by one batch.
    pub fn has_capacity(&self, sender: BankId, class: SizeClass, now_us: u64) -> bool {
        let (mut limit_bytes, open_bytes) = self.measure_account(sender, class, now_us);
        if class == SizeClass::Large && limit_bytes > 0 {
            // The sender may learn of a commit before this node.
            limit_bytes = limit_bytes.max(2 * MAX_OPEN_LARGE_BYTES);
        }
        // A handoff may outlast its record in the queue.
        open_bytes < limit_bytes
            && self.queues[class as usize].get_flow_bytes(sender)
                < MAX_ALLOWANCE_BYTES.max(self.min_allowance_bytes) as usize
    }

    /// The limit of an epoch without lanes, where senders have no grants. A sender keeps to its window, so that
    /// is its limit until the queue is half full. From then on it has one of `sender_count` shares.
    pub fn has_leader_capacity(&self, sender: BankId, class: SizeClass, sender_count: usize) -> bool {
        let queue = &self.queues[class as usize];
        let window_bytes =
            if queue.get_byte_count() < MAX_LEADER_BYTES / 2 { MAX_WINDOW_BYTES as usize } else { 0 };
        queue.get_flow_bytes(sender) < window_bytes.max(MAX_LEADER_BYTES / sender_count)
            && (class == SizeClass::Small || queue.get_byte_count() < MAX_LEADER_BYTES)
    }

    pub fn push_batch(&mut self, sender: BankId, role: SenderRole, batch: SignedBatch, now_us: u64) {
        self.senders.insert(sender, (role, now_us));
        let cost_per_byte = match role {
            SenderRole::Own => 1,
            SenderRole::Voter => OWN_WEIGHT,
            SenderRole::Observer => {
                OWN_WEIGHT * self.senders.values().filter(|(other, _)| *other == role).count() as u64
            }
        };
        let (class, byte_count) = (SizeClass::from_batch(&batch), batch.get_encoded_length());
        self.queues[class as usize].push_back(sender, batch, byte_count, cost_per_byte);
    }

    /// Queues a batch for the own lane, unless that already has a copy which may commit.
    pub fn accept_handoff(&mut self, sender: BankId, role: SenderRole, batch: SignedBatch, now_us: u64) {
        let (hash, class) = (batch.get_content_hash(), SizeClass::from_batch(&batch));
        if self.find_state(hash).is_none_or(|state| state == State::Parked) {
            self.set_state(hash, None, -1, now_us);
            let byte_count = batch.get_encoded_length() as u64;
            self.insert_carried(
                hash,
                Carried { sender, class, byte_count, state: State::Open, expiry_us: 0 },
                now_us,
            );
            self.push_batch(sender, role, batch, now_us);
        }
    }

    pub fn pop_batch(&mut self, class: SizeClass) -> Option<SignedBatch> {
        self.queues[class as usize].pop_next()
    }

    /// Takes batches up to `max_bytes` for a block without lanes. The two classes go first in alternate `turn`s.
    /// Origins repeat what the previous leader has ordered, so a duplicate is dropped and uses no budget.
    pub fn take_block_items<E>(
        &mut self,
        turn: u64,
        max_bytes: usize,
        is_duplicate: impl Fn(&Item) -> Result<bool, E>,
    ) -> Result<Vec<Item>, E> {
        let (mut classes, mut items, mut byte_count) = (SizeClass::ALL, Vec::new(), 0);
        classes.rotate_left(turn as usize % 2);
        for class in classes {
            while byte_count < max_bytes
                && let Some(batch) = self.pop_batch(class)
            {
                let (batch_bytes, item) = (batch.get_encoded_length(), Item::Batch(batch));
                if !is_duplicate(&item)? {
                    byte_count += batch_bytes;
                    items.push(item);
                }
            }
        }
        Ok(items)
    }

    /// Moves batches to the own lane of `class`, as far as its window and `credit_bytes` allow.
    pub fn fill_lane(&mut self, lanes: &mut Lanes, class: SizeClass, credit_bytes: u64, now_us: u64) {
        while lanes.has_capacity(class, credit_bytes)
            && let Some(batch) = self.pop_batch(class)
        {
            lanes.append_batch(batch, now_us);
        }
    }
}
