"""What a withdrawal or a cancellation does to the other messages with its payment, by
docs/gateway.md#held-payments.
"""

import collections
from typing import Any

from promise_check.formats.batches import normalize_batch_id
from promise_check.json_types import JsonObject
from promise_check.record import Record
from promise_check.rules.timeline import Timeline
from promise_check.rules.transfers import TransferEvent, list_transfer_events
from promise_check.rules.violations import CheckRule


def is_withdrawn(transfer: JsonObject) -> bool:
    return transfer.get("reason") == "withdrawn"


def get_message_key(message: JsonObject) -> tuple[str, str, str]:
    """Returns a key that the repetitions of `message` share, in any spelling of its id."""
    return message["bank"], normalize_batch_id(message["batch_id"]), message["transfers"][0]["reference"]


class WithdrawalChecker:
    def __init__(self, record: Record, timeline: Timeline, check_rule: CheckRule) -> None:
        self.record, self.timeline, self.check_rule = record, timeline, check_rule
        self.requests: dict[tuple[str, str, str], list[JsonObject]] = collections.defaultdict(list)
        for request in record.scenario_requests:
            self.requests[get_message_key(request["message"])].append(request)
        # Keyed by (debtor, reference).
        self.events: dict[tuple[str, Any], list[TransferEvent]] = collections.defaultdict(list)
        for position, entry in enumerate(record.history) if self.requests else []:
            for event in list_transfer_events(entry, position):
                if (key := (event.debtor, event.transfer.get("reference"))) in record.scenario_messages:
                    self.events[key].append(event)

    def find_first_time(
        self, message: JsonObject, name: str, method: str, status: int | None = None
    ) -> float:
        """Returns the earliest `start` or `end` of the requests about `message` with `method` and `status`,
        or infinity.
        """
        requests = self.requests[get_message_key(message)]
        return min(
            (
                item[name]
                for item in requests
                if item["method"] == method and status in (None, item["status"])
            ),
            default=float("inf"),
        )

    def is_accepted_before(self, message: JsonObject, time_s: float) -> bool:
        return self.find_first_time(message, "end", "POST", 202) < time_s

    def list_copies(self, message: JsonObject, reference: str) -> list[JsonObject]:
        others = self.record.scenario_messages[message["bank"], reference]
        return [other for other in others if get_message_key(other) != get_message_key(message)]

    def list_restore_times(self, message: JsonObject) -> list[float]:
        """Returns each time after `message` was first sent at which its journal was replaced."""
        return [
            time_s
            for time_s in self.record.restore_times.get(message["bank"], [])
            if time_s > message["start"]
        ]

    def check_copies_end(self, original: JsonObject, reference: str) -> None:
        """Checks that no copy settles that was accepted between `original` and its withdrawal."""
        withdrawal_time = self.find_first_time(original, "start", "DELETE")
        # Releases before 0.6.0 pay such a copy, and to a restored journal it is a correction.
        if self.record.upgrade and withdrawal_time < self.record.upgrade[1]:
            return
        end_position = min(
            map(self.timeline.get_proven_size, self.list_restore_times(original)),
            default=len(self.record.history),
        )
        for other in self.list_copies(original, reference):
            if (
                self.is_accepted_before(original, other["start"])
                and self.is_accepted_before(other, withdrawal_time)
                and other["earliest_ms"] == original["earliest_ms"]
                and self.find_first_time(other, "start", "submit") == float("inf")
            ):
                positions = [
                    event.position
                    for event in self.events[other["bank"], reference]
                    if event.outcome == "settled"
                    and event.batch_id == other["batch_id"]
                    and event.position < end_position
                ]
                self.check_rule(
                    not positions,
                    "withdrawn_copy",
                    other["bank"],
                    other["batch_id"],
                    "settles at",
                    positions,
                    "and was accepted before the withdrawal of",
                    original["batch_id"],
                )

    def has_cause(self, message: JsonObject, end_time: float) -> bool:
        """Returns whether anything before `end_time` may have withdrawn `message`."""
        # The procedure of a restore withdraws messages too, and the record lacks those requests.
        if self.find_first_time(message, "start", "DELETE") < end_time or self.list_restore_times(message):
            return True
        for reference in (transfer["reference"] for transfer in message["transfers"]):
            if any(
                event.outcome in ("cancelled", "key_replaced")
                for event in self.events[message["bank"], reference]
            ):
                return True
            for other in self.list_copies(message, reference):
                is_correction = self.find_first_time(other, "end", "DELETE", 200) < message["start"]
                is_original = self.is_accepted_before(message, other["start"])
                if (
                    self.find_first_time(other, "start", "DELETE") < end_time
                    and not is_correction
                    and not is_original
                ):
                    return True
        return False

    def check_requests(self) -> None:
        for request in self.record.scenario_requests:
            message = request["message"]
            transfers = list(filter(is_withdrawn, request["report"].get("transfers", [])))
            self.check_rule(
                not transfers or self.has_cause(message, request["end"]),
                "false_withdrawal",
                request["method"],
                message["bank"],
                message["batch_id"],
                "is reported as withdrawn, although no withdrawal or cancellation covers it",
            )
            for transfer in transfers if (request["method"], request["status"]) == ("DELETE", 200) else []:
                self.check_copies_end(message, transfer["reference"])
