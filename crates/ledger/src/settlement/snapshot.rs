//! The accounts and the waiting transfers in a snapshot.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Error, ErrorCode, Hash, QueuedTransfer, compute_queue_hash};

use super::{Queues, bank_queue::Waiting};
use crate::{accounts::Accounts, state::Registry};

/// The accounts, and then a list for each leaf with a `queue_hash`. Without waiting transfers, that is the
/// encoding of every release.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StoredAccounts {
    accounts: Accounts,
    lists: Vec<Vec<QueuedTransfer>>,
}

fn list_queue_hashes(accounts: &Accounts) -> impl Iterator<Item = Hash> {
    accounts.get_members().iter().filter_map(|leaf| leaf.queue_hash)
}

impl StoredAccounts {
    pub fn new(accounts: Accounts, queues: &Queues) -> Self {
        Self {
            accounts,
            lists: queues.list_queues().map(|(debtor, _)| queues.list_transfers(debtor)).collect(),
        }
    }

    /// Returns the root of the accounts, unless a list differs from the hash in its leaf.
    pub fn compute_root(&self) -> Option<Hash> {
        let hashes =
            self.lists.iter().map(|list| compute_queue_hash(list.iter().map(QueuedTransfer::compute_hash)));
        hashes
            .eq(list_queue_hashes(&self.accounts).map(Some))
            .then(|| self.accounts.get_members().compute_root())
    }

    pub fn into_parts(self, registry: &Registry) -> Result<(Accounts, Queues), Error> {
        let (mut accounts, mut queues) = (self.accounts, Queues::default());
        let find_index = |bank| {
            let build_error =
                || ErrorCode::Malformed.with(format!("a waiting transfer names {bank}, which is no member"));
            registry.find_member_index(bank).ok_or_else(build_error)
        };
        for queued in self.lists.into_iter().flatten() {
            let (debtor, creditor) = (find_index(queued.debtor)?, find_index(queued.transfer.creditor)?);
            queues.insert_transfer(debtor, Waiting::new(queued, creditor));
        }
        queues.update_hashes(&mut accounts);
        Ok((accounts, queues))
    }
}

impl BorshSerialize for StoredAccounts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.accounts.serialize(writer)?;
        self.lists.iter().try_for_each(|list| list.serialize(writer))
    }
}

impl BorshDeserialize for StoredAccounts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let accounts = Accounts::deserialize_reader(reader)?;
        let lists = list_queue_hashes(&accounts)
            .map(|_| Vec::deserialize_reader(reader))
            .collect::<io::Result<_>>()?;
        Ok(Self { accounts, lists })
    }
}
