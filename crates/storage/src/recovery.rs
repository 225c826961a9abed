//! Creating a data directory, and bringing one back to its checkpoint.
//!
//! Damage is repaired, or stops the opening. A crash during a repair only repeats it.

use std::{ops::Range, path::Path};

use meridel_replica::StoreError;
use meridel_types::{decode, encode};

use crate::{
    LOST_AND_FOUND, StoreOptions,
    error::{Error, Location, Result},
    file_system::{Directory, TEMPORARY_NAME, format_numbered_name},
    history::{Damage, HISTORY_DIRECTORY, History, LINK_COPY_DIRECTORY, StreamKind, archive_for_free_space},
    log::{LOG_DIRECTORY, LogScan, Segments, scan_log},
    manifest::{Identity, MANIFEST_COPY_NAME, MANIFEST_NAME, Manifest},
    table::{TABLE_DIRECTORY, Table, TableState, TableWriter, Window},
    upgrade::upgrade_store,
};

/// Holds a numbered directory for each repair, and the markers that request one.
pub const DAMAGED_DIRECTORY: &str = "damaged";
const MARKER_NAME: &str = "marker";
const REPAIR_PREFIX: &str = "repair";

/// Deletes what an interrupted [`crate::DiskStore::create`] has left in `directory`. Every opening creates the
/// directory of the history before it writes to the log, so a store that has been used is left unchanged.
pub fn remove_unopened_store(directory: &Path) -> Result<(), StoreError> {
    let root = Directory::from_os_path(directory)?;
    if !root.exists()? {
        return Ok(());
    }
    let (root, _lock) = root.lock()?;
    let (mut names, file_names) = (root.list()?, [MANIFEST_NAME, MANIFEST_COPY_NAME, TEMPORARY_NAME]);
    names.retain(|name| name != LOST_AND_FOUND && name != LOG_DIRECTORY);
    let is_new = |manifest: &Manifest| manifest.checkpoint.is_none() && !manifest.has_lost_data;
    if names.iter().all(|name| file_names.contains(&name.as_str()))
        && Manifest::read(&root)?.is_none_or(|(manifest, _)| is_new(&manifest))
    {
        names.iter().try_for_each(|name| root.remove(name))?;
        root.sync()?;
        root.join(LOG_DIRECTORY).remove_tree()?;
    }
    Ok(())
}

/// Makes the next opening repair `location`.
pub fn write_damage_marker(root: &Directory, location: Location) -> Result<()> {
    let directory = root.join(DAMAGED_DIRECTORY);
    directory.create()?;
    directory.replace_file(MARKER_NAME, |file| file.write(0, &encode(&location)))
}

fn remove_damage_marker(root: &Directory) -> Result<()> {
    let directory = root.join(DAMAGED_DIRECTORY);
    directory.remove(MARKER_NAME)?;
    directory.sync()
}

fn create_repair_directory(root: &Directory) -> Result<Directory> {
    let damaged = root.join(DAMAGED_DIRECTORY);
    let number = damaged.list_numbers(REPAIR_PREFIX)?.last().map_or(0, |last| last + 1);
    let directory = damaged.join(&format_numbered_name(REPAIR_PREFIX, number));
    directory.create()?;
    Ok(directory)
}

/// Moves those of `names` that exist to a new repair directory, durably and in order.
fn move_aside(root: &Directory, names: &[&str]) -> Result<()> {
    let existing = root.list()?;
    let names: Vec<_> = names.iter().filter(|name| existing.iter().any(|found| found == *name)).collect();
    if names.is_empty() {
        return Ok(());
    }
    let destination = create_repair_directory(root)?;
    for name in &names {
        root.rename(name, &destination, name)?;
        destination.sync()?;
        root.sync()?;
    }
    tracing::warn!(?names, destination = %destination.path.display(), "moved unusable data aside");
    Ok(())
}

