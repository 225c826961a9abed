"""The client against mock nodes on loopback, which replay the test vectors."""

import datetime
import http.client
import http.server
import io
import json
import multiprocessing
import os
import socket
import ssl
import threading
import time
import types
import zoneinfo
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from test_vectors import LEDGERS, VECTORS, parse_value

import meridel
from meridel import failover, formats, hedging, member_list, signatures, transport
from meridel.membership import EpochChain


class Ledger:
    def __init__(self, vectors):
        self.genesis = parse_value(meridel.Genesis, vectors["genesis"])
        self.links = vectors["epoch_links"]
        values = {case["name"]: (case["type"], case["value"]) for case in vectors["valid"]}.values()
        files = [
            value
            for kind, value in values
            if kind == "receipt_file" and "batch" in value["receipt"]["entry"]["body"]
        ]
        self.file = max(files, key=lambda file: len(file["epoch_links"]))
        self.receipt = self.file["receipt"]
        self.batch = parse_value(meridel.SignedBatch, self.receipt["entry"]["body"]["batch"]["batch"])
        self.other_receipt = next(file["receipt"] for file in files if file is not self.file)
        self.old_read = next(value["proof"] for kind, value in values if kind == "read")

    def answer_honestly(self, path):
        if path.startswith("/v1/epoch-links"):
            first_epoch = int(path.split("=")[1])
            return 200, self.links[first_epoch : first_epoch + 1]
        return 200, self.receipt

    def answer_with(self, value):
        return lambda path: self.answer_honestly(path) if "epoch-links" in path else (200, value)

    def build_client(self, nodes, timeout=60):
        return meridel.Client(self.genesis, self.batch.batch.debtor, nodes=nodes, timeout=timeout)


@pytest.fixture(params=LEDGERS)
def ledger(request):
    return Ledger(VECTORS[request.param])


@pytest.fixture
def start_node():
    servers = []

    def start_server(answer, tls_key=None, seen_headers=None):
        class Handler(http.server.BaseHTTPRequestHandler):
            def send_answer(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if seen_headers is not None:
                    seen_headers.append(self.headers)
                if answer is None:
                    self.rfile.read(1)  # Returns when the client closes the connection.
                    return
                status, value = answer(self.path)
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(value).encode())

            do_GET = do_POST = send_answer  # noqa: N815

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        if tls_key is not None:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            transport.load_identity(context, tls_key)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        servers.append(server)
        return meridel.Node(f"B{len(servers):03}ZZT0", f"127.0.0.1:{server.server_port}", bytes(32))

    yield start_server
    for server in servers:
        server.shutdown()
        server.server_close()


def refuse_with(code):
    return lambda path: (400, {"code": code, "message": "refused"})


def test_fails_over_past_silent_and_lying_nodes(ledger, start_node):
    answers = [
        None,
        refuse_with("invalid_signature"),
        lambda path: (200, [] if "epoch-links" in path else ledger.receipt),
        ledger.answer_with("not a receipt"),
        ledger.answer_with({**ledger.receipt, "position": ledger.receipt["position"] + 1}),
        ledger.answer_with(ledger.other_receipt),
        ledger.answer_honestly,
    ]
    client = ledger.build_client([start_node(answer) for answer in answers])
    answer = client.submit_batch(ledger.batch)
    assert answer.receipt.entry.epoch > 0
    assert client.build_receipt_file(answer.receipt) == parse_value(meridel.ReceiptFile, ledger.file)


def build_call(attempt, nodes, timeout=60):
    membership = EpochChain(Ledger(VECTORS[LEDGERS[0]]).genesis).get_newest()
    context, latency = transport.build_pinning_context(None), hedging.LatencyEstimate(4)
    return failover.Call(attempt, nodes, context, membership, timeout, latency)


def run_call(attempt, nodes):
    return build_call(attempt, nodes).run()


