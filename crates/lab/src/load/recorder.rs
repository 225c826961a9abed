//! Turns completions into statistics, observations and history lines, away from the timed path.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use meridel_types::BatchResult;
use serde_json::json;

use super::{Answer, Completion, Statistics};
use crate::check::{Observation, Spool};

pub struct Recorder {
    pub statistics: Statistics,
    pub observations: Spool<Observation>,
    history_file: Option<BufWriter<File>>,
}

impl Recorder {
    pub fn new(spool_directory: &Path, history_path: Option<&Path>) -> Result<Self> {
        let create_file = |path: &Path| {
            File::create(path).with_context(|| format!("cannot create the history file {}", path.display()))
        };
        Ok(Self {
            statistics: Statistics::default(),
            observations: Spool::new(spool_directory),
            history_file: history_path.map(create_file).transpose()?.map(BufWriter::new),
        })
    }

    pub fn record_completions(&mut self, mut completions: Vec<Completion>) -> Result<()> {
        completions.sort_by_key(|completion| completion.interval.end_us);
        for completion in completions {
            self.statistics.record_completion(&completion);
            if let Some(file) = &mut self.history_file {
                writeln!(file, "{}", format_history_line(&completion))
                    .context("cannot write the history file")?;
            }
            if let Some(observation) = completion.observation {
                self.observations.push(observation).context("cannot spool an observation")?;
            }
        }
        self.history_file.as_mut().map_or(Ok(()), Write::flush).context("cannot write the history file")
    }
}

fn format_history_line(completion: &Completion) -> serde_json::Value {
    let mut line = match &completion.answer {
        Answer::Receipt { position, certificate, result } => {
            let mut line = json!({
                "position": position,
                "epoch": certificate.epoch,
                "voter_count": certificate.voter_count,
                "signer_count": certificate.signer_count,
            });
            line["result"] = match result {
                BatchResult::Executed(outcomes) => {
                    line["outcomes"] = json!(outcomes);
                    json!("receipt")
                }
                BatchResult::Conflict => json!("conflict"),
                BatchResult::Expired => json!("expired"),
            };
            line
        }
        Answer::Report { position, settled_count, .. } => {
            json!({"result": "report", "position": position, "settled_count": settled_count})
        }
        Answer::Value { balance, ledger_size } => {
            json!({"result": "value", "balance": balance, "ledger_size": ledger_size})
        }
        Answer::Halted => json!({"result": "halted"}),
        Answer::Refused => json!({"result": "refused"}),
        Answer::Unanswered(error) => json!({"result": "unanswered", "error": error}),
    };
    line["line"] = json!(completion.line);
    line["start_us"] = json!(completion.interval.start_us);
    line["end_us"] = json!(completion.interval.end_us);
    line
}
