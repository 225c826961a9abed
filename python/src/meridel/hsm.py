"""A payment key in an HSM, through PKCS#11. It needs the extra `meridel[hsm]`."""

import contextlib
import gc
import os
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from . import ed25519
from .errors import InvalidDataError, require
from .hsm_session import ChildSession, LocalSession


@dataclass(frozen=True)
class PinFile:
    pin: str = field(repr=False)
    modified_ns: int


@dataclass
class _Module:
    """What the keys of one library share. Finalizing it closes the sessions of all of them."""

    lock: threading.Lock = field(default_factory=threading.Lock)
    # The process that has initialized the library. A fork must not use the state that it inherits.
    process_id: int | None = None
    # By token label. Closing a session logs out of its token, so it outlasts the keys that use it.
    sessions: dict[str, LocalSession] = field(default_factory=dict)
    # With the token label. A token locks itself after a few wrong PINs.
    refused_logins: set[tuple[str, PinFile]] = field(default_factory=set)


_modules: dict[Path, _Module] = {}


def _replace_locks() -> None:
    """A fork lacks the thread that may hold a lock."""
    for module in _modules.values():
        module.lock = threading.Lock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_replace_locks)


class HsmKey:
    """Logs in at the first signature, and again after a failure. A call blocks as long as the HSM does."""

    def __init__(
        self,
        module: Path,
        token_label: str,
        key_id: bytes,
        public_key: bytes,
        read_pin: Callable[[], PinFile],
    ) -> None:
        self._module, self._token_label, self._key_id = module, token_label, key_id
        self._public_key, self._read_pin = public_key, read_pin
        self._shared = _modules.setdefault(module.resolve(), _Module())
        self._child_session: ChildSession | None = None
        self._has_lost_token = False
        self._process_id = os.getpid()

    def sign(self, digest: bytes, /) -> bytes:
        """Returns a verified signature."""
        try:
            import pkcs11
        except ImportError as error:
            raise InvalidDataError(
                "invalid_key", "a key in an HSM needs `pip install meridel[hsm]`"
            ) from error
        with self._shared.lock:
            try:
                signature = self._sign_digest(pkcs11, digest)
            except (pkcs11.PKCS11Error, EOFError, OSError) as error:
                message = f"the HSM token {self._token_label!r} cannot sign: {error!r}"
                raise InvalidDataError("unavailable", message) from error
            is_valid = ed25519.verify_signature(self._public_key, digest, signature)
            if not is_valid:
                self._close_session()
        require(
            is_valid, "invalid_signature", f"the HSM token {self._token_label!r} made an invalid signature"
        )
        return signature

    def _sign_digest(self, pkcs11: Any, digest: bytes) -> bytes:
        if self._process_id != os.getpid():
            # Closing the session would close it for the parent.
            self._process_id, self._child_session = os.getpid(), None
        self._shared.process_id = self._shared.process_id or self._process_id
        had_lost_token, is_fork = self._has_lost_token, self._shared.process_id != self._process_id
        needs_child = is_fork or (had_lost_token and not self._reinitialize_module(pkcs11))
        try:
            session = self._child_session or (
                None if needs_child else self._shared.sessions.get(self._token_label)
            )
            signature = (session or self._open_session(pkcs11, needs_child)).sign_digest(self._key_id, digest)
        except pkcs11.PinIncorrect:
            raise
        except (pkcs11.PKCS11Error, EOFError, OSError):
            self._close_session()
            if had_lost_token:
                raise
            self._has_lost_token = True
        else:
            self._has_lost_token = False
            return signature
        # The token may have left and returned since the last signature.
        return self._sign_digest(pkcs11, digest)

    def _open_session(self, pkcs11: Any, needs_child: bool) -> LocalSession | ChildSession:
        pin_file = self._read_pin()
        if (self._token_label, pin_file) in self._shared.refused_logins:
            raise pkcs11.PinIncorrect
        try:
            if needs_child:
                self._child_session = ChildSession(str(self._module), self._token_label, pin_file.pin)
                return self._child_session
            session = LocalSession(str(self._module), self._token_label, pin_file.pin)
        except (pkcs11.PinIncorrect, pkcs11.PinInvalid, pkcs11.PinLenRange) as error:
            self._shared.refused_logins.add((self._token_label, pin_file))
            raise pkcs11.PinIncorrect from error
        self._shared.sessions[self._token_label] = session
        return session

    def _close_session(self) -> None:
        child_session, self._child_session = self._child_session, None
        if child_session is not None:
            child_session.close()
        elif self._shared.process_id == self._process_id and self._token_label in self._shared.sessions:
            self._shared.sessions.pop(self._token_label).close()

    def _reinitialize_module(self, pkcs11: Any) -> bool:
        """Some modules find a returned token only then. Returns False if the application has a session."""
        # Modules need not count their sessions, and python-pkcs11 does not list them.
        handles = {id(value) for value in gc.get_objects() if issubclass(type(value), pkcs11.Session)}
        if handles - {id(session.handle) for session in self._shared.sessions.values()}:
            return False
        self._shared.sessions.clear()
        with contextlib.suppress(pkcs11.PKCS11Error):
            pkcs11.lib(str(self._module)).reinitialize()
        return True
