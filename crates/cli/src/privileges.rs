//! Root's command becomes the user who controls its configuration, state, data or keys, before it obeys any of them.
//!
//! The first such user is final. The kernel then refuses whatever that user could not do.

use std::{
    ffi::CString,
    fs,
    os::unix::fs::{MetadataExt, chown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use clap::ArgMatches;
use meridel_client::ClientConfig;
use meridel_gateway::read_client_config_path;
use meridel_keystore::{
    KeystoreError, OtherOwner, StoredKey, find_other_owner, get_key_path, list_voting_key_paths, read_genesis,
};
use meridel_node::NodeConfig;
use meridel_types::KeyRole;
use nix::{
    errno::Errno,
    unistd::{Gid, Uid, User, initgroups, seteuid, setgid, setgroups, setuid},
};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities, set_keep_capabilities};

use crate::doctor::NODE_CHECKS_ARGUMENT;

/// Returns the user that the process has become, if any. No second thread may exist yet.
///
/// Arguments are found by name, so a new command with `--config` or `--key` is covered. A file that cannot be
/// read is left for the command to report.
pub fn drop_root_privileges(matches: &ArgMatches) -> Result<Option<OtherOwner>> {
    let Some((command, matches)) = matches.subcommand().filter(|_| Uid::effective().is_root()) else {
        return Ok(None);
    };
    let arguments = list_path_arguments(matches);
    let get_path = |name: &str| arguments.iter().find(|(id, _)| *id == name).map(|(_, path)| path.as_path());
    let owner = match command {
        "node" => get_path("config").and_then(find_node_owner),
        "gateway" => get_path("config").and_then(find_gateway_owner),
        "doctor" if matches.get_flag(NODE_CHECKS_ARGUMENT) => {
            get_path("node_config").and_then(find_node_owner)
        }
        "restore" => get_path("node_config").map(prepare_restore).transpose()?.flatten(),
        "init" | "devnet" | "keys" => {
            // These commands create a missing directory, which is then root's own.
            let directory = get_path("directory").filter(|path| path.exists());
            (directory.or(get_path("key_output")).and_then(find_other_owner))
                .or_else(|| find_key_owner(&list_voting_key_paths(&directory?.join("keys")).ok()?))
        }
        _ => get_path("config").and_then(find_client_owner),
    };
    let owner = owner.or_else(|| find_key_owner(get_path("key").as_slice()));
    match &owner {
        // The backup that root names is usually root's. `restore` loads no module.
        Some(owner) => switch_user(owner, command == "restore").with_context(|| {
            format!("cannot become user {}, who controls {}", owner.uid, owner.path.display())
        })?,
        None => arguments.iter().try_for_each(|(id, path)| refuse_linked_output(id, path))?,
    }
    Ok(owner)
}

/// Returns the id and the value of each path argument of a command and its subcommands.
fn list_path_arguments(matches: &ArgMatches) -> Vec<(&str, &PathBuf)> {
    let paths = matches.ids().filter_map(|id| Some((id.as_str(), matches.try_get_one(id.as_str()).ok()??)));
    paths
        .chain(matches.subcommand().into_iter().flat_map(|(_, matches)| list_path_arguments(matches)))
        .collect()
}

/// A command that stays root may write into a user's directory, as `cp` would, but not through that user's link.
fn refuse_linked_output(id: &str, path: &Path) -> Result<()> {
    let is_output = id.contains("output") || ["directory", "receipt", "pacs002"].contains(&id);
    match find_other_owner(path) {
        Some(owner) if is_output && owner.path.is_symlink() => bail!(KeystoreError::OtherOwner(owner)),
        _ => Ok(()),
    }
}

/// Only a key in an HSM counts, because its file names a module. A seed may be a secret that another user has mounted.
fn find_key_owner(paths: &[impl AsRef<Path>]) -> Option<OtherOwner> {
    paths.iter().find_map(|path| match StoredKey::read(path.as_ref()) {
        Err(KeystoreError::OtherOwner(owner)) => Some(owner),
        _ => None,
    })
}

fn find_client_owner(config_path: &Path) -> Option<OtherOwner> {
    find_other_owner(config_path).or_else(|| {
        let config = ClientConfig::read(config_path).ok()?;
        (config.state_directory.as_deref().and_then(find_other_owner))
            .or_else(|| find_key_owner(config.payment_key.as_slice()))
    })
}

fn find_gateway_owner(config_path: &Path) -> Option<OtherOwner> {
    find_other_owner(config_path).or_else(|| find_client_owner(&read_client_config_path(config_path).ok()?))
}

fn find_node_owner(config_path: &Path) -> Option<OtherOwner> {
    find_other_owner(config_path).or_else(|| {
        let config = NodeConfig::read(config_path).ok()?;
        let find_archive_owner = || {
            let chain_id = read_genesis(&config.genesis).ok()?.compute_chain_id();
            find_other_owner(&config.storage.get_archive_path(config.bank, chain_id)?)
        };
        find_other_owner(&config.data_directory)
            .or_else(|| find_other_owner(&config.key_directory))
            .or_else(|| find_key_owner(&list_voting_key_paths(&config.key_directory).ok()?))
            .or_else(find_archive_owner)
    })
}

/// Returns the node's user. If root's own configuration names a missing or empty data directory of root's, such as
/// `/var/lib/meridel`, that user gets it.
fn prepare_restore(config_path: &Path) -> Result<Option<OtherOwner>> {
    if let Some(owner) = find_other_owner(config_path) {
        return Ok(Some(owner));
    }
    let config = NodeConfig::read(config_path)?;
    let directory = &config.data_directory;
    let owner = find_node_owner(config_path)
        .or_else(|| find_other_owner(&get_key_path(&config.key_directory, KeyRole::Transport)));
    if let Some(OtherOwner { uid, gid, .. }) = owner
        && find_other_owner(directory).is_none()
        && crate::backup::is_empty_directory(directory)
    {
        fs::create_dir_all(directory.parent().unwrap_or(directory))?;
        meridel_keystore::create_private_directory(directory)?;
        chown(directory, Some(uid), Some(gid))
            .with_context(|| format!("cannot give {} to user {uid}", directory.display()))?;
    }
    Ok(owner)
}

/// Makes root run `action` as the owner of the file `path`, so that the files which it creates are that user's.
/// It is no protection against `action`.
pub fn run_as_file_owner<T>(path: &Path, action: impl FnOnce() -> T) -> Result<T> {
    let is_other = |metadata: &fs::Metadata| Uid::effective().is_root() && metadata.uid() != 0;
    let Some(metadata) = path.metadata().ok().filter(is_other) else { return Ok(action()) };
    let own_gid = Gid::current();
    switch_groups(&OtherOwner { uid: metadata.uid(), gid: metadata.gid(), path: path.into() })?;
    seteuid(Uid::from_raw(metadata.uid()))?;
    let result = action();
    seteuid(Uid::from_raw(0))?;
    setgid(own_gid)?;
    Ok(result)
}

fn switch_groups(owner: &OtherOwner) -> Result<()> {
    let user = match User::from_uid(Uid::from_raw(owner.uid)) {
        // getpwuid_r(3) lists these for a user that is not found, as when the last name service is unavailable.
        Err(Errno::ENOENT | Errno::ESRCH | Errno::EBADF | Errno::EPERM) => None,
        result => result?,
    };
    match user {
        Some(user) => {
            initgroups(&CString::new(user.name)?, user.gid)?;
            setgid(user.gid)?;
        }
        // A container's user may have no account. It must not get root's group from the file.
        None => {
            setgroups(&[])?;
            setgid(Gid::from_raw(if owner.gid == 0 { owner.uid } else { owner.gid }))?;
        }
    }
    Ok(())
}

fn switch_user(owner: &OtherOwner, keeps_read_access: bool) -> Result<()> {
    switch_groups(owner)?;
    let retained = if keeps_read_access { CapabilitySet::DAC_READ_SEARCH } else { CapabilitySet::empty() };
    let retained = retained & capabilities(None)?.permitted;
    set_keep_capabilities(!retained.is_empty())?;
    setuid(Uid::from_raw(owner.uid))?;
    let sets =
        CapabilitySets { effective: retained, permitted: retained, inheritable: CapabilitySet::empty() };
    Ok(set_capabilities(None, sets)?)
}
