//! Real gateway processes in front of real nodes. This program is also each of them.

#[macro_use(apply)]
extern crate macro_rules_attribute;

#[macro_use]
mod registry;

mod aliases;
mod bank_settings;
mod crashes;
mod damage;
mod delayed_copies;
mod delivery;
mod duplicates;
mod failover;
mod first_scan;
mod fixture;
mod guessed_inputs;
mod held_payments;
mod history;
mod late_files;
mod lost_signatures;
mod openapi;
mod operations;
mod ordering;
mod proxy;
mod queue;
mod queue_races;
mod readings;
mod requests;
mod restored_journals;
mod retention;
mod returns;
mod reused_reads;
mod rollbacks;
mod similar_payments;
mod stopped_payments;
mod times;
mod timing;
mod tokens;
mod two_journals;
mod upgrade;
mod withdrawals;

use std::{env, process::ExitCode};

use libtest_mimic::Arguments;

fn main() -> anyhow::Result<ExitCode> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["node", "--config", path] => meridel_node::run_node(path.as_ref(), None)?,
        ["gateway", "--config", path] => meridel_gateway::run_gateway(path.as_ref())?,
        ["backup", config, output] => _ = meridel_gateway::run_backup(config.as_ref(), output.as_ref())?,
        _ => return Ok(libtest_mimic::run(&Arguments::from_args(), registry::list_trials()).exit_code()),
    }
    Ok(ExitCode::SUCCESS)
}
