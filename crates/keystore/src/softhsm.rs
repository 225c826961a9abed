//! Keeps a login from destroying a SoftHSM token.
//!
//! SoftHSM truncates and rewrites `token.object` at each login, so a full disk or a crash leaves that file empty.
//! A login therefore starts only once the file has a durable copy, which restores it if it stays empty afterwards.
//! python/src/meridel/softhsm.py uses the same lock and the same copy. See journal/bugs/full-disk-empties-softhsm-token.md.

use std::{
    env,
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::{MetadataExt, fchown},
    path::PathBuf,
    time::{Duration, Instant},
};

use rustix::{
    fs::{Access, AtFlags, CWD, Mode, OFlags, accessat, openat, renameat, unlinkat},
    io::Errno,
    process::geteuid,
};

use crate::KeystoreError;

const TOKEN_FILE_NAME: &str = "token.object";
/// SoftHSM ignores a name that does not end with `.object`.
const COPY_FILE_NAME: &str = "token.meridel-copy";
/// The defaults of Debian's build and of SoftHSM's own.
const SYSTEM_CONFIG_PATHS: [&str; 2] = ["/etc/softhsm/softhsm2.conf", "/etc/softhsm2.conf"];
/// Another program's login takes no lock of ours, and leaves the file empty for a moment.
const REWRITE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Returns nothing on a host without SoftHSM.
fn list_token_directories() -> Vec<PathBuf> {
    let config_paths = match env::var_os("SOFTHSM2_CONF") {
        Some(path) => vec![path.into()],
        None => (env::home_dir().map(|home| home.join(".config/softhsm2/softhsm2.conf")).into_iter())
            .chain(SYSTEM_CONFIG_PATHS.map(PathBuf::from))
            .collect(),
    };
    let config = config_paths.iter().find_map(|path| fs::read(path).ok()).unwrap_or_default();
    let config = String::from_utf8_lossy(&config);
    let root = config.lines().rev().find_map(|line| {
        let (name, value) = line.split('#').next()?.split_once('=')?;
        (name.trim() == "directories.tokendir").then(|| value.trim())
    });
    let entries = root.and_then(|root| fs::read_dir(root).ok()).into_iter().flatten();
    entries.filter_map(|entry| Some(entry.ok()?.path())).collect()
}

/// Repairs the tokens whose login a crash has interrupted. SoftHSM lists no token with an empty file.
pub(crate) fn recover_tokens() {
    for path in list_token_directories().into_iter().filter(|path| path.join(COPY_FILE_NAME).exists()) {
        // A lock that is held belongs to a login in progress.
        if let Ok(directory) = File::open(&path)
            && directory.try_lock().is_ok()
        {
            drop(TokenCopy { path, directory });
        }
    }
}

/// Holds the lock on a token's directory. Dropping it restores the token from the copy, or deletes the copy.
pub(crate) struct TokenCopy {
    path: PathBuf,
    directory: File,
}

impl TokenCopy {
    /// Waits for other logins to the token. Returns `None` unless it is SoftHSM's, which ends the name of a token's
    /// directory with the serial number.
    pub(crate) fn create(serial_number: &str) -> Result<Option<Self>, KeystoreError> {
        let has_serial_number = |path: &PathBuf| {
            serial_number.len() == 16 && path.to_string_lossy().replace('-', "").ends_with(serial_number)
        };
        let Some(path) = list_token_directories().into_iter().find(has_serial_number) else {
            return Ok(None);
        };
        // A login cannot truncate a read-only token.
        let access = accessat(CWD, path.join(TOKEN_FILE_NAME), Access::WRITE_OK, AtFlags::EACCESS);
        if matches!(access, Err(Errno::ACCESS | Errno::ROFS)) {
            return Ok(None);
        }
        let copy_path = path.join(COPY_FILE_NAME);
        Self::lock_and_copy(path).map(Some).map_err(|cause| KeystoreError::from_io(&copy_path, cause))
    }

    fn lock_and_copy(path: PathBuf) -> io::Result<Self> {
        let directory = File::open(&path)?;
        directory.lock()?;
        let token = Self { path, directory };
        token.resolve_copy()?;
        token.copy_token()?;
        token.directory.sync_all()?;
        Ok(token)
    }

