"""Runs one call against several nodes, until one of them gives a verified answer."""

import collections
import queue
import ssl
import threading
import time
from collections.abc import Callable, Hashable, Sequence
from typing import Any, Generic, NamedTuple, TypeVar

from .errors import BatchCancelledError, MeridelError, NoAnswerError, NodeError, UnreachableError
from .hedging import (
    MAX_HEDGE_DELAY_SECONDS,
    MIN_HEDGE_DELAY_SECONDS,
    RATE_INTERVAL_SECONDS,
    FailoverWindow,
    LatencyEstimate,
    Permit,
)
from .membership import Membership
from .transport import Node, Session

T = TypeVar("T")
#: Returns the error that ends a call early, or None to go on.
Watcher = Callable[[], NoAnswerError | None]

PERMIT_POLL_SECONDS = 0.05
RETRY_DELAY_SECONDS = 0.25
WATCH_INTERVAL_SECONDS = 2.0
#: Enough for the longest member list at 16 KiB/s.
MAX_DOWNLOAD_SECONDS = 1800.0
_MAX_RETAINED_COUNT = 4
_TRANSIENT_CODES = ("overloaded", "unavailable", "timeout")
# Only with this message does `unavailable` say that the node has not looked at the request.
_CATCHING_UP_MESSAGE = "the node is starting or catching up; another node can answer"


#: An attempt, and the result queue and the verification lock of its call.
_RetainedDownload = tuple[Session, queue.Queue[Any], "threading.Lock"]


