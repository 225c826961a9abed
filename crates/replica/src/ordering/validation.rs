//! The checks of a proposal or a certificate that need only its epoch.

use meridel_consensus::{BlockRef, VerifiedJustification};
use meridel_types::{Rank, SignedStatement, Statement, StatementKind};

use crate::{
    Justification, Proposal,
    ordering::{
        chain::{Chain, get_block_key, get_parent_key},
        proposals::{MAX_BLOCK_BYTES, MAX_MARKER_COUNT},
    },
    state::EpochState,
};

impl EpochState {
    pub fn build_leader_statement(&self, proposal: &Proposal) -> SignedStatement {
        let statement =
            proposal.header.build_statement(self.membership.get_chain_id(), StatementKind::Proposal);
        SignedStatement { statement, signature: proposal.signature }
    }

    pub fn has_leader_signature(&self, proposal: &Proposal) -> bool {
        let digest = self.build_leader_statement(proposal).statement.compute_digest();
        self.membership.verify_signature(
            self.find_leader_index(proposal.header.view),
            &digest,
            &proposal.signature,
        )
    }

    /// Checks the signature, the items and the number of read markers.
    fn is_signed_by_leader(&self, proposal: &Proposal) -> bool {
        let Proposal { header, payload, .. } = proposal;
        self.has_leader_signature(proposal)
            && payload.read_markers.len() == header.read_count as usize
            && payload.compute_hash() == header.payload_hash
    }

    /// Returns true if the leader has signed all of `proposal`. Too many markers are not hashed: their number
    /// alone makes the block invalid.
    pub fn is_authentic_proposal(&self, proposal: &Proposal) -> bool {
        let Proposal { header, payload, .. } = proposal;
        self.is_signed_by_leader(proposal)
            && (header.read_count as usize > MAX_MARKER_COUNT
                || payload.build_read_tree().compute_root() == header.read_root)
    }

    /// A correct node passes on only valid blocks, and without their justification.
    pub fn is_authentic_copy(&self, proposal: &Proposal) -> bool {
        proposal.header.epoch == self.membership.get_epoch()
            && proposal.justification.is_none()
            && proposal.payload.compute_encoded_length() <= MAX_BLOCK_BYTES
            && self.is_signed_by_leader(proposal)
    }

    /// `proposal` must have the leader's signature.
    pub fn record_leader_statement(&mut self, proposal: &Proposal) {
        let (leader, signed) =
            (self.find_leader_index(proposal.header.view), self.build_leader_statement(proposal));
        self.tally.record_statement(&self.membership, leader, signed);
    }

    /// Returns the first proposal at `rank` that this node has received.
    pub fn find_leader_statement(&self, rank: Rank) -> Option<SignedStatement> {
        self.tally.find_statement(rank, StatementKind::Proposal, self.find_leader_index(rank.view)).copied()
    }

    /// Returns the leader's statement on another block at the rank of `vote`. A correct voter holds the leader's
    /// signature on its own block, and then has a proof.
    pub fn find_conflicting_proposal(&self, vote: &Statement) -> Option<SignedStatement> {
        self.find_leader_statement(vote.get_rank())
            .filter(|proposed| proposed.statement.block_hash != vote.block_hash)
    }

    /// Returns `None` unless `justification` allows `proposal` to be the first block of its view.
    pub fn verify_justification(
        &self,
        proposal: &Proposal,
        justification: &Justification,
    ) -> Option<VerifiedJustification> {
        let (header, membership) = (&proposal.header, &self.membership);
        // Any certificate on the same thing will do, so this node's own are not verified again.
        let parent = match &justification.parent {
            Some(certificate) => Some(match &self.highest {
                Some(highest) if highest.header == certificate.header => highest.clone(),
                _ => membership.verify_certificate(certificate).ok()?,
            }),
            None => None,
        };
        let reference = parent
            .as_ref()
            .map_or(*self.signer.get_genesis(), |parent| BlockRef::from_header(&parent.header));
        let is_sufficient =
            |view: u64, rank: Rank| header.view.checked_sub(1) == Some(view) && rank <= reference.get_rank();
        let timeouts = match &self.timeout_certificate {
            Some(own) if is_sufficient(own.view, own.get_highest_rank()) => own.clone(),
            _ => membership.verify_timeout_certificate(&justification.timeouts).ok()?,
        };
        (get_block_key(&reference) == get_parent_key(header)
            && is_sufficient(timeouts.view, timeouts.get_highest_rank()))
        .then_some(VerifiedJustification { timeouts, parent })
    }

