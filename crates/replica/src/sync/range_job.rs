//! Proves and decodes downloaded entries. A job needs nothing of the replica, so any thread can run it.

use std::sync::Arc;

use meridel_types::{Error, ErrorCode, Hash, TableKeyHasher, merkle};

use crate::{
    EntryRange,
    persistence::encoded_entries::DecodedEntries,
    sync::fetcher::{MAX_ENTRIES_PER_REQUEST, Target, Ticket},
};

impl EntryRange {
    /// Returns the leaf hashes of the entries, if those are in the history of `target`.
    pub(crate) fn verify(&self, target: Target) -> Result<Vec<Hash>, Error> {
        self.frontier.validate()?;
        let has_valid_count = (1..=MAX_ENTRIES_PER_REQUEST).contains(&(self.entries.len() as u64));
        if !has_valid_count || !self.entries.is_well_formed() || self.size != target.0 {
            return Err(ErrorCode::InvalidProof
                .with("the range is empty, too long or malformed, or belongs to another history size"));
        }
        let (mut frontier, leaf_hashes) = (self.frontier.clone(), self.entries.compute_leaf_hashes());
        leaf_hashes.iter().for_each(|leaf_hash| frontier.push(*leaf_hash));
        let prefix = (frontier.get_size(), frontier.compute_root());
        merkle::verify_consistency(prefix, target, &self.consistency_proof).map(|()| leaf_hashes)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct RangeJob {
    pub ticket: Ticket,
    pub range: Arc<EntryRange>,
    pub key_hasher: Option<TableKeyHasher>,
}

#[derive(Debug)]
pub(crate) enum RangeVerdict {
    Valid(DecodedEntries),
    Invalid(Error),
    /// The entries are proven, so this node lacks their format.
    Undecodable(Error),
}

#[derive(Debug)]
pub(crate) struct RangeResult {
    pub ticket: Ticket,
    pub range: Arc<EntryRange>,
    pub verdict: RangeVerdict,
}

impl RangeJob {
    pub fn run(self) -> RangeResult {
        let Self { ticket, range, key_hasher } = self;
        let decode = |leaf_hashes| DecodedEntries::new(range.entries.clone(), leaf_hashes, key_hasher);
        let verdict = match range.verify(ticket.target).map(decode) {
            Ok(Ok(entries)) => RangeVerdict::Valid(entries),
            Ok(Err(error)) => RangeVerdict::Undecodable(error),
            Err(error) => RangeVerdict::Invalid(error),
        };
        RangeResult { ticket, range, verdict }
    }
}
