use meridel_types::{
    Batch, BatchSigner, HistoryCheck, TransactionDigest, TransactionIds, testing::TEST_TIME_MS,
};

use super::*;
use crate::data_path::{carrier::Carrier, component_tests::support::*, lanes::Lanes, outbox::Outbox};

/// The components of bank 0, after the commit of the batch "committed".
struct Fixture {
    admission: Admission,
    committed: Committed,
    outbox: Outbox,
    carrier: Carrier,
    inline_work: InlineWork,
    lanes: Lanes,
}

impl Fixture {
    fn new() -> Self {
        Self {
            admission: Admission::default(),
            committed: Committed::new(&[build_batch(0, "committed", 1)]),
            outbox: Outbox::new(get_bank(0)),
            carrier: Carrier::default(),
            inline_work: InlineWork::default(),
            lanes: Lanes::new(0, QUORUMS, Some(0), meridel_types::Hash::ZERO),
        }
    }

    fn submit_batch(&mut self, batch: &SignedBatch) {
        self.admission.submit_item(1, Item::Batch(batch.clone()), &self.committed.ledger, 0).unwrap();
    }

    fn admit_items(&mut self, context: &Context) -> String {
        let Self { outbox, carrier, inline_work, lanes, .. } = self;
        let queues = Queues { outbox, carrier, inline_work, lanes };
        describe_actions(
            &self.admission.admit_items(queues, &self.committed.build_checker(), context).unwrap(),
        )
    }

    /// Returns true if the carrier has taken `batch` from bank 1.
    fn hand_off_batch(&mut self, batch: &SignedBatch, context: &Context) -> bool {
        let batch_count = self.carrier.get_batch_count();
        self.admission.push_handoff(get_bank(1), std::slice::from_ref(batch));
        self.admit_items(context);
        self.carrier.get_batch_count() > batch_count
    }
}

fn build_forged_batch(batch_id: &str) -> SignedBatch {
    CONSORTIUM.build_batch(0, batch_id, &[(1, 1)]).sign(&CONSORTIUM.secrets[1].payment_key)
}

fn build_early_batch(early_ms: u64) -> SignedBatch {
    let batch = Batch {
        not_before_ms: Some(TEST_TIME_MS + early_ms),
        ..CONSORTIUM.build_batch(0, "early", &[(1, 1)])
    };
    batch.sign(&CONSORTIUM.secrets[0].payment_key)
}

#[test]
fn a_client_batch_waits_in_the_outbox_or_is_answered() {
    for (batch, expected) in [
        (build_batch(0, "new", 1), "AwaitCommit"),
        (build_successor("successor", "unknown"), "AwaitCommit"),
        (build_batch(0, "committed", 1), "SendReceipt"),
        (build_forged_batch("new"), "InvalidSignature"),
        (build_forged_batch("committed"), "InvalidSignature"),
        (build_early_batch(1), "NotYetValid"),
    ] {
        let mut fixture = Fixture::new();
        fixture.submit_batch(&batch);
        assert_eq!(fixture.admit_items(&build_context(1, true, 0)), expected, "{}", batch.batch_id);
        assert_eq!(fixture.outbox.get_batch_count(), usize::from(expected == "AwaitCommit"));
        assert!(!fixture.admission.has_pending());
    }
}

#[test]
fn a_forgery_is_found_among_other_items_of_its_chunk() {
    let mut fixture = Fixture::new();
    let proof = Item::Proof(Box::new(CONSORTIUM.build_proof(2)));
    fixture.admission.submit_item(0, proof, &fixture.committed.ledger, 0).unwrap();
    for batch in [build_batch(0, "a", 1), build_forged_batch("b"), build_batch(0, "c", 1)] {
        fixture.submit_batch(&batch);
    }
    assert_eq!(
        fixture.admit_items(&build_context(1, true, 0)),
        "AwaitCommit, AwaitCommit, InvalidSignature, AwaitCommit"
    );
    assert_eq!((fixture.inline_work.get_proof_count(), fixture.outbox.get_batch_count()), (1, 2));
}

