"""Waiting transfers: their list, their final outcomes, and their cancellation. See docs/queue.md."""

import time
from dataclasses import dataclass

from .client import BatchReceipt, Client
from .errors import require
from .formats import Outcome, QueuedTransfer, ReadProof, ResolutionEntry

_MIN_POLL_DELAY_SECONDS = 0.02
_MAX_POLL_DELAY_SECONDS = 1.0


@dataclass(frozen=True)
class TransferStatus:
    """An outcome, with the entry that states it."""

    outcome: Outcome
    position: int
    time_ms: int


@dataclass(frozen=True)
class BatchStatus:
    """The newest status of each transfer of a batch."""

    transfers: tuple[TransferStatus, ...]

    @property
    def outcomes(self) -> tuple[Outcome, ...]:
        return tuple(status.outcome for status in self.transfers)

    @property
    def is_final(self) -> bool:
        return Outcome.QUEUED not in self.outcomes


class _StatusTracker:
    def __init__(self, client: Client, receipt: BatchReceipt) -> None:
        self._client, self._debtor, self._position = client, receipt.batch.debtor, receipt.position
        time_ms = receipt.receipt.entry.time_ms
        self._statuses = [TransferStatus(outcome, receipt.position, time_ms) for outcome in receipt.outcomes]
        self._waiting_count = receipt.outcomes.count(Outcome.QUEUED)
        #: The statuses cover the entries before this position.
        self._cursor = receipt.position + 1
        self.last_read: ReadProof | None = None

    def _update_statuses(self) -> None:
        self.last_read = read = self._client.read_state(self._debtor, include_queue=True)
        size = read.certificate.header.ledger.size
        proven_count = sum(queued.batch_position == self._position for queued in read.queue or ())
        # The read proves how many still wait, so the history is needed only up to the end of the others.
        entries = self._client.read_entries(self._cursor, size)
        while self._waiting_count > proven_count:
            position, entry = next(entries, (size, None))
            require(
                entry, "invalid_proof", f"a transfer of position {self._position} neither waits nor has ended"
            )
            if entry and isinstance(entry.body, ResolutionEntry):
                for queued in entry.body.transfers:
                    if queued.batch_position == self._position:
                        status = TransferStatus(queued.outcome, position, entry.time_ms)
                        self._statuses[queued.transfer_index] = status
                        self._waiting_count -= 1
        self._cursor = size

    def poll_status(self, timeout: float) -> BatchStatus:
        deadline, delay = time.monotonic() + timeout, _MIN_POLL_DELAY_SECONDS
        while self._waiting_count:
            self._update_statuses()
            if not self._waiting_count or (remaining := deadline - time.monotonic()) <= 0:
                break
            time.sleep(min(delay, remaining))
            delay = min(2 * delay, _MAX_POLL_DELAY_SECONDS)
        return BatchStatus(tuple(self._statuses))


class TransferQueue:
    """The transfers that wait in the ledger. Every answer is fresh and verified.

    The time of a call grows with the history from the batch to its resolutions. `History.find_transfers`
    finds old outcomes through the index.
    """

    def __init__(self, client: Client) -> None:
        self.client = client

    def list_transfers(self, bank: str | None = None) -> tuple[QueuedTransfer, ...]:
        """Returns a bank's waiting transfers: by currency, in the order of each queue, and then its legs."""
        return self.client.read_state(bank or self.client.bank, include_queue=True).queue or ()

    def wait_for_outcomes(self, receipt: BatchReceipt, timeout: float = 0.0) -> BatchStatus:
        """Returns the newest outcomes of a batch, once none is QUEUED or after `timeout` seconds."""
        return _StatusTracker(self.client, receipt).poll_status(timeout)

    def cancel_transfers(self, receipt: BatchReceipt) -> BatchStatus:
        """Cancels the waiting transfers of an own batch, and returns its newest outcomes.

        A transfer may have settled first. It is safe to repeat. After an exception, or if the status is
        not final, as in a halt, the transfers may still settle.
        """
        bank, tracker = self.client.bank, _StatusTracker(self.client, receipt)
        require(
            receipt.batch.debtor == bank, "not_found", f"position {receipt.position} is no batch of {bank}"
        )
        status, read = tracker.poll_status(0), tracker.last_read
        if status.is_final or read is None or read.state.halt:
            return status
        time_ms = read.certificate.header.ledger.time_ms
        self.client.submit_batch(
            self.client.sign_queue_cancellation(receipt.position, time_ms, receipt.batch)
        )
        return tracker.poll_status(self.client.timeout)
