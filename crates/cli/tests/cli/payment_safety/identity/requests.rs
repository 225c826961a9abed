//! Sends, withdraws and cancels through each client of a debtor, and reads the answers.

use std::{fs, process::Output, time::Duration};

use meridel_iso20022::format_amount;
use meridel_types::{Batch, BatchResult, EntryBody, Nonce, Outcome, Priority};
use serde_json::Value;

use super::{
    cluster::{Cluster, open_client},
    debtor::{Debtor, LIMITED_TOKEN, TOKEN, get_host_name},
    history::is_same_id,
    instruction::EXTRA_COLUMN,
    operation::{ExtraColumn, Report, Request, Response, Sender},
    relay::RelayMode,
};
use crate::payment_safety::{
    bank::Host,
    message::{Answer, Format, parse_status_report},
};

impl Debtor {
    /// Returns how long to wait for an answer. A fault that can withhold it makes that short.
    fn get_timeout(&self, cluster: &Cluster, host: Host) -> Duration {
        let is_impaired = host == Host::First && self.relay.get_mode() != RelayMode::Forward;
        Duration::from_secs(if is_impaired || cluster.is_time_ahead() { 1 } else { 4 })
    }

    /// `wait` is how long the gateway waits for the result of an accepted payment.
    pub fn send_request(&mut self, cluster: &Cluster, request: &Request, wait: Duration) -> Response {
        match request.sender {
            Sender::Gateway | Sender::LimitedToken => self.post_request(cluster, request, wait),
            Sender::Submit(host) => self.run_submit(cluster, request, host),
            Sender::Library => self.call_library(cluster, request),
        }
    }

    fn format_file(&self, request: &Request) -> (&'static str, String) {
        request.instruction.format_file(self.bank, request.format, request.extra_column != ExtraColumn::Empty)
    }

    fn post_request(&mut self, cluster: &Cluster, request: &Request, wait: Duration) -> Response {
        let Request { instruction, sender, format, queue, extra_column } = *request;
        let parameters = [
            Some(format!("format=json&wait_ms={}", wait.as_millis())),
            (instruction.atomic && format != Format::Json).then(|| "atomic=true".into()),
            queue.then(|| "queue=true".into()),
            (extra_column == ExtraColumn::Ignored).then(|| format!("ignore_columns={EXTRA_COLUMN}")),
            instruction.get_terms(self.bank).map(|terms| {
                format!(
                    "trade_id={}&receive_currency=USD&receive_amount={}",
                    terms.trade_id, terms.receive_amount
                )
            }),
        ];
        let path = format!("/v1/payments?{}", Vec::from_iter(parameters.into_iter().flatten()).join("&"));
        let (content_type, body) = self.format_file(request);
        let token = if sender == Sender::LimitedToken { LIMITED_TOKEN } else { TOKEN };
        let builder = ureq::http::Request::builder().method("POST").header("content-type", content_type);
        let builder = builder.header("authorization", format!("Bearer {token}"));
        let timeout = self.interruption.take().unwrap_or(wait + self.get_timeout(cluster, Host::First));
        match self.call_gateway(cluster, builder, &path, body, timeout) {
            Ok((200 | 202 | 409 | 422, report)) => {
                Response::Report(parse_report(&report, instruction.row_count as usize))
            }
            Ok((400 | 403, error)) => Response::NoEffect(get_text(&error["code"])),
            Ok((429 | 503, error)) => Response::Unknown(get_text(&error["message"])),
            Ok((status, error)) => Response::Failed(format!("HTTP {status}: {error}")),
            Err(cause) => Response::Unknown(cause),
        }
    }

