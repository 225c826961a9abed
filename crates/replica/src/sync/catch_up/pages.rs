//! Checks and executes the pages of a response, without changing the chain.

use meridel_ledger::ExecutedBlock;
use meridel_types::{BankId, Certificate, Error, HistoryPage, Membership, Verified};

use crate::{
    BranchIndex, Fallible, TableReader,
    execution::{conclude_entries, execute_entries},
    ordering::chain::{Chain, compute_block_key},
    persistence::encoded_entries::DecodedEntries,
    sync::continuity::is_continued_by_page,
};

#[derive(Debug)]
pub(super) enum PageVerdict {
    Useless,
    Invalid(Error),
    /// The chain holds the certified block, so it needs only this certificate.
    CommitsHeldBlock(Verified<Certificate>),
    /// The page continues the own history, and leads to the root or beyond.
    ExtendsHistory(Verified<Certificate>),
}

fn is_beyond_root(chain: &Chain, page: &HistoryPage) -> bool {
    page.certificate.header.get_rank() > chain.root.get_rank()
}

/// Fails if `page` from `sender` proves another history than that of `chain`.
pub(super) fn check_page(
    chain: &Chain,
    membership: &Membership,
    sender: BankId,
    page: &HistoryPage,
) -> Fallible<PageVerdict> {
    let (header, is_newer) = (&page.certificate.header, is_beyond_root(chain, page));
    let (start, size) = (page.frontier.get_size(), chain.ledger.get_size());
    if header.epoch != membership.get_epoch()
        // The previous page may have ended with a reset of ledger time.
        || chain.is_restoring
        || start > size
        || !(is_newer || start + page.entries.len() as u64 > size)
    {
        return Ok(PageVerdict::Useless);
    }
    let certificate = match page.verify_inclusion().and_then(|_| membership.verify_commit(&page.certificate))
    {
        Ok(certificate) => certificate,
        Err(error) => return Ok(PageVerdict::Invalid(error)),
    };
    if chain.find_block(compute_block_key(header)).is_some() {
        return Ok(PageVerdict::CommitsHeldBlock(certificate));
    }
    // Under an older certificate, new entries are not proven to lead to the root.
    let is_useful = is_continued_by_page(chain.ledger.get_frontier(), sender, page)?
        && (is_newer || header.ledger == *chain.root.get_ledger());
    Ok(if is_useful { PageVerdict::ExtendsHistory(certificate) } else { PageVerdict::Useless })
}

/// Executes the new entries of a verified `page`, whose certified block `chain` does not hold.
pub(crate) fn execute_page(
    chain: &Chain,
    table: &impl TableReader,
    page: &HistoryPage,
) -> Fallible<ExecutedBlock> {
    let certified =
        if is_beyond_root(chain, page) { &page.certificate.header.ledger } else { chain.root.get_ledger() };
    let known_count = chain.ledger.get_size().saturating_sub(page.frontier.get_size());
    let entries = &DecodedEntries::from_entries(page.entries.get(known_count as usize..).unwrap_or_default());
    conclude_entries(execute_entries(&chain.ledger, &BranchIndex::from_table(table), entries)?, certified)
}
