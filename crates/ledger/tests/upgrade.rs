//! Rules version 1, which only replays old entries, and the entries that start later versions.

mod support;

use meridel_ledger::{Ledger, Unorderable};
use meridel_types::{
    Batch, BatchResult, Date, ErrorCode, HistoryCheck, Item, MotionAction, Outcome::*, RULES_VERSION,
    SignedMotion, UetrCheck, decode, encode, testing::get_euro,
};
use support::{Fixture, get_bank, get_error_code};

fn upgrade_rules(fixture: &mut Fixture) {
    for upgrade in fixture.ledger.list_due_upgrades() {
        fixture.apply_item(upgrade).unwrap();
    }
    assert_eq!((fixture.ledger.get_rules_version(), fixture.ledger.list_due_upgrades().count()), (5, 0));
    fixture.cross_boundary();
}

fn submit_checked(
    fixture: &mut Fixture,
    batch_id: &str,
    journal_id: u32,
    ledger_size: u64,
) -> Result<BatchResult, Unorderable> {
    let uetr_check = Some(UetrCheck { journal_id, ledger_size });
    fixture.submit_batch(Batch { uetr_check, ..fixture.build_batch(0, batch_id, &[(1, 1, 0)]) })
}

#[test]
fn a_uetr_and_a_batch_from_before_the_upgrade_stay_taken() {
    let mut fixture = Fixture::with_rules(4, 1, 1);
    let old = fixture.build_batch(0, "old", &[(1, 1, 1), (1, 1, 1), (9, 1, 2)]);
    assert_eq!(
        fixture.submit_batch(old.clone()),
        Ok(BatchResult::Executed(vec![Settled, Settled, UnknownCreditor]))
    );
    assert_eq!(
        fixture.execute_payments(0, true, &[(1, 1, 1), (9, 1, 0)]),
        [AtomicBatchRejected, UnknownCreditor]
    );
    upgrade_rules(&mut fixture);
    assert_eq!(fixture.execute_payments(0, false, &[(1, 1, 1), (1, 1, 2)]), [DuplicateUetr, Settled]);
    let retry = Batch { not_before_ms: Some(0), ..old };
    assert_eq!(fixture.submit_batch(retry), Err(Unorderable::Duplicate { position: 0 }));
}

#[test]
fn a_uetr_check_counts_only_before_the_upgrade() {
    let mut fixture = Fixture::with_rules(4, 1, 1);
    submit_checked(&mut fixture, "a", 7, 0).unwrap();
    submit_checked(&mut fixture, "b", 7, 0).unwrap();
    assert_eq!(get_error_code(submit_checked(&mut fixture, "c", 8, 1)), ErrorCode::StaleUetrCheck);
    submit_checked(&mut fixture, "c", 8, 2).unwrap();
    submit_checked(&mut fixture, "d", 8, 2).unwrap();
    // Journal 8 has missed batch b, and journal 7 batch d.
    for (journal_id, ledger_size) in [(8, 1), (7, 3)] {
        let result = submit_checked(&mut fixture, "e", journal_id, ledger_size);
        assert_eq!(get_error_code(result), ErrorCode::StaleUetrCheck);
    }
    let uetr_check = Some(UetrCheck { journal_id: 9, ledger_size: 0 });
    fixture.submit_batch(Batch { uetr_check, ..fixture.build_batch(1, "a", &[(2, 1, 0)]) }).unwrap();
    upgrade_rules(&mut fixture);
    assert_eq!(submit_checked(&mut fixture, "b", 7, 0), Err(Unorderable::Duplicate { position: 1 }));
    submit_checked(&mut fixture, "e", 7, 3).unwrap();
}

