//! Each test plants one violation in a correct history, and expects exactly that kind.

use meridel_types::{
    BatchResult, Certificate, DAY_MS, Decision, ExclusionCause, Header, LedgerCommitment, MotionAction,
    Outcome, Receipt, Refusal, SignatureScheme, SignedBatch, StatementKind, merkle,
    testing::{TEST_BALANCE, TEST_TIME_MS, TestConsortium, build_test_member, derive_secrets, get_euro},
};

use super::{ViolationKind::*, *};

const ALL: u64 = TEST_BALANCE as u64;

/// Five voters with f = 1: one exclusion fits, and the second halts.
struct Fixture {
    consortium: TestConsortium,
    entries: Vec<Entry>,
    observations: Vec<Observation>,
    epoch: u64,
    voter_count: u16,
    clock_us: u64,
}

impl Fixture {
    fn new() -> Self {
        let consortium = TestConsortium::new(5, 1);
        Self {
            consortium,
            entries: Vec::new(),
            observations: Vec::new(),
            epoch: 0,
            voter_count: 5,
            clock_us: 0,
        }
    }

    fn get_bank(&self, index: usize) -> BankId {
        self.consortium.secrets[index].bank
    }

    fn take_interval(&mut self) -> Interval {
        self.clock_us += 100;
        Interval { start_us: self.clock_us, end_us: self.clock_us + 50 }
    }

    fn summarize_certificate(&self) -> CertificateSummary {
        let Self { epoch, voter_count, .. } = *self;
        CertificateSummary { epoch, is_commit: true, voter_count, signer_count: voter_count - 1 }
    }

    fn append(&mut self, body: EntryBody) {
        self.entries.push(Entry {
            epoch: self.epoch,
            time_ms: TEST_TIME_MS + self.entries.len() as u64,
            body,
        });
    }

    fn observe_receipt(&mut self, position: usize) {
        let entry = &self.entries[position];
        let EntryBody::Batch { batch, .. } = &entry.body else { panic!("position {position} is no batch") };
        let (leaf, submitted_content) =
            (truncate_hash(entry.compute_leaf_hash()), BatchKey::from_content(batch));
        let (interval, certificate) = (self.take_interval(), self.summarize_certificate());
        let claim = Claim::Receipt { interval, certificate, leaf, submitted_content };
        self.observations.push(Observation { key: OrderKey::from_position(position as u64), claim });
    }

    fn commit(&mut self, batch: SignedBatch, result: BatchResult) {
        self.append(EntryBody::Batch { batch, result });
        self.observe_receipt(self.entries.len() - 1);
    }

    fn pay(&mut self, batch_id: &str, amount: u64, outcome: Outcome) {
        self.commit(
            self.consortium.sign_batch(0, batch_id, &[(1, amount)]),
            BatchResult::Executed(vec![outcome]),
        );
    }

    fn read(&mut self, ledger_size: u64, balance: i64) {
        let (interval, certificate) = (self.take_interval(), self.summarize_certificate());
        let (bank, currency) = (self.get_bank(0), get_euro());
        let claim = Claim::Balance { interval, certificate, bank, currency, balance: Some(balance) };
        self.observations.push(Observation::from_state(ledger_size, claim));
    }

    fn claim(&mut self, claim: Claim) {
        self.observations.push(Observation::from_state(self.entries.len() as u64, claim));
    }

    fn append_proof(&mut self, index: usize, decision: Decision) {
        self.append(EntryBody::Proof { proof: Box::new(self.consortium.build_proof(index)), decision });
    }

    fn append_motion(&mut self, action: MotionAction, excluded: Vec<BankId>) {
        let motion = Box::new(self.consortium.approve_motion(action, 1));
        self.append(EntryBody::Motion { motion, decision: Decision::Applied { excluded } });
    }

    fn exclude(&mut self, index: usize) {
        self.append_proof(index, Decision::Applied { excluded: vec![self.get_bank(index)] });
        (self.epoch, self.voter_count) = (self.epoch + 1, self.voter_count - 1);
    }

    fn refuse(&mut self, index: usize) {
        let refusal = Refusal {
            bank: self.get_bank(index),
            cause: ExclusionCause::Proof,
            position: self.entries.len() as u64,
            voter_count: self.voter_count,
            fault_bound: 1,
            required_count: 4,
        };
        self.append_proof(index, Decision::Refused(refusal));
    }

