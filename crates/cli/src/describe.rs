//! The text form of ledger values. Text that a bank wrote is quoted with `{:?}`.

use meridel_client::LedgerStatus;
use meridel_iso20022::format_amount;
use meridel_types::{
    Addresses, BankId, Batch, BatchResult, BatchStatus, Currency, Decision, Entry, EntryBody, Genesis, Halt,
    Member, Membership, MotionAction, Outcome, OutcomeCounts, Receipt, TradeTerms, Transfer, TransferRecord,
};
use serde::Serialize;

/// Returns the snake_case name of an enum variant without fields.
pub fn format_name(value: impl Serialize) -> String {
    serde_json::to_string(&value).unwrap_or_default().replace('"', "")
}

pub fn format_time(time_ms: u64) -> String {
    let timestamp =
        i64::try_from(time_ms).ok().and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    timestamp.map_or_else(|| format!("{time_ms} ms after 1970"), |timestamp| format!("{timestamp:.3}"))
}

pub fn format_money(genesis: &Genesis, currency: Currency, amount: impl Into<i128>) -> String {
    match genesis.find_exponent(currency) {
        Some(exponent) => format!("{} {currency}", format_amount(amount, exponent)),
        None => format!("{} minor units of {currency}", amount.into()),
    }
}

pub fn format_banks(banks: impl IntoIterator<Item = BankId>) -> String {
    let names: Vec<_> = banks.into_iter().map(|bank| bank.to_string()).collect();
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

pub fn describe_membership(membership: &Membership) -> String {
    format!(
        "{} voters, fault bound {}, quorum {}, exclusions before a halt: {}",
        membership.get_voter_count(),
        membership.get_fault_bound(),
        membership.get_quorum(),
        membership.get_exclusions_left()
    )
}

pub fn describe_halt(halt: &Halt) -> String {
    format!("HALTED: {halt}\nnext step: {}", Halt::NEXT_STEP)
}

pub fn describe_status(status: &LedgerStatus) -> String {
    let LedgerStatus {
        chain_id, epoch, voter_count, fault_bound, quorum, exclusions_left, ledger_size, ..
    } = status;
    format!(
        "chain id: {chain_id}\nepoch: {epoch}\nvoters: {voter_count}\nfault bound: {fault_bound}\nquorum: {quorum}\n\
         exclusions before a halt: {exclusions_left}\nledger size: {ledger_size}\n{}",
        status.halt.as_ref().map_or("not halted".into(), describe_halt)
    )
}

fn describe_addresses(addresses @ Addresses { peer, stream, http }: &Addresses) -> String {
    if addresses.has_node() { format!("peer {peer}, stream {stream}, http {http}") } else { "no node".into() }
}

/// The fingerprint covers every key, address and alias.
pub fn describe_member(member: &Member) -> String {
    let aliases =
        if member.aliases.is_empty() { String::new() } else { format!(", aliases {:?}", member.aliases) };
    let (addresses, fingerprint) =
        (describe_addresses(&member.addresses), crate::keys::compute_fingerprint(member));
    format!("{} (fingerprint {fingerprint}, {addresses}{aliases})", member.bank)
}

pub fn describe_action(genesis: &Genesis, action: &MotionAction) -> String {
    match action {
        MotionAction::Exclude { bank } => format!("exclude {bank}"),
        MotionAction::WithdrawExclusion { bank } => format!("withdraw the refused exclusion of {bank}"),
        MotionAction::Register { member } => format!("register as an observer {}", describe_member(member)),
        MotionAction::Admit { member } => format!("admit as a voter {}", describe_member(member)),
        MotionAction::Readmit { bank, voting_key } => {
            format!("readmit {bank} with voting key {}", hex::encode(voting_key.key.as_bytes()))
        }
        MotionAction::ReplaceVotingKey { bank, voting_key }
        | MotionAction::ReplaceVotingKeyInEpoch { bank, voting_key, .. } => {
            format!("replace the voting key of {bank} with {}", hex::encode(voting_key.key.as_bytes()))
        }
        MotionAction::ReplaceKey { bank, role, key } => {
            format!("replace the {} key of {bank} with {}", format_name(role), key.key)
        }
        MotionAction::ChangeAddresses { bank, addresses } => {
            format!("change the addresses of {bank} to {}", describe_addresses(addresses))
        }
        &MotionAction::Fund { bank, currency, amount } if amount < 0 => {
            format!("withdraw {} from {bank}", format_money(genesis, currency, amount.unsigned_abs()))
        }
        &MotionAction::Fund { bank, currency, amount } => {
            format!("fund {bank} with {}", format_money(genesis, currency, amount))
        }
        &MotionAction::ChangeLimit { bank, currency, credit_limit } => {
            format!("set the credit limit of {bank} to {}", format_money(genesis, currency, credit_limit))
        }
        MotionAction::Freeze { bank } => format!("freeze the debits of {bank}"),
        MotionAction::Unfreeze { bank, position } => {
            format!("end the freeze of {bank} from position {position}")
        }
        MotionAction::Suspend { bank } => format!("suspend the debits and credits of {bank}"),
        MotionAction::Reinstate { bank } => format!("end the suspension of {bank}"),
        MotionAction::UpgradeRules { version } => format!("start version {version} of the ledger's rules"),
        MotionAction::ChangeAllowance { bank, daily_bytes } => {
            let owner = bank.map_or("every bank without its own".into(), |bank| bank.to_string());
            format!("set the daily allowance of {owner} to {daily_bytes} bytes")
        }
        MotionAction::DeclareKeyStolen { bank, key, replacement } => {
            let replacement = replacement.as_ref().map_or(String::new(), |replacement| {
                format!(", and replace it with {}", hex::encode(replacement.key.as_bytes()))
            });
            let key = hex::encode(key.as_bytes());
            format!(
                "declare voting key {key} of {bank} stolen, which VOIDS every proof under it{replacement}"
            )
        }
        &MotionAction::ResetTime { from_ms, to_ms } => {
            format!("turn ledger time back from {} to {}", format_time(from_ms), format_time(to_ms))
        }
    }
}

pub fn describe_decision(decision: &Decision) -> String {
    match decision {
        Decision::Applied { excluded } if excluded.is_empty() => "applied".into(),
        Decision::Applied { excluded } => {
            format!("applied, excluded {}", format_banks(excluded.iter().copied()))
        }
        Decision::Refused(refusal) => Halt { refusals: vec![*refusal] }.to_string(),
        Decision::Rejected(rejection) => format!("rejected ({})", format_name(rejection)),
    }
}

pub fn describe_transfer(genesis: &Genesis, transfer: &Transfer) -> String {
    let amount = format_money(genesis, transfer.currency, transfer.amount);
    let reference = transfer.reference.as_ref().map_or(String::new(), |reference| format!(" {reference:?}"));
    format!("{amount} to {}{reference}", transfer.creditor)
}

pub fn describe_trade(genesis: &Genesis, trade: &TradeTerms) -> String {
    format!(
        "leg of trade {:?} for {}",
        trade.trade_id,
        format_money(genesis, trade.receive_currency, trade.receive_amount)
    )
}

/// Describes a batch without transfers.
fn describe_record(batch: &Batch) -> String {
    let mut parts = Vec::from_iter(match &batch.withdrawal {
        Some(withdrawal) if !withdrawal.message.is_empty() => Some("records a withdrawal".into()),
        Some(withdrawal) if withdrawal.min_ledger_size > 0 && batch.cancellation.is_none() => {
            Some("revokes earlier signatures".into())
        }
        None if batch.cancellation.is_none() => None,
        _ if batch.cancelled_position.is_some() => None,
        _ => Some("records a late refusal".into()),
    });
    let cancelled = batch.cancellation.iter().flat_map(|cancellation| &cancellation.batches);
    parts.extend(
        cancelled.map(|record| {
            format!("cancels {} for {} to {}", record.key, record.first_date, record.last_date)
        }),
    );
    parts.extend(
        batch
            .cancelled_position
            .map(|position| format!("cancels the waiting transfers of position {position}")),
    );
    parts.join(", ")
}

fn summarize_outcomes(outcomes: &[Outcome]) -> String {
    let OutcomeCounts { settled_count, waiting_count, .. } = outcomes.iter().copied().collect();
    let text = format!("{settled_count} of {} transfers settled", outcomes.len());
    if waiting_count == 0 { text } else { format!("{text}, {waiting_count} queued") }
}

/// Returns the `result` of a command's JSON output.
pub fn get_result_name(result: &BatchResult) -> &'static str {
    match result {
        BatchResult::Executed(_) => "receipt",
        BatchResult::Conflict => "conflict",
        BatchResult::Expired => "expired",
    }
}

