"""Which rules the ledger has. No read proves that, so the bank's own node or f + 1 voters state it."""

import collections
import json
import queue
import threading
from collections.abc import Callable, Sequence

from .codec import report_malformed
from .errors import NoAnswerError
from .membership import Membership
from .transport import Node, Session

#: From this version on, a batch signs the offset of its value date.
UTC_OFFSET_RULES_VERSION = 4
_OWN_NODE_TIMEOUT_SECONDS = 0.5
_VOTER_TIMEOUT_SECONDS = 2.0
_MAX_STATUS_BYTES = 4 << 20

#: Runs an attempt at one node, with a timeout in seconds.
NodeCaller = Callable[[Callable[[Session], int | None], Node, float], int | None]


def fetch_rules_version(
    call_node: NodeCaller, nodes: Sequence[Node], bank: str, membership: Membership
) -> int | None:
    """Returns None if too few nodes answer for the epoch of `membership`.

    One other node must not decide, since a batch with a condition of later rules is never ordered.
    """

    def request_version(session: Session) -> int | None:
        with report_malformed("the node's status"):
            status = json.loads(session.send_request("/v1/node-status")[:_MAX_STATUS_BYTES])
            # The status of 0.1.0 has no version.
            return int(status.get("rules_version", 1)) if status["epoch"] >= membership.epoch else None

    def fetch_version(node: Node, timeout: float) -> int | None:
        try:
            return call_node(request_version, node, timeout)
        except NoAnswerError:
            return None

    by_bank = {node.bank: node for node in nodes}
    if bank in by_bank and (version := fetch_version(by_bank[bank], _OWN_NODE_TIMEOUT_SECONDS)):
        return version
    # A client that lists fewer nodes depends on them for its progress in any case.
    required_count = min(len(by_bank), membership.fault_bound + 1)
    voter_banks = {voter.bank for voter in membership.voters}
    # Of these, f + 1 are correct.
    voters = [node for node in by_bank.values() if node.bank in voter_banks][: 2 * required_count - 1]
    counts, answers = collections.Counter[int | None](), queue.Queue[int | None]()

    def report_version(node: Node) -> None:
        version = None
        try:
            version = fetch_version(node, _VOTER_TIMEOUT_SECONDS)
        finally:
            answers.put(version)

    # An executor refuses work once the main thread has returned.
    for node in voters:
        threading.Thread(target=report_version, args=(node,), daemon=True).start()
    for _ in voters:
        counts[version := answers.get()] += 1
        if version and counts[version] >= required_count:
            return version
    return None
