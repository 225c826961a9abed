"""The state directory's epoch, against a node that certifies reads with the keys of a closed one."""

import pytest
from test_client import LEDGERS, VECTORS, Ledger, start_node  # noqa: F401

import meridel


@pytest.fixture
def ledger():
    return Ledger(VECTORS[LEDGERS[0]])


def get_read_failure(client):
    """The read is a replay, so it fails later for its nonce."""
    with pytest.raises(meridel.NoAnswerError) as raised:
        client.get_status()
    return str(raised.value)


def test_a_read_from_before_the_stored_epoch_is_refused(ledger, start_node, tmp_path):  # noqa: F811
    def create_client(node, timeout):
        return meridel.Client(
            ledger.genesis, "B001ZZT0", nodes=[node], timeout=timeout, state_directory=tmp_path
        )

    ledger.old_read = {**ledger.old_read, "certificate": ledger.links[0]["certificate"]}
    old_node = start_node(ledger.answer_with(ledger.old_read))
    running_client = create_client(old_node, 2)
    assert "closed epoch" not in get_read_failure(running_client)
    create_client(start_node(ledger.answer_honestly), 60).submit_batch(ledger.batch)
    for client in (running_client, create_client(old_node, 2)):
        assert "closed epoch 0" in get_read_failure(client)

    (path,) = tmp_path.glob("*/epoch-checkpoint.bin")
    content = bytearray(path.read_bytes())
    content[33] = 0
    path.write_bytes(content)
    assert "closed epoch 0" in get_read_failure(running_client)
    with pytest.raises(meridel.InvalidDataError, match=r"epoch-checkpoint\.bin: it is damaged"):
        create_client(old_node, 2)
