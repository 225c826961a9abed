//! Keeps a login from destroying a SoftHSM token.
//!
//! SoftHSM truncates and rewrites `token.object` at each login, so a full disk or a crash leaves that file empty.
//! A login therefore starts only once the file has a durable copy, which restores it if it stays empty afterwards.
//! python/src/meridel/softhsm.py uses the same lock and the same copy. See journal/bugs/full-disk-empties-softhsm-token.md.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt, fchown},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rustix::{
    fs::{Access, AtFlags, CWD, accessat},
    io::Errno,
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

/// Returns no bytes only if the file has stayed empty for `REWRITE_TIMEOUT`.
fn read_token(path: &Path) -> io::Result<Vec<u8>> {
    let deadline = Instant::now() + REWRITE_TIMEOUT;
    loop {
        match fs::read(path)? {
            content if content.is_empty() && Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
            content => return Ok(content),
        }
    }
}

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
        copy_file(&token.path.join(TOKEN_FILE_NAME), &token.path.join(COPY_FILE_NAME))?;
        token.directory.sync_all()?;
        Ok(token)
    }

    /// Needs no free space.
    fn resolve_copy(&self) -> io::Result<()> {
        let (token_path, copy_path) = (self.path.join(TOKEN_FILE_NAME), self.path.join(COPY_FILE_NAME));
        if !copy_path.try_exists()? {
            return Ok(());
        }
        let content = fs::read(&copy_path)?;
        // SoftHSM does not sync, and some file systems report a full disk only now.
        let is_intact = !read_token(&token_path)?.is_empty() && File::open(&token_path)?.sync_all().is_ok();
        if is_intact || content.is_empty() {
            return fs::remove_file(copy_path);
        }
        // In place, so that the write of a stalled login still reaches the token. Only a rename needs no space.
        let mut token_file = File::options().write(true).open(&token_path)?;
        match token_file.write_all(&content).and_then(|()| token_file.sync_all()) {
            Ok(()) => fs::remove_file(copy_path)?,
            Err(_) => fs::rename(copy_path, &token_path)?,
        }
        tracing::warn!("restored {}, which a login had left empty", token_path.display());
        self.directory.sync_all()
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

/// The copy has the owner and the mode of `source_path`, also if root makes it. A failure leaves no copy.
fn copy_file(source_path: &Path, copy_path: &Path) -> io::Result<()> {
    let (content, metadata) = (read_token(source_path)?, source_path.metadata()?);
    let mut copy = File::options().write(true).create_new(true).mode(0o600).open(copy_path)?;
    // A user who shares the token through its group can keep only the group.
    let _ = fchown(&copy, Some(metadata.uid()), Some(metadata.gid()))
        .or_else(|_| fchown(&copy, None, Some(metadata.gid())));
    (copy.set_permissions(metadata.permissions()))
        .and_then(|()| copy.write_all(&content))
        .and_then(|()| copy.sync_all())
        .inspect_err(|_| _ = fs::remove_file(copy_path))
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
}
