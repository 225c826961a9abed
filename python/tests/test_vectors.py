"""Runs every case in vectors/, which the Rust implementation runs too."""

import copy
import hashlib
import hmac
import json
from dataclasses import dataclass
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from py_arkworks_bls12381 import G1Point, G2Point, Scalar

from meridel import (
    InvalidDataError,
    bls,
    cancellation,
    codec,
    formats,
    merkle,
    primitives,
    proofs,
    signatures,
    validation,
)
from meridel.membership import EpochChain

DIRECTORY = Path(__file__).parents[2] / "vectors"
VECTORS = {path.stem: json.loads(path.read_bytes()) for path in DIRECTORY.glob("*.json")}
LEDGERS = ["ledger-bls12381", "ledger-ed25519"]


@dataclass(frozen=True)
class Read:
    query: formats.ReadQuery
    proof: formats.ReadProof


def parse_value(annotation, value):
    return codec.parse_json(annotation, json.dumps(value))


def find_type(name):
    return getattr(formats, name, None) or getattr(primitives, name)


def parametrize_cases(file, section):
    return pytest.mark.parametrize(
        "case", VECTORS[file][section], ids=lambda case: case.get("name") or case.get("type")
    )


def parametrize_ledgers(section):
    cases = [
        pytest.param(VECTORS[file], case, id=f"{file}: {case['name']}")
        for file in LEDGERS
        for case in VECTORS[file][section]
    ]
    return pytest.mark.parametrize(("ledger", "case"), cases)


def test_every_file_and_section_has_a_test():
    ledger_sections = {
        "genesis",
        "chain_id",
        "payment_seeds",
        "epoch_links",
        "membership_hashes",
        "valid",
        "invalid",
    }
    assert {name: set(content) for name, content in VECTORS.items()} == {
        "encodings": {"valid", "invalid_binary", "invalid_json"},
        "queue": {"valid"},
        "merkle": {"leaves", "roots_by_size", "inclusion", "consistency"},
        "signatures": {"signing", "verification", "keys"},
        **dict.fromkeys(LEDGERS, ledger_sections),
    }


def derive_bls_scalar(seed):
    """KeyGen of the BLS draft. The client never signs votes, so only this test needs it."""
    secret = hmac.digest(hashlib.sha256(b"BLS-SIG-KEYGEN-SALT-").digest(), seed + b"\0", "sha256")
    first = hmac.digest(secret, b"\0\x30\1", "sha256")
    return Scalar.from_be_bytes_mod_order((first + hmac.digest(secret, first + b"\0\x30\2", "sha256"))[:48])


@parametrize_cases("signatures", "signing")
def test_signing(case):
    seed, digest, scheme = bytes.fromhex(case["seed"]), bytes.fromhex(case["digest"]), case["scheme"]
    if scheme == "ed25519":
        secret_key = Ed25519PrivateKey.from_private_bytes(seed)
        key, signature = secret_key.public_key().public_bytes_raw(), secret_key.sign(digest)
    else:
        scalar = derive_bls_scalar(seed)
        key = (G2Point() * scalar).to_compressed_bytes()
        signature = (G1Point.hash_to_curve(digest, bls.HASH_TAG) * scalar).to_xy_bytes_be()
    assert (case["key"], case["signature"]) == ({scheme: key.hex()}, {scheme: signature.hex()})


@parametrize_cases("signatures", "verification")
def test_verification(case):
    key, signature = (
        parse_value(formats.VotingKey, case["key"]),
        parse_value(formats.VoteSignature, case["signature"]),
    )
    assert signatures.verify_vote(key, bytes.fromhex(case["digest"]), signature) == case["is_valid"]


@parametrize_cases("signatures", "keys")
def test_key_strength(case):
    assert signatures.is_strong_key(parse_value(formats.VotingKey, case["key"])) == case["is_strong"]


def compute_digests(value):
    match value:
        case formats.SignedBatch(batch=batch):
            return [batch.compute_content_hash(), batch.compute_digest()]
        case formats.Header():
            return [value.compute_hash()]
        case formats.Statement() | formats.Motion():
            return [value.compute_digest()]
        case formats.Entry():
            return [merkle.hash_leaf(codec.encode(formats.Entry, value))]
    return []


@parametrize_cases("encodings", "valid")
def test_valid_encoding(case):
    annotation = find_type(case["type"])
    value = parse_value(annotation, case["json"])
    assert codec.encode(annotation, value).hex() == case["binary"]
    assert codec.decode(annotation, bytes.fromhex(case["binary"])) == value
    assert parse_value(annotation, codec.build_codec(annotation).to_json(value)) == value
    assert {digest.hex() for digest in compute_digests(value)} == set(case["digests"].values())


