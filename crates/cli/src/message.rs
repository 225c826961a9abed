//! `meridel message`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use meridel_client::{ClientConfig, DeliveredMessage, MessageError};
use serde_json::json;

use crate::{
    connect::ClientArguments, describe::summarize_entry, files::OutputFile, output::Output,
    receipt::ReceiptSummary,
};

#[derive(Args)]
pub struct MessageArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The position of the batch, which is the `batch_position` of its movements
    #[arg(long, value_name = "N")]
    position: u64,
    /// The file to write
    #[arg(long, value_name = "OUT")]
    output: PathBuf,
}

pub async fn write_message(arguments: MessageArguments, output: &Output) -> Result<()> {
    let access_keys = ClientConfig::read(&arguments.client.config)?.read_access_keys()?;
    let (client, output_file) = (arguments.client.open_client()?, OutputFile::open(&arguments.output)?);
    let DeliveredMessage { receipt, file } = match client.read_message(arguments.position, &access_keys).await
    {
        Err(MessageError::Client(error)) => return Err(error.into()),
        result => result?,
    };
    output_file.write_bytes(&file)?;
    let mut report = json!(ReceiptSummary::new(&receipt));
    report["byte_count"] = file.len().into();
    output.print_result(&report, || {
        let summary = summarize_entry(client.get_genesis(), receipt.position, &receipt.entry);
        format!("{summary}\nwrote {} bytes to {}", file.len(), arguments.output.display())
    })
}
