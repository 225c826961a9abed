"""Waiting transfers and trades, between this client and the `meridel` program."""

import datetime
import json
import uuid
from dataclasses import replace

import pytest
from test_delivery import get_error_code
from test_devnet import BANKS, DATE, OPENING_BALANCE, pass_motion, run_command, run_devnet

import meridel
from meridel import Outcome, Priority, TradeTerms, Transfer, cancellation, codec, formats, proofs, transport


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("queue")
    with run_devnet(path):
        yield path


def get_config(directory, index):
    return directory / "banks" / BANKS[index] / "client.toml"


def open_queue(directory, index):
    return meridel.TransferQueue(meridel.Client.from_config_file(get_config(directory, index)))


def submit_transfers(queue, batch_id, transfers, /, **options):
    return queue.client.submit_batch(queue.client.sign_batch(batch_id, DATE, transfers, **options))


def test_offsetting_transfers_settle_in_a_resolution_that_every_reader_verifies(directory):
    first, second, uetr = open_queue(directory, 0), open_queue(directory, 1), uuid.uuid4()
    amounts = (3 * OPENING_BALANCE, 50 * OPENING_BALANCE)
    transfers = [Transfer(BANKS[1], "EUR", amounts[0], "offset", uetr), Transfer(BANKS[1], "EUR", amounts[1])]
    receipt = submit_transfers(first, "waiting", transfers, queue=Priority.NORMAL)
    assert first.wait_for_outcomes(receipt, 0.1).outcomes == (Outcome.QUEUED,) * 2
    assert [queued.transfer for queued in second.list_transfers(BANKS[0])] == transfers
    assert submit_transfers(first, "copy", transfers[:1]).outcomes == (Outcome.WAITING_UETR,)

    submit_transfers(second, "back", [Transfer(BANKS[0], "EUR", amounts[0] - 5)], queue=Priority.URGENT)
    status = first.wait_for_outcomes(receipt)
    assert (status.outcomes, status.is_final) == ((Outcome.SETTLED, Outcome.QUEUED), False)
    position = status.transfers[0].position
    path = directory / "resolution.json"
    path.write_text(meridel.format_json(first.client.build_receipt_file(first.client.get_receipt(position))))
    assert len(run_command("verify", path, "--genesis", directory / "genesis.json")["transfers"]) == 2

    assert get_error_code(second.cancel_transfers, receipt) == "not_found"
    for _ in range(2):
        assert first.cancel_transfers(receipt).outcomes == (Outcome.SETTLED, Outcome.CANCELLED)
    history = meridel.History.from_config_file(get_config(directory, 0))
    for is_indexed in (False, True):
        if is_indexed:
            run_command("index", "--config", get_config(directory, 0))
        matches = history.find_transfers(batch_id="waiting", allow_stale=is_indexed).transfers
        assert [match.outcome for match in matches] == ["queued", "queued", "settled", "cancelled"]
        assert {match.batch_position for match in matches} == {receipt.position}
        assert history.find_transfers(uetr=uetr).transfers[-1].position == position
        movements = history.read_feed(position, limit=1, allow_stale=is_indexed).movements
        assert [movement.amount for movement in movements] == [amounts[0] - 5, -amounts[0]]
        assert movements[1].source.batch_position == receipt.position
    assert history.client.get_balance("EUR").balance == OPENING_BALANCE - 5


