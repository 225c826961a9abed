//! The nodes that a client can ask, from its configuration and the newest verified member list.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
};

use meridel_types::{BankId, Member, MemberRecord, MemberStatus, SecretKey, decode, encode};

use crate::{
    ClientError, ClientOptions,
    node::{Node, Target, is_loopback_address},
};

const MEMBERS_FILE_NAME: &str = "members.bin";
const MEMBERS_FILE_VERSION: u8 = 1;

/// A node's stream address, which overrides the one in the member list.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEndpoint {
    pub bank: BankId,
    /// `host:port`.
    pub stream: String,
}

struct Snapshot {
    /// The epoch of the member list. Every change of a member starts a new one.
    epoch: u64,
    nodes: Arc<[Arc<Node>]>,
}

pub(crate) struct NodeTable {
    own_bank: BankId,
    endpoints: Vec<NodeEndpoint>,
    access_key: Option<SecretKey>,
    operator_tokens: Vec<(BankId, String)>,
    protect_loopback: bool,
    members_path: Option<PathBuf>,
    snapshot: Mutex<Snapshot>,
}

impl NodeTable {
    pub fn new(options: &ClientOptions) -> Result<Self, ClientError> {
        let table = Self {
            own_bank: options.bank,
            endpoints: options.nodes.clone(),
            access_key: options.access_key.clone(),
            operator_tokens: options.operator_tokens.clone(),
            protect_loopback: options.protect_loopback,
            members_path: options.verifier.get_directory().map(|directory| directory.join(MEMBERS_FILE_NAME)),
            snapshot: Mutex::new(Snapshot { epoch: 0, nodes: Arc::new([]) }),
        };
        for (index, NodeEndpoint { bank, .. }) in table.endpoints.iter().enumerate() {
            if table.endpoints[..index].iter().any(|earlier| earlier.bank == *bank) {
                return Err(ClientError::Config(format!("nodes lists {bank} twice")));
            }
        }
        let (epoch, members) = table.load_members().unwrap_or_else(|| {
            let to_record =
                |member: &Member| MemberRecord { member: member.clone(), status: MemberStatus::Voter };
            (0, options.verifier.get_genesis().members.iter().map(to_record).collect())
        });
        *table.lock_snapshot() = Snapshot { epoch, nodes: table.build_nodes(&members, &[]) };
        Ok(table)
    }

    fn lock_snapshot(&self) -> MutexGuard<'_, Snapshot> {
        self.snapshot.lock().expect("no holder panics")
    }

    /// The list is never empty, and its first node is the default entry node.
    pub fn get_nodes(&self) -> Arc<[Arc<Node>]> {
        Arc::clone(&self.lock_snapshot().nodes)
    }

    pub fn get_epoch(&self) -> u64 {
        self.lock_snapshot().epoch
    }

    /// Returns false if a newer member list cannot change how any node is reached.
    pub fn depends_on_members(&self) -> bool {
        let is_loopback = |endpoint: &NodeEndpoint| is_loopback_address(&endpoint.stream);
        self.endpoints.is_empty() || self.protect_loopback || !self.endpoints.iter().all(is_loopback)
    }

    /// Adopts a verified member list, unless a newer one is known. Unchanged nodes stay connected.
    pub fn update_members(&self, epoch: u64, members: &[MemberRecord]) {
        let mut snapshot = self.lock_snapshot();
        if epoch <= snapshot.epoch {
            return;
        }
        let nodes = self.build_nodes(members, &snapshot.nodes);
        *snapshot = Snapshot { epoch, nodes };
        drop(snapshot);
        if let Err(cause) = self.store_members(epoch, members) {
            tracing::warn!("cannot store the verified member list: {cause}");
        }
    }

    fn build_nodes(&self, members: &[MemberRecord], previous: &[Arc<Node>]) -> Arc<[Arc<Node>]> {
        let build_node = |NodeEndpoint { bank, stream }| {
            let record = members.iter().find(|record| record.member.bank == bank);
            let token = self.operator_tokens.iter().find(|(owner, _)| *owner == bank);
            let target = Target {
                bank,
                address: stream,
                transport_key: record.map(|record| record.member.transport_key.key),
                operator_token: token.map(|(_, token)| token.clone()),
                protect_loopback: self.protect_loopback,
            };
            let unchanged = previous.iter().find(|node| node.target == target).cloned();
            unchanged.unwrap_or_else(|| Node::new(target, self.access_key.clone()))
        };
        let endpoints =
            if self.endpoints.is_empty() { self.order_members(members) } else { self.endpoints.clone() };
        endpoints.into_iter().map(build_node).collect()
    }

    /// Starts at the own bank and wraps around, so that the clients of different banks fail over
    /// to different nodes. Members without a vote come last.
    fn order_members(&self, members: &[MemberRecord]) -> Vec<NodeEndpoint> {
        let mut records: Vec<_> = members.iter().collect();
        records
            .rotate_left(members.iter().position(|record| record.member.bank == self.own_bank).unwrap_or(0));
        records.sort_by_key(|record| {
            record.member.bank != self.own_bank && record.status != MemberStatus::Voter
        });
        let to_endpoint = |record: &MemberRecord| NodeEndpoint {
            bank: record.member.bank,
            stream: record.member.addresses.stream.clone(),
        };
        records.into_iter().map(to_endpoint).collect()
    }

    /// The file only says where to connect, so an unreadable one is replaced by genesis.
    fn load_members(&self) -> Option<(u64, Vec<MemberRecord>)> {
        let bytes = std::fs::read(self.members_path.as_ref()?).ok()?;
        let (version, epoch, members): (u8, u64, Vec<MemberRecord>) = decode(&bytes).ok()?;
        (version == MEMBERS_FILE_VERSION && !members.is_empty()).then_some((epoch, members))
    }

    fn store_members(
        &self,
        epoch: u64,
        members: &[MemberRecord],
    ) -> Result<(), meridel_keystore::KeystoreError> {
        let Some(path) = &self.members_path else { return Ok(()) };
        meridel_keystore::create_private_directory(path.parent().expect("the path has a file name"))?;
        meridel_keystore::replace_public_file(path, &encode(&(MEMBERS_FILE_VERSION, epoch, members)))
    }
}
