"""Runs one call against several nodes, until one of them gives a verified answer."""

import collections
import queue
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from .errors import MeridelError, NoAnswerError, NodeError
from .transport import Node, Session

T = TypeVar("T")
#: Returns the error that ends a call early, or None to go on.
Watcher = Callable[[], NoAnswerError | None]

HEDGE_DELAY_SECONDS = 0.5
RETRY_DELAY_SECONDS = 0.25
WATCH_INTERVAL_SECONDS = 2.0
_TRANSIENT_CODES = ("overloaded", "unavailable", "timeout")


class Call(Generic[T]):
    """Asks the next node after each failure, and also whenever the hedge delay passes without an answer.

    No node is asked while a response is being verified, because that time says nothing about the nodes.

    `attempt` runs in its own thread for each node, and must verify what it returns. The call ends early when
    `fault_bound` + 1 banks, or all of `nodes`, refuse with the same code.
    """

    def __init__(
        self,
        attempt: Callable[[Session], T],
        nodes: Sequence[Node],
        context: ssl.SSLContext,
        fault_bound: int,
        timeout: float,
    ) -> None:
        self._attempt, self._context, self._timeout = attempt, context, timeout
        self._deadline = time.monotonic() + timeout
        self._refusal_threshold = min(fault_bound + 1, len({node.bank for node in nodes}))
        # Each idle node, with the time from which it may be asked.
        self._idle = collections.deque((0.0, node) for node in nodes)
        self._active: set[Session] = set()
        self._results: queue.SimpleQueue[tuple[Session, tuple[T] | Exception] | NoAnswerError]
        self._results = queue.SimpleQueue()
        self._finished, self._verification_lock = threading.Event(), threading.Lock()
        self._failures: dict[str, MeridelError] = {}

    def _run_attempt(self, session: Session) -> None:
        result: tuple[T] | Exception
        try:
            result = (self._attempt(session),)
        except Exception as error:  # Whatever one node's answer causes, another node may still answer.
            result = error
        if isinstance(result, tuple):
            self._results.put((session, result))
            # The other responses stay unverified until `run` has cancelled their sessions.
            self._finished.wait()
            session.end_verification()
        else:
            session.end_verification()
            self._results.put((session, result))

    def _run_watcher(self, watcher: Watcher) -> None:
        while not self._finished.wait(min(WATCH_INTERVAL_SECONDS, self._timeout / 4)):
            if error := watcher():
                self._results.put(error)
                return

    def _start_attempt(self) -> None:
        session = Session(self._idle.popleft()[1], self._context, self._deadline, self._verification_lock)
        self._active.add(session)
        threading.Thread(target=self._run_attempt, args=(session,), daemon=True).start()

    def _build_error(self, code: str, cause: str) -> NoAnswerError:
        details = "".join(f"; {bank}: {error}" for bank, error in list(self._failures.items())[:3])
        return NoAnswerError(code, cause + details, self._failures)

    def _record_failure(self, session: Session, error: Exception) -> None:
        failure = error if isinstance(error, MeridelError) else MeridelError("malformed", repr(error))
        self._failures[session.node.bank] = failure
        self._active.remove(session)
        self._idle.append((time.monotonic() + RETRY_DELAY_SECONDS, session.node))
        codes = [other.code for other in self._failures.values() if isinstance(other, NodeError)]
        if failure.code not in _TRANSIENT_CODES and codes.count(failure.code) >= self._refusal_threshold:
            raise self._build_error(failure.code, f"the nodes refuse with {failure.code!r}")

    def run(self, watcher: Watcher | None = None) -> T:
        """Calls `watcher` periodically, in a thread of its own, while there is no answer."""
        if watcher:
            threading.Thread(target=self._run_watcher, args=(watcher,), daemon=True).start()
        hedge_time = 0.0
        try:
            while (now := time.monotonic()) < self._deadline:
                start_time = max(hedge_time, self._idle[0][0]) if self._idle else self._deadline
                if start_time <= now:
                    if not self._verification_lock.locked():
                        self._start_attempt()
                    hedge_time = now + HEDGE_DELAY_SECONDS
                    continue
                try:
                    item = self._results.get(timeout=min(start_time, self._deadline) - now)
                except queue.Empty:
                    continue
                if isinstance(item, NoAnswerError):
                    raise item
                session, result = item
                if isinstance(result, tuple):
                    return result[0]
                self._record_failure(session, result)
                hedge_time = 0.0
            raise self._build_error("timeout", f"no verified answer within {self._timeout} s")
        finally:
            for session in self._active:
                session.cancel()
            self._finished.set()
