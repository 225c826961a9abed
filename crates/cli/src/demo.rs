//! `meridel demo`: the main job, a gridlock, a freeze and an exclusion, on a temporary local cluster.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use meridel_client::{Client, get_unix_ms};
use meridel_devnet::{DEFAULT_BALANCE_MAJOR_UNITS, Devnet, DevnetOptions};
use meridel_iso20022::{Directory, ParseOptions, parse_payment_file};
use meridel_types::{
    Approval, BankId, Batch, DEFAULT_VALIDITY_MS, Date, MotionAction, Priority, Receipt, ReceiptFile,
    SignedMotion, Transfer, select_default_scheme,
};
use serde_json::{Value, json};

use crate::{
    describe::{describe_entry, describe_membership, format_money, summarize_entry},
    devnet::{DEFAULT_VOTER_COUNT, listen_for_stop_signal, start_cluster},
    files::{OutputFile, read_json},
    motion::build_motion,
    output::Output,
};

const PAYMENTS_CSV: &str = "creditor,currency,amount,reference\n\
    B002ZZT0,EUR,1250.00,INV-1\n\
    B003ZZT0,JPY,980000,INV-2\n\
    B004ZZT0,USD,2000000000.00,INV-3\n";
/// In cents: twice the opening balance.
const GRIDLOCK_AMOUNT: u64 = 200 * DEFAULT_BALANCE_MAJOR_UNITS as u64;
const RECEIPT_FILE_NAMES: [&str; 2] = ["receipt-epoch-0.json", "receipt-epoch-1.json"];

#[derive(Args)]
pub struct DemoArguments {
    /// The number of node processes
    #[arg(long, value_name = "N", default_value_t = DEFAULT_VOTER_COUNT, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(5..))]
    voters: usize,
    /// Where to leave genesis, the CSV file and the receipts [default: a new temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
}

struct Demo<'a> {
    devnet: &'a Arc<Devnet>,
    output_directory: &'a Path,
    output: &'a Output,
}

