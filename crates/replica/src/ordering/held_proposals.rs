//! The leaders' statements on the newest blocks that this node has held. They outlast the tally, so that a
//! voter that has been given another block can still complete a proof.

use std::collections::BTreeMap;

use meridel_types::{SignedStatement, Statement};

/// A node that has been given another block takes up to a second to learn of it.
const KEPT_PROPOSAL_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct HeldProposals {
    /// By height and view.
    statements: BTreeMap<(u64, u64), SignedStatement>,
}

impl HeldProposals {
    pub fn insert_statement(&mut self, signed: SignedStatement) {
        self.statements.insert((signed.statement.height, signed.statement.view), signed);
        if self.statements.len() > KEPT_PROPOSAL_COUNT {
            self.statements.pop_first();
        }
    }

    /// Returns the statement on another block of the epoch, view and height of `other`.
    pub fn find_conflict(&self, other: &Statement) -> Option<SignedStatement> {
        let held = self.statements.get(&(other.height, other.view))?;
        (held.statement.epoch == other.epoch && held.statement.block_hash != other.block_hash)
            .then_some(*held)
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::testing::TestConsortium;

    use super::*;

    #[test]
    fn only_another_block_at_a_kept_rank_conflicts() {
        let proof = TestConsortium::new(4, 1).build_proof(0);
        let mut proposals = HeldProposals::default();
        for height in 0..=KEPT_PROPOSAL_COUNT as u64 {
            proposals.insert_statement(SignedStatement {
                statement: Statement { height, ..proof.first.statement },
                ..proof.first
            });
        }
        let other = proof.second.statement;
        for (statement, expected) in [
            (other, Some(proof.first)),
            (proof.first.statement, None),
            (Statement { epoch: 1, ..other }, None),
            (Statement { view: 1, ..other }, None),
            (Statement { height: 0, ..other }, None),
        ] {
            assert_eq!(proposals.find_conflict(&statement), expected, "{statement:?}");
        }
    }
}