/// Makes `root` an empty store. The manifest goes first and comes last.
pub fn initialize_store(root: &Directory, identity: Identity, has_lost_data: bool) -> Result<Manifest> {
    move_aside(
        root,
        &[
            MANIFEST_COPY_NAME,
            MANIFEST_NAME,
            LOG_DIRECTORY,
            HISTORY_DIRECTORY,
            LINK_COPY_DIRECTORY,
            TABLE_DIRECTORY,
        ],
    )?;
    root.sync_ancestors()?;
    let manifest = Manifest::new(identity, has_lost_data);
    let segments = Segments::new(root, &identity);
    let position = manifest.log_start.position;
    segments.prewrite(position / segments.sector_count..segments.get_required_end(position + 1))?;
    manifest.write(root)?;
    Ok(manifest)
}

pub struct Recovery {
    pub manifest: Manifest,
    pub history: History,
    pub damage: Damage,
    pub table: Table,
    pub table_writer: TableWriter,
    /// Set if `table` is empty, because its rebuild waits for the repair of a page in this window.
    pub unindexed_window: Option<Window>,
    pub log: LogScan,
    pub log_segments: Range<u64>,
}

/// Opens and, if necessary, repairs the store in `root`, which the caller has locked.
pub fn recover_store(root: &Directory, identity: Identity, options: &StoreOptions) -> Result<Recovery> {
    recover_files(root, identity, options).map_err(|error| match error {
        Error::Damaged(_, damage) => Error::Failed(format!(
            "{damage}, and the node cannot repair that; move the content of {} away, keep it, and follow \
             \"A disk is lost\" in docs/runbooks.md",
            root.path.display()
        )),
        error => error,
    })
}

fn recover_files(root: &Directory, identity: Identity, options: &StoreOptions) -> Result<Recovery> {
    let mut manifest = load_manifest(root, identity)?;
    let damage = Damage::load(root, manifest.identity.history_segment_pages)?;
    if let Err(error) = archive_for_free_space(root, &manifest, options, &damage) {
        tracing::warn!(%error, "the data directory is low on space, and archiving failed");
    }
    let state = upgrade_store(root, &mut manifest, options)?;
    if !matches!(Manifest::read_file(root, MANIFEST_COPY_NAME), Ok(Some((copy, true))) if copy == manifest) {
        manifest.write_file(root, MANIFEST_COPY_NAME)?;
    }
    let is_table_damaged = read_damage_marker(root, &damage)?;
    root.join(HISTORY_DIRECTORY).create()?;
    let history = History::recover(root, &manifest, options, &damage)?;
    let ((table, table_writer), unindexed_window) =
        match (!is_table_damaged).then(|| TableWriter::recover(root, &state, options)) {
            Some(Ok(table)) => (table, None),
            Some(Err(Error::Damaged(..))) | None => {
                let (state, window) = repair_table(root, &mut manifest, &history, &damage, &state, options)?;
                (TableWriter::recover(root, &state, options)?, window)
            }
            Some(Err(error)) => return Err(error),
        };
    let (log, log_segments) = recover_log(root, &mut manifest)?;
    Ok(Recovery { manifest, history, damage, table, table_writer, unindexed_window, log, log_segments })
}

/// Earlier releases leave the second file as it is, so it counts only if the log still starts where it says.
fn read_manifest_copy(root: &Directory) -> Option<Manifest> {
    let (copy, _) = Manifest::read_file(root, MANIFEST_COPY_NAME).ok()??;
    let scan = scan_log(&Segments::new(root, &copy.identity), copy.log_start).ok()?;
    (scan.damage.is_none() && root.join(HISTORY_DIRECTORY).exists().ok()?).then_some(copy)
}

