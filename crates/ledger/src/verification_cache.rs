//! Remembers the proofs, approvals and proofs of possession that have been verified. A waiting item is checked again after
//! each decision, and with BLS signatures a backlog of them would leave no time to order it.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use meridel_types::Hash;

const MAX_DIGEST_COUNT: usize = 4096;

/// Clones share their content.
#[derive(Clone, Debug, Default)]
pub(crate) struct VerificationCache(Arc<Mutex<HashSet<Hash>>>);

impl VerificationCache {
    fn lock_digests(&self) -> MutexGuard<'_, HashSet<Hash>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs `verify`, unless it has succeeded for `input_digest`. That must cover everything on which its result depends.
    pub fn verify_once<E>(
        &self,
        input_digest: Hash,
        verify: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        if !self.lock_digests().contains(&input_digest) {
            verify()?;
            let mut digests = self.lock_digests();
            if digests.len() >= MAX_DIGEST_COUNT {
                digests.clear();
            }
            digests.insert(input_digest);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_success_is_remembered_and_only_for_its_input() {
        let cache = VerificationCache::default();
        // The input, the result of a verification, and the expected result.
        for (input, result, expected) in
            [(1, Err(()), Err(())), (1, Ok(()), Ok(())), (1, Err(()), Ok(())), (2, Err(()), Err(()))]
        {
            assert_eq!(cache.clone().verify_once(Hash([input; 32]), || result), expected, "{input}");
        }
    }
}
