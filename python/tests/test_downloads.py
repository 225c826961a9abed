"""Large requests and responses over slow links."""

import contextlib
import http.server
import json
import socket
import threading
import time
from pathlib import Path

import pytest
from test_client import build_call, run_call

import meridel
from meridel import failover, hedging

RESPONSE_BYTES = 1_600_000


class Link:
    """Carries bytes in turns."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second, self.byte_count, self._turn = bytes_per_second, 0, threading.Lock()

    def send_bytes(self, writer, length):
        while length:
            count = min(length, self.bytes_per_second // 50)
            with self._turn:
                time.sleep(count / self.bytes_per_second)
                self.byte_count += count
            writer.write(bytes(count))
            length -= count
            time.sleep(0.001)  # The lock is not fair.

    def receive_bytes(self, reader, length):
        while length and (count := len(reader.read1(min(length, self.bytes_per_second // 50)))):
            with self._turn:
                time.sleep(count / self.bytes_per_second)
                self.byte_count += count
            length -= count
            time.sleep(0.001)


@pytest.fixture
def start_node():
    servers = []

    def start_server(link, response_bytes=RESPONSE_BYTES):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(200)
                self.send_header("Content-Length", str(response_bytes))
                self.end_headers()
                with contextlib.suppress(OSError):
                    link.send_bytes(self.wfile, response_bytes)

            def do_POST(self):
                with contextlib.suppress(OSError):
                    link.receive_bytes(self.rfile, int(self.headers["Content-Length"]))
                    self.send_response(200)
                    self.send_header("Content-Length", "0")
                    self.end_headers()

        servers.append(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        servers[-1].socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        threading.Thread(target=servers[-1].serve_forever, args=(0.01,), daemon=True).start()
        return meridel.Node(f"B{len(servers):03}ZZT0", f"127.0.0.1:{servers[-1].server_port}", bytes(32))

    yield start_server
    for server in servers:
        server.shutdown()
        server.server_close()


def download_response(session):
    return len(session.send_request("/"))


def test_a_response_crosses_a_slow_link_about_once(start_node):
    # It takes longer than the longest hedge delay.
    link = Link(300_000)
    assert run_call(download_response, [start_node(link) for _ in range(7)]) == RESPONSE_BYTES
    assert link.byte_count < 2 * RESPONSE_BYTES


@pytest.mark.parametrize("bytes_per_second", [2_000, 24_000])
def test_a_node_that_trickles_a_response_does_not_hold_the_call(start_node, bytes_per_second):
    """The rates are below and above the least one. The response would take longer than the timeout."""
    nodes = [start_node(Link(bytes_per_second)), start_node(Link(10**9))]
    assert run_call(download_response, nodes) == RESPONSE_BYTES


def test_short_invalid_responses_do_not_end_every_correct_download(start_node):
    def verify_response(session):
        assert download_response(session) == RESPONSE_BYTES
        return True

    # The correct copy takes longer than the longest hedge delay, so the liar is asked during each.
    assert run_call(verify_response, [start_node(Link(200_000)), start_node(Link(200_000), 300_000)])


def upload_request(session):
    return session.send_request("/", "x" * RESPONSE_BYTES) == b""


def test_a_large_request_crosses_a_slow_link_about_once(start_node):
    link = Link(300_000)
    assert run_call(upload_request, [start_node(link) for _ in range(7)])
    assert link.byte_count < 3 * RESPONSE_BYTES


@pytest.mark.parametrize("bytes_per_second", [2_000, 70_000])
def test_a_node_that_reads_a_request_slowly_does_not_hold_the_call(start_node, bytes_per_second):
    link = Link(bytes_per_second)
    assert run_call(upload_request, [start_node(link), start_node(Link(10**9))])
    assert link.byte_count < RESPONSE_BYTES


@pytest.mark.parametrize("attempt", [download_response, upload_request])
def test_a_frame_that_outlasts_the_timeout_continues_in_the_next_call(start_node, attempt):
    nodes = [start_node(Link(500_000))]
    retention = failover.Retention(failover.RetainedDownloads(), "key")
    # Each call has less than half of the time that the frame takes.
    for _ in range(40):
        with contextlib.suppress(meridel.NoAnswerError):
            assert build_call(attempt, nodes, timeout=1.5).run(retention=retention)
            return
    pytest.fail("40 calls have timed out")


FRAME_CASES = json.loads((Path(__file__).parents[2] / "crates/client/tests/frame-progress.json").read_text())


@pytest.mark.parametrize("case", FRAME_CASES, ids=lambda case: case["name"])
def test_frames_are_compared_as_in_the_rust_client(case):
    def replay_samples(direction, samples):
        (start_ms, start_kb), *samples = samples
        progress = hedging.FrameProgress(direction == "upload", start_ms / 1000, 1000 * start_kb)
        for time_ms, remaining_kb in samples:
            progress.remaining_bytes = 1000 * remaining_kb
            progress.update_rate(time_ms / 1000)
        return None if progress.has_ended(time_ms / 1000) else progress

    first, second = replay_samples(*case["first"]), replay_samples(*case["second"])
    assert bool(first and first.is_progressing()) == case["first_is_progressing"]
    assert bool(first and first.supersedes(second)) == case["first_supersedes"]