fn list_outcomes(entry: &Entry) -> Vec<Outcome> {
    entry.list_transfers(0).map(|record| record.outcome).collect()
}

/// Returns one line.
pub fn summarize_entry(genesis: &Genesis, position: u64, entry: &Entry) -> String {
    summarize_with_outcomes(genesis, position, entry, &list_outcomes(entry))
}

fn summarize_with_outcomes(genesis: &Genesis, position: u64, entry: &Entry, outcomes: &[Outcome]) -> String {
    let body = match &entry.body {
        EntryBody::Batch { batch, result } => {
            let result = match result {
                BatchResult::Executed(_) if batch.transfers.is_empty() => describe_record(batch),
                BatchResult::Executed(_) => summarize_outcomes(outcomes),
                BatchResult::Conflict => "conflict, nothing settled".into(),
                BatchResult::Expired => "expired, nothing settled".into(),
            };
            let message = batch.message.as_ref().map_or("", |_| ", with a message");
            let trade = batch
                .trade
                .as_ref()
                .map_or(String::new(), |trade| format!(", {}", describe_trade(genesis, trade)));
            format!(
                "batch {:?} of {}, dated {}{message}{trade}: {result}",
                batch.batch_id, batch.debtor, batch.date
            )
        }
        EntryBody::Resolution { .. } => format!("resolution of the queues: {}", summarize_outcomes(outcomes)),
        EntryBody::Proof { proof, decision } => {
            format!("proof against {}: {}", proof.offender, describe_decision(decision))
        }
        EntryBody::Motion { motion, decision } => {
            format!(
                "motion to {}: {}",
                describe_action(genesis, &motion.motion.action),
                describe_decision(decision)
            )
        }
    };
    format!("position {position}, epoch {}, {}: {body}", entry.epoch, format_time(entry.time_ms))
}

