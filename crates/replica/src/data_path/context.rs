//! What the components of the data path read of the replica, and what they ask of it.

use std::sync::Arc;

use meridel_ledger::Unorderable;
use meridel_types::{BankId, Error, ErrorCode, Item, Membership};

use crate::{
    Channel, Message, RequestId,
    data_path::{outbox::EntryId, timing::Timing},
};

/// The replica's position at one moment.
#[derive(Clone, Debug)]
pub(crate) struct Context {
    pub timing: Timing,
    pub own_bank: BankId,
    /// Batches travel in lanes. Otherwise blocks carry them.
    pub has_lanes: bool,
    pub membership: Arc<Membership>,
    /// The members that have registered a node, which may be offline.
    pub node_count: usize,
    /// The voters, or the connected nodes if those are more. Both include this node.
    pub active_node_count: usize,
    pub leader: BankId,
    pub view_started_us: u64,
    pub has_timed_out: bool,
    pub committed_height: u64,
    pub is_halted: bool,
}

impl Context {
    pub fn is_leader(&self) -> bool {
        self.leader == self.own_bank
    }

    pub fn get_epoch(&self) -> u64 {
        self.membership.get_epoch()
    }

    pub fn find_voter(&self, bank: BankId) -> Option<usize> {
        self.membership.find_index(bank).map(usize::from)
    }

    pub fn get_bank(&self, voter: usize) -> BankId {
        self.membership.get_voter(voter as _).expect("the index comes from this membership").bank
    }

    pub fn has_leader_route(&self, peers: &impl PeerView) -> bool {
        self.is_leader() || peers.is_connected(self.leader)
    }
}

/// What this node has observed of the other members.
pub(crate) trait PeerView {
    fn get_other_voters(&self) -> &[BankId];

    fn is_connected(&self, bank: BankId) -> bool;

    /// Returns true if `bank` is at this node's site, or there is only one site.
    fn is_near(&self, bank: BankId) -> bool;

    fn is_wide_area(&self) -> bool;

    /// Returns true while a large message of `bank` is arriving.
    fn is_receiving_from(&self, bank: BankId) -> bool;

    /// Returns the lowest round trip to `bank`, or 0 if it has answered no ping yet.
    fn get_distance_us(&self, bank: BankId) -> u64;

    /// Returns the median round trip to the voters, with queueing.
    fn get_round_trip_us(&self) -> u64;
}

/// An effect of a component outside the data path. The replica performs a list of them in its order.
#[derive(Debug)]
pub(crate) enum Action {
    Send {
        recipients: Vec<BankId>,
        message: Message,
    },
    AddToCounter {
        name: &'static str,
        amount: u64,
    },
    /// Lets the request wait for the commit of `item`.
    AwaitCommit {
        id: RequestId,
        item: Item,
    },
    /// Answers the request with the receipt of the entry at `position`, which has decided `item`.
    SendReceipt {
        id: RequestId,
        item: Item,
        position: u64,
    },
    Refuse {
        id: RequestId,
        error: Error,
    },
    /// Answers the requests that wait for an entry which the outbox no longer holds.
    AnswerEntry {
        id: EntryId,
        reason: Unorderable,
    },
    /// Answers the requests that wait for a proof or a motion which this node no longer holds.
    AnswerItem {
        item: Item,
        reason: Unorderable,
    },
    /// Takes back the charge for `byte_count` bytes of a message from `bank`.
    RefundBytes {
        bank: BankId,
        channel: Channel,
        byte_count: usize,
    },
    /// Takes back the whole charge for a message with `byte_count` bytes. One that is not useful gets that only
    /// from the allowance for interrupted transfers.
    RefundMessage {
        bank: BankId,
        channel: Channel,
        byte_count: usize,
        is_useful: bool,
    },
    /// Drops the incomplete message of this bank.
    DiscardFragments(BankId),
    /// Asks a voter for a sample of the queueing delays.
    ProbeQueues,
    /// Dispatches the deferred messages again.
    RetryDeferred,
    /// Checks all waiting proofs and motions at the next poll.
    CheckGovernance,
}

impl Action {
    pub fn send_to(recipient: BankId, message: impl Into<Message>) -> Self {
        Self::Send { recipients: vec![recipient], message: message.into() }
    }

    pub fn count_event(name: &'static str) -> Self {
        Self::AddToCounter { name, amount: 1 }
    }

    pub fn count_refusal(error: &Error) -> Self {
        Self::AddToCounter { name: "overload_refusals", amount: (error.code == ErrorCode::Overloaded).into() }
    }

    /// Returns the answer to a request whose `item` cannot be ordered, or `None` if the request must keep waiting.
    pub fn answer_request(id: RequestId, item: Item, reason: Unorderable) -> Option<Self> {
        match reason {
            Unorderable::Invalid(error) => Some(Self::Refuse { id, error }),
            Unorderable::Waiting(wait) => Some(Self::Refuse { id, error: wait.to_error() }),
            Unorderable::Duplicate { position } => Some(Self::SendReceipt { id, item, position }),
            Unorderable::Deferred => None,
        }
    }
}
