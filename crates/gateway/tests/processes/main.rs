//! Real gateway processes in front of real nodes. This program is also each of them.

mod crashes;
mod fixture;
mod requests;
mod timing;

use std::{env, process::ExitCode};

use libtest_mimic::{Arguments, Trial};

fn main() -> anyhow::Result<ExitCode> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["node", "--config", path] => meridel_node::run_node(path.as_ref(), None)?,
        ["gateway", "--config", path] => meridel_gateway::run_gateway(path.as_ref())?,
        _ => return Ok(libtest_mimic::run(&Arguments::from_args(), list_tests()).exit_code()),
    }
    Ok(ExitCode::SUCCESS)
}

fn list_tests() -> Vec<Trial> {
    macro_rules! build_trials {
        ($($test:path),*) => {
            vec![$(Trial::test(stringify!($test), || {
                $test();
                Ok(())
            })),*]
        };
    }
    let ignored =
        build_trials![timing::time_interfaces].into_iter().map(|trial| trial.with_ignored_flag(true));
    let mut trials = build_trials![
        requests::creditor_reconciles_payments_in_every_format,
        requests::repeated_payment_settles_once_under_any_message_id,
        requests::concurrent_messages_with_one_uetr_settle_once,
        requests::refused_requests_name_their_cause_and_sign_nothing,
        requests::unsafe_configurations_do_not_start,
        requests::tls_listener_needs_a_trusted_certificate_and_a_token,
        crashes::payment_settles_once_after_the_journal_is_lost,
        crashes::gateway_sees_the_payments_of_other_processes,
        crashes::signed_payment_is_not_sent_again_once_another_machine_has_paid,
        crashes::delayed_batch_is_refused_once_another_journal_has_paid,
        crashes::payment_accepted_during_an_outage_survives_a_kill,
        crashes::kills_under_load_neither_lose_nor_repeat_a_payment,
        crashes::payment_past_its_date_window_is_resolved_from_the_history,
        crashes::uetr_is_free_as_soon_as_its_payment_is_reported_as_never_ordered,
        crashes::pruning_forgets_only_finished_payments
    ];
    trials.extend(ignored);
    trials
}