def test_the_timeout_of_a_call_replaces_no_failure_of_a_node(monkeypatch):
    clock = types.SimpleNamespace(offset=0, monotonic=lambda: time.monotonic() + clock.offset)
    monkeypatch.setattr(failover, "time", clock)
    sessions = []

    def fail_attempt(session):
        sessions.append(session)
        if len(sessions) == 1:
            raise meridel.MeridelError("malformed", "the first answer")
        # Lets the call wait for a result before its deadline passes.
        time.sleep(0.1)
        clock.offset = 60
        raise meridel.NodeError("unavailable", "timed out")

    with pytest.raises(meridel.NoAnswerError) as raised:
        run_call(fail_attempt, [transport.Node("B001ZZT0", "127.0.0.1:1", bytes(32))])
    assert (raised.value.code, raised.value.failures["B001ZZT0"].code) == ("timeout", "malformed")


def test_asks_no_other_node_while_it_verifies(start_node):
    sessions = []

    def verify_slowly(session):
        sessions.append(session)
        session.send_request("/")
        # On a loaded machine, a hedge can precede the response and start just after it.
        time.sleep(hedging.MIN_HEDGE_DELAY_SECONDS)
        session_count = len(sessions)
        time.sleep(3 * hedging.MIN_HEDGE_DELAY_SECONDS)
        return len(sessions) - session_count

    assert run_call(verify_slowly, [start_node(lambda path: (200, [])) for _ in range(8)]) == 0


def test_fails_over_from_a_node_that_falls_silent_after_one_response(start_node):
    finished = threading.Event()

    def answer_once(path):
        return (200, finished.wait(60)) if path == "/second" else (200, "first")

    def send_requests(session):
        session.send_request("/first")
        return session.send_request("/second")

    nodes = [start_node(answer_once), start_node(lambda path: (200, "other"))]
    assert run_call(send_requests, nodes) == b'"other"'
    finished.set()


def test_fails_over_from_a_node_that_keeps_the_call_verifying(ledger, start_node):
    nodes = [start_node(lambda path: (200, None)) for _ in range(2)]

    def verify_responses(session):
        session.send_request("/")
        while session.node == nodes[0]:
            time.sleep(0.3)
            # The lock is free only for a session that already waits for it.
            session.end_verification()
            if len(call._active) > 1:
                time.sleep(0.1)
            session._begin_verification()
        return session.node

    membership, latency = EpochChain(ledger.genesis).get_newest(), hedging.LatencyEstimate(4)
    call = failover.Call(
        verify_responses, nodes, transport.build_pinning_context(None), membership, 20, latency
    )
    assert call.run() == nodes[1]


def test_a_negative_chunk_size_does_not_bypass_the_size_limit():
    head = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n-1\r\n"
    stream = io.BytesIO(head + bytes(2 * transport.MAX_RESPONSE_BYTES))
    stream.close = lambda: None
    response = http.client.HTTPResponse(types.SimpleNamespace(makefile=lambda mode: stream))
    response.begin()
    with pytest.raises(http.client.HTTPException):
        transport._read_body(response)
    assert stream.tell() < transport.MAX_RESPONSE_BYTES


def test_a_retry_with_another_expiry_gets_the_receipt(ledger, start_node):
    retry = replace(ledger.batch, batch=replace(ledger.batch.batch, expires_at_ms=1))
    assert (
        ledger.build_client([start_node(ledger.answer_honestly)]).submit_batch(retry).batch
        == ledger.batch.batch
    )


def test_no_receipt_means_unknown(ledger, start_node):
    with pytest.raises(meridel.UnknownResultError, match="is unknown") as raised:
        ledger.build_client([start_node(None)], timeout=0.2).submit_batch(ledger.batch)
    assert raised.value.code == "timeout"
    nodes = [
        start_node(answer)
        for answer in (refuse_with("halted"), refuse_with("overloaded"), refuse_with("halted"))
    ]
    with pytest.raises(meridel.UnknownResultError, match="is unknown") as raised:
        ledger.build_client(nodes).submit_batch(ledger.batch)
    assert raised.value.code == "halted"


