"""The load of motions, proofs and flags."""

import collections
import functools
import json
import os
import random
import time
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from promise_check.clients.node_workload import Workload
from promise_check.formats.keys import get_key_hex, load_key, sign_vote
from promise_check.formats.schema import compute_digest, compute_statement_digest
from promise_check.hosts.cluster import Cluster
from promise_check.hosts.processes import Node
from promise_check.http_client import send_request
from promise_check.json_types import JsonObject
from promise_check.limits import PROGRESS_TIMEOUT_S
from promise_check.runtime import log_event, wait_until
from promise_check.specification import CURRENCIES, DAY_MS, DEFAULT_DAILY_BYTES, MAX_DAILY_UNFREEZES


class Governance:
    """Changes the members with motions and with proofs that it signs with the offender's key."""

    def __init__(self, cluster: Cluster, workload: Workload, seed: int, spare_key_count: int = 12) -> None:
        self.cluster, self.workload, self.generator = cluster, workload, random.Random(f"{seed}-governance")
        # planted_digests maps each block hash of a valid proof to the voting key that signed it.
        self.planted_digests: dict[str, str] = {}
        self.action_counts: collections.Counter[str] = collections.Counter()
        self.spare_keys = {
            node.bank: [cluster.generate_key(node, "voting")[1] for _ in range(spare_key_count)]
            for node in cluster.nodes
        }
        self.pending_restarts: list[tuple[Node, Callable[[], object]]] = []
        self.failures: list[str] = []
        self.proof_failures: list[str] = []
        self.limited_bank: str | None = None
        self.known_payment_keys = {
            key.public_key().public_bytes_raw().hex(): key for key in cluster.payment_keys.values()
        }
        self.payment_key_paths: dict[str, Path] = {}
        self.decided_items: list[tuple[str, JsonObject]] = []
        # flag_verdicts counts each (whether the evidence is valid, verdict).
        self.flag_verdicts: collections.Counter[tuple[bool, str]] = collections.Counter()
        self.last_state: JsonObject | None = None
        # control_roles maps the nonce of each freeze and unfreeze to the role of the key that has signed it.
        self.control_roles: dict[str, str] = {}
        self.unfreeze_counts: collections.Counter[tuple[str, int]] = collections.Counter()

    def submit_item(self, path: str, item: JsonObject) -> JsonObject | None:
        """Returns the receipt, or the refusal once f + 1 nodes have refused the item."""
        refusing_banks: set[str] = set()
        codes: collections.Counter[str] = collections.Counter()

        def submit_once() -> Any:
            node, start_time = self.generator.choice(self.cluster.nodes), time.monotonic()
            status, body = send_request(node.port + 2, path, item, 1.5)
            codes[body.get("code")] += 1
            if status == 200:
                self.workload.record_answer(
                    "receipt", start_time, node, body, self.generator, content_hash=None
                )
            elif status == 422:
                refusing_banks.add(node.bank)
            return body if status == 200 or len(refusing_banks) > self.cluster.fault_bound else None

        first_time, body = time.monotonic(), wait_until(submit_once, 120, 0.02)
        if time.monotonic() > first_time + 20:
            log_event(
                f"{path} took {time.monotonic() - first_time:.0f} s for "
                f"{str(item.get('motion', {}).get('action'))[:100]}: {dict(codes)}, {str(body)[:200]}"
            )
        if body is None:
            self.failures.append(f"no answer to {path} in 120 s")
        elif "entry" in body and (path, item) not in self.decided_items:
            self.decided_items.append((path, item))
        return body

    def pass_motion(
        self,
        action: JsonObject,
        ledger_time_ms: int = 0,
        absent_banks: Collection[str] = (),
        signer: tuple[str, str, Ed25519PrivateKey] | None = None,
    ) -> bool:
        """Submits `action` with the approvals of all banks but `absent_banks`, or only with that of `signer`,
        a (bank, role, key).
        """
        motion: JsonObject = {
            "version": 2,
            "chain_id": self.cluster.chain_id,
            "nonce": os.urandom(16).hex(),
            "expires_at_ms": max(ledger_time_ms, int(self.workload.get_time() * 1000)) + DAY_MS,
            "note": "",
            "action": action,
        }
        digest = compute_digest("motion", "Motion", motion)
        approvals = [
            {"bank": bank, "signature": key.sign(digest).hex()}
            for bank, key in sorted(self.cluster.governance_keys.items())
            if bank not in absent_banks
        ]
        if signer:
            approvals, self.control_roles[motion["nonce"]] = (
                [{"bank": signer[0], "signature": signer[2].sign(digest).hex()}],
                signer[1],
            )
        self.action_counts[
            next(iter(action)) + "_without_quorum" * (len(absent_banks) > self.cluster.fault_bound)
        ] += 1
        body = self.submit_item("/v1/motions", {"motion": motion, "approvals": approvals})
        return bool(body and "entry" in body and "applied" in body["entry"]["body"]["motion"]["decision"])

    def register_nodeless_bank(self, bank: str) -> None:
        """Registers a member without a node, and opens its accounts one after the other."""
        cluster, directory = self.cluster, self.cluster.directory / bank
        cluster.run_command(
            "keys",
            "generate",
            "--bank",
            bank,
            "--directory",
            directory,
            "--no-node",
            "--signature-scheme",
            cluster.genesis["signature_scheme"],
        )
        key = cluster.payment_keys[bank] = load_key(directory / "keys/payment.key")
        self.known_payment_keys[key.public_key().public_bytes_raw().hex()] = key
        if self.pass_motion(
            {"register": {"member": json.loads((directory / "member.json").read_text())["member"]}}
        ):
            cluster.registration_times[bank] = time.monotonic()
            cluster.nodeless_banks.append(bank)
            for currency in CURRENCIES:
                time.sleep(0.5)
                self.pass_motion({"fund": {"bank": bank, "currency": currency, "amount": 200_000}})

    def change_controls(self) -> None:
        """Freezes and suspends banks for a moment, and tries motions that must get no entry, until the
        clients stop.
        """
        cluster, workload, generator = (
            self.cluster,
            self.workload,
            random.Random(f"{self.workload.seed}-controls"),
        )
        self.register_nodeless_bank("M001ZZT0")
        while not workload.is_stopped:
            time.sleep(generator.uniform(0, 1.5))
            # The third bank has no gateway, and alone goes past its daily unfreezes.
            bank = generator.choice(cluster.banks + [cluster.banks[2]] * len(cluster.banks))
            other_bank = generator.choice([other for other in cluster.banks if other != bank])
            signers = [
                (bank, "governance", cluster.governance_keys[bank]),
                (bank, "payment", cluster.payment_keys[bank]),
                (other_bank, "other", cluster.governance_keys[other_bank]),
            ]
            if not (state := workload.read_state(generator, 1, bank=bank)):
                continue
            day = state["time_ms"] // DAY_MS
            if generator.random() < 0.3:
                self.pass_motion({"suspend": {"bank": bank}}, state["time_ms"])
            if generator.random() < 0.7 and (
                bank == cluster.banks[2] or self.unfreeze_counts[bank, day] < MAX_DAILY_UNFREEZES
            ):
                for _ in range(generator.choice([1, 1, 2])):
                    self.pass_motion(
                        {"freeze": {"bank": bank}},
                        state["time_ms"],
                        signer=generator.choice(signers[:2] * 3 + signers),
                    )
            time.sleep(generator.choice([0, 0.1, 0.5]))
            if not (state := wait_until(functools.partial(workload.read_state, generator, 1, bank=bank), 20)):
                continue
            if (position := state["controls"][0]) is not None:
                if generator.random() < 0.3:
                    signer, stated_position = generator.choice(
                        [(signers[1], position), (signers[2], position), (signers[0], position - 1)]
                    )
                    self.pass_motion(
                        {"unfreeze": {"bank": bank, "position": stated_position}},
                        state["time_ms"],
                        signer=signer,
                    )
                self.unfreeze_counts[bank, day] += self.pass_motion(
                    {"unfreeze": {"bank": bank, "position": position}}, state["time_ms"], signer=signers[0]
                )
            if state["controls"][1]:
                self.pass_motion({"reinstate": {"bank": bank}}, state["time_ms"])

    def build_proof(
        self,
        record: JsonObject,
        epoch: int,
        views: tuple[int, int] = (1, 1),
        signer_record: JsonObject | None = None,
    ) -> JsonObject:
        """Returns two statements against the member of `record`, signed with the voting key of
        `signer_record` or its own.
        """
        signer = (signer_record or record)["member"]
        public_key = get_key_hex(signer["voting_key"]["key"])
        key_path = next(
            path
            for path in (self.cluster.directory / signer["bank"] / "keys").glob("voting*.key")
            if public_key in path.read_text()
        )
        proof = {"offender": record["member"]["bank"]}
        for name, view in zip(("first", "second"), views, strict=False):
            statement = {
                "chain_id": self.cluster.chain_id,
                "epoch": epoch,
                "view": view,
                "height": 1,
                "kind": "prepare",
                "block_hash": os.urandom(32).hex(),
            }
            proof[name] = {
                "statement": statement,
                "signature": sign_vote(key_path, compute_statement_digest(statement)),
            }
        return proof

    def submit_proof(self, record: JsonObject, epoch: int) -> None:
        self.enforce_proof(self.plant_proof(record, epoch))

    def plant_proof(self, record: JsonObject, epoch: int) -> JsonObject:
        proof = self.build_proof(record, epoch)
        for name in ("first", "second"):
            self.planted_digests[proof[name]["statement"]["block_hash"]] = get_key_hex(
                record["member"]["voting_key"]["key"]
            )
        self.action_counts["proof"] += 1
        return proof

    def raise_flag(self, proof: JsonObject) -> None:
        node = self.generator.choice(self.cluster.nodes)
        status, body = send_request(
            node.port + 2,
            "/v1/flags",
            {"accused": proof["offender"], "evidence": [proof["first"], proof["second"]]},
            0.2,
            {"Authorization": f"Bearer {(node.directory / 'keys/operator.token').read_text().strip()}"},
        )
        if status == 200:
            self.flag_verdicts[
                proof["first"]["statement"]["block_hash"] in self.planted_digests, json.dumps(body["verdict"])
            ] += 1

    def raise_false_flags(self) -> None:
        """Flags random members with a replayed vote, or with votes of two views, at a steady rate until the
        clients stop.
        """
        while not self.workload.is_stopped:
            if state := self.last_state:
                is_replay = self.generator.random() < 0.7
                proof = self.build_proof(
                    self.generator.choice(state["members"][: len(self.cluster.banks)]), state["epoch"], (1, 2)
                )
                self.raise_flag({**proof, "second": proof["first" if is_replay else "second"]})
                self.workload.operation_counts["false_flag"] += 1
            time.sleep(0.2)

    def raise_storm(self, voters: list[JsonObject], epoch: int) -> None:
        """Raises true flags against up to eight voters within 2 s, at most one of them past the floor of 3f +
        1.
        """
        count = min(8, len(voters) - 3 * self.cluster.fault_bound - self.generator.randrange(2))
        storm_proofs = [self.plant_proof(record, epoch) for record in self.generator.sample(voters, count)]
        self.action_counts["storm"] += 1
        for proof in storm_proofs:
            self.raise_flag(proof)
            time.sleep(self.generator.choice([0, 0, 0.01, 0.05]))
        for proof in storm_proofs:
            self.enforce_proof(proof)

    def enforce_proof(self, proof: JsonObject) -> None:
        """Submits a valid proof until its offender is excluded or refused."""
        last_answer = None

        def is_decided() -> Any:
            nonlocal last_answer
            last_answer, state = self.submit_item("/v1/proofs", proof), self.read_members()
            return state and (
                self.find_member(state, proof["offender"])["status"] != "voter"
                or any(
                    refusal["bank"] == proof["offender"]
                    for refusal in (state["halt"] or {"refusals": []})["refusals"]
                )
            )

        if not wait_until(is_decided, PROGRESS_TIMEOUT_S, 0.3):
            self.proof_failures.append(
                f"{proof['offender']} still votes after a valid proof; the last answer is {last_answer}"
            )

    def submit_invalid_proof(self, record: JsonObject, epoch: int, other_record: JsonObject) -> None:
        """Submits a replayed vote, votes of two views, or votes under another member's key, as a proof and as
        a flag.
        """
        kind = self.generator.choice(["replay", "two_views"] + ["other_key"] * (other_record is not record))
        proof = self.build_proof(
            record,
            epoch,
            (1, 2) if kind == "two_views" else (1, 1),
            other_record if kind == "other_key" else None,
        )
        if kind == "replay":
            proof["second"] = proof["first"]
        self.action_counts[f"invalid_proof_{kind}"] += 1
        self.raise_flag(proof)
        self.submit_item("/v1/proofs", proof)

    def set_allowance(self, bank: str | None) -> None:
        """Restores the allowance of the limited bank, or else limits `bank` to little more than its use."""
        if self.limited_bank:
            if self.pass_motion(
                {"change_allowance": {"bank": self.limited_bank, "daily_bytes": DEFAULT_DAILY_BYTES}}
            ):
                self.limited_bank = None
        elif status := next(filter(None, (node.get_status() for node in self.cluster.nodes)), None):
            used_bytes = next(
                allowance["used_bytes"] for allowance in status["allowances"] if allowance["bank"] == bank
            )
            self.limited_bank = bank
            self.pass_motion(
                {
                    "change_allowance": {
                        "bank": bank,
                        "daily_bytes": used_bytes + self.generator.choice([0, 20_000, 4 << 20, 32 << 20]),
                    }
                }
            )

    def reset_time(self) -> bool:
        """Turns ledger time back to the common clock, as docs/runbooks.md describes.

        Returns whether it is no longer ahead.
        """
        if not (state := self.read_members()):
            return False
        now_ms = int(self.workload.get_time() * 1000)
        if state["time_ms"] <= now_ms + 30_000:
            return True
        self.pass_motion({"reset_time": {"from_ms": state["time_ms"], "to_ms": now_ms}}, state["time_ms"])
        return False

    @staticmethod
    def find_member(state: JsonObject, bank: str) -> JsonObject:
        members: list[JsonObject] = state["members"]
        return next(record for record in members if record["member"]["bank"] == bank)

    def readmit_bank(self, bank: str) -> None:
        if not self.spare_keys[bank]:
            node = self.cluster.nodes[self.cluster.banks.index(bank)]
            self.spare_keys[bank].append(self.cluster.generate_key(node, "voting")[1])
            self.pending_restarts.append((node, lambda: None))
        self.pass_motion({"readmit": {"bank": bank, "voting_key": self.spare_keys[bank].pop()}})

    def read_members(self) -> JsonObject | None:
        """Returns a fresh read with the members, and makes the clients sign with the payment keys that it
        lists.
        """
        state = wait_until(lambda: self.workload.read_state(self.generator, 1, include_members=True), 120)
        for member in (record["member"] for record in state["members"]) if state else []:
            self.cluster.payment_keys[member["bank"]] = self.known_payment_keys[member["payment_key"]["key"]]
            if path := self.payment_key_paths.pop(member["payment_key"]["key"], None):
                # A gateway reads its key file again while the ledger has another key.
                path.replace(
                    next(
                        (
                            gateway.key_path
                            for gateway in self.cluster.gateways
                            if gateway.bank == member["bank"]
                        ),
                        path.with_name("payment.key"),
                    )
                )
        self.last_state = state or self.last_state
        return state

    def read_member(self, bank: str) -> Any:
        state = self.read_members()
        return self.find_member(state, bank)["member"] if state else collections.defaultdict(lambda: None)

    def end_halt(self, state: JsonObject | None) -> None:
        for refusal in state["halt"]["refusals"] if state and state["halt"] else []:
            if refusal["cause"] == "motion" and self.generator.random() < 0.7:
                self.pass_motion({"withdraw_exclusion": {"bank": refusal["bank"]}})
            else:
                self.readmit_bank(refusal["bank"])

    def run_action(self, can_restart: bool) -> None:
        """Passes one change. `can_restart` permits changes that need a restart of one node."""
        cluster, generator = self.cluster, self.generator
        if not (state := self.read_members()):
            return
        voters = [record for record in state["members"] if record["status"] == "voter"]
        excluded = [
            record["member"]["bank"]
            for record in state["members"]
            if record["status"] not in ("voter", "observer")
        ]
        node, record = generator.choice(cluster.nodes), generator.choice(voters)
        choices = [
            "exclude",
            "proof",
            "voting",
            "payment",
            "fund",
            "limit",
            "invalid_proof",
            "retired_proof",
            "stolen_proof",
            "allowance",
            "weak_motion",
        ]
        choices += ["readmit"] * 4 * bool(excluded) + ["allowance"] * 4 * bool(self.limited_bank)
        choices += ["replay"] * 2 * bool(self.decided_items) + ["storm"] * min(
            8, len(voters) - 3 * cluster.fault_bound - 1
        )
        # An empty disk needs a peer with its transport key from genesis, so the first two nodes keep theirs.
        can_restart = can_restart and not self.pending_restarts and node not in cluster.nodes[:2]
        action = generator.choice(
            choices + ["transport"] * can_restart + ["address"] * (can_restart and not cluster.proxy)
        )
        if cluster.is_gateway_focused and generator.random() < 0.25:
            action, node = (
                "payment",
                cluster.nodes[cluster.banks.index(generator.choice(cluster.gateways).bank)],
            )
        account = {"bank": node.bank, "currency": generator.choice(CURRENCIES)}
        if state["halt"] and generator.random() < 0.7:
            self.end_halt(state)
        elif action == "exclude":
            self.pass_motion({"exclude": {"bank": record["member"]["bank"]}})
        elif action == "proof":
            self.submit_proof(record, state["epoch"])
        elif action == "replay":
            for path, item in generator.sample(self.decided_items, min(4, len(self.decided_items))):
                self.action_counts[action] += 1
                self.submit_item(path, item)
        elif action == "weak_motion":
            # Excluded banks approve too, and must not count.
            absent_banks = [
                record["member"]["bank"]
                for record in generator.sample(voters, cluster.fault_bound + generator.randrange(2))
            ]
            self.pass_motion({"fund": {**account, "amount": 7}}, absent_banks=absent_banks)
        elif action == "storm":
            self.raise_storm(voters, state["epoch"])
        elif action == "invalid_proof":
            self.submit_invalid_proof(record, state["epoch"], generator.choice(voters))
        elif (
            action in ("retired_proof", "stolen_proof")
            and len(spare_keys := self.spare_keys[bank := record["member"]["bank"]]) > 4
        ):
            self.action_counts[action] += 1
            if action == "retired_proof":
                self.pass_motion({"replace_voting_key": {"bank": bank, "voting_key": spare_keys.pop()}})
                self.submit_proof(record, state["epoch"])
            elif self.pass_motion(
                {
                    "declare_key_stolen": {
                        "bank": bank,
                        "key": record["member"]["voting_key"]["key"],
                        "replacement": spare_keys.pop(),
                    }
                }
            ):
                self.submit_item("/v1/proofs", self.build_proof(record, state["epoch"]))
        elif action == "allowance":
            self.set_allowance(generator.choices(cluster.banks, cum_weights=self.workload.weights)[0])
        elif action == "readmit":
            self.readmit_bank(generator.choice(excluded))
        elif action == "voting" and len(self.spare_keys[node.bank]) > 4:
            self.pass_motion(
                {"replace_voting_key": {"bank": node.bank, "voting_key": self.spare_keys[node.bank].pop()}}
            )
        elif action in ("payment", "transport"):
            secret_path, key = cluster.generate_key(node, action)
            if action == "payment":
                self.known_payment_keys[key["key"]] = load_key(secret_path)
                self.payment_key_paths[key["key"]] = secret_path
            self.pass_motion({"replace_key": {"bank": node.bank, "role": action, "key": key}})
            if self.read_member(node.bank)["transport_key"] == key:
                self.pending_restarts.append(
                    (node, lambda: secret_path.replace(node.directory / "keys/transport.key"))
                )
        elif action == "address":
            port = cluster.base_port + (node.port - cluster.base_port + cluster.port_span) % (
                2 * cluster.port_span
            )
            addresses = {
                name: f"127.0.0.1:{port + index}" for index, name in enumerate(["peer", "stream", "http"])
            }
            self.pass_motion({"change_addresses": {"bank": node.bank, "addresses": addresses}})
            if self.read_member(node.bank)["addresses"] == addresses:
                self.pending_restarts.append((node, lambda: setattr(node, "port", port)))
        elif action == "fund":
            self.pass_motion(
                {"fund": {**account, "amount": generator.choice([1, -1]) * generator.randint(1, 50000)}}
            )
        elif action == "limit":
            self.pass_motion({"change_limit": {**account, "credit_limit": generator.randint(0, 50000)}})

    def apply_restarts(self) -> None:
        while self.pending_restarts:
            node, update_node = self.pending_restarts.pop()
            node.kill_process()
            update_node()
            node.start_process()