    fn edit_last_receipt(
        &mut self,
        edit: impl FnOnce(&mut CertificateSummary, &mut Fingerprint, &mut BatchKey),
    ) {
        let Claim::Receipt { certificate, leaf, submitted_content, .. } =
            &mut self.observations.last_mut().unwrap().claim
        else {
            panic!("the last observation is no receipt");
        };
        edit(certificate, leaf, submitted_content);
    }

    fn compute_root(&self) -> Hash {
        self.entries.iter().map(Entry::compute_leaf_hash).collect::<merkle::Tree>().compute_root()
    }

    #[track_caller]
    fn assert_violations(self, expected: &[ViolationKind]) {
        let directory = std::env::temp_dir();
        let mut observations = Spool::new(&directory);
        self.observations.into_iter().for_each(|observation| observations.push(observation).unwrap());
        let debtors = self.consortium.secrets.iter().map(|secrets| secrets.bank).collect();
        let mut checker = Checker::new(&self.consortium.genesis, debtors, observations, &directory).unwrap();
        self.entries.iter().for_each(|entry| checker.push_entry(entry).unwrap());
        let violations = checker.finish().unwrap().violations;
        assert_eq!(violations.counts.keys().copied().collect::<Vec<_>>(), expected, "{violations:#?}");
    }
}

/// Runs `plant` after two settled batches, which leave bank 0 with 30 minor units less.
#[track_caller]
fn assert_planted(expected: &[ViolationKind], plant: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new();
    fixture.pay("a", 10, Outcome::Settled);
    fixture.pay("b", 20, Outcome::Settled);
    plant(&mut fixture);
    fixture.assert_violations(expected);
}

#[test]
fn accepts_a_correct_history_through_a_halt() {
    assert_planted(&[], |fixture| {
        fixture.read(2, TEST_BALANCE - 30);
        fixture.observe_receipt(0);
        fixture.pay("c", ALL, Outcome::InsufficientFunds);
        fixture.commit(fixture.consortium.sign_batch(0, "a", &[(1, 11)]), BatchResult::Conflict);
        let mut atomic = fixture.consortium.build_batch(0, "d", &[(1, 5), (9, 5), (1, 5)]);
        atomic.atomic = true;
        let outcomes =
            vec![Outcome::AtomicBatchRejected, Outcome::UnknownCreditor, Outcome::AtomicBatchRejected];
        fixture
            .commit(atomic.sign(&fixture.consortium.secrets[0].payment_key), BatchResult::Executed(outcomes));
        fixture.exclude(4);
        fixture.read(6, TEST_BALANCE - 30);
        fixture.refuse(3);
        let member = Box::new(build_test_member(&derive_secrets(5, 0, SignatureScheme::Ed25519)));
        let voters = vec![fixture.get_bank(0), fixture.get_bank(1), fixture.get_bank(2), member.bank];
        fixture.append_motion(MotionAction::Admit { member }, vec![fixture.get_bank(3)]);
        fixture.epoch += 1;
        fixture.pay("e", ALL - 30, Outcome::Settled);
        fixture.claim(Claim::Status { voters, is_halted: false });
        fixture.claim(Claim::Supply { currency: get_euro(), total: 5 * i128::from(TEST_BALANCE) });
        let history_root = truncate_hash(fixture.compute_root());
        fixture.claim(Claim::NodeState { bank: fixture.get_bank(0), history_root });
    });
}

#[test]
fn refuses_a_receipt_without_a_commit_quorum() {
    assert_planted(&[Quorum], |fixture| {
        fixture.edit_last_receipt(|certificate, _, _| certificate.signer_count = 3)
    });
    assert_planted(&[Quorum], |fixture| {
        fixture.edit_last_receipt(|certificate, _, _| certificate.is_commit = false)
    });
    assert_planted(&[Quorum], |fixture| {
        fixture.edit_last_receipt(|certificate, _, _| certificate.voter_count = 4)
    });
}

#[test]
fn summarizes_a_prepare_certificate_as_no_commit() {
    assert_planted(&[Quorum], |fixture| {
        let (size, history_root, state_root) = (2, fixture.compute_root(), Hash::ZERO);
        let ledger = LedgerCommitment { size, history_root, state_root, time_ms: 0, next_membership: None };
        let [parent_hash, payload_hash, read_root] = [Hash::ZERO; 3];
        let header = Header {
            epoch: 0,
            view: 0,
            height: 1,
            parent_hash,
            payload_hash,
            read_root,
            read_count: 0,
            ledger,
        };
        let membership = fixture.consortium.genesis.build_membership().unwrap();
        let certificate: std::sync::Arc<Certificate> =
            fixture.consortium.certify(&membership, StatementKind::Prepare, header);
        let summary = CertificateSummary::new(&certificate, 5);
        let receipt =
            Receipt { position: 1, entry: fixture.entries[1].clone(), path: Vec::new(), certificate };
        let (batch, interval) = (fixture.consortium.sign_batch(0, "b", &[(1, 20)]), fixture.take_interval());
        fixture.observations.push(Observation::from_receipt(&batch, &receipt, summary, interval));
    });
}

