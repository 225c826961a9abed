"""Verifies the receipts in fixtures/, which every later version must accept."""

import json
import tarfile
from pathlib import Path

import pytest

import meridel

ROOT = Path(__file__).parents[2] / "fixtures"
RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"]


@pytest.mark.parametrize("scheme", ["ed25519", "bls12381"])
def test_stored_receipts_verify(scheme):
    for directory in (ROOT / f"{release}-{scheme}" for release in RELEASES):
        genesis = meridel.read_genesis(directory / "genesis.json")
        expected = json.loads((directory / "expected.json").read_text())["receipts"]
        actual = []
        for path in sorted(directory.glob("receipt-*.json")):
            file = meridel.parse_json(meridel.ReceiptFile, path.read_text(encoding="utf-8"))
            membership = meridel.verify_receipt_file(file, genesis)
            actual.append((file.receipt.position, membership.epoch, file.receipt.entry.time_ms))
        assert actual == [(summary["position"], summary["epoch"], summary["time_ms"]) for summary in expected]


@pytest.mark.parametrize("release", RELEASES)
def test_stored_payment_receipts_verify(release, tmp_path):
    """These have the conditions that a gateway signs, and from 0.4.0 on a withdrawal and a late refusal."""
    with tarfile.open(ROOT / f"{release}-payments.tar.xz") as archive:
        files = {
            member.name: archive.extractfile(member).read()
            for member in archive
            if member.name.endswith(".json")
        }
    (tmp_path / "genesis.json").write_bytes(files["genesis.json"])
    genesis = meridel.read_genesis(tmp_path / "genesis.json")
    expected = json.loads(files["record.json"])["receipts"]
    assert expected
    for position, summary in enumerate(expected):
        file = meridel.parse_json(
            meridel.ReceiptFile, files[f"banks/B001ZZT0/receipt-{position}.json"].decode()
        )
        meridel.verify_receipt_file(file, genesis)
        assert (file.receipt.position, file.receipt.entry.time_ms) == (position, summary["time_ms"])
