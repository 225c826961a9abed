"""Keeps a login from destroying a SoftHSM token, with the same lock and copy as the `meridel` program.

SoftHSM truncates and rewrites `token.object` at each login, so a full disk or a crash leaves that file empty.
"""

import contextlib
import os
import stat
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO

_TOKEN_FILE_NAME = "token.object"
_COPY_FILE_NAME = "token.meridel-copy"
_DEFAULT_CONFIG_PATHS = "~/.config/softhsm2/softhsm2.conf", "/etc/softhsm/softhsm2.conf", "/etc/softhsm2.conf"
# Another program's login takes no lock of ours, and leaves the file empty for a moment.
_REWRITE_TIMEOUT_SECONDS = 2.0
_POLL_SECONDS = 0.002


def _open_file(directory: int, name: str, mode: str) -> IO[bytes]:
    """Whoever can write to the directory must not reach the files of this process's user through a link."""
    status = os.fstat(directory)
    is_private = status.st_uid == os.geteuid() and not status.st_mode & 0o022

    def open_descriptor(name: str, flags: int) -> int:
        flags |= os.O_NONBLOCK | (0 if is_private else os.O_NOFOLLOW)
        descriptor = os.open(name, flags, 0o600, dir_fd=directory)
        status = os.fstat(descriptor)
        if not stat.S_ISREG(status.st_mode) or (not is_private and status.st_nlink > 1):
            os.close(descriptor)
            raise OSError(f"{name} is a link, or no regular file")
        return descriptor

    return open(name, mode, opener=open_descriptor)


def _read_file(directory: int, name: str) -> bytes:
    with _open_file(directory, name, "rb") as file:
        return file.read()


def _read_token(directory: int) -> bytes:
    """Returns no bytes only if the file has stayed empty for `_REWRITE_TIMEOUT_SECONDS`."""
    deadline = time.monotonic() + _REWRITE_TIMEOUT_SECONDS
    while not (content := _read_file(directory, _TOKEN_FILE_NAME)) and time.monotonic() < deadline:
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


def _resolve_copy(directory: int) -> None:
    """Restores the token from the copy, or deletes the copy. It needs no free space."""
    try:
        content, is_intact = _read_file(directory, _COPY_FILE_NAME), False
    except FileNotFoundError:
        return
    if _read_token(directory):
        with _open_file(directory, _TOKEN_FILE_NAME, "rb") as file, contextlib.suppress(OSError):
            # SoftHSM does not sync, and some file systems report a full disk only now.
            os.fsync(file.fileno())
            is_intact = True
    if is_intact or not content:
        os.unlink(_COPY_FILE_NAME, dir_fd=directory)
        return
    try:
        # In place, so that the write of a stalled login still reaches the token.
        with _open_file(directory, _TOKEN_FILE_NAME, "r+b") as token_file:
            token_file.write(content)
            token_file.flush()
            os.fsync(token_file.fileno())
    except OSError:
        # Only a rename needs no space.
        os.replace(_COPY_FILE_NAME, _TOKEN_FILE_NAME, src_dir_fd=directory, dst_dir_fd=directory)
    else:
        os.unlink(_COPY_FILE_NAME, dir_fd=directory)
    os.fsync(directory)


def _create_copy(directory: int) -> None:
    """The copy has the owner and the mode of the token's file. A failure leaves no copy."""
    content = _read_token(directory)
    with _open_file(directory, _TOKEN_FILE_NAME, "rb") as token_file:
        status = os.fstat(token_file.fileno())
    copy = _open_file(directory, _COPY_FILE_NAME, "xb")
    try:
        with copy:
            # A user who shares the token through its group can keep only the group.
            for owner in ((-1, status.st_gid), (status.st_uid, -1)):
                with contextlib.suppress(OSError):
                    os.fchown(copy.fileno(), *owner)
            os.fchmod(copy.fileno(), stat.S_IMODE(status.st_mode))
            copy.write(content)
            copy.flush()
            os.fsync(copy.fileno())
    except BaseException:
        os.unlink(_COPY_FILE_NAME, dir_fd=directory)
        raise


def recover_tokens() -> None:
    """Repairs the tokens whose login a crash has interrupted. SoftHSM lists no token with an empty file."""
    for directory in _list_token_directories():
        # A lock that is held belongs to a login in progress.
        with contextlib.suppress(OSError):
            if (directory / _COPY_FILE_NAME).exists():
                with _lock_directory(directory, is_blocking=False) as descriptor:
                    _resolve_copy(descriptor)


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
        _resolve_copy(descriptor)
        _create_copy(descriptor)
        os.fsync(descriptor)
        try:
            yield
        finally:
            # After a failure, the copy stays for the next login.
            with contextlib.suppress(OSError):
                _resolve_copy(descriptor)
