//! The entries of the history, and the halt.

use std::fmt;

use crate::{
    BankId, BatchRecord, Date, EquivocationProof, Hash, IndexUpdates, Item, SignedBatch, SignedMotion,
    Transfer, derive_index_updates, encode, merkle,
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
    }

    /// One leaf of the history. Its index is its position.
    pub struct Entry {
        pub epoch: u64,
        pub time_ms: u64,
        pub body: EntryBody,
    }
}

/// A transfer that has moved money, with the batch that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SettledTransfer<'a> {
    pub debtor: BankId,
    pub batch_id: &'a str,
    pub date: Date,
    pub utc_offset_minutes: Option<i16>,
    pub batch_position: u64,
    /// Whether the batch has a message for this transfer's creditor.
    pub has_message: bool,
    pub transfer_index: usize,
    pub transfer: &'a Transfer,
}

impl Entry {
    /// Returns the transfers that this entry, which is at `position`, settles. Every reader that derives
    /// movements of money from the history uses this list.
    pub fn list_settled_transfers(&self, position: u64) -> impl Iterator<Item = SettledTransfer<'_>> {
        let executed = match &self.body {
            EntryBody::Batch { batch, result: BatchResult::Executed(outcomes) } => Some((batch, outcomes)),
            EntryBody::Batch { .. } | EntryBody::Proof { .. } | EntryBody::Motion { .. } => None,
        };
        executed.into_iter().flat_map(move |(batch, outcomes)| {
            let transfers = std::iter::zip(&batch.transfers, outcomes).enumerate();
            transfers.filter(|(_, (_, outcome))| **outcome == Outcome::Settled).map(
                move |(transfer_index, (transfer, _))| SettledTransfer {
                    debtor: batch.debtor,
                    batch_id: &batch.batch_id,
                    date: batch.date,
                    utc_offset_minutes: batch.utc_offset_minutes,
                    batch_position: position,
                    has_message: batch.find_message(transfer.creditor).is_some(),
                    transfer_index,
                    transfer,
                },
            )
        })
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

    /// Returns the item whose execution yields this entry.
    pub fn to_item(&self) -> Item {
        match &self.body {
            EntryBody::Batch { batch, .. } => Item::Batch(batch.clone()),
            EntryBody::Proof { proof, .. } => Item::Proof(proof.clone()),
            EntryBody::Motion { motion, .. } => Item::Motion(motion.clone()),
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
