//! The executor and its jobs, on a chain without a cluster.

use std::sync::Arc;

use meridel_consensus::BlockRef;
use meridel_ledger::{BatchIndex, BatchRecords, Ledger};
use meridel_types::{
    BankId, Batch, BatchKey, BatchRecord, Hash, Header, Item, Payload, Priority, SignedBatch, StatementKind,
    Uetr, Verified,
    testing::{TEST_TIME_MS, TestConsortium},
};

use super::{
    AssembledBlock, BlockInput, ExecutionJob, Executor, JobContext, JobOutcome, JobPurpose, ProposalSlot,
};
use crate::{
    Cut, Proposal, StoreError, TableReader, VoteRouting,
    ordering::chain::{Block, BlockKey, Chain, compute_block_key, get_block_key},
};

/// `None` stands for a disk on which every read fails.
struct TestTable(Option<BatchRecords>);

impl TestTable {
    fn get_records(&self) -> Result<&BatchRecords, StoreError> {
        self.0.as_ref().ok_or_else(|| StoreError::Failed("read error".into()))
    }
}

impl TableReader for TestTable {
    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError> {
        Ok(self.get_records()?.get(key).copied())
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, StoreError> {
        let Ok(are_settled) = self.get_records()?.find_settled_uetrs(debtor, uetrs, time_ms);
        Ok(are_settled)
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        self.0.as_ref().map_or(vec![false; batches.len()], |records| records.screen_batches(batches))
    }
}

struct Fixture {
    consortium: TestConsortium,
    chain: Chain,
    table: TestTable,
    executor: Executor,
    slot: Option<ProposalSlot>,
    has_cut: bool,
    /// Two children of the root, and a child of the first.
    parent: BlockKey,
    sibling: BlockKey,
    child: BlockKey,
}

impl Fixture {
    fn new() -> Self {
        let consortium = TestConsortium::new(4, 1);
        let ledger = Ledger::new(Arc::clone(&consortium.genesis)).unwrap();
        let genesis = BlockRef::from_epoch_start(ledger.get_membership(), ledger.compute_commitment());
        let root = get_block_key(&genesis);
        let mut fixture = Self {
            consortium,
            chain: Chain::new(ledger, genesis),
            table: TestTable(Some(BatchRecords::default())),
            executor: Executor::default(),
            slot: None,
            has_cut: true,
            parent: root,
            sibling: root,
            child: root,
        };
        fixture.parent = fixture.insert_block(root, ("parent", 1));
        fixture.sibling = fixture.insert_block(root, ("sibling", 2));
        fixture.child = fixture.insert_block(fixture.parent, ("child", 3));
        fixture.slot = Some(ProposalSlot { view: 0, parent_key: fixture.parent, has_lanes: true });
        fixture
    }

    /// Each payment is a batch id and the byte of its UETR.
    fn start_job(
        &mut self,
        parent_key: BlockKey,
        purpose: JobPurpose,
        payments: &[(&str, u8)],
    ) -> ExecutionJob {
        let build_item = |&(batch_id, uetr_byte): &(&str, u8)| {
            let mut batch = self.consortium.build_batch(0, batch_id, &[(1, 1)]);
            batch.transfers[0].uetr = Some(Uetr([uetr_byte; 16]));
            Item::Batch(batch.sign(&self.consortium.secrets[0].payment_key))
        };
        let inline = Payload { items: payments.iter().map(build_item).collect(), read_markers: Vec::new() };
        let input = BlockInput { time_ms: TEST_TIME_MS, inline, contents: Vec::new() };
        self.executor.start_job(&self.chain, parent_key, purpose, input).unwrap()
    }

    fn build_own_purpose(&self) -> JobPurpose {
        JobPurpose::OwnBlock { slot: self.slot.unwrap(), started_us: 0 }
    }

    fn build_cut_purpose(&self) -> JobPurpose {
        let proposal = Proposal::clone(&self.chain.find_block(self.child).unwrap().proposal);
        let cut = Arc::new(Cut { proposal, ranges: Vec::new(), credit_bytes: 0 });
        JobPurpose::Cut { key: self.child, cut, justification: None }
    }

    /// Returns `None` for a stale result.
    fn finish_job(&mut self, job: ExecutionJob) -> Result<Option<AssembledBlock>, StoreError> {
        let context = JobContext { chain: &self.chain, slot: self.slot, is_cut_pending: self.has_cut };
        Ok(match self.executor.finish_job(job.run(&self.table), &context)?.unwrap() {
            JobOutcome::Current(.., block) => Some(*block),
            JobOutcome::Stale(_) => None,
        })
    }

