"""Keeps root from obeying paths that another user controls, by the rule of the `meridel` command."""

import os
import sys
from pathlib import Path

from .errors import require

# The kernel's limit for one path.
_MAX_LINK_COUNT = 40


def refuse_other_owner(path: str | os.PathLike[str]) -> None:
    """Raises if this process is root's, and another user owns a link in `path` or its last part that exists.

    The directory of a link or a file counts too. A library cannot become that user, as the command does.
    """
    if sys.platform == "win32" or os.geteuid() != 0:
        return
    resolved, remaining, link_count = Path(), list(Path(path).absolute().parts), 0
    while remaining and link_count <= _MAX_LINK_COUNT:
        name = remaining.pop(0)
        resolved = resolved.parent if name == ".." else resolved / name
        if resolved.is_symlink():
            _require_root_owner(resolved)
            remaining[:0] = resolved.readlink().parts
            resolved, link_count = resolved.parent, link_count + 1
    _require_root_owner(next(part for part in (resolved, *resolved.parents) if part.exists()))


def _require_root_owner(path: Path) -> None:
    is_directory = path.is_dir() and not path.is_symlink()
    uid = (0 if is_directory else path.parent.stat().st_uid) or path.lstat().st_uid
    require(uid == 0, "unauthorized", f"user {uid} controls {path}, so root refuses it; run as that user")
