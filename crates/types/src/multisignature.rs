//! Combines votes, and verifies combined votes one at a time or in batches.

use std::ops::Range;

use crate::{
    AggregateSignature, BlsSignature, Hash, Membership, MultiSignature, PreparedVotingKey, SignatureCheck,
    SignatureScheme, VoteSignature, VoterIndex, find_invalid_signatures,
    primitives::bls::{self, KeyPoint, SignaturePoint},
};

/// Returns the ascending indexes below `count` that fail `are_valid`. It tests all together, and
/// bisects on failure, so one invalid index costs at most 2 log2(`count`) further tests.
fn find_invalid_by_bisection(count: usize, are_valid: impl Fn(Range<usize>) -> bool) -> Vec<usize> {
    let mut invalid_indexes = Vec::new();
    let mut invalid_ranges =
        Vec::from_iter(Some(0..count).filter(|range| count > 0 && !are_valid(range.clone())));
    while let Some(Range { start, end }) = invalid_ranges.pop() {
        let middle = start.midpoint(end);
        if middle == start {
            invalid_indexes.push(start);
        } else if are_valid(start..middle) {
            invalid_ranges.push(middle..end);
        } else {
            invalid_ranges.extend(Some(middle..end).filter(|range| !are_valid(range.clone())));
            invalid_ranges.push(start..middle);
        }
    }
    invalid_indexes
}

/// Separates the votes that `decode` accepts from the voters whose votes it refuses.
fn decode_votes<'a, T>(
    membership: &'a Membership,
    votes: &'a [(VoterIndex, VoteSignature)],
    decode: impl Fn(&'a PreparedVotingKey, &'a VoteSignature) -> Option<T>,
) -> (Vec<VoterIndex>, Vec<T>, Vec<VoterIndex>) {
    let (mut voters, mut decoded_votes, mut invalid_voters) = (Vec::new(), Vec::new(), Vec::new());
    for (voter, signature) in votes {
        if let Some(decoded) = membership.get_key(*voter).and_then(|key| decode(key, signature)) {
            voters.push(*voter);
            decoded_votes.push(decoded);
        } else {
            invalid_voters.push(*voter);
        }
    }
    (voters, decoded_votes, invalid_voters)
}

fn sum_bls_votes(votes: &[(&KeyPoint, SignaturePoint)]) -> Option<(KeyPoint, SignaturePoint)> {
    let (&(first_key, mut signature_sum), others) = votes.split_first()?;
    let mut key_sum = *first_key;
    for (key, signature) in others {
        key_sum.add(key);
        signature_sum.add(signature);
    }
    Some((key_sum, signature_sum))
}

/// Returns `None` unless every part is well formed and all are of one scheme.
fn merge_multisignatures(parts: &[&MultiSignature]) -> Option<MultiSignature> {
    let (mut ed25519_votes, mut bls_sum, mut bls_count) = (Vec::new(), None::<SignaturePoint>, 0);
    for MultiSignature { signers, signature } in parts {
        match signature {
            AggregateSignature::Ed25519(signatures) if signatures.len() == signers.count() => {
                ed25519_votes.extend(signers.iter().zip(signatures));
            }
            AggregateSignature::Ed25519(_) => return None,
            AggregateSignature::Bls12381(signature) => {
                let mut point = SignaturePoint::decode(&signature.0)?;
                bls_sum.inspect(|sum| point.add(sum));
                (bls_sum, bls_count) = (Some(point), bls_count + 1);
            }
        }
    }
    ed25519_votes.sort_by_key(|(voter, _)| *voter);
    let signature = match bls_sum {
        None => AggregateSignature::Ed25519(ed25519_votes.iter().map(|(_, signature)| **signature).collect()),
        Some(sum) if bls_count == parts.len() => AggregateSignature::Bls12381(BlsSignature(sum.encode())),
        Some(_) => return None,
    };
    Some(MultiSignature { signers: parts.iter().flat_map(|part| part.signers.iter()).collect(), signature })
}

impl MultiSignature {
    pub fn from_vote(voter: VoterIndex, signature: VoteSignature) -> Self {
        let signature = match signature {
            VoteSignature::Ed25519(signature) => AggregateSignature::Ed25519(vec![signature]),
            VoteSignature::Bls12381(signature) => AggregateSignature::Bls12381(signature),
        };
        Self { signers: [voter].into_iter().collect(), signature }
    }
}

impl Membership {
    /// Verifies and combines votes of distinct voters on `digest`, or returns the invalid voters.
    ///
    /// Under BLS only sums are verified, so success does not show that each vote is valid alone.
    pub fn aggregate_votes(
        &self,
        digest: &Hash,
        mut votes: Vec<(VoterIndex, VoteSignature)>,
    ) -> Result<MultiSignature, Vec<VoterIndex>> {
        votes.sort_by_key(|(voter, _)| *voter);
        votes.dedup_by_key(|(voter, _)| *voter);
        let (signature, mut invalid_voters) = match self.get_scheme() {
            SignatureScheme::Ed25519 => self.aggregate_ed25519_votes(digest, &votes),
            SignatureScheme::Bls12381 => self.aggregate_bls_votes(digest, &votes),
        };
        invalid_voters.sort_unstable();
        let signature = signature.filter(|_| invalid_voters.is_empty()).ok_or(invalid_voters)?;
        Ok(MultiSignature { signers: votes.iter().map(|(voter, _)| *voter).collect(), signature })
    }