    fn insert_block(&mut self, parent_key: BlockKey, payment: (&str, u8)) -> BlockKey {
        self.slot = Some(ProposalSlot { view: 0, parent_key, has_lanes: true });
        let job = self.start_job(parent_key, self.build_own_purpose(), &[payment]);
        self.insert_result(parent_key, job)
    }

    fn insert_result(&mut self, parent_key: BlockKey, job: ExecutionJob) -> BlockKey {
        let AssembledBlock { payload, payload_hash, commitment, executed, .. } =
            self.finish_job(job).unwrap().unwrap();
        let header = Header {
            epoch: 0,
            view: 0,
            height: parent_key.0 + 1,
            parent_hash: parent_key.1,
            payload_hash,
            read_root: Hash::ZERO,
            read_count: 0,
            ledger: commitment,
        };
        let signature = self.consortium.secrets[0].voting_key.sign(&Hash::ZERO);
        let proposal =
            Proposal { header, signature, routing: VoteRouting::All, justification: None, payload };
        let block = Block {
            reference: BlockRef::from_header(&header),
            proposal: Arc::new(proposal),
            justification: None,
            executed,
            byte_count: 0,
            lanes: None,
            received_us: 0,
            is_logged: false,
        };
        self.chain.insert_block(block, std::iter::empty());
        compute_block_key(&header)
    }

    fn commit_block(&mut self, key: BlockKey) {
        let header = self.chain.find_block(key).unwrap().proposal.header;
        let certificate =
            self.consortium.certify(self.chain.ledger.get_membership(), StatementKind::Commit, header);
        for block in self.chain.move_root(Verified::assume_verified(certificate)) {
            self.table.0.iter_mut().for_each(|records| records.extend(Arc::clone(&block.executed.records)));
        }
    }

    fn enter_next_epoch(&mut self) {
        let (ledger, membership) = (self.chain.ledger.clone(), self.chain.ledger.get_membership());
        let genesis = BlockRef::from_epoch_start(membership, ledger.compute_commitment());
        self.chain = Chain::new(ledger, genesis);
    }

