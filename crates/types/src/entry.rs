//! The entries of the history, and the halt.

use std::fmt;

use crate::{
    BankId, BatchRecord, Date, EquivocationProof, Hash, IndexUpdates, Item, MAX_WAITING_COUNT,
    QueuedTransfer, SignedBatch, SignedMotion, Transfer, derive_index_updates, encode, merkle,
};

define_formats! {
    #[derive(Copy, std::hash::Hash)]
    pub enum Outcome {
        Settled,
        InsufficientFunds,
        /// The creditor is no member.
        UnknownCreditor,
        /// The ledger does not settle the currency.
        UnknownCurrency,
        /// The debtor or the creditor has no account in the currency.
        UnknownAccount,
        BalanceOverflow,
        /// Another transfer of the atomic batch failed, or one of a batch with `history_check` is a duplicate.
        AtomicBatchRejected,
        /// Another transfer of the debtor with this UETR has settled.
        DuplicateUetr,
        /// An earlier transfer of the atomic batch has this UETR. Neither settled.
        RepeatedUetr,
        /// The debtor has frozen its debits.
        DebtorFrozen,
        /// A quorum has suspended the debtor or the creditor.
        MemberSuspended,
        /// The only outcome that is not final. A later resolution ends the transfer.
        Queued,
        /// The transfer would wait, but the debtor's or the ledger's queue is full, or the amount is too large.
        QueueFull,
        /// Another transfer of the debtor with this UETR waits.
        WaitingUetr,
        /// The debtor has cancelled the waiting transfer.
        Cancelled,
        /// The transfer has waited past its batch's expiry, or through a reset of ledger time.
        Expired,
        /// The debtor's payment key was replaced while the transfer waited.
        KeyReplaced,
    }

    pub enum BatchResult {
        /// One outcome for each transfer.
        Executed(Vec<Outcome>),
        /// The debtor already used the `batch_id` for other content. Nothing settled.
        Conflict,
        /// Ordered after `expires_at_ms`. Nothing settled.
        Expired,
    }

    #[derive(Copy)]
    pub enum ExclusionCause {
        Proof,
        Motion,
    }

    /// An exclusion that would have left fewer than `required_count` voters.
    #[derive(Copy)]
    pub struct Refusal {
        pub bank: BankId,
        pub cause: ExclusionCause,
        pub position: u64,
        /// The number of voters before the exclusion.
        pub voter_count: u16,
        pub fault_bound: u16,
        pub required_count: u16,
    }

    /// The certified reason why no batch is ordered.
    pub struct Halt {
        pub refusals: Vec<Refusal>,
    }

    /// Why an approved motion had no effect.
    #[derive(Copy)]
    pub enum MotionRejection {
        UnknownBank,
        UnknownCurrency,
        NotAVoter,
        AlreadyAVoter,
        AlreadyAMember,
        AlreadyRefused,
        NoSuchRefusal,
        KeyAlreadyUsed,
        AliasAlreadyUsed,
        TooManyMembers,
        BalanceOutOfRange,
        /// The key that is declared stolen is not the bank's current one, or not one that it retired.
        NoSuchKey,
        /// Ledger time is not the `from_ms` of the reset, or has been reset from that time before.
        TimeMismatch,
    }

    /// The effect of a proof or a motion.
    pub enum Decision {
        /// `excluded` lose their vote at the boundary. It includes exclusions that were refused
        /// earlier and fit now.
        Applied { excluded: Vec<BankId> },
        Refused(Refusal),
        Rejected(MotionRejection),
    }

    pub enum EntryBody {
        Batch { batch: SignedBatch, result: BatchResult },
        Proof { proof: Box<EquivocationProof>, decision: Decision },
        Motion { motion: Box<SignedMotion>, decision: Decision },
        /// Ends waiting transfers. Execution appends it after the items of a block, so it has no item.
        Resolution {
            /// Ascending by `batch_position` and `transfer_index`.
            #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_WAITING_COUNT, _, _>")]
            #[serde(deserialize_with = "crate::bounded::parse_list::<MAX_WAITING_COUNT, _, _>")]
            transfers: Vec<QueuedTransfer>,
        },
    }

    /// One leaf of the history. Its index is its position.
    pub struct Entry {
        pub epoch: u64,
        pub time_ms: u64,
        pub body: EntryBody,
    }
}

/// A transfer's outcome in one entry, with the batch that holds the transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferRecord<'a> {
    pub debtor: BankId,
    pub batch_id: &'a str,
    pub date: Date,
    pub utc_offset_minutes: Option<i16>,
    pub batch_position: u64,
    /// Whether the batch has a message for this transfer's creditor.
    pub has_message: bool,
    pub transfer_index: usize,
    pub transfer: &'a Transfer,
    pub outcome: Outcome,
}