    fn run_submit(&self, cluster: &Cluster, request: &Request, host: Host) -> Response {
        let Request { instruction, queue, extra_column, .. } = *request;
        let name = Nonce::generate();
        fs::write(self.directory.join(format!("{name}.input")), self.format_file(request).1).unwrap();
        let (config, timeout_s) = (get_host_name(host), self.get_timeout(cluster, host).as_secs());
        let arguments = [
            Some(format!("submit {name}.input --pacs002 {name}.xml --config {config}.toml --json")),
            Some(format!("--timeout-s {timeout_s}")),
            instruction.atomic.then(|| "--atomic".into()),
            queue.then(|| "--queue".into()),
            (extra_column == ExtraColumn::Ignored).then(|| format!("--ignore-column {EXTRA_COLUMN}")),
            instruction.get_terms(self.bank).map(|terms| {
                let amount = format_amount(terms.receive_amount, 2);
                format!("--trade-id {} --receive-currency USD --receive-amount {amount}", terms.trade_id)
            }),
        ];
        let output = self.run_command(cluster, &Vec::from_iter(arguments.into_iter().flatten()).join(" "));
        let result = parse_output(&output);
        let xml = fs::read_to_string(self.directory.join(format!("{name}.xml"))).unwrap_or_default();
        let Some(mut answers) = parse_status_report(&xml, instruction.row_count as usize) else {
            let cause = format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim());
            return if output.status.code() == Some(2) {
                Response::NoEffect(cause)
            } else {
                Response::Unknown(cause)
            };
        };
        // DS02 does not tell a withdrawal from a replaced key.
        if result["error"]["code"] == "withdrawn" {
            answers.fill(Answer::Rejected("withdrawn".into()));
        }
        Response::Report(Report { batch_id: result["batch_id"].as_str().map(Into::into), answers })
    }

    fn call_library(&self, cluster: &Cluster, request: &Request) -> Response {
        let (instruction, batch_id) = (request.instruction, request.instruction.id.to_string());
        let client = open_client(&cluster.runtime, &self.directory.join("library.toml"));
        let client = client.with_timeout(self.get_timeout(cluster, Host::Second));
        let batch = Batch {
            expires_at_ms: cluster.get_default_expiry_ms(),
            queue: request.queue.then_some(Priority::Normal),
            trade: instruction.get_terms(self.bank).map(Box::new),
            ..client.build_batch(
                &batch_id,
                instruction.date,
                instruction.atomic,
                instruction.list_transfers(),
            )
        };
        let receipt = match cluster.runtime.block_on(client.submit_batch(&client.sign_batch(batch).unwrap()))
        {
            Ok(receipt) => receipt,
            Err(error) => return Response::Unknown(error.to_string()),
        };
        let outcomes = match &receipt.entry.body {
            EntryBody::Batch { result: BatchResult::Executed(outcomes), .. } => &outcomes[..],
            _ => &[],
        };
        let convert_outcome = |transfer_index| match outcomes.get(transfer_index) {
            Some(Outcome::Settled) => Answer::Settled { position: receipt.position, transfer_index },
            Some(Outcome::Queued) => Answer::Pending,
            _ => Answer::NotSettledAt { position: receipt.position },
        };
        let answers = (0..instruction.row_count as usize).map(convert_outcome).collect();
        Response::Report(Report { batch_id: Some(batch_id), answers })
    }

    pub fn withdraw_payment(
        &mut self,
        cluster: &Cluster,
        batch_id: String,
        timeout: Option<Duration>,
    ) -> Response {
        let timeout = self.interruption.take().or(timeout).unwrap_or(self.get_timeout(cluster, Host::First));
        let (builder, path) =
            (ureq::http::Request::builder().method("DELETE"), format!("/v1/payments/{batch_id}"));
        match self.call_gateway(cluster, builder, &path, String::new(), timeout) {
            Ok((200, report)) if report["code"] == "withdrawn" => {
                let transfers = report["transfers"].as_array().unwrap().iter();
                let amounts = transfers.map(|transfer| transfer["amount"].as_u64().unwrap()).collect();
                Response::Withdrawn { batch_id, amounts }
            }
            Ok((200, _)) => Response::Cancelled { batch_id },
            Ok((404 | 409, _)) => Response::NotStopped { batch_id },
            Ok((503, error)) => Response::Unknown(get_text(&error["message"])),
            Ok((status, error)) => Response::Failed(format!("HTTP {status}: {error}")),
            Err(cause) => Response::Unknown(cause),
        }
    }

    /// Cancels the first waiting batch with that id. The history alone shows the result.
    pub fn cancel_with_library(&self, cluster: &Cluster, batch_id: &str) -> Response {
        let client = open_client(&cluster.runtime, &self.directory.join("library.toml"));
        let read = cluster.runtime.block_on(client.read_state(Some(self.bank), false)).unwrap();
        let Some(waiting) = read.queue.iter().find(|waiting| is_same_id(&waiting.batch_id, batch_id)) else {
            return Response::Done;
        };
        let result = cluster.runtime.block_on(async {
            client.cancel_queued_transfers(client.get_committed_receipt(waiting.batch_position).await?).await
        });
        result.map_or_else(|error| Response::Unknown(error.to_string()), |_| Response::Done)
    }

    pub fn cancel_transfers(&self, cluster: &Cluster, batch_id: String, host: Host) -> Response {
        let (config, timeout_s) = (get_host_name(host), self.get_timeout(cluster, host).as_secs());
        let arguments = format!(
            "queue cancel --batch-id {batch_id} --config {config}.toml --timeout-s {timeout_s} --json"
        );
        let output = self.run_command(cluster, &arguments);
        match (output.status.code(), parse_output(&output)) {
            (Some(0), _) => Response::Cancelled { batch_id },
            (Some(1), result) if result["error"]["code"] == "not_withdrawable" => {
                Response::NotStopped { batch_id }
            }
            _ => Response::Unknown(String::from_utf8_lossy(&output.stderr).trim().into()),
        }
    }
}

fn parse_output(output: &Output) -> Value {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!stderr.contains("panicked"), "{stderr}");
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

fn get_text(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}

/// A file that cannot be read has no `transfers`.
fn parse_report(report: &Value, row_count: usize) -> Report {
    let parse_answer = |transfer_index| {
        let transfer = &report["transfers"][transfer_index];
        let get_number = |name| transfer[name].as_u64();
        let reason = transfer["reason"].as_str().or(report["code"].as_str());
        match (transfer["status"].as_str().or(report["status"].as_str()), reason) {
            (Some("settled"), _) => {
                let position = get_number("batch_position").or(get_number("position")).unwrap();
                Answer::Settled { position, transfer_index }
            }
            (Some("pending"), _) => Answer::Pending,
            (Some("rejected"), Some("duplicate_transfer" | "duplicate_uetr")) => Answer::Duplicate,
            (Some("rejected"), Some(reason)) => Answer::Rejected(reason.into()),
            _ => panic!("transfer {transfer_index} has no known status in {report}"),
        }
    };
    Report {
        batch_id: report["batch_id"].as_str().map(Into::into),
        answers: (0..row_count).map(parse_answer).collect(),
    }
}
