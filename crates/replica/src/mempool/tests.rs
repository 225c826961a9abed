use meridel_types::testing::TestConsortium;

use super::*;

fn get_source(index: usize, is_watched: bool) -> Source {
    Source { is_watched, bank: BankId::from_devnet_index(index) }
}

/// The mempool of bank 0, of four.
struct Fixture {
    consortium: TestConsortium,
    mempool: Mempool,
    batch_count: usize,
}

impl Fixture {
    fn new(is_leading: bool) -> Self {
        let mut mempool = Mempool::new(BankId::from_devnet_index(0));
        mempool.set_member_count(4);
        mempool.rewind_queues(is_leading);
        Self { consortium: TestConsortium::new(4, 1), mempool, batch_count: 0 }
    }

    fn build_batch(&mut self, debtor: usize, transfer_count: usize) -> SignedBatch {
        self.batch_count += 1;
        let payments = vec![((debtor + 1) % 4, 1); transfer_count];
        self.consortium.sign_batch(debtor, &format!("{:06}", self.batch_count), &payments)
    }

    fn insert_batch(&mut self, source: Source, batch: &SignedBatch) -> bool {
        self.mempool.insert_work(WorkId::from_batch(batch), source, Work::Item(Item::Batch(batch.clone())), 0)
    }

    fn add_batches(
        &mut self,
        source: Source,
        debtor: usize,
        batch_count: usize,
        transfer_count: usize,
    ) -> Vec<SignedBatch> {
        let batches = Vec::from_iter((0..batch_count).map(|_| self.build_batch(debtor, transfer_count)));
        batches.iter().for_each(|batch| assert!(self.insert_batch(source, batch)));
        batches
    }

    fn take_batches(&mut self) -> Vec<SignedBatch> {
        let unwrap_batch =
            |work| if let Work::Item(Item::Batch(batch)) = work { batch } else { panic!("{work:?}") };
        std::iter::from_fn(|| self.mempool.take_unsent_work(Class::Batch)).map(unwrap_batch).collect()
    }

    /// Commits batches of another bank for 1.5 s.
    fn commit_other_batches(&mut self) {
        let batch = self.build_batch(3, 1);
        (1..=15).for_each(|step| self.mempool.remove_committed_batch(&batch, step * 100_000));
    }
}

#[test]
fn a_full_account_refuses_only_its_own_sender() {
    // The source, the debtor, the transfers in a batch, and the account's limit.
    let cases = [
        (get_source(0, true), 0, 1_500, 4 << 20),
        (get_source(0, true), 1, 1_500, 1 << 20),
        (get_source(1, true), 2, 1_500, 128 << 10),
        (get_source(1, false), 2, 1_500, 8 << 20),
        (get_source(1, false), 2, 10_000, 1),
        (get_source(1, true), 2, 10_000, 0),
    ];
    for (source, debtor, transfer_count, limit_bytes) in cases {
        let (mut fixture, mut held) = (Fixture::new(true), Vec::new());
        let mut batch = fixture.build_batch(debtor, transfer_count);
        while fixture.insert_batch(source, &batch) {
            held.push(std::mem::replace(&mut batch, fixture.build_batch(debtor, transfer_count)));
        }
        let expected_count = usize::div_ceil(limit_bytes, batch.get_encoded_length() + OVERHEAD_BYTES);
        assert_eq!(held.len(), expected_count, "{source:?} with {transfer_count} transfers");
        held.iter().for_each(|batch| fixture.mempool.remove_committed_batch(batch, 0));
        assert_eq!((fixture.mempool.get_count(), fixture.mempool.get_byte_count()), (0, 0));
        held.iter().for_each(|batch| assert!(fixture.insert_batch(source, batch)));
        fixture.add_batches(get_source(3, source.is_watched), 3, 1, 1);
    }
}

#[test]
fn debtors_get_equal_bytes_whatever_their_senders_and_batch_sizes() {
    let mut fixture = Fixture::new(true);
    (1..4).for_each(|sender| _ = fixture.add_batches(get_source(sender, false), 1, 20, 200));
    fixture.add_batches(get_source(2, false), 2, 400, 1);
    let (mut byte_counts, last_debtor) = ([0, 0], BankId::from_devnet_index(2));
    for batch in &fixture.take_batches()[..300] {
        byte_counts[usize::from(batch.debtor == last_debtor)] += batch.get_encoded_length() + OVERHEAD_BYTES;
    }
    assert!(byte_counts[0].abs_diff(byte_counts[1]) < 8 << 10, "{byte_counts:?}");
}

