"""What a client downloads of a long member list."""

import concurrent.futures
import threading

import pytest
from test_devnet import BANKS, open_client, pass_motion, run_command, run_devnet

import meridel
from meridel import member_update, transport


@pytest.fixture
def directory(tmp_path, monkeypatch):
    for module in (member_update, meridel.client):
        monkeypatch.setattr(module, "MIN_LONG_LIST_COUNT", 0)
    monkeypatch.setattr(meridel.client, "_MIN_REPLAY_SECONDS", 3600)
    with run_devnet(tmp_path / "devnet"):
        yield tmp_path / "devnet"


def intercept_requests(monkeypatch, text, on_request):
    send_request = transport.Session.send_request

    def send_observed_request(session, path, *arguments):
        if text in path:
            on_request()
        return send_request(session, path, *arguments)

    monkeypatch.setattr(transport.Session, "send_request", send_observed_request)


def test_no_change_of_a_member_needs_a_download(directory, tmp_path, monkeypatch):
    client, bank, downloads = open_client(directory), "NNNNDEFF", []
    intercept_requests(monkeypatch, "include_members=true", lambda: downloads.append(None))

    def rotate_key(bank, role):
        key, public = tmp_path / f"{bank}-{role}.key", tmp_path / f"{bank}-{role}.json"
        options = "--genesis", directory / "genesis.json", "--key-output", key, "--public-output", public
        run_command("keys", "rotate", "--bank", bank, "--role", role, *options)
        return public

    # Otherwise the client would take the list that each command stores.
    client._member_file = None
    port = client.genesis.members[4].addresses.peer.rpartition(":")[2]
    client.get_members()
    downloads.clear()
    run_command("keys", "generate", "--bank", bank, "--directory", tmp_path / bank, "--no-node")
    for action in [
        ("register", tmp_path / bank / "member.json"),
        *(("replace-key", rotate_key(bank, role)) for role in meridel.KeyRole),
        ("change-addresses", bank, "--host", "127.0.0.1", "--base-port", port),
        ("exclude", BANKS[4]),
        ("readmit", rotate_key(BANKS[4], "voting")),
    ]:
        epoch = client.get_status().epoch
        pass_motion(directory, *action)
        proof = client.read_state(include_members=True)
        assert member_update.compute_members_hash(proof.members) == proof.state.members_hash
        assert client.get_status().epoch > epoch
        assert not downloads, action
    open_client(directory).get_status()
    paths = []
    intercept_requests(monkeypatch, "/v1/epoch-links", lambda: paths.append(None))
    assert open_client(directory).get_status().epoch == client.get_status().epoch
    assert not paths, "a new client has downloaded the stored links"


def test_one_download_outlasts_the_calls_and_delays_no_other(directory, tmp_path, monkeypatch):
    run_command("keys", "generate", "--bank", "NNNNDEFF", "--directory", tmp_path / "new", "--no-node")
    pass_motion(directory, "register", tmp_path / "new" / "member.json")
    monkeypatch.setattr(member_update, "_MAX_REPLAYED_EPOCH_COUNT", 0)
    monkeypatch.setattr(meridel.client, "_MAX_AWAITED_MEMBER_COUNT", 0)
    client = meridel.Client(meridel.read_genesis(directory / "genesis.json"), BANKS[0], timeout=0.5)
    has_started, may_end = threading.Event(), threading.Event()
    intercept_requests(monkeypatch, "include_members=true", lambda: (has_started.set(), may_end.wait()))
    client._has_read_members = True
    while not has_started.is_set():
        with pytest.raises(meridel.NoAnswerError):
            client.get_members()
    update = client._member_update
    # A call that only refreshes its nodes waits for this event.
    assert update.has_ended_or_is_slow.is_set()
    with pytest.raises(meridel.NoAnswerError):
        client.get_members()
    client.timeout = 120
    assert client.get_status().epoch == 1
    assert client._member_update is update
    may_end.set()
    assert len(client.get_members()) == len(BANKS) + 1


def test_no_call_waits_while_another_thread_uses_the_member_file(directory):
    client = open_client(directory, timeout=120)
    with concurrent.futures.ThreadPoolExecutor() as executor, client._member_lock:
        assert executor.submit(client.get_status).result(timeout=120).epoch == 0


def test_an_update_that_takes_too_long_gives_way_to_a_download(directory, tmp_path, monkeypatch):
    client, downloads = open_client(directory, timeout=120), []
    client.get_members()
    run_command("keys", "generate", "--bank", "NNNNDEFF", "--directory", tmp_path / "new", "--no-node")
    pass_motion(directory, "register", tmp_path / "new" / "member.json")
    # The command has stored the new list.
    client._member_file = None
    for name in ("_MIN_REPLAY_SECONDS", "_REPLAY_SECONDS_PER_MEMBER"):
        monkeypatch.setattr(meridel.client, name, 0)
    intercept_requests(monkeypatch, "include_members=true", lambda: downloads.append(None))
    assert len(client.get_members()) == len(BANKS) + 1
    assert downloads
