//! Collects votes and timeouts into certificates. Signatures are verified together, at the quorum.

use std::{collections::BTreeMap, sync::Arc};

use meridel_types::{
    AggregateSignature, Certificate, Hash, Header, Membership, MultiSignature, Rank, SignedStatement,
    SignerSet, Statement, StatementKind, TimeoutCertificate, TimeoutStatement, Verified, VoteSignature,
    VoterIndex,
};

#[derive(Debug)]
pub enum Recorded {
    /// The voter's first statement of this view, height and kind. `is_quorum` is set if the block
    /// has enough unverified votes, and no certificate has been built from them.
    First { is_quorum: bool },
    /// The voter's earlier statement, which alone counts. It may be the same one.
    Repeated(Box<SignedStatement>),
}

#[derive(Debug, Default)]
struct Slot {
    statements: BTreeMap<VoterIndex, SignedStatement>,
    counts: BTreeMap<Hash, usize>,
    aggregates: Option<Aggregates>,
    is_certified: bool,
}

/// The unverified votes that relays have combined, all on one statement and of disjoint voters.
#[derive(Debug)]
struct Aggregates {
    statement: Statement,
    /// Each aggregate, with its sender.
    parts: Vec<(VoterIndex, MultiSignature)>,
    signers: SignerSet,
}

impl Slot {
    fn find_aggregates(&self, block_hash: Hash) -> Option<&Aggregates> {
        self.aggregates.as_ref().filter(|aggregates| aggregates.statement.block_hash == block_hash)
    }

    /// Returns the single votes on `block_hash` that no aggregate on that block includes.
    fn get_single_votes(&self, block_hash: Hash) -> impl Iterator<Item = (VoterIndex, VoteSignature)> {
        let aggregates = self.find_aggregates(block_hash);
        let is_single = move |(voter, signed): &(&VoterIndex, &SignedStatement)| {
            signed.statement.block_hash == block_hash
                && aggregates.is_none_or(|aggregates| !aggregates.signers.contains(**voter))
        };
        self.statements.iter().filter(is_single).map(|(voter, signed)| (*voter, signed.signature))
    }

    fn is_aggregated(&self, voter: VoterIndex) -> bool {
        self.aggregates.as_ref().is_some_and(|aggregates| aggregates.signers.contains(voter))
    }

    fn has_quorum(&self, membership: &Membership, block_hash: Hash) -> bool {
        let vote_count = match self.find_aggregates(block_hash) {
            Some(aggregates) => aggregates.signers.count() + self.get_single_votes(block_hash).count(),
            None => self.counts.get(&block_hash).copied().unwrap_or(0),
        };
        !self.is_certified && vote_count >= membership.get_quorum()
    }

    /// Combines the aggregates and `single_votes`, or drops the invalid ones and returns their senders.
    fn combine_votes(
        &mut self,
        membership: &Membership,
        statement: &Statement,
        single_votes: Vec<(VoterIndex, VoteSignature)>,
    ) -> Result<MultiSignature, Vec<VoterIndex>> {
        let digest = statement.compute_digest();
        let Some(aggregates) =
            self.aggregates.as_mut().filter(|aggregates| aggregates.statement == *statement)
        else {
            return membership
                .aggregate_votes(&digest, single_votes)
                .inspect_err(|voters| self.drop_votes(voters));
        };
        let singles: Vec<_> = single_votes
            .into_iter()
            .map(|(voter, signature)| (voter, MultiSignature::from_vote(voter, signature)))
            .collect();
        let (senders, parts): (Vec<_>, Vec<_>) =
            aggregates.parts.iter().chain(&singles).map(|(sender, part)| (*sender, part)).unzip();
        let invalid_senders: Vec<_> = match membership.combine_multisignatures(&digest, &parts) {
            Ok(votes) => return Ok(votes),
            Err(indexes) => indexes.into_iter().map(|index| senders[index]).collect(),
        };
        aggregates.parts.retain(|(sender, _)| !invalid_senders.contains(sender));
        aggregates.signers = aggregates.parts.iter().flat_map(|(_, part)| part.signers.iter()).collect();
        self.drop_votes(&invalid_senders);
        Err(invalid_senders)
    }

