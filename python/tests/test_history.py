"""Lookups, the feed and statements with the index that `meridel index` writes, against real nodes."""

import threading
import time
import uuid
from pathlib import Path

import pytest
from test_devnet import (
    BANKS,
    DATE,
    OPENING_BALANCE,
    get_config_path,
    open_client,
    pass_motion,
    run_command,
    run_devnet,
)

import meridel
from meridel import Transfer

END_MS = 2**62


def build_uetr(number):
    return uuid.UUID(int=number, version=4)


def pay_transfers(client, number):
    """The batch spans several blocks of a segment."""
    transfers = [
        Transfer(
            BANKS[index % 3],
            ("EUR", "USD")[index % 2],
            index + 1,
            f"R-{index}",
            build_uetr(1000 * number + index),
        )
        for index in range(150)
    ]
    batch = client.sign_batch(f"b-{number}", DATE, [*transfers, Transfer(BANKS[0], "EUR", 10**18 - 1, "R-7")])
    return client.submit_batch(batch).receipt.entry.time_ms


def collect_answers(history, times_ms):
    return (
        [history.find_transfers(uetr=build_uetr(number)) for number in (0, 1149, 3001, 999)],
        [history.find_transfers(reference="R-7", cursor=cursor) for cursor in (0, 2)],
        history.find_transfers(batch_id="b-1"),
        [history.read_feed(cursor, limit=limit) for cursor, limit in ((0, 10_000), (1, 1), (5, 1))],
        [
            history.get_statement("EUR", start_ms, end_ms)
            for start_ms in times_ms
            for end_ms in (*times_ms, END_MS)
            if start_ms < end_ms
        ],
    )


def test_a_scan_leaves_a_node_that_serves_single_entries(tmp_path, monkeypatch):
    directory, asked_banks = tmp_path / "devnet", []
    request_page = meridel.client._request_page

    def request_from_liar(session, position, limit):
        asked_banks.append(session.node.bank)
        time.sleep(0.2)
        return request_page(session, position, 1 if session.node.bank == BANKS[0] else limit)

    with run_devnet(directory):
        client = open_client(directory)
        for number in range(12):
            client.submit_batch(client.sign_batch(f"b-{number}", DATE, [Transfer(BANKS[1], "EUR", 1)]))
        monkeypatch.setattr(meridel.client, "_request_page", request_from_liar)
        assert len(list(client.read_history())) == 12
    assert asked_banks.count(BANKS[0]) < 12


def test_notifications_leave_a_node_that_answers_just_before_the_hedge(tmp_path, monkeypatch):
    directory, asked_banks = tmp_path / "devnet", []
    send_request = meridel.transport.Session.send_request

    def send_with_delay(session, *arguments):
        asked_banks.append(session.node.bank)
        time.sleep(1.2 * (session.node.bank == BANKS[0]))
        return send_request(session, *arguments)

    with run_devnet(directory):
        history = meridel.History(open_client(directory))
        pay_transfers(history.client, 0)
        monkeypatch.setattr(meridel.transport.Session, "send_request", send_with_delay)
        monkeypatch.setattr(meridel.hedging.LatencyEstimate, "compute_hedge_delay", lambda self: 4.0)
        assert history.wait_for_movements(0, 60).movements
        asked_banks.clear()
        assert history.wait_for_movements(0, 60).movements
    assert asked_banks[0] != BANKS[0]


def refuse_segments(path, *arguments, open_path=Path.open, **options):
    """Replaces `Path.open`, since no mode keeps out root."""
    if path.suffix == ".segment":
        raise PermissionError(path)
    return open_path(path, *arguments, **options)


def test_answers_are_equal_with_a_current_a_lagging_a_damaged_and_no_index(tmp_path, monkeypatch):
    directory = tmp_path / "devnet"
    with run_devnet(directory):
        config, client = get_config_path(directory), open_client(directory)
        other = meridel.Client.from_config_file(directory / "banks" / BANKS[1] / "client.toml")
        history, times_ms = meridel.History.from_config_file(config), [0]
        pass_motion(directory, "fund", BANKS[0], "EUR", "5.00")
        for number in range(4):
            times_ms.append(pay_transfers((client, other)[number % 2], number))
            if number in (0, 2):
                run_command("index", "--config", config)
        expected = collect_answers(meridel.History(client), times_ms)
        lookups, (by_reference, _), _, (feed, *_), _ = expected
        assert [[found.position for found in page.transfers] for page in lookups] == [[1], [2], [4], []]
        assert [found.outcome for found in by_reference.transfers] == ["settled", "insufficient_funds"] * 4
        rust_movements = run_command("feed", "--config", config)["movements"]
        assert [movement.amount for movement in feed.movements] == [
            movement["amount"] for movement in rust_movements
        ]
        statement = history.get_statement("EUR", 0, END_MS)
        assert (statement.opening_balance, statement.closing_balance) == (
            OPENING_BALANCE,
            client.get_balance("EUR").balance,
        )

        assert collect_answers(history, times_ms) == expected
        stale = history.find_transfers(reference="R-7", allow_stale=True)
        assert (stale.transfers, stale.complete) == (by_reference.transfers[:6], False)
        index_directory = Path(run_command("index", "--config", config)["directory"])
        assert collect_answers(history, times_ms) == expected
        path = sorted(index_directory.iterdir())[1]
        original = path.read_bytes()
        for damaged in (b"", original[:20] + bytes([original[20] ^ 1]) + original[21:]):
            path.write_bytes(damaged)
            with pytest.warns(UserWarning, match="is damaged"):
                answers = (history.find_transfers(uetr=build_uetr(0), cursor=1), history.read_feed())
            assert answers == (lookups[0], feed)
        path.write_bytes(original)
        with monkeypatch.context() as patch:
            patch.setattr(Path, "open", refuse_segments)
            with pytest.warns(UserWarning, match="is damaged"):
                assert history.read_feed() == feed

        assert history.wait_for_movements(5, 0.05) == meridel.FeedPage((), 5, complete=True)
        threading.Timer(0.1, pay_transfers, (other, 4)).start()
        assert len(history.wait_for_movements(5, 60, credits_only=True).movements) == 50
        with pytest.raises(meridel.InvalidDataError, match="exactly one"):
            history.find_transfers(reference="a", batch_id="b")
        assert history.get_statement("EUR", 0, times_ms[1]).is_final
        with monkeypatch.context() as patch:
            patch.setattr("time.time_ns", lambda: (times_ms[1] - 86_400_000) * 1_000_000)
            assert not history.get_statement("EUR", 0, times_ms[1]).is_final
    assert history.read_feed(allow_stale=True) == meridel.FeedPage(feed.movements, 5, complete=False)
    assert history.read_feed(6, allow_stale=True) == meridel.FeedPage((), 6, complete=False)
    assert history.get_statement("EUR", 0, times_ms[1], allow_stale=True).is_final
    confirmation = (index_directory / "confirmation").rename(tmp_path / "confirmation")
    assert not history.get_statement("EUR", 0, times_ms[1], allow_stale=True).is_final
    confirmation.rename(index_directory / "confirmation")
    # Every entry is now a day ahead of the clock, as before a reset of ledger time.
    monkeypatch.setattr("time.time_ns", lambda: (times_ms[1] - 86_400_000) * 1_000_000)
    assert not history.get_statement("EUR", 0, times_ms[1], allow_stale=True).is_final
