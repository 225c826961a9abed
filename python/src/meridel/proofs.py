"""Verification of receipts, history pages and reads. Each function raises InvalidDataError."""

import itertools

from . import merkle
from .codec import build_codec, compute_digest, encode
from .errors import require
from .formats import (
    BankAccounts,
    BatchEntry,
    BatchResult,
    Certificate,
    Entry,
    Genesis,
    HistoryPage,
    LeafPath,
    MemberRecord,
    ReadProof,
    ReadQuery,
    Receipt,
    ReceiptFile,
    SignedBatch,
    compute_queue_hash,
)
from .membership import EpochChain, Membership
from .primitives import U64, Hash, Reader

_U64_CODEC, _PATH_CODEC = build_codec(U64), build_codec(tuple[Hash, ...])
# An entry's epoch and time precede its body.
_ENTRY_BODY_OFFSET = 16
_BATCH_ENTRY_TAG = b"\0"


def check_proof(condition: object, message: str) -> None:
    require(condition, "invalid_proof", message)


def _hash_entry(entry: Entry, certificate: Certificate, encoded: bytes | None = None) -> bytes:
    epoch = certificate.header.epoch
    check_proof(entry.epoch == epoch, f"the entry is of epoch {entry.epoch}, but the certificate of {epoch}")
    return merkle.hash_leaf(encoded or encode(Entry, entry))


def verify_receipt(receipt: Receipt, membership: Membership) -> None:
    membership.verify_commit(receipt.certificate)
    _verify_inclusion(receipt, _hash_entry(receipt.entry, receipt.certificate))


def decode_receipt(data: bytes, certificate: Certificate, signed: SignedBatch, encoded: bytes) -> Receipt:
    """Decodes a position, an entry and its path, and verifies them against the verified `certificate`.

    If the entry holds the bytes `encoded`, its batch is `signed`, which saves decoding the transfers.
    """
    reader = Reader(data)
    position, start = _U64_CODEC.decode(reader), reader.offset
    if data.startswith(_BATCH_ENTRY_TAG + encoded, start + _ENTRY_BODY_OFFSET):
        epoch, time_ms = _U64_CODEC.decode(reader), _U64_CODEC.decode(reader)
        reader.read_bytes(len(_BATCH_ENTRY_TAG) + len(encoded))
        entry = Entry(epoch, time_ms, BatchEntry(signed, build_codec(BatchResult).decode(reader)))
    else:
        entry = build_codec(Entry).decode(reader)
    leaf_hash = _hash_entry(entry, certificate, data[start : reader.offset])
    receipt = Receipt(position, entry, reader.read_to_end(_PATH_CODEC), certificate)
    _verify_inclusion(receipt, leaf_hash)
    return receipt


def _verify_inclusion(receipt: Receipt, leaf_hash: bytes) -> None:
    ledger = receipt.certificate.header.ledger
    root = merkle.compute_path_root(leaf_hash, receipt.position, ledger.size, receipt.path)
    check_proof(
        root == ledger.history_root,
        f"the entry is not at position {receipt.position} of the certified history",
    )


def verify_receipt_file(file: ReceiptFile, genesis: Genesis) -> Membership:
    """Verifies every field offline, and returns the membership that signed the receipt."""
    require(file.version == 1, "unsupported_version", f"receipt version is {file.version}, expected 1")
    membership = EpochChain(genesis).get_newest()
    for link in file.epoch_links:
        membership = membership.follow_link(link)
    verify_receipt(file.receipt, membership)
    return membership


def verify_history_page(page: HistoryPage, membership: Membership) -> None:
    """The first entry is at position `page.frontier.size`."""
    membership.verify_commit(page.certificate)
    start, ledger = page.frontier, page.certificate.header.ledger
    check_proof(
        start.size < 1 << 62 and len(start.peaks) == start.size.bit_count(), "the frontier is invalid"
    )
    end = merkle.extend_frontier(start, (_hash_entry(entry, page.certificate) for entry in page.entries))
    root = merkle.compute_frontier_root(end)
    is_consistent = merkle.is_consistent(
        end.size, root, ledger.size, ledger.history_root, page.consistency_proof
    )
    check_proof(is_consistent, f"the entries from position {start.size} are not in the certified history")


def _compute_root(leaf: bytes, path: LeafPath, size: int) -> bytes | None:
    return merkle.compute_path_root(merkle.hash_leaf(leaf), path.index, size, path.siblings)


def _verify_freshness(proof: ReadProof, nonce: bytes) -> None:
    headers = [*proof.headers, proof.certificate.header]
    marker = _compute_root(nonce, proof.nonce_path, proof.nonce_count)
    read_root = marker and _compute_root(marker, proof.marker_path, headers[0].read_count)
    check_proof(read_root == headers[0].read_root, f"the answer does not cover nonce {nonce.hex()}")
    is_linked = all(
        parent.compute_hash() == child.parent_hash for parent, child in itertools.pairwise(headers)
    )
    check_proof(is_linked, "the certified block does not descend from the block that covers the nonce")


def compute_members_hash(members: tuple[MemberRecord, ...]) -> bytes:
    return compute_digest("meridel/members/1", encode(tuple[MemberRecord, ...], members))


def verify_read(proof: ReadProof, query: ReadQuery, membership: Membership) -> None:
    membership.verify_commit(proof.certificate)
    _verify_freshness(proof, query.nonce)
    state = proof.state
    check_proof(
        state.compute_root() == proof.certificate.header.ledger.state_root,
        "the state is not the certified one",
    )
    check_proof(
        (proof.accounts and proof.accounts[0].bank) == query.bank, "the accounts are not the requested ones"
    )
    if proof.accounts is not None:
        accounts, path = proof.accounts
        root = _compute_root(encode(BankAccounts, accounts), path, state.member_count)
        check_proof(root == state.accounts_root, "the accounts are not the certified ones")
    check_proof(
        (proof.members is not None) == query.include_members, "members does not match include_members"
    )
    if proof.members is not None:
        members_hash = compute_members_hash(proof.members)
        check_proof(members_hash == state.members_hash, "the members are not the certified ones")
    has_queue = query.include_queue and proof.accounts is not None
    check_proof((proof.queue is not None) == has_queue, "queue does not match include_queue")
    if proof.queue is not None and proof.accounts is not None:
        queue_hash = compute_queue_hash(proof.queue)
        check_proof(queue_hash == proof.accounts[0].queue_hash, "the queue is not the certified one")