#[test]
fn new_conditions_and_motions_cannot_precede_the_upgrade() {
    let mut fixture = Fixture::with_rules(4, 1, 1);
    let batch = Batch { not_before_ms: Some(0), ..fixture.build_batch(0, "a", &[(1, 1, 0)]) };
    let batch = Item::Batch(batch.sign(&fixture.consortium.secrets[0].payment_key));
    let motion = fixture.build_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes: 1 << 20 });
    let history_check = Some(HistoryCheck { ledger_size: 0, date: Date::from_unix_ms(fixture.time_ms) });
    let checked = Batch { history_check, ..fixture.build_batch(0, "b", &[(1, 1, 0)]) };
    let checked = Item::Batch(checked.sign(&fixture.consortium.secrets[0].payment_key));
    let funding = MotionAction::Fund { bank: get_bank(0), currency: get_euro(), amount: 1 };
    let funding = fixture.build_versioned_motion(funding, 2);
    let upgrades = Vec::from_iter(fixture.ledger.list_due_upgrades());
    assert!(fixture.ledger.is_under_current_rules(&[]));
    for index in 0..=upgrades.len() {
        let mut items = upgrades.clone();
        items.insert(index, batch.clone());
        assert_eq!(fixture.ledger.is_under_current_rules(&items), index == upgrades.len());
    }
    for item in [&batch, &motion, &checked, &funding] {
        assert_eq!(get_error_code(fixture.apply_item(item.clone())), ErrorCode::UnsupportedVersion);
    }
    upgrade_rules(&mut fixture);
    for item in [batch, motion, checked, funding] {
        fixture.apply_item(item).unwrap();
    }
}

#[test]
fn only_the_due_upgrade_is_valid_and_only_once() {
    let mut fixture = Fixture::with_rules(4, 1, 1);
    let chain_id = fixture.consortium.chain_id;
    let build_upgrade = |version| Item::Motion(Box::new(SignedMotion::build_upgrade(chain_id, version)));
    for expected_version in 1..=5 {
        for version in (0..=6).filter(|&version| version != expected_version + 1 || version > 5) {
            fixture.apply_item(build_upgrade(version)).unwrap_err();
            let approved = fixture.apply_motion(MotionAction::UpgradeRules { version });
            assert_eq!(get_error_code(approved), ErrorCode::InvalidMotion);
        }
        assert_eq!(fixture.ledger.get_rules_version(), expected_version);
        assert_eq!(fixture.apply_item(build_upgrade(expected_version + 1)).is_ok(), expected_version < 5);
    }
}

#[test]
fn a_halted_ledger_upgrades_and_a_snapshot_keeps_its_version() {
    let mut fixture = Fixture::with_rules(4, 1, 1);
    submit_checked(&mut fixture, "a", 7, 0).unwrap();
    fixture.apply_proof(3).unwrap();
    let old = fixture.ledger.clone();
    upgrade_rules(&mut fixture);
    assert!(fixture.ledger.is_halted());
    for ledger in [&old, &fixture.ledger] {
        let snapshot = decode(&encode(&ledger.to_snapshot())).unwrap();
        let restored = Ledger::from_snapshot(fixture.consortium.genesis.clone(), snapshot).unwrap();
        assert_eq!(restored.get_rules_version(), ledger.get_rules_version());
        assert_eq!(restored.compute_commitment(), ledger.compute_commitment());
    }
}

#[test]
fn only_an_upgrade_to_version_4_or_later_closes_the_epoch_which_keeps_its_first_rules() {
    let mut fixture = Fixture::with_rules(4, 1, 1);
    for (upgrade, is_closing) in
        std::iter::zip(fixture.ledger.list_due_upgrades(), [false, false, true, true])
    {
        fixture.apply_item(upgrade).unwrap();
        assert_eq!(fixture.ledger.is_closing(), is_closing);
    }
    let batch = Batch { utc_offset_minutes: Some(60), ..fixture.build_batch(0, "a", &[(1, 1, 0)]) };
    assert_eq!(fixture.submit_batch(batch.clone()), Err(Unorderable::Deferred));
    fixture.restore_from_snapshot();
    assert!(!fixture.ledger.get_epoch_rule_set().starts_with_epoch);
    fixture.cross_boundary();
    fixture.restore_from_snapshot();
    for ledger in [&fixture.ledger, &Fixture::new(4, 1).ledger] {
        assert_eq!(ledger.get_epoch_rule_set(), ledger.get_rule_set());
    }
    assert_eq!(fixture.submit_batch(batch), Ok(BatchResult::Executed(vec![Settled])));
}

/// A node that has restarted before the upgrade knows only what a snapshot of the old rules holds.
#[test]
fn the_state_after_an_upgrade_does_not_depend_on_a_restart_before_it() {
    for version in 1..RULES_VERSION {
        let commitments = [false, true].map(|is_restarted| {
            let mut fixture = Fixture::with_rules(4, 1, version);
            fixture.execute_payments(0, false, &[(1, 1, 1)]);
            if is_restarted {
                fixture.restore_from_snapshot();
            }
            upgrade_rules(&mut fixture);
            fixture.ledger.compute_commitment()
        });
        assert_eq!(commitments[0], commitments[1], "from version {version}");
    }
}
