//! Requests to one node about itself. Their answers are that node's word, and are not verified.

use std::sync::Arc;

use meridel_types::{
    Accusation, SignedRecoveryOrder, VotingKey,
    api::{FlagList, FlagRecord, NodeStatus, Request, Response},
};

use crate::{Client, ClientError, NodeFailure, hedging::CallKind, node::Node};

impl Client {
    /// Returns the entry node's own account of itself.
    pub async fn get_node_status(&self) -> Result<NodeStatus, ClientError> {
        self.call_entry_node(Request::GetNodeStatus, extract_node_status).await
    }

    /// Returns the voting keys with which the entry node can sign.
    pub async fn get_voting_keys(&self) -> Result<Vec<VotingKey>, ClientError> {
        self.call_entry_node(Request::GetVotingKeys, |response| match response {
            Response::VotingKeys(keys) => Some(keys),
            _ => None,
        })
        .await
    }

    /// Raises a flag at the entry node, which needs the operator token, and returns the verdict.
    pub async fn raise_flag(&self, accusation: Accusation) -> Result<FlagRecord, ClientError> {
        self.call_entry_node(Request::RaiseFlag(Box::new(accusation)), |response| match response {
            Response::Flag(record) => Some(*record),
            _ => None,
        })
        .await
    }

    pub async fn list_flags(&self) -> Result<FlagList, ClientError> {
        self.call_entry_node(Request::ListFlags, |response| match response {
            Response::Flags(list) => Some(list),
            _ => None,
        })
        .await
    }

    pub async fn apply_recovery_order(&self, order: SignedRecoveryOrder) -> Result<NodeStatus, ClientError> {
        self.call_entry_node(Request::ApplyRecoveryOrder(Box::new(order)), extract_node_status).await
    }

    async fn call_entry_node<T>(
        &self,
        request: Request,
        extract: fn(Response) -> Option<T>,
    ) -> Result<T, ClientError> {
        let request = &request;
        let attempt = |node: Arc<Node>| async move {
            extract(node.call(request).await?).ok_or_else(NodeFailure::from_unexpected_response)
        };
        self.without_failover().call_with_failover(CallKind::Lookup, attempt).await
    }
}

fn extract_node_status(response: Response) -> Option<NodeStatus> {
    match response {
        Response::NodeStatus(status) => Some(*status),
        _ => None,
    }
}
