"""The answers about payment files."""

import bisect
import collections
import itertools
from collections.abc import Callable

from promise_check.formats.batches import format_day, is_derived_uetr, normalize_batch_id
from promise_check.json_types import JsonObject
from promise_check.limits import MIN_RETENTION_DAYS
from promise_check.record import Record
from promise_check.rules.transfers import TransferEvent, list_transfer_events
from promise_check.rules.violations import CheckRule
from promise_check.specification import DAY_MS, PLACEHOLDER_ID


def find_scenario_messages(record: Record, batch: JsonObject) -> list[JsonObject] | None:
    return (
        record.scenario_messages.get((batch["debtor"], batch["transfers"][0].get("reference")))
        if batch["transfers"]
        else None
    )


def allows_conflict(record: Record, event: TransferEvent, message: JsonObject, proven_size: int) -> bool:
    """Whether `message` can get DU01 at `proven_size` although `event` settles its transfer.

    A library must have sent that transfer in a batch that differs from `message` by its `atomic` or by the
    `date` of a CSV file, or later, beside other transfers under that id. No message has `atomic`.
    """
    batch = record.history[event.batch_position]["body"]["batch"]["batch"]["batch"]
    has_other_date = not message["body"].startswith(b"<") and batch["date"] != format_day(
        message["created_ms"] // DAY_MS
    )
    has_other_content = event.batch_position >= proven_size and any(
        (other["bank"], normalize_batch_id(other["batch_id"]))
        == (message["bank"], normalize_batch_id(message["batch_id"]))
        and other["transfers"] != message["transfers"]
        for other in itertools.chain.from_iterable(record.scenario_messages.values())
    )
    is_other_batch = batch["atomic"] or has_other_date or has_other_content
    return not batch.get("history_check") and is_other_batch


