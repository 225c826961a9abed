"""Verifies the receipts in fixtures/, which every later version must accept."""

import json
from pathlib import Path

import pytest

import meridel

ROOT = Path(__file__).parents[2] / "fixtures"


@pytest.mark.parametrize("scheme", ["ed25519", "bls12381"])
def test_stored_receipts_verify(scheme):
    directories = list(ROOT.glob(f"*-{scheme}"))
    assert directories
    for directory in directories:
        genesis = meridel.read_genesis(directory / "genesis.json")
        expected = json.loads((directory / "expected.json").read_text())["receipts"]
        actual = []
        for path in sorted(directory.glob("receipt-*.json")):
            file = meridel.parse_json(meridel.ReceiptFile, path.read_text(encoding="utf-8"))
            membership = meridel.verify_receipt_file(file, genesis)
            actual.append((file.receipt.position, membership.epoch, file.receipt.entry.time_ms))
        assert actual == [(summary["position"], summary["epoch"], summary["time_ms"]) for summary in expected]
