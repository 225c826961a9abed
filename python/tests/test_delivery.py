"""Delivered messages, between this client and the `meridel` program."""

import os
import zlib

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from test_devnet import BANKS, DATE, pass_motion, run_command, run_devnet

import meridel
from meridel import Transfer, delivery

LIMIT = delivery.MAX_DELIVERED_FILE_BYTES


def get_error_code(function, *arguments, **options):
    with pytest.raises(meridel.InvalidDataError) as raised:
        function(*arguments, **options)
    return raised.value.code


def test_each_implementation_opens_the_messages_of_the_other(tmp_path):
    with run_devnet(tmp_path):
        configs = [tmp_path / "banks" / bank / "client.toml" for bank in BANKS[:2]]
        debtor, creditor = map(meridel.Client.from_config_file, configs)
        transfers, largest, path = [Transfer(BANKS[1], "EUR", 1)], os.urandom(LIMIT), tmp_path / "file"
        debtor.submit_batch(debtor.sign_batch("größte", DATE, transfers, deliver=largest))
        run_command("message", "--config", configs[1], "--position", "0", "--output", path)
        assert path.read_bytes() == largest

        path.write_text(f"batch_id,date,creditor,currency,amount\ncli,{DATE},{BANKS[1]},EUR,1.00\n")
        run_command("submit", "--config", configs[0], path, "--deliver")
        assert creditor.read_message(1) == path.read_bytes()
        debtor.submit_batch(debtor.sign_batch("plain", DATE, transfers))
        for client, position in [(debtor, 0), (creditor, 2), (creditor, 3)]:
            assert get_error_code(client.read_message, position) == "not_found"
        two_creditors = [*transfers, Transfer(BANKS[2], "EUR", 1)]
        for others, file in [(transfers, largest + b" "), (two_creditors, b"")]:
            assert get_error_code(debtor.sign_batch, "no", DATE, others, deliver=file) == "undeliverable"

        history = meridel.History.from_config_file(configs[1])
        unindexed = history.read_feed().movements
        run_command("index", "--config", configs[1])
        assert history.read_feed(allow_stale=True).movements == unindexed
        fields = [(movement.source.batch_position, movement.source.has_message) for movement in unindexed]
        assert fields == [(0, True), (1, True), (2, False)]
        assert history.find_transfers(batch_id="cli").transfers[0].has_message

        keys, public_path = configs[1].parent / "keys", tmp_path / "access.json"
        (keys / "access.key").rename(keys / "old.key")
        outputs = "--key-output", keys / "access.key", "--public-output", public_path
        genesis = tmp_path / "genesis.json"
        run_command("keys", "rotate", "--bank", BANKS[1], "--role", "access", "--genesis", genesis, *outputs)
        pass_motion(tmp_path, "replace-key", public_path)
        position = debtor.submit_batch(debtor.sign_batch("new", DATE, transfers, deliver=b"")).position
        assert creditor.read_message(position) == b""
        assert get_error_code(creditor.read_message, 0) == "unreadable_message"
        configs[1].write_text("old_access_keys = ['keys/old.key']\n" + configs[1].read_text())
        assert creditor.read_message(0) == largest


def test_the_file_of_a_faulty_sender_is_unreadable():
    key, batch = Ed25519PrivateKey.generate(), meridel.Batch(1, bytes(32), BANKS[0], "a", DATE, False, (), 0)

    def seal_bytes(plaintext):
        return delivery._encrypt_bytes(batch, plaintext, key.public_key().public_bytes_raw())

    def compress_zeros(length):
        return zlib.compress(bytes(length), wbits=-15)

    assert delivery.open_message(batch, seal_bytes(compress_zeros(LIMIT)), [key]) == bytes(LIMIT)
    plaintexts = [b"\xff" * 9, compress_zeros(100)[:3], compress_zeros(LIMIT + 1), compress_zeros(32 << 20)]
    for message in [b"", bytes(48), *map(seal_bytes, plaintexts)]:
        assert get_error_code(delivery.open_message, batch, message, [key]) == "unreadable_message"
