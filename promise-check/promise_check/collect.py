"""Completes the record with the final history."""

import collections
import functools
import random
import re
import threading
from collections.abc import Callable, Sequence

from promise_check.clients.gateway_workload import GatewayWorkload
from promise_check.clients.governance import Governance
from promise_check.clients.node_workload import Workload
from promise_check.clients.scenarios import ScenarioWorkload
from promise_check.formats.batches import describe_batch
from promise_check.formats.certificates import EpochChain, VerificationError
from promise_check.formats.merkle import compute_leaf_hash, compute_roots
from promise_check.hosts.cluster import Cluster
from promise_check.http_client import ERROR_RESPONSES, send_request
from promise_check.json_types import JsonObject
from promise_check.probes import probe_protocol, probe_saved_batches, verify_receipt_files
from promise_check.record import Record
from promise_check.rules.lies import list_lie_keys
from promise_check.runtime import wait_until


class StalledClusterError(Exception):
    pass


def collect_record(
    cluster: Cluster,
    workload: Workload,
    governance: Governance,
    gateway_workload: GatewayWorkload,
    scenarios: ScenarioWorkload,
    supervise_nodes: Callable[[], object] = lambda: None,
    lies: Sequence[JsonObject] = (),
) -> Record:
    """Fetches the final history from every idle node, and verifies the sampled certificates."""
    generator = random.Random(0)
    failures: dict[str, list[str]] = collections.defaultdict(list)

    def read_all_banks() -> list[JsonObject]:
        supervise_nodes()
        banks = cluster.banks + cluster.nodeless_banks
        reads = (
            wait_until(functools.partial(workload.read_state, generator, bank=bank), 10) for bank in banks
        )
        answers = list(filter(None, reads))
        return (
            answers if len(answers) == len(banks) and len({answer["size"] for answer in answers}) == 1 else []
        )

    if not (final_reads := wait_until(read_all_banks, 40)):
        raise StalledClusterError(f"no consistent final read in 40 s: {cluster.describe_nodes()}")
    size, is_collected = final_reads[0]["size"], threading.Event()
    history: list[JsonObject] = []
    final_leaf_hashes: list[bytes] = []
    node_roots: dict[str, str | None] = {}

    def run_supervisor() -> None:
        while not is_collected.wait(0.5):
            supervise_nodes()

    supervisor = threading.Thread(target=run_supervisor, daemon=True)
    supervisor.start()
    try:
        for node in cluster.nodes:
            is_first, leaf_hashes = len(history) < size, []
            history = [] if is_first else history
            for position, entry in enumerate(cluster.fetch_history(node, size)):
                if is_first:
                    history.append(entry)
                leaf_hashes.append(
                    compute_leaf_hash(entry)
                    if is_first or entry != history[position]
                    else final_leaf_hashes[position]
                )
            final_leaf_hashes = leaf_hashes if is_first else final_leaf_hashes
            node_roots[node.bank] = compute_roots(leaf_hashes, {size}).get(size)
        chain = EpochChain(cluster.genesis)
        for node in cluster.nodes:
            while (
                isinstance(
                    links := send_request(
                        node.port + 2, f"/v1/epoch-links?first_epoch={chain.get_newest_epoch()}"
                    )[1],
                    list,
                )
                and links
            ):
                for link in links:
                    chain.add_link(link)
        client_config = cluster.nodes[0].directory / "audit.toml"
        client_config.write_text(
            f'genesis = "genesis.json"\nbank = "{cluster.banks[0]}"\n'
            + "".join(
                f'[[nodes]]\nbank = "{node.bank}"\nstream = "127.0.0.1:{node.port + 1}"\n'
                for node in cluster.nodes
            )
        )
        if (audit := cluster.run_command("audit", "--config", client_config, check=False)).returncode:
            failures["audit"].append(audit.stderr.strip())
        verify_receipt_files(
            cluster,
            client_config,
            size,
            [position for position, entry in enumerate(history) if "resolution" in entry["body"]],
            failures,
        )
        protocol_answers = probe_protocol(
            next((node for node in cluster.nodes if not node.is_exit_expected), cluster.nodes[0])
        )
        final_lookups = probe_saved_batches(cluster, workload, history, final_reads[0]["time_ms"], failures)
    finally:
        is_collected.set()
        supervisor.join()
    for answer, body in workload.samples:
        try:
            if answer["kind"] == "read":
                chain.verify_read(body, answer["query"])
            else:
                chain.verify_receipt(body)
        except VerificationError as error:
            failures["certificate"].append(f"{answer['kind']} from {answer['node']}: {error}")
    # A batch that a node still holds can commit after the final read, and the later probes then cover more
    # than the fetched history.
    workload.answers[:] = [
        answer
        for answer in workload.answers
        if answer["size"] <= size or answer["start"] < final_reads[-1]["end"]
    ]
    failures["gateway_loss"] += gateway_workload.losses
    for path in [*cluster.directory.rglob("node.log"), *cluster.directory.rglob("gateway.log")]:
        failures["crash"] += re.findall(r".*panicked at.*\n.*", path.read_text(errors="replace"))[:1]
    failures["crash"] += cluster.unexpected_exits
    failures["progress"] += governance.failures
    failures["proof_exclusion"] += governance.proof_failures
    return Record(
        genesis=cluster.genesis,
        history=history,
        leaf_hashes=final_leaf_hashes,
        answers=workload.answers,
        batch_descriptions=[
            describe_batch(entry["body"]["batch"]["batch"]) if "batch" in entry["body"] else None
            for entry in history
        ],
        signer_keys=workload.signer_keys,
        refusals=workload.refusals,
        overloaded_hashes=workload.overloaded_hashes,
        closed_hashes=set(workload.closed_batches),
        pending_batches=list(workload.pending_batches.values()),
        roots=compute_roots(
            final_leaf_hashes,
            {
                size,
                *(answer["size"] for answer in workload.answers),
                *(proof_size for proof in workload.consistency_proofs for proof_size in proof[1:3]),
            },
        ),
        single_refusals=workload.single_refusals,
        invalid_answers=workload.invalid_answers,
        consistency_proofs=workload.consistency_proofs,
        status_samples=workload.status_samples,
        error_responses=set(ERROR_RESPONSES),
        final_lookups=final_lookups,
        cancelled_refusals=workload.cancelled_refusals,
        control_roles=governance.control_roles,
        gateway_banks=set(gateway_workload.banks),
        scenario_messages=dict(scenarios.messages),
        scenario_requests=scenarios.requests,
        gateway_reads=scenarios.reads,
        restore_times=scenarios.restore_times,
        statements=scenarios.statements,
        deliveries=scenarios.deliveries,
        flag_verdicts=governance.flag_verdicts,
        protocol_answers=protocol_answers,
        unknown_debtor_refusals=workload.unknown_debtor_refusals,
        gateway_payments=gateway_workload.payments,
        gateway_reports=gateway_workload.reports,
        feed_pages=gateway_workload.feed_pages,
        lookups=gateway_workload.lookups,
        max_day=workload.get_true_day(),
        first_send_times=workload.first_send_times,
        node_roots=node_roots,
        runtime_failures=failures,
        epoch_voters=[{voter["bank"] for voter in voters} for voters in chain.epoch_voters],
        planted_digests=governance.planted_digests,
        lie_keys=list_lie_keys(lies, workload.answers, chain),
        final_accounts=[answer["accounts"] for answer in final_reads],
        statuses=[status for node in cluster.nodes if (status := node.get_status())],
    )
