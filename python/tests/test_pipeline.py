"""`submit_batches` against real nodes, behind a relay that can misbehave."""

import contextlib
import socket
import struct
import threading
from dataclasses import replace

import pytest
from test_devnet import BANKS, DATE, exclude_bank, open_client, run_devnet

import meridel
from meridel import Outcome, Transfer

BATCH_COUNT = 300
RECEIPT_TAG, CERTIFICATE_TAG, OVERLOADED_TAG, CANCELLED_TAG = 2, 1, 23, 33


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("pipeline") / "devnet"
    with run_devnet(path):
        yield path


def sign_batches(client, prefix, count=BATCH_COUNT, is_chained=False):
    for index in range(count):
        predecessor = f"{prefix}-{index - 1}" if is_chained and index else None
        transfers = [Transfer(BANKS[1], "EUR", 1 + index)]
        yield client.sign_batch(f"{prefix}-{index}", DATE, transfers, predecessor=predecessor)


def count_single_submissions(client):
    submissions, submit_batch = [], client.submit_batch
    client.submit_batch = lambda signed: submissions.append(signed) or submit_batch(signed)
    return submissions


def check_answers(client, prefix, answers):
    assert [answer.batch.batch_id for answer in answers] == [
        f"{prefix}-{index}" for index in range(BATCH_COUNT)
    ]
    assert {answer.outcomes for answer in answers} == {(Outcome.SETTLED,)}
    for answer in answers:
        meridel.verify_receipt_file(client.build_receipt_file(answer.receipt), client.genesis)


@contextlib.contextmanager
def run_relay(node, change_frame):
    """Yields `node` with a stream whose answers pass through `change_frame(frame, receipt_count)`."""
    host, port = node.stream_address.rsplit(":", 1)

    def copy_requests(client, server):
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                server.sendall(data)

    def serve_client(listener):
        with contextlib.suppress(OSError, struct.error), contextlib.ExitStack() as stack:
            client = stack.enter_context(listener.accept()[0])
            stack.callback(client.shutdown, socket.SHUT_RDWR)
            server = stack.enter_context(socket.create_connection((host, int(port))))
            threading.Thread(target=copy_requests, args=(client, server), daemon=True).start()
            answers, receipt_count = stack.enter_context(server.makefile("rb")), 0
            client.sendall(answers.read(8))
            while True:
                frame = answers.read(struct.unpack("<I", answers.read(4))[0])
                receipt_count += frame[0] == RECEIPT_TAG
                if frame := change_frame(frame, receipt_count):
                    client.sendall(struct.pack("<I", len(frame)) + frame)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve_client, args=(listener,), daemon=True).start()
        yield replace(node, stream_address=f"127.0.0.1:{listener.getsockname()[1]}")


def flip_bit(frame, index):
    changed = bytearray(frame)
    changed[index] ^= 1
    return bytes(changed)


def change_receipts(change, first_count=50):
    return lambda frame, count: change(frame) if frame[0] == RECEIPT_TAG and count >= first_count else frame


def refuse_with(code):
    return lambda frame: b"\0" + frame[1:9] + bytes([0, code, 0, 0, 0, 0])


def close_stream(frame):
    raise OSError


def change_outcome(frame):
    batch_end = 38 + int.from_bytes(frame[34:38], "little")
    return flip_bit(frame, batch_end + 5)


def swap_ids(frame):
    request_id = int.from_bytes(frame[1:9], "little")
    return frame[:1] + (((request_id - 1) ^ 1) + 1).to_bytes(8, "little") + frame[9:]


