//! Every block and certificate within the bounds. The production ledger executes the blocks.

use std::sync::Arc;

use meridel_consensus::BlockRef;
use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_types::{
    Certificate, Entry, EquivocationProof, Hash, Header, Item, MemberSecrets, Membership, MotionAction, Rank,
    Receipt, SignatureScheme, SignedStatement, StatementKind, TimeoutCertificate, Verified, merkle,
    testing::{TEST_TIME_MS, TestConsortium, build_test_member, derive_secrets},
};

use super::{
    bounds::{Behavior, Bounds, Content, EpochBounds, Tenure},
    id_set::IdSet,
};

#[derive(Clone)]
struct LedgerState {
    ledger: Ledger,
    history: Vec<Hash>,
    last_entry: Option<Entry>,
}

/// An epoch as it starts from one closing state. Competing closing states give several.
pub struct Epoch {
    pub membership: Arc<Membership>,
    pub genesis: BlockRef,
    pub bounds: EpochBounds,
    /// The quorum, less the liars.
    pub honest_quorum: usize,
}

pub struct Block {
    pub header: Header,
    pub reference: BlockRef,
    pub epoch_index: usize,
    /// `None` stands for the epoch's genesis.
    pub parent: Option<usize>,
    /// The indexes of the block and its ancestors in the epoch.
    pub branch: IdSet,
    /// An earlier block that differs only in its batch.
    pub twin_index: Option<usize>,
    pub next_epoch_index: Option<usize>,
    name: String,
    state: LedgerState,
}

/// A statement or a timeout, and also the certificate that a quorum of them forms.
pub enum Subject {
    Block {
        block_index: usize,
        certificate: Verified<Certificate>,
    },
    /// Timeouts of at most the certificate's highest rank.
    Timeouts {
        epoch_index: usize,
        certificate: Verified<TimeoutCertificate>,
    },
}

pub struct Universe {
    pub bounds: Bounds,
    consortium: TestConsortium,
    pub epochs: Vec<Epoch>,
    pub blocks: Vec<Block>,
    /// Indexed by subject id.
    pub subjects: Vec<Subject>,
    /// The commit certificates, and any other that the production verifier accepts in a receipt.
    pub final_certificates: IdSet,
    /// For each statement, those with which the production rule takes it as proof.
    pub conflicts: Vec<IdSet>,
    /// The model starts after a boundary, because the first boot fences views 0 and 1 of epoch 0.
    pub setup: (Arc<Membership>, BlockRef, Verified<Certificate>),
}

const KINDS: [StatementKind; 3] = [StatementKind::Proposal, StatementKind::Prepare, StatementKind::Commit];

pub fn compute_subject_id(block_index: usize, kind: StatementKind) -> usize {
    KINDS.len() * block_index + kind as usize
}

fn execute_items(parent: &LedgerState, items: &[Item]) -> Option<LedgerState> {
    let mut execution = Execution::new(&parent.ledger);
    execution.advance_time(TEST_TIME_MS);
    for item in items {
        let Ok(outcome) = execution.apply_item(item, &BatchRecords::default());
        outcome.ok()?;
    }
    let executed = execution.finish();
    let new_hashes = executed.entries.iter().map(|executed| executed.leaf_hash);
    Some(LedgerState {
        history: parent.history.iter().copied().chain(new_hashes).collect(),
        last_entry: executed.entries.last().map(|last| last.entry.clone()).or(parent.last_entry.clone()),
        ledger: executed.ledger,
    })
}

fn build_header(parent: &BlockRef, view: u64, ledger: &Ledger) -> Header {
    Header {
        epoch: ledger.get_membership().get_epoch(),
        view,
        height: parent.get_rank().height + 1,
        parent_hash: parent.get_hash(),
        payload_hash: Hash::ZERO,
        read_root: Hash::ZERO,
        read_count: 0,
        ledger: ledger.compute_commitment(),
    }
}