    fn drop_votes(&mut self, voters: &[VoterIndex]) {
        for signed in voters.iter().filter_map(|voter| self.statements.remove(voter)) {
            self.counts.entry(signed.statement.block_hash).and_modify(|count| *count -= 1);
        }
    }
}

/// The proposals and votes of one epoch. The caller bounds the views and heights.
#[derive(Debug, Default)]
pub struct Tally {
    slots: BTreeMap<(Rank, StatementKind), Slot>,
}

impl Tally {
    pub fn record_statement(
        &mut self,
        membership: &Membership,
        voter: VoterIndex,
        signed: SignedStatement,
    ) -> Recorded {
        let slot = self.slots.entry((signed.statement.get_rank(), signed.statement.kind)).or_default();
        if let Some(earlier) = slot.statements.get(&voter) {
            return Recorded::Repeated(Box::new(*earlier));
        }
        slot.statements.insert(voter, signed);
        *slot.counts.entry(signed.statement.block_hash).or_default() += 1;
        Recorded::First { is_quorum: slot.has_quorum(membership, signed.statement.block_hash) }
    }

    /// Keeps an aggregate unless it overlaps an earlier one, and returns true if that completes a
    /// quorum of unverified votes. The caller passes only statements on its own proposals.
    pub fn record_aggregate(
        &mut self,
        membership: &Membership,
        sender: VoterIndex,
        statement: Statement,
        votes: &MultiSignature,
    ) -> bool {
        let slot = self.slots.entry((statement.get_rank(), statement.kind)).or_default();
        let is_new_voter = |voter| membership.get_voter(voter).is_some() && !slot.is_aggregated(voter);
        let is_bounded = match &votes.signature {
            AggregateSignature::Ed25519(signatures) => signatures.len() == votes.signers.count(),
            AggregateSignature::Bls12381(_) => true,
        };
        if !is_bounded || votes.signers.count() == 0 || !votes.signers.iter().all(is_new_voter) {
            return false;
        }
        let aggregates = slot.aggregates.get_or_insert(Aggregates {
            statement,
            parts: Vec::new(),
            signers: SignerSet::default(),
        });
        if aggregates.statement == statement {
            votes.signers.iter().for_each(|voter| _ = aggregates.signers.insert(voter));
            aggregates.parts.push((sender, votes.clone()));
        }
        slot.has_quorum(membership, statement.block_hash)
    }

    /// Verifies the aggregates of an uncertified block, and returns the senders of those that it drops.
    pub fn drop_invalid_aggregates(
        &mut self,
        membership: &Membership,
        rank: Rank,
        kind: StatementKind,
    ) -> Vec<VoterIndex> {
        let Some(slot) = self.slots.get_mut(&(rank, kind)).filter(|slot| !slot.is_certified) else {
            return Vec::new();
        };
        let Some(statement) = slot.aggregates.as_ref().map(|aggregates| aggregates.statement) else {
            return Vec::new();
        };
        slot.combine_votes(membership, &statement, Vec::new()).err().unwrap_or_default()
    }

    pub fn has_vote(&self, rank: Rank, kind: StatementKind, voter: VoterIndex) -> bool {
        self.slots
            .get(&(rank, kind))
            .is_some_and(|slot| slot.statements.contains_key(&voter) || slot.is_aggregated(voter))
    }

    pub fn find_statement(
        &self,
        rank: Rank,
        kind: StatementKind,
        voter: VoterIndex,
    ) -> Option<&SignedStatement> {
        self.slots.get(&(rank, kind))?.statements.get(&voter)
    }

