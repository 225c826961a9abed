"""Verifies certificates, epoch links, receipts and reads, by docs/formats.md."""

import itertools

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

from promise_check.formats.batches import compute_sha256, encode_bank, encode_queued_transfer
from promise_check.formats.keys import BLS_HASH_TAG, get_key_hex
from promise_check.formats.merkle import compute_leaf_hash, compute_path_root
from promise_check.formats.schema import compute_digest, compute_statement_digest, encode_value
from promise_check.json_types import JsonObject


class VerificationError(Exception):
    pass


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise VerificationError(message)


def is_aggregate_valid(keys: list[str], digest: bytes, aggregate: JsonObject) -> bool:
    """Verifies an `AggregateSignature` on `digest` by all of `keys`, which are hexadecimal.

    Ed25519 follows RFC 8032, which is stricter than ZIP-215. No liar of meridel-lab uses the difference.
    """
    try:
        if "ed25519" in aggregate:
            for key, signature in zip(keys, aggregate["ed25519"], strict=True):
                Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(
                    bytes.fromhex(signature), digest
                )
            return True
        key_sum = sum((G2Point.from_compressed_bytes(bytes.fromhex(key)) for key in keys), G2Point.identity())
        point = G1Point.from_xy_bytes_be(bytes.fromhex(aggregate["bls12381"]))
    except (InvalidSignature, ValueError):
        return False
    message_point = G1Point.hash_to_curve(digest, BLS_HASH_TAG)
    return key_sum != G2Point.identity() and GT.pairing(point, G2Point()) == GT.pairing(
        message_point, key_sum
    )


def is_vote_valid(key: str, signed_statement: JsonObject) -> bool:
    signature = signed_statement["signature"]
    aggregate = {"ed25519": [signature["ed25519"]]} if "ed25519" in signature else signature
    return is_aggregate_valid([key], compute_statement_digest(signed_statement["statement"]), aggregate)


def compute_leaf_root(leaf: bytes, path: JsonObject, leaf_count: int) -> str | None:
    """Returns the root to which the `LeafPath` `path` leads from `leaf`."""
    siblings = list(map(bytes.fromhex, path["siblings"]))
    return compute_path_root(compute_sha256(b"\0" + leaf), path["index"], leaf_count, siblings)


def encode_bank_accounts(accounts: JsonObject) -> bytes:
    queue_hash, controls = accounts.get("queue_hash"), accounts.get("controls")
    return b"".join(
        [
            b"\1" + bytes.fromhex(queue_hash) if queue_hash else b"",
            b"\0" + encode_value("Controls", controls) if controls else b"",
            encode_bank(accounts["bank"]),
            encode_value("Vec<Account>", accounts["accounts"]),
        ]
    )


