"""One step of a bank's Python program, in a process of its own: CONFIG STEP ARGUMENT. It prints JSON."""

import json
import sys
import time
import uuid

import meridel

from .cluster import HANG_TIMEOUT_S
from .full_ledger import REFERENCE, get_today


def run_step(client: meridel.Client, step: str, argument: str) -> object:
    match step:
        case "pay":
            creditor, batch_id, count = argument.split()
            uetrs = (uuid.uuid5(uuid.UUID(batch_id), str(index)) for index in range(int(count)))
            transfers = [meridel.Transfer(creditor, "EUR", 1, REFERENCE, uetr) for uetr in uetrs]
            return client.submit_batch(client.sign_batch(batch_id, get_today(), transfers)).outcomes
        case "balance":
            balance = client.get_balance("EUR")
            return balance.balance, balance.is_frozen
        case "queue":
            return len(meridel.TransferQueue(client).list_transfers())
        case "receipt":
            return client.get_receipt(int(argument)).position
    return len(client.get_members())


def main() -> None:
    config_path, step, argument = sys.argv[1:]
    client, deadline = meridel.Client.from_config_file(config_path), time.monotonic() + HANG_TIMEOUT_S
    while True:
        try:
            return print(json.dumps(run_step(client, step, argument)))
        except meridel.NoAnswerError:
            if time.monotonic() > deadline:
                raise


if __name__ == "__main__":
    main()
