"""A PKCS#11 session, in this process or in a child process."""

import contextlib
import os
import subprocess
import sys
import threading
from multiprocessing.connection import Connection, Pipe
from typing import Any

from .softhsm import protect_token, recover_tokens


class LocalSession:
    def __init__(self, module: str, token_label: str, pin: str) -> None:
        import pkcs11

        recover_tokens()
        token = pkcs11.lib(module).get_token(token_label=token_label)
        try:
            with protect_token(token.serial.decode("latin-1")):
                self.handle: Any = token.open(user_pin=pin)
        except pkcs11.UserAlreadyLoggedIn:
            self.handle = token.open()

    def sign_digest(self, key_id: bytes, digest: bytes) -> bytes:
        import pkcs11

        key = self.handle.get_key(pkcs11.ObjectClass.PRIVATE_KEY, id=key_id)
        return bytes(key.sign(digest, mechanism=pkcs11.Mechanism.EDDSA))

    def close(self) -> None:
        import pkcs11

        with contextlib.suppress(pkcs11.PKCS11Error):
            self.handle.close()


class ChildSession:
    """A `LocalSession` in a child process, which initializes the module without closing any session here."""

    def __init__(self, module: str, token_label: str, pin: str) -> None:
        self._connection, child_end = Pipe()
        with child_end:
            source = f"import {__name__}; {__name__}.serve_session({child_end.fileno()})"
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", source],
                env={**os.environ, "PYTHONPATH": os.pathsep.join(map(str, sys.path))},
                stdin=subprocess.DEVNULL,
                pass_fds=[child_end.fileno()],
                start_new_session=True,
            )
        self._is_logged_in = False
        self._call_child(module, token_label, pin)
        self._is_logged_in = True

    def _call_child(self, *arguments: object) -> bytes:
        try:
            self._connection.send(arguments)
            result: bytes | Exception = self._connection.recv()
            if isinstance(result, Exception):
                raise result
        except BaseException:
            # After an interrupt, the next call would receive this one's result.
            self.close()
            raise
        return result

    def sign_digest(self, key_id: bytes, digest: bytes) -> bytes:
        return self._call_child(key_id, digest)

    def close(self) -> None:
        self._connection.close()
        if self._is_logged_in:
            self._process.kill()
            self._process.wait()
        else:
            # A kill during a login can destroy the token. The child exits after it, since its pipe is closed.
            threading.Thread(target=self._process.wait, daemon=True).start()


def serve_session(descriptor: int) -> None:
    """Runs the child of a `ChildSession`, until the parent exits or the HSM fails."""
    import pkcs11

    with Connection(descriptor) as connection, contextlib.suppress(EOFError, OSError):
        try:
            session = LocalSession(*connection.recv())
            connection.send(b"")
            while True:
                connection.send(session.sign_digest(*connection.recv()))
        except (pkcs11.PKCS11Error, OSError) as error:
            connection.send(error)
