//! Selects the parts that form one history. Each starts at the Merkle root at which the previous one ends,
//! so the last root vouches for all of them.

use std::{cmp::Reverse, collections::HashMap, sync::Arc};

use itertools::Itertools;
use meridel_types::{Hash, merkle::Frontier};

use crate::snapshot::Part;

/// The size and the root of a prefix of a history.
pub(crate) type Boundary = (u64, Hash);

pub(crate) fn compute_boundary(frontier: &Frontier) -> Boundary {
    (frontier.get_size(), frontier.compute_root())
}

/// Returns the chain from position 0 that covers the longest prefix with the fewest `segments`. Where no
/// segment continues it, a `buffered` part does.
pub(crate) fn select_chain(segments: &[Arc<Part>], buffered: &[Arc<Part>]) -> Vec<Arc<Part>> {
    // By start: the last size and the length of the best chain from there, and its first segment.
    let mut best_chains = HashMap::<Boundary, ((u64, Reverse<usize>), &Arc<Part>)>::new();
    for segment in segments.iter().sorted_by_key(|segment| Reverse(segment.start.0)) {
        let (size, Reverse(length)) =
            best_chains.get(&segment.end).map_or((segment.end.0, Reverse(0)), |(score, _)| *score);
        let score = (size, Reverse(length + 1));
        if best_chains.get(&segment.start).is_none_or(|(best_score, _)| score > *best_score) {
            best_chains.insert(segment.start, (score, segment));
        }
    }
    let (mut chain, mut end) = (Vec::new(), compute_boundary(&Frontier::default()));
    while let Some(part) = (best_chains.get(&end).map(|(_, segment)| *segment))
        .or_else(|| buffered.iter().filter(|part| part.continues_prefix(end)).max_by_key(|part| part.end.0))
    {
        end = part.end;
        chain.push(Arc::clone(part));
    }
    chain
}
