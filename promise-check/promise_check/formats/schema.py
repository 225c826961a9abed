"""Encodes JSON values in the binary form, from the definitions of docs/formats.md."""

import re
import struct
from collections.abc import Callable
from typing import Any

from promise_check.formats.batches import compute_sha256, encode_bank, encode_string
from promise_check.json_types import JsonObject

# Batches and resolutions have their own, faster encoders in batches.py.
DEFINITIONS = """
enum SignatureScheme { ed25519, bls12381 }
enum VotingKey { ed25519(Bytes), bls12381(Bytes) }
enum VoteSignature { ed25519(Bytes), bls12381(Bytes) }
struct Genesis { version: u8, name: String, fault_bound: u16, signature_scheme: SignatureScheme,
    currencies: Vec<CurrencyDefinition>, members: Vec<Member>, accounts: Vec<GenesisAccount> }
struct CurrencyDefinition { code: Currency, exponent: u8 }
struct GenesisAccount { bank: BankId, currency: Currency, balance: i64, credit_limit: u64 }
struct Member { bank: BankId, voting_key: ProvenVotingKey, transport_key: ProvenKey, payment_key: ProvenKey,
    governance_key: ProvenKey, access_key: ProvenKey, addresses: Addresses, aliases: Vec<String> }
struct ProvenVotingKey { key: VotingKey, possession_proof: VoteSignature }
struct ProvenKey { key: Bytes, possession_proof: Bytes }
struct Addresses { peer: String, stream: String, http: String }
enum KeyRole { voting, transport, payment, governance, access }
enum StatementKind { proposal, prepare, commit }
struct Header { epoch: u64, view: u64, height: u64, parent_hash: Bytes, payload_hash: Bytes, read_root: Bytes,
    read_count: u32, ledger: LedgerCommitment }
struct LedgerCommitment { size: u64, history_root: Bytes, state_root: Bytes, time_ms: u64,
    next_membership: Option<Bytes> }
struct Statement { chain_id: Bytes, epoch: u64, view: u64, height: u64, kind: StatementKind,
    block_hash: Bytes }
struct Voter { bank: BankId, key: VotingKey }
struct Membership { chain_id: Bytes, epoch: u64, fault_bound: u16, voter_hashes: Vec<Bytes> }
struct StateSummary { accounts_root: Bytes, member_count: u32, members_hash: Bytes, governance_hash: Bytes,
    journals_hash: Bytes, halt: Option<Halt> }
struct Controls { freeze_position: Option<u64>, is_suspended: bool }
struct Account { currency: Currency, balance: i64, credit_limit: u64 }
struct MemberRecord { member: Member, status: MemberStatus }
enum MemberStatus { voter, observer, excluded { position: u64 } }
struct Halt { refusals: Vec<Refusal> }
struct Entry { epoch: u64, time_ms: u64, body: EntryBody }
enum EntryBody { batch, proof { proof: EquivocationProof, decision: Decision },
    motion { motion: SignedMotion, decision: Decision } }
struct EquivocationProof { offender: BankId, first: SignedStatement, second: SignedStatement }
struct SignedStatement { statement: Statement, signature: VoteSignature }
struct SignedMotion { motion: Motion, approvals: Vec<Approval> }
struct Approval { bank: BankId, signature: Bytes }
struct Motion { version: u8, chain_id: Bytes, nonce: Bytes, expires_at_ms: u64, note: String,
    action: MotionAction }
enum MotionAction { exclude { bank: BankId }, withdraw_exclusion { bank: BankId },
    register { member: Member }, admit { member: Member },
    readmit { bank: BankId, voting_key: ProvenVotingKey },
    replace_voting_key { bank: BankId, voting_key: ProvenVotingKey },
    replace_key { bank: BankId, role: KeyRole, key: ProvenKey },
    change_addresses { bank: BankId, addresses: Addresses },
    fund { bank: BankId, currency: Currency, amount: i64 },
    change_limit { bank: BankId, currency: Currency, credit_limit: u64 },
    upgrade_rules { version: u8 },
    change_allowance { bank: Option<BankId>, daily_bytes: u64 },
    declare_key_stolen { bank: BankId, key: VotingKey, replacement: Option<ProvenVotingKey> },
    reset_time { from_ms: u64, to_ms: u64 },
    replace_voting_key_in_epoch { bank: BankId, voting_key: ProvenVotingKey, epoch: u64 },
    freeze { bank: BankId }, unfreeze { bank: BankId, position: u64 },
    suspend { bank: BankId }, reinstate { bank: BankId } }
enum Decision { applied { excluded: Vec<BankId> }, refused(Refusal), rejected(MotionRejection) }
struct Refusal { bank: BankId, cause: ExclusionCause, position: u64, voter_count: u16, fault_bound: u16,
    required_count: u16 }
enum ExclusionCause { proof, motion }
enum MotionRejection { unknown_bank, unknown_currency, not_a_voter, already_a_voter, already_a_member,
    already_refused, no_such_refusal, key_already_used, alias_already_used, too_many_members,
    balance_out_of_range, no_such_key, time_mismatch }
"""
FIELD_PATTERN = re.compile(r"(\w+): ([\w<>]+)")
# Matches a variant's name, and then its one type or its fields.
VARIANT_PATTERN = re.compile(r"(\w+)(?:\((\w+)\)| \{([^}]*)\})?")
STRUCTS = dict(re.findall(r"struct (\w+) \{([^}]*)\}", DEFINITIONS))
ENUMS = {
    name: VARIANT_PATTERN.findall(variants)
    for name, variants in re.findall(r"enum (\w+) \{((?:[^{}]|\{[^}]*\})*)\}", DEFINITIONS)
}
PRIMITIVE_ENCODERS: dict[str, Callable[[Any], bytes]] = {
    "bool": struct.Struct("?").pack,
    "u8": struct.Struct("B").pack,
    "u16": struct.Struct("<H").pack,
    "u32": struct.Struct("<I").pack,
    "u64": struct.Struct("<Q").pack,
    "i64": struct.Struct("<q").pack,
    "String": encode_string,
    "Bytes": bytes.fromhex,
    "BankId": encode_bank,
    "Currency": str.encode,
}


def encode_fields(fields: str, value: JsonObject) -> bytes:
    return b"".join(
        encode_value(type_name, value.get(name)) for name, type_name in FIELD_PATTERN.findall(fields)
    )


def encode_value(type_name: str, value: Any) -> bytes:
    """Returns the binary form of the JSON `value`, which has the type `type_name`."""
    if type_name in PRIMITIVE_ENCODERS:
        return PRIMITIVE_ENCODERS[type_name](value)
    if type_name in STRUCTS:
        return encode_fields(STRUCTS[type_name], value)
    container, _, element_type = type_name[:-1].partition("<")
    if container == "Option":
        return b"\0" if value is None else b"\1" + encode_value(element_type, value)
    if container == "Vec":
        return struct.pack("<I", len(value)) + b"".join(encode_value(element_type, item) for item in value)
    ((name, content),) = [(value, {})] if isinstance(value, str) else value.items()
    index = [variant[0] for variant in ENUMS[type_name]].index(name)
    _, content_type, fields = ENUMS[type_name][index]
    return bytes([index]) + (
        encode_value(content_type, content) if content_type else encode_fields(fields, content)
    )


def compute_digest(domain: str, type_name: str, value: Any) -> bytes:
    return compute_sha256(f"meridel/{domain}/1\0".encode() + encode_value(type_name, value))


def compute_statement_digest(statement: JsonObject) -> bytes:
    return compute_digest("statement", "Statement", statement)
