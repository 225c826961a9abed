//! Builds a block from inline work and ranges of lanes. The leader and the voters run the same function.

use foldhash::HashMap;
use meridel_ledger::{BatchIndex, ExecutedBlock, Execution, Ledger, Unorderable, Wait};
use meridel_types::{BatchKey, BatchPart, Item, SignedBatch};

/// The index of a range in its cut, and of a batch in that range.
pub(crate) type BatchLocation = (usize, usize);

#[derive(Clone, Debug)]
pub(crate) struct Skip {
    pub item: Item,
    /// `None` for inline work.
    pub location: Option<BatchLocation>,
    pub reason: Unorderable,
}

#[derive(Debug)]
pub(crate) struct Assembly {
    pub items: Vec<Item>,
    pub executed: ExecutedBlock,
    pub skips: Vec<Skip>,
}

struct Assembler<'a, I> {
    execution: Execution,
    index: &'a I,
    items: Vec<Item>,
    /// A skip is taken out again if its predecessor follows.
    skips: Vec<Option<Skip>>,
    successors: HashMap<BatchKey, Vec<usize>>,
}

impl<I: BatchIndex> Assembler<'_, I> {
    fn offer_item(&mut self, item: Item, location: Option<BatchLocation>) -> Result<(), I::Error> {
        let (mut next, mut woken) = (Some((item, location)), Vec::new());
        while let Some((item, location)) = next {
            match self.execution.apply_item(&item, self.index)? {
                Ok(()) => {
                    if let Item::Batch(batch) = &item
                        && !self.successors.is_empty()
                    {
                        woken.extend(self.successors.remove(&batch.get_id_key()).into_iter().flatten().rev());
                    }
                    self.items.push(item);
                }
                Err(reason) => {
                    if let Unorderable::Waiting(Wait::Predecessor(key)) = reason {
                        self.successors.entry(key).or_default().push(self.skips.len());
                    }
                    self.skips.push(Some(Skip { item, location, reason }));
                }
            }
            next =
                woken.pop().and_then(|index| self.skips[index].take()).map(|skip| (skip.item, skip.location));
        }
        Ok(())
    }
}

/// Returns the first batch of each range, then the second of each, and so on.
fn interleave_ranges<'a>(ranges: &[&'a [SignedBatch]]) -> Vec<(&'a SignedBatch, BatchLocation)> {
    let mut offers = Vec::with_capacity(ranges.iter().map(|batches| batches.len()).sum());
    let mut open_ranges = Vec::from_iter(ranges.iter().enumerate());
    for batch_index in 0.. {
        open_ranges.retain(|(_, batches)| batch_index < batches.len());
        if open_ranges.is_empty() {
            break;
        }
        offers.extend(
            open_ranges.iter().map(|(index, batches)| (&batches[batch_index], (*index, batch_index))),
        );
    }
    offers
}

/// Takes the ranges in turns, and skips exactly what the ledger refuses, so a leader cannot censor inside
/// a range. Every batch must have a verified signature.
pub(crate) fn assemble_block<I: BatchIndex>(
    parent: &Ledger,
    index: &I,
    time_ms: u64,
    inline_items: &[Item],
    ranges: &[&[SignedBatch]],
) -> Result<Assembly, I::Error> {
    let offers = interleave_ranges(ranges);
    let (items, (skips, successors)) =
        (Vec::with_capacity(offers.len() + inline_items.len()), Default::default());
    let mut assembler = Assembler { execution: Execution::new(parent), index, items, skips, successors };
    if !parent.is_closing() {
        assembler.execution.advance_time(time_ms);
        let batches = offers.iter().map(|(batch, _)| *batch);
        assembler
            .execution
            .screen_batches(batches.chain(inline_items.iter().filter_map(Item::as_batch)), index);
        // No batch may follow a proof or a motion that halts the ledger or closes the epoch.
        let (batches, others): (Vec<_>, Vec<_>) =
            inline_items.iter().cloned().partition(|item| matches!(item, Item::Batch(_)));
        for item in parent.list_due_upgrades().chain(batches) {
            assembler.offer_item(item, None)?;
        }
        for (offer_index, &(batch, location)) in offers.iter().enumerate() {
            BatchPart::Content.prefetch_after(offer_index, |index| Some(offers.get(index)?.0));
            assembler.offer_item(Item::Batch(batch.clone()), Some(location))?;
        }
        others.into_iter().try_for_each(|item| assembler.offer_item(item, None))?;
        assembler.execution.resolve_queues();
    }
    let Assembler { execution, items, skips, .. } = assembler;
    Ok(Assembly {
        items,
        executed: execution.finish_with_workers(index.get_workers()),
        skips: skips.into_iter().flatten().collect(),
    })
}