    /// Verifies and combines `parts`, whose signers are disjoint, or returns the indexes of invalid parts.
    pub fn combine_multisignatures(
        &self,
        digest: &Hash,
        parts: &[&MultiSignature],
    ) -> Result<MultiSignature, Vec<usize>> {
        let combine = |range: Range<usize>| {
            let votes = merge_multisignatures(&parts[range])?;
            let check = MultiSignatureCheck { membership: self, digest: *digest, votes: &votes };
            (verify_multisignatures(&[check]) == [true]).then_some(votes)
        };
        combine(0..parts.len())
            .ok_or_else(|| find_invalid_by_bisection(parts.len(), |range| combine(range).is_some()))
    }

    fn aggregate_ed25519_votes(
        &self,
        digest: &Hash,
        votes: &[(VoterIndex, VoteSignature)],
    ) -> (Option<AggregateSignature>, Vec<VoterIndex>) {
        let (voters, checks, mut invalid_voters) = decode_votes(self, votes, |key, signature| {
            let VoteSignature::Ed25519(signature) = signature else { return None };
            Some(SignatureCheck { key: key.as_ed25519()?, digest: *digest, signature })
        });
        invalid_voters.extend(find_invalid_signatures(&checks).into_iter().map(|index| voters[index]));
        let signatures = checks.iter().map(|check| *check.signature).collect();
        (Some(AggregateSignature::Ed25519(signatures)), invalid_voters)
    }

    fn aggregate_bls_votes(
        &self,
        digest: &Hash,
        votes: &[(VoterIndex, VoteSignature)],
    ) -> (Option<AggregateSignature>, Vec<VoterIndex>) {
        let (voters, points, mut invalid_voters) = decode_votes(self, votes, |key, signature| {
            let VoteSignature::Bls12381(signature) = signature else { return None };
            Some((key.as_bls()?, SignaturePoint::decode(&signature.0)?))
        });
        let total = sum_bls_votes(&points);
        let invalid_indexes = find_invalid_by_bisection(points.len(), |range| {
            let sum = if range.len() == points.len() { total } else { sum_bls_votes(&points[range]) };
            sum.is_some_and(|(key, signature)| bls::verify_all(&[(key, *digest, signature)]))
        });
        invalid_voters.extend(invalid_indexes.into_iter().map(|index| voters[index]));
        (total.map(|(_, sum)| AggregateSignature::Bls12381(BlsSignature(sum.encode()))), invalid_voters)
    }
}

/// One multisignature to verify.
#[derive(Clone, Copy)]
pub(crate) struct MultiSignatureCheck<'a> {
    pub membership: &'a Membership,
    pub digest: Hash,
    pub votes: &'a MultiSignature,
}

impl<'a> MultiSignatureCheck<'a> {
    /// Returns one check for each signer, or `None` if the signatures do not match the signers.
    fn build_ed25519_checks(&self) -> Option<Vec<SignatureCheck<'a>>> {
        let MultiSignature { signers, signature: AggregateSignature::Ed25519(signatures) } = self.votes
        else {
            return None;
        };
        if signatures.is_empty() || signatures.len() != signers.count() {
            return None;
        }
        let build_check = |(voter, signature)| {
            Some(SignatureCheck {
                key: self.membership.get_key(voter)?.as_ed25519()?,
                digest: self.digest,
                signature,
            })
        };
        signers.iter().zip(signatures).map(build_check).collect()
    }

    fn build_bls_check(&self) -> Option<(KeyPoint, Hash, SignaturePoint)> {
        let AggregateSignature::Bls12381(signature) = &self.votes.signature else { return None };
        let signature = SignaturePoint::decode(&signature.0)?;
        Some((self.membership.sum_bls_keys(&self.votes.signers)?, self.digest, signature))
    }
}

/// Returns for each of `checks` whether it has a signer, and a valid signature of every signer.
pub(crate) fn verify_multisignatures(checks: &[MultiSignatureCheck<'_>]) -> Vec<bool> {
    let mut verdicts = vec![true; checks.len()];
    let (mut ed25519_checks, mut ed25519_owners) = (Vec::new(), Vec::new());
    let (mut bls_checks, mut bls_owners) = (Vec::new(), Vec::new());
    for (index, check) in checks.iter().enumerate() {
        if let Some(signature_checks) = check.build_ed25519_checks() {
            ed25519_checks.extend(signature_checks);
            ed25519_owners.resize(ed25519_checks.len(), index);
        } else if let Some(bls_check) = check.build_bls_check() {
            bls_checks.push(bls_check);
            bls_owners.push(index);
        } else {
            verdicts[index] = false;
        }
    }
    for index in find_invalid_signatures(&ed25519_checks) {
        verdicts[ed25519_owners[index]] = false;
    }
    // The cost of this batch is linear in its length, so bisection would cost more than single checks.
    if !bls::verify_all(&bls_checks) {
        for (check, &owner) in std::iter::zip(&bls_checks, &bls_owners) {
            verdicts[owner] = bls_checks.len() > 1 && bls::verify_all(&[*check]);
        }
    }
    verdicts
}
