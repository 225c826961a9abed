//! Quorum certificates on blocks and on timeouts.

use std::sync::Arc;

use crate::{
    AggregateSignature, Error, Hash, Header, MAX_VOTER_COUNT, Membership, Rank, StatementKind, VoterIndex,
    multisignature::{MultiSignatureCheck, verify_multisignatures},
};

/// A set of voter indexes: a bitmap in the binary form, an ascending list in JSON.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, serde::Serialize, serde::Deserialize,
)]
#[serde(try_from = "Vec<VoterIndex>", into = "Vec<VoterIndex>")]
pub struct SignerSet(Vec<u8>);

impl SignerSet {
    /// Returns false if `index` was already in the set.
    pub fn insert(&mut self, index: VoterIndex) -> bool {
        let is_new = !self.contains(index);
        let byte_index = usize::from(index / 8);
        self.0.resize(self.0.len().max(byte_index + 1), 0);
        self.0[byte_index] |= 1 << (index % 8);
        is_new
    }

    pub fn contains(&self, index: VoterIndex) -> bool {
        self.0.get(usize::from(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = VoterIndex> {
        (0..8 * self.0.len()).map(|index| index as VoterIndex).filter(|&index| self.contains(index))
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

impl FromIterator<VoterIndex> for SignerSet {
    fn from_iter<I: IntoIterator<Item = VoterIndex>>(indexes: I) -> Self {
        let mut set = Self::default();
        for index in indexes {
            set.insert(index);
        }
        set
    }
}

impl TryFrom<Vec<VoterIndex>> for SignerSet {
    type Error = Error;

    fn try_from(indexes: Vec<VoterIndex>) -> Result<Self, Error> {
        ensure!(
            indexes.is_sorted_by(|left, right| left < right)
                && indexes.last().is_none_or(|&index| usize::from(index) < MAX_VOTER_COUNT),
            Malformed,
            "signers must be strictly ascending and below {MAX_VOTER_COUNT}"
        );
        Ok(indexes.into_iter().collect())
    }
}

impl From<SignerSet> for Vec<VoterIndex> {
    fn from(set: SignerSet) -> Self {
        set.iter().collect()
    }
}

impl borsh::BorshDeserialize for SignerSet {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let bitmap = Vec::<u8>::deserialize_reader(reader)?;
        let is_canonical = bitmap.len() <= MAX_VOTER_COUNT / 8 && bitmap.last() != Some(&0);
        is_canonical.then_some(Self(bitmap)).ok_or_else(|| std::io::ErrorKind::InvalidData.into())
    }
}

define_formats! {
    /// The signatures of a set of voters on one digest.
    pub struct MultiSignature {
        pub signers: SignerSet,
        pub signature: AggregateSignature,
    }

    /// A quorum of prepare votes or of commit votes on one block.
    pub struct Certificate {
        pub kind: StatementKind,
        pub header: Header,
        pub votes: MultiSignature,
    }

    /// What a timeout signs.
    #[derive(Copy, std::hash::Hash)]
    pub struct TimeoutStatement {
        pub epoch: u64,
        pub view: u64,
        /// The rank of the voter's highest certificate.
        pub highest_rank: Rank,
    }

    /// A quorum of timeouts in `view`, which opens the next view.
    pub struct TimeoutCertificate {
        pub epoch: u64,
        pub view: u64,
        /// The timeouts, grouped by the rank that they sign, in ascending order.
        pub groups: Vec<(Rank, MultiSignature)>,
    }
}

impl TimeoutStatement {
    pub fn compute_digest(&self, chain_id: Hash) -> Hash {
        Hash::digest_value("meridel/timeout/1", &(chain_id, self))
    }
}

impl TimeoutCertificate {
    pub fn get_highest_rank(&self) -> Rank {
        self.groups.iter().map(|(rank, _)| *rank).max().unwrap_or_default()
    }

    pub fn has_signer(&self, index: VoterIndex) -> bool {
        self.groups.iter().any(|(_, votes)| votes.signers.contains(index))
    }
}

/// A certificate whose quorum and signatures have been checked. Clones are cheap.
#[derive(Debug, PartialEq, Eq)]
pub struct Verified<T>(Arc<T>);

impl<T> Verified<T> {
    /// Wraps a value that the caller built from verified votes, or read from its own log.
    pub fn assume_verified(value: Arc<T>) -> Self {
        Self(value)
    }

    pub fn to_arc(&self) -> Arc<T> {
        Arc::clone(&self.0)
    }
}

impl<T> Clone for Verified<T> {
    fn clone(&self) -> Self {
        Self(self.to_arc())
    }
}

impl<T> std::ops::Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

fn check_signature_verdict(is_valid: bool) -> Result<(), Error> {
    ensure!(is_valid, InvalidCertificate, "the certificate has an invalid signature or an unknown signer");
    Ok(())
}

/// Verifies many commit certificates, each against the membership of its epoch, in one batch.
/// The results are those of [`Membership::verify_commit`], in the order of `commits`.
pub fn verify_commits(
    commits: &[(&Membership, &Arc<Certificate>)],
) -> Vec<Result<Verified<Certificate>, Error>> {
    let checks: Vec<_> = commits
        .iter()
        .map(|(membership, certificate)| membership.build_check(certificate, StatementKind::Commit))
        .collect();
    let batch: Vec<_> = checks.iter().flatten().copied().collect();
    let mut verdicts = verify_multisignatures(&batch).into_iter();
    std::iter::zip(commits, checks)
        .map(|((_, certificate), check)| {
            check?;
            check_signature_verdict(verdicts.next() == Some(true))?;
            Ok(Verified(Arc::clone(certificate)))
        })
        .collect()
}

impl Membership {
    fn check_quorum(&self, epoch: u64, signer_count: usize) -> Result<(), Error> {
        let (expected_epoch, quorum) = (self.get_epoch(), self.get_quorum());
        ensure!(
            epoch == expected_epoch,
            InvalidCertificate,
            "the certificate is of epoch {epoch}, expected {expected_epoch}"
        );
        ensure!(
            signer_count >= quorum,
            InvalidCertificate,
            "the certificate has {signer_count} signers; the quorum of epoch {epoch} is {quorum}"
        );
        Ok(())
    }

    /// Checks everything except the signatures, and returns the check that remains.
    fn build_check<'a>(
        &'a self,
        certificate: &'a Certificate,
        expected_kind: StatementKind,
    ) -> Result<MultiSignatureCheck<'a>, Error> {
        let Certificate { kind, header, votes } = certificate;
        ensure!(
            *kind == expected_kind,
            InvalidCertificate,
            "the certificate kind is {kind:?}, expected {expected_kind:?}"
        );
        ensure!(*kind != StatementKind::Proposal, InvalidCertificate, "proposals form no certificate");
        self.check_quorum(header.epoch, votes.signers.count())?;
        let digest = header.build_statement(self.get_chain_id(), *kind).compute_digest();
        Ok(MultiSignatureCheck { membership: self, digest, votes })
    }

    fn verify_kind(
        &self,
        certificate: &Arc<Certificate>,
        kind: StatementKind,
    ) -> Result<Verified<Certificate>, Error> {
        check_signature_verdict(verify_multisignatures(&[self.build_check(certificate, kind)?]) == [true])?;
        Ok(Verified(Arc::clone(certificate)))
    }

    /// Verifies a prepare certificate or a commit certificate of this epoch.
    pub fn verify_certificate(&self, certificate: &Arc<Certificate>) -> Result<Verified<Certificate>, Error> {
        self.verify_kind(certificate, certificate.kind)
    }

    /// Verifies the only kind of certificate that proves anything to a client.
    pub fn verify_commit(&self, certificate: &Arc<Certificate>) -> Result<Verified<Certificate>, Error> {
        self.verify_kind(certificate, StatementKind::Commit)
    }

    pub fn verify_timeout_certificate(
        &self,
        certificate: &Arc<TimeoutCertificate>,
    ) -> Result<Verified<TimeoutCertificate>, Error> {
        let TimeoutCertificate { epoch, view, ref groups } = **certificate;
        let mut signers = SignerSet::default();
        ensure!(
            groups.len() <= self.get_voter_count()
                && groups.is_sorted_by(|left, right| left.0 < right.0)
                && groups
                    .iter()
                    .flat_map(|(_, votes)| votes.signers.iter())
                    .all(|index| signers.insert(index)),
            InvalidCertificate,
            "the timeout certificate repeats a rank or a signer"
        );
        self.check_quorum(epoch, signers.count())?;
        // One group at a time, so that a certificate with many forged groups fails at the first.
        for (highest_rank, votes) in groups {
            let statement = TimeoutStatement { epoch, view, highest_rank: *highest_rank };
            let check = MultiSignatureCheck {
                membership: self,
                digest: statement.compute_digest(self.get_chain_id()),
                votes,
            };
            check_signature_verdict(verify_multisignatures(&[check]) == [true])?;
        }
        Ok(Verified(Arc::clone(certificate)))
    }
}
