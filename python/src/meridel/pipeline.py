"""Keeps many batches in flight on one stream.

The stream yields only a verified receipt. A batch that it refuses, delays or answers wrongly goes through
`submit_batch`, which alone knows failover, halts, conflicts and cancellations. If that call then has a
receipt, the stream was at fault, and its window shrinks or the next node takes over.
"""

import collections
import itertools
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from .codec import encode
from .errors import MeridelError, NoAnswerError, NodeError, UnknownResultError
from .failover import RETRY_DELAY_SECONDS
from .formats import SignedBatch
from .stream import ReceiptFrame, RefusalFrame, Stream

T = TypeVar("T", covariant=True)

DEFAULT_MAX_IN_FLIGHT = 1024
_MAX_BYTES_IN_FLIGHT = 4 << 20
_MIN_WINDOW = 16
# A write for each batch would put few into each block, and a certificate costs as much as ten batches.
_BURST_COUNT = 256
_BURST_SECONDS = 0.05
# The time for which a stream may still lack a receipt that another connection has delivered.
_GRACE_SECONDS = 0.25
_RECONNECT_SECONDS = 1.0
# Bound what a lying node can make the client store. The first copy of a retry can have more conditions.
_MAX_EXTRA_RECEIPT_BYTES = 256 << 10
_MAX_CERTIFICATE_BYTES = 272 << 10
# These concern the cluster, so the other batches in flight would each wait as long for the same error.
_OUTAGE_CODES = ("halted", "timeout", "unavailable", "overloaded")


class Submitter(Protocol[T]):
    @property
    def timeout(self) -> float: ...

    def submit_batch(self, signed: SignedBatch) -> T: ...


@dataclass
class _Slot:
    signed: SignedBatch
    encoded: bytes
    is_sent: bool = False
    is_answered: bool = False
    frame: ReceiptFrame | None = None
    outage: NoAnswerError | None = None
    #: The copies that were sent, on any stream or alone, and not refused as `overloaded`.
    open_copy_count: int = 0

    def correct_error(self, error: NoAnswerError) -> NoAnswerError:
        """`overloaded` states that no node has taken the batch, so it must hold for every copy."""
        if error.code != "overloaded" or not self.open_copy_count:
            return error
        message = f"{error}, and a node may have taken an earlier copy"
        return UnknownResultError("unavailable", message, error.failures)


