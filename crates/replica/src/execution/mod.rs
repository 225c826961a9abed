//! Executes blocks and certified entries. Each function only reads its inputs, and its caller applies the result.

mod executor;
mod job;
mod job_latency;
mod previews;
mod routing;
#[cfg(test)]
mod tests;
mod throughput;

pub(crate) use executor::{Executor, JobContext, JobOutcome, JobPurpose, ProposalSlot};
pub(crate) use job::{AssembledBlock, BlockInput};
pub use job::{ExecutionJob, ExecutionResult};
pub(crate) use job_latency::JobLatency;
use meridel_ledger::{ExecutedBlock, Execution, Ledger};
use meridel_types::{BatchPart, Entry, Item, LedgerCommitment};
pub(crate) use previews::Previews;

use crate::{
    BranchIndex, DuplicateTable, Fallible, FatalError, Proposal, TableReader,
    ordering::chain::{Chain, get_parent_key},
    persistence::encoded_entries::DecodedEntries,
};

/// Returns the result of `proposal` if it is a valid child of its parent, and its header states that result.
pub(crate) fn execute_block(
    chain: &Chain,
    table: &impl DuplicateTable,
    proposal: &Proposal,
) -> Fallible<Option<ExecutedBlock>> {
    let Proposal { header, payload, .. } = proposal;
    let parent_key = get_parent_key(header);
    let parent = chain.find_state(parent_key).filter(|(parent, _)| parent.is_valid_child(header));
    let Some((_, ledger)) = parent else { return Ok(None) };
    let index = chain.build_index(parent_key, table);
    let mut execution = Execution::new(ledger);
    execution.advance_time(header.ledger.time_ms);
    execution.screen_batches(payload.items.iter().filter_map(Item::as_batch), &index);
    for item in &payload.items {
        if execution.apply_ordered_item(item, &index)?.is_err() {
            return Ok(None);
        }
    }
    execution.resolve_queues();
    let executed = execution.finish();
    Ok((executed.ledger.compute_commitment() == header.ledger).then_some(executed))
}

/// Executes the proven `entries` that follow `ledger`. Fails if an outcome differs from its entry.
pub(crate) fn execute_entries(
    ledger: &Ledger,
    index: &BranchIndex<'_, impl TableReader>,
    DecodedEntries { encoded, entries, leaf_hashes }: &DecodedEntries,
) -> Fallible<ExecutedBlock> {
    let mut execution = Execution::new(ledger);
    execution.screen_batches(entries.iter().filter_map(Entry::as_batch), index);
    for (entry_index, entry) in entries.iter().enumerate() {
        BatchPart::Content.prefetch_after(entry_index, |index| entries.get(index)?.as_batch());
        // A refusal shows in the comparison below.
        _ = execution.apply_certified_entry(entry, index)?;
    }
    execution.finish_replay(entries, encoded.iter().zip(leaf_hashes.iter().copied())).ok_or_else(|| {
        FatalError::Inconsistent(format!(
            "the certified entries from position {} on execute differently here",
            ledger.get_size()
        ))
    })
}

/// Gives `executed` the time of `certified` once it has that size, and fails if it is then another state.
pub(crate) fn conclude_entries(
    mut executed: ExecutedBlock,
    certified: &LedgerCommitment,
) -> Fallible<ExecutedBlock> {
    if executed.ledger.get_size() >= certified.size {
        let mut execution = Execution::new(&executed.ledger);
        execution.advance_time(certified.time_ms);
        executed.ledger = execution.finish().ledger;
        check_certified_state(&executed.ledger, certified)?;
    }
    Ok(executed)
}

/// Fails if `ledger` has reached the size of `certified`, and is another state.
pub(crate) fn check_certified_state(ledger: &Ledger, certified: &LedgerCommitment) -> Fallible {
    let own = ledger.compute_commitment();
    if own.size >= certified.size && own != *certified {
        return Err(FatalError::Inconsistent(format!(
            "the ledger is {own:?}, but {certified:?} is certified"
        )));
    }
    Ok(())
}
