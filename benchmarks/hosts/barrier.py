"""Aligns the clocks of a run's hosts with the first one's, and lets each wait for all others."""

import socket
import struct
import threading
import time

CONNECT_TIMEOUT_S = 60.0
WAIT_TIMEOUT_S = 900.0
CLOCK_SAMPLE_COUNT = 12
READ_CLOCK, WAIT = b"c", b"w"
TIME = struct.Struct("!d")


def start_server(port: int, host_count: int) -> None:
    """Answers each request with this host's time: a `WAIT` with the time at which the last host sent one."""
    listener = socket.create_server(("", port), backlog=host_count)
    listener.settimeout(CONNECT_TIMEOUT_S)
    release_times: list[float] = []
    barrier = threading.Barrier(host_count, lambda: release_times.append(time.time()), WAIT_TIMEOUT_S)

    def serve_host(connection: socket.socket) -> None:
        with connection:
            while request := connection.recv(1):
                if request == WAIT:
                    barrier.wait()
                connection.sendall(TIME.pack(release_times[-1] if request == WAIT else time.time()))

    def accept_hosts() -> None:
        with listener:
            for _ in range(host_count):
                threading.Thread(target=serve_host, args=(listener.accept()[0],)).start()

    threading.Thread(target=accept_hosts).start()


class Barrier:
    def __init__(self, host: str, port: int) -> None:
        deadline = time.monotonic() + CONNECT_TIMEOUT_S
        while True:
            try:
                self.connection = socket.create_connection((host, port), WAIT_TIMEOUT_S)
                return
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def _request_time(self, request: bytes) -> float:
        self.connection.sendall(request)
        with self.connection.makefile("rb") as stream:
            return float(TIME.unpack(stream.read(TIME.size))[0])

    def measure_offset_s(self) -> float:
        """Returns the first host's clock minus this one's, from the shortest of several round trips."""
        samples = []
        for _ in range(CLOCK_SAMPLE_COUNT):
            sent_s, remote_s, received_s = time.time(), self._request_time(READ_CLOCK), time.time()
            samples.append((received_s - sent_s, remote_s - (sent_s + received_s) / 2))
        return min(samples)[1]

    def wait_for_hosts(self) -> float:
        """Returns the same time on every host, by the first one's clock."""
        return self._request_time(WAIT)