/// Returns the summary, and a line for each transfer.
pub fn describe_entry(genesis: &Genesis, position: u64, entry: &Entry) -> String {
    let mut text = summarize_entry(genesis, position, entry);
    for TransferRecord { debtor, batch_id, batch_position, transfer_index, transfer, outcome, .. } in
        entry.list_transfers(position)
    {
        let batch = match batch_position == position {
            true => String::new(),
            false => format!("batch {batch_id:?} of {debtor} at position {batch_position}, "),
        };
        let (number, transfer) = (transfer_index + 1, describe_transfer(genesis, transfer));
        text += &format!("\n  {batch}transfer {number}: {transfer}: {}", format_name(outcome));
    }
    text
}

/// Returns the summary with the newest outcomes, and a line for each transfer that has not settled with its batch.
pub fn describe_batch_status(genesis: &Genesis, status: &BatchStatus) -> String {
    let Receipt { position, entry, .. } = &status.receipt;
    let outcomes = Vec::from_iter(status.list_statuses().map(|newest| newest.outcome));
    let mut text = summarize_with_outcomes(genesis, *position, entry, &outcomes);
    for (record, newest) in std::iter::zip(entry.list_transfers(*position), status.list_statuses()) {
        if !record.outcome.is_settled() {
            let (number, transfer) = (record.transfer_index + 1, describe_transfer(genesis, record.transfer));
            text += &format!("\n  transfer {number}: {transfer}: {}", format_name(newest.outcome));
            text.extend((newest.position != *position).then(|| format!(" at position {}", newest.position)));
        }
    }
    text
}
