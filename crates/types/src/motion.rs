//! Decisions that a quorum of governance keys approves. See docs/membership.md.

use crate::{
    Addresses, BankId, Currency, DAY_MS, Hash, KeyRole, Member, Nonce, ProvenKey, ProvenVotingKey, PublicKey,
    SecretKey, Signature, VotingKey,
};

/// Version 2 has the fields of version 1, and cannot be ordered under rules version 1.
pub const MOTION_VERSION: u8 = 2;
pub const MAX_MOTION_VALIDITY_MS: u64 = 31 * DAY_MS;
/// Bounds the motions that one bank can add to the history without a quorum.
pub const MAX_DAILY_UNFREEZE_COUNT: u8 = 8;
pub const MAX_MOTION_NOTE_BYTES: usize = 500;

define_formats! {
    pub enum MotionAction {
        Exclude { bank: BankId },
        /// Withdraws a refused exclusion that a motion asked for.
        WithdrawExclusion { bank: BankId },
        /// Adds a bank without a vote, so that its node can catch up before it is admitted.
        Register { member: Box<Member> },
        /// Makes a new bank, or a registered observer with the same record, a voter.
        Admit { member: Box<Member> },
        /// Makes an excluded or refused member a voter under a new key.
        Readmit { bank: BankId, voting_key: ProvenVotingKey },
        ReplaceVotingKey { bank: BankId, voting_key: ProvenVotingKey },
        /// Replaces a key of any role except `Voting`.
        ReplaceKey { bank: BankId, role: KeyRole, key: ProvenKey },
        ChangeAddresses { bank: BankId, addresses: Addresses },
        /// Adds `amount` minor units, opening the account if needed. A negative amount withdraws.
        Fund { bank: BankId, currency: Currency, amount: i64 },
        /// Sets the credit limit, opening the account if needed.
        ChangeLimit { bank: BankId, currency: Currency, credit_limit: u64 },
        /// Starts the next version of the ledger's rules. See [`SignedMotion::build_upgrade`].
        UpgradeRules { version: u8 },
        /// Sets the allowance of `bank`, or without one that of every bank that has none of its own.
        ChangeAllowance { bank: Option<BankId>, daily_bytes: u64 },
        /// Voids all proofs under a voting key: a retired one, or with a `replacement` the current one.
        DeclareKeyStolen { bank: BankId, key: VotingKey, replacement: Option<Box<ProvenVotingKey>> },
        /// Turns ledger time back from `from_ms`, where wrong clocks have left it, to `to_ms`.
        ResetTime { from_ms: u64, to_ms: u64 },
        /// `ReplaceVotingKey`, which can be ordered only as the first change of a member in `epoch`. The
        /// submitter sets `epoch`, and neither the digest nor the approvals cover it.
        ReplaceVotingKeyInEpoch { bank: BankId, voting_key: ProvenVotingKey, epoch: u64 },
        /// Rejects the bank's debits. It needs only that bank's approval, with its governance or payment key.
        Freeze { bank: BankId },
        /// Ends the freeze whose entry is at `position`. It needs only that bank's approval, with its governance key.
        Unfreeze { bank: BankId, position: u64 },
        /// Rejects the member's debits and credits. The member keeps its vote.
        Suspend { bank: BankId },
        Reinstate { bank: BankId },
    }

    pub struct Motion {
        pub version: u8,
        pub chain_id: Hash,
        /// Distinguishes two motions with the same action.
        pub nonce: Nonce,
        pub expires_at_ms: u64,
        pub note: String,
        pub action: MotionAction,
    }

    /// A signature with a bank's governance key, or for its own freeze with its payment key.
    #[derive(Copy)]
    pub struct Approval {
        pub bank: BankId,
        pub signature: Signature,
    }

    pub struct SignedMotion {
        pub motion: Motion,
        /// Strictly ascending by bank. Only the valid approvals of voters in force count, or that of the
        /// motion's [sole approver](MotionAction::find_sole_approver).
        pub approvals: Vec<Approval>,
    }

    /// Clears the data loss marks of voters after more than f disks were lost at once.
    /// It is not ordered, because no quorum can vote until it takes effect.
    pub struct RecoveryOrder {
        pub chain_id: Hash,
        pub epoch: u64,
        /// Each voter with the id of its mark. A new loss gets a new id, so an order works once.
        pub marks: Vec<(BankId, Nonce)>,
    }

    pub struct SignedRecoveryOrder {
        pub order: RecoveryOrder,
        pub approvals: Vec<Approval>,
    }
}

impl Approval {
    pub fn new(bank: BankId, governance_key: &SecretKey, digest: &Hash) -> Self {
        Self { bank, signature: governance_key.sign(digest) }
    }
}

impl MotionAction {
    /// Returns the member whose approval the motion needs instead of a quorum's.
    pub fn find_sole_approver(&self) -> Option<BankId> {
        match self {
            Self::Freeze { bank } | Self::Unfreeze { bank, .. } => Some(*bank),
            _ => None,
        }
    }

    /// Returns the keys with which `member` can approve the motion.
    pub fn list_approval_keys(&self, member: &Member) -> impl Iterator<Item = PublicKey> + use<> {
        let payment_key = matches!(self, Self::Freeze { .. }).then_some(member.payment_key.key);
        std::iter::once(member.governance_key.key).chain(payment_key)
    }
}

impl Motion {
    pub fn compute_digest(&self) -> Hash {
        if let MotionAction::ReplaceVotingKeyInEpoch { bank, voting_key, .. } = &self.action {
            let action = MotionAction::ReplaceVotingKey { bank: *bank, voting_key: voting_key.clone() };
            return Self { action, ..self.clone() }.compute_digest();
        }
        Hash::digest_value("meridel/motion/1", self)
    }
}

impl SignedMotion {
    /// Limits the replacement of a voting key to `epoch`. Any other motion stays as it is.
    pub fn limit_to_epoch(mut self, epoch: u64) -> Self {
        if let MotionAction::ReplaceVotingKey { bank, voting_key } = self.motion.action {
            self.motion.action = MotionAction::ReplaceVotingKeyInEpoch { bank, voting_key, epoch };
        }
        self
    }

    /// Builds the only motion that needs no approval: a voter votes for it if its program has these rules.
    pub fn build_upgrade(chain_id: Hash, version: u8) -> Self {
        let motion = Motion {
            version: 1,
            chain_id,
            nonce: Nonce([0; 16]),
            expires_at_ms: 0,
            note: String::new(),
            action: MotionAction::UpgradeRules { version },
        };
        Self { motion, approvals: Vec::new() }
    }
}

impl RecoveryOrder {
    pub fn compute_digest(&self) -> Hash {
        Hash::digest_value("meridel/recovery-order/1", self)
    }

    /// Returns how many liars are tolerated while the cleared voters count as unnoticed old
    /// disks, or `None` if the order names more voters than n - 2f - 1.
    pub fn compute_tolerated_liars(&self, voter_count: usize, fault_bound: u16) -> Option<usize> {
        voter_count.checked_sub(2 * usize::from(fault_bound) + 1 + self.marks.len())
    }
}