/// A record whose transfer has moved money.
pub type SettledTransfer<'a> = TransferRecord<'a>;

impl Outcome {
    pub fn is_final(self) -> bool {
        self != Self::Queued
    }

    pub fn is_settled(self) -> bool {
        self == Self::Settled
    }

    /// Returns true if the transfer has moved no money, and never will.
    pub fn is_rejected(self) -> bool {
        self.is_final() && !self.is_settled()
    }
}

impl Entry {
    /// Returns the outcomes of an executed batch.
    pub fn find_outcomes(&self) -> Option<&[Outcome]> {
        match &self.body {
            EntryBody::Batch { result: BatchResult::Executed(outcomes), .. } => Some(outcomes),
            _ => None,
        }
    }

    /// Returns the transfers of a resolution, and none for any other entry.
    pub fn get_resolved_transfers(&self) -> &[QueuedTransfer] {
        if let EntryBody::Resolution { transfers } = &self.body { transfers } else { &[] }
    }

    /// Returns the transfers to which this entry, which is at `position`, gives an outcome.
    #[inline]
    pub fn list_transfers(&self, position: u64) -> impl Iterator<Item = TransferRecord<'_>> {
        let executed =
            self.as_batch().zip(self.find_outcomes()).into_iter().flat_map(move |(batch, outcomes)| {
                std::iter::zip(&batch.transfers, outcomes).enumerate().map(
                    move |(transfer_index, (transfer, &outcome))| TransferRecord {
                        debtor: batch.debtor,
                        batch_id: &batch.batch_id,
                        date: batch.date,
                        utc_offset_minutes: batch.utc_offset_minutes,
                        batch_position: position,
                        has_message: batch.find_message(transfer.creditor).is_some(),
                        transfer_index,
                        transfer,
                        outcome,
                    },
                )
            });
        executed.chain(self.get_resolved_transfers().iter().map(QueuedTransfer::to_record))
    }

    /// Returns the transfers that this entry, which is at `position`, settles. Every reader that derives
    /// movements of money from the history uses this list.
    #[inline]
    pub fn list_settled_transfers(&self, position: u64) -> impl Iterator<Item = SettledTransfer<'_>> {
        self.list_transfers(position).filter(|record| record.outcome.is_settled())
    }

    pub fn count_settled_transfers(&self) -> usize {
        self.list_settled_transfers(0).count()
    }

    pub fn as_batch(&self) -> Option<&SignedBatch> {
        if let EntryBody::Batch { batch, .. } = &self.body { Some(batch) } else { None }
    }

    pub fn compute_leaf_hash(&self) -> Hash {
        merkle::hash_leaf(&encode(self))
    }

    /// Returns the item whose execution yields this entry. A resolution has none.
    pub fn to_item(&self) -> Option<Item> {
        match &self.body {
            EntryBody::Batch { batch, .. } => Some(Item::Batch(batch.clone())),
            EntryBody::Proof { proof, .. } => Some(Item::Proof(proof.clone())),
            EntryBody::Motion { motion, .. } => Some(Item::Motion(motion.clone())),
            EntryBody::Resolution { .. } => None,
        }
    }
}

impl Halt {
    /// What operators can do to end any halt.
    pub const NEXT_STEP: &str = "pass a motion that admits another voter, readmits the refused \
        member with a new key, or withdraws an exclusion that a motion asked for (meridel motion --help)";
}

impl fmt::Display for Halt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, refusal) in self.refusals.iter().enumerate() {
            let Refusal { bank, voter_count, fault_bound, required_count, .. } = refusal;
            write!(
                formatter,
                "{}the exclusion of {bank} was refused: it would have left {} of the {voter_count} voters at that time, \
                 and fault bound {fault_bound} requires {required_count}",
                if index == 0 { "" } else { "; " },
                voter_count.saturating_sub(1),
            )?;
        }
        Ok(())
    }
}

/// An entry with what execution derived from it, so that storage need not derive it again.
#[derive(Clone, Debug)]
pub struct ExecutedEntry {
    pub entry: Entry,
    pub encoded: Vec<u8>,
    pub leaf_hash: Hash,
    pub index_updates: IndexUpdates,
}

impl ExecutedEntry {
    /// `previous` is as for [`derive_index_updates`].
    pub fn new(entry: Entry, position: u64, previous: Option<BatchRecord>) -> Self {
        let encoded = encode(&entry);
        let index_updates = derive_index_updates(&entry, position, previous);
        Self { entry, leaf_hash: merkle::hash_leaf(&encoded), encoded, index_updates }
    }
}
