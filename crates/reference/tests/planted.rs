//! Each test builds short histories under rules 2 or later, and expects exactly the planted violations.
//! `crates/lab/src/check/tests.rs` does so for the other rules.

use std::collections::HashMap;

use meridel_reference::{BatchSignature, Findings, Key, KeyState, Reference, Rule};
use meridel_types::{
    Outcome::{AtomicBatchRejected, DuplicateUetr, InsufficientFunds, RepeatedUetr, Settled},
    testing::{TEST_TIME_MS, TestConsortium, build_test_member, derive_secrets},
    *,
};

const TOO_MUCH: u64 = 1 << 40;

struct History {
    consortium: TestConsortium,
    reference: Reference,
    key_states: HashMap<Key, KeyState>,
    time_ms: u64,
}

impl History {
    fn new(rules_version: u8) -> Self {
        let consortium = TestConsortium::new(5, 1).with_rules_version(rules_version);
        let reference = Reference::new(&consortium.genesis);
        Self { consortium, reference, key_states: HashMap::new(), time_ms: TEST_TIME_MS }
    }

    /// Appends an entry to the newest epoch, and returns the rules that it breaks.
    fn append(&mut self, body: EntryBody) -> Vec<Rule> {
        let epoch = self.reference.epoch + u64::from(self.reference.is_closing());
        let (entry, mut findings) = (Entry { epoch, time_ms: self.time_ms, body }, Findings::default());
        self.reference.enter_entry(&entry, &mut findings);
        self.reference.apply_entry(&entry, BatchSignature::Verify, &mut findings);
        for key_use in std::mem::take(&mut findings.key_uses) {
            self.key_states.entry(key_use.key).or_default().apply_use(&key_use, &mut findings);
        }
        findings.violations.into_iter().map(|violation| violation.rule).collect()
    }

    /// Appends a batch whose id is its position, and whose transfers all have one UETR.
    fn pay_with(
        &mut self,
        debtor: usize,
        transfers: &[(u64, Outcome)],
        edit: impl FnOnce(&mut Batch),
    ) -> Vec<Rule> {
        let payments: Vec<_> = transfers.iter().map(|transfer| (4, transfer.0)).collect();
        let mut batch = self.consortium.build_batch(debtor, &self.reference.size.to_string(), &payments);
        (batch.date, batch.expires_at_ms) = (Date::from_unix_ms(self.time_ms), self.time_ms);
        batch.transfers.iter_mut().for_each(|transfer| transfer.uetr = Some(Uetr([1; 16])));
        edit(&mut batch);
        let result = BatchResult::Executed(transfers.iter().map(|transfer| transfer.1).collect());
        self.append(EntryBody::Batch {
            batch: batch.sign(&self.consortium.secrets[debtor].payment_key),
            result,
        })
    }

    fn pay(&mut self, outcome: Outcome) -> Vec<Rule> {
        self.pay_with(0, &[(1, outcome)], |_| ())
    }

    fn append_motion(&mut self, motion: SignedMotion) -> Vec<Rule> {
        self.append(EntryBody::Motion {
            motion: Box::new(motion),
            decision: Decision::Applied { excluded: Vec::new() },
        })
    }

    fn pass(&mut self, action: MotionAction) -> Vec<Rule> {
        let mut motion = self.consortium.approve_motion(action, self.reference.size.into()).motion;
        motion.expires_at_ms = self.time_ms;
        let digest = motion.compute_digest();
        let approve = |secrets: &MemberSecrets| Approval::new(secrets.bank, &secrets.governance_key, &digest);
        let approvals = self.consortium.secrets.iter().map(approve).collect();
        self.append_motion(SignedMotion { motion, approvals })
    }

    fn upgrade(&mut self) -> Vec<Rule> {
        self.append_motion(SignedMotion::build_upgrade(self.consortium.chain_id, 2))
    }
}

fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