    /// Returns the certificate, once, if a quorum has voted for `header`. If the votes include
    /// invalid ones, it drops them and returns their senders.
    pub fn build_certificate(
        &mut self,
        membership: &Membership,
        kind: StatementKind,
        header: &Header,
    ) -> Result<Option<Verified<Certificate>>, Vec<VoterIndex>> {
        let Some(slot) = self.slots.get_mut(&(header.get_rank(), kind)).filter(|slot| !slot.is_certified)
        else {
            return Ok(None);
        };
        let statement = header.build_statement(membership.get_chain_id(), kind);
        if !slot.has_quorum(membership, statement.block_hash) {
            return Ok(None);
        }
        let single_votes =
            slot.get_single_votes(statement.block_hash).take(membership.get_quorum()).collect();
        let votes = slot.combine_votes(membership, &statement, single_votes)?;
        slot.is_certified = true;
        Ok(Some(Verified::assume_verified(Arc::new(Certificate { kind, header: *header, votes }))))
    }

    pub fn prune_below(&mut self, rank: Rank) {
        while self.slots.first_key_value().is_some_and(|((first, _), _)| *first < rank) {
            self.slots.pop_first();
        }
    }
}

/// The timeouts of one epoch. The caller bounds the views.
#[derive(Debug, Default)]
pub struct TimeoutTally {
    views: BTreeMap<u64, BTreeMap<VoterIndex, (Rank, VoteSignature)>>,
}

impl TimeoutTally {
    pub fn record_timeout(
        &mut self,
        voter: VoterIndex,
        statement: TimeoutStatement,
        signature: VoteSignature,
    ) {
        // The lowest rank is kept, because it is the first that this node can count.
        let timeout = (statement.highest_rank, signature);
        let stored = self.views.entry(statement.view).or_default().entry(voter).or_insert(timeout);
        if timeout.0 < stored.0 {
            *stored = timeout;
        }
    }

    pub fn has_timeouts(&self) -> bool {
        !self.views.is_empty()
    }

    /// Returns the voters that claim to have timed out in `view` or later.
    pub fn collect_voters(&self, view: u64) -> SignerSet {
        self.views.range(view..).flat_map(|(_, timeouts)| timeouts.keys().copied()).collect()
    }

    /// Returns a certificate for the newest possible view. A timeout counts only if its rank is at
    /// most `highest_rank`: a liar's invented rank would leave the next leader nothing to extend.
    /// Invalid timeouts are dropped, and their voters returned.
    pub fn build_certificate(
        &mut self,
        membership: &Membership,
        highest_rank: Rank,
    ) -> Result<Option<Verified<TimeoutCertificate>>, Vec<VoterIndex>> {
        let (epoch, quorum) = (membership.get_epoch(), membership.get_quorum());
        for (&view, timeouts) in self.views.iter_mut().rev().filter(|(_, timeouts)| timeouts.len() >= quorum)
        {
            let mut by_rank = BTreeMap::<Rank, Vec<_>>::new();
            let countable = timeouts.iter().filter(|(_, (rank, _))| *rank <= highest_rank);
            for (&voter, &(rank, signature)) in countable.take(quorum) {
                by_rank.entry(rank).or_default().push((voter, signature));
            }
            if by_rank.values().map(Vec::len).sum::<usize>() < quorum {
                continue;
            }
            let aggregate_group = |(highest_rank, votes)| {
                let digest =
                    TimeoutStatement { epoch, view, highest_rank }.compute_digest(membership.get_chain_id());
                membership.aggregate_votes(&digest, votes).map(|votes| (highest_rank, votes))
            };
            let groups =
                by_rank.into_iter().map(aggregate_group).collect::<Result<_, _>>().inspect_err(|voters| {
                    voters.iter().for_each(|voter| _ = timeouts.remove(voter));
                })?;
            return Ok(Some(Verified::assume_verified(Arc::new(TimeoutCertificate { epoch, view, groups }))));
        }
        Ok(None)
    }

    pub fn prune_below(&mut self, view: u64) {
        self.views = self.views.split_off(&view);
    }
}
