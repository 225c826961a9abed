"""HTTP requests to one node: plain on loopback, and otherwise TLS with the node's pinned key."""

import contextlib
import datetime
import http.client
import ipaddress
import json
import os
import secrets
import selectors
import socket
import ssl
import tempfile
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from .codec import parse_json, report_malformed
from .errors import NodeError, UnreachableError
from .formats import Member
from .hedging import MIN_DOWNLOAD_BYTES, FrameProgress

T = TypeVar("T")

# The limits bound the time and the memory that a lying node can cost, and exceed every legal answer.
# The largest page has 256 KiB of entries and a full resolution, whose texts all need escapes.
MAX_RESPONSE_BYTES = 28 << 20
# A list of 12 MiB, whose aliases all need escapes.
MAX_MEMBER_RESPONSE_BYTES = 64 << 20
# That page has about 420,000 values, and 10,000 members with 16 aliases each have 400,000.
MAX_RESPONSE_VALUE_COUNT = 500_000
_MAX_REFUSAL_BYTES = 64 << 10
# A read returns only when it is complete, so this is the resolution of a download's progress.
_READ_BYTES = 4 << 10
_WRITE_BYTES = 16 << 10
_MAX_SOCKET_BACKLOG_BYTES = 64 << 10
# For TCP and TLS at one address of a name that has further ones.
ADDRESS_TIMEOUT_SECONDS = 1.0
_CANCELLATION_POLL_SECONDS = 0.05

# By `Node.address`. Each request has its own connection, so it starts at the address that worked last.
_working_addresses: dict[str, str] = {}

# OpenSSL crashes if a thread uses a context while another loads a key into it. Clients can share a context.
identity_lock = threading.RLock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=identity_lock.acquire,
        after_in_parent=identity_lock.release,
        after_in_child=identity_lock.release,
    )


@dataclass(frozen=True)
class Node:
    """The HTTP API of one bank's node."""

    bank: str
    address: str
    """`host:port`."""
    transport_key: bytes
    bearer_token: str | None = field(default=None, repr=False)
    """A credential for this node alone, instead of the access key."""
    force_tls: bool = False
    """Uses TLS on loopback too, as for a forwarded port."""
    ssl_context: ssl.SSLContext | None = None
    """For a node with an operator's certificate: this context verifies it instead of `transport_key`.

    Without `bearer_token`, the client loads its access key into the context, so share it only within a bank.
    """

    stream_address: str | None = None
    """`host:port` of the binary stream. Without it, `submit_batches` sends one batch at a time."""

    @classmethod
    def from_member(cls, member: Member) -> "Node":
        addresses = member.addresses
        return cls(member.bank, addresses.http, member.transport_key.key, stream_address=addresses.stream)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def load_identity(context: ssl.SSLContext, key: Ed25519PrivateKey) -> None:
    """Makes `context` present `key` in a self-signed certificate, of which only the key counts."""
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "meridel")])
    validity = datetime.datetime(2000, 1, 1), datetime.datetime(9999, 12, 31)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity).sign(key, None)
    # The ssl module reads keys only from files, so it is encrypted with a password kept in memory.
    password = secrets.token_hex().encode()
    pem, encryption = serialization.Encoding.PEM, serialization.BestAvailableEncryption(password)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "identity.pem")
        path.write_bytes(
            certificate.public_bytes(pem)
            + key.private_bytes(pem, serialization.PrivateFormat.PKCS8, encryption)
        )
        context.load_cert_chain(path, password=password)