#[test]
fn a_uetr_is_taken_for_seven_days_and_for_its_debtor_only() {
    let last_ms = (TEST_TIME_MS / DAY_MS + 7) * DAY_MS - 1;
    let cases = [
        (0, last_ms, DuplicateUetr, Settled),
        (0, last_ms + 1, Settled, DuplicateUetr),
        (1, TEST_TIME_MS, Settled, DuplicateUetr),
    ];
    for (debtor, time_ms, right, wrong) in cases {
        for (outcome, expected) in [(right, &[][..]), (wrong, &[Rule::ExactlyOnce])] {
            let mut history = History::new(2);
            assert_eq!(history.pay(Settled), []);
            history.time_ms = time_ms;
            assert_eq!(
                history.pay_with(debtor, &[(1, outcome)], |_| ()),
                expected,
                "{outcome:?} at {time_ms}"
            );
        }
    }
}

#[test]
fn only_a_settled_transfer_takes_its_uetr() {
    let cases: [(bool, &[_], &[Rule]); 7] = [
        (false, &[(TOO_MUCH, InsufficientFunds), (1, Settled), (TOO_MUCH, DuplicateUetr)], &[]),
        (false, &[(1, Settled), (1, Settled)], &[Rule::Outcome]),
        (false, &[(1, DuplicateUetr), (1, Settled)], &[Rule::ExactlyOnce]),
        (false, &[(1, Settled), (1, RepeatedUetr)], &[Rule::Outcome]),
        (true, &[(1, AtomicBatchRejected), (1, RepeatedUetr)], &[]),
        (true, &[(1, AtomicBatchRejected), (1, DuplicateUetr)], &[Rule::Outcome]),
        (true, &[(1, Settled), (1, DuplicateUetr)], &[Rule::Outcome]),
    ];
    for (atomic, transfers, expected) in cases {
        let mut history = History::new(2);
        assert_eq!(history.pay_with(0, transfers, |batch| batch.atomic = atomic), expected, "{transfers:?}");
        assert_eq!(history.pay(if atomic { Settled } else { DuplicateUetr }), [], "{transfers:?}");
    }
}

#[test]
fn rules_2_start_with_one_upgrade_entry_and_know_earlier_uetrs() {
    let mut history = History::new(1);
    assert_eq!([history.pay(Settled), history.pay(Settled)], [[], []]);
    assert_eq!(history.pay(DuplicateUetr), [Rule::Outcome]);
    assert_eq!(
        history.pay_with(0, &[(1, Settled)], |batch| batch.not_before_ms = Some(0)),
        [Rule::Admission]
    );
    assert_eq!(
        history.pass(MotionAction::ChangeAllowance { bank: None, daily_bytes: 1 << 30 }),
        [Rule::Admission]
    );
    assert_eq!(history.upgrade(), []);
    assert_eq!(history.pay(Settled), [Rule::ExactlyOnce]);
    assert_eq!(history.upgrade(), [Rule::Admission, Rule::ExactlyOnce]);
    assert_eq!(History::new(1).pass(MotionAction::UpgradeRules { version: 2 }), [Rule::Admission]);
}

#[test]
fn a_batch_follows_its_predecessor_and_its_earliest_time() {
    let mut history = History::new(2);
    assert_eq!(history.pay(Settled), []);
    let mut follow = |debtor, outcome, batch_id: &str, not_before_ms| {
        history.pay_with(debtor, &[(1, outcome)], |batch| {
            (batch.predecessor, batch.not_before_ms) = (Some(batch_id.into()), Some(not_before_ms));
        })
    };
    assert_eq!(follow(0, DuplicateUetr, "0", TEST_TIME_MS), []);
    assert_eq!(follow(0, DuplicateUetr, "0", TEST_TIME_MS + 1), [Rule::LedgerTime]);
    assert_eq!(follow(0, DuplicateUetr, "9", 0), [Rule::Admission]);
    assert_eq!(follow(1, Settled, "0", 0), [Rule::Admission]);
}