    /// Whoever can write to the directory must not reach the files of this process's user through a link.
    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let directory = self.directory.metadata()?;
        let is_private = directory.uid() == geteuid().as_raw() && directory.mode() & 0o022 == 0;
        let flags = flags
            | OFlags::CLOEXEC
            | OFlags::NONBLOCK
            | if is_private { OFlags::empty() } else { OFlags::NOFOLLOW };
        let file = File::from(openat(&self.directory, name, flags, Mode::RUSR | Mode::WUSR)?);
        let metadata = file.metadata()?;
        if !metadata.is_file() || (!is_private && metadata.nlink() > 1) {
            return Err(io::Error::other(format!("{name} is a link, or no regular file")));
        }
        Ok(file)
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut content = Vec::new();
        self.open_file(name, OFlags::RDONLY)?.read_to_end(&mut content)?;
        Ok(content)
    }

    /// Returns no bytes only if the file has stayed empty for `REWRITE_TIMEOUT`.
    fn read_token(&self) -> io::Result<Vec<u8>> {
        let deadline = Instant::now() + REWRITE_TIMEOUT;
        loop {
            match self.read_file(TOKEN_FILE_NAME)? {
                content if content.is_empty() && Instant::now() < deadline => {
                    std::thread::sleep(POLL_INTERVAL)
                }
                content => return Ok(content),
            }
        }
    }

    fn remove_copy(&self) -> io::Result<()> {
        Ok(unlinkat(&self.directory, COPY_FILE_NAME, AtFlags::empty())?)
    }

    /// Needs no free space.
    fn resolve_copy(&self) -> io::Result<()> {
        let content = match self.read_file(COPY_FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        // SoftHSM does not sync, and some file systems report a full disk only now.
        let is_intact = !self.read_token()?.is_empty()
            && self.open_file(TOKEN_FILE_NAME, OFlags::RDONLY)?.sync_all().is_ok();
        if is_intact || content.is_empty() {
            return self.remove_copy();
        }
        // In place, so that the write of a stalled login still reaches the token. Only a rename needs no space.
        let mut token_file = self.open_file(TOKEN_FILE_NAME, OFlags::WRONLY)?;
        match token_file.write_all(&content).and_then(|()| token_file.sync_all()) {
            Ok(()) => self.remove_copy()?,
            Err(_) => renameat(&self.directory, COPY_FILE_NAME, &self.directory, TOKEN_FILE_NAME)?,
        }
        tracing::warn!(
            "restored {}, which a login had left empty",
            self.path.join(TOKEN_FILE_NAME).display()
        );
        self.directory.sync_all()
    }

    /// The copy has the owner and the mode of the token's file, also if root makes it. A failure leaves no copy.
    fn copy_token(&self) -> io::Result<()> {
        let (content, metadata) =
            (self.read_token()?, self.open_file(TOKEN_FILE_NAME, OFlags::RDONLY)?.metadata()?);
        let mut copy = self.open_file(COPY_FILE_NAME, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        // A user who shares the token through its group can keep only the group.
        let _ = fchown(&copy, Some(metadata.uid()), Some(metadata.gid()))
            .or_else(|_| fchown(&copy, None, Some(metadata.gid())));
        (copy.set_permissions(metadata.permissions()))
            .and_then(|()| copy.write_all(&content))
            .and_then(|()| copy.sync_all())
            .inspect_err(|_| _ = self.remove_copy())
    }
}

impl Drop for TokenCopy {
    fn drop(&mut self) {
        // The copy then stays for the next login.
        if let Err(error) = self.resolve_copy() {
            tracing::warn!("cannot check the SoftHSM token in {}: {error}", self.path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_concurrent_login_of_another_program_keeps_its_write() {
        for is_empty_at_start in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let token_path = directory.path().join(TOKEN_FILE_NAME);
            fs::write(&token_path, if is_empty_at_start { "" } else { "old" }).unwrap();
            let copy = TokenCopy::lock_and_copy(directory.path().into()).unwrap();
            let mut other_login = File::create(&token_path).unwrap();
            drop(copy);
            other_login.write_all(b"new").unwrap();
            assert_eq!(fs::read(&token_path).unwrap(), b"new");
            assert!(!directory.path().join(COPY_FILE_NAME).exists());
        }
    }

    #[test]
    fn no_link_is_followed_in_a_directory_that_others_can_write() {
        let links = [std::os::unix::fs::symlink::<PathBuf, PathBuf>, fs::hard_link];
        for (create_link, (link_name, other_name, other_content, own_content)) in
            links.into_iter().flat_map(|link| {
                [
                    (COPY_FILE_NAME, TOKEN_FILE_NAME, "", "secret"),
                    (TOKEN_FILE_NAME, COPY_FILE_NAME, "planted", ""),
                ]
                .map(|case| (link, case))
            })
        {
            let (directory, own_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
            fs::set_permissions(directory.path(), std::os::unix::fs::PermissionsExt::from_mode(0o770))
                .unwrap();
            let (own_path, other_path) =
                (own_directory.path().join("own"), directory.path().join(other_name));
            fs::write(&own_path, own_content).unwrap();
            fs::write(&other_path, other_content).unwrap();
            create_link(own_path.clone(), directory.path().join(link_name)).unwrap();
            let result = TokenCopy::lock_and_copy(directory.path().into()).map(drop);
            assert_eq!(
                [own_path, other_path].map(|path| fs::read_to_string(path).unwrap()),
                [own_content, other_content]
            );
            assert!(result.is_err());
        }
    }
}
