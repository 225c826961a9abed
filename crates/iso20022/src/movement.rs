//! A bank's debits and credits, derived from entries of the history.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    BankId, Currency, Date, Decision, Entry, EntryBody, Hash, MotionAction, SettledTransfer, Uetr,
};
use serde::Serialize;

/// One change of one balance. The history index stores its binary encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Movement {
    pub position: u64,
    pub time_ms: u64,
    pub currency: Currency,
    /// In minor units: positive for a credit, negative for a debit.
    pub amount: i64,
    /// The debtor's business day of the settlement, which both banks share. `None` for a funding, and for a batch
    /// without `utc_offset_minutes`: each bank then takes its booking date.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value_date: Option<Date>,
    #[serde(flatten)]
    pub source: MovementSource,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum MovementSource {
    Transfer {
        debtor: BankId,
        creditor: BankId,
        batch_id: String,
        date: Date,
        transfer_index: usize,
        reference: Option<String>,
        uetr: Option<Uetr>,
        /// The position of the batch's entry.
        batch_position: u64,
        /// Whether that entry has a message for the creditor.
        has_message: bool,
    },
    Funding {
        motion: Hash,
        note: String,
    },
}

/// Returns what `entry` did to the balances of `bank`. A transfer to itself yields a debit and a credit.
pub fn list_movements(bank: BankId, position: u64, entry: &Entry) -> Vec<Movement> {
    let build = |currency, amount, value_date, source| Movement {
        position,
        time_ms: entry.time_ms,
        currency,
        amount,
        value_date,
        source,
    };
    let mut movements = Vec::new();
    for SettledTransfer {
        debtor,
        batch_id,
        date,
        utc_offset_minutes,
        transfer_index,
        transfer,
        batch_position,
        has_message,
        ..
    } in entry.list_settled_transfers(position)
    {
        let value_date = utc_offset_minutes.map(|minutes| {
            Date::from_unix_ms(entry.time_ms.saturating_add_signed(60_000 * i64::from(minutes)))
        });
        for (party, sign) in [(debtor, -1), (transfer.creditor, 1)] {
            if party == bank {
                let source = MovementSource::Transfer {
                    debtor,
                    creditor: transfer.creditor,
                    batch_id: batch_id.into(),
                    date,
                    transfer_index,
                    reference: transfer.reference.clone(),
                    uetr: transfer.uetr,
                    batch_position,
                    has_message,
                };
                movements.push(build(transfer.currency, sign * transfer.amount as i64, value_date, source));
            }
        }
    }
    // The transfers of a resolution settle together, so no running balance may pass the credit limit.
    if let EntryBody::Resolution { .. } = entry.body {
        movements.sort_by_key(|movement| movement.amount < 0);
    }
    if let EntryBody::Motion { motion: signed, decision: Decision::Applied { .. } } = &entry.body
        && let MotionAction::Fund { bank: funded, currency, amount } = signed.motion.action
        && funded == bank
    {
        let (motion, note) = (signed.motion.compute_digest(), signed.motion.note.clone());
        movements.push(build(currency, amount, None, MovementSource::Funding { motion, note }));
    }
    movements
}
