"""Keeps a login from destroying a SoftHSM token, with the same lock and copy as the `meridel` program.

SoftHSM truncates and rewrites `token.object` at each login, so a full disk or a crash leaves that file empty.
"""

import contextlib
import os
import stat
import time
from collections.abc import Iterator
from pathlib import Path

_TOKEN_FILE_NAME = "token.object"
_COPY_FILE_NAME = "token.meridel-copy"
_DEFAULT_CONFIG_PATHS = "~/.config/softhsm2/softhsm2.conf", "/etc/softhsm/softhsm2.conf", "/etc/softhsm2.conf"
# Another program's login takes no lock of ours, and leaves the file empty for a moment.
_REWRITE_TIMEOUT_SECONDS = 2.0
_POLL_SECONDS = 0.002


def _read_token(path: Path) -> bytes:
    """Returns no bytes only if the file has stayed empty for `_REWRITE_TIMEOUT_SECONDS`."""
    deadline = time.monotonic() + _REWRITE_TIMEOUT_SECONDS
    while not (content := path.read_bytes()) and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)
    return content


def _list_token_directories() -> list[Path]:
    """Returns nothing on a host without SoftHSM."""
    stated_path = os.environ.get("SOFTHSM2_CONF")
    paths = [stated_path] if stated_path else map(os.path.expanduser, _DEFAULT_CONFIG_PATHS)
    for path in paths if os.name == "posix" else ():
        with contextlib.suppress(OSError):
            for line in reversed(os.fsdecode(Path(path).read_bytes()).splitlines()):
                name, _, value = line.partition("#")[0].partition("=")
                if name.strip() == "directories.tokendir":
                    return list(Path(value.strip()).iterdir())
            break
    return []


@contextlib.contextmanager
def _lock_directory(directory: Path, is_blocking: bool) -> Iterator[int]:
    import fcntl

    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))
        yield descriptor
    finally:
        # Closing alone leaves the lock with a fork that has inherited the descriptor.
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def _resolve_copy(directory: Path, descriptor: int) -> None:
    """Restores the token from the copy, or deletes the copy. It needs no free space."""
    token_path, copy_path = directory / _TOKEN_FILE_NAME, directory / _COPY_FILE_NAME
    if not copy_path.exists():
        return
    content, is_intact = copy_path.read_bytes(), False
    if _read_token(token_path):
        with token_path.open("rb") as file, contextlib.suppress(OSError):
            # SoftHSM does not sync, and some file systems report a full disk only now.
            os.fsync(file.fileno())
            is_intact = True
    if is_intact or not content:
        copy_path.unlink()
        return
    try:
        # In place, so that the write of a stalled login still reaches the token.
        with token_path.open("r+b") as token_file:
            token_file.write(content)
            token_file.flush()
            os.fsync(token_file.fileno())
    except OSError:
        # Only a rename needs no space.
        copy_path.replace(token_path)
    else:
        copy_path.unlink()
    os.fsync(descriptor)


def _create_copy(directory: Path) -> None:
    """The copy has the owner and the mode of the token's file. A failure leaves no copy."""
    content, status = _read_token(directory / _TOKEN_FILE_NAME), (directory / _TOKEN_FILE_NAME).stat()
    copy_path = directory / _COPY_FILE_NAME
    descriptor = os.open(copy_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        with os.fdopen(descriptor, "wb") as copy:
            # A user who shares the token through its group can keep only the group.
            for owner in ((-1, status.st_gid), (status.st_uid, -1)):
                with contextlib.suppress(OSError):
                    os.fchown(descriptor, *owner)
            os.fchmod(descriptor, stat.S_IMODE(status.st_mode))
            copy.write(content)
            copy.flush()
            os.fsync(descriptor)
    except BaseException:
        copy_path.unlink()
        raise


def recover_tokens() -> None:
    """Repairs the tokens whose login a crash has interrupted. SoftHSM lists no token with an empty file."""
    for directory in _list_token_directories():
        # A lock that is held belongs to a login in progress.
        with contextlib.suppress(OSError):
            if (directory / _COPY_FILE_NAME).exists():
                with _lock_directory(directory, is_blocking=False) as descriptor:
                    _resolve_copy(directory, descriptor)


@contextlib.contextmanager
def protect_token(serial_number: str) -> Iterator[None]:
    """Surrounds a login. Raises `OSError` before it if the token is SoftHSM's and cannot be copied."""
    directories = _list_token_directories() if len(serial_number) == 16 else []
    directory = next(
        (path for path in directories if path.name.replace("-", "").endswith(serial_number)), None
    )
    # A login cannot truncate a read-only token.
    if directory is None or not os.access(directory / _TOKEN_FILE_NAME, os.W_OK, effective_ids=True):
        yield
        return
    with _lock_directory(directory, is_blocking=True) as descriptor:
        _resolve_copy(directory, descriptor)
        _create_copy(directory)
        os.fsync(descriptor)
        try:
            yield
        finally:
            # After a failure, the copy stays for the next login.
            with contextlib.suppress(OSError):
                _resolve_copy(directory, descriptor)