#[test]
fn an_allowance_limits_a_day_and_what_does_not_settle_in_a_minute() {
    let mut history = History::new(2);
    let pay_without_uetr = |history: &mut History, debtor| {
        history.pay_with(debtor, &[(1, Settled)], |batch| batch.transfers[0].uetr = None)
    };
    assert_eq!(history.pass(MotionAction::ChangeAllowance { bank: None, daily_bytes: 64 * 4_096 }), []);
    assert_eq!(history.pass(MotionAction::ChangeAllowance { bank: Some(get_bank(1)), daily_bytes: 1 }), []);
    assert_eq!(pay_without_uetr(&mut history, 1), []);
    assert_eq!(pay_without_uetr(&mut history, 1), [Rule::Admission]);
    assert_eq!([history.pay(Settled), history.pay(DuplicateUetr)], [[], []]);
    assert_eq!(pay_without_uetr(&mut history, 0), [Rule::Admission]);
    history.time_ms += 60_000;
    assert_eq!(pay_without_uetr(&mut history, 0), []);
    assert_eq!(pay_without_uetr(&mut history, 1), [Rule::Admission]);
    history.time_ms += DAY_MS;
    assert_eq!(pay_without_uetr(&mut history, 1), []);
}

#[test]
fn a_replaced_key_convicts_unless_it_was_declared_stolen_or_replaced_under_rules_1() {
    for (rules_version, is_stolen, expected) in
        [(2, false, &[][..]), (2, true, &[Rule::Exclusion]), (1, false, &[Rule::Exclusion])]
    {
        let (mut history, bank) = (History::new(rules_version), get_bank(4));
        let key = history.consortium.secrets[4].voting_key.get_public_key();
        let voting_key = build_test_member(&derive_secrets(4, 1, SignatureScheme::Ed25519)).voting_key;
        assert_eq!(history.pass(MotionAction::ReplaceVotingKey { bank, voting_key }), []);
        if rules_version == 1 {
            assert_eq!(history.upgrade(), []);
        }
        if is_stolen {
            assert_eq!(history.pass(MotionAction::DeclareKeyStolen { bank, key, replacement: None }), []);
        }
        let (proof, decision) =
            (Box::new(history.consortium.build_proof(4)), Decision::Applied { excluded: vec![bank] });
        assert_eq!(history.append(EntryBody::Proof { proof, decision }), expected);
    }
}

#[test]
fn time_goes_back_only_by_a_reset_and_no_uetr_is_forgotten() {
    let from_ms = TEST_TIME_MS + 365 * DAY_MS;
    for (to_ms, expected) in [(TEST_TIME_MS, &[][..]), (TEST_TIME_MS + 1, &[Rule::LedgerTime])] {
        let mut history = History::new(2);
        assert_eq!(history.pay(Settled), []);
        history.time_ms = from_ms;
        assert_eq!(history.pay_with(1, &[(1, Settled)], |_| ()), []);
        assert_eq!(history.pass(MotionAction::ResetTime { from_ms, to_ms }), []);
        history.time_ms = TEST_TIME_MS;
        assert_eq!(history.pay(DuplicateUetr), expected);
        assert_eq!(history.pay(Settled), [Rule::ExactlyOnce]);
        assert_eq!(history.pay_with(1, &[(1, Settled)], |_| ()), [Rule::ExactlyOnce]);
        assert_eq!(history.pass(MotionAction::ResetTime { from_ms, to_ms }), [Rule::LedgerTime]);
    }
}

