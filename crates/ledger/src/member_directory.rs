//! What is derived from one member list, and shared by every state with that list.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use meridel_types::{BankId, Hash, MemberRecord, PreparedKey, compute_members_hash};

#[derive(Debug)]
pub(crate) struct MemberDirectory {
    members: Arc<Vec<MemberRecord>>,
    indexes: HashMap<BankId, usize>,
    payment_keys: Vec<PreparedKey>,
    /// Computed on demand, so that a block with many registrations hashes only its last list.
    hash: OnceLock<Hash>,
}

impl MemberDirectory {
    /// Reuses the prepared keys of `previous`.
    pub fn new(members: &Arc<Vec<MemberRecord>>, previous: Option<&Self>) -> Self {
        let prepare_key = |(index, MemberRecord { member, .. }): (usize, &MemberRecord)| {
            let has_same_key = |previous: &&Self| {
                previous
                    .members
                    .get(index)
                    .is_some_and(|record| record.member.payment_key == member.payment_key)
            };
            match previous.filter(has_same_key) {
                Some(previous) => previous.payment_keys[index].clone(),
                None => PreparedKey::new(&member.payment_key.key).expect("registered keys are valid"),
            }
        };
        Self {
            indexes: members.iter().map(|record| record.member.bank).zip(0..).collect(),
            payment_keys: members.iter().enumerate().map(prepare_key).collect(),
            members: Arc::clone(members),
            hash: OnceLock::new(),
        }
    }

    pub fn find_index(&self, bank: BankId) -> Option<usize> {
        self.indexes.get(&bank).copied()
    }

    pub fn get_payment_key(&self, index: usize) -> &PreparedKey {
        &self.payment_keys[index]
    }

    pub fn get_hash(&self) -> Hash {
        *self.hash.get_or_init(|| compute_members_hash(&self.members))
    }
}