@parametrize_cases("queue", "valid")
def test_queue_encoding(case):
    digests = dict(case["digests"])
    match case["type"]:
        case "ReadQuery":
            assert parse_value(formats.ReadQuery, case["json"]).include_queue
        case "Vec<QueuedTransfer>":
            annotation = tuple[formats.QueuedTransfer, ...]
            queue = parse_value(annotation, case["json"])
            assert codec.decode(annotation, bytes.fromhex(case["binary"])) == queue
            assert formats.compute_queue_hash(queue).hex() == digests["queue_hash"]
        case "SignedBatch":
            batch = parse_value(formats.SignedBatch, case["json"]).batch
            assert cancellation.compute_cancellation_key(batch).hex() == digests.pop("cancellation_key")
            test_valid_encoding({**case, "digests": digests})
            validation.validate_batch(batch)
            assert batch.cancelled_position is None or batch.batch_id == validation.compute_cancellation_id(
                batch
            )
        case _:
            test_valid_encoding(case)


@parametrize_cases("encodings", "invalid_binary")
def test_invalid_binary(case):
    with pytest.raises(InvalidDataError):
        codec.decode(find_type(case["type"]), bytes.fromhex(case["binary"]))


@parametrize_cases("encodings", "invalid_json")
def test_invalid_json(case):
    with pytest.raises(InvalidDataError):
        codec.parse_json(find_type(case["type"]), case["text"])


def test_merkle_proofs():
    vectors = VECTORS["merkle"]
    leaves = [merkle.hash_leaf(bytes.fromhex(leaf)) for leaf in vectors["leaves"]]
    roots = list(map(bytes.fromhex, vectors["roots_by_size"]))
    for size, root in enumerate(roots):
        assert (
            merkle.compute_frontier_root(merkle.extend_frontier(formats.Frontier(0, ()), leaves[:size]))
            == root
        )
    for case in vectors["inclusion"]:
        index, size, path = case["index"], case["size"], list(map(bytes.fromhex, case["path"]))
        assert merkle.compute_path_root(leaves[index], index, size, path) == roots[size]
        assert merkle.compute_path_root(leaves[index], index, size, [*path, leaves[0]]) is None
    for case in vectors["consistency"]:
        old, new, proof = case["old_size"], case["new_size"], list(map(bytes.fromhex, case["proof"]))
        assert merkle.is_consistent(old, roots[old], new, roots[new], proof)
        assert not merkle.is_consistent(old, bytes(32), new, roots[new], proof)
        assert not merkle.is_consistent(old, roots[old], new, roots[new], [*proof, leaves[0]])


def build_chain(ledger):
    chain = EpochChain(parse_value(formats.Genesis, ledger["genesis"]))
    chain.add_links(parse_value(tuple[formats.EpochLink, ...], ledger["epoch_links"]))
    return chain


@pytest.mark.parametrize("file", LEDGERS)
def test_epoch_chain(file):
    ledger = VECTORS[file]
    chain = build_chain(ledger)
    assert chain.get_newest().chain_id.hex() == ledger["chain_id"]
    epochs = range(chain.get_newest().epoch + 1)
    assert [chain.get_membership(epoch).compute_hash().hex() for epoch in epochs] == ledger[
        "membership_hashes"
    ]


def verify_case(ledger, case_type, value):
    genesis = parse_value(formats.Genesis, ledger["genesis"])
    match case_type:
        case "genesis":
            validation.verify_genesis(parse_value(formats.Genesis, value))
        case "batch":
            validation.verify_batch(
                parse_value(formats.SignedBatch, value), genesis.compute_chain_id(), genesis.members
            )
        case "receipt_file":
            proofs.verify_receipt_file(parse_value(formats.ReceiptFile, value), genesis)
        case "history_page":
            page = parse_value(formats.HistoryPage, value)
            proofs.verify_history_page(
                page, build_chain(ledger).get_membership(page.certificate.header.epoch)
            )
        case "read":
            read = parse_value(Read, value)
            proofs.verify_read(
                read.proof,
                read.query,
                build_chain(ledger).get_membership(read.proof.certificate.header.epoch),
            )
        case _:
            pytest.fail(f"the type {case_type} is unknown")


@parametrize_ledgers("valid")
def test_valid_ledger_case(ledger, case):
    verify_case(ledger, case["type"], case["value"])
    if case["type"] == "batch":
        signed = parse_value(formats.SignedBatch, case["value"])
        index = [member["bank"] for member in ledger["genesis"]["members"]].index(signed.batch.debtor)
        if signed.batch.withdrawal and (delegation := signed.batch.withdrawal.delegation):
            keys = [member["payment_key"]["key"] for member in ledger["genesis"]["members"]]
            index = keys.index(delegation.key.hex())
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(ledger["payment_seeds"][index]))
        assert validation.sign_batch(signed.batch, key) == signed


@parametrize_ledgers("invalid")
def test_invalid_ledger_case(ledger, case):
    base = copy.deepcopy(next(valid for valid in ledger["valid"] if valid["name"] == case["base"]))
    parent, key = base, "value"
    for token in case["pointer"].split("/")[1:]:
        parent = parent[key]
        key = int(token) if isinstance(parent, list) else token
    parent[key] = case["replacement"]
    with pytest.raises(InvalidDataError) as raised:
        verify_case(ledger, base["type"], base["value"])
    assert raised.value.code == case["error"]
