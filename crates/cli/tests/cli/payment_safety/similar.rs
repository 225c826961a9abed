//! New payments that share identifiers with earlier ones. None may be reported as settled unless it has.

use meridel_types::Date;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};

use super::{
    checker::Attempt,
    message::{Answer, Format, Message, Payment},
};

/// Returns a message under the new id `similar-<number>`, or a settled one with another value date.
pub fn build_similar_message(
    attempts: &[Attempt],
    number: usize,
    today: Date,
    rng: &mut StdRng,
) -> Option<Message> {
    let format = *[Format::Csv, Format::Pacs008, Format::Pacs009].choose(rng)?;
    let kind = rng.random_range(0..6);
    if kind == 0 {
        let is_settled = |attempt: &&Attempt| matches!(attempt.answers[0], Answer::Settled { .. });
        let mut message = Vec::from_iter(attempts.iter().filter(is_settled)).choose(rng)?.message.clone();
        // No earlier message has this date, as its value date or as its batch date.
        message.payments.iter_mut().for_each(|payment| payment.value_date = Some(Date(today.0 + 2)));
        return Some(Message { date: today, format, ..message });
    }
    let is_suitable = |payment: &&Payment| match kind {
        1 | 2 => payment.uetr.is_some(),
        _ => payment.transaction_id.is_some(),
    };
    let payments =
        Vec::from_iter(attempts.iter().flat_map(|attempt| &attempt.message.payments).filter(is_suitable));
    let mut payment = Payment::clone(payments[payments.len().saturating_sub(8)..].choose(rng)?);
    payment.value_date = Some(Date(today.0 + rng.random_range(0..2)));
    match kind {
        1 | 2 => payment.amount += 1000 * (1 + number as u64),
        3 | 4 => payment.reference = format!("Similar {number}"),
        // The next instalment, or a repeat if the date is the same.
        _ => {}
    }
    let message = Message::new(&format!("similar-{number}"), today, format, vec![payment]);
    Some(Message { allows_similar: rng.random_bool(0.5), ..message })
}