    fn edit_slot(&mut self, edit: impl FnOnce(&mut ProposalSlot)) {
        edit(self.slot.as_mut().unwrap());
    }
}

type Event = fn(&mut Fixture);

/// Each failed view can leave a sibling with the same resolution, which no payload accounts for.
#[test]
fn a_resolution_counts_against_the_memory_of_the_block_tree() {
    let mut fixture = Fixture::new();
    let batch = fixture.consortium.build_batch(0, "waiting", &[(1, 1 << 40); 100]);
    let batch = Batch { queue: Some(Priority::Normal), expires_at_ms: TEST_TIME_MS, ..batch };
    let items = vec![Item::Batch(batch.sign(&fixture.consortium.secrets[0].payment_key))];
    let (mut parent_key, mut byte_counts) = (fixture.child, Vec::new());
    for (time_ms, items) in [(TEST_TIME_MS, items), (TEST_TIME_MS + 1, Vec::new())] {
        fixture.slot = Some(ProposalSlot { view: 0, parent_key, has_lanes: true });
        let input =
            BlockInput { time_ms, inline: Payload { items, read_markers: Vec::new() }, contents: Vec::new() };
        let job = fixture.executor.start_job(&fixture.chain, parent_key, fixture.build_own_purpose(), input);
        parent_key = fixture.insert_result(parent_key, job.unwrap());
        byte_counts.push(fixture.chain.compute_byte_count());
    }
    assert!(byte_counts[1] - byte_counts[0] > 100 * 60, "{byte_counts:?}");
}

#[test]
fn a_result_counts_only_if_its_parent_its_table_and_its_purpose_remain() {
    // Each event, and whether the leader's result and the voter's still count after it.
    let cases: [(&str, Event, [bool; 2]); 12] = [
        ("nothing", |_| {}, [true, true]),
        ("the parent commits", |fixture| fixture.commit_block(fixture.parent), [true, true]),
        ("another branch commits", |fixture| fixture.commit_block(fixture.sibling), [false, false]),
        ("a child of the parent commits", |fixture| fixture.commit_block(fixture.child), [false, false]),
        ("an epoch starts", Fixture::enter_next_epoch, [false, false]),
        ("a snapshot is installed", |fixture| fixture.chain.is_restoring = true, [false, false]),
        ("the table is restored", |fixture| fixture.executor.invalidate_jobs(), [false, false]),
        ("the signer times out", |fixture| fixture.slot = None, [false, true]),
        ("the node leads a later view", |fixture| fixture.edit_slot(|slot| slot.view = 4), [false, true]),
        (
            "a higher certificate arrives",
            |fixture| fixture.edit_slot(|slot| slot.parent_key.0 += 1),
            [false, true],
        ),
        ("the data path changes", |fixture| fixture.edit_slot(|slot| slot.has_lanes = false), [false, true]),
        ("the cut is dropped", |fixture| fixture.has_cut = false, [true, false]),
    ];
    for (name, event, expected) in cases {
        let actual = [Fixture::build_own_purpose, Fixture::build_cut_purpose].map(|build_purpose| {
            let mut fixture = Fixture::new();
            let job = fixture.start_job(fixture.parent, build_purpose(&fixture), &[("new", 9)]);
            assert!(fixture.executor.is_busy());
            event(&mut fixture);
            let is_current = fixture.finish_job(job).unwrap().is_some();
            assert!(!fixture.executor.is_busy());
            is_current
        });
        assert_eq!(actual, expected, "{name}");
    }
}

/// The job screens and looks up at an unknown ledger size between that of its start and that of its parent.
#[test]
fn a_job_sees_each_ancestor_whenever_that_commits() {
    let events: [Event; 3] = [
        |_| {},
        |fixture| fixture.commit_block(fixture.parent),
        |fixture| fixture.commit_block(fixture.child),
    ];
    for (start_index, run_index) in [(0, 0), (0, 1), (0, 2), (1, 0), (1, 2), (2, 0)] {
        let mut fixture = Fixture::new();
        events[start_index](&mut fixture);
        let payments = [("parent", 1), ("child", 3), ("a", 1), ("b", 3), ("sibling", 2)];
        let job = fixture.start_job(fixture.child, fixture.build_own_purpose(), &payments);
        events[run_index](&mut fixture);
        let block = fixture.finish_job(job).unwrap().unwrap();
        let actual = block.executed.entries.iter().map(|executed| executed.entry.count_settled_transfers());
        assert_eq!(
            (block.skips.len(), Vec::from_iter(actual)),
            (2, vec![0, 0, 1]),
            "{start_index} {run_index}"
        );
    }
}

#[test]
fn a_read_error_fails_a_result_that_counts() {
    for (has_cut, is_error_expected) in [(true, true), (false, false)] {
        let mut fixture = Fixture::new();
        let job = fixture.start_job(fixture.parent, fixture.build_cut_purpose(), &[("new", 9)]);
        (fixture.table, fixture.has_cut) = (TestTable(None), has_cut);
        let outcome = fixture.finish_job(job).map(|block| block.is_some()).map_err(drop);
        assert_eq!(outcome, if is_error_expected { Err(()) } else { Ok(false) });
    }
}

#[test]
fn no_job_follows_that_of_an_own_block_or_starts_without_its_parent() {
    let mut fixture = Fixture::new();
    let try_start = |fixture: &mut Fixture, parent_key| {
        let purpose = fixture.build_own_purpose();
        fixture.executor.start_job(&fixture.chain, parent_key, purpose, BlockInput::default()).is_some()
    };
    let keys = [(1, Hash::ZERO), fixture.parent, fixture.parent];
    assert_eq!(keys.map(|key| try_start(&mut fixture, key)), [false, true, false]);
}

#[test]
fn a_queued_job_counts_only_if_the_job_before_it_has_given_its_block() {
    // The payment of the first job, whether its cut remains, and the skips of the second job if that counts.
    for (payment, has_cut, expected) in
        [(("child", 3), true, Some(2)), (("child", 3), false, None), (("false", 9), true, None)]
    {
        let mut fixture = Fixture::new();
        let first = fixture.start_job(fixture.parent, fixture.build_cut_purpose(), &[payment]);
        let payments = [("parent", 1), ("child", 3), ("new", 4)];
        let second = fixture.start_job(fixture.child, fixture.build_own_purpose(), &payments);
        fixture.has_cut = has_cut;
        assert_eq!(fixture.finish_job(first).unwrap().is_some(), has_cut);
        assert_eq!(
            fixture.finish_job(second).unwrap().map(|block| block.skips.len()),
            expected,
            "{payment:?}"
        );
    }
}

#[test]
fn each_chunk_of_a_large_block_is_screened_against_the_branch() {
    let (mut fixture, batch_ids) =
        (Fixture::new(), Vec::from_iter((0..250).map(|index: u8| index.to_string())));
    // Only the last payment has the UETR of an ancestor.
    let payments = Vec::from_iter(std::iter::zip(batch_ids.iter().map(String::as_str), (4..253).chain([1])));
    let job = fixture.start_job(fixture.parent, fixture.build_own_purpose(), &payments);
    let entries = fixture.finish_job(job).unwrap().unwrap().executed.entries;
    let settled_counts =
        Vec::from_iter(entries.iter().map(|executed| executed.entry.count_settled_transfers()));
    assert_eq!(settled_counts, [vec![1; 249], vec![0]].concat());
}