class RetainedDownloads:
    """The attempts that have outlasted their calls."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._downloads: dict[Hashable, _RetainedDownload] = {}

    def add_download(self, key: Hashable, download: _RetainedDownload) -> None:
        with self._lock:
            if key in self._downloads or len(self._downloads) == _MAX_RETAINED_COUNT:
                self._downloads.pop(key if key in self._downloads else next(iter(self._downloads)))[
                    0
                ].cancel()
            self._downloads[key] = download

    def take_download(self, key: Hashable) -> _RetainedDownload | None:
        with self._lock:
            return self._downloads.pop(key, None)


class Retention(NamedTuple):
    downloads: RetainedDownloads
    #: Equal only for calls that accept the same answers at any time, which a read does not.
    key: Hashable


class Call(Generic[T]):
    """Asks the next node after each failure, and also whenever the hedge delay passes without an answer.

    The verification of a response says nothing about the nodes, so it extends the delay. A liar can prolong
    that without end, so the longest hedge delay still applies. The same holds for a large request or response
    that makes progress. Its copies would share the client's link, so the call ends those that are behind.

    `attempt` runs in its own thread for each node, and must verify what it returns. The call ends early when
    more than f voters, or all of `nodes`, refuse with the same code. With a `window`, going on after a delay
    or after `overloaded` needs a permit, and congestion ends a call that no node holds with `overloaded`.
    The code is `unavailable` instead if a node that has failed may have taken the request.
    """

    def __init__(
        self,
        attempt: Callable[[Session], T],
        nodes: Sequence[Node],
        context: ssl.SSLContext,
        membership: Membership,
        timeout: float,
        latency: LatencyEstimate,
        window: FailoverWindow | None = None,
    ) -> None:
        self._attempt, self._context, self._timeout = attempt, context, timeout
        self._deadline = time.monotonic() + timeout
        self._fault_bound, self._voters = membership.fault_bound, {voter.bank for voter in membership.voters}
        self._witness_count = membership.witness_count
        self._bank_count = len({node.bank for node in nodes})
        self._latency, self._window = latency, window
        self._permit: Permit | None = None
        self._attempt_time = 0.0
        # Each idle node, with the time from which it may be asked.
        self._idle = collections.deque((0.0, node) for node in nodes)
        self._first_node = next(iter(nodes), None)
        self._active: set[Session] = set()
        # The one attempt in which each bank may supersede others. A liar declares a new remainder in each.
        self._superseding_sessions: dict[str, Session] = {}
        # In CPython 3.11 and 3.12, `SimpleQueue.get` hangs if its timeout passes during an interruption.
        self._results = queue.Queue[tuple[Session, tuple[T] | Exception] | NoAnswerError]()
        self._finished, self._verification_lock = threading.Event(), threading.Lock()
        self._failures: dict[str, MeridelError] = {}
        self._has_ambiguous_failure = False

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
        self._attempt_time = time.monotonic()
        threading.Thread(target=self._run_attempt, args=(session,), daemon=True).start()

    def _build_error(self, code: str, cause: str) -> NoAnswerError:
        if code == "overloaded" and self._has_ambiguous_failure:
            code, cause = "unavailable", f"{cause}, and another node may have taken the batch"
        details = "".join(f"; {bank}: {error}" for bank, error in list(self._failures.items())[:3])
        return NoAnswerError(code, cause + details, self._failures)

    def _record_failure(self, session: Session, error: Exception) -> None:
        failure = error if isinstance(error, MeridelError) else MeridelError("malformed", repr(error))
        self._failures[session.node.bank] = failure
        self._active.remove(session)
        self._idle.append((time.monotonic() + RETRY_DELAY_SECONDS, session.node))
        is_refusal = isinstance(failure, NodeError) and (
            failure.code not in ("unavailable", "timeout") or _CATCHING_UP_MESSAGE in str(failure)
        )
        self._has_ambiguous_failure |= not is_refusal and not isinstance(failure, UnreachableError)
        banks = self._list_refusing_banks(failure.code)
        # A server with another transport key is not the voter, so it confirms nothing.
        voters = {
            bank for bank in banks & self._voters if not isinstance(self._failures[bank], UnreachableError)
        }
        required_count = self._witness_count if failure.code == "cancelled" else self._fault_bound + 1
        if len(voters) < required_count and len(banks) < self._bank_count:
            return
        if failure.code == "cancelled" and self._window and len(voters) >= required_count:
            message = "the debtor has cancelled this batch; this copy has not settled and never will"
            raise BatchCancelledError(failure.code, message, self._failures)
        if failure.code == "overloaded" and self._window:
            if self._permit:
                self._window.record_congestion(self._permit)
            if self._active:
                return
        elif failure.code in _TRANSIENT_CODES:
            return
        raise self._build_error(failure.code, f"the nodes refuse with {failure.code!r}")

    def _list_refusing_banks(self, code: str) -> set[str]:
        failures = self._failures.items()
        return {bank for bank, error in failures if isinstance(error, NodeError) and error.code == code}

    def _try_get_permit(self, is_hedge: bool) -> bool:
        """Returns True if the call may ask another node now."""
        needs_permit = is_hedge or self._list_refusing_banks("overloaded")
        if self._window is None or self._permit or not needs_permit:
            return True
        self._permit = self._window.request_permit()
        if not self._permit and not self._active and self._window.is_congested():
            raise self._build_error("overloaded", "the cluster is overloaded")
        return self._permit is not None

    def _return_to_first_node(self, now: float) -> bool:
        """Asks the first node again if no node holds the request, and returns True then.

        The window opens more slowly than that node drains the backlog of an outage.
        """
        entry = next((entry for entry in self._idle if entry[1] is self._first_node), None)
        if self._active or entry is None or now < entry[0]:
            return False
        self._idle.remove(entry)
        self._idle.appendleft(entry)
        self._start_attempt()
        return True

    def _limit_hedge_delay(self, delay: float) -> float:
        """If possible, it is short enough to ask f + 1 nodes within three quarters of the timeout."""
        limit = max(0.75 * self._timeout / max(self._fault_bound, 1), MIN_HEDGE_DELAY_SECONDS)
        return min(delay, limit)

    def _compare_frames(self, now: float) -> bool:
        """Cancels the superseded copies of large frames, and returns True if one makes progress."""
        frames = {session: frame for session in self._active if (frame := session.progress)}
        for frame in frames.values():
            frame.update_rate(now)
        frames = {session: frame for session, frame in frames.items() if not frame.has_ended(now)}
        for session in sorted(frames, key=lambda session: -frames[session].remaining_bytes):
            candidates = (
                other
                for other, frame in frames.items()
                if other is not session
                and frame.supersedes(frames[session])
                and self._superseding_sessions.get(other.node.bank, other) is other
            )
            if superseding := next(candidates, None):
                self._superseding_sessions[superseding.node.bank] = superseding
                del frames[session]
                session.cancel()
                self._active.remove(session)
                self._idle.append((now + RETRY_DELAY_SECONDS, session.node))
                self._has_ambiguous_failure = True
        return any(frame.is_progressing() for frame in frames.values())

    def _detach_download(self) -> Session | None:
        """Returns the attempt with a large frame that is closest to its end, if one makes progress."""
        remainders = {
            session: (frame.is_upload, frame.remaining_bytes)
            for session in self._active
            if (frame := session.progress)
            and frame.is_progressing()
            and not frame.has_ended(time.monotonic())
        }
        remainders |= {session: (False, 0) for session in self._active if session.is_verifying}
        if session := min(remainders, key=remainders.__getitem__, default=None):
            self._active.remove(session)
            session.deadline = time.monotonic() + MAX_DOWNLOAD_SECONDS
        return session

    def _resume_download(self, download: _RetainedDownload) -> None:
        session, self._results, self._verification_lock = download
        # The earlier attempt may have got the batch ordered.
        self._active, self._has_ambiguous_failure, self._attempt_time = {session}, True, time.monotonic()
        self._idle = collections.deque(entry for entry in self._idle if entry[1].bank != session.node.bank)

    def _record_answer(self) -> None:
        latency = time.monotonic() - self._attempt_time
        self._latency.record_latency(latency)
        if self._window:
            self._window.record_answer(self._permit, latency)

    def run(self, watcher: Watcher | None = None, retention: Retention | None = None) -> T:
        """Calls `watcher` periodically, in a thread of its own, while there is no answer.

        With `retention`, a large frame in transit at the timeout goes on for the next call with its key.
        """
        hedge_time, is_hedge = 0.0, False
        if retention and (download := retention.downloads.take_download(retention.key)):
            self._resume_download(download)
            hedge_time, is_hedge = time.monotonic() + MIN_HEDGE_DELAY_SECONDS, True
        if watcher:
            threading.Thread(target=self._run_watcher, args=(watcher,), daemon=True).start()
        try:
            while (now := time.monotonic()) < self._deadline:
                is_transferring = self._compare_frames(now)
                start_time = max(hedge_time, self._idle[0][0]) if self._idle else self._deadline
                if start_time <= now:
                    hedge_time = now + self._limit_hedge_delay(self._latency.compute_hedge_delay())
                    latest_time = self._attempt_time + self._limit_hedge_delay(MAX_HEDGE_DELAY_SECONDS)
                    is_busy = self._verification_lock.locked() or (is_transferring and is_hedge)
                    if is_busy and now < latest_time:
                        hedge_time = min(hedge_time, latest_time)
                        continue
                    if self._try_get_permit(is_hedge):
                        self._start_attempt()
                        is_hedge = True
                    elif self._return_to_first_node(now):
                        is_hedge = True
                    else:
                        hedge_time = now + PERMIT_POLL_SECONDS
                    continue
                check_time = now + RATE_INTERVAL_SECONDS / (4 if is_transferring else 1)
                try:
                    item = self._results.get(timeout=min(start_time, self._deadline, check_time) - now)
                except queue.Empty:
                    continue
                if isinstance(item, NoAnswerError):
                    raise item
                session, result = item
                if isinstance(result, tuple):
                    self._record_answer()
                    return result[0]
                # An attempt that the call's own timeout has ended says nothing about its node.
                if session in self._active and time.monotonic() < self._deadline:
                    self._record_failure(session, result)
                    hedge_time, is_hedge = 0.0, False
            if retention and (retained := self._detach_download()):
                retention.downloads.add_download(
                    retention.key, (retained, self._results, self._verification_lock)
                )
            raise self._build_error("timeout", f"no verified answer within {self._timeout} s")
        finally:
            for session in self._active:
                session.cancel()
            if self._window and self._permit:
                self._window.release_permit()
            self._finished.set()
