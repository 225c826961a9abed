//! Collects votes and timeouts into certificates. Signatures are verified together, at the quorum.

use std::{collections::BTreeMap, sync::Arc};

use meridel_types::{
    Certificate, Hash, Header, Membership, Rank, SignedStatement, SignerSet, StatementKind,
    TimeoutCertificate, TimeoutStatement, Verified, VoteSignature, VoterIndex,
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
    is_certified: bool,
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
        let count = slot.counts.entry(signed.statement.block_hash).or_default();
        *count += 1;
        Recorded::First { is_quorum: !slot.is_certified && *count >= membership.get_quorum() }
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
    /// invalid ones, it drops them and returns their voters.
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
        let Some(count) =
            slot.counts.get_mut(&statement.block_hash).filter(|count| **count >= membership.get_quorum())
        else {
            return Ok(None);
        };
        let matching =
            slot.statements.iter().filter(|(_, signed)| signed.statement.block_hash == statement.block_hash);
        let votes = matching.map(|(voter, signed)| (*voter, signed.signature)).take(membership.get_quorum());
        match membership.aggregate_votes(&statement.compute_digest(), votes.collect()) {
            Ok(votes) => {
                slot.is_certified = true;
                Ok(Some(Verified::assume_verified(Arc::new(Certificate { kind, header: *header, votes }))))
            }
            Err(invalid_voters) => {
                *count -= invalid_voters.len();
                invalid_voters.iter().for_each(|voter| _ = slot.statements.remove(voter));
                Err(invalid_voters)
            }
        }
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
