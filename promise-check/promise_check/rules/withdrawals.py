"""What a withdrawal or a cancellation does to the other messages with its payment, by
docs/gateway.md#held-payments.
"""

import collections
import math
from typing import Any

from promise_check.formats.batches import normalize_batch_id
from promise_check.json_types import JsonObject
from promise_check.record import Record
from promise_check.rules.timeline import Timeline
from promise_check.rules.transfers import TransferEvent, list_transfer_events
from promise_check.rules.violations import CheckRule

# The `client.toml` of `meridel submit` with another journal than the gateway's.
OTHER_CONFIG_NAME = "other-client.toml"


def is_withdrawn(transfer: JsonObject) -> bool:
    return transfer.get("reason") == "withdrawn"


def get_first_time(requests: list[JsonObject], name: str) -> float:
    """Returns the earliest `start` or `end` of `requests`, or infinity."""
    return min((item[name] for item in requests), default=math.inf)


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

    def list_requests(
        self, message: JsonObject, method: str, status: int | None = None, start_time: float = -math.inf
    ) -> list[JsonObject]:
        """Returns the requests about `message` with `method` and `status`, from `start_time` on."""
        return [
            item
            for item in self.requests[get_message_key(message)]
            if item["method"] == method and status in (None, item["status"]) and item["start"] >= start_time
        ]

    def find_withdrawal_time(self, message: JsonObject) -> float:
        """Returns the start of the first request that may have withdrawn `message`, or infinity."""
        # One that gets 409 can have recorded the withdrawal of a payment that was refused meanwhile.
        requests = [item for item in self.list_requests(message, "DELETE") if item["status"] != 404]
        return min(get_first_time(requests, "start"), message.get("restore_withdrawal_time", math.inf))

    def is_accepted_before(self, message: JsonObject, time_s: float, start_time: float = -math.inf) -> bool:
        return get_first_time(self.list_requests(message, "POST", 202, start_time), "end") < time_s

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
        """Checks that no copy gets an entry that was accepted between `original` and its withdrawal."""
        withdrawal_time = self.find_withdrawal_time(original)
        # Releases before 0.6.0 pay such a copy.
        if self.record.upgrade and withdrawal_time < self.record.upgrade[1]:
            return
        # Only the journal that has withdrawn it counts. To a later one, the copy is a correction.
        restore_times = self.list_restore_times(original)
        journal_time = max((item for item in restore_times if item < withdrawal_time), default=-math.inf)
        end_position = min(
            (self.timeline.get_proven_size(item) for item in restore_times if item >= withdrawal_time),
            default=len(self.record.history),
        )
        for other in self.list_copies(original, reference):
            send_time = get_first_time(
                self.list_requests(other, "POST", start_time=journal_time)
                + self.list_requests(other, "submit"),
                "start",
            )
            if (
                self.is_accepted_before(original, other["start"])
                and self.is_accepted_before(original, send_time, journal_time)
                and self.is_accepted_before(other, withdrawal_time, journal_time)
                and other["earliest_ms"] == original["earliest_ms"]
                and all(
                    item["report"]["config"] != OTHER_CONFIG_NAME
                    for item in self.list_requests(other, "submit")
                )
            ):
                positions = {
                    event.position
                    for transfer in other["transfers"]
                    for event in self.events[other["bank"], transfer["reference"]]
                    if event.batch_id == other["batch_id"] and event.position < end_position
                }
                self.check_rule(
                    not positions,
                    "withdrawn_copy",
                    other["bank"],
                    other["batch_id"],
                    "is ordered at",
                    sorted(positions),
                    "and was accepted before the withdrawal of",
                    original["batch_id"],
                )

    def has_cause(self, message: JsonObject, end_time: float) -> bool:
        """Returns whether anything before `end_time` may have withdrawn `message`."""
        if self.find_withdrawal_time(message) < end_time:
            return True
        # A restored journal can have accepted the messages in another order.
        has_same_journal = all(item > end_time for item in self.list_restore_times(message))
        for reference in (transfer["reference"] for transfer in message["transfers"]):
            copies, events = self.list_copies(message, reference), self.events[message["bank"], reference]
            copy_ids = {other["batch_id"] for other in copies}
            if any(
                event.outcome in ("cancelled", "key_replaced") and event.batch_id not in copy_ids
                for event in events
            ):
                return True
            for other in copies:
                confirmation_time = get_first_time(self.list_requests(other, "DELETE", 200), "end")
                if has_same_journal and confirmation_time < message["start"]:
                    continue
                is_original = has_same_journal and self.is_accepted_before(message, other["start"])
                if (self.find_withdrawal_time(other) < end_time and not is_original) or any(
                    (event.outcome, event.batch_id) == ("cancelled", other["batch_id"]) for event in events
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
