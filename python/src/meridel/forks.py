"""Resets objects in a forked process, which lacks the threads that held their locks."""

import os
import weakref
from typing import Protocol


class _Resettable(Protocol):
    def _reset_thread_state(self) -> None: ...


_objects: weakref.WeakSet[_Resettable] = weakref.WeakSet()


def register_fork_reset(target: _Resettable) -> None:
    _objects.add(target)


def _reset_objects() -> None:
    for target in _objects:
        target._reset_thread_state()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_reset_objects)
