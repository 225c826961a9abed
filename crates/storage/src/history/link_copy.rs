//! A second copy of the epoch links. Their certificates differ between nodes, so no peer has these pages.

use std::ops::Range;

use super::{StreamFiles, stream::PAGE_DATA_BYTES};
use crate::{
    error::{Error, Result},
    file_system::Directory,
};

pub const LINK_COPY_DIRECTORY: &str = "link-copy";

/// Restores each of `pages` that only one of the two copies holds. A durable checkpoint must cover them.
pub fn reconcile_copies(root: &Directory, files: &StreamFiles, pages: Range<u64>) -> Result<()> {
    let copy = StreamFiles { directory: root.join(LINK_COPY_DIRECTORY), ..files.clone() };
    for page in pages.clone() {
        let read_page = |files: &StreamFiles| {
            files.read_pages(&files.open_segment(page / files.segment_pages, pages.end)?, page..page + 1)
        };
        match (read_page(files), read_page(&copy)) {
            (Ok(block), Err(Error::Damaged(..))) => {
                copy.directory.create()?;
                copy.rewrite_pages(page, &block[..PAGE_DATA_BYTES])?;
            }
            (Err(Error::Damaged(_, damage)), Ok(block)) => {
                tracing::warn!(damage, "restored a page of the epoch links from their second copy");
                files.rewrite_pages(page, &block[..PAGE_DATA_BYTES])?;
            }
            (original, copied) => _ = original.and(copied)?,
        }
    }
    Ok(())
}
