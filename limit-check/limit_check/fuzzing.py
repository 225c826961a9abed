"""Sends generated requests to every operation of the gateway's and the node's OpenAPI descriptions."""

import collections
import contextlib
import datetime
import itertools
import random
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import quote

import hypothesis
import requests
import schemathesis
from schemathesis import GenerationMode
from schemathesis.core.result import Ok
from schemathesis.specs.openapi import checks

from meridel import Transfer

from .cluster import GATEWAY_TOKEN, HANG_TIMEOUT_S, Cluster, open_http_session, wait_until
from .mutation import Mutator, build_template

_CRATE_DIRECTORY = Path(__file__).parents[2] / "crates"
_CHECKS: list[Any] = [
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_headers_conformance,
    checks.response_schema_conformance,
]
_VARIANT_COUNT = 6
_EXTREME_PROBABILITIES = [0.0, 0.03, 0.1, 0.4]
#: Bounds the further requests for an operation or a parameter that has had no success.
_MAX_EXTRA_REQUEST_COUNT = 3000
#: The client leaves a request that may wait for longer.
_MAX_WAIT_MS = 50
_RETRY_TIMEOUT_S = 60
#: An operation that cannot succeed on a healthy cluster counts as reached with this status.
_REACHED_STATUSES = {"applyRecoveryOrder": 422}


@dataclass
class OperationReport:
    statuses: collections.Counter[int] = field(default_factory=collections.Counter)
    #: The parameters, media types and the empty name of the operation itself that no success has had yet.
    unreached: set[str] = field(default_factory=set)


def _generate_cases(operation: Any, mode: GenerationMode, count: int, seed: int) -> list[Any]:
    cases = []

    @hypothesis.seed(seed)
    @hypothesis.settings(
        max_examples=count,
        phases=[hypothesis.Phase.generate],
        database=None,
        deadline=None,
        suppress_health_check=list(hypothesis.HealthCheck),
    )
    @hypothesis.given(operation.as_strategy(generation_mode=mode))
    def collect_case(case: Any) -> None:
        cases.append(case)

    collect_case()
    return cases


class _OperationFuzzer:
    def __init__(
        self, operation: Any, url: str, session: requests.Session, mutator: Mutator, seed: int
    ) -> None:
        self._operation, self._url, self._session, self._mutator = operation, url, session, mutator
        self._seed, self._generator = seed, random.Random(f"{seed} {operation.label}")
        self._reached_status = _REACHED_STATUSES.get(operation.definition.raw["operationId"])
        self._parameters = [parameter.name for parameter in operation.query]
        self._media_types = [body.media_type for body in operation.body]
        self.report = OperationReport(unreached={"", *self._parameters, *self._media_types})

    def _build_variant(self, extreme_probability: float) -> Any:
        mutator, description = self._mutator, self._operation.schema.raw_schema
        mutator.extreme_probability, is_post = extreme_probability, self._operation.method == "post"

        def build_parameters(parameters: Any, is_new: bool) -> dict[str, str]:
            schema = {
                "properties": {item.name: item.definition["schema"] for item in parameters},
                "required": [item.name for item in parameters if item.is_required],
            }
            values = mutator.mutate_value(build_template(schema, description, self._generator), is_new)
            return {
                name: str(item).lower() if isinstance(item, bool) else str(item)
                for name, item in values.items()
            }

        path = build_parameters(self._operation.path_parameters, False)
        path = {name: quote(value, safe="") for name, value in path.items()}
        arguments: dict[str, Any] = {
            "query": build_parameters(self._operation.query, is_post),
            "path_parameters": path,
        }
        if is_post:
            media_type = arguments["media_type"] = self._generator.choice(self._media_types)
            if media_type == "application/json":
                schema = self._operation.definition.raw["requestBody"]["content"][media_type]["schema"]
                arguments["body"] = mutator.mutate_value(
                    build_template(schema, description, self._generator), True
                )
                mutator.sign_body(arguments["body"])
            else:
                arguments["body"] = (
                    mutator.build_csv_file() if media_type == "text/csv" else mutator.build_xml_file()
                )
        return self._operation.Case(**arguments)

    def _send_case(self, case: Any) -> None:
        query = dict(case.query or {}) if isinstance(case.query, dict) else {}
        wait_ms = str(query.get("wait_ms", 30_000 if self._operation.label == "POST /v1/payments" else 0))
        is_long_poll = wait_ms.lstrip("+").isdecimal() and int(wait_ms) > _MAX_WAIT_MS
        responses: list[Any] = []

        def is_answered() -> bool:
            """A busy machine can cause 429, 503 and 504, but must not do so for good."""
            timeout_s = _MAX_WAIT_MS / 1000 if is_long_poll else HANG_TIMEOUT_S
            responses.append(case.call(base_url=self._url, session=self._session, timeout=timeout_s))
            return responses[-1].status_code not in (429, 503, 504)

        try:
            wait_until(is_answered, "the status is no longer 429, 503 or 504", _RETRY_TIMEOUT_S)
            response = responses[-1]
            assert response.status_code < 500, f"the status is {response.status_code}"
            case.validate_response(response, checks=_CHECKS)
        except BaseException as error:
            if is_long_poll and isinstance(error, requests.ReadTimeout):
                return
            error.add_note(f"request: {case.method} {case.formatted_path} {case.query} {case.body!r:.3000}")
            error.add_note(f"response: {responses[-1].content[:500] if responses else None}")
            raise
        self.report.statuses[response.status_code] += 1
        if response.status_code < 300 or response.status_code == self._reached_status:
            self.report.unreached -= {"", *query, case.media_type}
            self._record_values(response)

    def _record_values(self, response: Any) -> None:
        if self._operation.path == "/v1/payments" and response.content.startswith(b"{"):
            answer, known_values = response.json(), self._mutator.known_values
            if answer.get("next_cursor"):
                known_values["cursor"].append(answer["next_cursor"])
            if "batch_id" in answer:
                known_values["batch_id"].append(answer["batch_id"])

    def send_requests(self, example_count: int) -> Iterator[None]:
        """Yields after each request."""
        cases = _generate_cases(self._operation, GenerationMode.POSITIVE, example_count, self._seed)
        invalid_cases = []
        has_input = self._parameters or self._media_types or self._operation.path_parameters
        if has_input:
            # The generator can violate nothing in a path that takes any text.
            with contextlib.suppress(hypothesis.errors.Unsatisfiable, schemathesis.core.control.SkipTest):
                invalid_cases = _generate_cases(
                    self._operation, GenerationMode.NEGATIVE, example_count, self._seed
                )
        yield from map(self._send_case, cases + invalid_cases)
        for index in range(
            example_count * (_VARIANT_COUNT if has_input else 1) * (4 if self._media_types else 1)
        ):
            probability = _EXTREME_PROBABILITIES[index % len(_EXTREME_PROBABILITIES)]
            self._send_case(self._build_variant(probability))
            yield
        for _ in range(_MAX_EXTRA_REQUEST_COUNT):
            if not self.report.unreached:
                return
            case = self._build_variant(0)
            # Whether a long poll is answered depends on the machine's speed.
            case.query.update({"wait_ms": "0"} if "wait_ms" in self._parameters else {})
            self._send_case(case)
            yield


