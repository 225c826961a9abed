use meridel_types::DismissalReason::*;

use super::*;
use crate::testing::{Fixture, get_bank};

fn build_accusation(fixture: &Fixture, index: usize) -> Accusation {
    Accusation::from(&fixture.consortium.build_proof(index))
}

/// Returns a flag that bank 1 has sent in the name of `accuser`, with the transport key of `signer`.
fn build_peer_flag(fixture: &Fixture, accusation: Accusation, accuser: usize, signer: usize) -> RaisedFlag {
    let key = &fixture.consortium.secrets[signer].transport_key;
    RaisedFlag::from_peer(get_bank(1), &accusation.sign(fixture.consortium.chain_id, get_bank(accuser), key))
}

fn check_next_flag(
    monitor: &mut Monitor,
    fixture: &Fixture,
    now_us: u64,
) -> Option<(RaisedFlag, Result<UndecidedProof, DismissalReason>)> {
    monitor.check_next_flag(&fixture.chain.ledger, SignatureScheme::Ed25519, now_us)
}

fn build_record(fixture: &Fixture, index: usize, verdict: Verdict) -> FlagRecord {
    FlagRecord {
        time_ms: 0,
        source: FlagSource::Operator,
        accusation: build_accusation(fixture, index),
        verdict,
    }
}

#[test]
fn only_an_authentic_flag_with_a_conflict_is_proven() {
    let fixture = Fixture::new(4, 1);
    let valid = build_accusation(&fixture, 3);
    let replay = Accusation { evidence: valid.evidence.map(|[first, _]| [first, first]), ..valid.clone() };
    // The flag, the result of queueing it, and the result of its check.
    for (flag, expected_queued, expected_checked) in [
        (build_peer_flag(&fixture, valid.clone(), 1, 1), Ok(()), Some(Ok(()))),
        (RaisedFlag::from_operator(7, valid.clone()), Ok(()), Some(Ok(()))),
        (build_peer_flag(&fixture, valid.clone(), 2, 2), Err(InvalidAccuser), None),
        (build_peer_flag(&fixture, valid.clone(), 1, 2), Ok(()), Some(Err(InvalidAccuser))),
        (RaisedFlag::from_operator(7, replay), Err(IdenticalStatement), None),
        (RaisedFlag::from_operator(7, Accusation { evidence: None, ..valid.clone() }), Err(NoEvidence), None),
    ] {
        let mut monitor = Monitor::default();
        assert_eq!(monitor.enqueue_flag(&flag, fixture.consortium.chain_id, 0), expected_queued, "{flag:?}");
        let checked = check_next_flag(&mut monitor, &fixture, 0).map(|(_, outcome)| outcome.map(drop));
        assert_eq!(checked, expected_checked, "{flag:?}");
    }
}

#[test]
fn a_flood_is_limited_and_delays_another_source_by_one_check() {
    let (fixture, mut monitor) = (Fixture::new(4, 1), Monitor::default());
    let [flood, other] =
        [1, 2].map(|index| RaisedFlag::from_traffic(get_bank(index), build_accusation(&fixture, 3)));
    let mut enqueue = |flag| monitor.enqueue_flag(flag, fixture.consortium.chain_id, 0);
    (0..SOURCE_BURST).for_each(|_| enqueue(&flood).unwrap());
    assert_eq!([&flood, &other].map(enqueue), [Err(RateLimited), Ok(())]);
    for (now_us, expected) in [(0, Some(&flood)), (1_999, None), (2_000, Some(&other)), (4_000, Some(&flood))]
    {
        let source = check_next_flag(&mut monitor, &fixture, now_us).map(|(flag, _)| flag.source);
        assert_eq!(source, expected.map(|flag| flag.source), "at {now_us}");
    }
    assert_eq!(monitor.get_deadline_us(), Some(6_000));
}

#[test]
fn one_proof_is_kept_for_each_key() {
    let (fixture, mut monitor) = (Fixture::new(4, 1), Monitor::default());
    for (index, expected) in [(3, true), (3, false), (2, true)] {
        let proof = fixture.consortium.build_proof(index);
        let key = fixture.chain.ledger.find_convicted_key(&proof).unwrap();
        assert_eq!(
            monitor.keep_proof(&UndecidedProof { key, source: FlagSource::Operator, proof }),
            expected
        );
    }
    assert_eq!(monitor.build_records().count(), 2);
}

#[test]
fn an_answer_waits_for_a_sync_that_is_requested_after_it() {
    let (record, mut monitor) = (build_record(&Fixture::new(4, 1), 3, Verdict::Proven), Monitor::default());
    monitor.hold_answer(70, record.clone(), |_| true);
    monitor.hold_answer(71, record.clone(), |id| id != 70);
    monitor.record_sync_request(5);
    monitor.hold_answer(72, record, |_| true);
    let cases: [(SyncId, &[RequestId]); 3] = [(4, &[]), (5, &[71]), (6, &[])];
    for (synced_id, expected) in cases {
        let ids = Vec::from_iter(monitor.take_synced_answers(synced_id).into_iter().map(|(id, _)| id));
        assert_eq!(ids, expected, "sync {synced_id}");
    }
}

#[test]
fn repeated_flags_evict_no_proof_against_another_bank() {
    let (fixture, mut monitor) = (Fixture::new(4, 1), Monitor::default());
    monitor.keep_record(build_record(&fixture, 2, Verdict::Proven));
    for verdict in [Verdict::Proven, Verdict::Dismissed(RateLimited)] {
        let record = build_record(&fixture, 3, verdict);
        (0..=KEPT_RECORD_COUNT).for_each(|_| monitor.keep_record(record.clone()));
    }
    let list = monitor.build_list();
    assert_eq!((list.proven.len(), list.dismissed.len()), (2, KEPT_RECORD_COUNT));
    assert_eq!((list.proven_count, list.dismissed_counts[&RateLimited]), (258, 257));
}