class Pipeline(Generic[T]):
    """`open_stream` connects to the node with that offset in the failover order.

    `verify_frame` returns None for a receipt that it cannot judge, and raises for a false one.
    """

    def __init__(
        self,
        client: Submitter[T],
        open_stream: Callable[[int], Stream],
        verify_frame: Callable[[SignedBatch, bytes, ReceiptFrame], T | None],
        compute_hedge_delay: Callable[[], float],
        max_in_flight: int,
    ) -> None:
        self._client, self._open_stream, self._verify_frame = client, open_stream, verify_frame
        self._compute_hedge_delay = compute_hedge_delay
        self._max_in_flight = self._window = max_in_flight
        # In the order of the input, which is also that of the results.
        self._slots, self._byte_count = collections.deque[_Slot](), 0
        self._unsent = collections.deque[_Slot]()
        self._requests: dict[int, _Slot] = {}
        self._stream: Stream | None = None
        self._node_offset, self._connect_time = 0, 0.0
        self._has_input = True
        self._input_error: Exception | None = None

    def run(self, batches: Iterable[SignedBatch]) -> Generator[T | NoAnswerError, None, None]:
        iterator = iter(batches)
        try:
            while True:
                self._take_input(iterator)
                if not self._slots:
                    break
                result = self._wait_for_result(self._slots[0])
                slot = self._slots.popleft()
                self._byte_count -= len(slot.encoded)
                yield slot.correct_error(result) if isinstance(result, NoAnswerError) else result
        finally:
            self._close_stream()
        if self._input_error:
            raise self._input_error

    def _has_room(self, count: int) -> bool:
        has_count = len(self._slots) + count <= self._max_in_flight
        return self._has_input and has_count and self._byte_count < _MAX_BYTES_IN_FLIGHT

    def _take_input(self, iterator: Iterator[SignedBatch]) -> None:
        """Takes bursts until the window is full, or the first batch has its answer."""
        count = min(_BURST_COUNT, (self._max_in_flight + 3) // 4)
        while self._has_room(count) and not (self._slots and self._slots[0].is_answered):
            end_time = time.monotonic() + _BURST_SECONDS
            try:
                for _ in range(count):
                    signed = next(iterator)
                    slot = _Slot(signed, encode(SignedBatch, signed))
                    self._slots.append(slot)
                    self._unsent.append(slot)
                    self._byte_count += len(slot.encoded)
                    if time.monotonic() > end_time or not self._has_room(1):
                        break
            except StopIteration:
                self._has_input = False
            except Exception as error:  # The batches in flight still get their results.
                self._has_input, self._input_error = False, error
            self._exchange_frames(0)

    def _close_stream(self) -> None:
        if self._stream:
            self._stream.close()
        self._stream = None
        self._requests.clear()

    def _repeat_requests(self, should_repeat: Callable[[_Slot], bool]) -> None:
        for slot in filter(should_repeat, self._slots):
            slot.is_sent, slot.is_answered, slot.frame = False, False, None
        self._unsent = collections.deque(slot for slot in self._slots if not slot.is_sent and not slot.outage)

    def _switch_node(self) -> None:
        self._close_stream()
        self._node_offset, self._window = self._node_offset + 1, self._max_in_flight
        self._repeat_requests(lambda slot: slot.frame is None)

    def _exchange_frames(self, timeout: float) -> None:
        try:
            if self._stream is None:
                if time.monotonic() < self._connect_time:
                    return
                self._stream = self._open_stream(self._node_offset)
            while self._unsent and len(self._requests) < self._window:
                slot = self._unsent.popleft()
                self._requests[self._stream.queue_batch(slot.encoded)], slot.is_sent = slot, True
                slot.open_copy_count += 1
            for request_id, frame in self._stream.exchange_frames(timeout):
                if request_id not in self._requests:
                    raise NodeError("malformed", f"the node has answered the unknown request {request_id}")
                slot = self._requests.pop(request_id)
                if isinstance(frame, RefusalFrame):
                    slot.is_answered, slot.frame = True, None
                    slot.open_copy_count -= frame.is_overloaded
                    continue
                max_length = 2 * len(slot.encoded) + _MAX_EXTRA_RECEIPT_BYTES
                if len(frame.data) > max_length or len(frame.certificate.data) > _MAX_CERTIFICATE_BYTES:
                    raise NodeError("too_large", "the node has sent an oversized receipt")
                slot.is_answered, slot.frame = True, frame
        except NodeError:
            # The first node's failure costs no delay, so that only a search through all of them is paced.
            self._connect_time = time.monotonic() + (
                _RECONNECT_SECONDS if self._stream is None and self._node_offset else 0
            )
            self._switch_node()

    def _wait_for_answer(self, slot: _Slot, timeout: float) -> None:
        """Returns at the first failure of the stream too."""
        deadline, node_offset = time.monotonic() + timeout, self._node_offset
        while not slot.is_answered and (remaining := deadline - time.monotonic()) > 0:
            self._exchange_frames(remaining)
            if self._stream is None or self._node_offset != node_offset:
                return

    def _wait_for_result(self, slot: _Slot) -> T | NoAnswerError:
        if slot.outage:
            message = (
                f"the result of {slot.signed.batch.batch_id!r} is unknown; submit it again: {slot.outage}"
            )
            return UnknownResultError(slot.outage.code, message, slot.outage.failures)
        if not slot.is_answered:
            self._wait_for_answer(slot, self._compute_hedge_delay())
        if (receipt := self._verify_answer(slot)) is not None:
            self._window = min(self._window + 1, self._max_in_flight)
            return receipt
        result = self._submit_alone(slot)
        if self._unsent and self._unsent[0] is slot:
            self._unsent.popleft()
        elif not isinstance(result, NoAnswerError):
            self._handle_stream_fault(slot)
        if isinstance(result, UnknownResultError) and result.code in _OUTAGE_CODES:
            self._exchange_frames(0)
            for other in itertools.islice(self._slots, 1, None):
                other.outage = other.outage or (None if other.frame else result)
            self._close_stream()
            self._unsent.clear()
        return result

    def _verify_answer(self, slot: _Slot) -> T | None:
        try:
            return self._verify_frame(slot.signed, slot.encoded, slot.frame) if slot.frame else None
        except MeridelError:
            self._discard_answers()
            return None

    def _discard_answers(self) -> None:
        self._repeat_requests(lambda _: True)
        self._switch_node()

    def _submit_alone(self, slot: _Slot) -> T | NoAnswerError:
        deadline = time.monotonic() + self._client.timeout
        while True:
            try:
                return self._client.submit_batch(slot.signed)
            except NoAnswerError as error:
                slot.open_copy_count += error.code != "overloaded"
                if error.code not in ("overloaded", "unavailable") or time.monotonic() >= deadline:
                    return error
            time.sleep(RETRY_DELAY_SECONDS)

    def _handle_stream_fault(self, slot: _Slot) -> None:
        """`slot` was sent on the stream, and has its receipt from elsewhere."""
        node_offset = self._node_offset
        self._wait_for_answer(slot, _GRACE_SECONDS)
        self._verify_answer(slot)
        if self._node_offset != node_offset:
            pass
        elif slot.frame:
            # The client now knows the epoch of the batch's entry.
            if not slot.frame.certificate.verified:
                self._discard_answers()
        elif not slot.is_answered or self._window <= _MIN_WINDOW:
            self._switch_node()
        else:
            self._window = max(min(self._window, len(self._slots)) // 2, _MIN_WINDOW)
            self._repeat_requests(lambda other: other.is_answered and other.frame is None)
        if self._unsent and self._unsent[0] is slot:
            self._unsent.popleft()
