//! Creating a data directory, and bringing one back to its checkpoint.
//!
//! Every repair first records, durably, that it is needed, so a crash only repeats it.

use std::ops::Range;

use meridel_types::{decode, encode};

use crate::{
    StoreOptions,
    error::{Error, Location, Result},
    file_system::{Directory, format_numbered_name},
    history::{Damage, HISTORY_DIRECTORY, History, LINK_COPY_DIRECTORY, StreamKind},
    log::{LOG_DIRECTORY, LogScan, Segments, scan_log},
    manifest::{Identity, MANIFEST_NAME, Manifest},
    table::{TABLE_DIRECTORY, Table, TableState, TableWriter, Window},
    upgrade::upgrade_table,
};

/// Holds a numbered directory for each repair, and the markers that request one.
pub const DAMAGED_DIRECTORY: &str = "damaged";
const MARKER_NAME: &str = "marker";
const REPAIR_PREFIX: &str = "repair";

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
        &[MANIFEST_NAME, LOG_DIRECTORY, HISTORY_DIRECTORY, LINK_COPY_DIRECTORY, TABLE_DIRECTORY],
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
    pub log: LogScan,
    pub log_segments: Range<u64>,
}

/// Opens and, if necessary, repairs the store in `root`, which the caller has locked.
pub fn recover_store(root: &Directory, identity: Identity, options: &StoreOptions) -> Result<Recovery> {
    // One pass for the table, one for the rest, and one more for a marker.
    const MAX_REPAIR_COUNT: usize = 3;
    let mut manifest = load_manifest(root, identity)?;
    let damage = Damage::load(root, manifest.identity.history_segment_pages)?;
    let mut location = read_damage_marker(root, &damage)?;
    for _ in 0..=MAX_REPAIR_COUNT {
        let result =
            location.take().map_or(Ok(()), |location| repair(root, &mut manifest, location, options));
        let result = result.and_then(|()| {
            root.join(HISTORY_DIRECTORY).create()?;
            let history = History::recover(root, &manifest, options, &damage)?;
            let table = match manifest.table.clone() {
                Some(table) => table,
                None => upgrade_table(root, &mut manifest, &history, options)?,
            };
            Ok((history, TableWriter::recover(root, &table, options)?))
        });
        match result {
            Ok((history, (table, table_writer))) => {
                let (log, log_segments) = recover_log(root, &mut manifest)?;
                return Ok(Recovery { manifest, history, damage, table, table_writer, log, log_segments });
            }
            Err(Error::Damaged(found, message)) => {
                tracing::error!(damage = message, "the store is damaged");
                location = Some(found);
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

/// Returns the location that the marker names, unless it is a page: [`History::recover`] restores
/// those of the links, and the others are repaired while the store runs.
fn read_damage_marker(root: &Directory, damage: &Damage) -> Result<Option<Location>> {
    let Some(bytes) = root.join(DAMAGED_DIRECTORY).read_file(MARKER_NAME)? else { return Ok(None) };
    match decode(&bytes) {
        Ok(Location::Table) => return Ok(Some(Location::Table)),
        Ok(location @ Location::Page(kind, _)) if !StreamKind::LINKS.contains(&kind) => {
            damage.schedule_repair(Error::Damaged(location, format!("the marker names {location:?}")))?;
        }
        // If the marker itself is damaged, the next read of the damaged data writes another.
        _ => {}
    }
    remove_damage_marker(root).map(|()| None)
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
