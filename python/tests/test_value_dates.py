"""The offset that a batch signs for its value date."""

import datetime
import pickle
import struct
import subprocess
import sys
import zoneinfo
from dataclasses import replace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from test_client import LEDGERS, VECTORS, Ledger, start_node  # noqa: F401
from test_vectors import parse_value

import meridel

TOKYO_OFFSET_MINUTES = 540


@pytest.fixture
def old_ledger():
    return next(ledger for name in LEDGERS if (ledger := Ledger(VECTORS[name])).genesis.version < 4)


def sign_offset(client):
    client._payment_key = Ed25519PrivateKey.generate()
    transfers = [meridel.Transfer(client.bank, "EUR", 1)]
    return client.sign_batch(
        "a", datetime.datetime.now(datetime.UTC).date(), transfers
    ).batch.utc_offset_minutes


@pytest.fixture
def outdated_host_database(tmp_path):
    """It has Tokyo at UTC+1."""
    (tmp_path / "Asia").mkdir()
    counts, rule = struct.pack(">6l", 0, 0, 0, 0, 1, 4), struct.pack(">lBB", 3600, 0, 0)
    (tmp_path / "Asia/Tokyo").write_bytes(b"TZif" + bytes(16) + counts + rule + b"JST\0")
    zoneinfo.reset_tzpath([tmp_path])
    zoneinfo.ZoneInfo.clear_cache()
    yield
    zoneinfo.reset_tzpath()
    zoneinfo.ZoneInfo.clear_cache()


@pytest.mark.usefixtures("outdated_host_database")
def test_the_database_of_the_host_sets_no_offset(old_ledger, tmp_path):
    (tmp_path / "genesis.json").write_text(meridel.format_json(old_ledger.genesis))
    path = tmp_path / "client.toml"
    path.write_text('genesis = "genesis.json"\nbank = "B001ZZT0"\nbusiness_time_zone = "asia/TOKYO"\n')
    client = meridel.Client.from_config_file(path)
    client.rules_version = 4
    assert sign_offset(client) == TOKYO_OFFSET_MINUTES
    assert pickle.loads(pickle.dumps(client.business_time_zone)) == client.business_time_zone
    client.business_time_zone = zoneinfo.ZoneInfo("Asia/Tokyo")
    assert sign_offset(client) == TOKYO_OFFSET_MINUTES
    client.business_time_zone = datetime.timezone(datetime.timedelta(hours=-3))
    assert sign_offset(client) == -180
    path.write_text(path.read_text().replace("TOKYO", "Atlantis"))
    with pytest.raises(meridel.InvalidDataError, match="business_time_zone is 'asia/Atlantis'"):
        meridel.Client.from_config_file(path)


@pytest.mark.parametrize(
    ("own_status", "other_statuses", "expected"),
    [
        ((99, 4), [(99, 3)] * 3, 0),
        ((99, 3), [(99, 4)] * 3, None),
        (None, [(99, 3), (99, 4), (99, 4)], 0),
        (None, [(99, 4), (99, 3), (99, 3)], None),
        (None, [(99, 4), None, None], None),
        ((0, 3), [(99, 4)] * 3, 0),
    ],
)
def test_a_receipt_makes_every_client_of_the_directory_sign_offsets_after_an_upgrade(
    old_ledger,
    start_node,  # noqa: F811
    tmp_path,
    own_status,
    other_statuses,
    expected,
):
    def answer_with_status(status):
        answer = (200, {"epoch": status[0], "rules_version": status[1]}) if status else (200, [])
        return lambda path: answer if path == "/v1/node-status" else old_ledger.answer_honestly(path)

    def create_client(directory):
        return meridel.Client(old_ledger.genesis, bank, nodes=nodes, timeout=60, state_directory=directory)

    nodes = [start_node(answer_with_status(status)) for status in (*other_statuses, own_status)]
    chain = meridel.Client(old_ledger.genesis, "B001ZZT0").epoch_chain
    chain.add_links(parse_value(meridel.ReceiptFile, old_ledger.file).epoch_links)
    nodes = [
        replace(node, bank=voter.bank) for node, voter in zip(nodes, chain.get_newest().voters, strict=False)
    ]
    bank = nodes[-1].bank
    client, idle_client = create_client(tmp_path), create_client(tmp_path)
    assert sign_offset(client) is None
    client.submit_batch(old_ledger.batch)
    assert [sign_offset(each) for each in (client, idle_client, create_client(tmp_path))] == [expected] * 3
    assert sign_offset(create_client(tmp_path / "other")) is None


def list_value_dates(ledger, start, hour_count):
    """Returns the signed and the true value date for each half hour in which a queued batch can settle."""
    zone = zoneinfo.ZoneInfo("Europe/Berlin")
    client = meridel.Client(
        ledger.genesis, "B001ZZT0", payment_key=Ed25519PrivateKey.generate(), business_time_zone=zone
    )
    client.rules_version, start = 4, datetime.datetime.fromisoformat(start)
    times = [start + datetime.timedelta(minutes=30 * index) for index in range(2 * hour_count + 1)]
    signed = client.sign_batch(
        "a",
        start.date(),
        [meridel.Transfer("B002ZZT0", "EUR", 1)],
        not_before_ms=int(start.timestamp()) * 1000,
        expires_at_ms=int(times[-1].timestamp()) * 1000,
        queue=meridel.Priority.NORMAL,
    )
    offset = datetime.timezone(datetime.timedelta(minutes=signed.batch.utc_offset_minutes))
    return [[time.astimezone(each).date() for time in times] for each in (offset, zone)]


@pytest.mark.parametrize(
    "start", ["2099-10-25T01:30+02:00", "2099-03-29T01:30+01:00", "2099-07-01T23:40+02:00"]
)
def test_a_waiting_batch_has_its_business_day_across_a_clock_change(old_ledger, start):
    signed_dates, expected = list_value_dates(old_ledger, start, 24)
    assert signed_dates == expected


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_known_issue_a_librarys_batch_that_waits_two_midnights_across_a_clock_change(old_ledger):
    signed_dates, expected = list_value_dates(old_ledger, "2099-10-24T12:10+02:00", 48)
    if signed_dates != expected:
        pytest.fail("one offset cannot date both midnights")


def test_the_rules_version_is_fetched_after_the_main_thread_has_returned():
    source = """
import threading, types
from meridel import Node, rule_version

def fetch_version():
    threading.main_thread().join()
    node = Node("B002ZZT0", "", b"")
    membership = types.SimpleNamespace(fault_bound=0, voters=[node])
    print(rule_version.fetch_rules_version(lambda *_: 4, [node], "B001ZZT0", membership))

threading.Thread(target=fetch_version).start()
"""
    result = subprocess.run([sys.executable, "-c", source], capture_output=True, text=True, timeout=60)
    assert result.stdout == "4\n", result.stderr
