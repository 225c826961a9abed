//! A consortium with keys derived from a seed, for tests and simulations.

use std::sync::Arc;

use crate::{
    Addresses, Approval, BankId, Batch, BatchResult, Certificate, Currency, CurrencyDefinition,
    DEFAULT_VALIDITY_MS, Date, EntryBody, EquivocationProof, GENESIS_VERSION, Genesis, GenesisAccount, Hash,
    Header, HistoryCheck, Member, MemberSecrets, Membership, Motion, MotionAction, Nonce, Outcome,
    SignatureScheme, SignedBatch, SignedMotion, SignedStatement, Statement, StatementKind, Transfer,
    VoterIndex, Withdrawal,
};

/// 2027-01-01T12:00:00Z.
pub const TEST_TIME_MS: u64 = 1_798_804_800_000;
pub const TEST_BALANCE: i64 = 1_000_000;

pub fn get_euro() -> Currency {
    "EUR".parse().expect("EUR is a currency code")
}

/// Derives the keys of bank `index`. Another `generation` gives other keys for the same bank.
pub fn derive_secrets(index: usize, generation: u64, scheme: SignatureScheme) -> MemberSecrets {
    MemberSecrets::from_seeds(BankId::from_devnet_index(index), scheme, |role| {
        Hash::digest_value("meridel/test-key/1", &(index as u64, generation, role)).0
    })
}

pub fn build_test_member(secrets: &MemberSecrets) -> Member {
    let format_address = |port: u16| format!("{}.invalid:{port}", secrets.bank);
    secrets.build_member(Addresses {
        peer: format_address(1),
        stream: format_address(2),
        http: format_address(3),
    })
}

/// A genesis in which each bank has a euro account, with all secret keys.
#[derive(Clone, Debug)]
pub struct TestConsortium {
    pub genesis: Arc<Genesis>,
    pub chain_id: Hash,
    pub secrets: Vec<MemberSecrets>,
}

impl TestConsortium {
    pub fn new(voter_count: usize, fault_bound: u16) -> Self {
        Self::with_scheme(voter_count, fault_bound, SignatureScheme::Ed25519)
    }

    pub fn with_scheme(voter_count: usize, fault_bound: u16, signature_scheme: SignatureScheme) -> Self {
        let secrets: Vec<_> =
            (0..voter_count).map(|index| derive_secrets(index, 0, signature_scheme)).collect();
        let build_account = |secrets: &MemberSecrets| GenesisAccount {
            bank: secrets.bank,
            currency: get_euro(),
            balance: TEST_BALANCE,
            credit_limit: 0,
        };
        let genesis = Genesis {
            version: GENESIS_VERSION,
            name: "test".into(),
            fault_bound,
            signature_scheme,
            currencies: vec![CurrencyDefinition { code: get_euro(), exponent: 2 }],
            members: secrets.iter().map(build_test_member).collect(),
            accounts: secrets.iter().map(build_account).collect(),
        };
        Self { chain_id: genesis.compute_chain_id(), genesis: Arc::new(genesis), secrets }
    }

    /// Makes the ledger start under `rules_version`, which changes the chain id.
    pub fn with_rules_version(mut self, rules_version: u8) -> Self {
        Arc::make_mut(&mut self.genesis).version = rules_version;
        Self { chain_id: self.genesis.compute_chain_id(), ..self }
    }

    /// Builds an unsigned batch from pairs of creditor index and amount, dated `TEST_TIME_MS`.
    pub fn build_batch(&self, debtor_index: usize, batch_id: &str, payments: &[(usize, u64)]) -> Batch {
        let build_transfer = |&(creditor_index, amount): &(usize, u64)| Transfer {
            creditor: BankId::from_devnet_index(creditor_index),
            currency: get_euro(),
            amount,
            reference: None,
            uetr: None,
        };
        Batch::new(
            self.chain_id,
            self.secrets[debtor_index].bank,
            batch_id,
            Date::from_unix_ms(TEST_TIME_MS),
            payments.iter().map(build_transfer).collect(),
            TEST_TIME_MS + DEFAULT_VALIDITY_MS,
        )
    }

    pub fn sign_batch(&self, debtor_index: usize, batch_id: &str, payments: &[(usize, u64)]) -> SignedBatch {
        self.build_batch(debtor_index, batch_id, payments).sign(&self.secrets[debtor_index].payment_key)
    }

    /// Builds a motion that every bank in `secrets` approves.
    pub fn approve_motion(&self, action: MotionAction, nonce: u128) -> SignedMotion {
        let motion = Motion {
            // Valid under every version of the rules.
            version: 1,
            chain_id: self.chain_id,
            nonce: Nonce(nonce.to_le_bytes()),
            expires_at_ms: TEST_TIME_MS + DEFAULT_VALIDITY_MS,
            note: String::new(),
            action,
        };
        let digest = motion.compute_digest();
        let approve = |secrets: &MemberSecrets| Approval::new(secrets.bank, &secrets.governance_key, &digest);
        SignedMotion { motion, approvals: self.secrets.iter().map(approve).collect() }
    }

    /// Builds two conflicting prepare votes signed with the key of bank `index`.
    pub fn build_proof(&self, index: usize) -> EquivocationProof {
        let sign_vote = |byte: u8| {
            let statement = Statement {
                chain_id: self.chain_id,
                epoch: 0,
                view: 0,
                height: 1,
                kind: StatementKind::Prepare,
                block_hash: Hash([byte; 32]),
            };
            SignedStatement {
                statement,
                signature: self.secrets[index].voting_key.sign(&statement.compute_digest()),
            }
        };
        EquivocationProof { offender: self.secrets[index].bank, first: sign_vote(1), second: sign_vote(2) }
    }

    /// Certifies `header` with the first quorum of the voters in `membership`.
    pub fn certify(&self, membership: &Membership, kind: StatementKind, header: Header) -> Arc<Certificate> {
        let digest = header.build_statement(self.chain_id, kind).compute_digest();
        let votes = std::iter::zip(0 as VoterIndex.., membership.get_voters().take(membership.get_quorum()))
            .map(|(index, voter)| {
                let secrets = self.secrets.iter().find(|secrets| secrets.bank == voter.bank);
                (index, secrets.expect("secrets holds every voter").voting_key.sign(&digest))
            })
            .collect();
        let votes = membership.aggregate_votes(&digest, votes).expect("secrets holds the current keys");
        Arc::new(Certificate { kind, header, votes })
    }
}

/// Returns the body of an entry in which every transfer of `batch` has settled.
pub fn build_settled_body(batch: SignedBatch) -> EntryBody {
    EntryBody::Batch { result: BatchResult::Executed(vec![Outcome::Settled; batch.transfers.len()]), batch }
}

/// Returns the record with which a gateway of 0.4.0 refuses `batch`, whose date window had ended at `check`.
pub fn build_legacy_late_refusal(batch: &Batch, check: HistoryCheck) -> Batch {
    let batch_id = batch.compute_late_refusal_id();
    Batch {
        history_check: Some(check),
        withdrawal: Some(Withdrawal { min_ledger_size: 0, message: Vec::new(), delegation: None }),
        ..Batch::new(batch.chain_id, batch.debtor, batch_id, check.date, Vec::new(), u64::MAX)
    }
}