#[test]
fn a_history_check_ends_with_its_day_and_with_a_reset() {
    let pay_checked = |history: &mut History, debtor, ledger_size, time_ms| {
        let check = HistoryCheck { ledger_size, date: Date::from_unix_ms(time_ms) };
        history.pay_with(debtor, &[(1, Settled)], |batch| batch.history_check = Some(check))
    };
    assert_eq!(pay_checked(&mut History::new(1), 0, 0, TEST_TIME_MS), [Rule::Admission]);
    let mut history = History::new(2);
    assert_eq!(pay_checked(&mut history, 0, 0, TEST_TIME_MS), []);
    assert_eq!(pay_checked(&mut history, 1, 0, TEST_TIME_MS - DAY_MS), [Rule::LedgerTime]);
    assert_eq!(history.pass(MotionAction::ResetTime { from_ms: TEST_TIME_MS, to_ms: 0 }), []);
    assert_eq!(pay_checked(&mut history, 2, 2, TEST_TIME_MS), [Rule::LedgerTime]);
    assert_eq!(pay_checked(&mut history, 3, 3, TEST_TIME_MS), []);
}

#[test]
fn a_batch_is_not_ordered_after_its_not_after_time() {
    for (version, not_after_ms, expected) in [
        (4, u64::MAX, &[][..]),
        (4, TEST_TIME_MS - 1, &[Rule::LedgerTime]),
        (3, u64::MAX, &[Rule::Admission]),
    ] {
        let limit_time = |batch: &mut Batch| batch.not_after_ms = Some(not_after_ms);
        assert_eq!(History::new(version).pay_with(0, &[(1, Settled)], limit_time), expected);
    }
}

#[test]
fn a_batch_that_requires_a_streak_follows_only_its_signer_since_its_check() {
    let pay_signed = |history: &mut History, id, required_size: Option<u64>| {
        history.pay_with(0, &[(1, Settled)], |batch| {
            batch.history_check =
                required_size.map(|ledger_size| HistoryCheck { ledger_size, date: batch.date });
            batch.signer = Some(BatchSigner { id, requires_streak: required_size.is_some() });
            batch.transfers[0].uetr = None;
        })
    };
    assert_eq!(pay_signed(&mut History::new(3), 7, None), [Rule::Admission]);
    let mut history = History::new(4);
    for (id, required_size, is_valid) in [
        (7, Some(0), true),
        (7, Some(0), true),
        (8, Some(1), false),
        (7, None, true),
        (7, Some(2), false),
        (7, Some(3), true),
        (8, Some(6), true),
    ] {
        assert_eq!(
            pay_signed(&mut history, id, required_size).is_empty(),
            is_valid,
            "{id} {required_size:?}"
        );
    }
}

#[test]
fn a_history_check_covers_each_other_signers_use_of_its_transaction_ids() {
    for (signer_id, ledger_size, expected) in [(8, 0, &[Rule::ExactlyOnce][..]), (8, 1, &[]), (7, 0, &[])] {
        let mut history = History::new(4);
        let mut pay = |id, ledger_size| {
            history.pay_with(0, &[(1, Settled)], |batch| {
                batch.history_check = Some(HistoryCheck { ledger_size, date: batch.date });
                batch.signer = Some(BatchSigner { id, requires_streak: false });
                let digests = vec![Some(TransactionDigest([1; 16]))];
                batch.transaction_ids =
                    Some(TransactionIds { value_date: batch.date, digests, stated_times: None });
                batch.transfers[0].uetr = None;
            })
        };
        assert_eq!((pay(7, 0), pay(signer_id, ledger_size)), (vec![], expected.to_vec()));
    }
}

#[test]
fn a_motion_of_version_1_does_not_expire_before_the_upgrade() {
    let (mut history, from_ms) = (History::new(1), TEST_TIME_MS + DAY_MS);
    history.time_ms = from_ms;
    assert_eq!(history.upgrade(), []);
    assert_eq!(history.pass(MotionAction::ResetTime { from_ms, to_ms: TEST_TIME_MS }), []);
    history.time_ms = TEST_TIME_MS;
    assert_eq!(
        history.pass(MotionAction::ChangeAllowance { bank: None, daily_bytes: 1 }),
        [Rule::LedgerTime]
    );
}