#[test]
fn refuses_a_wrong_epoch() {
    assert_planted(&[Epoch], |fixture| fixture.edit_last_receipt(|certificate, _, _| certificate.epoch = 1));
    assert_planted(&[Epoch], |fixture| {
        fixture.epoch = 1;
        fixture.pay("c", 1, Outcome::Settled);
    });
}

#[test]
fn refuses_a_batch_after_the_closing_block() {
    assert_planted(&[Epoch], |fixture| {
        fixture.exclude(4);
        (fixture.epoch, fixture.voter_count) = (0, 5);
        fixture.pay("c", 1, Outcome::Settled);
    });
}

#[test]
fn refuses_two_batches_at_one_position() {
    assert_planted(&[Fork, LostReceipt], |fixture| {
        fixture.observe_receipt(1);
        fixture.edit_last_receipt(|_, leaf, _| leaf[0] ^= 1);
    });
}

#[test]
fn refuses_a_lost_receipt() {
    assert_planted(&[LostReceipt], |fixture| fixture.entries.truncate(1));
    assert_planted(&[LostReceipt], |fixture| fixture.entries[1].time_ms += 1);
}

#[test]
fn refuses_a_receipt_for_other_content() {
    assert_planted(&[WrongBatch], |fixture| fixture.edit_last_receipt(|_, _, content| content.0[0] ^= 1));
}

#[test]
fn refuses_a_report_with_another_outcome_or_amount() {
    for (amount, is_settled, expected) in
        [(5, true, &[][..]), (5, false, &[WrongReport]), (6, true, &[WrongReport])]
    {
        let mut fixture = Fixture::new();
        let [ordered, sent] = [5, amount].map(|amount| fixture.consortium.sign_batch(0, "a", &[(1, amount)]));
        fixture.append(EntryBody::Batch {
            batch: ordered,
            result: BatchResult::Executed(vec![Outcome::Settled]),
        });
        let payment = compute_payment_fingerprint(&sent, [is_settled].into_iter());
        let claim = Claim::Report { interval: fixture.take_interval(), payment };
        fixture.observations.push(Observation { key: OrderKey::from_position(0), claim });
        fixture.assert_violations(expected);
    }
}

#[test]
fn refuses_batches_against_real_time_order() {
    assert_planted(&[RealTimeOrder], |fixture| {
        fixture.observations.clear();
        fixture.observe_receipt(1);
        fixture.observe_receipt(0);
    });
}

#[test]
fn refuses_a_stale_read() {
    assert_planted(&[StaleRead], |fixture| fixture.read(1, TEST_BALANCE - 10));
    assert_planted(&[StaleRead], |fixture| {
        fixture.observations.clear();
        fixture.read(1, TEST_BALANCE - 10);
        fixture.read(2, TEST_BALANCE - 30);
        fixture.read(1, TEST_BALANCE - 10);
    });
}

#[test]
fn refuses_a_read_of_a_batch_that_was_not_yet_submitted() {
    assert_planted(&[RealTimeOrder], |fixture| {
        fixture.read(3, TEST_BALANCE - 31);
        fixture.pay("c", 1, Outcome::Settled);
    });
}

#[test]
fn refuses_a_wrong_balance() {
    assert_planted(&[WrongBalance], |fixture| fixture.read(2, TEST_BALANCE - 10));
}

#[test]
fn refuses_a_second_use_of_a_batch_id() {
    assert_planted(&[ExactlyOnce], |fixture| fixture.pay("a", 10, Outcome::Settled));
    assert_planted(&[ExactlyOnce], |fixture| fixture.pay("a", 11, Outcome::Settled));
}

#[test]
fn refuses_a_uetr_that_settles_twice() {
    for (outcome, expected) in [(Outcome::DuplicateUetr, &[][..]), (Outcome::Settled, &[ExactlyOnce])] {
        assert_planted(expected, |fixture| {
            for (batch_id, outcome) in [("c", Outcome::Settled), ("d", outcome)] {
                let mut batch = fixture.consortium.build_batch(0, batch_id, &[(1, 1)]);
                batch.transfers[0].uetr = Some(meridel_types::Uetr([1; 16]));
                let batch = batch.sign(&fixture.consortium.secrets[0].payment_key);
                fixture.commit(batch, BatchResult::Executed(vec![outcome]));
            }
        });
    }
}

