//! Checks the signatures in handoffs ahead of the replica, which finds the results in the batches.
//!
//! No budget of the replica has been charged yet, so this work has limits of its own. The replica checks
//! whatever is left out.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use meridel_replica::{Message, Preverifier};
use meridel_types::BankId;

use crate::NetworkEvent;

/// Bounds the delay of the other messages to a few milliseconds.
const MAX_ROUND_BATCH_COUNT: usize = 256;
/// Bounds the work that forgeries waste.
const CHUNK_LENGTH: usize = 32;
/// After a forgery, its sender's handoffs are left to the replica for this long.
const BAN_DURATION: Duration = Duration::from_secs(10);

pub(super) struct HandoffVerifier {
    preverifier: Arc<Preverifier>,
    banned_until: HashMap<BankId, Instant>,
}

impl HandoffVerifier {
    pub(super) fn new(preverifier: Arc<Preverifier>) -> Self {
        Self { preverifier, banned_until: HashMap::default() }
    }

    pub(super) fn verify_round(&mut self, events: &[NetworkEvent], now: Instant) {
        let mut free_count = MAX_ROUND_BATCH_COUNT;
        for event in events {
            let NetworkEvent::Message { sender, message: Message::Handoff { batches, .. } } = event else {
                continue;
            };
            if self.banned_until.get(sender).is_some_and(|until| now < *until) {
                continue;
            }
            for chunk in batches[..batches.len().min(free_count)].chunks(CHUNK_LENGTH) {
                free_count -= chunk.len();
                if !self.preverifier.verify_batches(chunk.iter()) {
                    self.banned_until.insert(*sender, now + BAN_DURATION);
                    break;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use meridel_ledger::Ledger;
    use meridel_types::{Signature, SignedBatch, testing::TestConsortium};

    use super::*;

    #[test]
    fn a_round_and_a_forger_each_get_a_bounded_number_of_checks() {
        let consortium = TestConsortium::new(4, 1);
        let ledger = Ledger::new(Arc::clone(&consortium.genesis)).unwrap();
        let mut verifier = HandoffVerifier::new(Arc::new(Preverifier::new(ledger.clone(), None)));
        let (template, start) = (consortium.sign_batch(0, "a", &[(1, 1)]), Instant::now());
        // Each handoff has a sender, a length and a signature. The result is the number of checked batches in each.
        let mut count_checks = |handoffs: &[(usize, usize, Signature)], now| {
            let build_batches = |&(_, length, signature): &(usize, usize, Signature)| {
                Vec::from_iter((0..length).map(|_| SignedBatch::new((*template).clone(), signature)))
            };
            let lists = Vec::from_iter(handoffs.iter().map(build_batches));
            let events = std::iter::zip(handoffs, lists.clone()).map(|((sender, ..), batches)| {
                NetworkEvent::Message {
                    sender: BankId::from_devnet_index(*sender),
                    message: Message::Handoff { epoch: 0, batches },
                }
            });
            verifier.verify_round(&Vec::from_iter(events), now);
            let key = ledger.find_payment_key(template.debtor).unwrap();
            Vec::from_iter(
                lists
                    .iter()
                    .map(|list| list.iter().filter_map(|batch| batch.find_signature_result(key)).count()),
            )
        };
        let (valid, forged) = (*template.get_signature(), Signature([1; 64]));
        assert_eq!(count_checks(&[(1, 200, valid), (2, 100, valid), (3, 5, valid)], start), [200, 56, 0]);
        assert_eq!(count_checks(&[(1, 200, forged), (1, 5, valid), (2, 100, valid)], start), [32, 0, 100]);
        assert_eq!(count_checks(&[(1, 5, valid)], start + BAN_DURATION / 2), [0]);
        assert_eq!(count_checks(&[(1, 5, valid)], start + BAN_DURATION), [5]);
    }
}