#[test]
fn a_checked_copy_pays_its_other_transfers_only_before_rules_3() {
    for (rules_version, right, wrong) in
        [(2, Settled, AtomicBatchRejected), (3, AtomicBatchRejected, Settled)]
    {
        for (outcome, expected) in [(right, &[][..]), (wrong, &[Rule::Outcome])] {
            let mut history = History::new(rules_version);
            assert_eq!(history.pay(Settled), []);
            let violations = history.pay_with(0, &[(1, outcome), (1, DuplicateUetr)], |batch| {
                batch.transfers[0].uetr = None;
                batch.history_check = Some(HistoryCheck { ledger_size: 0, date: batch.date });
            });
            assert_eq!(violations, expected, "{outcome:?} under rules {rules_version}");
        }
    }
}

#[test]
fn a_motion_that_is_limited_to_an_epoch_needs_rules_3_and_that_epoch() {
    for (rules_version, epoch, expected) in
        [(3, 0, &[][..]), (3, 1, &[Rule::Admission]), (2, 0, &[Rule::Admission])]
    {
        let voting_key = build_test_member(&derive_secrets(4, 1, SignatureScheme::Ed25519)).voting_key;
        let action = MotionAction::ReplaceVotingKeyInEpoch { bank: get_bank(4), voting_key, epoch };
        assert_eq!(History::new(rules_version).pass(action), expected);
    }
}

#[test]
fn a_late_refusal_outlasts_a_reset() {
    let (mut history, from_ms) = (History::new(3), TEST_TIME_MS + 6 * DAY_MS);
    let late = history.consortium.build_batch(0, "late", &[(4, 1)]);
    let check = HistoryCheck { ledger_size: 0, date: Date::from_unix_ms(from_ms) };
    history.time_ms = from_ms;
    assert_eq!(
        history.pay_with(0, &[], |batch| *batch = testing::build_legacy_late_refusal(&late, check)),
        []
    );
    assert_eq!(history.pass(MotionAction::ResetTime { from_ms, to_ms: TEST_TIME_MS }), []);
    history.time_ms = TEST_TIME_MS;
    assert_eq!(history.pay(Settled), []);
    assert_eq!(
        history.pay_with(0, &[(1, DuplicateUetr)], |batch| batch.batch_id = "late".into()),
        [Rule::Admission]
    );
}

#[test]
fn a_withdrawn_batch_is_not_ordered_without_a_history_check() {
    let mut history = History::new(3);
    let withdrawn = history.consortium.sign_batch(0, "rent", &[(4, 1)]);
    let record = |batch: &mut Batch| {
        batch.batch_id = withdrawn.compute_withdrawal_id();
        batch.withdrawal = Some(Withdrawal { min_ledger_size: 1, message: vec![1], delegation: None });
    };
    assert_eq!(history.pay_with(0, &[], record), []);
    assert_eq!(history.pay(Settled), []);
    assert_eq!(
        history.pay_with(0, &[(1, Settled)], |batch| *batch = Batch::clone(&withdrawn)),
        [Rule::Admission]
    );
}

#[test]
fn a_delegated_withdrawal_needs_the_signatures_of_both_keys() {
    for (authorizer_index, signer_index, expected) in
        [(0, 1, &[][..]), (2, 1, &[Rule::Admission]), (0, 2, &[Rule::Admission])]
    {
        let mut history = History::new(3);
        let get_key = |index: usize| &history.consortium.secrets[index].payment_key;
        let (batch, key) = (history.consortium.build_batch(0, "W/1", &[]), get_key(1).get_public_key());
        let signature = get_key(authorizer_index).sign(&compute_delegation_digest(
            batch.chain_id,
            batch.debtor,
            key,
            batch.date,
        ));
        let delegation = Some(Box::new(Delegation { key, last_date: batch.date, signature }));
        let withdrawal = Some(Withdrawal { min_ledger_size: 0, message: vec![1], delegation });
        let batch = Batch { withdrawal, ..batch }.sign(get_key(signer_index));
        assert_eq!(
            history.append(EntryBody::Batch { batch, result: BatchResult::Executed(Vec::new()) }),
            expected
        );
    }
}

