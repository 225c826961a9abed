"""A client's link to all nodes, as TCP proxies on loopback that share a rate in each direction."""

import contextlib
import math
import socket
import threading
import time

_CHUNK_BYTES = 8 << 10
_RECEIVE_BUFFER_BYTES = 64 << 10


class _Direction:
    def __init__(self) -> None:
        self.byte_count, self._idle_time, self._lock = 0, 0.0, threading.Lock()

    def wait_for_transfer(self, byte_count: int, bytes_per_second: int | None) -> None:
        with self._lock:
            now = time.monotonic()
            self.byte_count += byte_count
            self._idle_time = max(self._idle_time, now) + (
                byte_count / bytes_per_second if bytes_per_second else 0
            )
            delay = self._idle_time - now
        time.sleep(delay)


class Link:
    def __init__(self) -> None:
        #: None is no limit.
        self.bytes_per_second: int | None = None
        #: A connection ends after this many bytes in one direction.
        self.max_connection_bytes = math.inf
        self.uplink, self.downlink = _Direction(), _Direction()
        self._listeners: dict[int, socket.socket] = {}

    def add_proxy(self, port: int, target_port: int) -> None:
        listener = self._listeners[port] = socket.create_server(("127.0.0.1", port))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
        threading.Thread(target=self._accept_clients, args=(listener, target_port), daemon=True).start()

    def remove_proxy(self, port: int) -> None:
        with self._listeners.pop(port) as listener:
            listener.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        for port in list(self._listeners):
            self.remove_proxy(port)

    def _accept_clients(self, listener: socket.socket, target_port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                arguments = listener.accept()[0], target_port
                threading.Thread(target=self._serve_client, args=arguments, daemon=True).start()

    def _serve_client(self, client: socket.socket, target_port: int) -> None:
        with contextlib.suppress(OSError), client, socket.socket() as node:
            node.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
            node.connect(("127.0.0.1", target_port))
            for connection in (client, node):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            upload = threading.Thread(target=self._copy_bytes, args=(client, node, self.uplink), daemon=True)
            upload.start()
            self._copy_bytes(node, client, self.downlink)
            upload.join()

    def _copy_bytes(self, source: socket.socket, target: socket.socket, direction: _Direction) -> None:
        with contextlib.suppress(OSError):
            byte_count = 0
            while byte_count < self.max_connection_bytes and (chunk := source.recv(_CHUNK_BYTES)):
                byte_count += len(chunk)
                direction.wait_for_transfer(len(chunk), self.bytes_per_second)
                target.sendall(chunk)
        for connection in (source, target):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
