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

/// Builds the duplicate table from the entries of the duplicate window.
///
/// Damage there stops the start before any file changes. The usual repair would empty the store,
/// which is unsafe while all nodes upgrade at once.
pub fn upgrade_table(
    root: &Directory,
    manifest: &mut Manifest,
    history: &History,
    options: &StoreOptions,
) -> Result<TableState> {
    tracing::info!("upgrading the data directory: reading the last 168 hours of entries for their UETRs");
    let result = find_window(history).and_then(|window| {
        let positions = window.get_first_position().unwrap_or(history.get_size())..history.get_size();
        history.scan_entries(positions, |_, _| Ok(()))?;
        rebuild_table(root, manifest, history, &window, options)
    });
    result.map_err(|error| match error {
        Error::Damaged(_, damage) => Error::Failed(format!(
            "cannot upgrade {}: {damage}; replace that file with the copy of a backup or of another member, \
             or start with an empty data directory once the other nodes run",
            root.path.display()
        )),
        error => error,
    })
}