#[test]
fn only_an_invalid_handoff_bans_its_sender() {
    // A handoff, whether it is taken, and whether a valid one is taken just before `BAN_US` has passed.
    for (batch, is_taken, is_next_taken) in [
        (build_batch(0, "new", 1), true, true),
        (build_early_batch(MAX_EARLY_MS), true, true),
        (build_early_batch(MAX_EARLY_MS + 1), false, true),
        (build_batch(0, "committed", 1), false, true),
        (build_forged_batch("new"), false, false),
    ] {
        let mut fixture = Fixture::new();
        let steps =
            [(batch, 0), (build_batch(0, "next", 1), BAN_US - 1), (build_batch(0, "last", 1), BAN_US)];
        let are_taken =
            steps.map(|(batch, now_us)| fixture.hand_off_batch(&batch, &build_context(1, true, now_us)));
        assert_eq!(are_taken, [is_taken, is_next_taken, true]);
    }
}

#[test]
fn without_lanes_only_the_leader_takes_a_handoff() {
    for (leader, expected) in [(0, true), (1, false)] {
        let is_taken =
            Fixture::new().hand_off_batch(&build_batch(1, "a", 1), &build_context(leader, false, 0));
        assert_eq!(is_taken, expected);
    }
}

#[test]
fn a_follower_takes_forwarded_work_only_if_it_is_overdue() {
    // The leader, whether the work is overdue, its transfers, the disposition, and the items that then wait.
    for (leader, is_overdue, transfer_count, disposition, item_count) in [
        (0, false, 1, Disposition::Done, 1),
        (1, false, 1, Disposition::Deferred, 0),
        (1, true, 1, Disposition::Done, 1),
        (0, false, LARGE_TRANSFER_COUNT, Disposition::Done, 0),
    ] {
        let (mut fixture, context) = (Fixture::new(), build_context(leader, true, 0));
        let works = [Work::Item(Item::Batch(build_batch(2, "a", transfer_count)))];
        let result = fixture.admission.handle_forward(
            get_bank(2),
            &works,
            is_overdue,
            &mut fixture.inline_work,
            &context,
        );
        fixture.admit_items(&context);
        assert_eq!(
            (result, fixture.inline_work.get_count()),
            (disposition, item_count),
            "{leader} {is_overdue}"
        );
    }
}

#[test]
fn proofs_beyond_their_rate_are_refused() {
    let (mut admission, ledger) = (Admission::default(), build_ledger());
    let proof = Item::Proof(Box::new(CONSORTIUM.build_proof(2)));
    let mut submit_proof =
        |now_us| admission.submit_item(0, proof.clone(), &ledger, now_us).map_err(|error| error.code);
    (0..GOVERNANCE_BURST).for_each(|_| submit_proof(0).unwrap());
    assert_eq!([0, GOVERNANCE_INTERVAL_US].map(submit_proof), [Err(ErrorCode::Overloaded), Ok(())]);
}

/// Returns a batch whose history check lacks every entry, and whose transaction ids all consist of `digest_byte`.
fn build_checked_batch(batch_id: &str, id_count: usize, digest_byte: u8) -> SignedBatch {
    let batch = CONSORTIUM.build_batch(0, batch_id, &vec![(1, 1); id_count]);
    let digests = vec![Some(TransactionDigest([digest_byte; 16])); id_count];
    let batch = Batch {
        history_check: Some(HistoryCheck { ledger_size: 0, date: batch.date }),
        signer: Some(BatchSigner { id: id_count as u64, requires_streak: false }),
        transaction_ids: Some(TransactionIds { value_date: batch.date, digests, stated_times: None }),
        ..batch
    };
    batch.sign(&CONSORTIUM.secrets[0].payment_key)
}

#[test]
fn stale_handoffs_use_up_only_their_senders_lookups_of_transaction_ids() {
    let committed = Committed::new(&[build_checked_batch("committed", 2, 1)]);
    let (mut fixture, context) = (Fixture { committed, ..Fixture::new() }, build_context(1, true, 0));
    let stale = build_checked_batch("stale", MAX_TRANSFER_COUNT, 1);
    assert!(!fixture.hand_off_batch(&stale, &context));
    assert!(fixture.hand_off_batch(&build_checked_batch("after one", 1, 2), &context));
    assert!(!fixture.hand_off_batch(&stale, &context));
    let valid = build_checked_batch("after two", 1, 3);
    assert!(!fixture.hand_off_batch(&valid, &context));
    assert!(fixture.hand_off_batch(&build_batch(0, "unchecked", 1), &context));
    fixture.admission.push_handoff(get_bank(2), &[build_checked_batch("other sender", 1, 4)]);
    fixture.admit_items(&context);
    assert_eq!(fixture.carrier.get_batch_count(), 3);
    assert!(fixture.hand_off_batch(&valid, &build_context(1, true, DROPPED_ID_INTERVAL_US)));
}
