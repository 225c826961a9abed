//! A small certified ledger of four epochs, with one entry of each kind.

use std::sync::Arc;

use meridel_types::{
    merkle::{ProofSource, Tree, hash_leaf},
    testing::{TEST_TIME_MS, TestConsortium, build_test_member, derive_secrets, get_euro},
    *,
};

pub const SCHEMES: [SignatureScheme; 2] = [SignatureScheme::Ed25519, SignatureScheme::Bls12381];

pub fn hash_label(label: &str) -> Hash {
    Hash::digest_parts(&[label.as_bytes()])
}

pub struct TestEpoch {
    pub membership: Membership,
    /// Holds the keys that were current in this epoch.
    pub signers: TestConsortium,
    pub certificate: Arc<Certificate>,
}

impl TestEpoch {
    pub fn certify(&self, kind: StatementKind, header: Header) -> Arc<Certificate> {
        self.signers.certify(&self.membership, kind, header)
    }

    pub fn sign(&self, voter: VoterIndex, digest: &Hash) -> VoteSignature {
        let bank = self.membership.get_voter(voter).unwrap().bank;
        self.signers.secrets.iter().find(|secrets| secrets.bank == bank).unwrap().voting_key.sign(digest)
    }

    /// Returns valid votes of exactly `voters`, whether or not they are a quorum.
    pub fn collect_votes(
        &self,
        voters: impl IntoIterator<Item = VoterIndex>,
        digest: &Hash,
    ) -> MultiSignature {
        let votes = voters.into_iter().map(|voter| (voter, self.sign(voter, digest))).collect();
        self.membership.aggregate_votes(digest, votes).unwrap()
    }

    pub fn compute_commit_digest(&self) -> Hash {
        self.certificate.header.build_statement(self.signers.chain_id, StatementKind::Commit).compute_digest()
    }
}

pub struct TestLedger {
    pub consortium: TestConsortium,
    pub epochs: Vec<TestEpoch>,
    pub links: Vec<EpochLink>,
    pub entries: Vec<Entry>,
    tree: Tree,
}

impl TestLedger {
    /// Five voters lose one by proof, admit another, and replace a key.
    pub fn new(scheme: SignatureScheme) -> Self {
        // A fixed version keeps the published vectors unchanged by new rules.
        let consortium = TestConsortium::with_scheme(5, 1, scheme).with_rules_version(2);
        let mut signers = consortium.clone();
        let mut membership = consortium.genesis.build_membership().unwrap();
        let mut ledger =
            Self { consortium, epochs: vec![], links: vec![], entries: vec![], tree: Tree::default() };
        let (new_bank, new_keys) = (derive_secrets(5, 0, scheme), derive_secrets(0, 1, scheme));
        let build_voter =
            |secrets: &MemberSecrets| Voter { bank: secrets.bank, key: secrets.voting_key.get_public_key() };
        let deltas = [
            Some(MembershipDelta { removed: vec![2], added: vec![] }),
            Some(MembershipDelta { removed: vec![], added: vec![build_voter(&new_bank)] }),
            Some(MembershipDelta { removed: vec![0], added: vec![build_voter(&new_keys)] }),
            None,
        ];
        let bodies = build_bodies(&signers, &new_bank, &new_keys);
        signers.secrets.push(new_bank);
        for (bodies, delta) in std::iter::zip(bodies, deltas) {
            if membership.get_epoch() == 3 {
                signers.secrets[0].voting_key = new_keys.voting_key.clone();
            }
            let next = delta.as_ref().map(|delta| membership.apply_delta(delta).unwrap());
            let header =
                ledger.append(membership.get_epoch(), bodies, next.as_ref().map(Membership::get_hash));
            let certificate = signers.certify(&membership, StatementKind::Commit, header);
            ledger.links.extend(delta.map(|delta| EpochLink { certificate: certificate.clone(), delta }));
            ledger.epochs.push(TestEpoch {
                membership: membership.clone(),
                signers: signers.clone(),
                certificate,
            });
            membership = next.unwrap_or(membership);
        }
        ledger
    }

    fn append(&mut self, epoch: u64, bodies: Vec<EntryBody>, next_membership: Option<Hash>) -> Header {
        let time_ms = TEST_TIME_MS + epoch;
        for body in bodies {
            let entry = Entry { epoch, time_ms, body };
            self.tree.push(entry.compute_leaf_hash());
            self.entries.push(entry);
        }
        let (size, history_root) = (self.tree.get_size(), self.tree.compute_root());
        Header {
            epoch,
            view: 2,
            height: 9,
            parent_hash: hash_label("parent"),
            payload_hash: hash_label("payload"),
            read_root: Tree::default().compute_root(),
            read_count: 0,
            ledger: LedgerCommitment {
                size,
                history_root,
                state_root: hash_label("state"),
                time_ms,
                next_membership,
            },
        }
    }

    pub fn build_path(&self, position: u64, size: u64) -> Vec<Hash> {
        self.tree.build_inclusion_path(position, size).unwrap()
    }

    pub fn build_receipt_file(&self, position: u64) -> ReceiptFile {
        let entry = self.entries[position as usize].clone();
        let certificate = self.epochs[entry.epoch as usize].certificate.clone();
        let path = self.build_path(position, certificate.header.ledger.size);
        let epoch_links = self.links[..entry.epoch as usize].to_vec();
        ReceiptFile {
            version: RECEIPT_VERSION,
            receipt: Receipt { position, entry, path, certificate },
            epoch_links,
        }
    }

    pub fn build_page(&self, start: u64, end: u64) -> HistoryPage {
        let entries = self.entries[start as usize..end as usize].to_vec();
        let certificate = self.epochs[entries[0].epoch as usize].certificate.clone();
        let Ok(frontier) = self.tree.build_frontier(start);
        let Ok(consistency_proof) = self.tree.build_consistency_proof(end, certificate.header.ledger.size);
        HistoryPage { frontier, entries, consistency_proof, certificate }
    }

