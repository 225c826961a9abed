"""The verified member list in a state directory, which `meridel` and the gateway share with this package."""

import os
import secrets
from dataclasses import dataclass
from pathlib import Path

from .codec import decode, encode
from .errors import InvalidDataError
from .formats import MemberRecord
from .primitives import U64

_FILE_VERSION = b"\x01"


@dataclass(frozen=True)
class MemberList:
    epoch: U64
    members: tuple[MemberRecord, ...]


class MemberFile:
    def __init__(self, state_directory: Path, chain_id: bytes) -> None:
        self._path = state_directory / chain_id.hex() / "members.bin"
        self._content = b""

    def read_if_changed(self) -> MemberList | None:
        """The file only says where to connect, so an unreadable one counts as unchanged."""
        try:
            previous, self._content = self._content, self._path.read_bytes()
            if self._content != previous and self._content.startswith(_FILE_VERSION):
                return decode(MemberList, self._content[1:])
        except (OSError, InvalidDataError):
            pass
        return None

    def write_list(self, member_list: MemberList) -> None:
        content = _FILE_VERSION + encode(MemberList, member_list)
        if content == self._content:
            return
        for directory in (self._path.parent.parent, self._path.parent):
            directory.mkdir(0o700, parents=True, exist_ok=True)
        temporary_path = self._path.with_name(f".tmp{secrets.token_hex(8)}")
        try:
            with temporary_path.open("xb") as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(self._path)
        finally:
            temporary_path.unlink(missing_ok=True)
        self._content = content
