//! Keeps root from obeying paths that another user controls.
//!
//! That user could make root write anywhere through a link, or load any library as a PKCS#11 module. A library
//! call refuses such a path, and the `meridel` command first becomes its owner. See journal/bugs/root-locks-state-directory.md.

use std::{
    collections::BTreeMap,
    fs::Metadata,
    os::unix::fs::{MetadataExt, lchown},
    path::{Path, PathBuf, absolute},
};

use meridel_types::KeyRole;

use crate::{KeystoreError, files::get_parent, get_role_name};

/// The kernel's limit for one path.
const MAX_LINK_COUNT: usize = 40;

/// A user other than root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OtherOwner {
    pub uid: u32,
    pub gid: u32,
    /// The file, directory or link that this user controls.
    pub path: PathBuf,
}

/// Returns the first user other than root who controls `path`, if this process is root's.
///
/// That is the owner of a link on the way, or of the last part that exists. A link or a file is also controlled by the
/// owner of its directory. Directories further up do not count, so root can keep its own in a user's home.
pub fn find_other_owner(path: &Path) -> Option<OtherOwner> {
    rustix::process::geteuid().is_root().then(|| find_controlling_user(path))?
}

/// Fails if this process is root's, and another user controls `path`.
pub fn refuse_other_owner(path: &Path) -> Result<(), KeystoreError> {
    find_other_owner(path).map_or(Ok(()), |owner| Err(KeystoreError::OtherOwner(owner)))
}

/// Gives root's new key file at `path` the owner of the keys of `role` beside it, so that their service can read it.
/// That needs a directory in which only root can have placed those keys.
pub fn inherit_key_owner(path: &Path, role: KeyRole) -> Result<(), KeystoreError> {
    let change_owner = || {
        let directory = get_parent(path);
        let metadata = directory.metadata()?;
        if !rustix::process::geteuid().is_root() || metadata.uid() != 0 || metadata.mode() & 0o022 != 0 {
            return Ok(());
        }
        let mut owners = BTreeMap::new();
        for entry in directory.read_dir()? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(get_role_name(role)) && name.ends_with(".key") {
                owners.extend(entry.path().metadata().map(|key| (key.uid(), key.gid())));
            }
        }
        owners.remove(&0);
        match Vec::from_iter(owners)[..] {
            [(uid, gid)] => lchown(path, Some(uid), Some(gid)),
            _ => Ok(()),
        }
    };
    change_owner().map_err(|cause| KeystoreError::from_io(path, cause))
}

fn find_controlling_user(path: &Path) -> Option<OtherOwner> {
    let find_owner = |path: &Path, metadata: Metadata| {
        let directory =
            path.parent().filter(|_| !metadata.is_dir()).and_then(|parent| parent.metadata().ok());
        let owned = directory.into_iter().chain([metadata]).find(|metadata| metadata.uid() != 0)?;
        Some(OtherOwner { uid: owned.uid(), gid: owned.gid(), path: path.into() })
    };
    let mut path = absolute(path).ok()?;
    for _ in 0..=MAX_LINK_COUNT {
        // Root creates a missing directory, so a `..` after it leads back.
        let (mut prefix, mut components) = (PathBuf::new(), path.components());
        let link = components.by_ref().find_map(|component| {
            match component {
                std::path::Component::ParentDir => _ = prefix.pop(),
                component => prefix.push(component),
            }
            prefix.symlink_metadata().ok().filter(Metadata::is_symlink)
        });
        let Some(link) = link else {
            let (existing, metadata) =
                prefix.ancestors().find_map(|path| Some((path, path.metadata().ok()?)))?;
            return find_owner(existing, metadata);
        };
        if let Some(owner) = find_owner(&prefix, link) {
            return Some(owner);
        }
        path = prefix.parent()?.join(prefix.read_link().ok()?).join(components.as_path());
    }
    None
}

#[test]
fn links_the_last_part_and_the_directory_of_a_file_decide_the_owner() {
    use std::{fs, os::unix::fs::symlink};
    if !rustix::process::geteuid().is_root() {
        assert!(
            std::env::var_os("MERIDEL_TEST_REQUIRE_PRIVILEGES").is_none(),
            "the test does not run as root"
        );
        return eprintln!("skipped: only root can give a file away");
    }
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    ["root", "user", "user/root"].map(get_path).into_iter().try_for_each(fs::create_dir).unwrap();
    for name in ["root/file", "root/owned", "user/file", "user/root/file"] {
        fs::write(get_path(name), "").unwrap();
    }
    let links =
        [("root/link", "../user"), ("root/owned-link", "."), ("user/link", "../root"), ("loop", "loop")];
    links.into_iter().try_for_each(|(name, target)| symlink(target, get_path(name))).unwrap();
    for name in ["user", "root/owned", "root/owned-link"] {
        lchown(get_path(name), Some(7), None).unwrap();
    }
    for (name, expected) in [
        ("root/file", None),
        ("root/missing/missing", None),
        ("user/root/file", None),
        ("loop", None),
        ("root/owned", Some("root/owned")),
        ("user/file", Some("user/file")),
        ("user/missing/missing", Some("user")),
        ("user/link/file", Some("user/link")),
        ("root/missing/../../user/link", Some("user/link")),
        ("root/link/missing", Some("user")),
        ("root/owned-link/file", Some("root/owned-link")),
    ] {
        let owner = find_other_owner(&get_path(name)).map(|owner| (owner.uid, owner.path));
        assert_eq!(owner, expected.map(|name| (7, get_path(name))), "{name}");
    }
}