    /// Answers `query` in epoch 1, from a block that is `distance` blocks after the marker's.
    pub fn build_read(&self, query: &ReadQuery, distance: u64, halt: Option<Halt>) -> ReadProof {
        let nonce_tree: Tree =
            [[1; 16], query.nonce.0, [2; 16]].iter().map(|nonce| hash_leaf(nonce)).collect();
        let payload =
            Payload { items: vec![], read_markers: vec![hash_label("marker"), nonce_tree.compute_root()] };
        let build_record = |(index, member): (usize, &Member)| {
            let status =
                if index == 2 { MemberStatus::Excluded { position: 2 } } else { MemberStatus::Voter };
            MemberRecord { member: member.clone(), status }
        };
        let members: Vec<_> = self.consortium.genesis.members.iter().enumerate().map(build_record).collect();
        let account = Account { currency: get_euro(), balance: -(1 << 53) - 1, credit_limit: MAX_AMOUNT };
        let accounts: Vec<_> =
            members.iter().map(|record| BankAccounts::new(record.member.bank, vec![account])).collect();
        let account_tree: Tree = accounts.iter().map(BankAccounts::compute_leaf_hash).collect();
        let state = StateSummary {
            accounts_root: account_tree.compute_root(),
            member_count: 5,
            members_hash: compute_members_hash(&members),
            rules_hash: Hash([9; 32]),
            governance_hash: hash_label("governance"),
            halt,
        };
        let base = self.epochs[1].certificate.header;
        let ledger =
            LedgerCommitment { state_root: state.compute_root(), next_membership: None, ..base.ledger };
        let read_tree = payload.build_read_tree();
        let mut header =
            Header { height: 1, read_root: read_tree.compute_root(), read_count: 2, ledger, ..base };
        let mut headers = Vec::new();
        for height in 2..2 + distance {
            headers.push(header);
            header = Header { height, parent_hash: header.compute_hash(), ledger, ..base };
        }
        let index = accounts.iter().position(|leaf| Some(leaf.bank) == query.bank);
        ReadProof {
            nonce_path: LeafPath::build(&nonce_tree, 1),
            nonce_count: 3,
            marker_path: LeafPath::build(&read_tree, 1),
            headers,
            certificate: self.epochs[1].certify(StatementKind::Commit, header),
            state,
            accounts: index.map(|index| (accounts[index].clone(), LeafPath::build(&account_tree, index))),
            members: query.include_members.then_some(members),
            queue: query.include_queue.then(Vec::new),
        }
    }
}

/// Returns a batch with every optional field, text outside ASCII, and an amount above 2^53.
pub fn build_full_batch(consortium: &TestConsortium) -> SignedBatch {
    let mut batch = consortium.build_batch(1, "Überweisung-1", &[(0, 125_000), (3, MAX_AMOUNT), (4, 1)]);
    batch.transfers[0].reference = Some("INV-1 \"€\"".into());
    batch.transfers[0].uetr = Some("8a562c67-ca16-48ba-b074-65581be6f011".parse().unwrap());
    batch.transfers[2].creditor = "ABCDDEFF500".parse().unwrap();
    batch.uetr_check = Some(meridel_types::UetrCheck { journal_id: 0xfedc_ba98, ledger_size: 1 });
    (batch.predecessor, batch.not_before_ms) = (Some("Überweisung-0".into()), Some(TEST_TIME_MS - 1));
    batch.sign(&consortium.secrets[1].payment_key)
}

/// Returns the entries of each epoch: positions 0 to 2, 3 and 4, 5 to 7, and 8 to 10.
fn build_bodies(
    consortium: &TestConsortium,
    new_bank: &MemberSecrets,
    new_keys: &MemberSecrets,
) -> [Vec<EntryBody>; 4] {
    let build_payment = |batch_id: &str, amount, result| EntryBody::Batch {
        batch: consortium.sign_batch(0, batch_id, &[(1, amount)]),
        result,
    };
    let build_settled =
        |batch_id| build_payment(batch_id, 100, BatchResult::Executed(vec![Outcome::Settled]));
    let build_motion = |action, decision| EntryBody::Motion {
        motion: Box::new(consortium.approve_motion(action, 7)),
        decision,
    };
    let build_applied = |action| build_motion(action, Decision::Applied { excluded: vec![] });
    let outcomes = vec![Outcome::Settled, Outcome::InsufficientFunds, Outcome::UnknownCreditor];
    let proof = Box::new(consortium.build_proof(2));
    let bank = new_keys.bank;
    let voting_key = ProvenVotingKey::new(bank, &new_keys.voting_key);
    [
        vec![
            build_settled("a"),
            EntryBody::Batch { batch: build_full_batch(consortium), result: BatchResult::Executed(outcomes) },
            EntryBody::Proof { decision: Decision::Applied { excluded: vec![proof.offender] }, proof },
        ],
        vec![
            build_settled("b"),
            build_applied(MotionAction::Admit { member: Box::new(build_test_member(new_bank)) }),
        ],
        vec![
            build_payment("a", 200, BatchResult::Conflict),
            build_payment("c", 100, BatchResult::Expired),
            build_applied(MotionAction::ReplaceVotingKey { bank, voting_key }),
        ],
        vec![
            build_motion(
                MotionAction::Fund { bank, currency: "CHF".parse().unwrap(), amount: -5 },
                Decision::Rejected(MotionRejection::UnknownCurrency),
            ),
            build_payment("d", 100, BatchResult::Executed(vec![Outcome::DuplicateUetr])),
            build_settled("e"),
        ],
    ]
}
