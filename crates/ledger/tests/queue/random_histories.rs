//! Random blocks of everything that concerns a waiting transfer. [`World`] makes the checks.

use meridel_reference::Event;
use meridel_types::{
    Batch, DAY_MS, HistoryCheck, Item, KeyRole, MAX_WAITING_AMOUNT, MotionAction, Outcome, Priority,
    testing::get_euro,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    endings::build_key_replacement,
    support::get_bank,
    world::{World, get_dollar},
};

const BANK_COUNT: usize = 4;

struct Generator {
    world: World,
    random: StdRng,
}

impl Generator {
    fn choose<T: Clone>(&mut self, values: &[T]) -> T {
        values[self.random.random_range(0..values.len())].clone()
    }

    fn choose_bank(&mut self) -> usize {
        self.random.random_range(0..BANK_COUNT)
    }

    fn draw_payment(&mut self) -> (usize, u64, u8) {
        let creditor = if self.random.random_bool(0.02) { BANK_COUNT } else { self.choose_bank() };
        let amount = if self.random.random_bool(0.01) {
            MAX_WAITING_AMOUNT + 1
        } else {
            self.random.random_range(1..30)
        };
        (creditor, amount, self.random.random_range(0..100u8).saturating_sub(60))
    }

    fn draw_batch(&mut self) -> Batch {
        let (debtor, batch_id) = (self.choose_bank(), self.world.generate_batch_id());
        let mut batch = if self.random.random_bool(0.25) {
            let (creditor, euros) = ((debtor + 1) % BANK_COUNT, self.choose(&[5, 25]));
            let legs = self.world.build_legs("T", [debtor, creditor], euros, 10);
            let mut leg = self.choose(&legs);
            leg.transfers[0].uetr = self
                .random
                .random_bool(0.2)
                .then(|| meridel_types::Uetr([self.random.random_range(1..40); 16]));
            Batch { batch_id, ..leg }
        } else {
            let payments = Vec::from_iter((0..self.choose(&[1, 1, 4])).map(|_| self.draw_payment()));
            let mut batch = self.world.fixture.build_batch(debtor, &batch_id, &payments);
            for transfer in &mut batch.transfers {
                transfer.currency = self.choose(&[get_euro(), get_euro(), get_dollar()]);
            }
            batch
        };
        batch.queue =
            self.choose(&[None, Some(Priority::Normal), Some(Priority::Normal), Some(Priority::Urgent)]);
        batch.atomic = !batch.can_wait() && self.random.random_bool(0.3);
        batch.expires_at_ms = self.world.fixture.time_ms + self.choose(&[0, 3_000, 50_000, 9 * DAY_MS]);
        let check = HistoryCheck { ledger_size: self.world.fixture.ledger.get_size(), date: batch.date };
        Batch { history_check: self.random.random_bool(0.3).then_some(check), ..batch }
    }

    fn draw_action(&mut self) -> MotionAction {
        let (index, currency) = (self.choose_bank(), self.choose(&[get_euro(), get_dollar()]));
        let (bank, ledger) = (get_bank(index), &self.world.fixture.ledger);
        let restriction = ledger.list_restricted_members().pop_first();
        let (time_ms, halt) = (self.world.fixture.time_ms, ledger.get_halt());
        match (self.random.random_range(0..20), restriction, halt) {
            (0..8, _, Some(halt)) => MotionAction::WithdrawExclusion { bank: halt.refusals[0].bank },
            (0..14, Some((bank, controls)), _) => match controls.freeze_position {
                Some(position) => MotionAction::Unfreeze { bank, position },
                None => MotionAction::Reinstate { bank },
            },
            (0..10, ..) => MotionAction::Fund {
                bank,
                currency,
                amount: self.random.random_range(1..20) * self.choose(&[1, -1]),
            },
            (10..14, ..) => MotionAction::ChangeLimit { bank, currency, credit_limit: self.choose(&[0, 15]) },
            (14, ..) => MotionAction::Freeze { bank },
            (15, ..) => MotionAction::Suspend { bank },
            (16, ..) => MotionAction::Exclude { bank },
            (17, ..) => {
                MotionAction::ResetTime { from_ms: time_ms, to_ms: time_ms - self.choose(&[1, 3 * DAY_MS]) }
            }
            _ => {
                let role = self.choose(&[KeyRole::Payment, KeyRole::Access]);
                build_key_replacement(index, self.random.random_range(1..u64::MAX), role)
            }
        }
    }

    fn draw_item(&mut self) -> Item {
        let waiting = self.world.reference.state.queue.list_all();
        let positions = Vec::from_iter(waiting.iter().map(|queued| queued.batch_position));
        let motion_weight = if self.world.fixture.ledger.is_halted() { 20 } else { 3 };
        match self.random.random_range(0..20) {
            variant if variant < motion_weight => {
                let action = self.draw_action();
                self.world.build_motion(action)
            }
            3 | 4 if !positions.is_empty() => {
                let (debtor, position) = (self.choose_bank(), self.choose(&positions));
                World::build_item(self.world.build_cancellation(debtor, position))
            }
            _ => World::build_item(self.draw_batch()),
        }
    }
}

/// Returns the cases that the history has reached.
fn check_history(seed: u64) -> Vec<Event> {
    let mut generator =
        Generator { world: World::new(&[10; BANK_COUNT]), random: StdRng::seed_from_u64(seed) };
    for _ in 0..100 {
        let is_jump = generator.random.random_bool(0.03);
        generator.world.fixture.time_ms +=
            if is_jump { 4 * DAY_MS } else { generator.choose(&[0, 1, 1_000]) };
        let items = Vec::from_iter((0..generator.choose(&[0, 1, 1, 2, 6])).map(|_| generator.draw_item()));
        generator.world.commit_block(&items);
    }
    let mut world = generator.world;
    while let Some(halt) = world.fixture.ledger.get_halt() {
        world.commit_motion(MotionAction::WithdrawExclusion { bank: halt.refusals[0].bank });
    }
    world.fixture.time_ms += 7 * DAY_MS;
    world.commit_block(&[]);
    world.check_replay();
    for (key, outcomes) in &world.outcomes {
        assert!(
            matches!(outcomes[..], [Outcome::Queued, last] if last.is_final()),
            "{key:?} has {outcomes:?}"
        );
    }
    assert!(world.fixture.ledger.get_accounts().all(|leaf| leaf.queue_hash.is_none()));
    world.events
}

/// `MERIDEL_HISTORY_COUNT` makes a longer run.
#[test]
fn money_is_conserved_and_each_waiting_transfer_ends_exactly_once() {
    let history_count = std::env::var("MERIDEL_HISTORY_COUNT").map_or(100, |count| count.parse().unwrap());
    let mut unreached = vec![
        Event::QueueFull,
        Event::WaitingUetr,
        Event::GridlockResolved,
        Event::QueuedTransferCancelled,
        Event::QueuedTransferFrozen,
        Event::QueuedTransferSuspended,
        Event::QueuedTransferExpired,
        Event::QueueExpiredByReset,
        Event::QueueAcrossEpoch,
        Event::QueueInHalt,
        Event::TradeSettled,
        Event::TradeUnfunded,
        Event::UetrReused,
    ];
    for seed in 0..history_count {
        let events =
            std::panic::catch_unwind(|| check_history(seed)).unwrap_or_else(|_| panic!("seed {seed} fails"));
        unreached.retain(|event| !events.contains(event));
    }
    assert_eq!(unreached, []);
}
