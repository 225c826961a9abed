//! The state of one node without a cluster, for the tests of components.

use std::sync::Arc;

use meridel_consensus::{BlockRef, Signer};
use meridel_ledger::{Execution, Ledger};
use meridel_types::{
    BankId, Certificate, Header, Payload, Rank, StatementKind, TimeoutCertificate, TimeoutStatement,
    Verified, testing::TestConsortium,
};

use crate::{
    Proposal, Timeout, VoteRouting,
    ordering::chain::{Block, BlockKey, Chain, compute_block_key, get_block_key},
    peers::Peers,
    state::EpochState,
};

pub fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

/// Bank 0 at the start of epoch 0, connected to every other voter.
pub struct Fixture {
    pub consortium: TestConsortium,
    pub epoch: EpochState,
    pub chain: Chain,
    pub peers: Peers,
}

impl Fixture {
    pub fn new(voter_count: usize, fault_bound: u16) -> Self {
        let consortium = TestConsortium::new(voter_count, fault_bound);
        let ledger = Ledger::new(Arc::clone(&consortium.genesis)).unwrap();
        let genesis = BlockRef::from_epoch_start(ledger.get_membership(), ledger.compute_commitment());
        let keys = [consortium.secrets[0].voting_key.clone()];
        let signer =
            Signer::new(Arc::clone(ledger.get_membership()), ledger.get_epoch_rule_set(), genesis, &keys);
        let (epoch, mut peers) = (EpochState::new(&ledger, signer, get_bank(0)), Peers::default());
        for bank in &epoch.other_voters {
            peers.add_peer(*bank);
            peers.record_connection(*bank, true);
        }
        Self { consortium, epoch, chain: Chain::new(ledger, genesis), peers }
    }

    pub fn get_root_key(&self) -> BlockKey {
        get_block_key(&self.chain.root)
    }

    /// Returns an empty block with the signature of the leader of `view`.
    pub fn build_proposal(&self, view: u64, (parent_height, parent_hash): BlockKey) -> Proposal {
        let payload = Payload::default();
        let header = Header {
            epoch: 0,
            view,
            height: parent_height + 1,
            parent_hash,
            payload_hash: payload.compute_hash(),
            read_root: payload.build_read_tree().compute_root(),
            read_count: 0,
            ledger: self.chain.ledger.compute_commitment(),
        };
        let digest =
            header.build_statement(self.consortium.chain_id, StatementKind::Proposal).compute_digest();
        let leader =
            self.consortium.secrets.iter().find(|secrets| secrets.bank == self.epoch.find_leader(view));
        let signature = leader.unwrap().voting_key.sign(&digest);
        Proposal { header, signature, routing: VoteRouting::All, justification: None, payload }
    }

    /// Stores an empty block that counts as `byte_count` bytes, and returns its key.
    pub fn insert_block(&mut self, view: u64, parent_key: BlockKey, byte_count: usize) -> BlockKey {
        let proposal = Arc::new(self.build_proposal(view, parent_key));
        let key = compute_block_key(&proposal.header);
        let block = Block {
            reference: BlockRef::from_header(&proposal.header),
            proposal,
            justification: None,
            executed: Execution::new(&self.chain.ledger).finish(),
            byte_count,
            lanes: None,
            received_us: 0,
            is_logged: false,
        };
        self.chain.insert_block(block, std::iter::empty());
        key
    }

    pub fn certify_block(&self, kind: StatementKind, key: BlockKey) -> Verified<Certificate> {
        let header = self.chain.find_block(key).unwrap().proposal.header;
        Verified::assume_verified(self.consortium.certify(&self.epoch.membership, kind, header))
    }

    pub fn sign_timeout(&self, index: usize, view: u64, highest_rank: Rank) -> Timeout {
        let statement = TimeoutStatement { epoch: 0, view, highest_rank };
        let digest = statement.compute_digest(self.consortium.chain_id);
        Timeout { statement, signature: self.consortium.secrets[index].voting_key.sign(&digest) }
    }

    pub fn certify_timeouts(&self, view: u64, highest_rank: Rank) -> Verified<TimeoutCertificate> {
        let membership = &self.epoch.membership;
        let digest =
            TimeoutStatement { epoch: 0, view, highest_rank }.compute_digest(self.consortium.chain_id);
        let votes = (0..membership.get_quorum()).map(|index| {
            (
                membership.find_index(get_bank(index)).unwrap(),
                self.sign_timeout(index, view, highest_rank).signature,
            )
        });
        let groups = vec![(highest_rank, membership.aggregate_votes(&digest, votes.collect()).unwrap())];
        Verified::assume_verified(Arc::new(TimeoutCertificate { epoch: 0, view, groups }))
    }
}