    /// Returns true if a certificate of `kind` at `rank` would move the root of `chain`, or the highest block.
    pub fn is_new_certificate(&self, chain: &Chain, kind: StatementKind, rank: Rank) -> bool {
        let known = if kind == StatementKind::Commit { &chain.root } else { self.signer.get_highest() };
        rank > known.get_rank()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use meridel_types::{Certificate, Hash, TimeoutCertificate};

    use super::*;
    use crate::testing::Fixture;

    #[test]
    fn any_change_of_a_proposal_breaks_its_authenticity() {
        type Case = (&'static str, fn(&Fixture, &mut Proposal), bool);
        let cases: [Case; 5] = [
            ("unchanged", |_, _| {}, true),
            ("another height", |_, proposal| proposal.header.height += 1, false),
            ("another marker", |_, proposal| proposal.payload.read_markers.push(Hash::ZERO), false),
            (
                "another item",
                |fixture, proposal| {
                    proposal.payload.items.push(meridel_types::Item::Batch(fixture.consortium.sign_batch(
                        0,
                        "a",
                        &[(1, 1)],
                    )))
                },
                false,
            ),
            (
                "another voter's signature",
                |fixture, proposal| {
                    let digest = fixture.epoch.build_leader_statement(proposal).statement.compute_digest();
                    let is_follower = |secrets: &&meridel_types::MemberSecrets| {
                        secrets.bank != fixture.epoch.find_leader(0)
                    };
                    proposal.signature =
                        fixture.consortium.secrets.iter().find(is_follower).unwrap().voting_key.sign(&digest);
                },
                false,
            ),
        ];
        let fixture = Fixture::new(4, 1);
        for (name, change, expected) in cases {
            let mut proposal = fixture.build_proposal(0, fixture.get_root_key());
            change(&fixture, &mut proposal);
            assert_eq!(fixture.epoch.is_authentic_proposal(&proposal), expected, "{name}");
            assert_eq!(fixture.epoch.is_authentic_copy(&proposal), expected, "{name}");
        }
    }

    #[test]
    fn a_first_block_needs_the_previous_view_and_a_parent_of_its_highest_rank() {
        let mut fixture = Fixture::new(4, 1);
        let root = fixture.get_root_key();
        let first = fixture.insert_block(0, root, 0);
        let certificate = fixture.certify_block(StatementKind::Prepare, first).to_arc();
        let forged =
            Arc::new(Certificate { kind: StatementKind::Commit, ..Certificate::clone(&certificate) });
        let build_timeouts = |view, height| fixture.certify_timeouts(view, Rank { view: 0, height }).to_arc();
        let forged_timeouts =
            Arc::new(TimeoutCertificate { view: 1, ..TimeoutCertificate::clone(&build_timeouts(0, 1)) });
        // The parent of a block in view 2, its certificate, the timeouts, and whether they justify the block.
        for (name, parent_key, parent, timeouts, expected) in [
            ("the highest block", first, Some(&certificate), build_timeouts(1, 1), true),
            ("a higher block", first, Some(&certificate), build_timeouts(1, 0), true),
            ("the genesis", root, None, build_timeouts(1, 0), true),
            ("a lower block", root, None, build_timeouts(1, 1), false),
            ("an earlier view", first, Some(&certificate), build_timeouts(0, 1), false),
            ("another block's certificate", root, Some(&certificate), build_timeouts(1, 1), false),
            ("a forged certificate", first, Some(&forged), build_timeouts(1, 1), false),
            ("forged timeouts", first, Some(&certificate), forged_timeouts, false),
        ] {
            let justification = Justification { timeouts, parent: parent.cloned() };
            let verified =
                fixture.epoch.verify_justification(&fixture.build_proposal(2, parent_key), &justification);
            assert_eq!(verified.is_some(), expected, "{name}");
        }
    }

    #[test]
    fn only_a_vote_on_another_block_at_the_same_rank_conflicts() {
        let mut fixture = Fixture::new(4, 1);
        let proposal = fixture.build_proposal(0, fixture.get_root_key());
        fixture.epoch.record_leader_statement(&proposal);
        let vote = proposal.header.build_statement(fixture.consortium.chain_id, StatementKind::Prepare);
        for (vote, expected) in [
            (vote, false),
            (Statement { block_hash: Hash::ZERO, ..vote }, true),
            (Statement { block_hash: Hash::ZERO, height: 2, ..vote }, false),
        ] {
            assert_eq!(fixture.epoch.find_conflicting_proposal(&vote).is_some(), expected, "{vote:?}");
        }
    }
}