def _create_history(cluster: Cluster, mutator: Mutator) -> None:
    """Gives the first voter a credit with a delivered file, and a debit."""
    today = datetime.datetime.now(datetime.UTC).date()
    for debtor, creditor in itertools.permutations(reversed(cluster.voters[:2])):
        client, transfer = (
            cluster.open_client(debtor),
            Transfer(creditor, "EUR", 125_000, "INV-1", uuid.uuid4()),
        )
        client.submit_batch(client.sign_batch("first", today, [transfer], deliver=b"file"))
        for name, value in (("batch_id", "first"), ("reference", "INV-1"), ("uetr", str(transfer.uetr))):
            mutator.known_values[name].append(value)


def _create_waiting_payments(url: str, creditor: str, mutator: Mutator) -> None:
    """Only a payment that waits can be withdrawn."""
    today = str(datetime.datetime.now(datetime.UTC).date())
    for batch_id in ("waiting-1", "waiting-2", "waiting-3"):
        transfers = [{"creditor": creditor, "currency": "JPY", "amount": 10**13, "reference": batch_id}]
        body: dict[str, Any] = {"batch_id": batch_id, "date": today, "transfers": transfers}
        response = open_http_session(GATEWAY_TOKEN).post(f"{url}/v1/payments?queue=true&wait_ms=0", json=body)
        assert response.status_code == 202, response.text
        mutator.known_values["batch_id"].append(batch_id)


def run_fuzzer(binary: Path, directory: Path, example_count: int, seed: int) -> dict[str, OperationReport]:
    """Raises for a crash, a hang, a lasting 5xx, and a response that its description does not allow."""
    with Cluster(binary, directory, 5, ["EUR", "USD", "JPY"]) as cluster:
        cluster.start_nodes(cluster.voters)
        bank, mutator = cluster.voters[0], Mutator(cluster, random.Random(seed))
        _create_history(cluster, mutator)
        operator_token = (directory / bank / "keys/operator.token").read_text().strip()
        gateway_url, fuzzers = cluster.start_gateway(bank, cluster.get_client_config(bank)), {}
        _create_waiting_payments(gateway_url, cluster.voters[1], mutator)
        for name, crate, url, token in (
            ("gateway", "gateway", gateway_url, GATEWAY_TOKEN),
            ("node", "api", f"http://127.0.0.1:{cluster.base_ports[bank] + 2}", operator_token),
        ):
            schema = schemathesis.openapi.from_path(_CRATE_DIRECTORY / crate / "openapi.yaml")
            schema.config.generation.update(with_security_parameters=False)
            session = open_http_session(token)
            for result in schema.get_all_operations():
                assert isinstance(result, Ok), result
                operation = result.ok()
                fuzzers[f"{name} {operation.label}"] = _OperationFuzzer(
                    operation, url, session, mutator, seed
                )
        try:
            # The operations take turns, so that each meets the state that the others create.
            for _ in itertools.zip_longest(
                *(fuzzer.send_requests(example_count) for fuzzer in fuzzers.values())
            ):
                pass
        finally:
            cluster.check_processes()
        return {label: fuzzer.report for label, fuzzer in fuzzers.items()}
