//! `meridel reload`: like SIGHUP, but it waits for the result.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use serde_json::json;

use crate::output::Output;

/// Below the 90 s after which systemd gives up. A server that is still starting answers afterwards.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct ReloadArguments {
    /// The process id of the server
    #[arg(long)]
    pid: u32,
}

pub async fn reload_server(ReloadArguments { pid }: ReloadArguments, output: &Output) -> Result<()> {
    meridel_api::request_reload(pid, TIMEOUT).await?;
    output.print_result(&json!({ "pid": pid }), || {
        format!("process {pid} reloaded its tokens and its certificate")
    })
}