#[test]
fn a_cancelled_batch_is_ordered_only_with_a_history_check_or_another_date() {
    for (day_offset, has_check, expected) in
        [(0, false, &[Rule::Admission][..]), (0, true, &[]), (1, false, &[])]
    {
        let mut history = History::new(4);
        let original = history.consortium.build_batch(0, "007", &[(4, 1)]);
        let cancellation = Some(Cancellation { batches: vec![CancelledBatch::from_late_refusal(&original)] });
        assert_eq!(history.pay_with(0, &[], |batch| batch.cancellation = cancellation), []);
        let history_check = has_check.then_some(HistoryCheck { ledger_size: 1, date: original.date });
        let copy = Batch {
            batch_id: "7".into(),
            date: Date(original.date.0 + day_offset),
            history_check,
            ..original
        };
        assert_eq!(history.pay_with(0, &[(1, Settled)], |batch| *batch = copy), expected);
    }
}

#[test]
fn a_freeze_and_a_suspension_decide_outcomes_until_they_end() {
    let [debtor, creditor] = [0, 4].map(get_bank);
    for (start, end, outcome) in [
        (
            MotionAction::Freeze { bank: debtor },
            MotionAction::Unfreeze { bank: debtor, position: 0 },
            Outcome::DebtorFrozen,
        ),
        (
            MotionAction::Suspend { bank: creditor },
            MotionAction::Reinstate { bank: creditor },
            Outcome::MemberSuspended,
        ),
    ] {
        assert_eq!(History::new(3).pass(start.clone()), [Rule::Admission]);
        let mut history = History::new(4);
        assert_eq!(history.pass(start), []);
        assert_eq!([history.pay(outcome), history.pay(Settled)], [vec![], vec![Rule::Outcome]]);
        assert_eq!(history.pass(end), []);
        assert_eq!(history.pay(outcome), [Rule::Outcome]);
    }
}

#[test]
fn an_unfreeze_names_the_freeze_in_force_and_needs_the_governance_key() {
    let bank = get_bank(0);
    for (position, uses_payment_key, expected) in
        [(0, false, &[][..]), (1, false, &[Rule::Admission]), (0, true, &[Rule::Admission])]
    {
        let mut history = History::new(4);
        assert_eq!(history.pass(MotionAction::Freeze { bank }), []);
        let mut signed = history.consortium.approve_motion(MotionAction::Unfreeze { bank, position }, 1);
        let secrets = &history.consortium.secrets[0];
        let key = if uses_payment_key { &secrets.payment_key } else { &secrets.governance_key };
        signed.approvals = vec![Approval::new(bank, key, &signed.motion.compute_digest())];
        assert_eq!(history.append_motion(signed), expected);
    }
}

#[test]
fn a_message_needs_version_4_and_has_a_limit() {
    for (version, length, expected) in [
        (4, MAX_MESSAGE_BYTES, &[][..]),
        (4, MAX_MESSAGE_BYTES + 1, &[Rule::Admission]),
        (3, 0, &[Rule::Admission]),
    ] {
        let add_message = |batch: &mut Batch| batch.message = Some(SealedMessage(vec![0; length]));
        assert_eq!(History::new(version).pay_with(0, &[(1, Settled)], add_message), expected);
    }
}

#[test]
fn an_expired_withdrawal_uses_none_of_the_allowance_for_unsettled_transfers() {
    let mut history = History::new(4);
    assert_eq!(history.pass(MotionAction::ChangeAllowance { bank: None, daily_bytes: 6_400 }), []);
    let withdrawal = Some(Withdrawal { min_ledger_size: 0, message: Vec::new(), delegation: None });
    let batch = Batch { withdrawal, expires_at_ms: 0, ..history.consortium.build_batch(0, "W/1", &[]) };
    let batch = batch.sign(&history.consortium.secrets[0].payment_key);
    assert_eq!(history.append(EntryBody::Batch { batch, result: BatchResult::Expired }), []);
    assert_eq!(history.pay(Settled), []);
}

