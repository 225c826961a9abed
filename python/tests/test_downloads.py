"""Large responses over slow links."""

import contextlib
import http.server
import threading
import time

import pytest
from test_client import run_call

import meridel

RESPONSE_BYTES = 1_600_000


class Link:
    """Carries what nodes send, in turns."""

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

        servers.append(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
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
