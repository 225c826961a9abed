//! Flags, and the one kind of evidence that excludes a voter. See docs/membership.md.

use crate::{BankId, Hash, Membership, SecretKey, Signature, Statement, VoteSignature, VotingKey};

define_formats! {
    #[derive(Copy)]
    pub struct SignedStatement {
        pub statement: Statement,
        pub signature: VoteSignature,
    }

    /// Two statements that are claimed to conflict. It is proof only if [`Self::verify`] passes.
    pub struct EquivocationProof {
        pub offender: BankId,
        pub first: SignedStatement,
        pub second: SignedStatement,
    }

    /// An accusation. By itself it changes nothing.
    pub struct Accusation {
        pub accused: BankId,
        pub evidence: Option<[SignedStatement; 2]>,
    }

    /// An accusation signed with the accuser's transport key.
    pub struct Flag {
        pub accuser: BankId,
        pub accusation: Accusation,
        pub signature: Signature,
    }

    /// Why a flag leads to no exclusion.
    #[derive(Copy, std::hash::Hash, PartialOrd, Ord, thiserror::Error)]
    pub enum DismissalReason {
        #[error("the flag carries no evidence")]
        NoEvidence,
        #[error("a statement belongs to another chain")]
        WrongChain,
        #[error("both statements are the same one, as after a replay")]
        IdenticalStatement,
        #[error("the statements belong to different epochs")]
        DifferentEpoch,
        #[error("the statements belong to different views")]
        DifferentView,
        #[error("the statements belong to different heights")]
        DifferentHeight,
        #[error("the statements are of different kinds")]
        DifferentKind,
        #[error("the accused bank is not a voter")]
        NotAVoter,
        #[error("a statement is not signed with a voting key for which the accused bank answers")]
        InvalidSignature,
        #[error("the flag is not signed by its accuser")]
        InvalidAccuser,
        #[error("the accuser exceeded its flag rate")]
        RateLimited,
    }
}

impl EquivocationProof {
    /// Checks that the two statements conflict, without checking their signatures.
    pub fn check_conflict(&self, chain_id: Hash) -> Result<(), DismissalReason> {
        let (first, second) = (&self.first.statement, &self.second.statement);
        let failures = [
            (first.chain_id != chain_id || second.chain_id != chain_id, DismissalReason::WrongChain),
            (first.epoch != second.epoch, DismissalReason::DifferentEpoch),
            (first.view != second.view, DismissalReason::DifferentView),
            (first.height != second.height, DismissalReason::DifferentHeight),
            (first.kind != second.kind, DismissalReason::DifferentKind),
            (first.block_hash == second.block_hash, DismissalReason::IdenticalStatement),
        ];
        failures.into_iter().find(|(has_failed, _)| *has_failed).map_or(Ok(()), |(_, reason)| Err(reason))
    }

    /// Checks both signatures against a key that a quorum has certified.
    pub fn is_signed_with(&self, key: &VotingKey) -> bool {
        key.prepare().is_ok_and(|key| {
            [self.first, self.second]
                .iter()
                .all(|signed| key.verify(&signed.statement.compute_digest(), &signed.signature))
        })
    }

    /// Checks the conflict and both signatures, against the offender's key in `membership`.
    ///
    /// Rule: docs/membership.md#flags-and-proofs. Test: tests/properties/evidence.rs.
    pub fn verify(&self, membership: &Membership) -> Result<(), DismissalReason> {
        self.check_conflict(membership.get_chain_id())?;
        let index = membership.find_index(self.offender).ok_or(DismissalReason::NotAVoter)?;
        let is_signed = |signed: &SignedStatement| {
            membership.verify_signature(index, &signed.statement.compute_digest(), &signed.signature)
        };
        (is_signed(&self.first) && is_signed(&self.second))
            .then_some(())
            .ok_or(DismissalReason::InvalidSignature)
    }
}

impl Accusation {
    pub fn to_proof(&self) -> Result<EquivocationProof, DismissalReason> {
        let [first, second] = self.evidence.ok_or(DismissalReason::NoEvidence)?;
        Ok(EquivocationProof { offender: self.accused, first, second })
    }

    pub fn compute_digest(&self, chain_id: Hash, accuser: BankId) -> Hash {
        Hash::digest_value("meridel/flag/1", &(chain_id, accuser, self))
    }

    pub fn sign(self, chain_id: Hash, accuser: BankId, transport_key: &SecretKey) -> Flag {
        let signature = transport_key.sign(&self.compute_digest(chain_id, accuser));
        Flag { accuser, accusation: self, signature }
    }
}

impl From<&EquivocationProof> for Accusation {
    fn from(proof: &EquivocationProof) -> Self {
        Self { accused: proof.offender, evidence: Some([proof.first, proof.second]) }
    }
}
