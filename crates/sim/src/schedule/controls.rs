//! What a schedule draws to exercise cancellations, freezes, suspensions, delivered messages and spellings of ids.

use meridel_types::{
    Batch, Cancellation, CancelledBatch, HistoryCheck, Item, MAX_MESSAGE_BYTES, MotionAction, SealedMessage,
    api::Request,
};

use super::{Schedule, WeightedAction};
use crate::{Retry, Violation, get_bank};

/// Returns the requests that the schedule of `seed` adds to the usual ones. Few schedules have any: a
/// restricted bank settles nothing, and the seeds that tests name keep their schedules.
pub(super) fn list_control_requests(seed: u64) -> &'static [WeightedAction] {
    match seed % 16 {
        3 | 11 => &[(Schedule::cancel_batch, 4), (Schedule::change_controls, 6)],
        5 | 9 => super::queue::QUEUE_REQUESTS,
        4 => &[(Schedule::submit_spellings, 4)],
        13 => &[(Schedule::deliver_message, 4)],
        _ => &[],
    }
}

impl Schedule {
    /// Lets two copies of a batch race, whose messages differ. The ledger reads neither.
    fn deliver_message(&mut self) -> Result<(), Violation> {
        let debtor = self.choose_voter();
        let batch = self.cluster.build_batch(debtor, &format!("b{}", self.submitted.len()), 1);
        for byte in 0..2 {
            let length = self.choose(&[None, Some(0), Some(900), Some(900), Some(MAX_MESSAGE_BYTES)]);
            let message = length.map(|length| SealedMessage(vec![byte; length]));
            self.submit_item(self.cluster.sign_batch(Batch { message, ..batch.clone() }));
        }
        Ok(())
    }

    /// Lets spellings of one id race, with one history check. All but one are stale for good, so none is repeated.
    fn submit_spellings(&mut self) -> Result<(), Violation> {
        let (debtor, number) = (self.choose_voter(), 1_000_000 + self.cluster.clients.get_operation_count());
        let ledger_size = self.cluster.checker.get_entries().len() as u64;
        for batch_id in [format!("00{number}"), number.to_string(), format!("{number}.0")] {
            let mut batch = self.cluster.build_batch(debtor, &batch_id, 1);
            batch.history_check = Some(HistoryCheck { ledger_size, date: batch.date });
            let (node, item) = (self.choose_voter(), self.cluster.sign_batch(batch));
            self.cluster.send_request(node, Request::Submit(item), Retry::Never);
            let delay_us = self.choose(&[0, 10_000, 100_000]);
            self.cluster.run_for(delay_us)?;
        }
        Ok(())
    }

    /// Lets a batch race with its cancellation, which names another spelling of its id.
    fn cancel_batch(&mut self) -> Result<(), Violation> {
        let debtor = self.choose_voter();
        let copy = self.cluster.build_batch(debtor, &self.submitted.len().to_string(), 1);
        let original = Batch { batch_id: format!("00{}", copy.batch_id), ..copy.clone() };
        let cancellation = Cancellation { batches: vec![CancelledBatch::from_withdrawal(&original)] };
        let batch = Batch::build_cancellation(
            copy.chain_id,
            copy.debtor,
            copy.date,
            copy.expires_at_ms,
            cancellation,
            None,
        );
        self.send_request(Request::Submit(self.cluster.sign_batch(batch)));
        let delay_us = self.choose(&[0, 10_000, 100_000]);
        self.cluster.run_for(delay_us)?;
        self.submit_item(self.cluster.sign_batch(copy));
        Ok(())
    }

    /// Changes one of the two states of one of two banks, so that a schedule also ends them.
    pub(super) fn change_controls(&mut self) -> Result<(), Violation> {
        let bank = get_bank(self.choose(&[0, 1]));
        let controls = self.cluster.checker.model.state.restrictions.get_controls(bank);
        let action = match (self.draw_bool(0.7), controls.freeze_position, controls.is_suspended) {
            (true, None, _) => MotionAction::Freeze { bank },
            (true, Some(position), _) => MotionAction::Unfreeze { bank, position },
            (false, _, false) => MotionAction::Suspend { bank },
            (false, _, true) => MotionAction::Reinstate { bank },
        };
        let mut signed = self.cluster.build_motion(action);
        if signed.motion.action.find_sole_approver().is_some() {
            signed.approvals.retain(|approval| approval.bank == bank);
        }
        self.submit_item(Item::Motion(signed));
        Ok(())
    }
}
