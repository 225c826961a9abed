#![allow(dead_code)]

use std::sync::Arc;

use meridel_consensus::{BlockRef, Signer};
use meridel_types::{
    Certificate, Hash, Header, LedgerCommitment, Membership, MembershipDelta, RULES_VERSION, Rank, RuleSet,
    StatementKind, TimeoutCertificate, TimeoutStatement, Verified, VoteSignature, VoterIndex,
    VotingSecretKey, testing::TestConsortium,
};

/// The first view above the fence of a first boot. Voter 2 leads it.
pub const VIEW: u64 = 2;
pub const RULES: RuleSet = RuleSet::from_version(RULES_VERSION);

/// Four voters in epoch 0.
pub struct Fixture {
    pub consortium: TestConsortium,
    pub membership: Arc<Membership>,
    pub genesis: BlockRef,
}

/// Different values of `payload` give conflicting blocks.
pub fn build_child(parent: &BlockRef, view: u64, payload: u8) -> Header {
    Header {
        epoch: 0,
        view,
        height: parent.get_rank().height + 1,
        parent_hash: parent.get_hash(),
        payload_hash: Hash([payload; 32]),
        read_root: Hash::ZERO,
        read_count: 0,
        ledger: *parent.get_ledger(),
    }
}

pub fn sync_signer(signer: &mut Signer) {
    signer.confirm_durable(signer.get_state());
}

impl Fixture {
    pub fn new() -> Self {
        let consortium = TestConsortium::new(4, 1);
        let membership = Arc::new(consortium.genesis.build_membership().unwrap());
        let ledger = LedgerCommitment {
            size: 0,
            history_root: Hash::ZERO,
            state_root: Hash::ZERO,
            time_ms: 10,
            next_membership: None,
        };
        Self { genesis: BlockRef::from_epoch_start(&membership, ledger), membership, consortium }
    }

    pub fn get_keys(&self, voter: VoterIndex) -> &[VotingSecretKey] {
        std::slice::from_ref(&self.consortium.secrets[usize::from(voter)].voting_key)
    }

    pub fn start_signer(&self, voter: VoterIndex) -> Signer {
        Signer::new(Arc::clone(&self.membership), RULES, self.genesis, self.get_keys(voter))
    }

    /// Returns a signer that has recovered and entered `VIEW`.
    pub fn build_signer(&self, voter: VoterIndex) -> Signer {
        let mut signer = self.start_signer(voter);
        signer.set_fence();
        signer.adopt_timeouts(&self.certify_timeouts(VIEW - 1, Rank::default()));
        signer
    }

    pub fn build_next_membership(&self) -> Arc<Membership> {
        Arc::new(self.membership.apply_delta(&MembershipDelta::default()).unwrap())
    }

    pub fn build_closing_block(&self) -> Header {
        let mut header = build_child(&self.genesis, VIEW, 0);
        header.ledger.next_membership = Some(self.build_next_membership().get_hash());
        header
    }

    pub fn certify_block(&self, kind: StatementKind, header: Header) -> Verified<Certificate> {
        self.membership.verify_certificate(&self.consortium.certify(&self.membership, kind, header)).unwrap()
    }

    pub fn sign_timeout(
        &self,
        voter: VoterIndex,
        view: u64,
        highest_rank: Rank,
    ) -> (TimeoutStatement, VoteSignature) {
        let statement = TimeoutStatement { epoch: 0, view, highest_rank };
        (statement, self.get_keys(voter)[0].sign(&statement.compute_digest(self.consortium.chain_id)))
    }

    pub fn certify_timeouts(&self, view: u64, rank: Rank) -> Verified<TimeoutCertificate> {
        let digest = self.sign_timeout(0, view, rank).0.compute_digest(self.consortium.chain_id);
        let votes = (0..3).map(|voter| (voter, self.sign_timeout(voter, view, rank).1)).collect();
        let groups = vec![(rank, self.membership.aggregate_votes(&digest, votes).unwrap())];
        self.membership
            .verify_timeout_certificate(&Arc::new(TimeoutCertificate { epoch: 0, view, groups }))
            .unwrap()
    }
}
