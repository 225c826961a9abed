//! The nodes that a client can ask, from its configuration and the newest verified member list.

use std::sync::{Arc, Mutex};

use meridel_types::{BankId, MemberRecord, MemberStatus, is_loopback_address};

use crate::{
    ClientError, ClientOptions, MemberList, Verifier,
    node::{AccessKey, Node, Target},
};

/// A node's stream address, which overrides the one in the member list.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEndpoint {
    pub bank: BankId,
    /// `host:port`.
    pub stream: String,
}

struct Snapshot {
    list: Arc<MemberList>,
    nodes: Arc<[Arc<Node>]>,
}

pub(crate) struct NodeTable {
    own_bank: BankId,
    endpoints: Vec<NodeEndpoint>,
    access_key: Option<Arc<AccessKey>>,
    operator_tokens: Vec<(BankId, String)>,
    protect_loopback: bool,
    verifier: Arc<Verifier>,
    snapshot: Mutex<Option<Snapshot>>,
}

impl NodeTable {
    pub fn new(options: &ClientOptions) -> Result<Self, ClientError> {
        let table = Self {
            own_bank: options.bank,
            endpoints: options.nodes.clone(),
            access_key: options.access_key.clone().map(|key| {
                Arc::new(AccessKey {
                    bank: options.bank,
                    path: options.access_key_path.clone(),
                    key: Mutex::new(key),
                })
            }),
            operator_tokens: options.operator_tokens.clone(),
            protect_loopback: options.protect_loopback,
            verifier: Arc::clone(&options.verifier),
            snapshot: Mutex::default(),
        };
        for (index, NodeEndpoint { bank, .. }) in table.endpoints.iter().enumerate() {
            if table.endpoints[..index].iter().any(|earlier| earlier.bank == *bank) {
                return Err(ClientError::Config(format!("nodes lists {bank} twice")));
            }
        }
        Ok(table)
    }

    /// The list is never empty, and its first node is the default entry node. Nodes that a new member
    /// list leaves unchanged stay connected.
    pub fn get_nodes(&self) -> Arc<[Arc<Node>]> {
        let mut snapshot = self.snapshot.lock().expect("no holder panics");
        let list = self.verifier.get_member_list();
        if let Some(current) = snapshot.as_ref().filter(|current| Arc::ptr_eq(&current.list, &list)) {
            return Arc::clone(&current.nodes);
        }
        let nodes =
            self.build_nodes(&list.members, snapshot.as_ref().map_or(&[], |previous| &previous.nodes));
        Arc::clone(&snapshot.insert(Snapshot { list, nodes }).nodes)
    }

    /// Returns false if a newer member list cannot change how any node is reached.
    pub fn depends_on_members(&self) -> bool {
        let is_loopback = |endpoint: &NodeEndpoint| is_loopback_address(&endpoint.stream);
        self.endpoints.is_empty() || self.protect_loopback || !self.endpoints.iter().all(is_loopback)
    }

    fn build_nodes(&self, members: &[MemberRecord], previous: &[Arc<Node>]) -> Arc<[Arc<Node>]> {
        let build_node = |NodeEndpoint { bank, stream }| {
            let record = members.iter().find(|record| record.member.bank == bank);
            let token = self.operator_tokens.iter().find(|(owner, _)| *owner == bank);
            let target = Target {
                bank,
                address: stream,
                transport_key: record.map(|record| record.member.transport_key.key),
                members_path: self.verifier.members.get_path(),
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
    /// to different nodes. Members without a vote come last. Banks without a node start at different ones.
    fn order_members(&self, members: &[MemberRecord]) -> Vec<NodeEndpoint> {
        let mut records = Vec::from_iter(members.iter().filter(|record| record.member.has_node()));
        let own_index = records.iter().position(|record| record.member.bank == self.own_bank);
        let first_index = own_index.unwrap_or_else(|| self.own_bank.select_index(records.len()));
        records.rotate_left(first_index);
        records.sort_by_key(|record| {
            record.member.bank != self.own_bank && record.status != MemberStatus::Voter
        });
        let to_endpoint = |record: &MemberRecord| NodeEndpoint {
            bank: record.member.bank,
            stream: record.member.addresses.stream.clone(),
        };
        records.into_iter().map(to_endpoint).collect()
    }
}