class EpochChain:
    """The verified voters of each epoch, from genesis on. Each method raises VerificationError."""

    def __init__(self, genesis: JsonObject) -> None:
        self.chain_id = compute_digest("genesis", "Genesis", genesis).hex()
        self.fault_bound: int = genesis["fault_bound"]
        self.epoch_voters: list[list[JsonObject]] = [
            [{"bank": member["bank"], "key": member["voting_key"]["key"]} for member in genesis["members"]]
        ]

    def get_newest_epoch(self) -> int:
        return len(self.epoch_voters) - 1

    def verify_certificate(self, certificate: JsonObject) -> None:
        header, signers = certificate["header"], certificate["votes"]["signers"]
        require_condition(certificate["kind"] == "commit", f"the certificate's kind is {certificate['kind']}")
        require_condition(header["epoch"] < len(self.epoch_voters), f"epoch {header['epoch']} has no link")
        voters = self.epoch_voters[header["epoch"]]
        require_condition(
            signers == sorted(set(signers) & set(range(len(voters))))
            and len(signers) >= len(voters) - self.fault_bound,
            f"the signers {signers} are no quorum of {len(voters)} voters",
        )
        block_hash = compute_digest("header", "Header", header).hex()
        digest = compute_statement_digest(
            {**header, "chain_id": self.chain_id, "kind": "commit", "block_hash": block_hash}
        )
        keys = [get_key_hex(voters[index]["key"]) for index in signers]
        require_condition(
            is_aggregate_valid(keys, digest, certificate["votes"]["signature"]), "a vote is invalid"
        )

    def add_link(self, link: JsonObject) -> None:
        header, removed, old_voters = (
            link["certificate"]["header"],
            link["delta"]["removed"],
            self.epoch_voters[-1],
        )
        require_condition(
            header["epoch"] == self.get_newest_epoch(), f"the link of epoch {header['epoch']} is out of order"
        )
        self.verify_certificate(link["certificate"])
        require_condition(
            removed == sorted(set(removed) & set(range(len(old_voters)))), f"`removed` is {removed}"
        )
        voters = [voter for index, voter in enumerate(old_voters) if index not in removed] + link["delta"][
            "added"
        ]
        require_condition(
            len({voter["bank"] for voter in voters}) == len(voters) > 3 * self.fault_bound,
            "the new voters repeat a bank, or are fewer than 3f + 1",
        )
        membership = {
            "chain_id": self.chain_id,
            "epoch": header["epoch"] + 1,
            "fault_bound": self.fault_bound,
            "voter_hashes": [compute_digest("voter", "Voter", voter).hex() for voter in voters],
        }
        require_condition(
            header["ledger"].get("next_membership")
            == compute_digest("membership", "Membership", membership).hex(),
            "`next_membership` is not the hash of the new voters",
        )
        self.epoch_voters.append(voters)

    def verify_receipt(self, receipt: JsonObject) -> None:
        self.verify_certificate(receipt["certificate"])
        header, path = receipt["certificate"]["header"], list(map(bytes.fromhex, receipt["path"]))
        require_condition(receipt["entry"]["epoch"] == header["epoch"], "the entry is of another epoch")
        root = compute_path_root(
            compute_leaf_hash(receipt["entry"]), receipt["position"], header["ledger"]["size"], path
        )
        require_condition(root == header["ledger"]["history_root"], "`path` does not lead to `history_root`")

    def verify_read(self, proof: JsonObject, query: JsonObject) -> None:
        self.verify_certificate(proof["certificate"])
        headers, state = [*proof["headers"], proof["certificate"]["header"]], proof["state"]
        marker = compute_leaf_root(bytes.fromhex(query["nonce"]), proof["nonce_path"], proof["nonce_count"])
        read_root = marker and compute_leaf_root(
            bytes.fromhex(marker), proof["marker_path"], headers[0]["read_count"]
        )
        require_condition(read_root == headers[0]["read_root"], "the nonce does not lead to `read_root`")
        for parent, child in itertools.pairwise(headers):
            require_condition(
                compute_digest("header", "Header", parent).hex() == child["parent_hash"],
                "`headers` is no chain",
            )
        state_root = compute_digest("state", "StateSummary", state).hex()
        require_condition(
            state_root == headers[-1]["ledger"]["state_root"], "`state` does not match `state_root`"
        )
        pair: list[JsonObject] = proof.get("accounts") or [{}, {}]
        accounts, path = pair
        require_condition(accounts.get("bank") == query.get("bank"), "`accounts` is not of the query's bank")
        require_condition(
            not accounts
            or compute_leaf_root(encode_bank_accounts(accounts), path, state["member_count"])
            == state["accounts_root"],
            "`accounts` does not lead to `accounts_root`",
        )
        members, queue = proof.get("members"), proof.get("queue")
        require_condition(
            (members is not None) == query.get("include_members", False), "`members` does not match the query"
        )
        require_condition(
            members is None
            or compute_digest("members", "Vec<MemberRecord>", members).hex() == state["members_hash"],
            "`members` does not match `members_hash`",
        )
        require_condition(
            (queue is not None) == bool(accounts and query.get("include_queue")),
            "`queue` does not match the query",
        )
        if queue is not None:
            hashes = [
                compute_sha256(b"meridel/queued-transfer/1\0" + encode_queued_transfer(item)).hex()
                for item in queue
            ]
            queue_hash = compute_digest("queue", "Vec<Bytes>", hashes).hex() if queue else None
            require_condition(queue_hash == accounts.get("queue_hash"), "`queue` does not match `queue_hash`")