def test_a_leg_of_this_client_pairs_with_one_of_the_program_and_its_terms_are_content(directory):
    queue, leg, terms = (
        open_queue(directory, 2),
        Transfer(BANKS[3], "EUR", 100),
        TradeTerms("FX 1", "USD", 110),
    )
    for transfers, options in [
        ([leg, leg], {"trade": terms}),
        ([leg], {"trade": replace(terms, receive_currency="EUR")}),
        ([leg], {"trade": replace(terms, trade_id="FX\n")}),
        ([replace(leg, creditor=BANKS[2])], {"trade": terms}),
        ([leg], {"queue": Priority.NORMAL, "atomic": True}),
    ]:
        with pytest.raises(meridel.InvalidDataError) as raised:
            submit_transfers(queue, "invalid", transfers, **options)
        assert raised.value.code == "malformed"
    receipt = submit_transfers(queue, "leg", [leg], trade=terms)
    assert [queued.trade for queued in queue.list_transfers()] == [terms]
    assert submit_transfers(queue, "leg", [leg]).result == meridel.Conflict()
    path = directory / "leg.csv"
    path.write_text(f"creditor,currency,amount\n{BANKS[2]},USD,1.10\n")
    options = ("--trade-id", "FX 1", "--receive-currency", "EUR", "--receive-amount", "1.00")
    identity = ("--config", get_config(directory, 3), "--batch-id", "leg", "--date", str(DATE))
    assert run_command("submit", path, *identity, *options)["outcomes"] == ["settled"]
    assert queue.wait_for_outcomes(receipt).outcomes == (Outcome.SETTLED,)


def test_a_read_proves_the_whole_queue_in_its_order(directory, monkeypatch):
    queue, checks = open_queue(directory, 4), []
    transfers = [Transfer(BANKS[0], "EUR", amount * OPENING_BALANCE) for amount in (2, 3)]
    submit_transfers(queue, "two", transfers, queue=Priority.NORMAL)
    monkeypatch.setattr(meridel.client, "verify_read", lambda *arguments: checks.append(arguments))
    first, second = queue.list_transfers()
    proof, query, membership = checks[0]
    proofs.verify_read(proof, query, membership)
    for forged in [None, (), (first,), (second, first), (first, replace(second, priority=Priority.URGENT))]:
        assert (
            get_error_code(proofs.verify_read, replace(proof, queue=forged), query, membership)
            == "invalid_proof"
        )
    monkeypatch.undo()
    pass_motion(directory, "suspend", BANKS[4])
    assert queue.list_transfers() == ()


def test_the_largest_resolution_is_within_the_limits_of_an_answer():
    transfer = Transfer("AAAADEFFAAA", "EUR", 10**14, "\1" * 140, uuid.uuid4())
    queued = formats.QueuedTransfer(
        *("BBBBDEFFBBB", "\U0001f600" * 35, datetime.date(2027, 1, 8), 2**48, 9999, False, transfer),
        *(Priority.NORMAL, 2**48, Outcome.MEMBER_SUSPENDED),
        utc_offset_minutes=-720,
        trade=TradeTerms('"' * 35, "USD", 10**18 - 1),
    )
    value = [codec.build_codec(formats.QueuedTransfer).to_json(queued)] * 16_384
    text = json.dumps(value, separators=(",", ":"), ensure_ascii=False)
    # The rest is for the other entries of a page, and for its certificate.
    assert len(text.encode()) < transport.MAX_RESPONSE_BYTES - (2 << 20)
    assert not codec._has_more_values(text, transport.MAX_RESPONSE_VALUE_COUNT - 50_000)


@pytest.mark.parametrize("is_leg", [False, True])
def test_a_cancellation_stops_a_copy_under_another_spelling_but_no_correction(directory, is_leg):
    queue, number = open_queue(directory, 2), 42 + is_leg
    transfer = Transfer(BANKS[3], "EUR", 900 * OPENING_BALANCE)
    options = {"trade": TradeTerms("unmatched", "USD", 1)} if is_leg else {"queue": Priority.NORMAL}
    receipt = submit_transfers(queue, f"'0{number}", [transfer], **options)
    assert queue.cancel_transfers(receipt).outcomes == (Outcome.CANCELLED,)
    for batch_id, copy_options in [(f"{number}", {}), (f'="{number}.00"', options)]:
        with pytest.raises(meridel.BatchCancelledError):
            submit_transfers(queue, batch_id, [transfer], **copy_options)
    assert submit_transfers(queue, f"{number}", [replace(transfer, amount=1)]).outcomes == (Outcome.SETTLED,)


def test_only_whole_numbers_are_normalized():
    spellings = ["0", "00,0", "010", "'10.00", '="0010"', "10.000", "10.", "\u0661", '\'="1"', "a1", "1\n"]
    expected = ["0", "0", "10", "10", "10", *spellings[5:]]
    assert list(map(cancellation.normalize_batch_id, spellings)) == expected
