"""What the clients have sent and got back, with the final history."""

from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Any

from promise_check.json_types import JsonObject


@dataclass
class Record:
    """The only input of the rules. A `start` or an `end` is a time.monotonic() of the check's process."""

    genesis: JsonObject
    # (version of the rules of the earlier program, a time of the outage), if the run has an upgrade.
    upgrade: tuple[int, float] | None = None

    # The final history. A description is the result of describe_batch, or None for another kind of entry.
    history: list[JsonObject] = field(default_factory=list)
    batch_descriptions: list[Any] = field(default_factory=list)
    leaf_hashes: list[bytes] = field(default_factory=list)
    roots: dict[int, str] = field(default_factory=dict)
    node_roots: dict[str, str | None] = field(default_factory=dict)
    epoch_voters: list[set[str]] = field(default_factory=list)

    # The idle cluster at the end.
    final_accounts: list[dict[str, int]] = field(default_factory=list)
    final_lookups: list[tuple[str, tuple[str, str], int | None]] = field(default_factory=list)
    protocol_answers: list[tuple[str, object, object]] = field(default_factory=list)
    statuses: list[JsonObject] = field(default_factory=list)

    # From NodeClient, which describes each.
    answers: list[JsonObject] = field(default_factory=list)
    first_send_times: dict[bytes, float] = field(default_factory=dict)
    signer_keys: dict[bytes, str] = field(default_factory=dict)
    refusals: dict[tuple[str, str, bool], int] = field(default_factory=dict)
    single_refusals: dict[bytes, str | None] = field(default_factory=dict)
    cancelled_refusals: dict[tuple[bytes, tuple[str, ...], str], set[str]] = field(default_factory=dict)
    unknown_debtor_refusals: list[tuple[str, str, int, float]] = field(default_factory=list)
    overloaded_hashes: set[bytes] = field(default_factory=set)
    closed_hashes: set[bytes] = field(default_factory=set)
    pending_batches: list[JsonObject] = field(default_factory=list)
    invalid_answers: list[tuple[str, str]] = field(default_factory=list)
    consistency_proofs: list[tuple[str, int, int, list[str]]] = field(default_factory=list)
    status_samples: set[tuple[Any, ...]] = field(default_factory=set)
    error_responses: set[tuple[int, str]] = field(default_factory=set)

    # From Governance and the liars.
    control_roles: dict[str, str] = field(default_factory=dict)
    flag_verdicts: Collection[tuple[bool, str]] = ()
    planted_digests: dict[str, str] = field(default_factory=dict)
    lie_keys: dict[tuple[str, int], str] = field(default_factory=dict)

    # From GatewayWorkload and ScenarioClient. max_day is the gateways' day at the end.
    gateway_banks: set[str] = field(default_factory=set)
    gateway_payments: dict[bytes, JsonObject] = field(default_factory=dict)
    gateway_reports: list[JsonObject] = field(default_factory=list)
    gateway_reads: list[JsonObject] = field(default_factory=list)
    feed_pages: list[JsonObject] = field(default_factory=list)
    lookups: list[JsonObject] = field(default_factory=list)
    scenario_messages: dict[tuple[str, str], list[JsonObject]] = field(default_factory=dict)
    scenario_requests: list[JsonObject] = field(default_factory=list)
    restore_times: dict[str, list[float]] = field(default_factory=dict)
    statements: list[JsonObject] = field(default_factory=list)
    deliveries: list[tuple[str, int, object, object]] = field(default_factory=list)
    max_day: int = 0

    # Measurements, and the violations that the run itself has seen, by rule.
    peak_mib: int = 0
    memory_samples: list[list[int]] = field(default_factory=list)
    progress_times: list[float] = field(default_factory=list)
    gateway_times: list[tuple[str, float, object]] = field(default_factory=list)
    runtime_failures: dict[str, list[str]] = field(default_factory=dict)