def build_pinning_context(access_key: Ed25519PrivateKey | None) -> ssl.SSLContext:
    """The handshake proves that the server holds its certificate's key, which Session then compares."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if access_key is not None:
        load_identity(context, access_key)
    return context


def _check_pinned_key(connection: ssl.SSLSocket, node: Node) -> None:
    key = x509.load_der_x509_certificate(connection.getpeercert(binary_form=True) or b"").public_key()
    if not isinstance(key, Ed25519PublicKey) or key.public_bytes_raw() != node.transport_key:
        raise UnreachableError(
            "invalid_key", f"{node.address} does not have the transport key of {node.bank}"
        )


def _read_body(
    response: http.client.HTTPResponse,
    max_bytes: int = MAX_RESPONSE_BYTES,
    download: FrameProgress | None = None,
) -> bytes:
    """Stops just past the limit. `read(count)` would not, for a chunk with a negative size."""
    content, buffer = bytearray(), memoryview(bytearray(_READ_BYTES))
    while len(content) <= max_bytes and (count := response.readinto(buffer)):
        content += buffer[:count]
        if download:
            download.remaining_bytes -= count
    return bytes(content)


def _parse_refusal(status: int, body: bytes) -> NodeError:
    with report_malformed(f"the answer with HTTP status {status}"):
        error = json.loads(body[:_MAX_REFUSAL_BYTES])
        return NodeError(str(error["code"])[:40], repr(str(error["message"])[:300]))


class Session:
    """The requests of one call to one node. Another thread can cancel it.

    The sessions of a call share `verification_lock`. A session holds it from the arrival of a response until
    its next request or `end_verification`, since threads that verify at once only slow each other down.
    """

    def __init__(
        self, node: Node, pinning_context: ssl.SSLContext, deadline: float, verification_lock: threading.Lock
    ) -> None:
        self.node = node
        self.progress: FrameProgress | None = None
        """Set from the start of a large request to its response, and while a large response arrives."""
        self._pinning_context, self.deadline = pinning_context, deadline
        self._verification_lock, self._is_verifying = verification_lock, False
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self._is_cancelled = False

    def cancel(self) -> None:
        with self._lock, contextlib.suppress(OSError):
            self._is_cancelled = True
            if self._socket is not None:
                self._socket.shutdown(socket.SHUT_RDWR)

    def _begin_verification(self) -> None:
        self._is_verifying = self._verification_lock.acquire()
        if self._is_cancelled:
            raise NodeError("unavailable", "the call has ended")

    @property
    def is_verifying(self) -> bool:
        return self._is_verifying

    def end_verification(self) -> None:
        if self._is_verifying:
            self._is_verifying = False
            self._verification_lock.release()

    def open_connection(self, stack: contextlib.ExitStack) -> socket.socket:
        try:
            return self._connect(stack)
        except (OSError, ValueError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
            raise UnreachableError("unavailable", f"{self.node.address}: {error!r:.200}") from error

    def _connect(self, stack: contextlib.ExitStack) -> socket.socket:
        host, _, port = self.node.address.rpartition(":")
        host = host.strip("[]")
        records = socket.getaddrinfo(host, int(port), type=socket.SOCK_STREAM)
        working_address = _working_addresses.get(self.node.address)
        records.sort(key=lambda record: record[4][0] != working_address)
        for index, (family, *_, address) in enumerate(records, 1):
            is_last = index == len(records)
            timeout = self._get_remaining_time() if is_last else ADDRESS_TIMEOUT_SECONDS
            try:
                with contextlib.ExitStack() as attempt:
                    plain = attempt.enter_context(socket.socket(family, socket.SOCK_STREAM))
                    self._connect_socket(plain, address, timeout)
                    connection = self._start_transport(attempt, host, plain)
                    stack.push(attempt.pop_all())
            except (OSError, NodeError):
                if is_last or self._is_cancelled:
                    raise
            else:
                _working_addresses[self.node.address] = str(address[0])
                connection.settimeout(self._get_remaining_time())
                return connection
        raise UnreachableError("unavailable", f"{host} has no address")

    def _get_remaining_time(self) -> float:
        return max(self.deadline - time.monotonic(), 0.001)

    def _connect_socket(self, connection: socket.socket, address: tuple[Any, ...], timeout: float) -> None:
        """`cancel` cannot interrupt a blocking `connect`, which keeps its descriptor until the deadline."""
        deadline = time.monotonic() + timeout
        connection.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            connection.connect(address)
        with selectors.DefaultSelector() as selector:
            selector.register(connection, selectors.EVENT_WRITE)
            while not selector.select(min(_CANCELLATION_POLL_SECONDS, timeout)):
                if self._is_cancelled:
                    raise ConnectionAbortedError("the call has ended")
                if time.monotonic() >= deadline:
                    raise TimeoutError("timed out")
        if error_number := connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error_number, os.strerror(error_number))
        connection.settimeout(timeout)

    def _start_transport(
        self, stack: contextlib.ExitStack, host: str, connection: socket.socket
    ) -> socket.socket:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        with self._lock:
            if self._is_cancelled:
                raise ConnectionAbortedError("the call has ended")
            # A duplicate stays valid when TLS takes over the original.
            self._socket = connection.dup()
        stack.callback(self._release_socket)
        if self.node.ssl_context is not None:
            with identity_lock:
                encrypted = self.node.ssl_context.wrap_socket(
                    connection, server_hostname=host, do_handshake_on_connect=False
                )
            stack.enter_context(encrypted).do_handshake()
            return encrypted
        if is_loopback(host) and not self.node.force_tls:
            return connection
        encrypted = stack.enter_context(self._pinning_context.wrap_socket(connection))
        _check_pinned_key(encrypted, self.node)
        return encrypted

    def _release_socket(self) -> None:
        with self._lock:
            if self._socket is not None:
                self._socket.close()
            self._socket = None

    def _track_upload(self, connection: socket.socket, content: bytes) -> bytes | Iterator[bytes]:
        if len(content) < MIN_DOWNLOAD_BYTES:
            return content
        # Without this option, the request only seems faster than it is.
        with contextlib.suppress(AttributeError, OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _MAX_SOCKET_BACKLOG_BYTES)
        progress = self.progress = FrameProgress(True, time.monotonic(), len(content))

        def list_chunks() -> Iterator[bytes]:
            for offset in range(0, len(content), _WRITE_BYTES):
                yield content[offset : offset + _WRITE_BYTES]
                progress.remaining_bytes = max(len(content) - offset - _WRITE_BYTES, 0)

        return list_chunks()

    def send_request(self, path: str, body: str | None = None, max_bytes: int = MAX_RESPONSE_BYTES) -> bytes:
        """POSTs `body`, or GETs if it is None. It follows no redirect and uses no proxy."""
        self.end_verification()
        headers = {"Host": self.node.address, "Content-Type": "application/json", "Connection": "close"}
        if self.node.bearer_token is not None:
            headers["Authorization"] = f"Bearer {self.node.bearer_token.strip()}"
        try:
            with contextlib.ExitStack() as stack:
                connection = http.client.HTTPConnection("")
                connection.sock = self.open_connection(stack)
                stack.callback(setattr, self, "progress", None)
                if body is None:
                    connection.request("GET", path, headers=headers)
                else:
                    headers["Content-Length"] = str(len(content := body.encode()))
                    connection.request("POST", path, self._track_upload(connection.sock, content), headers)
                response = stack.enter_context(connection.getresponse())
                length = max_bytes if response.length is None else response.length
                is_large = length >= MIN_DOWNLOAD_BYTES
                self.progress = FrameProgress(False, time.monotonic(), length) if is_large else None
                content = _read_body(response, max_bytes, self.progress)
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise NodeError("unavailable", f"{self.node.address}: {error!r:.200}") from error
        if len(content) > max_bytes:
            raise NodeError("unavailable", f"the answer exceeds {max_bytes} bytes")
        if response.status != http.HTTPStatus.OK:
            raise _parse_refusal(response.status, content)
        self._begin_verification()
        return content

    def fetch_value(
        self, annotation: type[T], path: str, body: str | None = None, max_bytes: int = MAX_RESPONSE_BYTES
    ) -> T:
        """Returns the parsed, unverified answer to `send_request`."""
        content = self.send_request(path, body, max_bytes)
        return parse_json(annotation, content, max_value_count=MAX_RESPONSE_VALUE_COUNT)