impl Universe {
    pub fn new(bounds: Bounds) -> Self {
        let banks = bounds.list_banks();
        let voter_count =
            banks.iter().filter(|group| bounds.groups[**group].tenure != Tenure::Joining).count();
        let mut consortium = TestConsortium::new(voter_count, bounds.fault_bound);
        let joining =
            (voter_count..banks.len()).map(|index| derive_secrets(index, 0, SignatureScheme::Ed25519));
        consortium.secrets.extend(joining);
        let ledger = Ledger::new(Arc::clone(&consortium.genesis)).expect("the bounds have 3f + 1 voters");
        let membership = Arc::clone(ledger.get_membership());
        let genesis = BlockRef::from_epoch_start(&membership, ledger.compute_commitment());
        let member = &consortium.genesis.members[0];
        let action = MotionAction::ChangeAddresses { bank: member.bank, addresses: member.addresses.clone() };
        let motion = Item::Motion(Box::new(consortium.approve_motion(action, 0)));
        let closing =
            execute_items(&LedgerState { ledger, history: Vec::new(), last_entry: None }, &[motion])
                .expect("every voter approves the motion");
        let certificate = consortium.certify(
            &membership,
            StatementKind::Commit,
            build_header(&genesis, 2, &closing.ledger),
        );
        let mut universe = Self {
            bounds,
            consortium,
            epochs: Vec::new(),
            blocks: Vec::new(),
            subjects: Vec::new(),
            final_certificates: IdSet::default(),
            conflicts: Vec::new(),
            setup: (membership, genesis, Verified::assume_verified(certificate)),
        };
        universe.add_epoch(&closing, 0);
        universe.add_block_subjects();
        (0..universe.epochs.len()).for_each(|index| universe.add_timeout_subjects(index));
        assert!(universe.subjects.len() <= IdSet::CAPACITY, "the bounds give too many certificates");
        universe
    }

    pub fn get_secrets(&self, bank_index: usize) -> &MemberSecrets {
        &self.consortium.secrets[bank_index]
    }

    /// Returns the index of the epoch that `closing` opens, if it is closing and within the bounds.
    fn add_epoch(&mut self, closing: &LedgerState, depth: usize) -> Option<usize> {
        let bounds = *self.bounds.epochs.get(depth)?;
        let (ledger, _) = closing.ledger.open_next_epoch()?;
        let membership = Arc::clone(ledger.get_membership());
        let genesis = BlockRef::from_epoch_start(&membership, ledger.compute_commitment());
        if let Some(index) = self.epochs.iter().position(|epoch| epoch.genesis == genesis) {
            return Some(index);
        }
        let liar_count = std::iter::zip(self.bounds.list_banks(), &self.consortium.secrets)
            .filter(|(group, _)| self.bounds.groups[*group].behavior == Behavior::Liar)
            .filter(|(_, secrets)| membership.find_index(secrets.bank).is_some())
            .count();
        let index = self.epochs.len();
        self.epochs.push(Epoch {
            honest_quorum: membership.get_quorum() - liar_count,
            membership,
            genesis,
            bounds,
        });
        self.add_children(index, depth, None, &LedgerState { ledger, ..closing.clone() });
        Some(index)
    }

    fn add_children(&mut self, epoch_index: usize, depth: usize, parent: Option<usize>, state: &LedgerState) {
        let Epoch { genesis, bounds, .. } = self.epochs[epoch_index];
        let reference = parent.map_or(genesis, |index| self.blocks[index].reference);
        if reference.get_rank().height == bounds.max_height {
            return;
        }
        let contents =
            if state.ledger.is_closing() { &[Content::Empty, Content::Batch] } else { bounds.contents };
        for view in reference.get_rank().view..bounds.view_count {
            let mut batch_index = None;
            for &content in contents {
                let Some(state) = execute_items(state, &self.build_items(content)) else { continue };
                let (header, index) = (build_header(&reference, view, &state.ledger), self.blocks.len());
                let parent_name = parent.map_or("genesis".into(), |index| format!("block {index}"));
                self.blocks.push(Block {
                    name: format!(
                        "block {index} (epoch {}, view {view}, {content:?} on {parent_name})",
                        header.epoch
                    ),
                    header,
                    reference: BlockRef::from_header(&header),
                    epoch_index,
                    parent,
                    branch: parent.map_or(IdSet::default(), |index| self.blocks[index].branch).with(index),
                    twin_index: (content == Content::Batch).then(|| batch_index.replace(index)).flatten(),
                    next_epoch_index: None,
                    state: state.clone(),
                });
                self.blocks[index].next_epoch_index = self.add_epoch(&state, depth + 1);
                self.add_children(epoch_index, depth, Some(index), &state);
            }
        }
    }

    fn build_items(&self, content: Content) -> Vec<Item> {
        match content {
            Content::Empty => Vec::new(),
            Content::Batch => {
                vec![Item::Batch(self.consortium.sign_batch(0, &self.blocks.len().to_string(), &[(1, 1)]))]
            }
            Content::MembershipChange => {
                // Backwards, so that the admissions make room for the exclusions.
                let banks = std::iter::zip(self.bounds.list_banks(), &self.consortium.secrets).rev();
                let actions = banks.filter_map(|(group, secrets)| match self.bounds.groups[group].tenure {
                    Tenure::Staying => None,
                    Tenure::Leaving => Some(MotionAction::Exclude { bank: secrets.bank }),
                    Tenure::Joining => {
                        Some(MotionAction::Admit { member: Box::new(build_test_member(secrets)) })
                    }
                });
                actions
                    .map(|action| Item::Motion(Box::new(self.consortium.approve_motion(action, 0))))
                    .collect()
            }
        }
    }

