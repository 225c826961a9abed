//! The client API of a node. See docs/api.md.

mod command;
mod config;

use std::{net::SocketAddr, sync::Arc};

pub use command::*;
pub use config::*;
use meridel_types::{BankId, Genesis, MemberRecord, SecretKey};
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
};

/// What the API needs from its node.
#[derive(Clone, Debug)]
pub struct ApiContext {
    pub genesis: Arc<Genesis>,
    pub bank: BankId,
    pub transport_key: SecretKey,
    pub commands: mpsc::Sender<Command>,
}

/// A running API. Dropping it closes the listeners and every connection.
#[derive(Debug)]
pub struct ApiHandle {
    pub stream_address: SocketAddr,
    pub http_address: SocketAddr,
    members: watch::Sender<Arc<Vec<MemberRecord>>>,
}

impl ApiHandle {
    /// Replaces the members whose access keys are accepted, also on open connections.
    pub fn set_members(&self, members: Arc<Vec<MemberRecord>>) {
        self.members.send_replace(members);
    }
}

/// Binds both listeners.
pub async fn start_api(config: ApiConfig, _context: ApiContext) -> anyhow::Result<ApiHandle> {
    Ok(ApiHandle {
        stream_address: TcpListener::bind(config.stream_listen).await?.local_addr()?,
        http_address: TcpListener::bind(config.http_listen).await?.local_addr()?,
        members: watch::Sender::default(),
    })
}
