//! Creating a data directory, and bringing one back to its checkpoint.
//!
//! Every repair first records, durably, that it is needed, so a crash only repeats it.

use std::ops::Range;

use meridel_types::{decode, encode};

use crate::{
    StoreOptions,
    error::{Error, Location, Result},
    file_system::{Directory, format_numbered_name},
    history::{HISTORY_DIRECTORY, History, Patch, StreamKind},
    log::{LOG_DIRECTORY, LogScan, Segments, scan_log},
    manifest::{Identity, MANIFEST_NAME, Manifest},
    table::{TABLE_DIRECTORY, Table, TableState, TableWriter, Window},
    upgrade::upgrade_table,
};

/// Holds a numbered directory for each repair, and the marker that requests one.
pub const DAMAGED_DIRECTORY: &str = "damaged";
const MARKER_NAME: &str = "marker";
const REPAIR_PREFIX: &str = "repair";

/// Makes the next opening repair `location`.
pub fn write_damage_marker(root: &Directory, location: Location) -> Result<()> {
    let directory = root.join(DAMAGED_DIRECTORY);
    directory.create()?;
    directory.replace_file(MARKER_NAME, |file| file.write(0, &encode(&location)))
}

pub fn remove_damage_marker(root: &Directory) -> Result<()> {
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
    move_aside(root, &[MANIFEST_NAME, LOG_DIRECTORY, HISTORY_DIRECTORY, TABLE_DIRECTORY])?;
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
    /// Set if the replica must fetch some entries again. The marker stays until it has.
    pub patch: Option<Patch>,
    pub table: Table,
    pub table_writer: TableWriter,
    pub log: LogScan,
    pub log_segments: Range<u64>,
}

/// Opens and, if necessary, repairs the store in `root`, which the caller has locked.
pub fn recover_store(root: &Directory, identity: Identity, options: &StoreOptions) -> Result<Recovery> {
    // One pass for each of the table, the tree and the rest, and one more for a marker.
    const MAX_REPAIR_COUNT: usize = 4;
    let mut manifest = load_manifest(root, identity)?;
    let (mut damage, mut patch) = match read_damage_marker(root, &manifest, options)? {
        Some(Repair::Local(location)) => (Some(location), None),
        Some(Repair::FromPeers(patch)) => (None, Some(*patch)),
        None => (None, None),
    };
    for _ in 0..=MAX_REPAIR_COUNT {
        let result = damage.take().map_or(Ok(()), |location| repair(root, &mut manifest, location, options));
        let result = result.and_then(|()| {
            root.join(HISTORY_DIRECTORY).create()?;
            let history = History::recover(root, &manifest, options)?;
            let table = match manifest.table.clone() {
                Some(table) => table,
                None => upgrade_table(root, &mut manifest, &history, options)?,
            };
            Ok((history, TableWriter::recover(root, &table, options)?))
        });
        match result {
            Ok((history, (table, table_writer))) => {
                let (log, log_segments) = recover_log(root, &mut manifest)?;
                return Ok(Recovery { manifest, history, patch, table, table_writer, log, log_segments });
            }
            Err(Error::Damaged(location, message)) => {
                tracing::error!(damage = message, "the store is damaged");
                // This repair may replace the history. If it does not, a read finds the pages again.
                (damage, patch) = (Some(location), None);
            }
            Err(error) => return Err(error),
        }
    }
    Err(Error::Failed(format!(
        "{} is damaged again after each repair; replace the disk",
        root.path.display()
    )))
}

fn load_manifest(root: &Directory, identity: Identity) -> Result<Manifest> {
    let path = root.path.display();
    let cause = match Manifest::read(root) {
        Ok(Some((manifest, is_intact))) => {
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
            return Ok(manifest);
        }
        Ok(None) => "the directory has no manifest".into(),
        Err(Error::Damaged(_, message)) => message,
        Err(error) => return Err(error),
    };
    tracing::warn!(%path, cause, "starting with an empty store; the node recovers from its peers");
    initialize_store(root, identity, true)
}

enum Repair {
    Local(Location),
    FromPeers(Box<Patch>),
}

/// Checks the segment that holds `page`, which the checkpoint covers.
fn plan_segment_repair(
    history: &History,
    kind: StreamKind,
    page: u64,
    page_count: u64,
) -> Result<Option<Repair>> {
    let files = &history.get_streams()[kind as usize].files;
    let Some(pages) = files.find_damaged_pages(page / files.segment_pages, page_count)? else {
        tracing::info!(?kind, page, "the damaged page is valid again");
        return Ok(None);
    };
    if kind == StreamKind::Entries
        && let Some(patch) = Patch::plan(history.get_parts()[0], pages.clone())?
    {
        tracing::warn!(?pages, positions = ?patch.positions, "fetching damaged entries from the peers");
        return Ok(Some(Repair::FromPeers(Box::new(patch))));
    }
    tracing::error!(?kind, ?pages, "the store is damaged");
    Ok(Some(Repair::Local(Location::Page(kind, pages.start))))
}

/// Returns the repair that the marker requests, unless it names a page that an operator has restored
/// since or that the checkpoint does not cover.
fn read_damage_marker(
    root: &Directory,
    manifest: &Manifest,
    options: &StoreOptions,
) -> Result<Option<Repair>> {
    let Some(bytes) = root.join(DAMAGED_DIRECTORY).read_file(MARKER_NAME)? else { return Ok(None) };
    let get_page_count = |kind| manifest.history.streams[kind as usize].page_count;
    let repair = match decode(&bytes) {
        Ok(location @ (Location::Table | Location::Page(StreamKind::Tree, _))) => {
            Some(Repair::Local(location))
        }
        Ok(Location::Page(kind, page)) if page < get_page_count(kind) => {
            match plan_segment_repair(
                &History::new(root, manifest, options)?,
                kind,
                page,
                get_page_count(kind),
            ) {
                Err(Error::Damaged(location, message)) => {
                    tracing::error!(damage = message, "the store is damaged");
                    Some(Repair::Local(location))
                }
                result => result?,
            }
        }
        // If the marker itself is damaged, the next read of the damaged data writes another.
        _ => None,
    };
    if repair.is_none() {
        remove_damage_marker(root)?;
    }
    Ok(repair)
}

fn repair(
    root: &Directory,
    manifest: &mut Manifest,
    location: Location,
    options: &StoreOptions,
) -> Result<()> {
    write_damage_marker(root, location)?;
    match location {
        Location::Table => {
            // Without a table, the upgrade builds it.
            if let Some(TableState { window, .. }) = manifest.table.clone() {
                tracing::warn!("rebuilding the duplicate table from the history");
                move_aside(root, &[TABLE_DIRECTORY])?;
                rebuild_table(root, manifest, &History::new(root, manifest, options)?, &window, options)?;
            }
        }
        Location::Page(StreamKind::Tree, _) => {
            tracing::warn!("rebuilding the Merkle tree from the entries");
            History::new(root, manifest, options)?.rebuild_tree()?;
        }
        // The checkpoint is opaque, so no shorter history has a state that matches it.
        Location::Page(..) | Location::Manifest => {
            tracing::error!("the history is incomplete; the node recovers it from its peers");
            *manifest = initialize_store(root, manifest.identity, true)?;
        }
    }
    remove_damage_marker(root)
}

pub fn rebuild_table(
    root: &Directory,
    manifest: &mut Manifest,
    history: &History,
    window: &Window,
    options: &StoreOptions,
) -> Result<TableState> {
    let (mut table, mut writer) = TableWriter::recover(root, &TableState::generate(), options)?;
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