def test_cancelled_is_final_only_from_enough_voters_of_a_fresh_read(ledger, start_node):
    count = len(ledger.genesis.members) - 2 * ledger.genesis.fault_bound
    nodes = [start_node(refuse_with("cancelled")) for _ in range(count)]
    with pytest.raises(meridel.UnknownResultError):
        ledger.build_client(nodes).submit_batch(ledger.batch)

    def submit_to_nodes(nodes, epochs):
        client = ledger.build_client(nodes)
        client.get_status = lambda: types.SimpleNamespace(epoch=epochs.pop(0))
        client.submit_batch(ledger.batch)

    with pytest.raises(meridel.UnknownResultError):
        submit_to_nodes(nodes[1:], [0])
    epochs = [1, 0]
    with pytest.raises(meridel.BatchCancelledError, match="never will"):
        submit_to_nodes(nodes, epochs)
    assert not epochs, "a refusal from before another epoch is repeated"


@pytest.mark.parametrize(("month", "expected"), [(1, 60), (7, 120)])
def test_a_batch_has_the_utc_offset_of_its_due_time(ledger, month, expected):
    zone, bank = zoneinfo.ZoneInfo("Europe/Berlin"), ledger.batch.batch.debtor
    client = meridel.Client(
        ledger.genesis, bank, payment_key=Ed25519PrivateKey.generate(), business_time_zone=zone
    )
    client.rules_version = 4
    due = datetime.datetime(datetime.datetime.now(zone).year + 1, month, 15, tzinfo=zone)
    for not_before_ms in (int(due.timestamp()) * 1000, None):
        signed = client.sign_batch(
            "a",
            due.date(),
            [meridel.Transfer(bank, "EUR", 1)],
            expires_at_ms=1 << 60,
            not_before_ms=not_before_ms,
        )
        assert signed.batch.utc_offset_minutes == expected


def test_refuses_a_replayed_read(ledger, start_node):
    client = ledger.build_client([start_node(ledger.answer_with(ledger.old_read))], timeout=2)
    with pytest.raises(meridel.NoAnswerError, match="does not cover nonce"):
        client.get_status()


def test_sends_nothing_to_a_server_with_another_key(ledger, start_node):
    key, seen_headers = Ed25519PrivateKey.generate(), []
    node = replace(
        start_node(ledger.answer_honestly, key, seen_headers), force_tls=True, bearer_token="secret"
    )
    with pytest.raises(meridel.UnknownResultError, match="does not have the transport key"):
        ledger.build_client([node]).submit_batch(ledger.batch)
    assert seen_headers == []
    ledger.build_client([replace(node, transport_key=key.public_key().public_bytes_raw())]).submit_batch(
        ledger.batch
    )
    assert seen_headers[0]["Authorization"] == "Bearer secret"


def test_protect_loopback_of_the_configuration_uses_tls(ledger, start_node, tmp_path):
    key = Ed25519PrivateKey.generate()
    node = replace(start_node(ledger.answer_honestly, key), transport_key=key.public_key().public_bytes_raw())
    (tmp_path / "genesis.json").write_text(meridel.format_json(ledger.genesis))
    path = tmp_path / "client.toml"
    path.write_text('genesis = "genesis.json"\nbank = "B001ZZT0"\nprotect_loopback = true\n')
    client = meridel.Client.from_config_file(path, nodes=[node], timeout=20)
    assert client.submit_batch(ledger.batch).position == ledger.receipt["position"]


def test_each_bank_fails_over_to_its_own_successor(ledger):
    banks = [member.bank for member in ledger.genesis.members]
    assert [node.bank for node in meridel.Client(ledger.genesis, banks[2]).nodes] == banks[2:] + banks[:2]


def test_refusals_of_members_without_a_vote_end_no_call(ledger, start_node):
    nodes = [replace(start_node(refuse_with("wrong_chain")), bank=f"X00{index}ZZT0") for index in range(4)]
    assert ledger.build_client([*nodes, start_node(ledger.answer_honestly)]).submit_batch(ledger.batch)


