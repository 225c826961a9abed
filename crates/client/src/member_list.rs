//! The newest verified member list, which all clients of a verifier and of a state directory share.
//!
//! It says where the nodes are and which transport keys they have, so it need not be fresh.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, atomic::Ordering},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    BankId, Decision, Entry, EntryBody, Genesis, Hash, KeyRole, Member, MemberRecord, MemberStatus,
    MotionAction, Nonce, ProvenKey, ReadQuery,
    api::{Request, Response},
};

use crate::{Client, NodeFailure, Verifier, epoch_store::EpochStore, node::Node};

/// The least time between two searches for a newer list while nodes are unreachable.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberList {
    /// The list has every change that was made before this epoch. Each change starts a new one.
    pub epoch: u64,
    pub members: Vec<MemberRecord>,
}

pub(crate) struct SharedMemberList {
    chain_id: Hash,
    current: Mutex<Arc<MemberList>>,
    /// The content of the file when it was last read or written. It is locked during each update.
    stored: Mutex<Option<MemberList>>,
    store: Option<EpochStore>,
}

impl SharedMemberList {
    pub fn new(genesis: &Genesis, chain_id: Hash, store: Option<EpochStore>) -> Self {
        let to_record =
            |member: &Member| MemberRecord { member: member.clone(), status: MemberStatus::Voter };
        let list = MemberList { epoch: 0, members: genesis.members.iter().map(to_record).collect() };
        let shared = Self { chain_id, current: Mutex::new(Arc::new(list)), stored: Mutex::default(), store };
        if let Some(Err(cause)) = shared.store.as_ref().map(|store| store.load_members(chain_id)) {
            tracing::warn!("using the members of genesis instead of {cause}");
        }
        drop(shared.reload_file());
        shared
    }

    fn lock_current(&self) -> MutexGuard<'_, Arc<MemberList>> {
        self.current.lock().expect("no holder panics")
    }

    pub fn get_list(&self) -> Arc<MemberList> {
        Arc::clone(&self.lock_current())
    }

    pub fn get_path(&self) -> Option<PathBuf> {
        self.store.as_ref().map(EpochStore::get_members_path)
    }

    /// Adopts what another process has stored, unless it is older. Returns the lock on updates.
    fn reload_file(&self) -> MutexGuard<'_, Option<MemberList>> {
        let mut stored = self.stored.lock().expect("no holder panics");
        let Some(store) = &self.store else { return stored };
        let previous = std::mem::replace(&mut *stored, store.load_members(self.chain_id).ok().flatten());
        let current_epoch = self.get_list().epoch;
        if let Some(list) = stored.as_ref().filter(|list| *stored != previous && list.epoch >= current_epoch)
        {
            // A damaged epoch would outrank every later list, so only one that the checkpoint covers counts.
            let checkpoint = store.load_checkpoint().ok().flatten();
            let is_covered = checkpoint.is_some_and(|chain| list.epoch <= chain.get_newest().get_epoch());
            let epoch = if is_covered { list.epoch } else { current_epoch };
            *self.lock_current() = Arc::new(MemberList { epoch, members: list.members.clone() });
        }
        stored
    }

    /// Applies `change` unless the list is newer than `epoch`, and stores the result. It blocks on the disk.
    fn update_list(&self, epoch: u64, change: impl FnOnce(&mut MemberList)) {
        let _directory_lock = self.store.as_ref().map(EpochStore::lock_directory);
        let mut stored = self.reload_file();
        let mut list = MemberList::clone(&self.get_list());
        if epoch < list.epoch {
            return;
        }
        change(&mut list);
        if let Some(store) = self.store.as_ref().filter(|_| stored.as_ref() != Some(&list)) {
            match store.store_members(self.chain_id, &list) {
                Ok(()) => *stored = Some(list.clone()),
                Err(cause) => tracing::warn!("cannot store the verified member list: {cause}"),
            }
        }
        *self.lock_current() = Arc::new(list);
    }

    fn replace_list(&self, list: MemberList) {
        // Genesis needs no file.
        let is_stored = self.reload_file().as_ref().map_or(list.epoch == 0, |stored| *stored == list);
        if *self.get_list() != list || (self.store.is_some() && !is_stored) {
            self.update_list(list.epoch, |current| *current = list);
        }
    }
}

impl Verifier {
    /// Adds a bank that is not in genesis, so that its clients can reach its node before any other.
    /// `member` must come from the bank's own files. The first verified list replaces the record.
    pub fn add_own_member(&self, member: Member) {
        self.members.update_list(0, |list| {
            list.members.retain(|record| record.member.bank != member.bank);
            list.members.push(MemberRecord { member, status: MemberStatus::Observer });
        });
    }
}

/// Returns the bank and its new key, if `entry` has replaced a transport key.
fn find_transport_key(entry: &Entry) -> Option<(BankId, ProvenKey)> {
    let EntryBody::Motion { motion, decision: Decision::Applied { .. } } = &entry.body else { return None };
    let MotionAction::ReplaceKey { bank, role: KeyRole::Transport, key } = &motion.motion.action else {
        return None;
    };
    Some((*bank, key.clone()))
}

