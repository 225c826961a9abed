"""Applies every rule to a record. docs/promise-check.md lists the rules by promise."""

from promise_check.record import Record
from promise_check.rules.answers import (
    check_certified_answers,
    check_final_state,
    check_plain_answers,
    check_refusals,
)
from promise_check.rules.gateways import check_gateways
from promise_check.rules.measurements import check_measurements
from promise_check.rules.reads import ReadChecker
from promise_check.rules.replay import Replay
from promise_check.rules.scenarios import check_scenarios
from promise_check.rules.statements import check_statements
from promise_check.rules.timeline import Timeline
from promise_check.rules.violations import Violations
from promise_check.rules.withdrawals import WithdrawalChecker


def check_record(record: Record) -> dict[str, list[str]]:
    """Returns the messages of each violated rule."""
    violations, timeline = Violations(), Timeline(record.answers)
    check_rule = violations.check_rule
    replay, reads = Replay(record, timeline, check_rule), ReadChecker(record, timeline, check_rule)
    for position, entry in enumerate(record.history):
        reads.check_reads(replay, position)
        replay.check_entry(entry, position)
    reads.check_reads(replay, len(record.history))
    check_certified_answers(replay, check_rule)
    check_plain_answers(record, check_rule)
    check_gateways(record, check_rule, replay.positions_by_content, timeline.get_proven_size)
    check_scenarios(record, check_rule, timeline.get_proven_size)
    WithdrawalChecker(record, timeline, check_rule).check_requests()
    check_statements(record, check_rule, timeline.get_proven_size)
    check_refusals(replay, check_rule)
    check_final_state(replay, check_rule)
    check_measurements(record, check_rule)
    for rule, messages in record.runtime_failures.items():
        for message in messages:
            check_rule(False, rule, message)
    return violations.messages
