//! Which items can be ordered. A block that holds any other item is invalid.

use meridel_types::{
    Approval, BatchKey, BatchRecord, EquivocationProof, Error, ErrorCode, Hash, Item, KeyRole, MAX_AMOUNT,
    MAX_MEMBER_COUNT, MAX_MOTION_NOTE_BYTES, MAX_MOTION_VALIDITY_MS, MOTION_VERSION, MemberStatus, Motion,
    MotionAction, SignatureScheme, SignedBatch, SignedMotion,
};

use crate::Ledger;

/// The duplicate table as of the state that an item is checked against.
pub trait BatchIndex {
    type Error;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, Self::Error>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unorderable {
    /// The entry at `position` has already decided it.
    Duplicate {
        position: u64,
    },
    /// A batch must wait for the end of the halt, or for the next epoch.
    Deferred,
    Invalid(Error),
}

impl From<Error> for Unorderable {
    fn from(error: Error) -> Self {
        Self::Invalid(error)
    }
}

fn require(condition: bool, code: ErrorCode, build_message: impl FnOnce() -> String) -> Result<(), Error> {
    if condition { Ok(()) } else { Err(code.with(build_message())) }
}

/// Checks the limits and the proofs of possession, which depend on no ledger state.
pub fn validate_motion(motion: &Motion, scheme: SignatureScheme) -> Result<(), Error> {
    require(motion.version == MOTION_VERSION, ErrorCode::UnsupportedVersion, || {
        format!("motion version is {}, expected {MOTION_VERSION}", motion.version)
    })?;
    require(motion.note.len() <= MAX_MOTION_NOTE_BYTES, ErrorCode::InvalidMotion, || {
        format!("note exceeds {MAX_MOTION_NOTE_BYTES} bytes")
    })?;
    match &motion.action {
        MotionAction::Exclude { .. } | MotionAction::WithdrawExclusion { .. } => Ok(()),
        MotionAction::Register { member } | MotionAction::Admit { member } => member.verify(scheme),
        MotionAction::Readmit { bank, voting_key } | MotionAction::ReplaceVotingKey { bank, voting_key } => {
            voting_key.verify(*bank, scheme)
        }
        MotionAction::ReplaceKey { role: KeyRole::Voting, .. } => {
            Err(ErrorCode::InvalidMotion.with("a voting key is replaced by replace_voting_key"))
        }
        MotionAction::ReplaceKey { bank, role, key } => key.verify(*bank, *role),
        MotionAction::ChangeAddresses { addresses, .. } => addresses.validate(),
        MotionAction::Fund { amount, .. } => {
            require((1..=MAX_AMOUNT).contains(&amount.unsigned_abs()), ErrorCode::InvalidAmount, || {
                format!("amount is {amount}, expected a magnitude of 1 to {MAX_AMOUNT} minor units")
            })
        }
        MotionAction::ChangeLimit { credit_limit, .. } => {
            require(*credit_limit <= MAX_AMOUNT, ErrorCode::InvalidAmount, || {
                format!("credit_limit is {credit_limit}; the limit is {MAX_AMOUNT} minor units")
            })
        }
    }
}

/// What the duplicate table says about a batch that is not a retry.
pub(crate) struct NewBatch {
    /// The record of another batch with the same id, which makes this one a conflict.
    pub conflicting: Option<BatchRecord>,
}

impl Ledger {
    /// Checks whether `item` can be ordered at `time_ms`. The caller verifies a batch's signature,
    /// against [`Ledger::find_payment_key`], so that it can verify many at once.
    pub fn check_item<I: BatchIndex>(
        &self,
        item: &Item,
        time_ms: u64,
        index: &I,
    ) -> Result<Result<(), Unorderable>, I::Error> {
        Ok(match item {
            Item::Batch(batch) => self.check_batch(batch, time_ms, index)?.map(drop),
            Item::Proof(proof) => self.check_proof(proof),
            Item::Motion(signed) => self.check_motion(signed, time_ms),
        })
    }

    fn check_chain(&self, chain_id: Hash) -> Result<(), Error> {
        let expected = self.membership.get_chain_id();
        require(chain_id == expected, ErrorCode::WrongChain, || {
            format!("chain_id is {chain_id}, expected {expected}")
        })
    }

    /// Checks what neither time nor the duplicate table affects.
    pub fn validate_batch(&self, batch: &SignedBatch) -> Result<(), Error> {
        batch.validate()?;
        self.check_chain(batch.chain_id)?;
        require(self.registry.find_member_index(batch.debtor).is_some(), ErrorCode::UnknownDebtor, || {
            format!("debtor {} is not a member", batch.debtor)
        })
    }

