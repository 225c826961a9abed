"""The largest answers that a correct node can give are within the client's limits."""

import datetime
import json
import uuid

import pytest
from test_client import Ledger, start_node  # noqa: F401
from test_vectors import LEDGERS, VECTORS

import meridel
from meridel import codec, formats, transport

# For a certificate of 4,096 voters with Ed25519 signatures, and the proofs.
CERTIFICATE_BYTES, CERTIFICATE_VALUE_COUNT = 600_000, 10_000


def format_copies(value, count):
    values = [codec.build_codec(type(value)).to_json(value)] * count
    return json.dumps(values, separators=(",", ":"), ensure_ascii=False)


def assert_within_limits(text, max_bytes):
    assert len(text.encode()) + CERTIFICATE_BYTES < max_bytes
    assert not codec._has_more_values(text, transport.MAX_RESPONSE_VALUE_COUNT - CERTIFICATE_VALUE_COUNT)


@pytest.mark.parametrize("reference", [None, "\1", "\1" * 140])
def test_a_full_page_that_ends_with_a_full_resolution_is_within_the_limits(reference):
    queued = formats.QueuedTransfer(
        *("BBBBDEFFBBB", "\U0001f600" * 35, datetime.date(2027, 1, 8), 2**48, 9999, False),
        meridel.Transfer("AAAADEFFAAA", "EUR", 10**14, "\1" * 140, uuid.uuid4()),
        *(formats.Priority.NORMAL, 2**48, formats.Outcome.MEMBER_SUSPENDED),
        utc_offset_minutes=-720,
        trade=formats.TradeTerms('"' * 35, "USD", 10**18 - 1),
    )
    transfer = meridel.Transfer("AAAADEFF", "EUR", 1, reference)
    count = (256 << 10) // (len(codec.encode(meridel.Transfer, transfer)) + 1)
    outcomes = json.dumps(["insufficient_funds"] * count)
    text = format_copies(transfer, count) + outcomes + format_copies(queued, 16_384)
    assert_within_limits(text, transport.MAX_RESPONSE_BYTES)


@pytest.mark.parametrize("name", LEDGERS)
@pytest.mark.parametrize("alias_length", [2, 30, 43, 70])
def test_the_longest_member_list_is_within_the_limits(name, alias_length):
    fields = vars(Ledger(VECTORS[name]).genesis.members[0])
    changes = {"addresses": formats.Addresses("", "", ""), "aliases": ("\1" * alias_length,) * 16}
    record = formats.MemberRecord(formats.Member(**{**fields, **changes}), formats.ExcludedStatus(2**48))
    count = min(10_000, (12 << 20) // (len(codec.encode(formats.MemberRecord, record)) - 8))
    assert_within_limits(format_copies(record, count), transport.MAX_MEMBER_RESPONSE_BYTES)


def test_only_a_read_of_the_members_may_exceed_the_limit_of_a_page(start_node):  # noqa: F811
    ledger, refusal = Ledger(VECTORS[LEDGERS[0]]), {"code": "halted", "message": ""}
    node = start_node(lambda path: (400, {**refusal, "padding": "x" * transport.MAX_RESPONSE_BYTES}))
    client = ledger.build_client([node], timeout=3)
    for include_members, expected in [(True, "malformed"), (False, "unavailable")]:
        with pytest.raises(meridel.NoAnswerError) as raised:
            client.read_state(include_members=include_members)
        assert raised.value.failures[node.bank].code == expected