pub async fn run_demo(arguments: DemoArguments, output: &Output) -> Result<()> {
    let stop_signal = listen_for_stop_signal()?;
    let output_directory = match arguments.output_directory {
        Some(directory) => directory,
        None => tempfile::Builder::new().prefix("meridel-demo-").tempdir()?.keep(),
    };
    std::fs::create_dir_all(&output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let cluster_directory = tempfile::Builder::new().prefix("cluster-").tempdir_in(&output_directory)?;
    let options = DevnetOptions {
        signature_scheme: select_default_scheme(arguments.voters),
        ..DevnetOptions::with_voter_count(arguments.voters)
    };
    let devnet = Arc::new(Devnet::create(cluster_directory.path(), &options)?);
    meridel_keystore::write_genesis(&output_directory.join("genesis.json"), devnet.get_genesis())?;
    let demo = Demo { devnet: &devnet, output_directory: &output_directory, output };
    let result = tokio::select! {
        biased;
        () = stop_signal => Err(anyhow!("the demo was interrupted")),
        result = demo.use_cluster() => result,
    };
    devnet.stop_all()?;
    let report = result?;
    demo.verify_offline()?;
    output.print_result(&report, || {
        let (receipt, genesis) =
            (output_directory.join(RECEIPT_FILE_NAMES[1]), output_directory.join("genesis.json"));
        format!(
            "\nCheck a receipt yourself:\n  meridel verify {} --genesis {}",
            receipt.display(),
            genesis.display()
        )
    })
}

impl Demo<'_> {
    fn print_detail(&self, text: &str) -> Result<()> {
        text.lines().try_for_each(|line| self.output.print_progress(&format!("   {line}")))
    }

    async fn use_cluster(&self) -> Result<Value> {
        let node_count = self.devnet.get_nodes().len();
        self.output.print_progress(&format!("1. Starting {node_count} node processes"))?;
        start_cluster(self.devnet).await?;
        let client = Client::from_config_file(&self.devnet.get_node(0).get_client_config_path())?;
        self.show_membership(&client).await?;

        self.output.print_progress("2. Settling a CSV batch, whose third transfer exceeds the balance")?;
        OutputFile::open(&self.output_directory.join("payments.csv"))?
            .write_bytes(PAYMENTS_CSV.as_bytes())?;
        let date = Date::from_unix_ms(get_unix_ms());
        let first = self.submit_payments(&client, "demo-1", date).await?;
        self.write_receipt(&client, &first, RECEIPT_FILE_NAMES[0])?;

        self.output.print_progress("3. Submitting the same batch again")?;
        self.show_retry(&client, &first, date).await?;

        self.output.print_progress("4. Three banks owe each other in a circle, each twice its balance")?;
        self.resolve_gridlock(date).await?;

        self.output.print_progress(&format!(
            "5. {} suspects a theft of its payment key, and freezes its debits",
            client.get_bank()
        ))?;
        self.freeze_bank(&client, date).await?;

        let last_node = self.devnet.get_node(node_count - 1);
        self.output.print_progress(&format!("6. Excluding {} by a motion", last_node.get_bank()))?;
        self.exclude_bank(&client, last_node.get_bank()).await?;

        self.output.print_progress("7. The excluded bank has lost its vote, and still pays")?;
        let excluded_client = Client::from_config_file(&last_node.get_client_config_path())?;
        let second = self.submit_payments(&excluded_client, "demo-2", date).await?;
        self.write_receipt(&excluded_client, &second, RECEIPT_FILE_NAMES[1])?;
        Ok(json!({
            "output_directory": self.output_directory.display().to_string(),
            "receipts": RECEIPT_FILE_NAMES,
            "excluded": [last_node.get_bank()],
            "status": client.get_status().await?,
        }))
    }

    async fn show_membership(&self, client: &Client) -> Result<()> {
        let membership = client.read_state(None, false).await?.membership;
        self.print_detail(&format!("epoch {}: {}", membership.get_epoch(), describe_membership(&membership)))
    }

    async fn submit_payments(&self, client: &Client, batch_id: &str, date: Date) -> Result<Receipt> {
        let (genesis, bank) = (client.get_genesis(), client.get_bank());
        let options =
            ParseOptions { batch_id: Some(batch_id.into()), date: Some(date), ..ParseOptions::default() };
        let file =
            parse_payment_file(PAYMENTS_CSV.as_bytes(), &options, &Directory::from_genesis(genesis, bank))?;
        let batch = file.build_batch(
            client.get_verifier().get_chain_id(),
            bank,
            get_unix_ms() + DEFAULT_VALIDITY_MS,
        )?;
        let start_time = Instant::now();
        let receipt = client.submit_batch(&client.sign_batch(batch)?).await?;
        let (elapsed, signer_count) = (start_time.elapsed(), receipt.certificate.votes.signers.count());
        self.print_detail(&describe_entry(genesis, receipt.position, &receipt.entry))?;
        self.print_detail(&format!("receipt with {signer_count} signers, verified after {elapsed:.1?}"))?;
        Ok(receipt)
    }

    async fn show_retry(&self, client: &Client, first: &Receipt, date: Date) -> Result<()> {
        let retry = self.submit_payments(client, "demo-1", date).await?;
        ensure!(
            retry.position == first.position,
            "the retry was ordered again, at position {}",
            retry.position
        );
        let balance = client.get_balance(BankId::from_devnet_index(1), "EUR".parse()?).await?;
        let amount = format_money(client.get_genesis(), balance.currency, balance.balance);
        self.print_detail(&format!(
            "same position, settled once: a verified read shows {amount} for {}",
            balance.bank
        ))
    }

    async fn resolve_gridlock(&self, date: Date) -> Result<()> {
        let mut last = None;
        for (debtor, creditor) in [(1, 2), (2, 3), (3, 1)] {
            let client = Client::from_config_file(&self.devnet.get_node(debtor).get_client_config_path())?;
            let (creditor, currency) = (BankId::from_devnet_index(creditor), "EUR".parse()?);
            let transfer =
                Transfer { creditor, currency, amount: GRIDLOCK_AMOUNT, reference: None, uetr: None };
            let batch = Batch {
                queue: Some(Priority::Normal),
                ..client.build_batch("circle", date, false, vec![transfer])
            };
            let receipt = client.submit_batch(&client.sign_batch(batch)?).await?;
            self.print_detail(&summarize_entry(client.get_genesis(), receipt.position, &receipt.entry))?;
            last = Some((client, receipt));
        }
        let (client, receipt) = last.expect("the circle has three banks");
        let status = client.wait_for_outcomes(receipt, Duration::ZERO).await?;
        ensure!(status.count_outcomes().settled_count == 1, "the ledger has not resolved the gridlock");
        for resolved in status.resolved.values() {
            let resolution = client.get_committed_receipt(resolved.position).await?;
            self.print_detail(&describe_entry(client.get_genesis(), resolution.position, &resolution.entry))?;
        }
        Ok(())
    }

    async fn freeze_bank(&self, client: &Client, date: Date) -> Result<()> {
        let action = MotionAction::Freeze { bank: client.get_bank() };
        self.pass_motion(client, action, 1).await?;
        let receipt = self.submit_payments(client, "stolen", date).await?;
        ensure!(receipt.entry.count_settled_transfers() == 0, "the frozen bank has paid");
        Ok(())
    }

    async fn exclude_bank(&self, client: &Client, bank: BankId) -> Result<()> {
        let quorum = client.get_verifier().get_newest_membership().get_quorum();
        self.print_detail(&format!("{quorum} banks approve with their governance keys"))?;
        self.pass_motion(client, MotionAction::Exclude { bank }, quorum).await?;
        self.show_membership(client).await
    }

    /// The first `approval_count` banks approve.
    async fn pass_motion(&self, client: &Client, action: MotionAction, approval_count: usize) -> Result<()> {
        let motion = build_motion(client.get_genesis(), action, "demo".into(), DEFAULT_VALIDITY_MS)?;
        let digest = motion.compute_digest();
        let approve = |node: &meridel_devnet::Node| {
            Ok(Approval::new(node.get_bank(), &node.read_secrets()?.governance_key, &digest))
        };
        let approvals =
            self.devnet.get_nodes()[..approval_count].iter().map(approve).collect::<Result<_>>()?;
        let receipt = client.submit_motion(&SignedMotion { motion, approvals }).await?;
        self.print_detail(&summarize_entry(client.get_genesis(), receipt.position, &receipt.entry))
    }

    fn write_receipt(&self, client: &Client, receipt: &Receipt, file_name: &str) -> Result<()> {
        let file = client.get_verifier().build_receipt_file(receipt.clone());
        OutputFile::open(&self.output_directory.join(file_name))?.write_json(&file)
    }

    fn verify_offline(&self) -> Result<()> {
        self.output
            .print_progress("8. The cluster has stopped. Verifying the receipt files with genesis alone")?;
        for file_name in RECEIPT_FILE_NAMES {
            let mut file: ReceiptFile = read_json(&self.output_directory.join(file_name), "receipt")?;
            file.verify(self.devnet.get_genesis())?;
            file.receipt.entry.time_ms += 1;
            let Err(error) = file.verify(self.devnet.get_genesis()) else {
                bail!("{file_name} is still accepted after a change");
            };
            self.print_detail(&format!("{file_name} is valid; with one field changed: {error}"))?;
        }
        Ok(())
    }
}