def test_a_silent_address_of_a_name_hides_no_other(start_node, monkeypatch):
    key = Ed25519PrivateKey.generate()
    node = start_node(lambda path: (200, "answer"), key)
    port, resolve = int(node.address.rpartition(":")[2]), socket.getaddrinfo

    def resolve_name(host, *arguments, **options):
        addresses = ["127.0.0.2", "127.0.0.1"] if host == "node.invalid" else [host]
        return [record for address in addresses for record in resolve(address, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    node = replace(node, address=f"node.invalid:{port}", transport_key=key.public_key().public_bytes_raw())
    with socket.create_server(("127.0.0.2", port)):
        assert run_call(lambda session: session.send_request("/"), [node]) == b'"answer"'


def test_hedge_delay_follows_the_latency():
    latency = hedging.LatencyEstimate(31)
    for seconds, expected in [(0.01, 0.5), (0.8, 1.6), (60, 4), (0.01, 0.5)]:
        for _ in range(200):
            latency.record_latency(seconds)
        assert latency.compute_hedge_delay() == pytest.approx(expected)


def test_saturated_cluster_refuses_batches_without_a_copy_of_each(ledger, start_node, monkeypatch):
    monkeypatch.setattr(hedging, "MIN_HEDGE_DELAY_SECONDS", 4.0)
    copies = []
    nodes = [start_node(refuse_with("overloaded"), None, copies if index else None) for index in range(4)]
    client = ledger.build_client(nodes)
    for _ in range(20):
        with pytest.raises(meridel.UnknownResultError) as raised:
            client.submit_batch(ledger.batch)
        assert raised.value.code == "overloaded"
    assert 1 <= len(copies) <= 6


def test_a_node_that_falsely_says_overloaded_stops_no_batch(start_node):
    ledger = Ledger(VECTORS[LEDGERS[0]])
    client = ledger.build_client([start_node(refuse_with("overloaded")), start_node(ledger.answer_honestly)])
    client._window = hedging.FailoverWindow(60)
    with ThreadPoolExecutor(12) as executor:
        answers = list(executor.map(client.submit_batch, [ledger.batch] * 24))
    assert {answer.position for answer in answers} == {ledger.receipt["position"]}


def test_a_batch_without_a_permit_returns_to_the_first_node(ledger, start_node):
    refusals = iter([refuse_with("overloaded")])
    first = start_node(lambda path: next(refusals, ledger.answer_honestly)(path))
    client = ledger.build_client([first, start_node(refuse_with("overloaded"))])
    client._window = hedging.FailoverWindow(60)
    while client._window.request_permit():
        pass
    assert client.submit_batch(ledger.batch).position == ledger.receipt["position"]


@pytest.mark.parametrize("first_code", ["unavailable", "timeout", None])
def test_overloaded_means_that_no_node_took_the_batch(ledger, start_node, first_code):
    nodes = [start_node(refuse_with(code)) for code in (first_code, *["overloaded"] * 3)]
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        if first_code is None:
            nodes[0] = replace(nodes[0], address=f"127.0.0.1:{unused_socket.getsockname()[1]}")
        with pytest.raises(meridel.UnknownResultError) as raised:
            ledger.build_client(nodes).submit_batch(ledger.batch)
    assert raised.value.code == ("unavailable" if first_code else "overloaded")


def test_servers_with_other_keys_confirm_no_refusal(ledger, start_node):
    key = Ed25519PrivateKey.generate()
    nodes = [replace(start_node(ledger.answer_honestly, key), force_tls=True) for _ in range(3)]
    assert ledger.build_client([*nodes, start_node(ledger.answer_honestly)]).submit_batch(ledger.batch)


def test_nodes_that_lack_a_committed_entry_confirm_no_refusal(ledger, start_node):
    client = ledger.build_client([start_node(refuse_with("not_found")) for _ in range(4)])
    with pytest.raises(meridel.NoAnswerError, match="refuse with 'not_found'"):
        client.get_receipt(0)
    assert not client.poll_history(0)
    client.timeout = 1
    with pytest.raises(meridel.NoAnswerError, match="no verified answer within"):
        client.fetch_history_page(0)


def test_a_padded_answer_is_refused_before_it_is_decoded(ledger, start_node):
    def get_failure(transfer_count):
        receipt = json.loads(json.dumps(ledger.receipt))
        batch = receipt["entry"]["body"]["batch"]["batch"]["batch"]
        batch["transfers"] = batch["transfers"][:1] * transfer_count
        node = start_node(ledger.answer_with(receipt))
        session = transport.Session(node, None, time.monotonic() + 60, threading.Lock())
        with pytest.raises(meridel.InvalidDataError) as raised:
            ledger.build_client([node])._fetch_receipt(session, "/v1/receipts/0")
        return raised.value

    assert get_failure(20_000).code == "invalid_proof"
    assert get_failure(125_000).code == "too_large"


def test_the_value_limit_counts_nested_lists_and_no_text():
    texts = ["[,{" * 50, "\\", '"' + "," * 50]
    assert meridel.parse_json(tuple[str, ...], json.dumps(texts), max_value_count=10) == tuple(texts)
    with pytest.raises(meridel.InvalidDataError, match="more than 10 values"):
        meridel.parse_json(tuple[str, ...], json.dumps([*texts, [[[]] * 20]]), max_value_count=10)


def test_a_batch_names_no_absent_condition_that_an_older_node_would_refuse(ledger):
    client = meridel.Client(ledger.genesis, "B001ZZT0", payment_key=Ed25519PrivateKey.generate())
    transfers = [meridel.Transfer("B002ZZT0", "EUR", 1)]
    signed = client.sign_batch("b-1", datetime.date(2027, 1, 8), transfers, not_before_ms=0)
    assert list(json.loads(meridel.format_json(signed))["batch"])[-2:] == ["expires_at_ms", "not_before_ms"]


def test_only_loopback_is_plain():
    assert all(map(transport.is_loopback, ["127.0.0.1", "::1", "localhost"]))
    assert not any(
        map(transport.is_loopback, ["0.0.0.0", "192.0.2.1", "localhost.invalid", "127.0.0.1.invalid"])
    )


@pytest.mark.parametrize("amount", [12.5, 1250.0, True, "1250", 0, -1, 10**18])
def test_signs_only_exact_amounts(ledger, amount):
    client = meridel.Client(ledger.genesis, "B001ZZT0", payment_key=Ed25519PrivateKey.generate())
    with pytest.raises(meridel.InvalidDataError, match="amount"):
        client.sign_batch("b-1", datetime.date(2027, 1, 8), [meridel.Transfer("B002ZZT0", "EUR", amount)])


def test_reads_only_private_key_files_of_the_right_role(tmp_path):
    key, path = Ed25519PrivateKey.generate(), tmp_path / "payment.key"
    content = {"version": 1, "bank": "B001ZZT0", "role": "payment", "scheme": "ed25519"}
    content |= {
        "public_key": key.public_key().public_bytes_raw().hex(),
        "seed": key.private_bytes_raw().hex(),
    }
    path.write_text(json.dumps(content))
    path.chmod(0o640)
    with pytest.raises(meridel.InvalidDataError, match="chmod 600"):
        meridel.read_secret_key(path, formats.KeyRole.PAYMENT)
    path.chmod(0o440)
    assert meridel.read_secret_key(path, formats.KeyRole.PAYMENT).public_key() == key.public_key()
    path.chmod(0o600)
    assert meridel.read_secret_key(path, formats.KeyRole.PAYMENT).public_key() == key.public_key()
    with pytest.raises(meridel.InvalidDataError, match="access key"):
        meridel.read_secret_key(path, formats.KeyRole.ACCESS)


@pytest.mark.parametrize(
    ("transfer_count", "withdrawal_byte_count", "later_entry_count", "is_closing", "changes_node"),
    [
        (499, None, 0, False, True),
        (500, None, 0, False, False),
        (1, None, 0, True, False),
        (1, None, 1, True, True),
        (0, 1000, 0, False, True),
        (0, 128_000, 0, False, False),
    ],
)
def test_history_changes_its_node_only_after_a_short_page(
    ledger, monkeypatch, transfer_count, withdrawal_byte_count, later_entry_count, is_closing, changes_node
):
    receipt, batch = parse_value(formats.Receipt, ledger.receipt), ledger.batch.batch
    withdrawal = withdrawal_byte_count and formats.Withdrawal(0, bytes(withdrawal_byte_count))
    batch = replace(batch, transfers=batch.transfers[:1] * transfer_count, withdrawal=withdrawal)
    entry = replace(receipt.entry, body=replace(receipt.entry.body, batch=replace(ledger.batch, batch=batch)))
    header, node_offsets = receipt.certificate.header, []

    def fetch_page(position, limit, node_offset):
        node_offsets.append(node_offset)
        size, next_membership = position + 1 + later_entry_count, bytes(32) if is_closing else None
        commitment = replace(header.ledger, size=size, next_membership=next_membership)
        certificate = replace(receipt.certificate, header=replace(header, ledger=commitment))
        return formats.HistoryPage(formats.Frontier(position, ()), (entry,), (), certificate)

    client = ledger.build_client(None)
    monkeypatch.setattr(client, "_fetch_page", fetch_page)
    assert [position for position, _ in client.read_entries(0, 3)] == [0, 1, 2]
    assert node_offsets == ([0, 1, 2] if changes_node else [0, 0, 0])


def test_a_shared_context_is_not_used_while_a_key_is_loaded_into_it(ledger, start_node):
    """OpenSSL crashes in that case."""
    loading_lock, overlaps = threading.Lock(), []

    class CheckedContext(ssl.SSLContext):
        def load_cert_chain(self, *arguments, **options):
            overlaps.append(loading_lock.locked())
            with loading_lock:
                time.sleep(0.02)

        def wrap_socket(self, *arguments, **options):
            overlaps.append(loading_lock.locked())
            return super().wrap_socket(*arguments, **options)

    context, key = CheckedContext(ssl.PROTOCOL_TLS_CLIENT), Ed25519PrivateKey.generate()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    nodes = [replace(start_node(ledger.answer_honestly, key), ssl_context=context)]

    def submit_with_new_client(_):
        client = meridel.Client(
            ledger.genesis, ledger.batch.batch.debtor, access_key=key, nodes=nodes, timeout=60
        )
        return client.submit_batch(ledger.batch).receipt.position

    with ThreadPoolExecutor(4) as executor:
        assert set(executor.map(submit_with_new_client, range(4))) == {ledger.receipt["position"]}
    assert set(overlaps) == {False}


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
def test_forked_process_inherits_no_lock_or_permit(ledger, start_node):
    client = ledger.build_client([start_node(ledger.answer_honestly)])

    def submit_batch():
        assert client._window.request_permit()
        client.submit_batch(ledger.batch)

    while client._window.request_permit():
        pass
    process = multiprocessing.get_context("fork").Process(target=submit_batch)
    with client._member_lock, client.epoch_chain._lock, client._batch_latency._lock, client._window._lock:
        process.start()
    process.join(60)
    process.kill()
    assert process.exitcode == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_root_refuses_the_paths_of_another_user(tmp_path, ledger):
    protected, service = tmp_path / "protected", tmp_path / "service"
    for directory in (protected, service):
        directory.mkdir()
    (service / "link").symlink_to(protected)
    (tmp_path / "link").symlink_to("service")
    (service / "client.toml").touch()
    (service / "payment.key").touch(0o600)
    (service / "payment.key").write_text('{"version": 2, "role": "payment", "scheme": "ed25519", "hsm": {}}')
    os.chown(service, 65534, 65534)
    for name in ("service", "service/missing", "service/link", "link/missing", "missing/../service/link"):
        with pytest.raises(meridel.InvalidDataError, match="user 65534 controls"):
            meridel.Client(ledger.genesis, ledger.genesis.members[0].bank, state_directory=tmp_path / name)
    with pytest.raises(meridel.InvalidDataError, match="user 65534 controls"):
        meridel.Client.from_config_file(service / "client.toml")
    with pytest.raises(meridel.InvalidDataError, match="user 65534 controls"):
        signatures.read_payment_key(service / "payment.key")
    meridel.Client(ledger.genesis, ledger.genesis.members[0].bank, state_directory=protected)


def test_member_list_is_used_unless_it_names_another_chain(tmp_path, ledger):
    members = member_list.MemberList(0, ())
    member_list.MemberFile(tmp_path, b"1" * 32).write_list(members, EpochChain(ledger.genesis))
    assert member_list.MemberFile(tmp_path, b"1" * 32).read_if_changed() == members
    directory = (tmp_path / ("31" * 32)).rename(tmp_path / ("32" * 32))
    assert directory.stat().st_mode & 0o777 == 0o700
    assert member_list.MemberFile(tmp_path, b"2" * 32).read_if_changed() is None
    (directory / "members.bin").write_bytes(b"\x01" + (directory / "members.bin").read_bytes()[33:])
    assert member_list.MemberFile(tmp_path, b"2" * 32).read_if_changed() == members


def test_stored_file_is_readable_and_its_mode_follows_no_link(tmp_path, monkeypatch):
    secret_path, stored_path = tmp_path / "secret", tmp_path / "members.bin"
    secret_path.touch(0o600)

    def replace_with_link(_):
        (temporary_path,) = tmp_path.glob(".tmp*")
        temporary_path.unlink()
        temporary_path.symlink_to(secret_path)

    previous_mask = os.umask(0o077)
    member_list._replace_file(stored_path, b"")
    os.umask(previous_mask)
    assert stored_path.stat().st_mode & 0o777 == 0o644
    monkeypatch.setattr(os, "fsync", replace_with_link)
    member_list._replace_file(stored_path, b"")
    assert secret_path.stat().st_mode & 0o777 == 0o600


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_known_issue_a_fork_does_not_wait_for_a_tls_call(ledger, start_node, monkeypatch):
    """The child of such a fork can inherit a lock of OpenSSL."""
    key = Ed25519PrivateKey.generate()
    node = start_node(ledger.answer_honestly, key)
    node = replace(node, transport_key=key.public_key().public_bytes_raw(), force_tls=True)
    entered, forked, results = threading.Event(), threading.Event(), []
    do_handshake = ssl.SSLSocket.do_handshake

    def delay_handshake(connection):
        if not connection.server_side and not entered.is_set():
            entered.set()
            results.append(forked.wait(60))
        do_handshake(connection)

    monkeypatch.setattr(ssl.SSLSocket, "do_handshake", delay_handshake)
    with ThreadPoolExecutor() as pool:
        call = pool.submit(ledger.build_client([node], timeout=120).submit_batch, ledger.batch)
        assert entered.wait(60)
        if (process_id := os.fork()) == 0:
            os._exit(0)
        forked.set()
        os.waitpid(process_id, 0)
        call.result()
    if results == [True]:
        pytest.fail("the process forked while another thread was in a handshake")


def test_a_queue_cancellation_revokes_the_checks_that_precede_its_batch(ledger):
    bank = ledger.batch.batch.debtor
    client = meridel.Client(ledger.genesis, bank, payment_key=Ed25519PrivateKey.generate())
    batch = client.sign_queue_cancellation(7, 1_800_000_000_000).batch
    assert (batch.cancelled_position, batch.withdrawal.min_ledger_size) == (7, 8)