    /// The certificates are built in advance. A voter gets one only after its votes exist.
    fn add_block_subjects(&mut self) {
        let mut statements = Vec::new();
        let voting_key = &self.consortium.secrets[0].voting_key;
        for (block_index, block) in self.blocks.iter().enumerate() {
            let membership = &self.epochs[block.epoch_index].membership;
            for kind in KINDS {
                let certificate = self.consortium.certify(membership, kind, block.header);
                let receipt = block.build_receipt(&certificate);
                if kind == StatementKind::Commit || receipt.verify(membership).is_ok() {
                    self.final_certificates = self.final_certificates.with(self.subjects.len());
                }
                let statement = block.header.build_statement(self.consortium.chain_id, kind);
                statements.push(SignedStatement {
                    statement,
                    signature: voting_key.sign(&statement.compute_digest()),
                });
                self.subjects.push(Subject::Block {
                    block_index,
                    certificate: Verified::assume_verified(certificate),
                });
            }
        }
        let offender = self.consortium.secrets[0].bank;
        let collect_conflicts = |&first: &SignedStatement| {
            let is_proof = |id: &usize| {
                EquivocationProof { offender, first, second: statements[*id] }.verify(&self.setup.0).is_ok()
            };
            (0..statements.len()).filter(is_proof).collect()
        };
        self.conflicts = statements.iter().map(collect_conflicts).collect();
    }

    fn add_timeout_subjects(&mut self, epoch_index: usize) {
        let Epoch { membership, bounds, .. } = &self.epochs[epoch_index];
        let blocks = self.blocks.iter().filter(|block| block.epoch_index == epoch_index);
        let ranks: std::collections::BTreeSet<_> =
            blocks.map(|block| block.header.get_rank()).chain([Rank::default()]).collect();
        for view in 0..bounds.view_count - 1 {
            for &rank in ranks.iter().filter(|rank| rank.view <= view) {
                // The signer reads only the ranks of a verified certificate.
                let groups = vec![(rank, self.setup.2.votes.clone())];
                let certificate =
                    Arc::new(TimeoutCertificate { epoch: membership.get_epoch(), view, groups });
                self.subjects.push(Subject::Timeouts {
                    epoch_index,
                    certificate: Verified::assume_verified(certificate),
                });
            }
        }
    }

    pub fn find_epoch(&self, subject_id: usize) -> &Epoch {
        match self.subjects[subject_id] {
            Subject::Block { block_index, .. } => &self.epochs[self.blocks[block_index].epoch_index],
            Subject::Timeouts { epoch_index, .. } => &self.epochs[epoch_index],
        }
    }

    pub fn find_block(&self, subject_id: usize) -> Option<(&Block, &Verified<Certificate>)> {
        match &self.subjects[subject_id] {
            Subject::Block { block_index, certificate } => Some((&self.blocks[*block_index], certificate)),
            Subject::Timeouts { .. } => None,
        }
    }

    pub fn find_timeouts(&self, subject_id: usize) -> Option<&Verified<TimeoutCertificate>> {
        match &self.subjects[subject_id] {
            Subject::Block { .. } => None,
            Subject::Timeouts { certificate, .. } => Some(certificate),
        }
    }

    pub fn describe_subject(&self, subject_id: usize) -> String {
        match &self.subjects[subject_id] {
            Subject::Block { block_index, certificate } => {
                format!("{:?} of {}", certificate.kind, self.blocks[*block_index].name)
            }
            Subject::Timeouts { certificate, .. } => {
                let (TimeoutCertificate { epoch, view, .. }, rank) =
                    (&**certificate, certificate.get_highest_rank());
                format!("Timeout (epoch {epoch}, view {view}, at most {rank:?})")
            }
        }
    }
}

impl Block {
    fn build_receipt(&self, certificate: &Arc<Certificate>) -> Receipt {
        let position = self.state.history.len() as u64 - 1;
        Receipt {
            position,
            entry: self.state.last_entry.clone().expect("the history holds the first motion"),
            path: self.state.history.iter().copied().collect::<merkle::Tree>().build_path(position),
            certificate: Arc::clone(certificate),
        }
    }

    /// Returns the first position at which the two histories hold different entries.
    pub fn find_divergence(&self, other: &Self) -> Option<usize> {
        std::iter::zip(&self.state.history, &other.state.history).position(|(left, right)| left != right)
    }
}