#[test]
fn a_follower_forwards_a_window_which_proposals_move() {
    let mut fixture = Fixture::new(false);
    let batches = fixture.add_batches(get_source(0, true), 0, 200, 1);
    let window_count = OWN_WINDOW_BYTES.div_ceil(batches[0].get_encoded_length() + OVERHEAD_BYTES);
    assert_eq!(fixture.take_batches(), batches[..window_count]);
    fixture.mempool.record_proposed_batch(&batches[0]);
    assert_eq!(fixture.take_batches(), batches[window_count..=window_count]);
    fixture.mempool.rewind_queues(false);
    assert_eq!(fixture.take_batches(), batches[..window_count]);
}

#[test]
fn a_queue_that_outlasts_a_burst_has_the_minimum_window() {
    let mut fixture = Fixture::new(false);
    let batches = fixture.add_batches(get_source(0, true), 0, 200, 1);
    let last = fixture.build_batch(0, 1);
    let (id, work) = (WorkId::from_batch(&last), Work::Item(Item::Batch(last)));
    assert!(fixture.mempool.insert_work(id, get_source(0, true), work, MAX_BURST_US));
    let window_count = MIN_WINDOW_BYTES.div_ceil(batches[0].get_encoded_length() + OVERHEAD_BYTES);
    assert_eq!(fixture.take_batches(), batches[..window_count]);
}

#[test]
fn a_round_counts_each_debtor_once() {
    let mut fixture = Fixture::new(false);
    fixture.commit_other_batches();
    let service = fixture.mempool.get_service();
    assert_eq!(service.count_round_bytes(0, 100), 100);
    assert_eq!(service.count_round_bytes(1_500_000, 100), 0);
}

#[test]
fn an_unverified_copy_never_replaces_the_held_batch() {
    let mut fixture = Fixture::new(false);
    let batch = fixture.add_batches(get_source(1, false), 1, 1, 1).remove(0);
    let forged = meridel_types::Batch::clone(&batch).sign(&fixture.consortium.secrets[2].payment_key);
    for source in [get_source(2, false), get_source(2, true), get_source(0, true)] {
        assert!(fixture.insert_batch(source, &forged));
        assert!(fixture.mempool.contains_batch(&batch) && !fixture.mempool.contains_batch(&forged));
    }
}

#[test]
fn a_parked_batch_returns_once_its_condition_holds() {
    let other_key = Fixture::new(true).build_batch(3, 1).get_id_key();
    for (awaited, reached, expected_count) in [
        (Condition::Time(5), Condition::Time(4), 0),
        (Condition::Time(5), Condition::Time(6), 1),
        (Condition::Time(5), Condition::Predecessor(other_key), 0),
        (Condition::Predecessor(other_key), Condition::Time(u64::MAX), 0),
        (Condition::Predecessor(other_key), Condition::Predecessor(other_key), 1),
    ] {
        let mut fixture = Fixture::new(true);
        fixture.add_batches(get_source(1, false), 1, 1, 1);
        let id = WorkId::from_batch(&fixture.take_batches()[0]);
        fixture.mempool.park_batch(id, awaited);
        fixture.mempool.wake_batches(reached);
        assert_eq!(fixture.take_batches().len(), expected_count, "{awaited:?} at {reached:?}");
        fixture.mempool.drop_expired_parked_batches(MAX_PARKED_US);
        assert_eq!(fixture.mempool.get_count(), expected_count);
    }
}

#[test]
fn a_backlog_sheds_only_batches_that_no_other_node_has_had() {
    let propose_all = |fixture: &mut Fixture| {
        fixture.mempool.rewind_queues(true);
        fixture.take_batches();
    };
    let send_successors = |fixture: &mut Fixture| {
        let queue_id = fixture.mempool.get_watched_heads().next().unwrap().queue_id;
        fixture.mempool.collect_successors(queue_id, usize::MAX);
    };
    for share_batches in [propose_all, send_successors] {
        let mut fixture = Fixture::new(false);
        fixture.add_batches(get_source(0, true), 0, 5, 1_500);
        share_batches(&mut fixture);
        let unshared = fixture.add_batches(get_source(0, true), 0, 2, 1_500);
        fixture.mempool.rewind_queues(false);
        fixture.commit_other_batches();
        let shed_batch =
            || fixture.mempool.find_excess_batch().inspect(|id| _ = fixture.mempool.remove_work(id));
        let expected = Vec::from_iter(unshared.iter().rev().map(WorkId::from_batch));
        assert_eq!(Vec::from_iter(std::iter::from_fn(shed_batch)), expected);
    }
}
