"""Stories of several requests about one payment."""

import random
import threading
import time
import uuid

from promise_check.clients.scenario_client import ScenarioClient
from promise_check.formats.batches import list_spellings
from promise_check.formats.payment_files import format_csv, format_pacs004
from promise_check.hosts.processes import Gateway
from promise_check.json_types import JsonObject
from promise_check.specification import CURRENCIES, DAY_MS, PLACEHOLDER_ID, PRIORITIES


class ScenarioWorkload(ScenarioClient):
    """Runs held payments, withdrawals, waiting transfers, trades, copies, returns and delivered files."""

    def run_withdrawal(self, gateway: Gateway, generator: random.Random) -> None:
        """Withdraws a payment around the time at which it is due, and then tries to pay it by every route."""
        transfers = [self.build_transfer(gateway, generator) for _ in range(generator.choice([1, 1, 3]))]
        times = generator.choice([{}, self.build_times(generator), self.build_times(generator)])
        message = self.build_message(
            gateway, transfers, query={"priority": generator.choice(PRIORITIES)}, **times
        )
        self.repeat_request(gateway, message, "POST")
        if generator.random() < 0.2:
            self.wait_for_result(gateway, message)
            return
        delay_s = (
            (message["earliest_ms"] or 0) / 1000
            - self.workload.get_true_time()
            + generator.choice([-2, -0.5, -0.05, 0, 0.02, 0.1, 0.5])
        )
        time.sleep(min(7, max(0, delay_s)))
        if self.repeat_request(gateway, message, "DELETE")[0] != 200:
            self.wait_for_result(gateway, message)
            return
        for _ in range(generator.randint(1, 3)):
            time.sleep(generator.choice([0, 1, 4, 10]) * (not self.workload.is_stopped))
            action = generator.choice(["repeat", "repeat", "library", "library", "submit", "correction"])
            if self.workload.is_stopped:
                return
            if action == "library":
                self.submit_library_copy(gateway, message, generator)
            elif action == "submit":
                self.run_submit(gateway, message, generator)
            elif action == "repeat":
                self.repeat_request(gateway, message, "POST", 500)
                self.wait_for_result(gateway, message)
            else:
                correction = self.copy_message(
                    gateway,
                    message,
                    batch_id=message["batch_id"],
                    transfers=[
                        self.build_transfer(gateway, generator, uetr=transfer["uetr"])
                        for transfer in transfers
                    ],
                )
                self.repeat_request(gateway, correction, "POST", 500)
                return

    def run_waiting_transfer(
        self, gateway: Gateway, generator: random.Random, message: JsonObject | None = None
    ) -> None:
        """Sends a payment that may wait in the ledger, sometimes with a copy behind it, and cancels it.

        It may then repeat the message, or correct it under a new id.
        """
        if not message:
            transfers = [
                self.build_transfer(
                    gateway, generator, amount=generator.choice([5, 20_000, 100_000, 5_000_000])
                )
                for _ in range(generator.choice([1, 1, 3]))
            ]
            message = self.build_message(
                gateway,
                transfers,
                query={"queue": "true", "priority": generator.choice(PRIORITIES)},
                **generator.choice([{}, {}, self.build_times(generator)]),
            )
        messages = [message] + [self.copy_message(gateway, message) for _ in range(generator.random() < 0.3)]
        for item in messages:
            self.repeat_request(gateway, item, "POST", generator.choice([0, 300]))
        if generator.random() < 0.1 and "trade_id" not in message["query"]:
            self.run_submit(
                gateway, generator.choice([message, self.copy_message(gateway, message)]), generator
            )
        for item in generator.sample(messages, len(messages)):
            time.sleep(generator.choice([0, 0.05, 0.5, 2, 4]))
            # A payment that is signed and not yet ordered cannot be withdrawn, and can then wait.
            while self.repeat_request(gateway, item, "DELETE")[0] == 409 and not self.workload.is_stopped:
                if self.repeat_request(gateway, item, "GET", 1000)[0] != 202:
                    break
                time.sleep(0.2)
        if generator.random() < 0.3 and not self.workload.is_stopped:
            is_correction = generator.random() < 0.5
            self.repeat_request(
                gateway, self.copy_message(gateway, message) if is_correction else message, "POST", 300
            )

    def run_held_copies(self, gateway: Gateway, generator: random.Random) -> None:
        """Sends a held payment and its copies, withdraws one of them, and sometimes corrects it under a new
        id.
        """
        transfers = [self.build_transfer(gateway, generator) for _ in range(generator.choice([1, 1, 2]))]
        earliest_ms = (int(self.workload.get_true_time()) + generator.choice([2, 3, 5])) * 1000
        original = self.build_message(gateway, transfers, earliest_ms=earliest_ms)
        messages = [original]
        self.repeat_request(gateway, original, "POST")
        for _ in range(generator.randint(1, 2)):
            extra_transfers = [self.build_transfer(gateway, generator)] * (generator.random() < 0.2)
            messages.append(self.copy_message(gateway, original, transfers=transfers + extra_transfers))
            self.repeat_request(gateway, messages[-1], "POST")
        time.sleep(generator.choice([0, 0, 1.5]))
        self.repeat_request(gateway, generator.choice([original, *messages]), "DELETE")
        if generator.random() < 0.4 and not self.workload.is_stopped:
            messages.append(self.copy_message(gateway, original))
            self.repeat_request(gateway, messages[-1], "POST")
        for message in messages:
            self.wait_for_result(gateway, message)
        if generator.random() < 0.3 and not self.workload.is_stopped:
            self.repeat_request(gateway, generator.choice(messages), "POST", 500)

    def run_withdrawn_leg(self, gateway: Gateway, generator: random.Random, template: JsonObject) -> None:
        """Withdraws a held leg, and then sends it without its terms."""
        leg = self.copy_message(gateway, template, **self.build_times(generator))
        self.repeat_request(gateway, leg, "POST")
        if self.repeat_request(gateway, leg, "DELETE")[0] != 200 or self.workload.is_stopped:
            return
        if generator.random() < 0.5:
            self.submit_library_copy(gateway, leg, generator)
        else:
            self.repeat_request(
                gateway, self.copy_message(gateway, leg, batch_id=leg["batch_id"], query={}), "POST", 500
            )

    def run_trade(self, gateway: Gateway, generator: random.Random) -> None:
        gateways, currencies, trade_id = (
            [gateway, generator.choice(self.cluster.gateways)],
            generator.sample(CURRENCIES, 2),
            f"T{generator.randrange(3)}",
        )
        amounts = [generator.choice([7, 7, 100_000]) for _ in gateways]
        for side in (0, 1) if gateways[0] is not gateways[1] else ():
            transfer = self.build_transfer(
                gateways[side],
                generator,
                gateways[1 - side].bank,
                currency=currencies[side],
                amount=amounts[side],
            )
            leg = self.build_message(
                gateways[side],
                [transfer],
                query={
                    "trade_id": trade_id,
                    "receive_currency": currencies[1 - side],
                    "receive_amount": amounts[1 - side],
                },
            )
            is_withdrawn = generator.random() < 0.2 and not self.is_old_release
            target = self.run_withdrawn_leg if is_withdrawn else self.run_waiting_transfer
            self.start_thread(target, gateways[side], random.Random(generator.random()), leg)

    def run_copies(self, gateway: Gateway, generator: random.Random) -> None:
        """Sends one payment under several ids at once, through the gateway and `meridel submit`.

        A copy can have a further payment.
        """
        message = self.build_message(
            gateway, [self.build_transfer(gateway, generator) for _ in range(generator.choice([1, 2]))]
        )
        for _ in range(generator.randint(1, 2)):
            transfers = [
                {**transfer, "uetr": None} if generator.random() < 0.15 else transfer
                for transfer in message["transfers"]
            ]
            extra_transfers = [self.build_transfer(gateway, generator)] * (generator.random() < 0.2)
            copied = generator.choice(
                [message] + [self.copy_message(gateway, message, transfers=transfers + extra_transfers)] * 3
            )
            if generator.random() < 0.4:
                self.start_thread(self.run_submit, gateway, copied, random.Random(generator.random()))
            else:
                self.start_thread(self.repeat_request, gateway, copied, "POST", 2000)
        time.sleep(generator.choice([0, 0.02, 0.05, 0.1, 0.2]))
        self.repeat_request(gateway, message, "POST", 2000)

    def run_repetitions(self, gateway: Gateway, generator: random.Random) -> None:
        """Sends one message several times, with no id or with spellings of a numeric one, and sometimes
        withdraws it in between.
        """
        transfers = [
            self.build_transfer(gateway, generator, amount=generator.choice([5, 5, 100_000, 5_000_000]))
            for _ in range(generator.choice([1, 1, 2]))
        ]
        fields: JsonObject = {
            "query": generator.choice([{}, {"queue": "true"}]),
            "created_ms": int(self.workload.get_true_time() * 1000),
        }
        if generator.random() < 0.5 or not self.has_numeric_ids or self.is_old_release:
            messages = [
                self.build_message(
                    gateway,
                    transfers,
                    batch_id=PLACEHOLDER_ID,
                    **fields,
                    **generator.choice([{}, {}, self.build_times(generator)]),
                )
            ]
        else:
            messages = [
                self.build_message(gateway, transfers, format_csv, batch_id=batch_id, **fields)
                for batch_id in generator.sample(
                    list_spellings(8_000_000 + next(self.workload.batch_counter)), 3
                )
            ]
        for _ in range(generator.randint(2, 5)):
            if (
                self.workload.is_stopped
                or self.workload.get_true_time() * 1000 > fields["created_ms"] + 40 * DAY_MS
            ):
                return
            if generator.random() < 0.2:
                message = generator.choice(messages)
                if message["batch_id"] != PLACEHOLDER_ID and generator.random() < 0.2:
                    message = self.build_message(
                        gateway,
                        [self.build_transfer(gateway, generator)],
                        format_csv,
                        batch_id=message["batch_id"],
                        **fields,
                    )
                self.start_thread(self.run_submit, gateway, message, random.Random(generator.random()))
                time.sleep(generator.choice([0, 0.02, 0.05, 0.1, 0.2]))
            message = generator.choice(messages)
            self.repeat_request(gateway, message, "POST", generator.choice([0, 500]))
            time.sleep(generator.choice([0, 0.05, 0.5, 3]))
            if generator.random() < 0.3:
                status, report = self.repeat_request(gateway, message, "DELETE")
                # A library's cancellation, which DELETE can report too, stops no copy in another spelling.
                if (
                    status == 200
                    and len(messages) > 1
                    and report["position"] not in self.workload.cancelled_positions
                ):
                    self.submit_library_copy(
                        gateway, message, generator, generator.choice(messages)["batch_id"]
                    )

    def run_delivery(self, gateway: Gateway, generator: random.Random) -> None:
        """Delivers a file, which only the creditor's gateway may read.

        That gateway may later return the credit.
        """
        transfer = self.build_transfer(
            gateway,
            generator,
            uetr=self.workload.choose_uetr(generator, 0),
            amount=generator.choice([9, 9, 9, 10**9]),
        )
        message = self.build_message(gateway, [transfer], query={"deliver": "true"})
        self.repeat_request(gateway, message, "POST")
        self.credits[transfer["creditor"]].append((gateway.bank, transfer))
        status, report = self.wait_for_result(gateway, message)
        for reader in self.cluster.gateways if status == 200 else []:
            status, answer = reader.send_request(f"/v1/messages/{report['position']}", is_json=False)
            self.workload.operation_counts["delivered_message"] += 1
            if 0 < status < 500:
                self.deliveries.append(
                    (
                        reader.bank,
                        report["position"],
                        (status, answer[1] if status == 200 else None),
                        (200, message["body"]) if reader.bank == transfer["creditor"] else (404, None),
                    )
                )

    def run_return(self, gateway: Gateway, generator: random.Random) -> None:
        """Returns a credit that may have settled, may have been returned, or may be too small."""
        if credits := list(self.credits[gateway.bank]):
            debtor, original = generator.choice(credits[-4:])
            transfer = {
                "creditor": debtor,
                "currency": original["currency"],
                "amount": generator.choice([9, 9, 9, 8, 10]),
                "reference": f"RTN/{original['uetr']}",
                "uetr": str(uuid.uuid5(uuid.UUID(original["uetr"]), f"return/{debtor}")),
            }
            message = self.build_message(gateway, [transfer], format_pacs004)
            if generator.random() < 0.2:
                self.start_thread(
                    self.run_submit,
                    gateway,
                    self.build_message(gateway, [transfer], format_pacs004),
                    random.Random(generator.random()),
                )
            self.repeat_request(gateway, message, "POST", 2000)

    def run_scenarios(self, gateway: Gateway) -> None:
        threads: list[threading.Thread] = []
        generator, rate_factor = (
            random.Random(f"{self.seed}-{gateway.bank}-scenarios"),
            3 if self.cluster.is_gateway_focused else 1,
        )
        scenarios = (
            [self.run_withdrawal] * 5
            + [self.run_waiting_transfer] * 3
            + [self.run_copies, self.run_held_copies] * 3
            + [self.run_trade, self.run_delivery, self.run_return, self.run_repetitions, self.run_repetitions]
            * 2
        )
        while not self.workload.is_stopped:
            if len(threads := [thread for thread in threads if thread.is_alive()]) < 40 * rate_factor:
                threads.append(
                    self.start_thread(generator.choice(scenarios), gateway, random.Random(generator.random()))
                )
            time.sleep(generator.uniform(0, 0.25 / rate_factor))

    def run_reader(self, gateway: Gateway) -> None:
        generator = random.Random(f"{self.seed}-{gateway.bank}-reads")
        while not self.workload.is_stopped:
            self.read_gateway(gateway, generator)
            if messages := list(self.open_messages[gateway].copy().values()):
                self.end_message(gateway, generator.choice(messages), 15)
            time.sleep(0.15)

    def start_clients(self) -> None:
        for gateway in self.cluster.gateways:
            self.start_thread(self.run_scenarios, gateway)
            self.start_thread(self.run_reader, gateway)
