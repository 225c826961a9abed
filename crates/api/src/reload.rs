//! Requests to reload a server's credentials: SIGHUP, and a local socket that also returns the result.

use std::{io, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    signal::unix::{SignalKind, signal},
    sync::mpsc,
};

use crate::listener::ACCEPT_RETRY_DELAY;

const SUCCESS_ANSWER: &str = "reloaded the tokens and the certificate";
const MAX_ANSWER_BYTES: u64 = 1 << 20;

/// An abstract address needs no writable directory, and is released when the process ends.
fn format_address(process_id: u32) -> String {
    format!("\0meridel/reload/{process_id}")
}

/// One request. It holds the connection of `meridel reload`, or nothing after SIGHUP.
pub struct ReloadRequest(Option<UnixStream>);

impl ReloadRequest {
    /// Logs the result, and sends it to the requester. The reload succeeded if `failures` is empty.
    pub fn report_result(self, failures: &[anyhow::Error]) {
        let answer = if failures.is_empty() {
            tracing::info!("{SUCCESS_ANSWER}");
            SUCCESS_ANSWER.into()
        } else {
            let causes: Vec<_> = failures.iter().map(|error| format!("{error:#}")).collect();
            tracing::error!(cause = causes.join("; "), "the reload failed");
            format!("the reload failed: {}", causes.join("\n"))
        };
        if let Some(mut connection) = self.0 {
            tokio::spawn(async move { connection.write_all(answer.as_bytes()).await });
        }
    }
}

/// Starts to accept requests in the current runtime.
pub fn listen_for_reloads() -> io::Result<mpsc::Receiver<ReloadRequest>> {
    let (sender, requests) = mpsc::channel(1);
    match UnixListener::bind(format_address(std::process::id())) {
        Ok(listener) => _ = tokio::spawn(accept_requests(listener, sender.clone())),
        // Containers that share a network namespace can have the same process id.
        Err(error) => tracing::warn!(%error, "cannot listen for `meridel reload`; SIGHUP still works"),
    }
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() && sender.send(ReloadRequest(None)).await.is_ok() {}
    });
    Ok(requests)
}

/// Accepts the users who could also send the signal: root, and the server's own.
async fn accept_requests(listener: UnixListener, sender: mpsc::Sender<ReloadRequest>) {
    let permitted_users = [0, rustix::process::geteuid().as_raw()];
    loop {
        match listener.accept().await {
            Ok((connection, _))
                if connection.peer_cred().is_ok_and(|peer| permitted_users.contains(&peer.uid())) =>
            {
                _ = sender.send(ReloadRequest(Some(connection))).await
            }
            refused => {
                drop(refused);
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await
            }
        }
    }
}

/// Makes the server with `process_id` reload, and fails with the causes unless all of that succeeds.
pub async fn request_reload(process_id: u32, timeout: Duration) -> Result<()> {
    let exchange = async {
        let connection = UnixStream::connect(format_address(process_id))
            .await
            .with_context(|| format!("process {process_id} is no node or gateway that accepts a reload"))?;
        let owner_id = connection.peer_cred()?.pid();
        ensure!(
            owner_id == i32::try_from(process_id).ok(),
            "the reload socket of process {process_id} belongs to another process; send SIGHUP instead"
        );
        let mut answer = String::new();
        connection.take(MAX_ANSWER_BYTES).read_to_string(&mut answer).await?;
        ensure!(!answer.is_empty(), "process {process_id} sent no result; run this as root or as its user");
        ensure!(answer == SUCCESS_ANSWER, answer);
        Ok(())
    };
    let result = tokio::time::timeout(timeout, exchange).await;
    result.map_err(|_| anyhow!("process {process_id} sent no result within {timeout:?}"))?
}
