//! Real gateway processes in front of real nodes. This program is also each of them.

mod aliases;
mod bank_settings;
mod crashes;
mod damage;
mod delayed_copies;
mod duplicates;
mod earlier_readings;
mod failover;
mod first_scan;
mod fixture;
mod held_payments;
mod history;
mod late_files;
mod openapi;
mod operations;
mod ordering;
mod proxy;
mod requests;
mod rollbacks;
mod similar_payments;
mod times;
mod timing;
mod tokens;
mod upgrade;
mod withdrawals;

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
    let ignored = build_trials![timing::time_interfaces, timing::time_operations, timing::time_throughput]
        .into_iter()
        .map(|trial| trial.with_ignored_flag(true));
    let mut trials = build_trials![
        bank_settings::ignored_columns_of_both_configurations_and_the_request_add_up,
        bank_settings::limits_and_statements_follow_the_business_day,
        requests::creditor_reconciles_payments_in_every_format,
        requests::repeated_payment_settles_once_under_any_message_id,
        requests::concurrent_messages_with_one_uetr_settle_once,
        requests::refused_requests_name_their_cause_and_sign_nothing,
        requests::declared_charset_decodes_the_body,
        requests::unsafe_configurations_do_not_start,
        requests::tls_listener_needs_a_trusted_certificate_and_a_token,
        crashes::payment_settles_once_after_the_journal_is_lost,
        crashes::payment_accepted_during_an_outage_survives_a_kill,
        crashes::kills_under_load_neither_lose_nor_repeat_a_payment,
        crashes::gateway_outlasts_a_locked_journal_and_reports_it,
        crashes::pending_payment_settles_with_a_new_payment_key_without_a_restart,
        damage::altered_or_missing_payment_stops_the_gateway,
        damage::random_bit_flips_stop_the_gateway_or_change_no_payment,
        damage::damaged_index_does_not_hide_a_settled_uetr,
        delayed_copies::batch_id_settles_once_across_the_end_of_its_window,
        delayed_copies::rejected_payment_never_settles_after_ledger_time_is_reset,
        delayed_copies::delayed_batch_pays_nothing_if_another_client_has_paid_a_transfer,
        delayed_copies::payments_in_flight_at_midnight_are_signed_again_in_their_order,
        delayed_copies::revoked_chain_is_signed_again_as_a_whole_beside_a_cut_off_node,
        delayed_copies::rejection_of_another_spelling_is_final_only_for_an_unsigned_payment,
        withdrawals::withdrawn_file_with_a_value_date_outlasts_a_new_batch_date,
        duplicates::transaction_id_settles_once_under_any_message_id,
        duplicates::transaction_id_settles_once_with_and_without_a_uetr,
        duplicates::spreadsheet_changes_no_identifier,
        duplicates::batch_id_settles_once_under_any_date_and_spelling,
        duplicates::two_journals_pay_each_payment_once,
        duplicates::settled_payment_is_never_reported_as_unpaid,
        duplicates::unpaid_transfer_is_never_reported_as_a_duplicate,
        duplicates::gateway_sees_the_payments_of_other_clients,
        history::credits_are_pushed_as_json_and_camt054_during_lookups,
        history::lookups_take_one_key_and_answer_without_a_quorum_on_request,
        held_payments::copy_of_a_pending_or_held_file_pays_none_of_its_rows,
        held_payments::held_payment_keeps_its_identifiers_until_it_is_withdrawn,
        held_payments::signed_payment_cannot_be_withdrawn,
        similar_payments::shared_transaction_id_is_refused_until_allowed_and_never_reported_as_paid,
        similar_payments::new_journal_revokes_a_lost_signature_before_it_refuses_a_similar_payment,
        similar_payments::missing_value_date_is_the_date_of_the_batch,
        similar_payments::reused_uetr_is_never_reported_as_paid,
        similar_payments::reused_batch_id_is_a_conflict_with_other_times_or_a_malformed_body,
        similar_payments::derived_uetrs_differ_between_debtors_and_agree_between_outputs,
        similar_payments::transaction_id_outlasts_a_reset_of_ledger_time,
        similar_payments::largest_file_may_repeat_one_transaction_id,
        duplicates::placeholder_message_id_locks_out_no_payment,
        held_payments::held_payments_are_answered_at_once_and_lock_out_no_due_payment,
        held_payments::retry_of_another_client_is_not_refused_for_a_held_payment,
        held_payments::copies_from_an_outage_reach_no_node,
        failover::second_site_takes_over_while_the_first_still_runs,
        failover::backup_under_load_is_whole_and_damage_fails_it,
        openapi::document_matches_the_routes_and_their_answers,
        operations::log_metrics_and_list_show_each_payment_with_its_token,
        operations::connections_are_limited_by_the_configuration,
        operations::backup_holds_the_newest_epoch_and_member_list,
        operations::deleted_token_file_prevents_a_start_only_if_no_token_is_left,
        tokens::reload_applies_to_open_requests,
        tokens::blocked_file_in_a_reload_stops_no_request,
        tokens::amount_limits_count_what_may_move_money,
        tokens::failed_reload_keeps_the_certificate_and_still_revokes,
        ordering::urgent_payments_go_first_and_keep_their_own_order,
        ordering::accepted_order_survives_failover_and_restarts,
        ordering::earlier_payment_gets_the_funds_after_an_outage,
        ordering::held_payments_are_released_in_their_order,
        times::payment_settles_only_inside_its_times,
        times::ledger_time_that_is_ahead_causes_no_final_date_refusal,
        times::a_batch_refused_under_wrong_clocks_does_not_settle_after_the_reset,
        times::a_reset_by_one_day_releases_the_payment_that_it_reopens,
        times::ledger_time_releases_a_held_payment_whatever_the_local_clock,
        times::local_clock_decides_no_result_and_no_deletion,
        times::payment_expires_during_an_outage,
        times::index_is_rebuilt_after_ledger_time_is_reset,
        times::pruning_forgets_only_finished_payments,
        upgrade::version_1_journal_keeps_every_result_and_pays_every_pending_payment,
        upgrade::message_that_had_a_placeholder_as_its_batch_id_is_still_a_retry,
        upgrade::version_1_payments_in_the_write_ahead_log_are_paid_unattended,
        upgrade::write_ahead_log_authenticates_no_payment_that_it_copied_from_the_main_file,
        upgrade::damaged_version_1_journal_is_left_unchanged,
        upgrade::version_1_payments_with_uetrs_are_paid_unattended_and_in_order,
        upgrade::known_issue_a_checkpointed_version_1_payment_without_a_uetr_is_not_paid_unattended,
        similar_payments::later_declaration_hides_no_settled_payment,
        duplicates::refused_file_is_a_retry_only_with_the_same_value_date,
        duplicates::settled_file_whose_time_now_needs_a_zone_keeps_its_receipt,
        duplicates::invalid_file_names_its_settled_transaction_id,
        withdrawals::withdrawal_outlasts_a_refusal_under_the_next_generated_id,
        withdrawals::message_is_unchanged_in_another_time_zone,
        failover::suspended_payments_that_another_client_pays_release_later_ones,
        failover::suspended_payment_refuses_no_correction_that_may_have_been_signed,
        failover::new_journal_confirms_no_withdrawal_that_its_predecessor_may_have_signed,
        tokens::retry_of_a_batch_that_another_client_has_just_paid_is_free,
        aliases::new_member_is_credited_although_genesis_has_its_bic_as_an_alias,
        duplicates::held_message_locks_no_generated_id,
        duplicates::other_uetr_of_version_8_is_other_content,
        withdrawals::withdrawal_is_listed_at_its_own_time,
        damage::journal_of_an_earlier_ledger_with_the_same_genesis_stops_the_gateway,
        held_payments::waiting_requests_share_their_payment,
        aliases::payment_under_an_overridden_alias_is_recognized_and_new_ones_reach_the_new_member,
        crashes::gateway_outlasts_a_locked_commit_counter,
        crashes::start_syncs_a_commit_that_its_counter_lacks,
        duplicates::new_journal_recognizes_every_transaction_id,
        failover::standby_is_fenced_before_it_has_read_the_history,
        failover::restored_gateway_gives_no_final_answer_without_the_history,
        failover::restored_gateway_confirms_a_withdrawal_once_a_lost_signature_has_expired,
        failover::second_site_confirms_a_withdrawal_once_the_first_key_is_replaced,
        times::expiry_of_a_copy_counts_from_the_end_of_its_hold,
        times::restart_keeps_the_expiry_of_a_payment_from_before_the_first_read,
        times::late_file_behind_a_held_payment_frees_its_other_rows,
        times::signed_payment_that_expires_in_a_halt_waits_for_its_entry,
        times::added_time_of_day_is_no_retry,
        times::payment_from_while_ledger_time_was_ahead_is_found_after_the_reset,
        tokens::daily_amount_outlasts_a_wrong_clock_and_a_reset_of_ledger_time,
        upgrade::version_1_payment_without_a_checksum_is_paid_only_as_it_is_sent_again,
        upgrade::failed_conversion_and_backup_keep_the_write_ahead_log,
        upgrade::journal_is_not_converted_under_a_running_gateway,
        held_payments::payment_whose_date_is_unorderable_when_it_is_due_is_not_held,
        ordering::retry_through_a_library_releases_no_later_payment,
        ordering::payments_keep_their_order_around_retries_through_a_library,
        rollbacks::old_backup_confirms_no_withdrawal_of_a_settled_payment,
        rollbacks::new_journal_finds_a_withdrawal_under_a_later_generated_id,
        rollbacks::new_journal_takes_no_earliest_time_as_the_next_value_date,
        rollbacks::withdrawal_request_from_a_halt_ends_no_payment_of_a_later_journal,
        upgrade::known_issue_a_pending_payment_keeps_the_reading_of_an_earlier_release,
        rollbacks::new_journal_finds_a_withdrawal_from_before_the_longest_hold,
        earlier_readings::payment_with_merged_rows_is_suspended_by_the_conversion,
        earlier_readings::payment_to_a_former_alias_owner_is_suspended_by_the_conversion,
        earlier_readings::payment_with_a_moved_time_is_suspended_by_the_conversion,
        earlier_readings::later_payments_keep_their_order_behind_one_that_the_conversion_suspends,
        late_files::late_payments_that_a_reset_reopens_keep_their_order,
        late_files::withdrawal_under_a_wrong_ledger_time_stops_a_library_copy_after_the_reset,
        late_files::recorded_refusal_is_repeated_in_a_halt,
        first_scan::scan_for_old_withdrawals_resumes_after_a_kill_and_misses_none,
        late_files::correction_of_a_pending_late_file_is_paid_once_that_is_refused,
        earlier_readings::known_issue_an_old_entry_with_an_earliest_time_is_a_conflict_in_another_zone,
        rollbacks::copy_with_a_revoked_signature_reports_the_withdrawal,
        rollbacks::new_journal_in_another_time_zone_recognizes_every_retry,
        rollbacks::journal_from_a_jump_of_ledger_time_reads_old_withdrawals_after_the_reset,
        rollbacks::withdrawal_revokes_a_recent_signature_of_another_journal,
        rollbacks::withdrawal_that_is_delayed_until_the_payment_is_due_confirms_nothing,
        rollbacks::repeated_withdrawal_covers_a_correction_that_the_journal_lacks,
        rollbacks::new_journal_recognizes_a_deadline_under_a_new_creation_date,
        rollbacks::copy_pays_exactly_the_payments_that_were_not_withdrawn,
        rollbacks::copy_learns_of_a_withdrawal_that_is_older_than_the_index,
        rollbacks::withdrawal_revokes_a_signature_that_the_journal_lacks,
        withdrawals::withdrawal_with_a_time_of_day_outlasts_a_new_creation_date,
        withdrawals::withdrawal_outlasts_the_deletion_of_claims,
        withdrawals::withdrawal_outlasts_the_entry_of_an_earlier_generated_id,
        withdrawals::expired_signature_prevents_no_withdrawal_of_a_correction,
        withdrawals::withdrawal_outlasts_corrections_under_its_id,
        withdrawals::withdrawal_outlasts_a_correction_that_uses_up_its_generated_id,
        withdrawals::withdrawal_and_transaction_id_outlast_two_jumps_of_ledger_time,
        earlier_readings::suspect_payment_with_an_entry_suspends_no_later_one,
        earlier_readings::known_issue_a_payment_behind_a_suspect_one_is_not_paid_unattended,
        earlier_readings::new_payment_waits_for_a_suspended_one,
        late_files::later_payments_wait_for_one_that_a_wrong_ledger_time_holds,
        late_files::withdrawal_of_a_payment_that_a_wrong_ledger_time_holds_releases_later_ones,
        withdrawals::withdrawal_stops_a_library_copy_but_no_correction,
        withdrawals::known_issue_a_library_copy_with_a_distant_date_settles_after_a_withdrawal,
        withdrawals::known_issue_a_withdrawal_is_not_confirmed_in_a_halt,
        withdrawals::withdrawal_in_an_outage_stops_the_payment_and_is_confirmed_afterwards,
        withdrawals::withdrawn_batch_that_another_client_pays_is_reported_as_settled
    ];
    trials.extend(ignored);
    trials
}
