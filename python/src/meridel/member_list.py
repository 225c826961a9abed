"""The verified member list in a state directory, which `meridel` and the gateway share with this package."""

import contextlib
import os
import secrets
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .codec import decode, encode
from .errors import InvalidDataError
from .formats import EpochLink, MemberRecord, Voter
from .membership import EpochChain
from .ownership import refuse_other_owner
from .primitives import U16, U64, Hash

_FILE_VERSION = b"\x01"
# A member list of this version starts with its chain id.
_MEMBERS_FILE_VERSION = b"\x02"
_LOCK_TIMEOUT_SECONDS = 1.0


@dataclass(frozen=True)
class MemberList:
    epoch: U64
    members: tuple[MemberRecord, ...]


@dataclass(frozen=True)
class _Checkpoint:
    chain_id: Hash
    epoch: U64
    fault_bound: U16
    voters: tuple[Voter, ...]
    membership_hash: Hash


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    """Goes on without the lock if its holder is stopped, as the Rust client does."""
    if sys.platform == "win32":
        yield
        return
    import fcntl

    descriptor, deadline = os.open(directory, os.O_RDONLY), time.monotonic() + _LOCK_TIMEOUT_SECONDS
    try:
        while time.monotonic() < deadline:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            time.sleep(_LOCK_TIMEOUT_SECONDS / 200)
        yield
    finally:
        os.close(descriptor)


def _create_directory(path: Path) -> None:
    """Creates `path` and its parents, for their owner alone."""
    if path.is_dir():
        return
    if path.parent != path:
        _create_directory(path.parent)
    path.mkdir(0o700, exist_ok=True)


def _replace_file(path: Path, content: bytes) -> None:
    temporary_path = path.with_name(f".tmp{secrets.token_hex(8)}")
    try:
        with temporary_path.open("xb") as file:
            # The umask must not lock out other users of the directory. Some volumes refuse the change.
            if sys.platform != "win32":
                with contextlib.suppress(OSError):
                    os.fchmod(file.fileno(), 0o644)
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def _read_checkpoint_epoch(path: Path) -> int:
    """Raises for a damaged checkpoint, which must not be replaced by an older one."""
    try:
        return decode(_Checkpoint, path.read_bytes()[1:]).epoch
    except FileNotFoundError:
        return 0


def _store_links(directory: Path, links: tuple[EpochLink, ...]) -> None:
    """Each page starts at the epoch where the one before it ends."""
    epoch = 0
    while epoch < len(links):
        path, stored_count = directory / f"epoch-links-{epoch:010}.bin", 0
        with contextlib.suppress(FileNotFoundError, InvalidDataError):
            stored_count = len(decode(tuple[EpochLink, ...], path.read_bytes()[1:]))
        if stored_count == 0:
            _replace_file(path, _FILE_VERSION + encode(tuple[EpochLink, ...], links[epoch:]))
            return
        epoch += stored_count


class MemberFile:
    def __init__(self, state_directory: Path, chain_id: bytes) -> None:
        self._path = state_directory / chain_id.hex() / "members.bin"
        self._header, self._content = _MEMBERS_FILE_VERSION + chain_id, b""
        refuse_other_owner(self._path.parent)

    def read_if_changed(self) -> MemberList | None:
        """The file only says where to connect, so an unreadable or foreign one counts as unchanged."""
        try:
            previous, self._content = self._content, self._path.read_bytes()
            for header in (self._header, _FILE_VERSION):
                if self._content != previous and self._content.startswith(header):
                    return decode(MemberList, self._content[len(header) :])
        except (OSError, InvalidDataError):
            pass
        return None

    def write_list(self, member_list: MemberList, chain: EpochChain) -> None:
        """Stores the epochs first: the Rust client trusts a list's epoch only up to the checkpoint."""
        content, directory = self._header + encode(MemberList, member_list), self._path.parent
        if content == self._content:
            return
        _create_directory(directory)
        epoch, checkpoint_path = member_list.epoch, directory / "epoch-checkpoint.bin"
        with _lock_directory(directory):
            stored_epoch = _read_checkpoint_epoch(checkpoint_path)
            if stored_epoch > epoch:
                return
            if stored_epoch < epoch:
                _store_links(directory, chain.get_links(epoch))
                membership = chain.get_membership(epoch)
                checkpoint = _Checkpoint(
                    membership.chain_id,
                    epoch,
                    membership.fault_bound,
                    membership.voters,
                    membership.compute_hash(),
                )
                _replace_file(checkpoint_path, _FILE_VERSION + encode(_Checkpoint, checkpoint))
            _replace_file(self._path, content)
        self._content = content
