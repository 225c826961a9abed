"""What the calls of one client share, so that failover does not multiply an overload."""

import threading
import time
from dataclasses import dataclass

MIN_HEDGE_DELAY_SECONDS = 0.5
MAX_HEDGE_DELAY_SECONDS = 4.0
MIN_WINDOW_SIZE = 4
MIN_DOWNLOAD_BYTES = 64 << 10
RATE_INTERVAL_SECONDS = 0.5
# A slower download delays no hedge, and ends no other download.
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


class Download:
    """The progress of a large response. Its reader lowers `remaining_bytes`, and the call does the rest."""

    def __init__(self, remaining_bytes: int) -> None:
        self.remaining_bytes = remaining_bytes
        self._interval_start = time.monotonic(), remaining_bytes
        # In bytes per second, during the last complete interval.
        self._rate: float | None = None

    def update_rate(self, now: float) -> None:
        (start_time, start_bytes), remaining_bytes = self._interval_start, self.remaining_bytes
        if now >= start_time + RATE_INTERVAL_SECONDS:
            self._rate = (start_bytes - remaining_bytes) / (now - start_time)
            self._interval_start = now, remaining_bytes

    def is_progressing(self) -> bool:
        """A download has its first interval to show its rate."""
        return self._rate is None or self._rate >= _MIN_BYTES_PER_SECOND

    def supersedes(self, other: "Download") -> bool:
        """The download that is closest to its end is never superseded, so a pause loses no bytes.

        To supersede a correct node, a liar must keep sending at half its rate, and so use up its remainder.
        """
        if self._rate is None or other._rate is None:
            return False
        is_comparable = self._rate >= max(_MIN_BYTES_PER_SECOND, other._rate / 2)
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
