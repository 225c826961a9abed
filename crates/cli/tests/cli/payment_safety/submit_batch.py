"""Submits a JSON batch with the Python client, and prints the position and the outcomes of its receipt."""

import dataclasses
import datetime
import json
import sys
import uuid

import meridel


def submit_batch(config_path: str, batch_text: str, timeout_s: float, addresses: list[str]) -> None:
    batch = json.loads(batch_text)
    transfers = [
        meridel.Transfer(
            transfer["creditor"],
            transfer["currency"],
            transfer["amount"],
            transfer["reference"],
            uuid.UUID(transfer["uetr"]) if "uetr" in transfer else None,
        )
        for transfer in batch["transfers"]
    ]
    # A stored cluster listens on other ports than those in its genesis.
    genesis_nodes = meridel.Client.from_config_file(config_path).nodes
    nodes = [
        dataclasses.replace(node, address=address)
        for node, address in zip(genesis_nodes, addresses, strict=True)
    ]
    client = meridel.Client.from_config_file(config_path, nodes=nodes, timeout=timeout_s)
    signed = client.sign_batch(batch["batch_id"], datetime.date.fromisoformat(batch["date"]), transfers)
    receipt = client.submit_batch(signed)
    print(json.dumps([receipt.position, getattr(receipt.result, "outcomes", [])]))


if __name__ == "__main__":
    submit_batch(sys.argv[1], sys.argv[2], float(sys.argv[3]), sys.argv[4:])