    pub fn validate_uetr_check(&self, batch: &SignedBatch) -> Result<(), Error> {
        batch.uetr_check.map_or(Ok(()), |check| self.journals.validate_check(batch.debtor, check))
    }

    /// Exactly once. Rule: docs/architecture.md#the-ledger. Test: tests/batches.rs.
    pub(crate) fn check_batch<I: BatchIndex>(
        &self,
        batch: &SignedBatch,
        time_ms: u64,
        index: &I,
    ) -> Result<Result<NewBatch, Unorderable>, I::Error> {
        if let Err(error) = self.validate_batch(batch) {
            return Ok(Err(error.into()));
        }
        let find_live_record =
            |key| Ok(index.find_batch_record(&key)?.filter(|record| record.is_live(time_ms)));
        let content_key = BatchKey::from_content(batch);
        let id_record = find_live_record(batch.get_id_key())?;
        let original = match id_record {
            Some(record) if record.content_key != content_key => find_live_record(content_key)?,
            _ => id_record,
        };
        Ok(if let Some(BatchRecord { position, .. }) = original {
            Err(Unorderable::Duplicate { position })
        } else if !batch.get_window_ms().contains(&time_ms) {
            let message =
                format!("date {} is more than 1 day ahead of ledger time or 5 days behind it", batch.date);
            Err(ErrorCode::OutsideDateWindow.with(message).into())
        } else if let Err(error) = self.validate_uetr_check(batch) {
            Err(error.into())
        } else if self.is_halted() || self.is_closing() {
            Err(Unorderable::Deferred)
        } else {
            Ok(NewBatch { conflicting: id_record })
        })
    }

    pub(crate) fn check_proof(&self, proof: &EquivocationProof) -> Result<(), Unorderable> {
        let convert_reason = |reason| ErrorCode::InvalidEvidence.with(format!("{reason}"));
        proof.check_conflict(self.membership.get_chain_id()).map_err(convert_reason)?;
        let record = self.find_member(proof.offender);
        if let Some(MemberStatus::Excluded { position }) = record.map(|record| record.status) {
            return Err(Unorderable::Duplicate { position });
        }
        if let Some(refusal) = self.registry.governance.find_refusal(proof.offender) {
            return Err(Unorderable::Duplicate { position: refusal.position });
        }
        proof.verify(&self.membership).map_err(convert_reason)?;
        // An earlier motion of the closing block may have replaced the key that is in force.
        let key = record.map(|record| record.member.voting_key.key);
        let is_current = self.membership.get_voters().any(|voter| Some(voter.key) == key);
        Ok(require(is_current, ErrorCode::InvalidEvidence, || "the voting key has been replaced".into())?)
    }

    pub(crate) fn check_motion(&self, signed: &SignedMotion, time_ms: u64) -> Result<(), Unorderable> {
        let motion = &signed.motion;
        self.check_chain(motion.chain_id)?;
        let digest = motion.compute_digest();
        if let Some(executed) = self.registry.governance.executed_motions.get(&digest) {
            return Err(Unorderable::Duplicate { position: executed.position });
        }
        let expires_at_ms = motion.expires_at_ms;
        require(time_ms <= expires_at_ms, ErrorCode::MotionExpired, || {
            format!("expires_at_ms is {expires_at_ms}, and ledger time is {time_ms}")
        })?;
        require(expires_at_ms - time_ms <= MAX_MOTION_VALIDITY_MS, ErrorCode::InvalidMotion, || {
            format!("expires_at_ms is more than {MAX_MOTION_VALIDITY_MS} ms after ledger time")
        })?;
        self.verify_approvals(&digest, &signed.approvals)?;
        Ok(validate_motion(motion, self.genesis.signature_scheme)?)
    }

    /// Requires valid approvals from a quorum of the voters in force, and ignores all others.
    pub fn verify_approvals(&self, digest: &Hash, approvals: &[Approval]) -> Result<(), Error> {
        let is_canonical = approvals.len() <= MAX_MEMBER_COUNT
            && approvals.is_sorted_by(|left, right| left.bank < right.bank);
        require(is_canonical, ErrorCode::InvalidMotion, || {
            format!("approvals must be strictly ascending by bank, and at most {MAX_MEMBER_COUNT}")
        })?;
        let is_valid = |approval: &&Approval| {
            self.membership.find_index(approval.bank).is_some()
                && self.find_member(approval.bank).is_some_and(|record| {
                    record.member.governance_key.key.verify(digest, &approval.signature)
                })
        };
        let (quorum, epoch) = (self.membership.get_quorum(), self.membership.get_epoch());
        let valid_count = approvals.iter().filter(is_valid).take(quorum).count();
        require(valid_count == quorum, ErrorCode::InsufficientApprovals, || {
            format!("{valid_count} voters have approved; the quorum of epoch {epoch} is {quorum}")
        })
    }
}
