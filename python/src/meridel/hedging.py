"""What the calls of one client share, so that failover does not multiply an overload."""

import threading
import time
from dataclasses import dataclass

MIN_HEDGE_DELAY_SECONDS = 0.5
MAX_HEDGE_DELAY_SECONDS = 4.0
MIN_WINDOW_SIZE = 4
MIN_DOWNLOAD_BYTES = 64 << 10
RATE_INTERVAL_SECONDS = 0.5
# A socket takes a request in steps of 64 KiB.
_UPLOAD_RATE_INTERVAL_SECONDS = 1.0
# An upload lasts as long again after its last byte is written, up to this time: the link still carries it,
# and the node may need the same link to pass it on.
_MAX_UPLOAD_EXTENSION_SECONDS = 4.0
# A slower frame delays no hedge, and ends no other copy.
_MIN_BYTES_PER_SECOND = 16 << 10
_INITIAL_LATENCY_SECONDS_PER_VOTER = 0.001
_SMOOTHING_FACTOR = 1 / 8


class LatencyEstimate:
    """The observed latency of one kind of call."""

    def __init__(self, voter_count: int) -> None:
        self._lock = threading.Lock()
        self._mean, self._deviation = voter_count * _INITIAL_LATENCY_SECONDS_PER_VOTER, 0.0

    def record_latency(self, seconds: float) -> None:
        with self._lock:
            self._deviation += _SMOOTHING_FACTOR * (abs(seconds - self._mean) - self._deviation)
            self._mean += _SMOOTHING_FACTOR * (seconds - self._mean)

    def compute_hedge_delay(self) -> float:
        with self._lock:
            delay = 2 * (self._mean + self._deviation)
        return min(max(delay, MIN_HEDGE_DELAY_SECONDS), MAX_HEDGE_DELAY_SECONDS)


class FrameProgress:
    """Of a large request or response. Its thread lowers `remaining_bytes`, and the call does the rest."""

    def __init__(self, is_upload: bool, now: float, remaining_bytes: int) -> None:
        self.is_upload, self.remaining_bytes = is_upload, remaining_bytes
        self._start = self._interval_start = now, remaining_bytes
        # In bytes per second, during the last complete interval and up to its end.
        self._rates: tuple[float, float] | None = None
        self._end_time: float | None = None

    def update_rate(self, now: float) -> None:
        remaining_bytes = self.remaining_bytes

        def compute_rate(start_time: float, start_bytes: int) -> float:
            return (start_bytes - remaining_bytes) / (now - start_time)

        interval = _UPLOAD_RATE_INTERVAL_SECONDS if self.is_upload else RATE_INTERVAL_SECONDS
        if remaining_bytes == 0 and self.is_upload:
            self._end_time = self._end_time or now + min(now - self._start[0], _MAX_UPLOAD_EXTENSION_SECONDS)
        elif now >= self._interval_start[0] + interval:
            self._rates = compute_rate(*self._interval_start), compute_rate(*self._start)
            self._interval_start = now, remaining_bytes

    def has_ended(self, now: float) -> bool:
        return self._end_time is not None and now >= self._end_time

    def is_progressing(self) -> bool:
        """A frame has its first interval to show its rate."""
        return self._rates is None or self._rates[0] >= _MIN_BYTES_PER_SECOND

    def supersedes(self, other: "FrameProgress") -> bool:
        """The copy that is closest to its end is never superseded, so a pause loses no bytes.

        To supersede a correct node, a liar must have kept half its rate from the start, and so uses up its
        remainder.
        """
        if self._rates is None or other._rates is None or self.is_upload != other.is_upload:
            return False
        is_comparable = min(self._rates) >= max(_MIN_BYTES_PER_SECOND, other._rates[0] / 2)
        return is_comparable and self.remaining_bytes < other.remaining_bytes


@dataclass(frozen=True)
class Permit:
    start_time: float


class FailoverWindow:
    """Bounds the batches that go to further nodes because a node delays them or says that it is overloaded.

    It grows while the other nodes answer within `interval`, and shrinks if they are slow or refuse too.
    """

    def __init__(self, interval: float) -> None:
        self._interval, self._lock = interval, threading.Lock()
        self._size, self._used_count = MIN_WINDOW_SIZE, 0
        # False from a sign of congestion until the next good answer.
        self._is_growing = True
        self._activity_time = self._congestion_time = self._direct_answer_time = float("-inf")

    def _is_congested(self, now: float) -> bool:
        is_full = self._used_count >= self._size
        self._is_growing &= not is_full or now < self._activity_time + self._interval
        is_stuck = is_full and not self._is_growing
        return is_stuck or now < self._congestion_time + self._interval

    def is_congested(self) -> bool:
        with self._lock:
            return self._is_congested(time.monotonic())

    def request_permit(self) -> Permit | None:
        with self._lock:
            now = time.monotonic()
            if self._used_count == 0 and now >= self._activity_time + self._interval:
                self._size = MIN_WINDOW_SIZE
            if self._is_congested(now) or self._used_count >= self._size:
                return None
            self._used_count, self._activity_time = self._used_count + 1, now
            return Permit(now)

    def release_permit(self) -> None:
        with self._lock:
            self._used_count, self._activity_time = self._used_count - 1, time.monotonic()

    def record_answer(self, permit: Permit | None, latency: float) -> None:
        """`latency` is the time since the call last asked a node."""
        if permit is None:
            self._direct_answer_time = time.monotonic()
        # A slow answer is still better than none from the first node.
        elif latency > self._interval and self._direct_answer_time > permit.start_time:
            self.record_congestion(permit)
        else:
            with self._lock:
                self._is_growing = True
                self._size += 2 * self._used_count >= self._size

    def record_congestion(self, permit: Permit) -> None:
        """The calls that were in flight together halve the window once."""
        with self._lock:
            self._is_growing = False
            if self._congestion_time < permit.start_time:
                self._size, self._congestion_time = max(self._size // 2, MIN_WINDOW_SIZE), time.monotonic()