def check_scenarios(record: Record, check_rule: CheckRule, get_proven_size: Callable[[float], int]) -> None:
    """Checks the payments of ScenarioWorkload, and every answer about them, by docs/gateway.md and
    docs/payment-files.md.
    """
    # events and settlements are keyed by (debtor, normalized batch id of the message, reference) and by
    # (debtor, reference).
    events: dict[tuple[str, str, str], list[TransferEvent]] = collections.defaultdict(list)
    settlements: dict[tuple[str, str], list[TransferEvent]] = collections.defaultdict(list)
    originals: dict[object, int] = {}
    paid_contents: dict[tuple[str, str], list[JsonObject]] = {}
    for position, entry in enumerate(record.history) if record.scenario_messages else []:
        batch = entry["body"].get("batch", {"batch": {"batch": None}})["batch"]["batch"]
        for event in (
            list_transfer_events(entry, position)
            if not batch or find_scenario_messages(record, batch)
            else []
        ):
            transfer, label = event.transfer, f"{event.debtor} {event.batch_id} at {position}"
            reference, stated_uetr = (
                transfer.get("reference") or "",
                None if is_derived_uetr(transfer.get("uetr")) else transfer.get("uetr"),
            )
            if not (messages := record.scenario_messages.get((event.debtor, reference))):
                check_rule(not batch, "altered_payment", label, "has", transfer, "which no message has")
                continue
            sent = [
                message
                for message in messages
                if message["transfers"][event.index : event.index + 1] == [{**transfer, "uetr": stated_uetr}]
                and normalize_batch_id(message["batch_id"])
                in (normalize_batch_id(event.batch_id), PLACEHOLDER_ID)
            ]
            check_rule(sent, "altered_payment", label, "has", transfer, "which no message with that id has")
            events[event.debtor, normalize_batch_id(sent[0]["batch_id"] if sent else ""), reference].append(
                event
            )
            if event.outcome != "settled" or not sent:
                continue
            if sent[0]["batch_id"] != PLACEHOLDER_ID:
                first_transfers = paid_contents.setdefault(
                    (event.debtor, normalize_batch_id(event.batch_id)), sent[0]["transfers"]
                )
                check_rule(
                    first_transfers == sent[0]["transfers"],
                    "batch_id_once",
                    label,
                    "settles, and so has other content under that id:",
                    first_transfers,
                )
            earlier = settlements[event.debtor, reference]
            check_rule(
                not earlier or abs(event.time_ms - earlier[-1].time_ms) > MIN_RETENTION_DAYS * DAY_MS,
                "payment_once",
                reference,
                "of",
                label,
                "has also settled as",
                [(other.batch_id, other.position) for other in earlier],
            )
            earlier.append(event)
            originals[event.debtor, transfer["creditor"], transfer["currency"], transfer.get("uetr")] = (
                transfer["amount"]
            )
            if earliest_ms := sent[0]["earliest_ms"]:
                check_rule(
                    earliest_ms
                    <= event.time_ms
                    <= (sent[0]["latest_ms"] or (earliest_ms // DAY_MS + 1) * DAY_MS - 1),
                    "stated_times",
                    label,
                    "settles at",
                    event.time_ms,
                    "outside",
                    earliest_ms,
                    sent[0]["latest_ms"],
                )
            if reference.startswith("RTN/"):
                check_rule(
                    transfer["amount"]
                    <= originals.get(
                        (transfer["creditor"], event.debtor, transfer["currency"], reference[4:]), 0
                    ),
                    "payment_return",
                    label,
                    "returns",
                    transfer,
                    "without such a credit",
                )
    last_send_times = collections.defaultdict(list)
    submitted_keys = {
        (request["message"]["bank"], normalize_batch_id(request["message"]["batch_id"]))
        for request in record.scenario_requests
        if request["method"] == "submit"
    }
    for request in record.scenario_requests:
        if request["method"] in ("POST", "submit"):
            last_send_times[
                request["message"]["bank"],
                normalize_batch_id(request["message"]["batch_id"]),
                request["message"]["transfers"][0]["reference"],
            ].append(request["end"])
    # The ledger is no longer at the end of a request than in any read that begins later.
    reads = sorted((answer["start"], answer["size"]) for answer in record.answers if answer["kind"] == "read")
    size_bounds = [
        *itertools.accumulate((size for _, size in reversed(reads)), min, initial=len(record.history))
    ][::-1]
    for request in record.scenario_requests:
        message, report, method = request["message"], request["report"], request["method"]
        message_key = message["bank"], normalize_batch_id(message["batch_id"])
        # A message without an id is tried again under the next generated one.
        is_unnamed = message["batch_id"] == PLACEHOLDER_ID
        label = (
            f"{method} {message['bank']} {report.get('batch_id', message['batch_id'])} "
            f"got {request['status']} {report.get('code')} at {report.get('position')}:"
        )
        proven_size, size_bound = (
            get_proven_size(request["start"]),
            size_bounds[bisect.bisect_left(reads, (request["end"],))],
        )
        for transfer in message["transfers"] if method == "DELETE" and request["status"] == 409 else []:
            own_events = [
                event
                for event in events[*message_key, transfer["reference"]]
                if not is_unnamed or event.batch_id == request["report_id"]
            ]
            check_rule(
                not (
                    own_events
                    and own_events[0].outcome == "queued"
                    and own_events[0].position < proven_size
                    and all(event.position >= size_bound for event in own_events[1:])
                ),
                "withdrawal_answer",
                label,
                "it waits throughout",
                own_events,
            )
        # Only another client, or a journal that a restore has replaced, can sign a payment whose withdrawal
        # is recorded.
        if (
            (method, request["status"]) == ("DELETE", 503)
            and "will not send" in report["message"]
            and not is_unnamed
            and message_key not in submitted_keys
            and not any(
                end_time > message["start"] for end_time in record.restore_times.get(message["bank"], [])
            )
        ):
            own_events = events[*message_key, message["transfers"][0]["reference"]]
            check_rule(
                not own_events,
                "withdrawn_payment",
                label,
                "its withdrawal is recorded; the history has",
                own_events,
            )
        if method == "DELETE" and request["status"] == 200:
            # A withdrawn transfer becomes AM05 once another message has paid it.
            is_withdrawn = report.get("code") == "withdrawn" or any(
                transfer.get("reason") == "withdrawn"
                or (
                    transfer.get("reason") == "duplicate_transfer"
                    and any(
                        event.outcome == "cancelled" for event in events[*message_key, transfer["reference"]]
                    )
                )
                for transfer in report["transfers"]
            )
            check_rule(
                is_withdrawn and report["status"] != "pending",
                "withdrawal_answer",
                label,
                report["transfers"],
            )
        for transfer in report.get("transfers", []):
            own_events, reason = events[*message_key, transfer["reference"]], transfer.get("reason")
            outcomes, summary = (
                [event.outcome for event in own_events],
                [(event.position, event.outcome) for event in own_events],
            )
            if transfer["status"] == "settled":
                stated = [transfer.get(name) for name in ("position", "transfer_index", "time_ms")]
                check_rule(
                    any(
                        event.outcome == "settled"
                        and (method == "submit" or stated == [event.position, event.index, event.time_ms])
                        for event in own_events
                    ),
                    "scenario_result",
                    label,
                    transfer,
                    "the history has",
                    summary,
                )
            elif transfer["status"] == "pending":
                check_rule(
                    reason != "queued" or "queued" in outcomes,
                    "scenario_result",
                    label,
                    transfer,
                    "the history has",
                    summary,
                )
            elif reason == "withdrawn" and report["position"] is None:
                check_rule(
                    "settled" not in outcomes,
                    "withdrawn_payment",
                    label,
                    transfer["reference"],
                    "is withdrawn; the history has",
                    summary,
                )
            else:
                # The error of `submit` has one code for the whole file.
                paid_events = [
                    event
                    for item in (
                        message["transfers"] if method == "submit" and request["status"] else [transfer]
                    )
                    for event in settlements[message["bank"], item["reference"]]
                ]
                check_rule(
                    reason not in ("duplicate_transfer", "duplicate_uetr")
                    or any(event.position < size_bound for event in paid_events),
                    "scenario_result",
                    label,
                    "AM05 for",
                    transfer,
                    "which has not settled",
                )
                # A refusal frees the identifiers, so another request with the message can pay it later.
                is_sent_again = (report["position"] is None or is_unnamed) and any(
                    end_time > request["start"] and end_time != request["end"]
                    for end_time in last_send_times[*message_key, message["transfers"][0]["reference"]]
                )
                # Another journal sees nothing that the gateway holds.
                is_sent_again |= report["position"] is None and report.get("config") == "other-client.toml"
                # The report on an earlier generated id stays as it is, and AM05 names a payment under another
                # id or spelling.
                is_of_other_id = reason in ("duplicate_transfer", "duplicate_uetr") or (
                    is_unnamed and method in ("GET", "DELETE")
                )
                check_rule(
                    not any(
                        event.outcome == "settled" and (not is_sent_again or event.position < proven_size)
                        for event in own_events
                        if (not is_of_other_id or event.batch_id == report.get("batch_id"))
                        # DU01 says that another batch has the id.
                        and not (
                            reason in ("duplicate_message", "conflict")
                            and allows_conflict(record, event, message, proven_size)
                        )
                    ),
                    "settled_retry" if reason == "duplicate_transfer" else "scenario_result",
                    label,
                    transfer,
                    "the history has",
                    summary,
                )
                check_rule(
                    not any(
                        event.outcome == "cancelled"
                        and other.outcome == "settled"
                        and other.batch_position > event.position
                        for event in own_events
                        for other in own_events
                    ),
                    "withdrawn_payment",
                    label,
                    transfer["reference"],
                    "was cancelled:",
                    summary,
                )
                check_rule(
                    report["position"] is None
                    or reason != "withdrawn"
                    or {"cancelled", "key_replaced"} & set(outcomes),
                    "scenario_result",
                    label,
                    transfer,
                    "the history has",
                    summary,
                )
    for bank, position, answer, expected in record.deliveries:
        check_rule(
            answer == expected,
            "delivered_message",
            bank,
            "reads position",
            position,
            "as",
            answer,
            "expected",
            expected,
        )
