"""Tests the check's verifier with the project's vectors, which hold valid and invalid answers."""

import copy
import json
from pathlib import Path

import pytest

from promise_check.formats.certificates import EpochChain, VerificationError

VECTOR_DIRECTORY = Path(__file__).parents[2] / "vectors"
LEDGERS = {
    scheme: json.loads((VECTOR_DIRECTORY / f"ledger-{scheme}.json").read_text())
    for scheme in ("ed25519", "bls12381")
}
VALID_CASES = {
    (scheme, case["name"]): case
    for scheme, ledger in LEDGERS.items()
    for case in ledger["valid"]
    if case["type"] in ("receipt_file", "read")
}
INVALID_CASES = {
    f"{scheme}: {case['name']}": (scheme, case)
    for scheme, ledger in LEDGERS.items()
    for case in ledger["invalid"]
    if (scheme, case["base"]) in VALID_CASES
    and case["error"] in ("invalid_certificate", "invalid_proof", "invalid_epoch_link")
}


def verify_case(scheme, case):
    chain, value = EpochChain(LEDGERS[scheme]["genesis"]), case["value"]
    for link in value.get("epoch_links", LEDGERS[scheme]["epoch_links"]):
        chain.add_link(link)
    if case["type"] == "read":
        chain.verify_read(value["proof"], value["query"])
    else:
        chain.verify_receipt(value["receipt"])


@pytest.mark.parametrize(("scheme", "name"), VALID_CASES)
def test_valid_answer_verifies(scheme, name):
    verify_case(scheme, VALID_CASES[scheme, name])


@pytest.mark.parametrize(("scheme", "damage"), INVALID_CASES.values(), ids=INVALID_CASES)
def test_damaged_answer_is_refused(scheme, damage):
    case = copy.deepcopy(VALID_CASES[scheme, damage["base"]])
    container, key = case, "value"
    for part in damage["pointer"].split("/")[1:]:
        container = container[key]
        key = int(part) if isinstance(container, list) else part
    container[key] = damage["replacement"]
    with pytest.raises(VerificationError):
        verify_case(scheme, case)
