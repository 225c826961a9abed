"""Calls while nodes are down or silent."""

import contextlib
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from test_client import run_call, start_node  # noqa: F401

import meridel
from meridel import transport

# The handler outlasts each wait between two attempts, as a reload on SIGHUP can.
INTERRUPTED_CALL = """
import signal, sys, time
import meridel
from test_client import LEDGERS, VECTORS, Ledger

client = Ledger(VECTORS[LEDGERS[0]]).build_client([meridel.Node("B001ZZT0", sys.argv[1], bytes(32))], 3)
signal.signal(signal.SIGALRM, lambda *_: time.sleep(0.4))
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.55)
try:
    client.get_status()
except meridel.NoAnswerError as error:
    signal.setitimer(signal.ITIMER_REAL, 0)
    print(error.code)
"""


def test_a_call_times_out_although_a_signal_handler_outlasts_its_wait():
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        command = [sys.executable, "-c", INTERRUPTED_CALL, f"127.0.0.1:{closed_socket.getsockname()[1]}"]
        result = subprocess.run(
            command, cwd=Path(__file__).parent, capture_output=True, text=True, timeout=60
        )
    assert result.stdout.strip() == "timeout", result.stderr


@pytest.fixture
def silent_node():
    """Linux drops each SYN while the listener's backlog is full."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener, contextlib.ExitStack() as stack:
        with contextlib.suppress(TimeoutError):
            while True:
                stack.enter_context(socket.create_connection(listener.getsockname(), 0.5))
        yield meridel.Node("X001ZZT0", f"127.0.0.1:{listener.getsockname()[1]}", bytes(32))


def count_descriptors():
    return len(os.listdir("/proc/self/fd"))  # noqa: PTH208


def test_an_answered_call_closes_its_connects_to_silent_nodes(silent_node, start_node):  # noqa: F811
    nodes = [silent_node, start_node(lambda path: (200, "answer"))]
    initial_count = count_descriptors()
    for _ in range(4):
        assert run_call(lambda session: session.send_request("/"), nodes) == b'"answer"'
    # The calls have a timeout of 60 s.
    deadline = time.monotonic() + 20
    while count_descriptors() > initial_count and time.monotonic() < deadline:
        time.sleep(0.05)
    assert count_descriptors() <= initial_count


def test_a_connect_to_a_silent_node_ends_at_the_deadline(silent_node):
    session = transport.Session(silent_node, None, time.monotonic() + 0.3, None)
    with pytest.raises(meridel.NodeError, match="timed out"):
        session.send_request("/")