#[test]
fn refuses_a_conflict_without_cause() {
    for batch_id in ["a", "new"] {
        assert_planted(&[ExactlyOnce], |fixture| {
            fixture.commit(fixture.consortium.sign_batch(0, batch_id, &[(1, 10)]), BatchResult::Conflict);
        });
    }
}

#[test]
fn refuses_a_wrong_outcome() {
    assert_planted(&[WrongOutcome], |fixture| fixture.pay("c", ALL - 29, Outcome::Settled));
    assert_planted(&[WrongOutcome], |fixture| fixture.pay("c", ALL - 30, Outcome::InsufficientFunds));
    assert_planted(&[WrongOutcome], |fixture| {
        fixture.commit(fixture.consortium.sign_batch(0, "c", &[(1, 1)]), BatchResult::Expired);
    });
}

#[test]
fn refuses_created_money() {
    assert_planted(&[Conservation], |fixture| {
        fixture.claim(Claim::Supply { currency: get_euro(), total: 5 * i128::from(TEST_BALANCE) + 1 });
    });
}

#[test]
fn refuses_an_entry_without_authorization() {
    assert_planted(&[Unauthorized], |fixture| {
        let batch = fixture
            .consortium
            .build_batch(0, "c", &[(1, 1)])
            .sign(&fixture.consortium.secrets[1].payment_key);
        fixture.append(EntryBody::Batch { batch, result: BatchResult::Executed(vec![Outcome::Settled]) });
    });
    assert_planted(&[Unauthorized], |fixture| {
        let action = MotionAction::Fund { bank: fixture.get_bank(0), currency: get_euro(), amount: 1 };
        let mut motion = Box::new(fixture.consortium.approve_motion(action, 1));
        motion.approvals = vec![motion.approvals[0]; 5];
        fixture.append(EntryBody::Motion { motion, decision: Decision::Applied { excluded: Vec::new() } });
    });
}

#[test]
fn refuses_wrong_ledger_time() {
    for time_ms in [TEST_TIME_MS - 1, TEST_TIME_MS + 6 * DAY_MS] {
        assert_planted(&[LedgerTime], |fixture| {
            let mut batch = fixture.consortium.build_batch(0, "c", &[(1, 1)]);
            batch.expires_at_ms = 0;
            let batch = batch.sign(&fixture.consortium.secrets[0].payment_key);
            let body = EntryBody::Batch { batch, result: BatchResult::Expired };
            fixture.entries.push(Entry { epoch: 0, time_ms, body });
        });
    }
}

#[test]
fn refuses_an_exclusion_without_proof() {
    let edits: [fn(&mut meridel_types::EquivocationProof); 2] =
        [|proof| proof.second = proof.first, |proof| proof.second.signature = proof.first.signature];
    for edit in edits {
        assert_planted(&[Membership], |fixture| {
            fixture.exclude(4);
            let EntryBody::Proof { proof, .. } = &mut fixture.entries[2].body else { unreachable!() };
            edit(proof);
        });
    }
    assert_planted(&[Membership], |fixture| {
        fixture.append_proof(4, Decision::Applied { excluded: vec![fixture.get_bank(3)] });
    });
    assert_planted(&[Membership], |fixture| {
        let voters = (0..4).map(|index| fixture.get_bank(index)).collect();
        fixture.claim(Claim::Status { voters, is_halted: false });
    });
}

#[test]
fn refuses_a_missing_broken_or_baseless_halt() {
    assert_planted(&[Halt], |fixture| [4, 3].into_iter().for_each(|index| fixture.exclude(index)));
    assert_planted(&[Halt], |fixture| fixture.refuse(4));
    assert_planted(&[Halt], |fixture| {
        fixture.exclude(4);
        fixture.refuse(3);
        fixture.pay("c", 1, Outcome::Settled);
    });
    assert_planted(&[Halt], |fixture| {
        fixture.exclude(4);
        fixture.refuse(3);
        let batch = fixture.consortium.sign_batch(0, "a", &[(1, 10)]);
        fixture.claim(Claim::Halted { content: BatchKey::from_content(&batch) });
    });
}

#[test]
fn refuses_a_node_with_another_history() {
    assert_planted(&[Disagreement], |fixture| {
        fixture.claim(Claim::NodeState { bank: fixture.get_bank(2), history_root: [7; 16] });
    });
}