impl Client {
    async fn run_member_list(&self, work: impl FnOnce(&SharedMemberList) + Send + 'static) {
        let verifier = Arc::clone(&self.inner.verifier);
        // It fails only while the runtime shuts down.
        let _ = tokio::task::spawn_blocking(move || work(&verifier.members)).await;
    }

    /// Adopts and stores a verified member list, unless a newer one is known.
    pub(crate) async fn update_members(&self, epoch: u64, members: Vec<MemberRecord>) {
        self.run_member_list(move |shared| shared.replace_list(MemberList { epoch, members })).await;
    }

    /// Asks every known node once for the members of its newest commit, and returns the newest verified list.
    /// Unlike a read it needs no quorum, and is not fresh.
    pub async fn fetch_certified_members(&self) -> Arc<MemberList> {
        self.fetch_confirmed_members().await.unwrap_or_else(|| self.inner.verifier.get_member_list())
    }

    /// Like [`Self::fetch_certified_members`], but returns `None` if no node has shown that list's epoch or the one before.
    pub async fn fetch_confirmed_members(&self) -> Option<Arc<MemberList>> {
        let mut shown_epoch = None;
        loop {
            let epoch = self.inner.verifier.get_member_list().epoch;
            let clients = std::iter::once(self).chain(&self.inner.discovery_client);
            let nodes: Vec<_> = clients.flat_map(|client| client.inner.nodes.get_nodes().to_vec()).collect();
            let calls =
                nodes.iter().map(|node| tokio::time::timeout(self.timeout, self.adopt_member_proof(node)));
            let results = futures_util::future::join_all(calls).await;
            shown_epoch = results.into_iter().flatten().flatten().max().max(shown_epoch);
            // A newer list can lead to further nodes.
            let list = self.inner.verifier.get_member_list();
            if list.epoch == epoch {
                // A crash can take back a node's last boundary.
                return (shown_epoch >= Some(epoch.saturating_sub(1))).then_some(list);
            }
        }
    }

    /// Returns the epoch of the proof's members.
    async fn adopt_member_proof(&self, node: &Node) -> Result<u64, NodeFailure> {
        let Response::MemberProof(proof) = node.call(&Request::GetMemberProof).await? else {
            return Err(NodeFailure::from_unexpected_response());
        };
        let header = proof.certificate.header;
        let epoch = header.epoch.saturating_add(header.ledger.is_closing().into());
        if epoch > self.inner.verifier.get_member_list().epoch {
            proof.verify_members().map_err(NodeFailure::InvalidAnswer)?;
            self.verify_certificate(node, &proof.certificate).await?;
            self.fetch_epoch_links(node, epoch).await?;
            self.update_members(epoch, Arc::unwrap_or_clone(proof.members)).await;
        }
        Ok(epoch)
    }

    /// Takes new transport keys from verified entries. A node whose key is replaced loses its peers, so
    /// the motion's entry is the last thing that it can prove under the old key.
    pub(crate) async fn apply_key_replacements(&self, entries: &[Entry]) {
        let list_epoch = self.inner.verifier.get_member_list().epoch;
        // An entry of an earlier epoch may have been superseded.
        let min_epoch = list_epoch.max(self.inner.verifier.get_newest_epoch().saturating_sub(1));
        for entry in entries.iter().filter(|entry| entry.epoch >= min_epoch) {
            let (epoch, Some((bank, key))) = (entry.epoch, find_transport_key(entry)) else { continue };
            let replace_key = move |list: &mut MemberList| {
                if let Some(record) = list.members.iter_mut().find(|record| record.member.bank == bank) {
                    record.member.transport_key = key;
                }
            };
            self.run_member_list(move |shared| shared.update_list(epoch, replace_key)).await;
        }
    }

    /// Looks for a newer list in the background, since an unreachable node may have moved or replaced its key:
    /// in the state directory, and at the members that `[[nodes]]` omits if `has_tried_all_nodes`.
    pub(crate) fn schedule_member_search(&self, has_tried_all_nodes: bool) {
        let discovery_client = self.inner.discovery_client.as_ref().filter(|_| has_tried_all_nodes);
        let flag_index = usize::from(discovery_client.is_some());
        if self.inner.is_searching_members[flag_index].swap(true, Ordering::AcqRel) {
            return;
        }
        let (client, discovery_client) = (self.clone(), discovery_client.cloned());
        tokio::spawn(async move {
            client.run_member_list(|shared| drop(shared.reload_file())).await;
            // A shared update of the list may be waiting for the very nodes that this read finds.
            let query = ReadQuery { include_members: true, ..ReadQuery::new(Nonce::generate(), None) };
            if let Some(discovery_client) = discovery_client
                && let Err(error) = discovery_client.with_timeout(DISCOVERY_TIMEOUT).run_read(query).await
            {
                tracing::debug!("cannot read the member list from the other members: {error}");
            }
            tokio::time::sleep(SEARCH_INTERVAL).await;
            client.inner.is_searching_members[flag_index].store(false, Ordering::Release);
        });
    }
}
