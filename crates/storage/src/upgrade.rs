//! Upgrading a data directory of format version 1, whose duplicate table holds no UETRs.

use crate::{
    StoreOptions,
    error::{Error, Result},
    file_system::Directory,
    history::History,
    manifest::Manifest,
    recovery::rebuild_table,
    table::{TableState, find_window},
};

/// Completes a manifest that lacks the peaks of the tree or the duplicate table, and returns the table.
///
/// Damage in the entries that this reads stops the start before any file changes.
pub fn upgrade_store(
    root: &Directory,
    manifest: &mut Manifest,
    options: &StoreOptions,
) -> Result<TableState> {
    let mut complete_manifest = || {
        let mut history = History::new(root, manifest, options)?;
        if manifest.history.frontiers.is_none() {
            manifest.history.frontiers = Some(history.compute_frontiers()?);
        }
        if let Some(table) = &manifest.table {
            return Ok(table.clone());
        }
        tracing::info!("upgrading the data directory: reading the last 168 hours of entries for their UETRs");
        let window = find_window(&history)?;
        let positions = window.get_first_position().unwrap_or(history.get_size())..history.get_size();
        history.scan_entries(positions, |_, _| Ok(()))?;
        rebuild_table(root, manifest, &history, &TableState::generate(), &window, options)
    };
    complete_manifest().map_err(|error| match error {
        Error::Damaged(_, damage) => Error::Failed(format!(
            "cannot upgrade {}: {damage}; replace that file with the copy of a backup or of another member, \
             or start with an empty data directory once the other nodes run",
            root.path.display()
        )),
        error => error,
    })
}
