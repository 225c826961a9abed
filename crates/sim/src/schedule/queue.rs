//! What a schedule draws to exercise the queue and payment versus payment.

use meridel_types::{
    Batch, DAY_MS, KeyRole, MAX_WAITING_AMOUNT, MotionAction, Priority, ProvenKey, TradeTerms, Transfer,
    api::Request, testing::get_euro,
};
use rand::RngExt;

use super::{Schedule, WeightedAction, faults::Repair};
use crate::{
    Violation, get_bank,
    keys::{KEY_GENERATION_COUNT, get_dollar},
};

pub(super) const QUEUE_REQUESTS: &[WeightedAction] = &[
    (Schedule::queue_transfers, 12),
    (Schedule::queue_cycle, 6),
    (Schedule::submit_trade, 6),
    (Schedule::end_waiting_transfer, 6),
    (Schedule::change_controls, 2),
    (Schedule::queue_while_time_is_ahead, 1),
];

/// Few banks take part, so that their queues meet. Those with an even index hold dollars.
const BANK_COUNT: usize = 3;

impl Schedule {
    fn build_queueing_batch(&mut self, debtor: usize, creditor: usize, amount: u64) -> Batch {
        let mut batch = self.cluster.build_batch(debtor, &format!("b{}", self.submitted.len()), amount);
        batch.transfers[0].creditor = get_bank(creditor);
        batch.transfers[0].uetr = self.draw_uetr().filter(|_| self.draw_bool(0.4));
        batch.queue = Some(self.choose(&[Priority::Normal, Priority::Normal, Priority::Urgent]));
        batch.expires_at_ms =
            self.cluster.get_unix_ms() + self.choose(&[200, DAY_MS / 24, 30 * DAY_MS, 30 * DAY_MS]);
        batch
    }

    fn queue_transfers(&mut self) -> Result<(), Violation> {
        let [debtor, creditor] = [(); 2].map(|()| self.cluster.random.random_range(0..BANK_COUNT));
        let mut batch = self.build_queueing_batch(debtor, creditor, 1);
        let template = batch.transfers.remove(0);
        for _ in 0..self.choose(&[1, 1, 3]) {
            let amount = self.choose(&[1, 300, 700, 700, 1_200, 1_200, 1_900, MAX_WAITING_AMOUNT + 1]);
            batch.transfers.push(Transfer { amount, ..template.clone() });
        }
        self.draw_conditions(&mut batch);
        self.submit_item(self.cluster.sign_batch(batch));
        Ok(())
    }

    /// No bank can pay its part of the cycle alone.
    fn queue_cycle(&mut self) -> Result<(), Violation> {
        for debtor in 0..BANK_COUNT {
            let amount = self.cluster.random.random_range(5_000..5_200);
            let batch = self.build_queueing_batch(debtor, (debtor + 1) % BANK_COUNT, amount);
            self.submit_item(self.cluster.sign_batch(batch));
        }
        Ok(())
    }

    /// All trades have one id, so that a leg can meet the mirror image of another trade.
    fn submit_trade(&mut self) -> Result<(), Violation> {
        let [first, second] = self.choose(&[[0, 2], [2, 0]]);
        let sides = [(first, get_euro(), self.choose(&[100, 1_100])), (second, get_dollar(), 300)];
        for index in 0..self.choose(&[1, 2, 2, 2]) {
            let ((debtor, currency, amount), (creditor, receive_currency, receive_amount)) =
                (sides[index], sides[1 - index]);
            let mut leg = self.build_queueing_batch(debtor, creditor, amount);
            leg.transfers[0].currency = currency;
            leg.trade =
                Some(Box::new(TradeTerms { trade_id: "FX".into(), receive_currency, receive_amount }));
            self.submit_item(self.cluster.sign_batch(leg));
        }
        Ok(())
    }

    /// Funds or marks a waiting transfer, or both at once.
    fn end_waiting_transfer(&mut self) -> Result<(), Violation> {
        let waiting = Vec::from_iter(self.cluster.checker.model.state.queue.list_all().into_iter().cloned());
        if waiting.is_empty() {
            return self.queue_transfers();
        }
        let queued = self.choose(&waiting);
        let (bank, Transfer { currency, amount, .. }) = (queued.debtor, queued.transfer);
        let index = self.cluster.checker.find_bank_index(bank).expect("the debtor is a simulated bank");
        if self.draw_bool(0.5) {
            self.submit_motion(MotionAction::Fund { bank, currency, amount: amount as i64 });
        }
        match self.cluster.random.random_range(0..8) {
            0..4 => {
                let Batch { chain_id, date, expires_at_ms, .. } = self.cluster.build_batch(index, "", 1);
                let batch = Batch::build_queue_cancellation(
                    chain_id,
                    bank,
                    date,
                    expires_at_ms,
                    queued.batch_position,
                );
                self.send_request(Request::Submit(self.cluster.sign_batch(batch)));
            }
            4 => {
                let generation = self.cluster.random.random_range(1..KEY_GENERATION_COUNT);
                let role = KeyRole::Payment;
                let key =
                    ProvenKey::new(bank, role, &self.cluster.get_secrets(index, generation).payment_key);
                self.submit_motion(MotionAction::ReplaceKey { bank, role, key });
            }
            _ => {}
        }
        Ok(())
    }

    /// Only a reset takes ledger time back afterwards.
    fn queue_while_time_is_ahead(&mut self) -> Result<(), Violation> {
        for node in self.started_nodes.clone() {
            self.cluster.set_clock_offset(node, DAY_MS as i64 / 8);
            self.add_repair(Repair::CorrectClock(node));
        }
        self.queue_transfers()
    }
}