#[test]
fn a_delegated_key_has_half_of_the_allowance_from_version_5() {
    for (version, daily_bytes, expected) in [(5, 400, &[Rule::Admission][..]), (5, 1000, &[]), (4, 400, &[])]
    {
        let mut history = History::new(version);
        assert_eq!(history.pass(MotionAction::ChangeAllowance { bank: None, daily_bytes }), []);
        let [first, second] = ["W/1", "W/2"].map(|batch_id| {
            let (batch, secret) =
                (history.consortium.build_batch(0, batch_id, &[]), SecretKey::from_seed([7; 32]));
            let (key, last_date) = (secret.get_public_key(), batch.date);
            let digest = compute_delegation_digest(batch.chain_id, batch.debtor, key, last_date);
            let signature = history.consortium.secrets[0].payment_key.sign(&digest);
            let delegation = Some(Box::new(Delegation { key, last_date, signature }));
            let withdrawal = Some(Withdrawal { min_ledger_size: 0, message: Vec::new(), delegation });
            let batch = Batch { withdrawal, ..batch }.sign(&secret);
            history.append(EntryBody::Batch { batch, result: BatchResult::Executed(Vec::new()) })
        });
        assert_eq!((first, &second[..]), (Vec::new(), expected), "{daily_bytes} bytes under rules {version}");
    }
}

#[test]
fn a_history_check_covers_other_spellings_from_version_5() {
    for (version, batch_id, ledger_size, expected) in
        [(5, "042", 0, &[Rule::ExactlyOnce][..]), (5, "042", 1, &[]), (5, "043", 0, &[]), (4, "042", 0, &[])]
    {
        let mut history = History::new(version);
        assert_eq!(history.pay_with(0, &[(1, Settled)], |batch| batch.batch_id = "42.0".into()), []);
        let violations = history.pay_with(0, &[(1, DuplicateUetr)], |batch| {
            batch.batch_id = batch_id.into();
            batch.history_check = Some(HistoryCheck { ledger_size, date: batch.date });
        });
        assert_eq!(violations, expected, "{batch_id} at size {ledger_size} under rules {version}");
    }
}

#[test]
fn a_numeric_id_needs_a_history_check_that_reaches_version_5() {
    for (ledger_size, expected) in [(0, &[Rule::Admission][..]), (1, &[])] {
        let mut history = History::new(4);
        assert_eq!(history.pay(Settled), []);
        assert_eq!(history.append_motion(SignedMotion::build_upgrade(history.consortium.chain_id, 5)), []);
        let add_check =
            |batch: &mut Batch| batch.history_check = Some(HistoryCheck { ledger_size, date: batch.date });
        assert_eq!(history.pay_with(0, &[(1, DuplicateUetr)], add_check), expected);
    }
}

#[test]
fn a_freeze_of_version_5_executes_once() {
    let (mut history, bank) = (History::new(5), get_bank(0));
    let freeze = history.consortium.approve_motion(MotionAction::Freeze { bank }, 9);
    assert_eq!(history.append_motion(freeze.clone()), []);
    assert_eq!(history.pass(MotionAction::Unfreeze { bank, position: 0 }), []);
    assert_eq!(history.append_motion(freeze), [Rule::ExactlyOnce]);
}

#[test]
fn a_freeze_of_version_4_does_not_execute_again_under_version_5() {
    let (mut history, bank) = (History::new(4), get_bank(0));
    let freeze = history.consortium.approve_motion(MotionAction::Freeze { bank }, 9);
    assert_eq!(history.append_motion(freeze.clone()), []);
    assert_eq!(history.pass(MotionAction::Unfreeze { bank, position: 0 }), []);
    assert_eq!(history.append_motion(SignedMotion::build_upgrade(history.consortium.chain_id, 5)), []);
    assert_eq!(history.append_motion(freeze), [Rule::ExactlyOnce]);
}
