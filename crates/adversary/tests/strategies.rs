//! Strategies as values. The simulator's tests run them against real replicas.

use std::{collections::BTreeSet, num::NonZero};

use meridel_adversary::strategy::{Placement, Strategy};
use meridel_consensus::LeaderSchedule;
use meridel_types::{BankId, RuleSet, testing::TestConsortium};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

fn list_banks(indexes: impl IntoIterator<Item = usize>) -> Vec<BankId> {
    indexes.into_iter().map(BankId::from_devnet_index).collect()
}

#[test]
fn generated_and_mutated_strategies_survive_the_file_format() {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(1);
    let mut action_names = BTreeSet::new();
    for _ in 0..2000 {
        let (mut strategy, partner) = (Strategy::generate(random), Strategy::generate(random));
        strategy.mutate(&partner, random);
        assert!((1..=6).contains(&strategy.rules.len()));
        assert_eq!(serde_json::from_str::<Strategy>(&strategy.to_string()).unwrap(), strategy);
        action_names.extend(strategy.list_action_names());
    }
    for name in [
        "send-handover-request",
        "pad-outgoing-proposal",
        "throttle-incoming-lane-data",
        "replay-pong",
        "send-lane-data-orphan-batches",
        "send-handoff-small-batches",
        "send-pull-request",
        "falsify-grant-outgoing-status",
        "falsify-credit-outgoing-proposal",
        "truncate-outgoing-pull-response",
    ] {
        assert!(action_names.contains(name), "{name} is never drawn");
    }
}

#[test]
fn a_zero_interval_and_an_unknown_field_are_refused() {
    let parse_rule = |rule: &str| serde_json::from_str::<meridel_adversary::strategy::Rule>(rule);
    let rule = r#"{"action":{"send":{"trigger":{"timer":{"interval_ms":1}},"message":"flag","count":1}}}"#;
    assert!(parse_rule(rule).is_ok());
    assert!(parse_rule(&rule.replace("ms\":1", "ms\":0")).is_err());
    assert!(parse_rule(&rule.replace("{\"action", "{\"peer\":\"all\",\"action")).is_err());
}

#[test]
fn a_placement_stays_within_the_fault_bound_and_the_floor() {
    let stride = NonZero::new(2).unwrap();
    let placement = Placement {
        voter_percent: 50,
        first_offset: 1,
        stride,
        excluded_percent: 50,
        rotation_offset: 0,
        is_by_member: false,
    };
    let (genesis, leader) = (TestConsortium::new(31, 7).genesis, BankId::from_devnet_index(21));
    let coalition = placement.select_coalition(&genesis, 0, 21, leader);
    let schedule = LeaderSchedule::new(0, 27, 7, RuleSet::from_version(genesis.version));
    let expected = [22, 24, 26, schedule.list_next_leaders(21)[7].into()];
    assert_eq!((coalition.voters, coalition.excluded), (list_banks(expected), list_banks(27..31)));

    let stride = NonZero::<u8>::MAX;
    let largest = Placement {
        voter_percent: 255,
        first_offset: 255,
        stride,
        excluded_percent: 255,
        rotation_offset: u16::MAX,
        is_by_member: false,
    };
    let coalition = largest.select_coalition(&genesis, 0, 21, leader);
    assert_eq!((coalition.voters.len(), coalition.excluded.len()), (7, 31 - 22));
    assert_eq!(BTreeSet::from_iter(coalition.list_members()).len(), 16);
    assert_eq!(largest.select_excluded(&TestConsortium::new(31, 10).genesis), []);
}

#[test]
fn a_placement_follows_the_order_of_its_rotation() {
    let (genesis, epoch, view) = (TestConsortium::new(31, 7).genesis, 2, 33);
    let schedule = LeaderSchedule::new(epoch, 31, 7, RuleSet::from_version(genesis.version));
    let leaders = list_banks((view..view + 7).map(|view| schedule.find_leader(view).into()));
    let stride = NonZero::<u8>::MIN;
    let informed = Placement {
        voter_percent: 100,
        first_offset: 0,
        stride,
        excluded_percent: 0,
        rotation_offset: 0,
        is_by_member: false,
    };
    assert_eq!(informed.select_coalition(&genesis, epoch, view, leaders[0]).voters, leaders);
    let later =
        Placement { rotation_offset: 1, ..informed }.select_coalition(&genesis, epoch, view, leaders[0]);
    assert!(later.voters[0] == leaders[0] && later.voters.len() == 7 && later.voters != leaders, "{later:?}");
    let relays = Placement { first_offset: 1, is_by_member: true, ..informed };
    let leader = BankId::from_devnet_index(2);
    assert_eq!(
        relays.select_coalition(&genesis, epoch, view, leader).voters,
        list_banks([0, 1, 3, 4, 5, 6, 7])
    );
}
