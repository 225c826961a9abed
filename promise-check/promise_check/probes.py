"""Requests to the idle cluster at the end of a run."""

import functools
import json
import random
import socket
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from promise_check.clients.node_workload import Workload
from promise_check.formats.batches import encode_string, parse_day
from promise_check.hosts.cluster import Cluster
from promise_check.hosts.processes import Node
from promise_check.http_client import send_request
from promise_check.json_types import JsonObject
from promise_check.runtime import scale_timeout, wait_until
from promise_check.specification import DAY_MS, ERROR_CODES, STREAM_PREAMBLE


def probe_saved_batches(
    cluster: Cluster,
    workload: Workload,
    history: list[JsonObject],
    ledger_time_ms: int,
    failures: dict[str, list[str]],
) -> list[tuple[str, tuple[str, str], int | None]]:
    """Asks every node of the idle cluster for remembered batches, by id and by a retry.

    Returns (bank, batch key, position) for each id.
    """
    generator, lookups, ledger_day = random.Random(1), [], ledger_time_ms // DAY_MS
    batches = [
        body["batch"]["batch"]
        for entry in history
        if (body := entry["body"].get("batch")) and 0 < len(body["batch"]["batch"]["transfers"]) < 20
    ]
    # The margin of one day covers a midnight during the probe.
    batches = [
        batch
        for batch in batches
        if parse_day(batch["date"]) - 1 <= ledger_day < parse_day(batch["date"]) + 5
    ]
    for node in cluster.nodes:
        for batch in generator.sample(batches, min(len(batches), 40)):
            batch_key = batch["debtor"], batch["batch_id"]
            answer = wait_until(functools.partial(workload.find_receipt, generator, *batch_key, node), 5, 0.5)
            lookups.append((node.bank, batch_key, answer["position"] if answer else None))
            if not answer or not wait_until(
                functools.partial(workload.submit_batch, batch, generator, node=node), 5, 0.5
            ):
                failures["retry_answer"] += [
                    f"{node.bank} gives no receipt for a retry of {batch_key}"
                ] * bool(answer)
                break
    return lookups


def probe_protocol(node: Node) -> list[tuple[str, object, object]]:
    """Sends requests that docs/api.md refuses. Returns (description, answer, expected answer) for each."""

    def send_frame(frame: bytes) -> object:
        """Returns the tag of the first frame of the answer, and the error code of a `close` frame."""
        try:
            with (
                socket.create_connection(
                    ("127.0.0.1", node.port + 1), timeout=scale_timeout(10)
                ) as connection,
                connection.makefile("rb") as reader,
            ):
                connection.sendall(STREAM_PREAMBLE + struct.pack("<I", len(frame)) + frame)
                answer = reader.read(len(STREAM_PREAMBLE) + 6)[len(STREAM_PREAMBLE) + 4 :]
                return answer[0], ERROR_CODES[answer[1]] if answer[0] == 3 else None
        except (OSError, IndexError) as error:
            return repr(error)

    def get_error(path: str, headers: dict[str, str] | None = None) -> tuple[int, Any]:
        status, body = send_request(node.port + 2, path, timeout_s=10, headers=headers)
        return status, body.get("code")

    ping = struct.pack("<BQBQ", 0, 1, 5, 2**64 - 1)
    return [
        ("a ping", send_frame(ping), (0, None)),
        ("a frame with a trailing byte", send_frame(ping + b"\0"), (3, "malformed")),
        ("a frame with an unknown tag", send_frame(b"\x09"), (3, "malformed")),
        ("a wrong token on a stream", send_frame(b"\1" + encode_string("x" * 40)), (3, "unauthorized")),
        ("an operator request without a token", get_error("/v1/flags"), (401, "unauthorized")),
        ("a foreign Host", get_error("/v1/node-status", {"Host": "other.invalid"}), (403, "unauthorized")),
        ("an unknown parameter", get_error("/v1/history?position=0&other=1"), (400, "malformed")),
    ]


def verify_receipt_files(
    cluster: Cluster,
    client_config: Path,
    size: int,
    resolution_positions: list[int],
    failures: dict[str, list[str]],
) -> None:
    """Checks that `meridel verify` accepts old receipts, and refuses them after a change to any one field."""
    generator, path = random.Random(2), cluster.directory / "receipt.json"

    def list_leaves(value: Any) -> Iterator[tuple[Any, Any]]:
        for key, child in value.items() if isinstance(value, dict) else enumerate(value):
            yield from (
                list_leaves(child)
                if isinstance(child, (dict, list))
                else [(value, key)] * (child is not None)
            )

    def is_accepted() -> bool:
        return not cluster.run_command("verify", path, "--genesis", "genesis.json", check=False).returncode

    for position in generator.sample(range(size), min(size, 4)) + resolution_positions[:1]:
        result = cluster.run_command(
            "receipt", "--config", client_config, "--position", position, "--output", path, check=False
        )
        if result.returncode or not is_accepted():
            failures["certificate"].append(
                f"no valid receipt file for position {position}: {result.stderr.strip()}"
            )
            continue
        content = json.loads(path.read_text())
        for container, key in generator.sample(list(list_leaves(content["receipt"])), 12):
            value = container[key]
            container[key] = (
                (not value)
                if isinstance(value, bool)
                else value + 1
                if isinstance(value, int)
                else value[:-1] + "01"[value[-1:] == "0"]
            )
            path.write_text(json.dumps(content))
            if is_accepted():
                failures["tampered_receipt"].append(
                    f"the receipt of position {position} verifies with {key} = {container[key]!r} "
                    f"for {value!r}"
                )
            container[key] = value
