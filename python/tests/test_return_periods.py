"""A return rests on no ledger time that a reset may turn back."""

import time
import uuid
from types import SimpleNamespace

import pytest

from meridel import History
from meridel.errors import InvalidDataError, NoAnswerError

DAY_MS = 86_400_000
BANK, DEBTOR, UETR = "B002ZZT0", "B001ZZT0", uuid.UUID(int=1)


def build_return(ledger_day, credit_day, return_day=None):
    """The days count from the local clock. The return, if any, follows the credit in the ledger."""
    now_ms = time.time_ns() // 1_000_000

    def list_movements(position, day, amount):
        time_ms = now_ms + (day or 0) * DAY_MS
        movement = SimpleNamespace(position=position, time_ms=time_ms, currency="EUR", amount=amount)
        return [] if day is None else [movement]

    view = SimpleNamespace(
        time_ms=now_ms + ledger_day * DAY_MS,
        confirmed_time_ms=now_ms,
        list_uetr_movements=lambda keys: [
            list_movements(0, credit_day, 500),
            list_movements(1, return_day, -500),
        ],
    )
    history = History.__new__(History)
    history.client = SimpleNamespace(bank=BANK)
    history._run_query = lambda query, allow_stale: query(view)
    return history.build_return(UETR, DEBTOR, "EUR", 500)


def test_a_refusal_waits_while_ledger_time_is_ahead():
    with pytest.raises(NoAnswerError):
        build_return(ledger_day=365, credit_day=0)
    assert build_return(ledger_day=5, credit_day=0).amount == 500
    with pytest.raises(InvalidDataError, match="in the last 90 days"):
        build_return(ledger_day=365, credit_day=-91)


def test_a_credit_from_a_wrong_time_is_returned_once():
    assert build_return(ledger_day=0, credit_day=270).amount == 500
    with pytest.raises(InvalidDataError, match="was returned at position 1"):
        build_return(ledger_day=0, credit_day=270, return_day=-95)