fn load_manifest(root: &Directory, identity: Identity) -> Result<Manifest> {
    let path = root.path.display();
    let stored = match Manifest::read(root) {
        result @ (Ok(None) | Err(Error::Damaged(..))) => {
            read_manifest_copy(root).map_or(result, |copy| Ok(Some((copy, false))))
        }
        result => result,
    };
    match stored? {
        Some((manifest, is_intact)) => {
            let Identity { chain_id, bank, .. } = manifest.identity;
            if (chain_id, bank) != (identity.chain_id, identity.bank) {
                return Err(Error::Failed(format!(
                    "{path} belongs to bank {bank} on chain {chain_id}, not to bank {} on chain {}",
                    identity.bank, identity.chain_id
                )));
            }
            if !is_intact {
                tracing::warn!(%path, "one copy of the manifest was damaged; restored it from the other");
                manifest.write(root)?;
            }
            // A killed process may have renamed the manifest without syncing the directory.
            root.sync()?;
            Ok(manifest)
        }
        // An interrupted initialization has no history.
        None if root.list()?.iter().any(|name| name == HISTORY_DIRECTORY) => {
            Err(Error::Damaged(Location::Manifest, format!("{path} has a history, but no manifest")))
        }
        None => {
            tracing::warn!(%path, "starting with an empty store; the node recovers from its peers");
            initialize_store(root, identity, true)
        }
    }
}

/// Returns true if the marker names the table. [`History::recover`] restores a page of the links, and
/// other pages are repaired while the store runs.
fn read_damage_marker(root: &Directory, damage: &Damage) -> Result<bool> {
    let Some(bytes) = root.join(DAMAGED_DIRECTORY).read_file(MARKER_NAME)? else { return Ok(false) };
    match decode(&bytes) {
        Ok(Location::Table) => return Ok(true),
        Ok(location @ Location::Page(kind, _)) if !StreamKind::LINKS.contains(&kind) => {
            damage.schedule_repair(Error::Damaged(location, format!("the marker names {location:?}")))?;
        }
        // If the marker itself is damaged, the next read of the damaged data writes another.
        _ => {}
    }
    remove_damage_marker(root).map(|()| false)
}

/// Returns the new table. If a page of the window is damaged, it is empty, and comes with that window.
fn repair_table(
    root: &Directory,
    manifest: &mut Manifest,
    history: &History,
    damage: &Damage,
    damaged_state: &TableState,
    options: &StoreOptions,
) -> Result<(TableState, Option<Window>)> {
    tracing::warn!("the duplicate table is damaged; rebuilding it from the history");
    // From here on the manifest names missing runs, which requests this repair again.
    move_aside(root, &[TABLE_DIRECTORY])?;
    root.join(DAMAGED_DIRECTORY).create()?;
    remove_damage_marker(root)?;
    let (empty_state, window) = (damaged_state.generate_successor(), &damaged_state.window);
    match rebuild_table(root, manifest, history, &empty_state, window, options) {
        Ok(state) => Ok((state, None)),
        Err(error) => damage.schedule_repair(error).map(|()| (empty_state, Some(window.clone()))),
    }
}

pub fn rebuild_table(
    root: &Directory,
    manifest: &mut Manifest,
    history: &History,
    empty_state: &TableState,
    window: &Window,
    options: &StoreOptions,
) -> Result<TableState> {
    let (mut table, mut writer) = TableWriter::recover(root, empty_state, options)?;
    let state = table.rebuild(&mut writer, history, window)?;
    manifest.table = Some(state.clone());
    manifest.write(root)?;
    Ok(state)
}

fn recover_log(root: &Directory, manifest: &mut Manifest) -> Result<(LogScan, Range<u64>)> {
    let segments = Segments::new(root, &manifest.identity);
    let scan = scan_log(&segments, manifest.log_start)?;
    if let Some(damage) = &scan.damage {
        let copy = create_repair_directory(root)?;
        tracing::error!(
            damage,
            kept_record_count = scan.records.len(),
            copy = %copy.path.display(),
            "the log is damaged; the node recovers the rest from its peers"
        );
        segments.copy_to(&copy)?;
        manifest.has_lost_data = true;
        if scan.last_group.is_empty() {
            manifest.log_start.skipped_count = 0;
        }
        manifest.write(root)?;
    } else if scan.has_torn_tail() {
        tracing::info!("trimming an unsynced tail of the log");
    }
    let existing = segments.trim(&scan)?;
    Ok((scan, existing))
}
