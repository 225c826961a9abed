//! Checks the signatures of many batches together.
//!
//! One thread can record a result in the batch for another. The record names the payment key, so it
//! counts for nothing once that key is replaced.

use crate::{BankId, PreparedKey, SignedBatch, find_invalid_signatures};

/// Returns the ascending indexes of the batches that their debtor's payment key has not authorized.
pub fn find_forged_batches<'a>(
    batches: impl Iterator<Item = &'a SignedBatch>,
    find_payment_key: impl Fn(BankId) -> Option<&'a PreparedKey>,
) -> Vec<usize> {
    let (mut checks, mut checked_indexes, mut forged) = (Vec::new(), Vec::new(), Vec::new());
    for (index, batch) in batches.enumerate() {
        let key = find_payment_key(batch.debtor);
        if let Some(is_authorized) = key.and_then(|key| batch.find_signature_result(key)) {
            forged.extend((!is_authorized).then_some(index));
        } else if let Some(check) = key.and_then(|key| batch.build_signature_check(key)) {
            checks.push(check);
            checked_indexes.push(index);
        } else {
            forged.push(index);
        }
    }
    if !checks.is_empty() {
        forged.extend(find_invalid_signatures(&checks).into_iter().map(|index| checked_indexes[index]));
    }
    forged.sort_unstable();
    forged
}

/// Checks `batches` ahead of [`find_forged_batches`], which then repeats no check under the same key.
/// Returns true if none is forged.
pub fn record_signature_results<'a>(
    batches: &[&'a SignedBatch],
    find_payment_key: impl Fn(BankId) -> Option<&'a PreparedKey>,
) -> bool {
    let forged = find_forged_batches(batches.iter().copied(), &find_payment_key);
    for (index, batch) in batches.iter().enumerate() {
        if let Some(key) = find_payment_key(batch.debtor) {
            batch.record_signature_result(key, forged.binary_search(&index).is_err());
        }
    }
    forged.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Batch, Delegation, SecretKey, WITHDRAWAL_ID_PREFIX, Withdrawal, compute_delegation_digest,
        testing::TestConsortium,
    };

    fn create_key(seed: u8) -> (SecretKey, PreparedKey) {
        let key = SecretKey::from_seed([seed; 32]);
        let prepared_key = PreparedKey::new(&key.get_public_key()).unwrap();
        (key, prepared_key)
    }

    fn build_batch() -> Batch {
        TestConsortium::new(4, 1).build_batch(0, "a", &[(1, 1)])
    }

    #[test]
    fn a_recorded_result_counts_only_under_its_own_payment_key() {
        let ((old_key, old), (new_key, new)) = (create_key(1), create_key(2));
        let batches = [build_batch().sign(&old_key), build_batch().sign(&new_key)];
        record_signature_results(&batches.each_ref(), |_| Some(&old));
        assert_eq!(
            batches.each_ref().map(|batch| batch.find_signature_result(&old)),
            [Some(true), Some(false)]
        );
        assert_eq!(find_forged_batches(batches.iter(), |_| Some(&old)), [1]);
        assert_eq!(find_forged_batches(batches.iter(), |_| Some(&new)), [0]);
        assert_eq!(find_forged_batches(batches.iter(), |_| None), [0, 1]);
    }

    #[test]
    fn the_recorded_result_of_a_delegated_withdrawal_covers_both_signatures() {
        let ((payment_key, prepared_key), (delegated_key, _), (other_key, _)) =
            (create_key(1), create_key(2), create_key(3));
        let sign_withdrawal = |delegator: &SecretKey, signer: &SecretKey| {
            let mut batch = Batch {
                batch_id: format!("{WITHDRAWAL_ID_PREFIX}a"),
                transfers: Vec::new(),
                ..build_batch()
            };
            let (key, last_date) = (delegated_key.get_public_key(), batch.date);
            let signature =
                delegator.sign(&compute_delegation_digest(batch.chain_id, batch.debtor, key, last_date));
            let delegation = Some(Box::new(Delegation { key, last_date, signature }));
            batch.withdrawal = Some(Withdrawal { min_ledger_size: 0, message: Vec::new(), delegation });
            batch.sign(signer)
        };
        let batches = [
            sign_withdrawal(&payment_key, &delegated_key),
            sign_withdrawal(&payment_key, &other_key),
            sign_withdrawal(&other_key, &delegated_key),
        ];
        record_signature_results(&batches.each_ref(), |_| Some(&prepared_key));
        assert_eq!(find_forged_batches(batches.iter(), |_| Some(&prepared_key)), [1, 2]);
    }
}
