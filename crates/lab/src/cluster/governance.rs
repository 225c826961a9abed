//! Flags, proofs and motions, made with the keys in the cluster directory.

use std::{sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use meridel_client::{VerifiedRead, get_unix_ms};
use meridel_types::{
    Accusation, Approval, BankId, Certificate, DAY_MS, Decision, EntryBody, Hash, MOTION_VERSION,
    MemberStatus, Motion, MotionAction, Nonce, ProvenVotingKey, Receipt, SignedMotion, SignedStatement,
    Statement, StatementKind, VotingSecretKey, api::Verdict,
};
use rand::seq::IndexedRandom;

use super::Cluster;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const FLAG_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// Two conflicting votes, signed with the key of the accused.
    Proof,
    /// Two conflicting votes, signed with another key.
    Forged,
    /// Real votes of the accused that do not conflict.
    Replayed,
}

/// Says when to stop retrying.
pub type Cancellation<'a> = &'a dyn Fn() -> bool;

fn retry<T>(is_cancelled: Cancellation<'_>, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    loop {
        match attempt() {
            Err(_) if !is_cancelled() => thread::sleep(RETRY_DELAY),
            result => return result,
        }
    }
}

fn sign_statement(key: &VotingSecretKey, statement: Statement) -> SignedStatement {
    SignedStatement { statement, signature: key.sign(&statement.compute_digest()) }
}

fn get_decision(receipt: Receipt) -> Result<Decision> {
    match receipt.entry.body {
        EntryBody::Proof { decision, .. } | EntryBody::Motion { decision, .. } => Ok(decision),
        EntryBody::Batch { .. } | EntryBody::Resolution { .. } => {
            bail!("position {} holds transfers, expected a decision", receipt.position)
        }
    }
}

pub fn list_excluded(read: &VerifiedRead) -> Vec<BankId> {
    let excluded =
        read.members.iter().filter(|record| matches!(record.status, MemberStatus::Excluded { .. }));
    excluded.map(|record| record.member.bank).collect()
}

impl Cluster {
    /// Returns the key with which `index` votes in the newest verified epoch, or else its first key.
    fn find_voting_key(&self, index: usize) -> Result<VotingSecretKey> {
        let membership = self.operator.get_verifier().get_newest_membership();
        let voter = membership.get_voters().find(|voter| voter.bank == self.get_bank_id(index));
        let keys = self.get_node(index).read_voting_keys()?;
        let key = keys.iter().find(|key| voter.is_none_or(|voter| voter.key == key.get_public_key()));
        key.cloned().with_context(|| format!("the cluster directory lacks the voting key of bank {index}"))
    }

    /// Prefers a commit certificate that `accused` has signed.
    fn find_certificate(&self, accused: BankId) -> Result<Arc<Certificate>> {
        let mut attempt_count = 0;
        loop {
            let read =
                self.runtime.block_on(self.get_live_client(ATTEMPT_TIMEOUT).read_state(None, false))?;
            attempt_count += 1;
            let voter_index = read.membership.find_index(accused);
            if attempt_count == 3
                || voter_index.is_none_or(|index| read.certificate.votes.signers.contains(index))
            {
                return Ok(read.certificate);
            }
        }
    }

    pub fn build_accusation(
        &self,
        index: usize,
        evidence: Evidence,
        is_cancelled: Cancellation<'_>,
    ) -> Result<Accusation> {
        let (accused, verifier) = (self.get_bank_id(index), self.operator.get_verifier());
        let (chain_id, epoch, kind) =
            (verifier.get_chain_id(), verifier.get_newest_epoch(), StatementKind::Prepare);
        let statements = if evidence == Evidence::Replayed {
            // Signatures are deterministic, so signing a certified block again yields the real votes.
            let header = retry(is_cancelled, || self.find_certificate(accused))?.header;
            let second_kind = if rand::random() { StatementKind::Commit } else { kind };
            [StatementKind::Commit, second_kind].map(|kind| header.build_statement(chain_id, kind))
        } else {
            [1, 2].map(|byte| Statement {
                chain_id,
                epoch,
                view: 0,
                height: 1,
                kind,
                block_hash: Hash([byte; 32]),
            })
        };
        let key = match evidence {
            Evidence::Forged => {
                VotingSecretKey::from_seed(self.get_genesis().signature_scheme, rand::random())
            }
            Evidence::Proof | Evidence::Replayed => self.find_voting_key(index)?,
        };
        Ok(Accusation {
            accused,
            evidence: Some(statements.map(|statement| sign_statement(&key, statement))),
        })
    }

