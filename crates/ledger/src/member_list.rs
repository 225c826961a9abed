//! The members in order of registration, with indexes that each change updates in place.

use std::{
    io,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use meridel_types::{BankId, Hash, MemberRecord, PreparedKey, compute_members_hash};

/// Clones share their content until one changes, so a block copies the list at most once.
/// Only the records are encoded and compared.
#[derive(Clone, Debug)]
pub(crate) struct MemberList {
    records: Arc<Vec<MemberRecord>>,
    /// Built on first use, because a decoded list may be forged.
    directory: Arc<OnceLock<Directory>>,
    /// Computed on demand, so that a block with many registrations hashes only its last list.
    hash: Arc<OnceLock<Hash>>,
}

#[derive(Clone, Debug, Default)]
struct Directory {
    indexes: HashMap<BankId, usize>,
    aliases: HashSet<String>,
    payment_keys: Vec<PreparedKey>,
    record_bytes: usize,
}

fn prepare_payment_key(record: &MemberRecord) -> PreparedKey {
    PreparedKey::new(&record.member.payment_key.key).expect("registered keys are valid")
}

fn count_bytes(record: &MemberRecord) -> usize {
    borsh::object_length(record).expect("a member record encodes")
}

impl Directory {
    fn add_record(&mut self, record: &MemberRecord) {
        self.indexes.insert(record.member.bank, self.payment_keys.len());
        self.aliases.extend(record.member.aliases.iter().cloned());
        self.payment_keys.push(prepare_payment_key(record));
        self.record_bytes += count_bytes(record);
    }
}

impl MemberList {
    pub fn new(records: Vec<MemberRecord>) -> Self {
        Self { records: Arc::new(records), directory: Arc::default(), hash: Arc::default() }
    }

    fn get_directory(&self) -> &Directory {
        self.directory.get_or_init(|| {
            let mut directory = Directory::default();
            self.records.iter().for_each(|record| directory.add_record(record));
            directory
        })
    }

    fn start_edit(&mut self) -> (&mut Vec<MemberRecord>, &mut Directory) {
        self.get_directory();
        self.hash = Arc::default();
        let directory = Arc::make_mut(&mut self.directory).get_mut().expect("the directory has been built");
        (Arc::make_mut(&mut self.records), directory)
    }

    pub fn push_record(&mut self, record: MemberRecord) {
        let (records, directory) = self.start_edit();
        directory.add_record(&record);
        records.push(record);
    }

    /// `edit` must keep the member's bank and aliases.
    pub fn edit_record(&mut self, index: usize, edit: impl FnOnce(&mut MemberRecord)) {
        let (records, directory) = self.start_edit();
        let record = &mut records[index];
        directory.record_bytes -= count_bytes(record);
        edit(record);
        directory.record_bytes += count_bytes(record);
        if directory.payment_keys[index].get_public_key() != record.member.payment_key.key {
            directory.payment_keys[index] = prepare_payment_key(record);
        }
    }

    pub fn share_records(&self) -> Arc<Vec<MemberRecord>> {
        Arc::clone(&self.records)
    }

    pub fn find_index(&self, bank: BankId) -> Option<usize> {
        self.get_directory().indexes.get(&bank).copied()
    }

    pub fn has_alias(&self, alias: &str) -> bool {
        self.get_directory().aliases.contains(alias)
    }

    pub fn get_payment_key(&self, index: usize) -> &PreparedKey {
        &self.get_directory().payment_keys[index]
    }

    /// Returns the length of the list's encoding, which starts with a `u32` count.
    pub fn get_encoded_length(&self) -> usize {
        size_of::<u32>() + self.get_directory().record_bytes
    }

    pub fn get_hash(&self) -> Hash {
        *self.hash.get_or_init(|| compute_members_hash(&self.records))
    }
}

impl Deref for MemberList {
    type Target = [MemberRecord];

    fn deref(&self) -> &[MemberRecord] {
        &self.records
    }
}

impl PartialEq for MemberList {
    fn eq(&self, other: &Self) -> bool {
        self.records == other.records
    }
}

impl Eq for MemberList {}

impl BorshSerialize for MemberList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.records.serialize(writer)
    }
}

impl BorshDeserialize for MemberList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::new)
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::{
        MemberStatus, SignatureScheme, encode,
        testing::{build_test_member, derive_secrets},
    };

    use super::*;

    fn build_record(index: usize) -> MemberRecord {
        let mut member = build_test_member(&derive_secrets(index, 0, SignatureScheme::Ed25519));
        member.aliases = vec![format!("alias-{index}")];
        MemberRecord { member, status: MemberStatus::Voter }
    }

    #[test]
    fn each_change_updates_what_is_derived_and_leaves_clones_unchanged() {
        let changes: [fn(&mut MemberList); 4] = [
            |list| list.push_record(build_record(2)),
            |list| list.edit_record(0, |record| record.status = MemberStatus::Excluded { position: 7 }),
            |list| list.edit_record(1, |record| record.member.addresses = Default::default()),
            |list| {
                list.edit_record(1, |record| record.member.payment_key = build_record(9).member.payment_key)
            },
        ];
        let mut lists = vec![MemberList::new(vec![build_record(0), build_record(1)])];
        for change in changes {
            let mut list = lists.last().unwrap().clone();
            list.get_hash();
            change(&mut list);
            lists.push(list);
        }
        for list in &lists {
            assert_eq!(list.get_hash(), compute_members_hash(list));
            assert_eq!(list.get_encoded_length(), encode(list).len());
            assert_eq!(list.has_alias("alias-2"), list.len() == 3);
            for (index, MemberRecord { member, .. }) in list.iter().enumerate() {
                assert_eq!(list.find_index(member.bank), Some(index));
                assert_eq!(list.get_payment_key(index).get_public_key(), member.payment_key.key);
            }
        }
        assert_eq!(lists[0].len(), 2);
    }
}
