"""The verified epochs and members in a state directory, which `meridel` and the gateway share."""

import contextlib
import os
import secrets
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .codec import decode, encode
from .errors import InvalidDataError, require
from .formats import EpochLink, MemberRecord, Voter
from .membership import EpochChain, Membership
from .ownership import refuse_other_owner
from .primitives import U16, U64, Hash
from .rule_version import UTC_OFFSET_RULES_VERSION

_FILE_VERSION = b"\x01"
# A member list of this version starts with its chain id.
_MEMBERS_FILE_VERSION = b"\x02"
_LOCK_TIMEOUT_SECONDS = 1.0
# It is empty, and exists once a client has seen that the ledger has that version or a later one.
_RULES_FILE_NAME = f"rules-version-{UTC_OFFSET_RULES_VERSION}"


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


def _verify_checkpoint(content: bytes, chain_id: bytes) -> int:
    """Returns its epoch."""
    require(content.startswith(_FILE_VERSION), "malformed", f"expected version {_FILE_VERSION[0]}")
    checkpoint = decode(_Checkpoint, content[1:])
    membership = Membership(chain_id, checkpoint.epoch, checkpoint.fault_bound, checkpoint.voters)
    is_intact = (checkpoint.chain_id, checkpoint.membership_hash) == (chain_id, membership.compute_hash())
    require(is_intact, "malformed", "it is damaged, or of another chain")
    return checkpoint.epoch


def _read_link_page(directory: Path, epoch: int) -> tuple[EpochLink, ...]:
    with contextlib.suppress(FileNotFoundError, InvalidDataError):
        return decode(tuple[EpochLink, ...], (directory / f"epoch-links-{epoch:010}.bin").read_bytes()[1:])
    return ()


def _store_links(directory: Path, links: tuple[EpochLink, ...]) -> None:
    """Each page starts at the epoch where the one before it ends."""
    epoch = 0
    while epoch < len(links):
        path, stored_count = (
            directory / f"epoch-links-{epoch:010}.bin",
            len(_read_link_page(directory, epoch)),
        )
        if stored_count == 0:
            _replace_file(path, _FILE_VERSION + encode(tuple[EpochLink, ...], links[epoch:]))
            return
        epoch += stored_count


class MemberFile:
    def __init__(self, state_directory: Path, chain_id: bytes) -> None:
        self._path = state_directory / chain_id.hex() / "members.bin"
        self._header, self._content = _MEMBERS_FILE_VERSION + chain_id, b""
        self._chain_id, self._checkpoint = chain_id, (b"", 0)
        self._checkpoint_path = self._path.with_name("epoch-checkpoint.bin")
        refuse_other_owner(self._path.parent)

    def read_epoch(self) -> int:
        """Raises for a damaged checkpoint: without it, the voters of an older epoch are trusted again."""
        try:
            content = self._checkpoint_path.read_bytes()
            if content != (known := self._checkpoint)[0] or not content:
                known = self._checkpoint = content, _verify_checkpoint(content, self._chain_id)
        except FileNotFoundError:
            return 0
        except InvalidDataError as error:
            raise InvalidDataError(error.code, f"cannot load {self._checkpoint_path}: {error}") from None
        return known[1]

    def load_links(self, chain: EpochChain) -> None:
        """Verifies and adds the stored links. The nodes supply those that are missing or damaged."""
        with contextlib.suppress(OSError, InvalidDataError):
            while links := _read_link_page(self._path.parent, epoch := chain.get_newest().epoch):
                chain.add_links(links)
                if chain.get_newest().epoch == epoch:
                    return

    def write_epochs(self, chain: EpochChain) -> None:
        """Does nothing if the same or a later epoch is stored."""
        _create_directory(self._path.parent)
        with _lock_directory(self._path.parent):
            self._advance_checkpoint(chain, chain.get_newest().epoch)

    def _advance_checkpoint(self, chain: EpochChain, epoch: int) -> bool:
        """Returns False if a later epoch is stored. The caller holds the lock."""
        stored_epoch = self.read_epoch()
        if stored_epoch < epoch:
            _store_links(self._path.parent, chain.get_links(epoch))
            membership = chain.get_membership(epoch)
            checkpoint = _Checkpoint(
                self._chain_id, epoch, membership.fault_bound, membership.voters, membership.compute_hash()
            )
            _replace_file(self._checkpoint_path, _FILE_VERSION + encode(_Checkpoint, checkpoint))
        return stored_epoch <= epoch

    def has_utc_offset_rule(self) -> bool:
        return self._path.with_name(_RULES_FILE_NAME).exists()

    def record_utc_offset_rule(self) -> None:
        _create_directory(self._path.parent)
        _replace_file(self._path.with_name(_RULES_FILE_NAME), b"")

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
        with _lock_directory(directory):
            if self._advance_checkpoint(chain, member_list.epoch):
                _replace_file(self._path, content)
                self._content = content
