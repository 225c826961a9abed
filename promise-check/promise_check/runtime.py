"""Logging, waiting and threads."""

import sys
import threading
import time
import traceback
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


START_TIME = time.monotonic()
# Multiplies the timeouts of waits and of HTTP requests. The short run raises it, so that only a hang reaches
# one.
TIMEOUT_FACTOR = 1
THREAD_ERRORS: list[str] = []


def record_thread_error(arguments: threading.ExceptHookArgs) -> None:
    THREAD_ERRORS.append(repr(arguments.exc_value))
    traceback.print_exception(arguments.exc_value)


def log_event(message: str) -> None:
    print(f"[{time.monotonic() - START_TIME:7.1f}] {message}", flush=True)


def scale_timeout(timeout_s: float) -> float:
    return timeout_s * TIMEOUT_FACTOR


def wait_until(predicate: Callable[[], Result], timeout_s: float, interval_s: float = 0.05) -> Result | None:
    """Returns the first truthy result of `predicate`, or None after `timeout_s`."""
    deadline = time.monotonic() + scale_timeout(timeout_s)
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(interval_s)
    return result


def join_threads(threads: list[threading.Thread]) -> None:
    """Waits for `threads`, and logs where each one is that takes over 10 s."""
    for thread in threads:
        thread.join(10)
        if thread.is_alive() and (frame := sys._current_frames().get(thread.ident or 0)):
            log_event(
                "waiting for "
                + " > ".join(f"{item.name}:{item.lineno}" for item in traceback.extract_stack(frame)[3:])
            )
        thread.join()
