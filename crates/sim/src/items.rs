//! Builds batches, proofs and motions with the keys that are in force.

use std::rc::Rc;

use meridel_types::{
    Approval, Batch, DEFAULT_VALIDITY_MS, Date, EquivocationProof, Hash, Item, MOTION_VERSION, Member,
    MemberSecrets, Motion, MotionAction, Nonce, ProvenVotingKey, SignedMotion, SignedStatement, Statement,
    StatementKind, Transfer,
    testing::{build_test_member, get_euro},
};
use rand::RngExt;

use crate::{Cluster, get_bank, get_secrets, keys::KEY_GENERATION_COUNT};

impl Cluster {
    /// Returns the key generation of bank `index` that satisfies `is_in_force`, or 0 for no member.
    pub(crate) fn find_generation(
        &self,
        index: usize,
        is_in_force: impl Fn(&Member, &MemberSecrets) -> bool,
    ) -> u64 {
        let member = self.checker.model.members.get(&get_bank(index));
        let matches = |member, generation| is_in_force(member, &self.get_secrets(index, generation));
        member
            .and_then(|member| (0..KEY_GENERATION_COUNT).find(|&generation| matches(member, generation)))
            .unwrap_or(0)
    }

    pub(crate) fn get_secrets(&self, index: usize, generation: u64) -> Rc<MemberSecrets> {
        get_secrets(index, generation, self.config.signature_scheme)
    }

    pub(crate) fn get_voting_generation(&self, index: usize) -> u64 {
        self.find_generation(index, |member, secrets| {
            member.voting_key.key == secrets.voting_key.get_public_key()
        })
    }

    /// Builds a batch that pays `amount` euro cents to the next bank.
    pub fn build_batch(&self, debtor_index: usize, batch_id: &str, amount: u64) -> Batch {
        let creditor = get_bank((debtor_index + 1) % self.config.voter_count);
        Batch::new(
            self.chain_id,
            get_bank(debtor_index),
            batch_id,
            Date::from_unix_ms(self.get_unix_ms()),
            vec![Transfer { creditor, currency: get_euro(), amount, reference: None, uetr: None }],
            self.get_unix_ms() + DEFAULT_VALIDITY_MS,
        )
    }

    pub fn sign_batch(&self, batch: Batch) -> Item {
        let index = self.checker.find_bank_index(batch.debtor).expect("the debtor is a simulated bank");
        let generation = self.find_generation(index, |member, secrets| {
            member.payment_key.key == secrets.payment_key.get_public_key()
        });
        Item::Batch(batch.sign(&self.get_secrets(index, generation).payment_key))
    }

    /// Signs a statement with the voting key of bank `index` that is in force.
    pub fn sign_statement(&self, index: usize, statement: Statement) -> SignedStatement {
        let secrets = self.get_secrets(index, self.get_voting_generation(index));
        SignedStatement { statement, signature: secrets.voting_key.sign(&statement.compute_digest()) }
    }

    /// Returns a prepare vote of the current epoch for a block that does not exist.
    pub fn build_statement(&self, block_byte: u8) -> Statement {
        let (epoch, block_hash) = (self.checker.get_membership().get_epoch(), Hash([block_byte; 32]));
        Statement {
            chain_id: self.chain_id,
            epoch,
            view: 0,
            height: 1,
            kind: StatementKind::Prepare,
            block_hash,
        }
    }

    /// Signs two conflicting votes with the key of bank `index`, which makes that key guilty.
    pub fn build_proof(&mut self, index: usize) -> EquivocationProof {
        let key = self.get_secrets(index, self.get_voting_generation(index)).voting_key.get_public_key();
        self.checker.model.guilty_keys.insert(key);
        let [first, second] = [1, 2].map(|byte| self.sign_statement(index, self.build_statement(byte)));
        EquivocationProof { offender: get_bank(index), first, second }
    }

    /// Returns the approvals of `digest` by all simulated banks, in ascending order.
    pub fn approve_digest(&self, digest: &Hash) -> Vec<Approval> {
        let approve = |index| {
            let generation = self.find_generation(index, |member, secrets| {
                member.governance_key.key == secrets.governance_key.get_public_key()
            });
            Approval::new(get_bank(index), &self.get_secrets(index, generation).governance_key, digest)
        };
        (0..self.config.get_bank_count()).map(approve).collect()
    }

    pub fn build_motion(&mut self, action: MotionAction) -> Box<SignedMotion> {
        let motion = Motion {
            version: MOTION_VERSION,
            chain_id: self.chain_id,
            nonce: Nonce(self.random.random()),
            expires_at_ms: self.get_next_ledger_time_ms() + DEFAULT_VALIDITY_MS,
            note: String::new(),
            action,
        };
        Box::new(SignedMotion { approvals: self.approve_digest(&motion.compute_digest()), motion })
    }

    /// Returns the record with which bank `index` is registered or admitted.
    pub fn build_member(&self, index: usize) -> Box<Member> {
        let registered = self.checker.model.members.get(&get_bank(index)).cloned();
        Box::new(registered.unwrap_or_else(|| build_test_member(&self.get_secrets(index, 0))))
    }

    /// Returns the next voting key that the node of bank `index` holds, if one is left.
    pub fn find_next_voting_key(&self, index: usize) -> Option<ProvenVotingKey> {
        let generation =
            Some(self.get_voting_generation(index) + 1).filter(|&next| next < KEY_GENERATION_COUNT)?;
        Some(ProvenVotingKey::new(get_bank(index), &self.get_secrets(index, generation).voting_key))
    }
}
