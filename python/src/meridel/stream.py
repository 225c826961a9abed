"""Submissions over one node's binary stream. docs/formats.md has its frames. Nothing here is verified."""

import contextlib
import selectors
import ssl
import struct
from collections.abc import Iterator
from dataclasses import dataclass, replace

from .codec import encode
from .errors import NodeError
from .formats import Certificate
from .primitives import add_length
from .transport import MAX_RESPONSE_BYTES, Session

_PREAMBLE = b"MERIDEL\x01"
_READ_BYTES = 256 << 10
# The length, the tag of `request`, the id, and the tags of `submit` and `batch`.
_SUBMISSION_HEADER = struct.Struct("<IBQBB")
_AUTHENTICATE_TAG = b"\1"
_RESPONSE_TAG, _CERTIFICATE_TAG, _RECEIPT_TAG = range(3)
_LENGTH_BYTES = 4
_ID_END = 9
# The tags of `error` and of its code.
_OVERLOADED_RESPONSE = bytes([0, 23])
_WOULD_BLOCK = BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError


@dataclass
class CertificateFrame:
    """The receipts of one block share it, so that it is verified once."""

    data: bytes
    verified: Certificate | None = None


@dataclass(frozen=True)
class ReceiptFrame:
    certificate: CertificateFrame
    #: The encoding of the position, the entry and the path.
    data: bytes


@dataclass(frozen=True)
class RefusalFrame:
    #: Only this refusal says that the node has not taken the batch.
    is_overloaded: bool


class Stream:
    """It never blocks after its start. Each failure raises NodeError, after which it must be closed."""

    def __init__(self, session: Session) -> None:
        self._unsent, self._received = bytearray(_PREAMBLE), bytearray()
        self._has_preamble, self._next_id = False, 0
        self._certificate: CertificateFrame | None = None
        if token := session.node.bearer_token:
            self._unsent += add_length(_AUTHENTICATE_TAG + encode(str, token.strip()))
        # An operator's certificate applies only to HTTP.
        force_tls = session.node.force_tls or session.node.ssl_context is not None
        address = session.node.stream_address or ""
        session.node = replace(session.node, address=address, ssl_context=None, force_tls=force_tls)
        with contextlib.ExitStack() as stack:
            self._socket = session.open_connection(stack)
            self._socket.setblocking(False)
            self._selector = stack.enter_context(selectors.DefaultSelector())
            self._selector.register(self._socket, selectors.EVENT_READ)
            self.close = stack.pop_all().close

    def queue_batch(self, encoded: bytes) -> int:
        """Returns the id of the request. `encoded` is the binary form of a SignedBatch."""
        self._next_id += 1
        length = _SUBMISSION_HEADER.size - _LENGTH_BYTES + len(encoded)
        self._unsent += _SUBMISSION_HEADER.pack(length, 0, self._next_id, 0, 0) + encoded
        return self._next_id

    def exchange_frames(self, timeout: float) -> Iterator[tuple[int, ReceiptFrame | RefusalFrame]]:
        """Sends what is queued, and yields each answer that arrives, with its id."""
        try:
            self._send_bytes()
            if not self._receive_bytes() and timeout > 0:
                events = selectors.EVENT_READ | (selectors.EVENT_WRITE if self._unsent else 0)
                self._selector.modify(self._socket, events)
                self._selector.select(timeout)
                self._receive_bytes()
        except OSError as error:
            raise NodeError("unavailable", repr(error)) from error
        for frame in self._take_frames():
            tag, request_id = frame[0], int.from_bytes(frame[1:_ID_END], "little")
            if tag == _CERTIFICATE_TAG:
                self._certificate = CertificateFrame(frame[1:])
            elif tag == _RECEIPT_TAG and self._certificate:
                yield request_id, ReceiptFrame(self._certificate, frame[_ID_END:])
            elif tag == _RESPONSE_TAG:
                yield request_id, RefusalFrame(frame.startswith(_OVERLOADED_RESPONSE, _ID_END))
            else:
                raise NodeError("unavailable", f"the node has ended the stream with a frame of tag {tag}")

    def _send_bytes(self) -> None:
        with contextlib.suppress(*_WOULD_BLOCK):
            while self._unsent:
                del self._unsent[: self._socket.send(self._unsent)]

    def _receive_bytes(self) -> bool:
        """Returns whether any have arrived. TLS returns one record for each call."""
        start = len(self._received)
        with contextlib.suppress(*_WOULD_BLOCK):
            while len(self._received) < start + _READ_BYTES:
                if not (data := self._socket.recv(_READ_BYTES)):
                    raise ConnectionResetError("the node has closed the stream")
                self._received += data
        return len(self._received) > start

    def _take_frames(self) -> list[bytes]:
        buffer, offset, frames = self._received, 0, []
        if not self._has_preamble:
            if not _PREAMBLE.startswith(buffer[: len(_PREAMBLE)]):
                raise NodeError("unavailable", "the node speaks another version of the stream")
            if len(buffer) < len(_PREAMBLE):
                return []
            self._has_preamble, offset = True, len(_PREAMBLE)
        while (start := offset + _LENGTH_BYTES) <= len(buffer):
            length = int.from_bytes(buffer[offset:start], "little")
            if not 0 < length <= MAX_RESPONSE_BYTES:
                raise NodeError("unavailable", f"the node has sent a frame of {length} bytes")
            if start + length > len(buffer):
                break
            offset = start + length
            frames.append(bytes(buffer[start:offset]))
        del buffer[:offset]
        return frames