FAULTS = {
    "none": lambda frame, count: frame,
    "closes": change_receipts(close_stream),
    "silent": change_receipts(lambda frame: None),
    "censors": lambda frame, count: None if frame[0] == RECEIPT_TAG and count == 50 else frame,
    "outcome": change_receipts(change_outcome),
    "position": change_receipts(lambda frame: flip_bit(frame, 9)),
    "swaps": change_receipts(swap_ids, 0),
    "truncates": change_receipts(lambda frame: frame[:40]),
    "signature": lambda frame, count: flip_bit(frame, -20) if frame[0] == CERTIFICATE_TAG else frame,
    "epoch": lambda frame, count: flip_bit(frame, 5) if frame[0] == CERTIFICATE_TAG else frame,
    "overloaded": change_receipts(refuse_with(OVERLOADED_TAG)),
    "cancelled": change_receipts(refuse_with(CANCELLED_TAG)),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_every_batch_settles_once_and_a_faulty_stream_is_replaced(directory, fault):
    client = open_client(directory)
    balance = client.get_balance("EUR").balance
    with run_relay(client.nodes[0], FAULTS[fault]) as node:
        client.nodes = (node, *client.nodes[1:])
        submissions = count_single_submissions(client)
        answers = list(client.submit_batches(sign_batches(client, fault)))
    check_answers(client, fault, answers)
    assert balance - client.get_balance("EUR").balance == BATCH_COUNT * (BATCH_COUNT + 1) // 2
    assert (fault not in ("none", "closes")) <= len(submissions) < BATCH_COUNT // 10


def test_retries_conflicts_and_refusals_get_the_results_of_single_calls(directory):
    client = open_client(directory)
    answers = list(client.submit_batches(sign_batches(client, "chain", is_chained=True), max_in_flight=7))
    check_answers(client, "chain", answers)
    assert sorted(answers, key=lambda answer: answer.position) == answers
    retry, other = (
        next(sign_batches(client, "chain")),
        client.sign_batch("chain-1", DATE, answers[0].batch.transfers),
    )

    def list_batches():
        yield from (retry, other, replace(next(sign_batches(client, "forged")), signature=bytes(64)), retry)
        raise KeyError("input")

    results = client.submit_batches(list_batches())
    assert next(results).receipt.entry == answers[0].receipt.entry
    assert next(results).result == meridel.Conflict()
    refusal = next(results)
    assert (type(refusal), refusal.code) == (meridel.UnknownResultError, "invalid_signature")
    assert next(results).position == answers[0].position
    with pytest.raises(KeyError, match="input"):
        next(results)
    client.nodes = tuple(replace(node, stream_address=None) for node in client.nodes)
    assert [answer.position for answer in client.submit_batches([retry] * 2)] == [answers[0].position] * 2


def test_it_follows_an_epoch_change_and_reports_a_halt_for_every_batch(tmp_path):
    with run_devnet(tmp_path):
        client = open_client(tmp_path)
        exclude_bank(tmp_path, BANKS[4])
        check_answers(client, "next", list(client.submit_batches(sign_batches(client, "next"))))
        exclude_bank(tmp_path, BANKS[3])
        submissions = count_single_submissions(client)
        results = list(client.submit_batches(sign_batches(client, "halted")))
        assert [(type(result), result.code) for result in results] == [
            (meridel.UnknownResultError, "halted")
        ] * BATCH_COUNT
        assert len(submissions) == 1


@pytest.mark.parametrize(
    ("stream_code", "single_codes", "expected_code"),
    [
        (OVERLOADED_TAG, ["overloaded"], "overloaded"),
        (OVERLOADED_TAG, ["unavailable", "overloaded"], "unavailable"),
        (OVERLOADED_TAG + 1, ["overloaded"], "unavailable"),
        (None, ["overloaded"], "unavailable"),
    ],
)
def test_overloaded_means_that_no_copy_of_that_batch_was_taken(
    directory, stream_code, single_codes, expected_code
):
    """The relay replaces the answer for the first batch, and withholds that for the second, which settles."""
    client, codes = open_client(directory, timeout=2), list(single_codes)
    prefix = f"taken-{stream_code}-{len(codes)}"

    def refuse_batch(signed):
        raise meridel.UnknownResultError(codes.pop(0) if len(codes) > 1 else codes[0], "refused", {})

    def change_frame(frame, count):
        is_first = frame[0] == RECEIPT_TAG and frame[1] == 1
        return refuse_with(stream_code)(frame) if is_first and stream_code else None

    with run_relay(client.nodes[0], change_frame) as node:
        client.nodes, client.submit_batch = (node, *client.nodes[1:]), refuse_batch
        results = list(client.submit_batches(sign_batches(client, prefix, 2)))
    assert [result.code for result in results] == [expected_code, "unavailable"]