    /// Raises the flag as the operator of a live, honest node other than the accused.
    pub fn raise_flag(&self, accusation: &Accusation, is_cancelled: Cancellation<'_>) -> Result<Verdict> {
        retry(is_cancelled, || {
            let mut nodes =
                if self.is_local { self.list_honest_nodes() } else { (0..self.get_voter_count()).collect() };
            let membership = self.operator.get_verifier().get_newest_membership();
            nodes.retain(|&index| {
                let bank = self.get_bank_id(index);
                bank != accusation.accused && membership.find_index(bank).is_some()
            });
            let client = self
                .get_node_client(*nodes.choose(&mut rand::rng()).context("no node is live")?, FLAG_TIMEOUT);
            Ok(self.runtime.block_on(client.raise_flag(accusation.clone()))?.verdict)
        })
    }

    /// Flags `index` with a proof, and submits it until it is decided. For a bank that is already
    /// excluded or refused, it returns that state.
    pub fn prove_offense(&self, index: usize, is_cancelled: Cancellation<'_>) -> Result<Decision> {
        let mut is_flagged = false;
        retry(is_cancelled, || {
            // Built anew, since a readmission may have changed the key.
            let accusation = self.build_accusation(index, Evidence::Proof, is_cancelled)?;
            if !std::mem::replace(&mut is_flagged, true) {
                self.raise_flag(&accusation, is_cancelled)?;
            }
            let (client, proof) = (self.get_live_client(ATTEMPT_TIMEOUT), accusation.to_proof()?);
            let error = match self.runtime.block_on(client.submit_proof(&proof)) {
                Ok(receipt) => return get_decision(receipt),
                Err(error) => error,
            };
            let read = self.read_ledger(ATTEMPT_TIMEOUT)?;
            if list_excluded(&read).contains(&proof.offender) {
                return Ok(Decision::Applied { excluded: vec![proof.offender] });
            }
            let mut refusals = read.halt.into_iter().flat_map(|halt| halt.refusals);
            Ok(Decision::Refused(refusals.find(|refusal| refusal.bank == proof.offender).ok_or(error)?))
        })
    }

    /// Submits a motion that every voter approves, until it is decided.
    pub fn pass_motion(&self, action: MotionAction, is_cancelled: Cancellation<'_>) -> Result<Decision> {
        let motion = Motion {
            version: MOTION_VERSION,
            chain_id: self.operator.get_verifier().get_chain_id(),
            nonce: Nonce::generate(),
            expires_at_ms: get_unix_ms() + DAY_MS,
            note: "meridel-lab".into(),
            action,
        };
        let (digest, membership) =
            (motion.compute_digest(), self.operator.get_verifier().get_newest_membership());
        let mut approvals = Vec::new();
        for (index, node) in self.devnet.get_nodes().iter().enumerate() {
            if index < self.get_voter_count() || membership.find_index(node.get_bank()).is_some() {
                approvals.push(Approval::new(
                    node.get_bank(),
                    &self.get_secrets(index)?.governance_key,
                    &digest,
                ));
            }
        }
        let signed = SignedMotion { motion, approvals };
        let submit =
            || Ok(self.runtime.block_on(self.get_live_client(ATTEMPT_TIMEOUT).submit_motion(&signed))?);
        get_decision(retry(is_cancelled, submit)?)
    }

    pub fn exclude_by_motion(&self, index: usize, is_cancelled: Cancellation<'_>) -> Result<Decision> {
        self.pass_motion(MotionAction::Exclude { bank: self.get_bank_id(index) }, is_cancelled)
    }

    /// Readmits `index` under the spare key that follows its registered one.
    pub fn readmit_bank(&self, index: usize, is_cancelled: Cancellation<'_>) -> Result<Decision> {
        let (bank, keys) = (self.get_bank_id(index), self.get_node(index).read_voting_keys()?);
        let members = retry(is_cancelled, || self.read_ledger(ATTEMPT_TIMEOUT))?.members;
        let record =
            members.iter().find(|record| record.member.bank == bank).context("the bank is no member")?;
        let key_index = keys.iter().position(|key| key.get_public_key() == record.member.voting_key.key);
        let key_index = key_index.map_or(keys.len(), |index| index + 1);
        ensure!(key_index < keys.len(), "bank {index} has no spare voting key left; raise --spare-keys");
        let voting_key = ProvenVotingKey::new(bank, &keys[key_index]);
        let decision = self.pass_motion(MotionAction::Readmit { bank, voting_key }, is_cancelled)?;
        // The receipt is of the old epoch. A read makes the verifier learn the new key.
        retry(is_cancelled, || self.read_ledger(ATTEMPT_TIMEOUT))?;
        Ok(decision)
    }
}

/// Describes the result of a proof or a motion for the timeline.
pub fn describe_decision(decision: &Decision) -> String {
    match decision {
        Decision::Applied { .. } => "applied".into(),
        Decision::Refused(_) => "refused, the ledger halts".into(),
        Decision::Rejected(rejection) => format!("rejected ({rejection:?})"),
    }
}
