"""A payment key in an HSM, through PKCS#11. It needs the extra `meridel[hsm]`."""

import contextlib
import gc
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from . import ed25519
from .errors import InvalidDataError, require


@dataclass
class _Module:
    """What the keys of one library share. Finalizing it closes the sessions of all of them."""

    lock: threading.Lock = field(default_factory=threading.Lock)
    finalization_count: int = 0
    token_labels: set[str] = field(default_factory=set)


_modules: dict[Path, _Module] = {}


class HsmKey:
    """Logs in at the first signature, and again after a failure. A call blocks as long as the HSM does."""

    def __init__(
        self, module: Path, token_label: str, key_id: bytes, public_key: bytes, read_pin: Callable[[], str]
    ) -> None:
        self._module, self._token_label, self._key_id = module, token_label, key_id
        self._public_key, self._read_pin = public_key, read_pin
        self._shared, self._finalization_count = _modules.setdefault(module.resolve(), _Module()), 0
        self._shared.token_labels.add(token_label)
        self._session: Any = None
        self._has_lost_token = False
        self._refused_pin: str | None = None

    def sign(self, digest: bytes, /) -> bytes:
        """Returns a verified signature."""
        try:
            import pkcs11
        except ImportError as error:
            raise InvalidDataError(
                "invalid_key", "a key in an HSM needs `pip install meridel[hsm]`"
            ) from error
        with self._shared.lock:
            if self._has_lost_token:
                self._has_lost_token = False
                self._reinitialize_module(pkcs11)
            if self._finalization_count != self._shared.finalization_count:
                self._session, self._finalization_count = None, self._shared.finalization_count
            try:
                self._session = self._session or self._open_session(pkcs11)
                key = self._session.get_key(pkcs11.ObjectClass.PRIVATE_KEY, id=self._key_id)
                signature = bytes(key.sign(digest, mechanism=pkcs11.Mechanism.EDDSA))
            except pkcs11.PKCS11Error as error:
                self._close_session(pkcs11)
                self._has_lost_token = not isinstance(error, pkcs11.PinIncorrect)
                message = f"the HSM token {self._token_label!r} cannot sign: {error!r}"
                raise InvalidDataError("unavailable", message) from error
        is_valid = ed25519.verify_signature(self._public_key, digest, signature)
        require(
            is_valid, "invalid_signature", f"the HSM token {self._token_label!r} made an invalid signature"
        )
        return signature

    def _open_session(self, pkcs11: Any) -> Any:
        pin = self._read_pin()
        # A token locks itself after a few wrong PINs.
        if pin == self._refused_pin:
            raise pkcs11.PinIncorrect
        token = pkcs11.lib(str(self._module)).get_token(token_label=self._token_label)
        try:
            return token.open(user_pin=pin)
        except pkcs11.UserAlreadyLoggedIn:
            return token.open()
        except pkcs11.PinIncorrect:
            self._refused_pin = pin
            raise

    def _close_session(self, pkcs11: Any) -> None:
        session, self._session = self._session, None
        if session is not None:
            with contextlib.suppress(pkcs11.PKCS11Error):
                session.close()

    def _reinitialize_module(self, pkcs11: Any) -> None:
        """Some modules find a returned token only then. It would close the application's own sessions too."""
        # Modules need not count their sessions, and python-pkcs11 does not list them.
        sessions = (value for value in gc.get_objects() if issubclass(type(value), pkcs11.Session))
        if all(session.token.label in self._shared.token_labels for session in sessions):
            self._shared.finalization_count += 1
            with contextlib.suppress(pkcs11.PKCS11Error):
                pkcs11.lib(str(self._module)).reinitialize()
