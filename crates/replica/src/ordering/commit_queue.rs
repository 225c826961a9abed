//! The prepare certificates of one view whose commit votes wait for a sync.

use std::collections::VecDeque;

use meridel_consensus::{Signer, SignerRefusal};
use meridel_types::{Certificate, SignedStatement, Verified};

use crate::ordering::chain::{BlockKey, Chain, compute_block_key};

#[derive(Debug, Default)]
pub(crate) struct CommitQueue {
    certificates: VecDeque<Verified<Certificate>>,
}

impl CommitQueue {
    /// The caller has logged `certificate`, and requests a sync.
    pub fn push_certificate(&mut self, certificate: Verified<Certificate>) {
        self.certificates.push_back(certificate);
    }

    /// Returns the next commit vote that `signer` allows. A certificate stays queued only until it is durable.
    pub fn sign_next_vote(
        &mut self,
        chain: &Chain,
        signer: &mut Signer,
    ) -> Option<(BlockKey, SignedStatement)> {
        while let Some(certificate) = self.certificates.pop_front() {
            let key = compute_block_key(&certificate.header);
            if chain.find_block(key).is_none() {
                continue;
            }
            match signer.sign_commit(&certificate) {
                Ok(signed) => return Some((key, signed)),
                Err(SignerRefusal::NotDurable) => {
                    self.certificates.push_front(certificate);
                    break;
                }
                Err(_) => {}
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::StatementKind;

    use super::*;
    use crate::testing::Fixture;

    #[test]
    fn each_vote_follows_the_sync_of_its_certificate_unless_its_block_has_committed() {
        let (mut fixture, mut queue) = (Fixture::new(4, 1), CommitQueue::default());
        // The fence of a start covers views 0 and 1.
        fixture.epoch.signer.set_fence();
        let (mut keys, mut states) = (vec![fixture.get_root_key()], vec![fixture.epoch.signer.get_state()]);
        for height in 0..4 {
            keys.push(fixture.insert_block(2, keys[height], 0));
            let certificate = fixture.certify_block(StatementKind::Prepare, keys[height + 1]);
            fixture.epoch.signer.adopt_certificate(&certificate);
            states.push(fixture.epoch.signer.get_state());
            queue.push_certificate(certificate);
        }
        fixture.chain.move_root(fixture.certify_block(StatementKind::Commit, keys[1]));
        // The height that a sync has covered, and the heights of the votes.
        let steps: [(usize, &[u64]); 4] = [(0, &[]), (1, &[]), (3, &[2, 3]), (4, &[4])];
        for (synced_height, expected) in steps {
            fixture.epoch.signer.confirm_durable(states[synced_height]);
            let votes =
                std::iter::from_fn(|| queue.sign_next_vote(&fixture.chain, &mut fixture.epoch.signer));
            assert_eq!(Vec::from_iter(votes.map(|((height, _), _)| height)), expected, "{synced_height}");
        }
    }
}
