"""Conflicts that hide a batch with derived UETRs, from nodes that withhold that batch's receipt."""

import datetime
import uuid
from dataclasses import replace

from test_devnet import BANKS, DATE, get_config_path, open_client, run_command, run_devnet

import meridel
from meridel import errors, transport


def test_a_withheld_or_old_receipt_of_the_id_hides_no_settled_batch(tmp_path, monkeypatch):
    directory, path = tmp_path / "devnet", tmp_path / "payments.csv"
    path.write_text(f"creditor,currency,amount\n{BANKS[1]},EUR,1.00\n")
    with run_devnet(directory):
        client, config = open_client(directory), get_config_path(directory)
        run_command("submit", path, "--config", config, "--batch-id", "1001", "--date", str(DATE))
        batches = [
            client.sign_batch("1001", DATE, [meridel.Transfer(BANKS[1], "EUR", amount)])
            for amount in (100, 101)
        ]
        assert [client.submit_batch(batch).position for batch in batches] == [0, 2]
        first, send_request = client.find_receipt("1001"), transport.Session.send_request

        def send_to_liar(session, path, body, max_bytes):
            if path.startswith("/v1/receipts?"):
                raise errors.NodeError("not_found", "withheld")
            if body:
                path = f"/v1/receipts/{1 + list(map(meridel.format_json, batches)).index(body)}"
            return send_request(session, path, None, max_bytes)

        monkeypatch.setattr(transport.Session, "send_request", send_to_liar)
        assert [client.submit_batch(batch).position for batch in batches] == [0, 2]

        for day_count, expected in [(-100, False), (-1, True), (1, True), (7, False)]:
            entry = replace(first.receipt.entry, time_ms=first.receipt.entry.time_ms + day_count * 86_400_000)
            batch = replace(first.batch, date=DATE + datetime.timedelta(day_count))
            other_use = replace(first, batch=batch, receipt=replace(first.receipt, entry=entry))
            assert client._is_conclusive(other_use, batches[0].batch) == expected


def test_only_the_version_digit_makes_a_uetr_derived_as_in_the_node(tmp_path):
    with run_devnet(tmp_path / "devnet"):
        client, transfer = open_client(tmp_path / "devnet"), meridel.Transfer(BANKS[1], "EUR", 1)
        for version, variant in [("8", "8"), ("8", "0"), ("8", "f"), ("4", "8")]:
            batch_id = f"b-{version}{variant}"
            uetr = uuid.UUID(f"00000000-0000-{version}000-{variant}000-000000000001")
            first = client.submit_batch(client.sign_batch(batch_id, DATE, [replace(transfer, uetr=uetr)]))
            copy = client.submit_batch(client.sign_batch(batch_id, DATE, [transfer]))
            assert (copy.position == first.position) == (version == "8"), batch_id
